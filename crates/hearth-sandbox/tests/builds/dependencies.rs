//! How a build finds its inputs, and which of them its output may need.

use hearth_core::SandboxProfile;
use hearth_sandbox::{Input, Outcome};

use crate::{Fixture, create_input};

const COMPILE_PROGRAM: &str = "printf '#include <foo.h>\\n#include <stdio.h>\\nint get_version(void);\\n\
    int main(void) { printf(\"%%d %%d\", VERSION, get_version()); }' > main.c; cc main.c -lfoo -o main";

/// Runs `script`, and adds its output to the inputs as a declared build dependency.
fn build_input<'a>(fixture: &'a mut Fixture, name: &str, script: &str) -> &'a mut Input {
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
