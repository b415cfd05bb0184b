//! The operator's limits. Every script here is bounded even if its limit is not enforced.

use hearth_core::SandboxProfile;
use hearth_sandbox::{Console, HostError, Limits, Outcome, Resource};

use crate::{Fixture, list_profiles};

fn assert_limit_ends_build(limits: &Limits, script: &str, expected: Resource) {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.limits = limits.clone();
        let result = fixture.run_script(script);
        assert!(
            matches!(result, Err(HostError::LimitExceeded { resource, .. }) if resource == expected),
            "{result:?}"
        );
    }
}

#[test]
fn timeout_is_a_host_error() {
    assert_limit_ends_build(
        &Limits {
            timeout_seconds: 1,
            ..Limits::default()
        },
        "sleep 20",
        Resource::Time,
    );
}

#[test]
fn memory_limit_is_a_host_error() {
    let script = "text=$(yes | head -c 40000000); sleep 20";
    assert_limit_ends_build(
        &Limits {
            memory_bytes: 16 << 20,
            ..Limits::default()
        },
        script,
        Resource::Memory,
    );
}

#[test]
fn memory_and_files_without_a_name_are_counted() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.add_c_program("hold", include_str!("hold_resource.c"), &["-w"]);
        for (steps, expected) in [
            ("exit-main heap", Resource::Memory),
            ("nondumpable heap", Resource::Memory),
            ("memfd write", Resource::Memory),
            ("nondumpable memfd write", Resource::Memory),
            ("exit-main tmpfile write", Resource::Disk),
            ("nondumpable tmpfile write", Resource::Disk),
            ("tmpfile map", Resource::Disk),
        ] {
            let choose_limit = |resource| {
                if resource == expected {
                    32 << 20
                } else {
                    1 << 30
                }
            };
            fixture.limits.memory_bytes = choose_limit(Resource::Memory);
            fixture.limits.disk_bytes = choose_limit(Resource::Disk);
            let result = fixture.run_script(&format!("/src/hold {steps}"));
            assert!(
                matches!(result, Err(HostError::LimitExceeded { resource, .. }) if resource == expected),
                "{steps}: {result:?}"
            );
        }
    }
}

#[test]
fn allocation_beyond_the_machine_is_a_host_error() {
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        let result = fixture.run_script("dd if=/dev/null bs=1023G count=1 || true");
        assert!(
            matches!(result, Err(HostError::Exhausted(Resource::Memory))),
            "{result:?}"
        );
        let log = fixture.read_log("dd if=/dev/null bs=64T count=1 2> /dev/null || echo refused");
        assert_eq!(log, "refused\n");
    }
}

#[test]
fn sparse_file_beyond_the_disk_limit_is_not_refused() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.limits.disk_bytes = 1 << 20;
        assert_eq!(
            fixture.read_log("truncate -s 1G file; stat -c %s file"),
            "1073741824\n"
        );
    }
}

#[test]
fn cpu_limit_restricts_the_processors() {
    let mut fixture = Fixture::new(hearth_core::SandboxProfile::ISOLATED);
    fixture.limits.cpu_count = std::num::NonZeroU32::new(1);
    assert_eq!(fixture.read_log("nproc"), "1\n");
}

#[test]
fn process_limit_is_a_host_error() {
    let script = "for index in $(seq 100); do sleep 20 & done; wait";
    assert_limit_ends_build(
        &Limits {
            process_count: 10,
            ..Limits::default()
        },
        script,
        Resource::Processes,
    );
}

#[test]
fn disk_limit_is_a_host_error() {
    let limits = Limits {
        disk_bytes: 1 << 20,
        ..Limits::default()
    };
    for script in [
        "head -c 2000000 /dev/zero > $out/large",
        "mkdir /tmp/d; for name in a b c; do head -c 500000 /dev/zero > /tmp/d/$name; done; chmod 0 /tmp/d",
        "exec 3> a 4> b; rm a b; head -c 700000 /dev/zero >&3; head -c 700000 /dev/zero >&4; sleep 20",
    ] {
        assert_limit_ends_build(&limits, script, Resource::Disk);
    }
}

#[test]
fn deep_tree_is_refused_and_removable() {
    for profile in list_profiles() {
        let script = "mkdir -p $(yes d/ | head -n 3000 | tr -d '\\n')";
        let result = Fixture::new(profile).run_script(script);
        assert!(
            matches!(&result, Ok(Outcome::Failure { log, .. }) if log.ends_with(b"2560 levels\n")),
            "{result:?}"
        );
    }
}

