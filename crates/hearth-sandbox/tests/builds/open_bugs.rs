//! Expected failures. journal/bugs/clock12-open_sandbox_bugs.md says why each bug stays.

use hearth_core::SandboxProfile;
use hearth_sandbox::Outcome;
use rustix::process::Signal;

use crate::Fixture;
use crate::dependencies::build_input;
use crate::host_faults::{assert_quota_voids_run, run_with_error};
use crate::signals::assert_signal_voids_run;

const ISOLATED_VERSION_2: SandboxProfile = SandboxProfile::Isolated { version: 2 };

#[test]
#[should_panic(expected = "/src/receive traced: Ok(")]
fn outside_signal_for_a_process_that_the_build_traces_voids_the_run() {
    assert_signal_voids_run(
        SandboxProfile::ISOLATED,
        "/src/receive traced",
        Signal::TERM,
    );
}

#[test]
#[should_panic(expected = "/src/receive sigwait: Ok(")]
fn version_2_notices_a_dequeued_signal_in_an_isolated_build() {
    assert_signal_voids_run(ISOLATED_VERSION_2, "/src/receive sigwait", Signal::TERM);
}

#[test]
#[should_panic(expected = "EDQUOT did not void the run: Ok(")]
fn version_2_notices_a_quota_in_an_isolated_build() {
    assert_quota_voids_run(ISOLATED_VERSION_2);
}

#[test]
#[should_panic(expected = "EIO did not void the run")]
fn version_2_notices_a_failed_read() {
    run_with_error(ISOLATED_VERSION_2, libc::SYS_read, libc::EIO)
        .expect_err("EIO did not void the run");
}

#[test]
#[should_panic(expected = "the import of a build dependency was accepted")]
fn output_that_imports_a_module_of_a_build_dependency_fails() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_input(&mut fixture, "module", "echo '1;' > $out/Answer.pm");
    let script =
        "printf '#!/usr/bin/perl\\nuse Answer;' > $out/tool; PERL5LIB=/pkg/module perl $out/tool";
    assert!(
        matches!(fixture.run_script(script).unwrap(), Outcome::Failure { .. }),
        "the import of a build dependency was accepted"
    );
}
