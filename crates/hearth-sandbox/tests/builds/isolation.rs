//! What a build can see and change, in either profile.

use std::net::TcpListener;
use std::os::unix::fs::{MetadataExt, symlink};

use hearth_core::SandboxProfile;
use hearth_sandbox::{HostError, Outcome, probe};

use crate::{Fixture, create_input, create_mount, list_profiles};

#[test]
fn probe_passes_and_leaves_no_files() {
    let directory = tempfile::tempdir().unwrap();
    for profile in list_profiles() {
        probe(directory.path(), &profile).unwrap();
    }
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
    let error = probe(directory.path(), &SandboxProfile::Isolated { version: 99 }).unwrap_err();
    assert!(matches!(error, HostError::Unsupported(_)), "{error}");
}

#[test]
fn success_returns_a_normalized_output() {
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        let script =
            "mkdir $out/d; echo hello > $out/d/f; chmod 0 $out/d/f $out/d; echo done > /dev/stderr";
        let Outcome::Success {
            output_directory,
            log,
        } = fixture.run_script(script).unwrap()
        else {
            panic!()
        };
        let file = output_directory.join("d/f");
        assert_eq!(std::fs::read(&file).unwrap(), b"hello\n");
        let metadata = file.metadata().unwrap();
        assert_eq!(
            (metadata.mode() & 0o7777, metadata.mtime()),
            (0o444, hearth_core::STORED_FILE_TIME)
        );
        assert_eq!(log, b"done\n");
    }
}

#[test]
fn recipe_defects_are_failures_with_a_log() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        let assert_failure =
            |fixture: &Fixture, script: &str, expected_code: i32, expected_text: &str| {
                let Outcome::Failure { exit_code, log } = fixture.run_script(script).unwrap()
                else {
                    panic!("{script}")
                };
                let log = String::from_utf8(log).unwrap();
                assert!(
                    exit_code == expected_code && log.contains(expected_text),
                    "{exit_code}: {log}"
                );
            };
        assert_failure(&fixture, "echo broken; exit 3", 3, "broken");
        assert_failure(&fixture, "kill -9 $$", 137, "");
        assert_failure(&fixture, "mkfifo $out/pipe", 1, "invalid output");
        let long_path = "mkdir -p $out/$(yes $(printf %0200d 1)/ | head -n 25 | tr -d '\\n')";
        assert_failure(
            &fixture,
            long_path,
            1,
            "has 3215 bytes, and the limit is 3072",
        );
        fixture.inputs[0].trees.pop();
        assert_failure(&fixture, "true", 127, "cannot execute /bin/sh");
    }
}

#[test]
fn build_sees_nothing_of_the_host() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        let key_file = fixture.directory.join("builder.key");
        std::fs::write(&key_file, "private").unwrap();
        let link = fixture.directory.join("link");
        symlink(&key_file, &link).unwrap();
        fixture.inputs.push(create_input("link", &link));
        // A duplicate has no close-on-exec flag, so the monitor inherits it.
        let _leaked = rustix::io::dup(std::fs::File::open(&key_file).unwrap()).unwrap();
        let script =
            "echo $(ls / | grep -v 32); echo $(ls /proc/self/fd); echo $(id -u) $(id -G) $(uname -n) $(umask)
            test ! -e /pkg/link; test ! -e /proc/1; (cd /proc/self; cat mountinfo mounts); test -z \"${CARGO_PKG_NAME-}\"
            grep -E '^(CapPrm|NoNewPrivs|SigIgn)' /proc/self/status; echo > /dev/null";
        let expected = "bin build dev etc home lib lib64 pkg proc root run sbin src tmp usr var\n0 1 2 3\n1000 1000 localhost 0022\n\
            SigIgn:\t0000000000000000\nCapPrm:\t0000000000000000\nNoNewPrivs:\t1\n";
        assert_eq!(fixture.read_log(script), expected);
    }
}

