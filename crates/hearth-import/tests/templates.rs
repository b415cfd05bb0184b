//! Runs the build scripts with a package manager that does nothing, as the real ones do for these inputs.

use std::path::Path;
use std::process::{Command, Output};

/// Runs `setup` and then `template` in `directory`, which also holds the template's `/src` and `$out`.
fn run_template(directory: &Path, setup: &str, template: &str) -> Output {
    let template = template.replace("/src/", &format!("{}/src/", directory.display()));
    let script = format!("cargo() {{ :; }}; npm() {{ :; }}; mkdir src out\n{setup}\n{template}");
    let mut command = Command::new("sh");
    command.args(["-euc", &script]).current_dir(directory);
    command.env("out", directory.join("out"));
    command.env("PACKAGE_PATH", "").output().unwrap()
}

#[test]
fn cargo_template_fails_without_program() {
    for (setup, expected) in [("mkdir out/bin", true), ("", false)] {
        let directory = tempfile::tempdir().unwrap();
        let setup = format!("mkdir src/project; touch src/project/Cargo.lock; {setup}");
        let template = include_str!("../templates/cargo-install.sh");
        let output = run_template(directory.path(), &setup, template);
        assert_eq!(output.status.success(), expected, "{output:?}");
    }
}

#[test]
fn npm_template_replaces_the_links_of_unlisted_conflicts() {
    let bin_manifest = r#"{"directories": {"bin": "."}}"#;
    // npm names a link from `directories.bin` after its target, so another name is a script's.
    for (conflicts_setup, manifest, target, expected_text) in [
        ("", "{}", "other.js", "direct\n"),
        (": >src/conflicts", "{}", "other.js", "indirect\n"),
        (": >src/conflicts", "{}", "$name", "indirect\n"),
        (": >src/conflicts", bin_manifest, "$name", "direct\n"),
        (": >src/conflicts", bin_manifest, "other.js", "indirect\n"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let setup = format!(
            r"mkdir package
            echo direct >package/one.js
            echo indirect | tee package/one package/earlier >package/other.js
            echo '{manifest}' >package/package.json
            tar -cf src/archive package
            printf 'archive node_modules/a\narchive node_modules/@scope/b\n' >src/layout
            printf 'one a/one.js\nearlier\n' >src/programs
            {conflicts_setup}
            npm() {{ mkdir node_modules/.bin; for name in one earlier; do ln -s ../@scope/b/{target} node_modules/.bin/$name; done; }}"
        );
        let template = include_str!("../templates/npm-install.sh");
        let output = run_template(directory.path(), &setup, template);
        assert!(output.status.success(), "{output:?}");
        let programs = directory.path().join("out/bin");
        assert_eq!(
            ["one", "earlier"].map(|name| fs_err::read_to_string(programs.join(name)).unwrap()),
            [expected_text, "indirect\n"],
            "{conflicts_setup:?} {manifest} {target}"
        );
    }
}

#[test]
fn npm_template_replaces_only_the_links_of_indirect_dependencies() {
    let directory = tempfile::tempdir().unwrap();
    let setup = r#"mkdir package
        echo '#!/usr/bin/env -S node --a' >package/one.js
        echo '#!/usr/bin/env -S node --a --b' >package/two.js
        echo '#!/usr/bin/env -S node "--a"' >package/quoted.js
        echo '#!/usr/bin/env node' >package/other.js
        tar -cf src/archive package
        printf 'archive node_modules/a\narchive node_modules/b\n' >src/layout
        printf 'one a/one.js\ntwo a/two.js\nquoted a/quoted.js\nrelinked a/one.js\nabsent a/absent.js\nearlier\n' >src/programs
        printf 'one b/other.js\nrelinked b/one.js\n' >src/conflicts
        npm() { mkdir node_modules/.bin; for name in one relinked earlier; do ln -s ../b/other.js node_modules/.bin/$name; done; }"#;
    let template = include_str!("../templates/npm-install.sh");
    let output = run_template(directory.path(), setup, template);
    assert!(output.status.success(), "{output:?}");
    let programs = directory.path().join("out/bin");
    assert_eq!(fs_err::read_dir(&programs).unwrap().count(), 5);
    assert_eq!(
        ["one", "two", "quoted", "relinked", "earlier"]
            .map(|name| fs_err::read_to_string(programs.join(name)).unwrap()),
        [
            "#!/pkg/node-runtime/bin/node --a\n",
            "#!/usr/bin/env -S /pkg/node-runtime/bin/node --a --b\n",
            "#!/usr/bin/env -S /pkg/node-runtime/bin/node \"--a\"\n",
            "#!/pkg/node-runtime/bin/node\n",
            "#!/pkg/node-runtime/bin/node\n",
        ]
    );
}
