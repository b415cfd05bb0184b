//! A lock file must not pass where its installer would fetch something that was not compared.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

use super::LockFile;

/// Whether `text` is accepted, and a rebuild could cover each of its entries.
fn can_pass(text: &str) -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs_err::write(file.path(), text).unwrap();
    LockFile::read(file.path()).is_ok_and(|lock| lock.entries.values().flatten().all(Result::is_ok))
}

fn format_integrity(byte: u8) -> String {
    format!("sha512-{}", BASE64_STANDARD.encode([byte; 64]))
}

fn format_npm_lock(packages: &Value) -> String {
    json!({"lockfileVersion": 3, "packages": packages}).to_string()
}

#[test]
fn npm_entries_that_escape_the_comparison_do_not_pass() {
    let [hash, other_hash] = [1, 2].map(format_integrity);
    let create_entry = |key: &str, value: Value| {
        let mut entry = json!({"version": "1.0.0", "integrity": hash});
        entry[key] = value;
        json!({"node_modules/a": entry})
    };
    let create_link = |target: &str, entry: Value| json!({"node_modules/a": {"link": true, "resolved": target}, target: entry});
    for packages in [
        create_entry("integrity", json!(format!(" sha1-AAAA\n{hash} "))),
        create_entry("resolved", json!("https://gitlab.com/api/a/-/a-1.0.0.tgz")),
        create_link("packages/a", json!({"version": "1.0.0"})),
        create_link("packages/a", json!({"dependencies": {"a": "file:../a"}})),
        create_entry("dependencies", json!({"a": ">=1 <2 || ~3.x", "b": "*"})),
    ] {
        assert!(can_pass(&format_npm_lock(&packages)), "{packages}");
    }
    let mut cases = vec![
        create_entry("integrity", json!(format!("{hash} \u{feff}{other_hash}"))),
        create_entry("integrity", json!(format!("sha1-AAAA\u{85}{hash}"))),
        create_entry("resolved", json!("https://github.com/a/b.tgz")),
        create_entry("resolved", json!("https://www.bitbucket.org/a/b/-/a.tgz")),
        create_entry("hasShrinkwrap", json!(true)),
        create_entry("link", json!(true)),
        create_entry("scripts", json!({"install": "true"})),
        create_entry("_resolved", json!("git+http://127.0.0.1/a")),
        create_entry("dependencies", json!({"a": "http://127.0.0.1/b.tgz"})),
        create_entry("dependencies", json!({"a": "b.tgz"})),
        create_entry("dependencies", json!({"a": "latest"})),
        create_entry("dependencies", json!({"a": "npm:b@1"})),
        create_entry("peerDependencies", json!({"a": "user/a"})),
        create_entry("license", json!(["<", "=", ">"].map(|text| text.repeat(7)))),
        create_link("packages/a", json!({"scripts": {"install": "true"}})),
        create_link("packages/a", json!({"dependencies": {"a": "file:../b"}})),
        create_link("../outside", json!({})),
        create_link("/outside", json!({})),
        create_link("vendor/a", json!({"resolved": "http://127.0.0.1/a.tgz"})),
        json!({"node_modules/a": {"link": true, "resolved": "missing"}}),
        json!({"node_modules\\a": {"version": "1.0.0"}}),
        json!({"node_modules/a": ["a", "1.0.0", null, hash]}),
    ];
    cases.retain(|packages| can_pass(&format_npm_lock(packages)));
    assert!(cases.is_empty(), "{cases:#?}");
}

/// Whether the lock with `packages` can pass beside `manifest`, and beside `vendor`, a symlink out of the project.
fn can_project_pass(manifest: &Value, packages: &Value) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("package-lock.json");
    fs_err::write(&path, format_npm_lock(packages)).unwrap();
    fs_err::write(path.with_file_name("package.json"), manifest.to_string()).unwrap();
    std::os::unix::fs::symlink("..", path.with_file_name("vendor")).unwrap();
    LockFile::read(&path).is_ok_and(|lock| lock.entries.values().flatten().all(Result::is_ok))
}

