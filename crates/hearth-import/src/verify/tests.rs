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
wheels = [{ url = 'http://127.0.0.1/a-1.whl', hash = 'sha256:HASH' }]
";
const STANDARD_LOCK: &str = "lock-version = '1.0'
[[packages]]
name = 'project'
directory = { path = '.' }
[[packages]]
name = 'a'
version = '1'
sdist = { url = 'http://127.0.0.1/a-1.tar.gz', hashes.sha256 = 'HASH' }
wheels = [{ url = 'http://127.0.0.1/a-1.whl', hashes.sha256 = 'HASH' }]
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
