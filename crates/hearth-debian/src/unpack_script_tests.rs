//! Runs `scripts/unpack.sh` on small binaries, with the host's dpkg-deb.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

const CONTROL: &str =
    "Package: demo\nVersion: 1\nArchitecture: all\nMaintainer: T <t@example.org>\nDescription: d\n";

/// Returns whether the script unpacks a binary whose control member has the file `name` with `text`.
fn is_unpacked(name: &str, text: &str) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    for (name, text) in [("control", CONTROL), (name, text)] {
        let path = root.join("tree/DEBIAN").join(name);
        hearth_io::fs::write_atomic(&path, text.as_bytes()).unwrap();
        fs_err::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
    }
    let script = include_str!("scripts/unpack.sh")
        .replace("/tmp/", "$HOME/")
        .replace("/pkg/", "$HOME/");
    let setup = "chmod 755 tree/DEBIAN; mkdir out; dpkg-deb --build tree demo_archive\n";
    let output = Command::new("sh")
        .args(["-euc", &[setup, &script].concat()])
        .current_dir(root)
        .envs([("HOME", root), ("out", &root.join("out"))])
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    root.join("out/var/lib/dpkg/unpacked/demo").exists()
}

#[test]
fn binary_whose_preinst_may_act_is_left_to_dpkg() {
    let helper_call = r#"dpkg-maintscript-helper rm_conffile /etc/demo 1.0\~ demo -- "$@""#;
    let inert_script = format!("#!/bin/sh\n set -e\n\n# Added; by dh.\n{helper_call}\nexit 0");
    assert!(is_unpacked("preinst", &inert_script));
    for line in [
        "touch /file",
        "set -e; touch /file",
        "set -e && touch /file",
        "set -e | touch /file",
        "set -e >/file",
        "set -- $(touch /file)",
        "set -- `touch /file`",
        "exit 1",
        &format!("{helper_call}; touch /file"),
        &format!("{helper_call} || touch /file"),
    ] {
        let script = format!("#!/bin/sh\n{line}\n");
        assert!(!is_unpacked("preinst", &script), "{line}");
    }
    assert!(!is_unpacked("preinst", "#!/bin/sh\nactivate-demo\n"));
}

#[test]
fn binary_with_an_interest_in_triggers_is_left_to_dpkg() {
    assert!(is_unpacked("triggers", "# A.\nactivate-noawait ldconfig\n"));
    assert!(!is_unpacked("triggers", "activate a\ninterest /usr/demo"));
}
