//! Rarer facilities of Linux, which must work and must not show the host.

use hearth_core::SandboxProfile;

use super::{EPOCH, read_repeatable_log, run_sealed};
use crate::{Fixture, list_profiles};

fn create_fixture(profile: SandboxProfile) -> Fixture {
    let mut fixture = Fixture::new(profile);
    fixture.add_c_program("system", include_str!("system.c"), &["-w", "-fexceptions"]);
    fixture
}

fn run_with_program(script: &str) -> String {
    create_fixture(SandboxProfile::default()).read_log(script)
}

#[test]
fn sockets_and_system_v_objects_have_logical_timestamps() {
    let log = run_with_program("/src/system timestamps");
    assert_eq!(log, format!("{EPOCH}\n").repeat(5));
}

#[test]
fn saved_auxiliary_vector_names_a_valid_vdso() {
    assert_eq!(
        run_with_program("/src/system vdso"),
        format!("1 ELF {EPOCH}\n")
    );
}

#[test]
fn cancelled_thread_unwinds_through_the_stub() {
    assert_eq!(run_with_program("/src/system cancellation"), "unwound\n");
}

#[test]
fn every_process_runs_on_cpu_0() {
    let log = run_with_program("seq 32 | xargs -P8 -I{} /src/system cpu | uniq");
    assert_eq!(log, "0\n");
}

#[test]
fn non_dumpable_and_execute_only_programs_are_sealed() {
    let log = run_with_program(
        "/src/system non-dumpable; install -m 111 /bin/date /bin/ls .; ./date +%s; ./ls -f",
    );
    assert_eq!(log, format!("0 {EPOCH}\n{EPOCH}\n.\n..\ndate\nls\n"));
}

#[test]
fn nice_value_starts_at_0_and_only_rises() {
    let log = run_sealed("nice; nice -n 3 nice -n 2 nice; nice -n -1 nice 2> /dev/null");
    assert_eq!(log, "0\n5\n0\n");
}

#[test]
fn affinity_and_lowered_limits_read_back() {
    let log = run_sealed("taskset -c 1,2,9 nproc; nproc; ulimit -t 77; ulimit -t");
    assert_eq!(log, "2\n4\n77\n");
}

#[test]
fn full_device_is_not_a_full_disk() {
    assert!(run_sealed("! /bin/echo > /dev/full").contains("No space left"));
}

#[test]
fn chown_to_another_user_is_not_permitted() {
    for profile in list_profiles() {
        let log = Fixture::new(profile)
            .read_log("touch file; chown 1000:1000 file; ! chown 0 file; ! chown :0 file");
        assert_eq!(log.matches("Operation not permitted").count(), 2, "{log}");
    }
}

#[test]
fn serial_profile_pins_the_processor_or_is_refused() {
    let fixture = create_fixture(SandboxProfile::default().to_serial());
    if !std::fs::read_to_string("/proc/cpuinfo")
        .unwrap()
        .contains(" cpuid_fault")
    {
        let error = fixture.run_script("true").unwrap_err();
        assert!(error.to_string().contains("CPUID faulting"), "{error}");
        return;
    }
    let log = read_repeatable_log(
        &fixture,
        "echo $JOBS $(nproc) $(grep -c 'Cpus_allowed_list:.[0-9]*$' /proc/self/status)
        /src/system processor; sh -c 'kill -SEGV $$' || echo $?",
    );
    assert!(log.starts_with("1 1 1\n106a5 10800 0 0 1 "), "{log}");
    assert!(log.ends_with("139\n"), "{log}");
}

#[test]
fn getdents_lists_names_and_types_from_version_5() {
    let listing = ".:4 ..:4 a:8 four:10 named:4 thirteen-long:8 ";
    for (version, expected) in [(4, "Function not implemented"), (5, listing)] {
        let mut fixture = Fixture::new(SandboxProfile::Isolated { version }.to_root_profile());
        fixture.add_c_program("list", include_str!("getdents.c"), &[]);
        let script = "mkdir -p top/named; cd top; touch thirteen-long a; ln -s a four; /src/list";
        assert_eq!(fixture.read_log(script), expected);
    }
}
