//! Signals from outside the sandbox void a run, and those of the build itself do not.

use hearth_core::SandboxProfile;
use hearth_sandbox::{Console, HostError};
use rustix::process::{Pid, Signal, kill_process};

use crate::Fixture;

/// Returns the last of the chain of processes that the calling thread has started.
fn find_innermost_process() -> Pid {
    let read_child = |task: &str| {
        let children = std::fs::read_to_string(format!("/proc/{task}/children")).unwrap();
        children.split_whitespace().next()?.parse::<i32>().ok()
    };
    let find_child = |id: &i32| read_child(&format!("{id}/task/{id}"));
    let chain = std::iter::successors(read_child("thread-self"), find_child);
    Pid::from_raw(chain.last().unwrap()).unwrap()
}

#[test]
fn outside_signal_voids_the_run_even_if_the_script_survives_it() {
    for signal in [Signal::TERM, Signal::KILL] {
        for script in [
            "echo ready; exec sleep 20",
            "sleep 20 & kill -9 $!; wait $! 2>&- || :; sh -c 'echo ready; exec sleep 20' || :",
        ] {
            let send_signal = |log: &[u8]| {
                if log.starts_with(b"ready") {
                    kill_process(find_innermost_process(), signal).unwrap();
                }
            };
            let result = Fixture::new(SandboxProfile::default())
                .run_with_console(script, Console::Stream(&send_signal));
            assert!(
                matches!(result, Err(HostError::Signalled(number)) if number == signal.as_raw()),
                "{script}: {result:?}"
            );
        }
    }
}

#[test]
fn signals_that_the_build_causes_are_part_of_its_result() {
    for script in [
        "sleep 20 & kill -TERM $!; wait $!",
        "sleep 20 & kill -KILL $!; wait $!",
        "timeout -s KILL 0.1 sh -c 'while :; do :; done'",
        "(ulimit -t 1; while :; do :; done)",
        "yes | false",
    ] {
        let script = format!("{{ {script}; }} || echo ended");
        let log = Fixture::new(SandboxProfile::default()).read_log(&script);
        assert!(log.ends_with("ended\n"), "{script}: {log}");
    }
}
