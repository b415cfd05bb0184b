use std::fs::Permissions;
use std::io::ErrorKind;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use anyhow::Context;
use hearth_io::{TomlFile, WithHint, format_error, fs, remove_tree, tree};

#[derive(Debug, PartialEq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    command: String,
}

#[test]
fn byte_order_mark_and_crlf_do_not_change_values() {
    let parse = |text| {
        TomlFile::new(Path::new("a.toml"), text)
            .parse::<Settings>()
            .unwrap()
    };
    assert_eq!(
        parse("\u{feff}command = '''a\r\nb'''\r\n"),
        parse("command = '''a\nb'''\n")
    );
}

#[test]
fn misspelled_key_reports_position_and_suggestion() {
    let result = TomlFile::new(Path::new("a.toml"), "\n comand = 'x'").parse::<Settings>();
    assert_eq!(
        format_error(&result.unwrap_err().into()),
        "error: a.toml:2:2: unknown field `comand`, expected `command`\nhint: did you mean `command`?"
    );
}

#[test]
fn no_break_space_is_named_in_the_hint() {
    for text in [
        "command =\u{a0}'x'",
        "command\u{a0}= 'x'",
        "\u{a0}command = 'x'",
    ] {
        let error = TomlFile::new(Path::new("a.toml"), text)
            .parse::<Settings>()
            .unwrap_err();
        assert_eq!(
            error.hint.unwrap(),
            "replace U+00A0 with an ASCII space",
            "{text}"
        );
    }
}

#[test]
fn hint_survives_context_and_control_characters_are_escaped() {
    let result = Err::<(), _>(anyhow::anyhow!("\u{1b}[2J"))
        .context("inner")
        .with_hint("retry")
        .context("outer");
    assert_eq!(
        format_error(&result.unwrap_err()),
        "error: outer: inner: \\u{1b}[2J\nhint: retry"
    );
}

#[test]
fn replacement_leaves_no_temporary_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("a/b/file");
    fs::write_durable(&path, b"old").unwrap();
    fs::write_durable(&path, b"new").unwrap();
    drop(fs::PendingFile::create_in(path.parent().unwrap()).unwrap());
    assert_eq!(fs::read_limited(&path, 3).unwrap(), b"new");
    assert_eq!(
        fs::read_limited(&path, 2).unwrap_err().kind(),
        ErrorKind::FileTooLarge
    );
    assert_eq!(path.parent().unwrap().read_dir().unwrap().count(), 1);
}

#[test]
fn directory_lock_is_exclusive_until_dropped() {
    let directory = tempfile::tempdir().unwrap();
    let lock = fs::DirectoryLock::acquire(directory.path()).unwrap();
    assert_eq!(
        fs::DirectoryLock::acquire(directory.path())
            .unwrap_err()
            .kind(),
        ErrorKind::ResourceBusy
    );
    drop(lock);
    fs::DirectoryLock::acquire(directory.path()).unwrap();
}

#[test]
fn directory_lock_waits_for_a_holder_that_is_exiting() {
    let directory = tempfile::tempdir().unwrap();
    let lock = fs::DirectoryLock::acquire(directory.path()).unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(100));
        drop(lock);
    });
    fs::DirectoryLock::acquire(directory.path()).unwrap();
}

#[test]
fn removal_ignores_modes_and_follows_no_symlink() {
    let directory = tempfile::tempdir().unwrap();
    let [root, outside] = ["root", "outside"].map(|name| directory.path().join(name));
    fs::write_atomic(&root.join("a/b/file"), b"").unwrap();
    fs::write_atomic(&outside.join("file"), b"").unwrap();
    symlink(&outside, root.join("a/link")).unwrap();
    std::fs::set_permissions(root.join("a"), Permissions::from_mode(0o000)).unwrap();
    remove_tree(&root).unwrap();
    remove_tree(&root).unwrap();
    assert!(!root.exists() && outside.join("file").exists());
}

#[test]
fn traversal_does_not_follow_a_moved_directory_out_of_the_tree() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("root");
    fs::write_atomic(&root.join("a/file"), b"").unwrap();
    let mut visited_names = Vec::new();
    let result = tree::visit_tree(&root, |_, name, _| {
        visited_names.push(name.to_owned());
        std::fs::rename(root.join("a"), directory.path().join("moved"))
    });
    assert!(result.unwrap_err().to_string().contains("was moved"));
    assert_eq!(visited_names, [c"file"]);
}

#[test]
fn a_special_file_that_cannot_be_linked_is_not_opened() {
    let directory = tempfile::tempdir().unwrap();
    let destination = directory.path().join("copy");
    // `/dev` is another file system, so the link fails.
    let error = hearth_io::fs::link_or_copy("/dev/null".as_ref(), &destination).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::InvalidInput);
    assert!(!destination.exists());
}
