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
