//! A pause, a disk error and a concurrent build void a run whose result they may have changed.

use std::sync::Once;
use std::time::{Duration, Instant};

use hearth_core::SandboxProfile;
use hearth_sandbox::{Console, HostError, Outcome, Resource};
use rustix::process::{Signal, kill_process};

use crate::signals::list_process_chain;
use crate::{Fixture, ISOLATED_VERSION_2, create_mount, list_profiles};

#[test]
fn pause_of_init_voids_the_run() {
    assert_pause_voids_run(1, "echo; sleep 20");
}

#[test]
fn pause_of_the_monitor_voids_the_run() {
    assert_pause_voids_run(0, "echo; until [ -e resumed ]; do sleep 0.1; done");
}

fn assert_pause_voids_run(process_index: usize, script: &str) {
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        fixture.read_log("kill -CONT 1");
        let pause_process = |_: &[u8]| {
            let process = list_process_chain()[process_index];
            kill_process(process, Signal::STOP).unwrap();
            kill_process(process, Signal::CONT).unwrap();
            std::fs::write(fixture.directory.join("scratch/build/resumed"), "").unwrap();
        };
        let result = fixture.run_with_console(script, Console::Stream(&pause_process));
        assert!(matches!(result, Err(HostError::Disturbed(_))), "{result:?}");
    }
}

#[test]
fn lock_on_an_input_voids_the_run_unless_the_build_holds_it() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        let path = fixture.directory.join("input");
        let input = std::fs::File::create(&path).unwrap();
        fixture.sources.push(create_mount("input", &path));
        let script = "flock -n /src/input true || echo locked";
        let log = fixture.read_log(&format!("exec 9< /src/input; flock 9; {script}"));
        assert_eq!(log, "locked\n");
        input.lock_shared().unwrap();
        fixture.read_log("flock -sn /src/input true");
        for script in [script, "flock -w 1 /src/input true"] {
            let result = fixture.run_script(script);
            assert!(matches!(result, Err(HostError::Disturbed(_))), "{result:?}");
        }
    }
}

#[test]
fn outside_lock_voids_the_run_after_a_kill_or_the_release_of_an_own_lock() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        let path = fixture.directory.join("input");
        let input = std::fs::File::create(&path).unwrap();
        fixture.sources.push(create_mount("input", &path));
        let start_waiter = "flock /src/input true 9<&- &
            until grep -q '^73 ' /proc/$!/syscall && grep -q ') S' /proc/$!/stat; do sleep 0.01; done";
        let killing_script = format!("{start_waiter}; kill -9 $!; wait");
        fixture.read_log(&format!("exec 9< /src/input; flock 9; {killing_script}"));
        input.lock_shared().unwrap();
        let releasing_script =
            format!("exec 9< /src/input; flock -s 9; {start_waiter}; exec 9<&-; kill $!; wait");
        for script in [killing_script, releasing_script] {
            let result = fixture.run_script(&script);
            assert!(
                matches!(result, Err(HostError::Disturbed(_))),
                "{script}: {result:?}"
            );
        }
    }
}

/// Runs a script that prints `log_bytes`. The caller reads nothing until that is done or init has exited.
fn run_with_paused_caller(log_bytes: usize) -> Result<Outcome, HostError> {
    let fixture = Fixture::new(SandboxProfile::default());
    let pause = Once::new();
    let wait_for_script = |_: &[u8]| {
        pause.call_once(|| {
            let deadline = Instant::now() + Duration::from_secs(45);
            while !fixture.directory.join("scratch/build/done").exists()
                && crate::signals::list_processes().nth(1).is_some()
                && Instant::now() < deadline
            {
                std::thread::sleep(Duration::from_millis(10));
            }
        })
    };
    let script = format!("timeout 40 head -c {log_bytes} /dev/zero; : > done");
    fixture.run_with_console(&script, Console::Stream(&wait_for_script))
}

#[test]
fn paused_caller_does_not_block_the_build() {
    let Ok(Outcome::Success { log, .. }) = run_with_paused_caller(1_000_000) else {
        panic!("the build did not succeed");
    };
    assert_eq!(log.len(), 1_000_000);
}

#[test]
fn paused_caller_voids_the_run_once_the_log_buffer_is_full() {
    let error = run_with_paused_caller(20_000_000).err();
    assert!(matches!(error, Some(HostError::Disturbed(_))), "{error:?}");
}

pub(crate) fn run_with_error(
    profile: SandboxProfile,
    call: i64,
    error: i32,
) -> Result<Outcome, HostError> {
    let script = format!("/src/inject {call} {error} {}", profile.get_name());
    let mut fixture = Fixture::new(profile);
    fixture.add_c_program("inject", include_str!("inject_error.c"), &["-w"]);
    fixture.run_script(&script)
}

#[test]
fn failed_read_or_lookup_voids_the_run() {
    for profile in list_profiles() {
        for (call, error) in [
            (libc::SYS_read, libc::EIO),
            (libc::SYS_pread64, libc::EIO),
            (libc::SYS_write, libc::EIO),
            (libc::SYS_execve, libc::EIO),
            (libc::SYS_open, libc::EIO),
            (libc::SYS_stat, libc::EUCLEAN),
            (libc::SYS_access, libc::EBADMSG),
        ] {
            let result = run_with_error(profile.clone(), call, error);
            assert!(
                matches!(result, Err(HostError::Disturbed(_))),
                "call {call}: {result:?}"
            );
        }
    }
}