#[test]
fn npm_project_passes_only_if_no_source_can_replace_an_entry() {
    let url = "http://127.0.0.1/a.tgz";
    let create_entry = |name: &str, version: &str, dependencies: Value| {
        let integrity = format_integrity(1);
        json!({"name": name, "version": version, "integrity": integrity, "dependencies": dependencies})
    };
    let entry = create_entry("a", "1.0.0", json!({}));
    let mut url_entry = entry.clone();
    url_entry["resolved"] = json!(url);
    let create_alias_lock = |specifier: &str| {
        json!({
            "node_modules/a": create_entry("a", "2.0.0", json!({})),
            "node_modules/b": create_entry("b", "1.0.0", json!({"a": specifier})),
            "node_modules/b/node_modules/a": create_entry("c", "1.0.0", json!({})),
        })
    };
    let create_link =
        |path: &str| json!({"node_modules/a": {"link": true, "resolved": path}, path: {}});
    let leftover_lock = json!({"node_modules/a": entry, "../a": {"version": "1.0.0"}});
    let nested_lock = json!({"node_modules/a": url_entry, "node_modules/a/node_modules/a": entry});
    let create_reference =
        |specifier: &str| json!({"dependencies": {"a": specifier}, "overrides": {"a": "$a"}});
    for (manifest, packages) in [
        (json!({}), &create_alias_lock("npm:c@^1.0.0")),
        (json!({}), &create_alias_lock("npm:c@0.9 || >=1 <2")),
        (json!({"jest": {"a": url}}), &create_link("packages/a")),
        (json!({"workspaces": ["./packages/*"]}), &leftover_lock),
        (create_reference("^1"), &nested_lock),
    ] {
        assert!(
            can_project_pass(&manifest, packages),
            "{manifest} {packages}"
        );
    }
    for (manifest, packages) in [
        (json!({}), &create_alias_lock("npm:c@2")),
        (json!({}), &create_link("vendor/a")),
        (json!({}), &json!({"node_modules/node_modules/a": entry})),
        (json!({}), &json!({"node_modules/@b/node_modules/a": entry})),
        (json!({}), &json!({"packages/node_modules/a": entry})),
        (json!({}), &json!({"my_node_modules/a": entry})),
        (
            json!({}),
            &json!({"node_modules/a": entry, "node_modules/A": entry}),
        ),
        (json!({"workspaces": ["../a"]}), &leftover_lock),
        (
            json!({"workspaces": {"packages": [".{.,}/a"]}}),
            &leftover_lock,
        ),
        (
            json!({"patchedDependencies": {"a": "a.patch"}}),
            &leftover_lock,
        ),
        (json!({"overrides": {format!("a@{url}"): {}}}), &nested_lock),
        (create_reference(url), &nested_lock),
    ] {
        assert!(
            !can_project_pass(&manifest, packages),
            "{manifest} {packages}"
        );
    }
}

#[test]
fn legacy_section_must_equal_the_entries() {
    let entry = json!({"version": "1.0.0", "integrity": format_integrity(1)});
    for (key, value, expected) in [
        ("dev", json!(true), true),
        ("integrity", json!(format_integrity(2)), false),
        ("version", json!("git+http://127.0.0.1/a"), false),
        ("resolved", json!("git+http://127.0.0.1/a"), false),
        ("dependencies", json!({"b": entry}), false),
    ] {
        let mut lock = json!({"lockfileVersion": 2, "packages": {"node_modules/a": entry}, "dependencies": {"a": entry}});
        lock["dependencies"]["a"][key] = value;
        assert_eq!(can_pass(&lock.to_string()), expected, "{lock}");
    }
}

#[test]
fn a_cargo_lock_is_refused_as_such() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let text = "# This file is automatically @generated by Cargo.\nversion = 4\n\
                [[package]]\nname = 'a'\nversion = '1.0.0'\nsource = 'registry+http://127.0.0.1/'\n";
    fs_err::write(file.path(), text).unwrap();
    let diagnostic = LockFile::read(file.path()).err().unwrap();
    assert!(
        diagnostic.message.contains("is a Cargo.lock"),
        "{diagnostic}"
    );
}