#[test]
fn standard_files_and_directories_exist() {
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        let root = fixture.directory.join("root");
        std::fs::create_dir_all(root.join("var/lib")).unwrap();
        std::fs::write(root.join("var/lib/status"), "installed\n").unwrap();
        std::fs::write(root.join("etc/passwd"), "admin:x:0:0::/:/bin/sh").unwrap();
        let script =
            "cat /var/lib/status; touch /var/tmp/file /var/lock/file; id -un; id -gn; id -un 0
            stat -c %a /tmp; /bin/pwd; perl -le 'print scalar getservbyname(q(http), q(tcp));
            print scalar getprotobyname(q(tcp)); print unpack(q(H*), gethostbyname(q(localhost)))'";
        assert_eq!(
            fixture.read_log(script),
            "installed\nbuilder\nbuilder\nadmin\n1777\n/build\n80\n6\n7f000001\n"
        );
    }
}

#[test]
fn pseudo_terminal_can_be_a_controlling_terminal() {
    let code = r#"#include <pty.h>
        #include <unistd.h>
        int main(void) {
            int master;
            char byte;
            if (!forkpty(&master, 0, 0, 0)) execlp("sh", "sh", "-c", "tty > /dev/tty", NULL);
            while (read(master, &byte, 1) == 1) write(1, &byte, 1);
        }"#;
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.add_c_program("terminal", code, &[]);
        assert_eq!(fixture.read_log("/src/terminal"), "/dev/pts/0\r\n");
    }
}

#[test]
fn inputs_and_the_root_are_read_only() {
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        let input = fixture.directory.join("input");
        std::fs::create_dir(&input).unwrap();
        std::fs::write(input.join("file"), "original").unwrap();
        fixture.inputs.push(create_input("input", &input));
        fixture
            .sources
            .push(create_mount("file", &input.join("file")));
        fixture.read_log(
            "for path in /pkg/input/file /pkg/input/new /src/file /new /pkg/new /dev/new /proc/self/comm; do
                if (echo changed > $path); then exit 1; fi
            done
            if chmod 777 /pkg/input/file || ln /pkg/input/file /build/link || unshare -U true; then exit 1; fi",
        );
        assert_eq!(std::fs::read(input.join("file")).unwrap(), b"original");
    }
}

#[test]
fn only_the_sandbox_loopback_is_reachable() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    for profile in list_profiles() {
        let log = Fixture::new(profile).read_log(&format!(
            "bash -c 'echo > /dev/tcp/127.0.0.1/{port}' || grep -c : /proc/net/dev"
        ));
        assert!(
            log.contains("Connection refused") && log.ends_with("\n1\n"),
            "{log}"
        );
    }
}

#[test]
fn fifteen_hundred_inputs_are_mounted() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    for index in 0..1500 {
        let directory = fixture.directory.join(format!("input-{index}"));
        std::fs::create_dir(&directory).unwrap();
        std::fs::write(directory.join("index"), format!("{index}\n")).unwrap();
        fixture
            .inputs
            .push(create_input(&format!("input-{index}"), &directory));
    }
    assert_eq!(
        fixture.read_log("cat /pkg/input-*/index | sort -u | wc -l"),
        "1500\n"
    );
}

#[test]
fn log_names_a_32_bit_program() {
    // `exit(0)`, and an invalid instruction after its failure.
    let code = r#"__asm__(".globl _start; _start: mov $1, %eax; xor %ebx, %ebx; int $0x80; ud2");"#;
    for profile in list_profiles() {
        let mut fixture = Fixture::new(profile);
        fixture.add_c_program("program", code, &["-m32", "-nostdlib", "-static"]);
        let log = fixture.read_log("! /src/program");
        // A kernel without 32-bit support rejects the file.
        assert!(
            log.contains(r#""/src/program" is a 32-bit program"#)
                || log.contains("Exec format error"),
            "{log}"
        );
    }
}
