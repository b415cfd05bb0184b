//! Expected failures. journal/bugs/sandbox/open_sandbox_bugs.md says why each bug stays.

use hearth_core::SandboxProfile;
use hearth_sandbox::{HostError, Outcome};
use rustix::process::Signal;

use crate::dependencies::build_input;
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

#[test]
#[should_panic(expected = "/src/receive deleted-timer || :: Ok(")]
fn outside_kill_voids_the_run_after_the_deletion_of_a_kill_timer() {
    assert_signal_voids_run(
        SandboxProfile::default(),
        "/src/receive deleted-timer || :",
        Signal::KILL,
    );
}

#[test]
#[should_panic(expected = "the file did not count")]
fn deleted_file_that_only_a_socket_holds_counts_toward_the_disk_limit() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("socket", include_str!("socket_control.c"), &["-w"]);
    fixture.limits.disk_bytes = 20 << 20;
    let result = fixture.run_script("/src/socket hold");
    assert!(
        matches!(
            result,
            Ok(Outcome::Success { .. }) | Err(HostError::LimitExceeded { .. })
        ),
        "{result:?}"
    );
    result.expect_err("the file did not count");
}

#[test]
#[should_panic(expected = "the signal shortened the call")]
fn ignored_signal_does_not_shorten_a_receive_with_a_control_buffer() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("socket", include_str!("socket_control.c"), &["-w"]);
    assert_eq!(
        fixture.read_log("/src/socket receive"),
        "2",
        "the signal shortened the call"
    );
}

#[test]
#[should_panic(expected = "the need was missed")]
fn data_file_of_a_build_dependency_is_a_need_of_a_program() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_input(&mut fixture, "tables", "echo 1 > $out/table");
    let script = r#"echo 'int main() { return open("/pkg/tables/table", 0) < 0; }' > main.c
        cc -w -include fcntl.h main.c -o $out/program; $out/program"#;
    let Outcome::Failure { log, .. } = fixture.run_script(script).unwrap() else {
        panic!("the need was missed");
    };
    assert!(String::from_utf8_lossy(&log).contains("only a build dependency"));
}

#[test]
#[should_panic(expected = "exited with")]
fn program_of_32_bits_runs() {
    let code = r#"__asm__(".globl _start; _start: mov $1, %eax; xor %ebx, %ebx; int $0x80; ud2");"#;
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("program", code, &["-m32", "-nostdlib", "-static"]);
    fixture.read_log("/src/program");
}

#[test]
#[should_panic(expected = "it has version 1")]
fn action_of_version_1_can_be_rebuilt() {
    Fixture::new(SandboxProfile::Isolated { version: 1 }).read_log("true");
}
