//! Priorities, limits and other results that version 5 takes neither from the builder nor from the supervisor.

use hearth_core::SandboxProfile;
use hearth_sandbox::{HostError, Resource};

use super::run_sealed;
use crate::{Fixture, list_profiles};

fn run_with_program(profile: SandboxProfile, script: &str) -> String {
    let mut fixture = Fixture::new(profile);
    fixture.add_c_program("calls", include_str!("attributes.c"), &["-w"]);
    fixture.read_log(script)
}

#[test]
fn priority_and_limits_follow_the_rules_of_linux_from_fixed_values() {
    // On Linux this changes only the test's thread, from which the sandbox starts.
    rustix::process::nice(10).unwrap();
    for profile in list_profiles() {
        let log = run_with_program(profile, "/src/calls attributes");
        assert_eq!(log, "0 -1 -1 0 -1 2 0 0 5 2 1073741824 -1 ");
    }
}

#[test]
fn child_inherits_priority_and_limits_and_changes_only_its_own() {
    let script = "nice -n 3 sh -c 'nice -n 2 nice; nice'; renice -n 4 -p $$ > /dev/null; nice
        ulimit -l 900000; (ulimit -l 5; sh -c 'ulimit -l'); ulimit -l";
    for profile in list_profiles() {
        assert_eq!(
            Fixture::new(profile).read_log(script),
            "5\n3\n4\n5\n900000\n"
        );
    }
}

#[test]
fn lease_is_refused_and_terminal_limit_is_no_full_disk() {
    for profile in list_profiles() {
        let log = run_with_program(profile, "/src/calls lease; /src/calls terminals");
        assert_eq!(log, "-22 128 ");
    }
}

#[test]
fn random_calls_and_removal_of_the_vdso_work_as_on_linux() {
    let log = run_with_program(
        SandboxProfile::default(),
        "/src/calls random; /src/calls vdso",
    );
    assert_eq!(log, "4096 100 100 -29 0 ");
}

#[test]
fn limit_of_the_address_space_is_enforced_without_the_stub() {
    let script =
        "ulimit -v 20000; ulimit -v; dd if=/dev/zero of=/dev/null bs=10M count=1 status=none
        dd if=/dev/zero of=/dev/null bs=20M count=1 2> /dev/null || echo exhausted";
    assert_eq!(run_sealed(script), "20000\nexhausted\n");
}

#[test]
fn distant_file_times_read_back() {
    let script = "for year in 1700 1900 2100; do
        touch -d $year-01-01 a; touch -m -d $year-01-02 b; stat -c '%.10y' a b; done";
    let expected = [1700, 1900, 2100].map(|year| format!("{year}-01-01\n{year}-01-02\n"));
    assert_eq!(run_sealed(script), expected.concat());
}

#[test]
fn parallel_job_edits_a_huge_file_without_a_stall() {
    let script = r"printf 'all:\n\ttruncate -s 1T image\n\tstat -c %%Y image\n' > Makefile
        printf '\tprintf 1 | dd of=image conv=notrunc status=none\n\tstat -c %%Y image\n' >> Makefile
        printf '\tdd if=/dev/null of=image conv=notrunc status=none\n\tstat -c %%Y image\n' >> Makefile
        make -sj2 | cut -c 10";
    assert_eq!(run_sealed(script), "1\n2\n2\n");
}

#[test]
fn output_whose_paths_exceed_the_memory_limit_voids_the_run() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.limits.memory_bytes = 50_000_000;
    let script =
        "cd $out; for _ in $(seq 12); do name=$(printf %0249d 0); mkdir $name; cd $name; done
        seq 10000 | xargs touch";
    let result = fixture.run_script(script);
    assert!(
        matches!(
            result,
            Err(HostError::LimitExceeded {
                resource: Resource::Memory,
                ..
            })
        ),
        "{result:?}"
    );
}
