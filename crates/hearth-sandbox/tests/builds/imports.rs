//! The modules that an output may import from its inputs.

use hearth_core::SandboxProfile;
use hearth_sandbox::Outcome;

use crate::Fixture;
use crate::dependencies::build_input;

/// `write PATH LINE...` creates a file of the output.
const PRELUDE: &str = r#"cd $out; python=lib/python3.12/site-packages perl=lib/perl5/site_perl/5.40.0 node=lib/node_modules
    write() { path=$1; shift; mkdir -p "$(dirname $path)"; printf '%s\n' "$@" > $path; }"#;

/// Returns a fixture with the build dependency `modules`.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new(SandboxProfile::default());
    let script = format!(
        "{PRELUDE}; write Answer.pm '1;'; write $perl/x86_64-linux/Answer/Fast.pm; write $perl/strict.pm
        write $python/answer/__init__.py; write $python/space/answer.py
        write $python/fast_answer.cpython-312-x86_64-linux-gnu.so
        write $node/answer/package.json; write $node/@scope/answer/package.json; write $node/path/index.js"
    );
    build_input(&mut fixture, "modules", &script);
    fixture
}

#[test]
fn output_that_imports_a_module_of_a_build_dependency_fails() {
    let cases = [
        ("write tool '#!/usr/bin/perl' 'use Answer;'; PERL5LIB=/pkg/modules perl tool", "tool needs the Perl module Answer from"),
        ("write $perl/A.pm 'use A::B;'; write $perl/A/B.pm 'use parent qw(Answer::Fast);'", "A/B.pm needs the Perl module Answer::Fast from"),
        ("write bin/tool '#!/usr/bin/env python3' 'from answer.text import format'", "bin/tool needs the Python module answer from"),
        ("write $python/a/__init__.py 'from .b import c'; write $python/a/b/__init__.py
          write $python/a/b/c.py 'from .. import d'; write $python/a/d.py 'import os, fast_answer'", "a/d.py needs the Python module fast_answer from"),
        ("write $python/a/__init__.py 'import answer'; write $python/a/answer.py", "a/__init__.py needs the Python module answer from"), ("write $python/other/a/__init__.py 'import answer'", "other/a/__init__.py needs the Python module answer from"),
("write bin/tool '#!/bin/sh' 'exec python3 -m a.cli'; write $python/a/cli.py 'import answer'", "cli.py needs the Python module answer from"),
("write $node/a/package.json '{\"exports\": \"./b.js\"}'; write $node/a/b.js 'export * from \"answer\"'", "b.js needs the Node.js module answer from"),
("write $python/a.py 'from space import answer'; write $python/space/other.py", "a.py needs the Python module space.answer from"),
        ("write bin/tool '#!/bin/sh' \"exec python3 $out/share/a/main.py\"; write share/a/main.py 'import answer'", "main.py needs the Python module answer from"),
        ("write share/cli '#!/usr/bin/env node' \"require('./b')\"; write share/b.js \"const c = require('answer/c')\"
          mkdir bin; ln -s ../share/cli bin/tool", "b.js needs the Node.js module answer from"),
        ("write $node/a/package.json '{\"main\": \"b.js\"}'; write $node/a/b.js 'import c from \"@scope/answer\"'", "b.js needs the Node.js module @scope/answer from"),
    ];
    let mut fixture = create_fixture();
    for (script, message) in cases {
        let outcome = fixture.run_script(&format!("{PRELUDE}; {script}")).unwrap();
        let Outcome::Failure { log, .. } = outcome else {
            panic!("the import of a build dependency was accepted: {script}")
        };
        let log = String::from_utf8(log).unwrap();
        assert!(
            log.contains(&format!("{message} modules, which is only a build")),
            "{log}"
        );
    }
    let runtime_tree = fixture.directory.join("modules");
    fixture.inputs.push(hearth_sandbox::Input {
        runtime_tree_count: 1,
        ..crate::create_input("runtime", &runtime_tree)
    });
    for (script, _) in cases {
        fixture.read_log(&format!("{PRELUDE}; {script}"));
    }
}

#[test]
fn optional_and_unreachable_imports_are_no_need() {
    create_fixture().read_log(&format!(
        "{PRELUDE}
        write $python/a/__init__.py 'try:' '  import answer' 'except ImportError: pass' 'def f():' '  import answer' 'import absent'
        for path in a/plugin.py a/tests/test_a.py tests/__init__.py pytest_a.py; do write $python/$path 'import answer'; done
        for path in share/doc/example.py setup.py libexec/installed-tests/a; do write $path '#!/usr/bin/python3' 'import answer'; done
        write $perl/A.pm 'use strict;' 'eval {{ require Answer }};' '__END__' 'use Answer;'
        write $perl/B.pm 'use Answer;'; write $perl/x86_64-linux/auto/A/.packlist
        write $perl/A/Plugin.pm 'use Answer;'
        write $node/a/package.json; write $node/a/index.js \"require('path')\" 'try {{' \"require('answer')\" '}} catch {{}}'"
    ));
}

#[test]
fn module_of_the_output_or_of_an_interpreter_is_no_need() {
    let mut fixture = create_fixture();
    let script = format!("{PRELUDE}; write bin/tool '#!/usr/bin/python3' 'import answer'");
    fixture.read_log(&format!("{script}; write share/vendor/answer/__init__.py"));
    fixture.read_log(&format!(
        "{PRELUDE}; write $python/answer/__init__.py 'from answer import version'"
    ));
    build_input(
        &mut fixture,
        "python",
        &format!("{PRELUDE}; write bin/python3.12; write lib/python3.12/answer.py"),
    );
    fixture.read_log(&script);
}

#[test]
fn linked_package_of_a_runtime_dependency_satisfies_an_import() {
    let mut fixture = create_fixture();
    let script = format!(
        "{PRELUDE}; write share/a/answer/__init__.py; mkdir -p $python; ln -s $out/share/a/answer $python"
    );
    build_input(&mut fixture, "links", &script).runtime_tree_count = 1;
    fixture.read_log(&format!(
        "{PRELUDE}; write bin/tool '#!/usr/bin/python3' 'import answer'"
    ));
}

#[test]
fn program_that_changes_its_search_path_finds_a_module_in_any_installed_directory() {
    let mut fixture = create_fixture();
    let script = format!(
        "{PRELUDE}; write bin/tool '#!/usr/bin/python3' 'sys.path.insert(0, directory)' 'import answer'"
    );
    assert!(matches!(
        fixture.run_script(&script).unwrap(),
        Outcome::Failure { .. }
    ));
    fixture.read_log(&format!(
        "{script}; write share/a/__init__.py; write share/a/answer.py"
    ));
    build_input(
        &mut fixture,
        "private",
        &format!("{PRELUDE}; write share/a/answer/__init__.py"),
    )
    .runtime_tree_count = 1;
    fixture.read_log(&script);
}
