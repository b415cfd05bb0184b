//! Installed programs get their own closure, however they are started, for as long as they run.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::harness::{PROGRAM, TestNetwork};

const BIN_DIRECTORY: &str = "home/data/profiles/default/current/bin";

/// Returns `None` on a host that forbids the namespaces that these tests need.
fn start_network() -> Option<TestNetwork> {
    let status = Command::new("unshare").args(["-rm", "true"]).status();
    status
        .is_ok_and(|status| status.success())
        .then(TestNetwork::start)
}

/// Writes the files of an imported package, and returns its recipe. Those in `bin` are scripts.
fn create_package(
    network: &TestNetwork,
    name: &str,
    dependencies: &[&str],
    files: &[(&str, &str)],
) -> String {
    for (path, text) in files {
        let (header, mode) = if path.starts_with("bin/") {
            ("#!/bin/sh\n", 0o755)
        } else {
            ("", 0o644)
        };
        let path = format!("recipes/sources/{name}/{path}");
        network.write_file(&path, format!("{header}{text}\n"));
        std::fs::set_permissions(network.get_path(&path), PermissionsExt::from_mode(mode)).unwrap();
    }
    format!(
        "[[package]]\nname = '{name}'\nruntime_dependencies = {dependencies:?}\nimport.path = 'sources/{name}'\n"
    )
}

/// Returns the words that `script` prints. It finds `hearth` in `$PATH`, after the directory `host`.
fn run_script(network: &TestNetwork, script: &str) -> String {
    let program_directory = std::path::Path::new(PROGRAM).parent().unwrap().display();
    let host_directory = network.get_path("recipes/sources/host/bin");
    let output = Command::new("/bin/sh")
        .args(["-ec", script])
        .current_dir(network.get_path(""))
        .env_clear()
        .env(
            "PATH",
            format!(
                "{}:{program_directory}:/usr/bin:/bin:/usr/sbin",
                host_directory.display()
            ),
        )
        .env("HEARTH_HOME", network.get_path("home"))
        .env("bin", network.get_path(BIN_DIRECTORY))
        .output()
        .unwrap();
    assert!(output.status.success(), "{script}: {output:?}");
    Vec::from_iter(String::from_utf8(output.stdout).unwrap().split_whitespace()).join(" ")
}

