//! How a build finds its inputs, and which of them its output may need.

use hearth_core::SandboxProfile;
use hearth_sandbox::{Input, Outcome};

use crate::{Fixture, create_input};

const COMPILE_PROGRAM: &str = "printf '#include <foo.h>\\n#include <stdio.h>\\nint get_version(void);\\n\
    int main(void) { printf(\"%%d %%d\", VERSION, get_version()); }' > main.c; cc main.c -lfoo -o main";

/// Runs `script`, and adds its output to the inputs as a declared build dependency.
pub(crate) fn build_input<'a>(fixture: &'a mut Fixture, name: &str, script: &str) -> &'a mut Input {
    let outcome = fixture.run_script(script).unwrap();
    let Outcome::Success {
        output_directory, ..
    } = outcome
    else {
        panic!("{outcome:?}")
    };
    let path = fixture.directory.join(name);
    std::fs::rename(output_directory, &path).unwrap();
    fixture.inputs.push(create_input(name, &path));
    fixture.inputs.last_mut().unwrap()
}

fn build_library(fixture: &mut Fixture, version: u32) -> &mut Input {
    let script = format!(
        "cd $out; mkdir bin include lib; echo '#define VERSION {version}' > include/version.h
        echo '#include \"version.h\"' > include/foo.h; cp include/foo.h include/foo{version}.h
        printf '#!/bin/sh\\necho {version}' > bin/foo; cp bin/foo bin/seq; chmod +x bin/*
        echo 'int get_version(void) {{ return {version}; }}' | cc -x c -shared - -o lib/libfoo.so"
    );
    build_input(fixture, &format!("libfoo-{version}"), &script)
}

#[test]
fn declared_dependency_precedes_an_indirect_one() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_library(&mut fixture, 1).distance = 1;
    assert_eq!(fixture.read_log("foo; seq 7 7"), "1\n7\n");
    build_library(&mut fixture, 2);
    let script = format!(
        "foo; printf '#include <foo1.h>\\nVERSION' | cc -E -P -; {COMPILE_PROGRAM}; ./main"
    );
    assert_eq!(fixture.read_log(&script), "2\n1\n2 2");
    build_library(&mut fixture, 3).runtime_tree_count = 1;
    assert_eq!(
        fixture.read_log(&format!("{script}; cp main $out")),
        "3\n1\n3 3"
    );
}

#[test]
fn output_that_needs_a_build_dependency_fails() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_library(&mut fixture, 1);
    let scripts = [
        &format!("{COMPILE_PROGRAM}; cp main $out/file"),
        "ln -s ../libfoo-1/include $out/file",
        "echo '#!/pkg/libfoo-1/bin/foo' > $out/file",
        "echo '#!/usr/bin/env -S foo -x' > $out/file",
        "printf '#!/bin/sh\\nexec \"%s\"' $(command -v foo) > $out/file",
        "echo 'char *program = \"/pkg/libfoo-1/bin/foo\";' | cc -x c -shared - -o $out/file",
    ];
    for script in scripts {
        let Outcome::Failure { log, .. } = fixture.run_script(script).unwrap() else {
            panic!("{script}")
        };
        let log = String::from_utf8(log).unwrap();
        assert!(
            log.contains("file needs") && log.contains("add libfoo-1 to"),
            "{log}"
        );
    }
    fixture.read_log(
        "printf '#!/bin/sh\\necho %s' $PATH > $out/config; echo /pkg/libfoo-1/bin/foo > $out/notes
        echo 'char *source = \"/pkg/libfoo-1/include/foo.h\";' | cc -g -x c -shared - -o $out/file",
    );
    fixture.inputs.last_mut().unwrap().runtime_tree_count = 1;
    for script in scripts {
        fixture.read_log(script);
    }
}

#[test]
fn compiler_search_paths_are_not_the_directories_of_inputs() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_library(&mut fixture, 1);
    fixture.read_log(
        "test ! $CPATH -ef /pkg/libfoo-1/include; test ! $LIBRARY_PATH -ef /pkg/libfoo-1/lib",
    );
}

#[test]
fn linker_flags_name_a_directory_with_the_libraries() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_library(&mut fixture, 1);
    assert_eq!(fixture.read_log("ls ${LDFLAGS##* -L}"), "libfoo.so\n");
}

#[test]
fn input_has_no_hard_link_and_no_hole() {
    let mut fixture = Fixture::new(SandboxProfile::ISOLATED);
    build_input(
        &mut fixture,
        "links",
        "cd $out; echo x > a; ln a b; ln a c; chmod 100 a; truncate -s 1M sparse",
    );
    let script = "cd /pkg/links; stat -c '%h %a' a b c; cat a b c; perl -e 'print sysseek(STDIN, 0, 4)' < sparse";
    assert_eq!(
        fixture.read_log(script),
        "1 555\n1 555\n1 555\nx\nx\nx\n1048576"
    );
}

#[test]
fn last_of_three_thousand_inputs_is_found() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_library(&mut fixture, 1).distance = 2;
    let tree = fixture.directory.join("module");
    for subdirectory in ["bin", "include/common", "lib/pkgconfig"] {
        std::fs::create_dir_all(tree.join(subdirectory)).unwrap();
    }
    fixture.inputs.extend((0..3000).map(|index| Input {
        is_layered: false,
        distance: 1,
        runtime_tree_count: 1,
        ..create_input(&format!("{index:0>100}"), &tree)
    }));
    assert_eq!(
        fixture.read_log(&format!("foo; {COMPILE_PROGRAM} $LDFLAGS; ./main")),
        "1\n1 1"
    );
}

#[test]
fn trees_of_one_input_are_merged() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_input(
        &mut fixture,
        "first",
        "mkdir $out/share; echo 1 | tee $out/share/a > $out/share/b",
    );
    build_input(
        &mut fixture,
        "second",
        "mkdir $out/share; echo 2 | tee $out/share/b > $out/share/c",
    );
    let second = fixture.inputs.pop().unwrap();
    fixture
        .inputs
        .last_mut()
        .unwrap()
        .trees
        .extend(second.trees);
    assert_eq!(
        fixture.read_log("cd /pkg/first/share; test ! -w .; cat *"),
        "1\n1\n2\n"
    );
}

fn read_failure_log(fixture: &Fixture, script: &str) -> String {
    match fixture.run_script(script).unwrap() {
        Outcome::Failure { log, .. } => String::from_utf8(log).unwrap(),
        outcome => panic!("{script}: {outcome:?}"),
    }
}

#[test]
fn directory_behind_a_symbolic_link_is_searched() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_input(
        &mut fixture,
        "tool",
        "cd $out; mkdir -p usr/bin lib64/pkgconfig; ln -s ./lib64/../usr/bin bin; ln -s /pkg/tool/lib64 lib
        ln -s /usr/include include; ln -s share share
        echo 'echo tool' > bin/seq; chmod +x bin/seq; echo library > lib64/libtool.so",
    );
    assert_eq!(
        fixture
            .read_log("seq 1; cat $LIBRARY_PATH/libtool.so; echo $PKG_CONFIG_PATH ${CPATH:-none}"),
        "tool\nlibrary\n/pkg/tool/lib/pkgconfig none\n"
    );
    let log = read_failure_log(&fixture, "echo '#!/usr/bin/env seq' > $out/file");
    assert!(log.contains("file needs seq from tool"), "{log}");
}

#[test]
fn output_that_needs_a_search_link_fails() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_library(&mut fixture, 1).runtime_tree_count = 1;
    for script in [
        "ln -s $LIBRARY_PATH/libfoo.so $out/file",
        "printf '#!/bin/sh\\ncat %s' $LIBRARY_PATH/libfoo.so > $out/file",
    ] {
        let log = read_failure_log(&fixture, script);
        assert!(
            log.contains("file needs") && log.contains("/pkg/libfoo-1/lib/libfoo.so"),
            "{log}"
        );
    }
    fixture.read_log("printf '#!/bin/sh\\necho %s' \"$LDFLAGS -I$CPATH\" > $out/config");
}

#[test]
fn output_that_needs_a_build_only_library_in_lib64_fails() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    let script =
        "mkdir $out/lib64; echo 'int main(void) {}' | cc -x c -shared - -o $out/lib64/libfoo.so";
    build_input(&mut fixture, "foo", script);
    let script = "cc -L/pkg/foo/lib64 -lfoo -o $out/file";
    let log = read_failure_log(&fixture, script);
    assert!(log.contains("file needs libfoo.so from foo"), "{log}");
    fixture.inputs.last_mut().unwrap().runtime_tree_count = 1;
    fixture.read_log(script);
}

#[test]
fn library_of_the_root_is_not_attributed_to_lib64() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_input(
        &mut fixture,
        "tool",
        "mkdir $out/lib64; touch $out/lib64/libc.so.6",
    );
    fixture.read_log("cp /bin/mkdir $out");
    let script = "echo 'int main(void) {}' | cc -x c - -Wl,-rpath,/pkg/tool/lib64 -o $out/file";
    let log = read_failure_log(&fixture, script);
    assert!(log.contains("file needs libc.so.6 from tool"), "{log}");
}

#[test]
fn header_that_a_binary_names_is_no_need() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    let script = "mkdir -p $out/include/foo1; cd $out/include; ln -s foo1/foo.h foo.h; ln -s foo1 foo
        echo 'char *linked = __FILE__;' > foo.h; echo 'char *executable = __FILE__;' > bar.h; chmod +x bar.h";
    build_input(&mut fixture, "foo", script);
    fixture.read_log(
        "printf '#include <foo.h>\\n#include <bar.h>' | cc -x c -shared - -o $out/file
        printf '#!/bin/sh\\necho %s' -I$CPATH/foo > $out/config",
    );
}

#[test]
fn need_behind_a_linked_directory_is_found() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    let script =
        "cd $out; mkdir -p usr/bin; ln -s usr/bin bin; cp /bin/sh bin/copy; ln -s /bin/sh bin/link";
    build_input(&mut fixture, "tool", script);
    for name in ["copy", "link"] {
        let script = format!("echo '#!/pkg/tool/bin/{name}' > $out/file");
        fixture.inputs[1].runtime_tree_count = 0;
        let log = read_failure_log(&fixture, &script);
        assert!(
            log.contains(&format!("needs /pkg/tool/bin/{name} from tool")),
            "{log}"
        );
        fixture.inputs[1].runtime_tree_count = 1;
        fixture.read_log(&script);
    }
}

#[test]
fn elf_file_with_oversized_tables_fails() {
    let mut fixture = Fixture::new(SandboxProfile::default());
    build_library(&mut fixture, 1);
    // Each `DT_RUNPATH` entry names the whole string table.
    let create_script = |strings: &str, entry_count: u32| {
        format!(
            r#"perl -e '$strings = {strings}; $dynamic = pack "Q*", 5, 176, 10, length $strings, (29, 0) x {entry_count}, 0, 0;
            $offset = 176 + length $strings; $size = $offset + length $dynamic;
            print pack("a16 SSL QQQ L S6", "\x7fELF\2\1\1", 3, 62, 1, 0, 64, 0, 0, 64, 56, 2, 64, 0, 0),
                pack("(LLQ6)2", 1, 4, 0, 0, 0, $size, $size, 4096, 2, 4, ($offset) x 3, (length $dynamic) x 2, 8),
                $strings, $dynamic' > $out/file"#
        )
    };
    let colons = r#"":" x 100000 . "\0" x 8"#;
    fixture.read_log(&create_script(colons, 1));
    for script in [
        create_script(colons, 100),
        create_script(r#""\0" x 9000000"#, 0),
    ] {
        let log = read_failure_log(&fixture, &script);
        assert!(
            log.contains("file has") && log.contains("the limit is"),
            "{log}"
        );
    }
}
