//! What the sealed profile pins, and what it must leave working.

mod attributes;
mod clock;
mod differential;
mod fidelity;
mod file_times;
mod system;

use std::collections::BTreeSet;

use hearth_core::{SandboxProfile, SealParameters};

use crate::Fixture;

const EPOCH: &str = "1704067200";

fn run_sealed(script: &str) -> String {
    Fixture::new(SandboxProfile::default()).read_log(script)
}

/// Returns the log of a script that must print the same in two builds.
fn read_repeatable_log(fixture: &Fixture, script: &str) -> String {
    let log = fixture.read_log(script);
    assert_eq!(log, fixture.read_log(script));
    log
}

#[test]
fn c_probes_repeat_when_sealed_and_differ_when_isolated() {
    for flags in [&[][..], &["-static"]] {
        let mut fixture = Fixture::new(SandboxProfile::default());
        fixture.add_c_program(
            "probe",
            include_str!("../../../../examples/probes/sources/probe.c"),
            flags,
        );
        // The second process is patched from the cache of call sites.
        let script = "/src/probe; /src/probe";
        let log = fixture.read_log(script);
        assert_eq!(log, fixture.read_log(script));
        let time_lines = log
            .lines()
            .filter(|line| line.contains(" time ") || line.contains(" file "));
        let times: Vec<_> = time_lines
            .flat_map(|line| line.split(' ').skip(2))
            .collect();
        assert_eq!(times.len(), 36, "{log}");
        assert!(times.iter().all(|time| time.starts_with(EPOCH)), "{log}");
        assert!(
            log.contains("host localhost 6.1.0 1000 4 4 8589934592 -1\n"),
            "{log}"
        );
        let random_lines = log
            .lines()
            .filter(|line| line.to_lowercase().contains("random"));
        let random_values: BTreeSet<_> = random_lines.map(|line| line.rsplit(' ').next()).collect();
        assert_eq!(random_values.len(), 14, "{log}");

        fixture.profile = SandboxProfile::ISOLATED;
        let logs = [
            fixture.read_log("/src/probe"),
            fixture.read_log("/src/probe"),
        ];
        let mut line_pairs = logs[0].lines().zip(logs[1].lines());
        assert!(
            line_pairs.all(|(left, right)| left != right
                || left.starts_with("host")
                || left.contains(" file ")),
            "{logs:?}"
        );
    }
}

#[test]
fn parameters_decide_the_pinned_values() {
    let script = "date +%s; nproc; od -An -N8 -tx8 /dev/urandom";
    let parameters = SealParameters {
        epoch: 1_000_000_000,
        seed: 1,
        cpu_count: 70,
        ..SealParameters::default()
    };
    let changed = Fixture::new(SandboxProfile::Sealed(parameters)).read_log(script);
    let default = run_sealed(script);
    assert!(changed.starts_with("1000000000\n70\n"), "{changed}");
    assert!(default.starts_with(&format!("{EPOCH}\n4\n")), "{default}");
    assert_ne!(changed.lines().last(), default.lines().last());
}

#[test]
fn host_values_and_archives_do_not_depend_on_the_directory() {
    let script = "uname -a; cat /proc/cpuinfo /proc/meminfo /proc/uptime /proc/cmdline /proc/mounts \
            /proc/self/mountinfo /proc/self/limits /proc/self/cgroup /proc/sys/kernel/random/uuid
        bash -c 'echo $RANDOM; ulimit -a'; mkdir d; touch d/c d/a d/b; ls -l d; tar -c d | gzip | cksum";
    let log = run_sealed(script);
    assert_eq!(log, run_sealed(script));
    assert!(!log.contains("scratch"), "{log}");
}

#[test]
fn parallel_processes_get_distinct_repeatable_streams() {
    let script =
        "for index in $(seq 40); do od -An -N16 -tx8 /dev/urandom > $index & done; wait; cat *
        seq 40 | xargs -P8 -I{} sh -c 'od -An -N16 -tx8 /dev/urandom > x{}'; cat x*";
    let log = run_sealed(script);
    assert_eq!(log.lines().collect::<BTreeSet<_>>().len(), 80);
    assert_eq!(log, run_sealed(script));
}

#[test]
fn random_device_is_endless_and_fills_every_read() {
    let script = "cat /dev/urandom | head -c 70000000 | cksum
        dd bs=3000000 count=2 status=none < /dev/random | cksum; echo seed > /dev/urandom";
    let log = read_repeatable_log(&Fixture::new(SandboxProfile::default()), script);
    let lengths: Vec<_> = log.split_whitespace().skip(1).step_by(2).collect();
    assert_eq!(lengths, ["70000000", "6000000"]);
}

#[test]
fn large_directories_are_sorted_and_survive_removal_during_a_read() {
    run_sealed(
        "mkdir d; cd d; seq -f 'a-long-file-name-%g' 3000 | xargs touch
        ls -f > ../actual; ls -a > ../expected; cmp ../actual ../expected; test $(wc -l < ../actual) = 3002
        perl -e 'opendir D, \".\"; unlink while $_ = readdir D; rewinddir D; @left = readdir D; exit(@left != 2)'",
    );
}

#[test]
fn signals_and_job_control_do_not_disturb_calls() {
    run_sealed(
        "touch file
        for index in $(seq 300); do true & for attempt in 1 2 3 4 5; do test -f file; done; done; wait
        for index in $(seq 50); do sh -c 'while :; do ls / > /dev/null; done' & sleep 0.002; kill -9 $!; done
        sleep 0.1 & job=$!; kill -STOP $job; sleep 0.3; grep -q '^State:.[tT]' /proc/$job/status
        kill -CONT $job; wait $job",
    );
}

#[test]
fn process_may_exit_while_a_thread_opens_a_substituted_file() {
    let code = r#"
        #include <fcntl.h>
        #include <pthread.h>
        #include <unistd.h>
        static void *exit_soon(void *unused) { usleep(2000); _exit(0); }
        int main(void) {
            pthread_t thread;
            pthread_create(&thread, 0, exit_soon, 0);
            for (;;) close(open("/proc/self/mounts", O_RDONLY));
        }"#;
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("race", code, &[]);
    fixture.read_log("for index in $(seq 300); do /src/race; done");
}

#[test]
fn abandoned_directory_reads_do_not_disturb_later_ones() {
    // Each call returns one entry, so every read leaves a snapshot behind.
    let code = r#"
        #include <fcntl.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int main(void) {
            char record[32];
            int directory = open("d", O_RDONLY);
            while (syscall(SYS_getdents64, directory, record, sizeof record) > 0) {
                puts(record + 19);
                for (int index = 0; index < 600; index++) {
                    int other = open("/proc/self/fd", O_RDONLY);
                    syscall(SYS_getdents64, other, record, sizeof record);
                    close(other);
                }
            }
        }"#;
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("list", code, &[]);
    assert_eq!(
        fixture.read_log("mkdir d; touch d/b d/a; /src/list"),
        ".\n..\na\nb\n"
    );
}