/// Like [`run_script`], with a root that accepts new entries.
fn run_in_private_root(network: &TestNetwork, script: &str) -> String {
    // The new root is a tmpfs of a private mount namespace, so the host gets no `/pkg`.
    network.write_file(
        "enter",
        "mkdir root; mount -t tmpfs tmpfs root
         for path in /*; do
           if [ -d $path ] && [ $path != /pkg ]; then mkdir root$path; mount --rbind $path root$path; fi
         done
         exec chroot root sh -ec \"cd $PWD; . ./check\"",
    );
    network.write_file("check", script);
    run_script(network, "unshare -rm sh -e enter")
}

/// Publishes `first` and `second`, which call `helper`, which prints `version` and its arguments.
fn publish_callers(network: &TestNetwork, version: &str) {
    create_package(
        network,
        "host",
        &[],
        &[("bin/helper", "echo host"), ("bin/second", "echo host")],
    );
    let helper_files = [
        ("bin/helper", "cat /pkg/helper/version; echo \"$@\""),
        ("version", version),
    ];
    network.publish(&[
        create_package(network, "helper", &[], &helper_files),
        create_package(
            network,
            "first",
            &["helper"],
            &[("bin/first", "helper \"$@\"")],
        ),
        create_package(network, "second", &["helper"], &[("bin/second", "helper")]),
    ]);
}

#[test]
fn each_program_gets_the_build_of_its_own_closure() {
    let Some(network) = start_network() else {
        return;
    };
    publish_callers(&network, "old");
    network.run("install first");
    publish_callers(&network, "new");
    network.run("install second");
    for (script, expected) in [
        ("hearth run first", "old"),
        ("env -i $bin/first -- --help -q", "old -- --help -q"),
        (
            "HEARTH_HOME=/absent HEARTH_PROFILE=other $bin/second",
            "new",
        ),
        ("ln -s $bin/first alias; ./alias", "old"),
        (
            "echo \"#!$bin/first\" >script; chmod +x script; ./script",
            "old ./script",
        ),
        ("hearth run -p second first", "new"),
        (
            "hearth run -p sh first -c 'second; first; ls /pkg'",
            "new old first helper",
        ),
        (
            "hearth shell sh -c 'first; second; ls /pkg'",
            "old new helper second",
        ),
        (
            "eval \"$(hearth env)\"; first; hearth -q upgrade >/dev/null; first",
            "old new",
        ),
    ] {
        assert_eq!(run_script(&network, script), expected, "{script}");
    }
}

#[test]
fn compilers_and_interpreters_find_installed_libraries() {
    let Some(network) = start_network() else {
        return;
    };
    network.write_file("answer.c", "int get_answer(void) { return 42; }");
    network.write_file(
        "main.c",
        "#include <stdio.h>\n#include <shared/answer.h>\n#include <shared/format.h>\n\
         int main(void) { printf(FORMAT, get_answer()); }",
    );
    let answer_files = [
        ("include/shared/answer.h", "int get_answer(void);"),
        ("lib/python3.11/site-packages/module.py", "current"),
        ("lib/python3.10/site-packages/module.py", "outdated"),
    ];
    let python_files = [
        (
            "bin/python3",
            "IFS=:; for each in $PYTHONPATH; do cat $each/module.py; done",
        ),
        ("lib/python3.11/os.py", ""),
    ];
    let libc_files = [
        ("include/stdio.h", "#error"),
        ("lib/ld-linux-x86-64.so.2", ""),
    ];
    let recipes = [
        create_package(&network, "answer", &["format", "libc"], &answer_files),
        create_package(
            &network,
            "format",
            &[],
            &[("include/shared/format.h", "#define FORMAT \"%d \"")],
        ),
        create_package(&network, "libc", &[], &libc_files),
        create_package(&network, "python3", &[], &python_files),
    ];
    run_script(
        &network,
        "cc -shared -fPIC -o recipes/sources/answer/lib/libanswer.so.1 answer.c
         ln -s /pkg/answer/lib/libanswer.so.1 recipes/sources/answer/lib/libanswer.so",
    );
    network.publish(&recipes);
    network.write_file("check", "cc main.c -lanswer; ./a.out; python3");
    for script in [
        "eval \"$(hearth env)\"; hearth install answer python3 >/dev/null; sh -e check",
        "hearth shell sh -e check",
        "hearth run -p sh answer -e check",
    ] {
        assert_eq!(run_script(&network, script), "42 current", "{script}");
    }
}

#[test]
fn collection_keeps_the_closure_of_a_process_without_the_pin() {
    let Some(network) = start_network() else {
        return;
    };
    // No other test may have these trees: if a process exits while `gc` reads its mounts, `gc`
    // cannot tell which store they belong to, and keeps the trees with those ids.
    create_package(&network, "host", &[], &[("bin/helper", "echo host")]);
    network.publish(&[
        create_package(
            &network,
            "helper",
            &[],
            &[
                ("bin/helper", "cat /pkg/helper/version # gc"),
                ("version", "old"),
            ],
        ),
        create_package(
            &network,
            "first",
            &["helper"],
            &[("bin/first", "helper # gc")],
        ),
    ]);
    network.write_file(
        "daemon.pl",
        "use POSIX; POSIX::close($_) for 3..1023; exit if fork; exec 'sh', '-c', 'echo $$ >started; read line <collected; first'",
    );
    network.run("install first");
    let script = "mkfifo started collected; hearth run -p perl first daemon.pl; read pid <started
        { hearth remove first; hearth gc --keep 0; hearth gc --keep 0; } >/dev/null; echo >collected
        while [ -e /proc/$pid/ns/mnt ]; do sleep 0.01; done";
    assert_eq!(run_script(&network, script), "old");

    // A process of the host uses one tree, and may need its dependency.
    // The test opens no such file itself, because the forks of other tests would inherit it.
    let mut process = std::process::Command::new("sh")
        .args(["-c", "exec 3<\"$0\"; echo; read line"])
        .arg(network.get_path("home/data/profiles/default/1/pkg/first/bin/first"))
        .stdin(std::process::Stdio::piped())
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    std::io::Read::read_exact(process.stdout.as_mut().unwrap(), &mut [0]).unwrap();
    assert_eq!(network.run_json("gc --keep 0")["removed_tree_count"], 0);
    process.wait().unwrap();
    assert_eq!(network.run_json("gc --keep 0")["removed_tree_count"], 2);
}

#[test]
fn generation_without_launchers_is_completed_and_its_trees_become_read_only() {
    let Some(network) = start_network() else {
        return;
    };
    publish_callers(&network, "old");
    network.run("install first");
    let list_writable = "find home/data/store -mindepth 1 ! -type l -perm /222";
    assert_eq!(run_script(&network, list_writable), "");
    run_script(&network, "! hearth run -p touch first /pkg/first/new");
    // This is what version 0.1 left.
    run_script(
        &network,
        "chmod 755 $(find home/data/store -type d); sed -i 's/,\"is_pinned\":false//; s/,\"output_name\":\"out\"//g; s/\"version\":2/\"version\":1/' $bin/../manifest.json; rm -rf $bin",
    );
    assert_eq!(run_script(&network, "eval \"$(hearth env)\"; first"), "old");
    assert_eq!(run_script(&network, list_writable), "");

    // The launchers follow the executable, also to a path that no `#!` line can hold.
    let script = "cp $(command -v hearth) \"it's moved\"; \"./it's moved\" env >/dev/null; grep -c moved $bin/first; $bin/first";
    assert_eq!(run_script(&network, script), "1 old");
    network.assert_valid_store();
}

#[test]
fn real_package_directory_replaces_the_namespace() {
    let Some(network) = start_network() else {
        return;
    };
    publish_callers(&network, "old");
    network.run("install first");
    let script =
        "{ hearth link; hearth link; hearth install second; } >/dev/null; ls /pkg/; $bin/second
         test $(hearth run -p readlink first /proc/self/ns/mnt) = $(readlink /proc/self/ns/mnt)";
    assert_eq!(
        run_in_private_root(&network, script),
        "first helper second old"
    );
}

#[test]
fn dead_top_level_mount_stops_no_program() {
    let has_fuse = std::fs::File::open("/dev/fuse").is_ok();
    let Some(network) = start_network().filter(|_| has_fuse) else {
        return;
    };
    publish_callers(&network, "old");
    network.run("install first");
    let script = "mkdir /dead
        mount -int fuse -o fd=9,rootmode=40000,user_id=0,group_id=0 server /dead 9<>/dev/fuse; $bin/first";
    assert_eq!(run_in_private_root(&network, script), "old");
}

#[test]
fn program_of_the_default_profile_keeps_the_environment_of_a_project() {
    let Some(network) = start_network() else {
        return;
    };
    let publish_version = |version| {
        let module = [
            ("lib/python3.11/site-packages/module.py", version),
            ("data", version),
        ];
        network.publish(&[
            create_package(&network, "make", &[], &[("bin/make", "exec \"$@\"")]),
            create_package(&network, "driver", &[], &[("bin/driver", "exec \"$@\"")]),
            create_package(&network, "header", &[], &[("include/version.h", version)]),
            create_package(&network, "module", &[], &module),
        ]);
    };
    publish_version("locked");
    network.write_file("hearth.toml", "packages = ['driver', 'header', 'module']");
    network.run("sync");
    publish_version("global");
    network.run("install make header module");
    network.write_file(
        "check",
        "echo '#include <version.h>' | cc -E -P -; cat ${PYTHONPATH%%:*}/module.py /pkg/module/data",
    );
    for (script, expected) in [
        ("hearth run --project driver make", "locked"),
        ("hearth shell --project make", "locked"),
        ("hearth shell --project driver make make", "locked"),
        ("hearth shell --project hearth run make", "locked"),
        ("eval \"$(hearth env --project)\"; make", "locked"),
        ("hearth shell --project hearth shell make", "global"),
        ("make", "global"),
    ] {
        let output = run_script(
            &network,
            &format!("eval \"$(hearth env)\"; {script} sh -e check"),
        );
        assert_eq!(output, [expected; 3].join(" "), "{script}");
    }
}

#[test]
fn shell_keeps_its_generation_without_the_pin() {
    let Some(network) = start_network() else {
        return;
    };
    network.publish(&[
        create_package(&network, "header", &[], &[("include/a.h", "kept")]),
        create_package(&network, "other", &[], &[("data", "")]),
    ]);
    network.run("install header");
    network.write_file(
        "close.pl",
        "use POSIX; POSIX::close($_) for 3..1023; exec @ARGV",
    );
    network.write_file(
        "check",
        "{ hearth install other; hearth gc --keep 0; } >/dev/null; cat $CPATH/a.h",
    );
    assert_eq!(
        run_script(&network, "hearth shell perl close.pl sh -e check"),
        "kept"
    );
    assert_eq!(
        network.run_json("gc --keep 0")["removed_generation_count"],
        1
    );
}

#[test]
fn profile_of_two_checkouts_runs_only_the_locked_build_and_stays_for_both() {
    let Some(network) = start_network() else {
        return;
    };
    for name in ["old", "new"] {
        publish_callers(&network, name);
        network.write_file(&format!("{name}/hearth.toml"), "packages = ['first']");
        run_script(
            &network,
            &format!(
                "cd {name}; HEARTH_HOME=../author; hearth init --trust-file ../network/trust.toml --force; hearth sync"
            ),
        );
    }
    network.write_file("project/empty", "");
    let run_in_checkout = |name: &str, script: &str| {
        network.write_file("check", script);
        let setup = format!("mount --bind {name} project; cd project; . ../check");
        run_script(&network, &format!("unshare -rm sh -ec '{setup}'"))
    };
    let launcher = "../home/data/profiles/project-*/current/bin/first";
    let start = format!("hearth run --project first || echo $?; {launcher} || echo $?");
    let sync_and_start = format!("hearth sync --locked >/dev/null; {start}");
    assert_eq!(run_in_checkout("old", &sync_and_start), "old old");
    assert_eq!(run_in_checkout("new", &sync_and_start), "new new");
    assert_eq!(run_in_checkout("old", &start), "2 2");
    let count_trees = "hearth gc --keep 0 >/dev/null; ls ../home/data/store | wc -l";
    assert_eq!(
        run_script(&network, &format!("cd project; {count_trees}")),
        "2"
    );
    let delete = format!("rm hearth.toml; {count_trees}");
    assert_eq!(run_in_checkout("old", &delete), "2");
    assert_eq!(run_in_checkout("new", &delete), "0");
}

#[test]
fn replaced_root_neither_becomes_the_working_directory_nor_accepts_files() {
    // A host with this directory keeps its root.
    let has_mount_point = std::fs::symlink_metadata("/pkg").is_ok_and(|each| each.is_dir());
    let Some(network) = start_network().filter(|_| !has_mount_point) else {
        return;
    };
    let script = "for path in / .; do test -w $path && echo writable || echo read-only; done";
    network.publish(&[create_package(
        &network,
        "probe",
        &[],
        &[("bin/probe", script)],
    )]);
    network.run("install probe");
    let script = "$bin/probe; mkdir deleted; cd deleted; rmdir ../deleted; $bin/probe || echo $?";
    assert_eq!(run_script(&network, script), "read-only writable 126");
    assert_eq!(
        run_script(&network, "cd /; $bin/probe"),
        "read-only read-only"
    );
}

#[test]
fn launcher_passes_on_its_name_and_the_ignored_signals() {
    let Some(network) = start_network() else {
        return;
    };
    let script = "basename $0; readlink -f $0";
    let recipe = create_package(&network, "probe", &[], &[("bin/probe", script)]);
    run_script(&network, "cp /bin/grep recipes/sources/probe/bin");
    network.publish(&[recipe]);
    network.run("install probe");
    assert_eq!(
        run_script(&network, "ln -s $bin/probe other; ./other; ./other"),
        ["other /pkg/probe/bin/probe"; 2].join(" ")
    );
    for option in ["--default-signal", "--ignore-signal=PIPE,CHLD"] {
        let [actual, expected] = ["$bin/grep", "grep"].map(|program| {
            run_script(
                &network,
                &format!("env {option} {program} SigIgn /proc/self/status"),
            )
        });
        assert_eq!(actual, expected, "{option}");
    }
}

#[test]
fn launchers_outlive_a_deleted_executable() {
    let Some(network) = start_network() else {
        return;
    };
    publish_callers(&network, "old");
    let install =
        "cp $(command -v hearth) copy; exec 5<copy; rm copy; /proc/self/fd/5 install >/dev/null";
    for script in [
        format!("{install} first; $bin/first"),
        // The interpreter of existing launchers is preferred to a copy.
        format!("hearth env >/dev/null; {install} second; rm -f home/data/hearth; $bin/second"),
    ] {
        assert_eq!(run_script(&network, &script), "old");
    }
}

#[test]
fn incomplete_prefix_of_an_earlier_version_is_replaced() {
    let network = TestNetwork::start();
    network.publish(&[create_package(
        &network,
        "header",
        &[],
        &[("include/a.h", "intact")],
    )]);
    network.run("install header");
    let script = "prefix=$bin/../prefix
        { hearth env; rm -f $prefix/.omitted $prefix/include/a.h; hearth upgrade; } >/dev/null
        cat $prefix/include/a.h";
    assert_eq!(run_script(&network, script), "intact");
}

#[test]
fn upgrade_restores_the_headers_of_an_interrupted_removal() {
    let Some(network) = start_network() else {
        return;
    };
    let other = create_package(&network, "other", &[], &[("data", "")]);
    let header = create_package(&network, "header", &[], &[("include/a.h", "intact")]);
    network.publish(&[header, other.clone()]);
    network.run("install header");
    // The upgrade cannot move a package that is no longer published.
    network.publish(&[other]);
    let script = "{ hearth env; tree=$(realpath $bin/../pkg/header)
        chmod -R u+w $tree; chmod 1700 $tree; rm -r $tree/include
        hearth install other; ! hearth upgrade; } >/dev/null; cat $bin/../prefix/include/a.h";
    assert_eq!(run_script(&network, script), "intact");
    network.assert_valid_store();
}

