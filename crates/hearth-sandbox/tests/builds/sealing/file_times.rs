//! File times: they repeat, they follow the order of the writes, and they change with the content.

use std::time::{Duration, SystemTime};

use hearth_core::{MIN_EPOCH, SandboxProfile, SealParameters};
use hearth_sandbox::Outcome;

use super::{read_repeatable_log, run_sealed};
use crate::{Fixture, create_mount, list_profiles};

/// `make` sets the variable in the environment of its jobs.
fn run_alone_and_as_parallel_job(script: &str) {
    let fixture = Fixture::new(SandboxProfile::default());
    for flags in ["", "-j4"] {
        let script = format!(
            "MAKEFLAGS={flags} sh -eux 2>trace <<'END' || {{ tail trace; false; }}\n{script}\nEND"
        );
        read_repeatable_log(&fixture, &script);
    }
}

#[test]
fn newer_files_look_newer_to_programs_that_compare_times() {
    run_alone_and_as_parallel_job(
        "for update in 'touch source' 'echo > new; cp -p new source' 'perl -e \"utime time, time, q(source)\"' \
            'perl -e \"utime 1, time, q(source)\"' 'touch -m source' \
            'rm source; echo > source' 'echo >> source' ': > source' 'touch -d now source'; do
            touch source; touch target; test target -nt source; eval \"$update\"
            test source -nt target; test \"$(ls -t target source | head -n 1)\" = source
            test -n \"$(find source -newer target)\"; stat -c '%x %y %z' source
        done",
    );
}

#[test]
fn edit_that_keeps_the_size_changes_the_whole_seconds() {
    run_alone_and_as_parallel_job(
        "echo 0 > source
        for update in 'echo 1 > source' 'sed -i s/1/2/ source' 'rm source; echo 3 > source' \
            'echo 4 | dd of=source conv=notrunc' 'echo 5 > new; cp new source' 'echo 6 > other; rm source; mv other source'; do
            before=$(stat -c %Y source); eval \"$update\"; test $(stat -c %Y source) -gt $before
        done",
    );
}

#[test]
fn any_change_after_a_status_read_gets_a_new_time() {
    run_alone_and_as_parallel_job(
        "mkdir directory; exec 3> log; echo >&3
        for change in 'log:echo >&3' 'directory:mkdir directory/a' 'directory:rmdir directory/a'; do
            before=$(stat -c %y ${change%:*}); eval \"${change#*:}\"
            test \"$(stat -c %y ${change%:*})\" != \"$before\"
        done",
    );
}

#[test]
fn sleep_shows_in_the_times_of_later_writes() {
    let log = run_sealed(
        "exec 3> log; echo > first; sleep 1; echo > second; sleep 1; echo >&3; stat -c %Y first second log",
    );
    assert_eq!(log, "1704067200\n1704067201\n1704067202\n");
}

#[test]
fn file_is_never_older_than_one_that_its_writer_read() {
    // The writer opens its output first, and the input's time is seconds ahead of its clock.
    run_alone_and_as_parallel_job(
        "mkfifo pipe; exec 3<> pipe
        (read -r line <&3; read -r line < input; echo $line) > output 2>&1 &
        until [ -f output ]; do :; done
        for value in 1 2 3; do echo $value > input; /bin/true; done; echo >&3; wait
        test ! input -nt output; test $(date +%s%N) -gt $(date -r output +%s%N)",
    );
}

#[test]
fn parallel_jobs_do_not_change_the_seconds_of_one_another() {
    let log = run_sealed(
        "seq 24 | MAKEFLAGS=-j8 xargs -P8 -I{} sh -c \
            'echo a > {}; echo b >> {}; sed -i s/a/aa/ {}; cp {} {}.copy; cp {}.copy {}; touch {}'
        stat -c %Y * | uniq; date +%s.%N",
    );
    assert_eq!(log, format!("1704067200\n{}", run_sealed("date +%s.%N")));
}

#[test]
fn exact_times_repeat_after_parallel_jobs() {
    let script =
        "seq 60 | MAKEFLAGS=-j8 xargs -P8 -I{} sh -c 'echo > {}; ls -l > /dev/null; cp {} {}.copy'
        touch last; stat -c %y last";
    read_repeatable_log(&Fixture::new(SandboxProfile::default()), script);
}

#[test]
fn explicit_times_are_kept_and_an_archive_younger_than_the_epoch_is_in_the_past() {
    let log = run_sealed(
        "echo > old; echo > young; touch -d @1000.5 old; touch -d @1750000000 young
        touch before; test young -nt before
        mkdir copy; tar -c young | tar -x -C copy --warning=no-timestamp; touch after; test after -nt copy/young
        stat -c %.1Y old copy/young; date +%s",
    );
    assert_eq!(log, "1000.5\n1750000000.0\n1750000000\n");
}

#[test]
fn copied_times_are_kept_if_the_epoch_is_the_present() {
    let parameters = SealParameters {
        epoch: SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs(),
        ..SealParameters::default()
    };
    Fixture::new(SandboxProfile::Sealed(parameters)).read_log(
        "echo 1 > source; echo 2 > source; echo > later; cp -p source copy
        test \"$(stat -c %y source)\" = \"$(stat -c %y copy)\"; test later -nt copy",
    );
}