#[test]
fn temporary_deep_tree_is_allowed_and_measured() {
    let create_tree = |file_bytes: u32| {
        format!(
            "perl -e 'mkdir q(d) and chdir q(d) for 1..3000; open F, q(>file); print F q(x) x {file_bytes}'"
        )
    };
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.read_log(&format!("{}; sleep 2; rm -r d", create_tree(1)));
    fixture.limits.disk_bytes = 30 << 20;
    let script = format!("{}; sleep 60; rm -r d", create_tree(30 << 20));
    let result = fixture.run_script(&script);
    assert!(
        matches!(
            result,
            Err(HostError::LimitExceeded {
                resource: Resource::Disk,
                ..
            })
        ),
        "{result:?}"
    );
}

#[test]
fn tree_as_deep_as_the_longest_path_is_allowed() {
    for profile in list_profiles() {
        let script = "mkdir -p $(yes d/ | head -n 2047 | tr -d '\\n'); find d | wc -l";
        assert_eq!(Fixture::new(profile).read_log(script), "2047\n");
    }
}

#[test]
fn long_log_keeps_its_tail() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.limits.log_bytes = 5;
        let log = fixture.read_log("head -c 1000000 /dev/zero; echo last");
        assert_eq!(
            log,
            "hearth: the first 1000000 bytes of the log are omitted\nlast\n"
        );
    }
}

#[test]
fn no_process_survives_success_or_cancellation() {
    let marker = format!("29.{}", std::process::id());
    let count_survivors = || {
        let processes = std::fs::read_dir("/proc").unwrap().flatten();
        let command_lines =
            processes.filter_map(|entry| std::fs::read(entry.path().join("cmdline")).ok());
        command_lines
            .filter(|line| String::from_utf8_lossy(line).contains(&marker))
            .count()
    };
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        fixture.read_log(&format!("setsid sleep {marker} &"));
        assert_eq!(count_survivors(), 0);

        let cancel_when_started = |_: &[u8]| {
            assert!(count_survivors() > 0);
            fixture.cancel.cancel();
        };
        let script = format!("setsid sleep {marker} & echo started; wait");
        let result = fixture.run_with_console(&script, Console::Stream(&cancel_when_started));
        assert!(matches!(result, Err(HostError::Cancelled)), "{result:?}");
        assert_eq!(count_survivors(), 0);
    }
}

#[test]
fn preallocation_request_is_unsupported() {
    // The request is `FS_IOC_RESVSP64`, for 1 MiB.
    let script = r#"perl -e 'open FILE, ">file"; $range = pack "x16 q x24", 1 << 20; ioctl FILE, 0x4030582a, $range or print $! + 0'"#;
    for profile in crate::list_profiles() {
        assert_eq!(
            Fixture::new(profile).read_log(script),
            libc::EOPNOTSUPP.to_string()
        );
    }
}

/// A build can empty the pipe between the monitor's `poll` and its `read`, which must then not block.
#[test]
fn log_pipe_is_read_without_blocking() {
    let fixture = Fixture::new(Default::default());
    let checked_count = std::sync::atomic::AtomicUsize::new(0);
    let check_pipe = |log: &[u8]| {
        let name = String::from_utf8_lossy(log);
        let monitor = format!(
            "/proc/{}",
            crate::signals::list_processes()
                .next()
                .unwrap()
                .as_raw_pid()
        );
        for entry in std::fs::read_dir(format!("{monitor}/fd"))
            .unwrap()
            .flatten()
        {
            if entry
                .path()
                .read_link()
                .is_ok_and(|target| target.as_os_str() == name.trim())
            {
                let path = format!("{monitor}/fdinfo/{}", entry.file_name().display());
                let details = std::fs::read_to_string(path).unwrap();
                let flags = details
                    .lines()
                    .find_map(|line| line.strip_prefix("flags:\t"));
                assert_ne!(
                    i32::from_str_radix(flags.unwrap(), 8).unwrap() & libc::O_NONBLOCK,
                    0
                );
                checked_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            }
        }
        std::fs::write(fixture.directory.join("scratch/build/checked"), "").unwrap();
    };
    let script = "readlink /proc/self/fd/1; until [ -e checked ]; do sleep 0.1; done";
    fixture
        .run_with_console(script, Console::Stream(&check_pipe))
        .unwrap();
    assert_eq!(checked_count.into_inner(), 1);
}
