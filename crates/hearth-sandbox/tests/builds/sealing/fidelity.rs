//! A sealed program computes what it does outside the sandbox.

use std::process::Command;

use hearth_core::SandboxProfile;
use hearth_sandbox::Outcome;

use super::run_sealed;
use crate::{Fixture, list_profiles};

/// Runs one mode of `fidelity.c` on the host and in each profile.
fn check_behavior(mode: &str) {
    for flags in [&["-w"][..], &["-w", "-static"]] {
        let mut fixture = Fixture::new(SandboxProfile::default());
        fixture.add_c_program("fidelity", include_str!("fidelity.c"), flags);
        let mut command = Command::new(fixture.directory.join("fidelity"));
        let output = command
            .arg(mode)
            .current_dir(&fixture.directory)
            .output()
            .unwrap();
        assert!(output.status.success(), "on the host: {output:?}");
        for profile in list_profiles() {
            fixture.profile = profile;
            fixture.read_log(&format!("/src/fidelity {mode}"));
        }
    }
}

/// Runs one mode of `signals.c` on the host and in each of `profiles`.
fn check_signal_behavior(mode: &str, profiles: &[SandboxProfile]) {
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("signals", include_str!("signals.c"), &["-w"]);
    let mut command = Command::new(fixture.directory.join("signals"));
    let status = command.arg(mode).current_dir(&fixture.directory).status();
    assert!(status.unwrap().success(), "on the host");
    for profile in profiles {
        fixture.profile = profile.clone();
        fixture.read_log(&format!("/src/signals {mode}"));
    }
}

#[test]
fn handler_runs_on_the_thread_whose_wait_the_signal_interrupts() {
    check_signal_behavior("handler-thread", &list_profiles());
}

#[test]
fn ignored_signal_does_not_interrupt_semop_in_a_threaded_process() {
    check_signal_behavior("semaphore", &list_profiles());
}

#[test]
fn ignored_signal_shortens_no_transfer() {
    check_signal_behavior("transfers", &list_profiles());
}

#[test]
fn only_a_handled_signal_shortens_a_write_in_a_threaded_process() {
    check_signal_behavior("threaded-write", &list_profiles());
}

#[test]
fn ignored_signal_shortens_no_transfer_that_has_a_timeout() {
    check_signal_behavior("timed-transfers", &list_profiles());
}

#[test]
fn shutdown_ends_a_blocked_sendfile_without_a_signal() {
    check_signal_behavior("sendfile-shutdown", &list_profiles());
}

#[test]
fn repeated_send_leaves_a_reset_for_the_next_call() {
    check_signal_behavior("tcp-send", &list_profiles());
}

#[test]
fn repeated_receive_leaves_a_reset_for_the_next_call() {
    check_signal_behavior("tcp-receive", &list_profiles());
}

#[test]
fn concurrent_seek_extends_no_read_of_equal_blocks() {
    check_signal_behavior("concurrent-seek", &list_profiles());
}

#[test]
fn ignored_signal_shortens_no_read_of_a_random_device() {
    check_signal_behavior("random-reads", &list_profiles());
}

#[test]
fn ignored_signal_extends_no_socket_timeout() {
    check_signal_behavior("socket-deadlines", &list_profiles());
}

#[test]
fn handler_that_is_installed_during_a_timed_call_interrupts_it() {
    check_signal_behavior("late-handler", &list_profiles());
}

#[test]
fn short_read_passes_the_programs_own_seccomp_filter() {
    check_signal_behavior("own-filter", &list_profiles());
}

#[test]
fn own_allow_list_admits_the_stubs_calls() {
    check_signal_behavior("allow-list", &list_profiles());
}

#[test]
fn own_filter_preserves_the_data_below_a_coroutine_stack() {
    check_signal_behavior("coroutine-filter", &list_profiles());
}

#[test]
fn ignored_signal_shortens_no_transfer_under_a_descriptor_limit_of_zero() {
    check_signal_behavior("tcp-descriptor-limit", &list_profiles());
}

#[test]
fn passed_descriptor_ends_a_receive_that_waits_for_all_data() {
    check_signal_behavior("receive-boundary", &list_profiles());
}

#[test]
fn signalfd_record_of_a_forwarded_signal_has_all_fields() {
    check_signal_behavior("signal-records", &list_profiles());
}

#[test]
fn handler_finds_a_blocked_thread_at_its_own_call_site() {
    check_signal_behavior("handler-context", &list_profiles());
}

#[test]
fn emulated_instruction_keeps_a_blocked_fault_handler() {
    let profile = SandboxProfile::default().to_level(hearth_core::Level::Serial);
    if std::fs::read_to_string("/proc/cpuinfo")
        .unwrap()
        .contains("cpuid_fault")
    {
        check_signal_behavior("fault-handler", &[profile]);
    }
}

/// Returns the log of one mode of `fidelity.c` in a sealed build.
fn run_sealed_probe(mode: &str) -> String {
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("fidelity", include_str!("fidelity.c"), &["-w"]);
    fixture.read_log(&format!("/src/fidelity {mode}"))
}