#[test]
fn input_output_errors_that_the_build_causes_are_part_of_its_result() {
    let code = r#"
        #include <assert.h>
        #include <errno.h>
        #include <fcntl.h>
        #include <stdlib.h>
        #include <sys/mman.h>
        #include <unistd.h>
        int main(void) {
          char byte;
          int terminal = posix_openpt(O_RDWR | O_NOCTTY), file = open("file", O_CREAT | O_RDWR, 0644);
          assert(open(ptsname(terminal), O_RDWR | O_NOCTTY) < 0 && errno == EIO);
          unlockpt(terminal), close(open(ptsname(terminal), O_RDWR | O_NOCTTY));
          assert(read(terminal, &byte, 1) < 0 && errno == EIO);
          assert(read(open("/proc/self/mem", O_RDONLY), &byte, 1) < 0 && errno == EIO);
          ftruncate(file, 8192);
          return ((char *)mmap(0, 8192, PROT_READ, MAP_SHARED, file, 4096))[4096];
        }"#;
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.add_c_program("fail", code, &["-w", "-D_GNU_SOURCE"]);
        let log = fixture.read_log("/src/fail || echo $?");
        assert!(log.ends_with("135\n"), "{log}");
    }
}

#[test]
fn short_counts_and_faults_that_the_build_causes_are_part_of_its_result() {
    let code = r#"
        #include <assert.h>
        #include <errno.h>
        #include <fcntl.h>
        #include <sys/mman.h>
        #include <sys/resource.h>
        #include <sys/uio.h>
        #include <unistd.h>
        int main(void) {
          static char buffer[16384];
          int file = open("file", O_CREAT | O_RDWR, 0644), copy = creat("copy", 0644);
          ftruncate(file, 8192);
          char *mapping = mmap(0, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 4096);
          assert(read(file, mapping, 8192) == 4096 && lseek(file, 0, SEEK_CUR) == 4096);
          assert(read(file, "constant", 1) < 0 && errno == EFAULT);
          assert(readv(file, 0, 1) < 0 && errno == EFAULT);
          assert(read(file, buffer, sizeof buffer) == 4096);
          assert(access(mapping + 4096, F_OK) < 0 && errno == EFAULT);
          // Btrfs rejects the whole buffer.
          long byte_count = write(copy, mapping, 8192);
          assert(byte_count == 4096 || byte_count < 0 && errno == EFAULT);
          setrlimit(RLIMIT_FSIZE, &(struct rlimit){8192, RLIM_INFINITY});
          assert(pwrite(copy, buffer, sizeof buffer, 0) == 8192);
          assert(copy_file_range(file, &(off_t){0}, copy, &(off_t){4096}, 8192, 0) == 4096);
          setrlimit(RLIMIT_FSIZE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
          assert(copy_file_range(file, &(off_t){0}, copy, 0, 1 << 20, 0) == 8192);
          unlink("file"), close(file);
          assert(write(copy, mapping + 4096, 1) < 0 && errno == EFAULT);
          return mapping[4096];
        }"#;
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.add_c_program("fail", code, &["-w", "-D_GNU_SOURCE"]);
        let log = fixture.read_log("/src/fail || echo $?");
        assert!(log.ends_with("135\n"), "{log}");
    }
}

fn assert_quota_voids_run(profile: SandboxProfile) {
    let result = run_with_error(profile, libc::SYS_write, libc::EDQUOT);
    assert!(
        matches!(result, Err(HostError::Exhausted(Resource::Disk))),
        "EDQUOT did not void the run: {result:?}"
    );
}

#[test]
fn quota_or_failed_read_voids_an_isolated_run_of_version_2() {
    assert_quota_voids_run(ISOLATED_VERSION_2);
    let result = run_with_error(ISOLATED_VERSION_2, libc::SYS_read, libc::EIO);
    assert!(matches!(result, Err(HostError::Disturbed(_))), "{result:?}");
}

#[test]
fn exceeded_quota_voids_the_run() {
    list_profiles().into_iter().for_each(assert_quota_voids_run);
}

#[test]
fn exhausted_shared_limit_voids_the_run_unless_the_descriptor_limit_explains_it() {
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        let call = libc::SYS_inotify_init;
        let script = format!("ulimit -n 8; perl -e '1 while syscall({call}) >= 0; print $!'");
        assert_eq!(fixture.read_log(&script), "Too many open files");
        let call = libc::SYS_io_setup;
        let script = format!("perl -e 'syscall({call}, 4e6, $context = \"\\0\" x 8)'");
        fixture.read_log(&script);
        let script = format!("perl -e '1 until syscall({call}, 60000, $context = \"\\0\" x 8)'");
        let result = fixture.run_script(&script);
        assert!(matches!(result, Err(HostError::Disturbed(_))), "{result:?}");
    }
}
