//! The logical wall clock: waits advance it, and polling loops do not.

use hearth_core::SandboxProfile;

use super::{EPOCH, read_repeatable_log, run_sealed};
use crate::Fixture;

#[test]
fn every_wait_lasts_its_duration_and_advances_the_clock_by_it() {
    for flags in [&["-w"][..], &["-w", "-static"]] {
        let mut fixture = Fixture::new(SandboxProfile::default());
        fixture.add_c_program("waits", include_str!("waits.c"), flags);
        let log = read_repeatable_log(&fixture, "/src/waits");
        assert!(log.starts_with(EPOCH), "{log}");
    }
}

#[test]
fn shell_scripts_can_measure_sleeps_and_wait_for_deadlines() {
    let script = "read_time() { date +%s%N | cut -c -13; }
        start=$(read_time); sleep 0.1; sleep 0.1; sh -c 'sleep 0.2; true'
        echo $((($(read_time) - start) / 100))
        end=$(($(read_time) + 300)) count=0
        while [ $(read_time) -lt $end ]; do sleep 0.1; count=$((count + 1)); done; echo $count
        end=$(($(read_time) + 50)); while [ $(read_time) -lt $end ]; do :; done
        bash -c 'while [ $SECONDS -lt 1 ]; do sleep 0.25; done; echo $SECONDS'";
    assert_eq!(run_sealed(script), "4\n3\n1\n");
    assert_eq!(run_sealed("sleep 1; date +%s"), "1704067201\n");
}

#[test]
fn times_after_a_polling_loop_do_not_depend_on_its_iteration_count() {
    // Each loop signals the producer from one iteration, which stands for the machine's speed.
    let signal = "count=$((count + 1)); [ $count != $limit ] || echo >&3";
    let loops = [
        format!("until [ -f done ]; do sleep 0.3; {signal}; done"),
        format!("until grep -qs ready done; do sleep 0.3; {signal}; done"),
        "perl -e '$end = time + 60; until (time > $end or -f q(done)) {
            select undef, undef, undef, 0.3; syswrite STDOUT, qq(\\n) if ++$count == $ARGV[0] }' $limit >&3"
            .into(),
    ];
    for polling_loop in loops {
        let [fast_log, slow_log] = [1, 5].map(|limit| {
            run_sealed(&format!(
                "limit={limit} count=0; mkfifo pipe; exec 3<> pipe; echo ready > draft
                (read -r line <&3; mv draft done) &
                {polling_loop}
                wait; date +%s.%N | tee stamp; tar -c done stamp | cksum"
            ))
        });
        assert_eq!(fast_log, slow_log, "{polling_loop}");
    }
}

#[test]
fn file_that_appears_between_the_first_check_and_the_first_sleep_ends_a_polling_loop() {
    // The exchange with the producer stands for a delay of the loop's process.
    let exchange = "echo >&3; read -r line <&4";
    let loops = [
        format!("until [ -f done ]; do {exchange}; sleep 0.3; done"),
        format!("until grep -qs ready /build/done; do {exchange}; sleep 0.3; done"),
        format!("until (cat done 2> /dev/null | grep -q ready); do {exchange}; sleep 0.3; done"),
        format!("bash -c 'until [ -f done ]; do {exchange}; sleep 0.3; done'"),
        "perl -e '$end = time + 60; until (time > $end or -f q(done)) {
            syswrite STDOUT, qq(\\n); <STDIN>; select undef, undef, undef, 0.3 }' >&3 <&4"
            .into(),
    ];
    let run_loop = |polling_loop: &str| {
        run_sealed(&format!(
            "mkfifo request reply; exec 3<> request 4<> reply; echo ready > draft
            (read -r line <&3; mv draft done; echo >&4) &
            {polling_loop}
            wait; date +%s.%N"
        ))
    };
    let expected_log = run_loop(exchange);
    for polling_loop in loops {
        assert_eq!(run_loop(&polling_loop), expected_log, "{polling_loop}");
    }
}

#[test]
fn sleep_counts_after_the_script_has_created_a_missing_file() {
    for creation in [
        "[ -f file ] || echo > file",
        "[ -f file ] || touch file",
        "grep -qs . file || sh -c 'touch file; true'",
        "sh -c '[ -f file ] || touch file'",
        "echo > other; [ -f file ] || ln other file",
        "echo > other; [ -f file ] || ln -s other file",
        "mkdir directory; echo > directory/file; [ -f file ] || cd directory",
    ] {
        let log = run_sealed(&format!("{creation}; sleep 0.3; [ -f file ]; date +%1N"));
        assert_eq!(log, "3\n", "{creation}");
    }
}

/// Runs `wait_script`, which checks for `done`, starts its producer through descriptor 3 and waits for it.
fn assert_later_sleep_counts(producer_delay: &str, wait_script: &str) {
    let log = run_sealed(&format!(
        "mkfifo request; exec 3<> request; echo ready > draft
        (read -r line <&3; {producer_delay}; mv draft done) &
        {wait_script}; sleep 0.3; [ -f done ]; date +%1N"
    ));
    assert_eq!(log, "3\n");
}

#[test]
fn sleep_counts_after_a_wait_for_the_producer_of_a_missing_file() {
    assert_later_sleep_counts(
        "until grep -q '^State:.S' /proc/$$/status; do :; done",
        "[ -f done ] || echo >&3; wait",
    );
}

#[test]
fn sleep_counts_after_a_lookup_has_found_the_missing_file() {
    // `rm` takes the directory's lock, so the rename is complete before the sleep.
    assert_later_sleep_counts(
        ":",
        "[ -f done ] || echo >&3; until [ -f done ]; do :; done; rm request",
    );
}

#[test]
fn sleep_counts_if_another_program_reads_the_missing_file() {
    let log = run_sealed(
        "mkfifo request reply; exec 3<> request 4<> reply; echo ready > draft
        (read -r line <&3; mv draft done; echo >&4) &
        [ -f done ] || echo >&3; read -r line <&4; sleep 0.3; cat done; date +%1N",
    );
    assert_eq!(log, "ready\n3\n");
}

#[test]
fn sleep_counts_after_the_polling_loop_of_a_child() {
    assert_later_sleep_counts(
        ":",
        "(sleep 0.01; echo >&3; until [ -f done ]; do sleep 0.01; done; rm request)",
    );
}