#[test]
fn input_that_was_stored_with_time_1_is_from_1980() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    let path = fixture.directory.join("source");
    let file = std::fs::File::create(&path).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1))
        .unwrap();
    fixture.sources.push(create_mount("source", &path));
    assert_eq!(fixture.read_log("date -r /src/source +%F"), "1980-01-02\n");
}

#[test]
fn bytecode_matches_the_input_time_only_if_it_matched_its_source() {
    let script = format!(
        "cd $out; mkdir __pycache__; touch valid.py stale.py
        write_header() {{ perl -e 'print pack q(a4 V3), qq(ab\\r\\n), 0, shift, 0' $2 > __pycache__/$1.cpython-311.pyc; }}
        write_header valid $(stat -c %Y valid.py); write_header stale {MIN_EPOCH}
        ln __pycache__/valid.cpython-311.pyc __pycache__/valid.cpython-311.opt-1.pyc"
    );
    for profile in list_profiles() {
        let fixture = Fixture::new(profile);
        let outcome = fixture.run_script(&script).unwrap();
        let Outcome::Success {
            output_directory, ..
        } = outcome
        else {
            panic!("{outcome:?}");
        };
        for (name, expected_time) in [("valid", MIN_EPOCH as u32), ("stale", 0)] {
            let path = output_directory.join(format!("__pycache__/{name}.cpython-311.pyc"));
            assert_eq!(
                std::fs::read(path).unwrap()[8..12],
                expected_time.to_le_bytes()
            );
        }
    }
}

#[test]
fn archived_times_near_the_real_time_are_kept() {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let times = [now + 600, now + 1, now, now - 1, now - 2, now - 600]
        .map(|seconds| format!("{seconds}.500000000\n{seconds}.002097152\n"))
        .concat();
    let log = run_sealed(&format!(
        "times='{times}'; mkdir copy; for time in $times; do echo > $time; touch -d @$time $time; done
        tar -c --format=pax $times | tar -x -C copy --warning=no-timestamp; cd copy; chmod 600 *; stat -c %.9Y $times"
    ));
    assert_eq!(log, times);
}

#[test]
fn directories_of_the_sandbox_show_no_real_time_after_a_change_of_mode() {
    assert_eq!(
        run_sealed("chmod 700 $out /tmp /build; stat -c %Y $out /tmp /build | uniq"),
        "1704067200\n"
    );
}

#[test]
fn explicit_access_time_lasts_until_a_write() {
    let log = run_sealed(
        "echo > file; ln -s file link; touch -d @3000 file
        for change in 'touch -m -d @2000 file' 'touch -a -d @1000.5 link' 'cat file' 'chmod 600 file' \
            'touch -h -a -d @9 link' 'touch -m -d @4000 file' 'cp -p file copy; mv copy file' 'touch -c -a -d @4000 link'; do
            eval \"$change\" > /dev/null; stat -c '%.1X %Y' file
        done | uniq
        stat -c %X link; echo >> file; before=$(stat -c %y file); touch -a -d @1 file
        test \"$(stat -c '%X %y' file)\" = \"1 $before\"
        echo >> file; test \"$(stat -c %x file)\" = \"$(stat -c %y file)\"",
    );
    assert_eq!(
        log,
        "3000.0 2000\n1000.5 2000\n1000.5 4000\n4000.0 4000\n9\n"
    );
}

#[test]
fn removed_directory_has_no_link() {
    assert_eq!(run_sealed("mkdir a; cd a; rmdir ../a; stat -c %h ."), "0\n");
}

#[test]
fn directory_has_one_link() {
    assert_eq!(
        run_sealed("mkdir -p a/b a/c; stat -c %h a /run; find a -prune -printf %n"),
        "1\n1\n1"
    );
}

#[test]
fn recent_epoch_shows_no_time_of_the_host() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    let path = fixture.directory.join("source");
    std::fs::write(&path, "").unwrap();
    hearth_sandbox::normalize_tree(&path).unwrap();
    fixture.sources.push(create_mount("source", &path));
    std::thread::sleep(Duration::from_secs(1));
    let epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    fixture.profile = SandboxProfile::Sealed(SealParameters {
        epoch,
        ..SealParameters::default()
    });
    assert_eq!(
        fixture.read_log("stat -c '%Y %.9Z' /src/source /dev/zero"),
        format!("{MIN_EPOCH} {MIN_EPOCH}.000000000\n{epoch} {epoch}.000000000\n")
    );
}

#[test]
fn replacement_with_an_explicit_access_time_takes_a_second() {
    let log = run_sealed(
        "export MAKEFLAGS=-j2; echo 2 > new; touch -d @1600000000 new; touch -m new
        echo 1 > file; before=$(stat -c %Y file); mv new file
        echo $(($(stat -c %Y file) - before)) $(stat -c %X file)",
    );
    assert_eq!(log, "1 1600000000\n");
}

#[test]
fn removal_and_change_of_mode_or_owner_follow_a_sleep() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    fixture.add_c_program("metadata", include_str!("metadata_times.c"), &[]);
    assert_eq!(fixture.read_log("/src/metadata"), "");
}