/// Publishes `runner`, which executes its arguments, and `tool`, which evaluates its argument and then
/// prints the files that `find` sees in `../lib`.
fn publish_alias_packages(network: &TestNetwork, version: &str) {
    let script = r#"eval "$1"; find "$(dirname "$0")/../lib" -type f -exec cat {} +"#;
    let tool_files = [("bin/tool", script), ("lib/version", version)];
    network.publish(&[
        create_package(network, "tool", &[], &tool_files),
        create_package(network, "runner", &[], &[("bin/runner", r#"exec "$@""#)]),
    ]);
}

#[test]
fn alias_sees_its_files_in_the_view_of_another_program() {
    let Some(network) = start_network() else {
        return;
    };
    publish_alias_packages(&network, "1");
    network.run("install tool runner");
    let script = "ln -s $bin/tool alias; $bin/runner ./alias; hearth shell ./alias";
    assert_eq!(run_script(&network, script), "1 1");
    let script = r#"./alias 'readlink /proc/self/ns/mnt; ./alias "readlink /proc/self/ns/mnt"'"#;
    let output = run_script(&network, script);
    let namespaces = Vec::from_iter(output.split(' '));
    assert_eq!(namespaces[0], namespaces[1]);
}

#[test]
fn alias_sees_its_files_with_a_real_package_directory() {
    let Some(network) = start_network() else {
        return;
    };
    publish_alias_packages(&network, "1");
    network.run("install tool");
    let script = "ln -s $bin/tool alias; hearth link >/dev/null; ./alias";
    assert_eq!(run_in_private_root(&network, script), "1");
}

#[test]
fn alias_cannot_modify_the_store_and_sees_a_repair() {
    let Some(network) = start_network() else {
        return;
    };
    publish_alias_packages(&network, "1");
    network.run("install tool runner");
    let script = r#"ln -s $bin/tool alias; write='(echo 2 > ${0%/*}/../lib/version) 2>/dev/null'
        ./alias "$write"; $bin/runner ./alias "$write""#;
    assert_eq!(run_script(&network, script), "1 1");
    let script = "file=$bin/../pkg/tool/lib/version; chmod u+w $file; echo 2 > $file; ./alias
        { hearth fsck client --repair || hearth upgrade; } >/dev/null 2>&1; ./alias";
    assert_eq!(run_script(&network, script), "2 1");
}

#[test]
fn gc_removes_only_the_alias_directories_of_removed_trees() {
    let Some(network) = start_network() else {
        return;
    };
    let count_entries = |filter: &str| {
        let directory = "home/data/profiles/default/aliases";
        let script = format!("find {directory} -mindepth 1 -maxdepth 1 {filter} | wc -l");
        run_script(&network, &script)
    };
    publish_alias_packages(&network, "1");
    network.run("install tool");
    let recorded_path = run_script(&network, "ln -s $bin/tool alias; ./alias 'echo $0; exit'");
    for (previous, version) in [("1", "2"), ("2", "3"), ("3", "1")] {
        publish_alias_packages(&network, version);
        let script = "./alias '(hearth upgrade && hearth gc --keep 0) >/dev/null'; ./alias";
        assert_eq!(
            run_script(&network, script),
            format!("{previous} {version}")
        );
        assert_eq!(count_entries("-type d"), "2");
        network.run("gc --keep 0");
        assert_eq!(count_entries("-type d"), "1");
        let script = format!("hearth shell {recorded_path} 'cat ${{0%/*}}/../lib/version; exit'");
        assert_eq!(run_script(&network, &script), version);
    }
    network.run("remove tool");
    network.run("gc --keep 0");
    assert_eq!(count_entries(""), "0");
}
