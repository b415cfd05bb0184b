//! Signals from outside the sandbox void a run, and those of the build itself do not.

use std::sync::atomic::{AtomicBool, Ordering};

use hearth_core::SandboxProfile;
use hearth_sandbox::{Console, HostError, Outcome};
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::{Fixture, ISOLATED_VERSION_2, list_profiles};

/// Returns the chain of processes that the calling thread has started.
pub(crate) fn list_process_chain() -> Vec<Pid> {
    list_processes().collect()
}

/// Like [`list_process_chain`], but reads nothing of a process that the caller does not reach.
pub(crate) fn list_processes() -> impl Iterator<Item = Pid> {
    let read_child = |task: &str| {
        let children = std::fs::read_to_string(format!("/proc/{task}/children")).unwrap();
        children.split_whitespace().next()?.parse::<i32>().ok()
    };
    let mut task = "thread-self".to_owned();
    std::iter::from_fn(move || {
        let id = read_child(&task)?;
        task = format!("{id}/task/{id}");
        Pid::from_raw(id)
    })
}

fn find_innermost_process() -> Pid {
    list_process_chain().pop().unwrap()
}

/// Sends `signal` once `script` has printed a line.
pub(crate) fn assert_signal_voids_run(profile: SandboxProfile, script: &str, signal: Signal) {
    let mut fixture = Fixture::new(profile);
    fixture.add_c_program("receive", include_str!("receive_signal.c"), &["-w"]);
    let is_sent = std::sync::Once::new();
    let send_signal =
        |_: &[u8]| is_sent.call_once(|| kill_process(find_innermost_process(), signal).unwrap());
    let result = fixture.run_with_console(script, Console::Stream(&send_signal));
    assert!(
        is_sent.is_completed()
            && matches!(result, Err(HostError::Signalled(number)) if number == signal.as_raw()),
        "{script}: {result:?}"
    );
}

#[test]
fn own_kill_of_another_process_hides_no_outside_kill() {
    for step in [
        "ulimit -t 9999",
        "kill -9 -3000",
        "sleep 20 & kill -9 -1; wait",
        "timeout -s KILL 0.1 sleep 20",
        "/src/receive parent-death | cat",
    ] {
        for profile in list_profiles() {
            let script = format!("exec 2> /dev/null; {step} || :; /src/receive plain || :");
            assert_signal_voids_run(profile, &script, Signal::KILL);
        }
    }
}

#[test]
fn blocked_outside_signal_voids_the_run_when_it_is_dequeued() {
    for profile in list_profiles() {
        for script in ["/src/receive sigwait", "/src/receive signalfd"] {
            assert_signal_voids_run(profile.clone(), script, Signal::TERM);
        }
    }
}

#[test]
fn dequeued_outside_signal_voids_a_sealed_run_of_version_2() {
    let profile = SandboxProfile::Isolated { version: 2 }.to_root_profile();
    for script in ["/src/receive sigwait", "/src/receive signalfd"] {
        assert_signal_voids_run(profile.clone(), script, Signal::TERM);
    }
}

#[test]
fn dequeued_outside_signal_voids_an_isolated_run_of_version_2() {
    for script in ["/src/receive sigwait", "/src/receive signalfd"] {
        assert_signal_voids_run(ISOLATED_VERSION_2, script, Signal::TERM);
    }
}

#[test]
fn outside_signal_that_the_builds_own_tracer_sees_voids_the_run() {
    assert_signal_voids_run(
        SandboxProfile::ISOLATED,
        "/src/receive traced-delivery",
        Signal::TERM,
    );
}

#[test]
fn outside_signal_for_a_child_of_a_process_that_the_build_traces_voids_the_run() {
    for signal in [Signal::TERM, Signal::KILL] {
        assert_signal_voids_run(
            SandboxProfile::ISOLATED,
            "/src/receive traced-child",
            signal,
        );
    }
}

#[test]
fn parent_death_signal_after_execve_in_a_second_thread_is_the_builds_own() {
    let code = r#"
        #include <pthread.h>
        #include <signal.h>
        #include <sys/prctl.h>
        #include <sys/wait.h>
        #include <unistd.h>
        void *replace_program(void *path) { execl(path, path, "wait", NULL); }
        int main(int argument_count, char **arguments) {
          static volatile char data[1 << 24];
          pthread_t thread;
          if (argument_count > 1) return wait(0) < 0;
          if (!fork()) {
            prctl(PR_SET_PDEATHSIG, SIGKILL);
            // With memory to free, the child usually exits after the parent's `execve`.
            for (int offset = 0; getpid() % 2 && offset < sizeof data; offset += 1 << 16) data[offset] = 1;
            raise(SIGSTOP);
          }
          waitpid(-1, 0, WUNTRACED);
          pthread_create(&thread, 0, replace_program, arguments[0]);
          pause();
        }"#;
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.add_c_program("parent", code, &["-w"]);
        fixture.read_log("for index in $(seq 40); do /src/parent; done");
    }
}