#[test]
fn instruction_that_ends_like_a_call_site_is_not_patched() {
    check_behavior("call-sites");
}

#[test]
fn scan_before_the_first_thread_patches_only_call_sites() {
    check_behavior("call-sites-in-thread");
}

#[test]
fn system_call_preserves_the_flags() {
    check_behavior("flags");
}

#[test]
fn ignored_signal_interrupts_no_call() {
    check_behavior("ignored-signals");
}

#[test]
fn directory_position_survives_removals() {
    check_behavior("directory-positions");
}

#[test]
fn directory_buffer_below_one_entry_is_an_error() {
    check_behavior("small-buffer");
}

#[test]
fn socket_timeout_advances_the_clock() {
    check_behavior("socket-timeout");
}

#[test]
fn recomputed_deadline_lasts_its_duration() {
    check_behavior("repeated-deadline");
}

#[test]
fn recomputed_deadline_lasts_its_duration_in_a_predicate_loop() {
    check_behavior("predicate-loop");
}

#[test]
fn fixed_deadline_expires_despite_wakeups_and_readings() {
    check_behavior("fixed-deadline");
}

#[test]
fn repeated_writev_changes_no_memory() {
    check_behavior("small-stack");
}

#[test]
fn ignored_signal_does_not_interrupt_connect() {
    check_behavior("connect-timeout");
}

#[test]
fn ignored_signal_that_another_thread_dequeues_interrupts_no_wait() {
    run_sealed_probe("signal-in-threads");
}

#[test]
fn repeated_socket_call_keeps_its_deadline() {
    run_sealed_probe("socket-deadline");
}

#[test]
fn repeated_wait_adds_no_real_time_to_the_clock() {
    assert_eq!(
        run_sealed_probe("interrupted-waits"),
        "200 200 200 200 200 0 0 0 "
    );
}

#[test]
fn second_reader_does_not_change_a_listing() {
    assert_eq!(run_sealed_probe("second-reader"), "5");
}

#[test]
fn link_to_proc_self_leads_to_the_calling_process() {
    let log = run_sealed(
        "exec 7< /dev; head -c 8 /dev/fd/7/urandom | wc -c
        exec head -n 1 /proc/self/root/proc/self/task/$$/mountinfo",
    );
    assert_eq!(log, "8\n1 1 0:1 / / ro - tmpfs tmpfs ro\n");
}

#[test]
fn only_a_random_device_opens_as_a_random_stream() {
    let log = run_sealed(
        "echo old > random; chmod 444 random; echo new > other; cp -f other random; cat random
        ln -s /dev/urandom link; head -c 5 link | wc -c; head -c 6 /proc/self/root/dev/random | wc -c",
    );
    assert_eq!(log, "new\n5\n6\n");
}

#[test]
fn random_device_accepts_a_large_write() {
    run_sealed("timeout 30 head -c 10000000 /dev/zero > /dev/urandom");
}

#[test]
fn own_file_is_not_substituted_behind_a_link_in_procfs() {
    let log = run_sealed(
        "echo 1 > limits; echo 2 > /proc/self/cwd/uuid; test uuid -nt limits; exec 3< .
        cat /proc/self/cwd/limits /proc/self/fd/3/uuid /proc/thread-self/root/build/limits
        cat /proc/self/limits /proc/$$/cgroup /proc/thread-self/cgroup /proc/self/root/proc/self/cgroup",
    );
    assert_eq!(log, "1\n2\n1\n0::/\n0::/\n0::/\n");
}

#[test]
fn program_with_a_large_array_is_sealed() {
    for option in ["-no-pie", "-static"] {
        let mut fixture = Fixture::new(SandboxProfile::default());
        let code = "#include <stdio.h>
            #include <sys/stat.h>
            #include <time.h>
            #include <unistd.h>
            volatile char array[2096000000];
            int main(void) {
              struct stat status; struct timespec now; int sum = 0;
              clock_gettime(CLOCK_MONOTONIC, &now);
              for (int index = 0; index < 1000; index++) time(0);
              sleep(1);
              for (int index = 0; index < 3; index++) fstat(fileno(fopen(\"file\", \"w\")), &status);
              for (volatile char *byte = (char *)0x78000000; byte < (char *)0x78010000; byte++) sum |= *byte;
              printf(\"%d %ld %ld\", sum, status.st_mtime, time(0));
            }";
        fixture.add_c_program("large", code, &[option]);
        assert_eq!(fixture.read_log("/src/large"), "0 1704067201 1704067201");
    }
}

#[test]
fn program_that_occupies_the_supervisors_addresses_fails_the_build() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    let code = "volatile char array[2096000000]; int main(void) { return array[0]; }";
    fixture.add_c_program("large", code, &["-no-pie", "-Wl,-Ttext-segment=0x20000"]);
    let outcome = fixture.run_script("/src/large || true").unwrap();
    let Outcome::Failure { log, .. } = outcome else {
        panic!("{outcome:?}");
    };
    let log = String::from_utf8(log).unwrap();
    assert!(
        log.contains("/src/large") && log.contains("0x78000000"),
        "{log}"
    );
}