#[test]
fn a_lock_that_npm_ignores_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let paths =
        ["package-lock.json", "npm-shrinkwrap.json"].map(|name| directory.path().join(name));
    for path in &paths {
        fs_err::write(path, format_npm_lock(&json!({}))).unwrap();
    }
    assert_eq!(
        paths.map(|path| LockFile::read(&path).is_ok()),
        [false, true]
    );
}

const UV_LOCK: &str = "version = 1
[[package]]
name = 'project'
source = { editable = '.' }
[[package]]
name = 'a'
version = '1'
source = { registry = 'http://127.0.0.1/' }
sdist = { url = 'http://127.0.0.1/a-1.tar.gz', hash = 'sha256:HASH' }
wheels = [{ url = 'http://127.0.0.1/a-1-py3-none-any.whl', hash = 'sha256:HASH' }]
";
const STANDARD_LOCK: &str = "lock-version = '1.0'
[[packages]]
name = 'project'
directory = { path = '.' }
[[packages]]
name = 'a'
version = '1'
sdist = { url = 'http://127.0.0.1/a-1.tar.gz', hashes.sha256 = 'HASH' }
wheels = [{ url = 'http://127.0.0.1/a-1-py3-none-any.whl', hashes.sha256 = 'HASH' }]
";

#[test]
fn python_entries_that_escape_the_comparison_do_not_pass() {
    let can_lock_pass = |text: &str| can_pass(&text.replace("HASH", &"ab".repeat(32)));
    assert!(can_lock_pass(UV_LOCK) && can_lock_pass(STANDARD_LOCK));
    let mut cases = vec![
        (
            UV_LOCK,
            "source = { editable = '.' }",
            "source = { git = 'x' }\ndirectory = { path = '.' }",
        ),
        (UV_LOCK, "hash = 'sha256:HASH'", "hashes.sha256 = 'HASH'"),
        (UV_LOCK, "[[package]]", "[[packages]]"),
        (
            UV_LOCK,
            UV_LOCK,
            "version = 1\n[[distribution]]\nname = 'a'\nsource = { git = 'x' }",
        ),
        (UV_LOCK, "registry =", "git ="),
        (UV_LOCK, "editable = '.'", "editable = '../outside'"),
        (UV_LOCK, " }]", ", zstd = { hash = 'sha256:00' } }]"),
        (
            STANDARD_LOCK,
            "directory = { path = '.' }",
            "source = { virtual = '.' }\nvcs = { url = 'x' }",
        ),
        (
            STANDARD_LOCK,
            "path = '.' }",
            "path = '.' }\narchive = { url = 'x' }",
        ),
        (STANDARD_LOCK, "path = '.'", "path = '/outside'"),
        (
            STANDARD_LOCK,
            "path = '.'",
            "path = '.', subdirectory = '..'",
        ),
        (STANDARD_LOCK, "path = '.'", "path = '.', unknown = 1"),
        (STANDARD_LOCK, "name = 'a'", "name = 'a'\nunknown = 1"),
        (STANDARD_LOCK, "none-any", "none-win32"),
        (UV_LOCK, "py3-none-any.whl'", "py2-none-any.whl'"),
        (
            UV_LOCK,
            "any.whl'",
            "win32.whl', name = 'a-1-py3-none-any.whl'",
        ),
        (
            STANDARD_LOCK,
            "version = '1'\n",
            "version = '1'\nvcs = { url = 'x' }\n",
        ),
        (
            STANDARD_LOCK,
            "hashes.sha256 = 'HASH'",
            "hash = 'sha256:HASH'",
        ),
        (STANDARD_LOCK, "[[packages]]", "[[package]]"),
        (STANDARD_LOCK, " }]", ", hashes.md5 = '00' }]"),
        (STANDARD_LOCK, "gz',", "gz', hashes.md5 = '00',"),
    ];
    cases.retain(|(text, old, new)| can_lock_pass(&text.replace(old, new)));
    let replacements = Vec::from_iter(cases.iter().map(|(_, _, new)| new));
    assert!(replacements.is_empty(), "{replacements:#?}");
}