#[test]
fn outside_kill_of_a_process_that_the_build_traces_voids_the_run() {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    let version = release
        .split(['.', '-'])
        .take(2)
        .map(|number| number.parse::<u32>().unwrap());
    if version.lt([6, 15]) {
        return eprintln!("skipped: a pidfd has no exit status before Linux 6.15");
    }
    assert_signal_voids_run(
        SandboxProfile::ISOLATED,
        "/src/receive traced",
        Signal::KILL,
    );
}

#[test]
fn outside_signal_voids_the_run_even_if_the_script_survives_it() {
    let cases =
        [Signal::TERM, Signal::KILL].map(|signal| list_profiles().map(|profile| (signal, profile)));
    for (signal, profile) in cases.into_iter().flatten() {
        for script in [
            "echo ready; exec sleep 20",
            "sleep 20 & kill -9 $!; wait $! 2>&- || :; sh -c 'echo ready; exec sleep 20' || :",
            "sh -c 'trap \"exit 0\" TERM; echo ready; while :; do :; done' || :",
        ] {
            let send_signal = |log: &[u8]| {
                if log.starts_with(b"ready") {
                    kill_process(find_innermost_process(), signal).unwrap();
                }
            };
            let result = Fixture::new(profile.clone())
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
        for profile in list_profiles() {
            let log = Fixture::new(profile).read_log(&script);
            assert!(log.ends_with("ended\n"), "{script}: {log}");
        }
    }
}

/// Traces one child on its own request and attaches to another. Each kills itself. Then it sends
/// `SIGKILL` under a flood of signals whose handler does not restart calls.
const TRACER_CODE: &str = r#"
#include <assert.h>
#include <signal.h>
#include <sys/ptrace.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>
static void ignore_signal(int number) {}
int main(void) {
    int status, child;
    for (int is_attached = 0; is_attached < 2; is_attached++) {
        if (!(child = fork())) {
            if (!is_attached) assert(!ptrace(PTRACE_TRACEME, 0, 0, 0));
            raise(SIGSTOP);
            kill(getpid(), SIGKILL);
            return 1;
        }
        assert(waitpid(child, &status, WUNTRACED) == child && WIFSTOPPED(status));
        if (is_attached) {
            assert(!ptrace(PTRACE_ATTACH, child, 0, 0));
            assert(waitpid(child, &status, 0) == child && WIFSTOPPED(status));
        }
        while (WIFSTOPPED(status)) {
            assert(!ptrace(PTRACE_CONT, child, 0, 0));
            assert(waitpid(child, &status, 0) == child);
        }
        assert(WTERMSIG(status) == SIGKILL);
    }
    if (!(child = fork())) pause();
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    for (int count = 0; count < 1000; count++) assert(!kill(child, SIGKILL));
}
"#;

#[test]
fn isolated_build_can_use_ptrace_and_stays_watched() {
    let mut fixture = Fixture::new(SandboxProfile::ISOLATED);
    fixture.add_c_program("tracer", TRACER_CODE, &[]);
    assert_eq!(fixture.read_log("/src/tracer; echo ended"), "ended\n");
    let send_signal = |_: &[u8]| kill_process(find_innermost_process(), Signal::TERM).unwrap();
    let script = "/src/tracer; sh -c 'echo ready; exec sleep 20' || :";
    let result = fixture.run_with_console(script, Console::Stream(&send_signal));
    assert!(matches!(result, Err(HostError::Signalled(_))), "{result:?}");
}

#[test]
fn ignored_signals_do_not_starve_a_thread_that_waits_for_a_cpu() {
    let mut busy_cpu = CpuSet::new();
    busy_cpu.set(sched_getcpu());
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.add_c_program("signals", include_str!("sealing/signals.c"), &["-w"]);
        // The chain ends with the receiver and its first sender, unless those have exited.
        let move_receiver = |_: &[u8]| {
            if let [_, _, .., receiver, _] = list_process_chain()[..] {
                let _ = sched_setaffinity(Some(receiver), &busy_cpu);
            }
        };
        let is_finished = AtomicBool::new(false);
        let result = std::thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| {
                    sched_setaffinity(None, &busy_cpu).unwrap();
                    while !is_finished.load(Ordering::Relaxed) {
                        std::hint::spin_loop();
                    }
                });
            }
            let result = fixture.run_with_console(
                "/src/signals starved-receiver",
                Console::Stream(&move_receiver),
            );
            is_finished.store(true, Ordering::Relaxed);
            result
        });
        assert!(matches!(result, Ok(Outcome::Success { .. })), "{result:?}");
    }
}
