//! Expected failures. journal/bugs/sandbox/open_sandbox_bugs.md says why each bug stays.

use hearth_core::SandboxProfile;
use rustix::process::Signal;

use crate::host_faults::run_with_error;
use crate::signals::assert_signal_voids_run;
use crate::{Fixture, ISOLATED_VERSION_2};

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
#[should_panic(expected = "/src/receive threaded: Ok(")]
fn version_2_notices_a_dequeued_signal_in_a_threaded_isolated_process() {
    assert_signal_voids_run(ISOLATED_VERSION_2, "/src/receive threaded", Signal::TERM);
}

#[test]
#[should_panic(expected = "EIO did not void the run")]
fn version_2_notices_a_failed_call_in_a_sealed_build() {
    run_with_error(
        ISOLATED_VERSION_2.to_root_profile(),
        libc::SYS_open,
        libc::EIO,
    )
    .expect_err("EIO did not void the run");
}

#[test]
#[should_panic(expected = "the sleep of a polling loop advanced the clock")]
fn content_that_changes_between_the_first_check_and_the_first_sleep_ends_a_polling_loop() {
    let script = "mkfifo request reply; exec 3<> request 4<> reply 5> log
        (read -r line <&3; echo ready >&5; echo >&4) &
        until grep -q ready log; do echo >&3; read -r line <&4; sleep 0.3; done; date +%1N";
    let log = Fixture::new(SandboxProfile::default()).read_log(script);
    assert_eq!(log, "0\n", "the sleep of a polling loop advanced the clock");
}
