//! Runs `scripts/patch.sh` on small sources, with the host's dpkg-source, patch and git.

use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const CONTROL: &str =
    "Source: demo\nMaintainer: T <t@example.org>\n\nPackage: tool\nArchitecture: any\n";
const QUILT_PATCH: &str = "--- a/file\n+++ b/file\n@@ -1 +1 @@\n-original\n+fixed\n";

fn format_changelog_entry(version: &str) -> String {
    format!(
        "demo ({version}) unstable; urgency=low\n\n  * Text.\n\n -- T <t@example.org>  Mon, 01 Jan 2024 00:00:00 +0000\n\n"
    )
}

/// A directory with the source `demo`, in the layout of a build's `HOME`.
struct Workspace(tempfile::TempDir);

impl Workspace {
    fn new(format: &str, content: &str) -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        workspace.write_file("demo/file", content);
        workspace.write_file("demo/debian/control", CONTROL);
        workspace.write_file("demo/debian/changelog", &format_changelog_entry("1-1"));
        workspace.write_file("demo/debian/source/format", format);
        workspace.write_file("demo/debian/rules", "# A dispatcher, without quilt.\n");
        workspace
    }

    fn write_file(&self, path: &str, text: &str) {
        hearth_io::fs::write_atomic(&self.0.path().join(path), text.as_bytes()).unwrap();
    }

    fn read_file(&self, path: &str) -> String {
        fs_err::read_to_string(self.0.path().join(path)).unwrap()
    }

    fn run_script(&self, script: &str) -> Output {
        Command::new("sh")
            .arg("-euc")
            .arg([include_str!("scripts/patch.sh"), script].concat())
            .current_dir(self.0.path())
            .env("HOME", self.0.path())
            .envs([("directory", "demo"), ("binaries", "tool")])
            .output()
            .unwrap()
    }

    #[track_caller]
    fn expect_success(&self, script: &str) {
        let output = self.run_script(script);
        assert!(output.status.success(), "{script}: {output:?}");
    }

    #[track_caller]
    fn expect_error(&self, script: &str, expected: &str) {
        let output = self.run_script(script);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && stderr.contains(expected),
            "{output:?}"
        );
    }
}

/// Who inserts a paragraph into the file.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Edit {
    DebianPatch,
    /// A patch of Debian's that the maintainer removes from the series.
    RemovedPatch,
    NewPatch,
    Direct,
    /// Both the maintainer, directly, and a later upload by Debian.
    Upstreamed,
}

/// The model: the file with one paragraph for each of `edits` that is among `applied`.
fn format_content(edits: &[Edit], applied: &[Edit]) -> String {
    let format_section = |(index, edit)| {
        let paragraph = if applied.contains(edit) {
            "free(buffer);\n\n"
        } else {
            ""
        };
        format!("a{index}();\n\nb{index}();\n\n{paragraph}c{index}();\n\nd{index}();\n\n")
    };
    edits.iter().enumerate().map(format_section).collect()
}

fn check_random_patch(seed: u64) {
    use Edit::*;
    let mut random = StdRng::seed_from_u64(seed);
    let mut edits = Vec::from_iter(
        (0..5).map(|_| [DebianPatch, RemovedPatch, NewPatch, Direct][random.random_range(0..4)]),
    );
    if random.random_bool(0.2) {
        edits[random.random_range(0..5)] = Upstreamed;
    }
    let workspace = Workspace::new("3.0 (quilt)\n", &format_content(&edits, &[]));
    let write_series = |tree: &str, series: &[Edit]| {
        let mut names = String::new();
        for (index, edit) in series
            .iter()
            .enumerate()
            .filter(|(_, edit)| edits.contains(edit))
        {
            workspace.write_file("old", &format_content(&edits, &series[..index]));
            workspace.write_file("new", &format_content(&edits, &series[..=index]));
            let output = workspace.run_script("diff -u --label a/file --label b/file old new");
            let text = String::from_utf8(output.stdout).unwrap();
            workspace.write_file(&format!("{tree}/debian/patches/{edit:?}"), &text);
            names += &format!("{edit:?}\n");
        }
        workspace.write_file(&format!("{tree}/debian/patches/series"), &names);
    };
    write_series("demo", &[DebianPatch, RemovedPatch]);
    workspace.expect_success(
        "tar -czf demo_1.orig.tar.gz demo/file; dpkg-source --build demo; mkdir files; mv demo_* files
        rm -r demo; dpkg-source --no-copy --extract files/*.dsc demo
        cp -a demo a; rm -rf a/.pc; cp -a a b; echo exit >b/hook; chmod +x b/hook; : >b/empty",
    );
    write_series("b", &[DebianPatch, NewPatch]);
    let pushed_patch = if random.random() {
        NewPatch
    } else {
        RemovedPatch
    };
    let applied = [DebianPatch, pushed_patch, Direct, Upstreamed];
    workspace.write_file("b/file", &format_content(&edits, &applied));
    let applied = [DebianPatch, RemovedPatch, Upstreamed];
    workspace.write_file("demo/file", &format_content(&edits, &applied));
    let output = workspace.run_script(
        "git diff --no-index --no-prefix --no-renames a b | sed 's|^diff --git b/|diff --git a/|' >own.patch
        cd demo; apply_patch ~/own.patch",
    );
    let context = format!("seed {seed}, {edits:?}, pushed {pushed_patch:?}: {output:?}");
    assert_eq!(
        output.status.success(),
        !edits.contains(&Upstreamed),
        "{context}"
    );
    if output.status.success() {
        let expected = format_content(&edits, &[DebianPatch, NewPatch, Direct]);
        assert_eq!(workspace.read_file("demo/file"), expected, "{context}");
        assert_eq!(workspace.read_file("demo/empty"), "");
        let metadata = fs_err::metadata(workspace.0.path().join("demo/hook")).unwrap();
        assert_ne!(metadata.permissions().mode() & 0o100, 0, "{context}");
    }
}

#[test]
fn each_change_of_a_random_patch_is_applied_exactly_once() {
    (0..32u64).into_par_iter().for_each(check_random_patch);
}

fn format_new_file(path: &str, text: &str) -> String {
    let lines = String::from_iter(text.lines().map(|line| format!("+{line}\n")));
    format!(
        "--- a/{path}\n+++ b/{path}\n@@ -0,0 +1,{} @@\n{lines}",
        text.lines().count()
    )
}

#[test]
fn applied_hunk_is_not_repeated_where_its_context_recurs() {
    let workspace = Workspace::new("1.0\n", "{\nfree\n}\n{\n}\n");
    workspace.write_file(
        "own.patch",
        "--- a/file\n+++ b/file\n@@ -1,2 +1,3 @@\n {\n+free\n }\n",
    );
    workspace.expect_error("cd demo; apply_patch ~/own.patch", "already has");
}

#[test]
fn quilt_patch_in_another_source_format_must_be_applied_by_the_build() {
    for (format, series) in [("3.0 (native)\n", "fix"), ("1.0\n", "other")] {
        let workspace = Workspace::new(format, "original\n");
        let patch = format_new_file("debian/patches/fix", QUILT_PATCH)
            + &format_new_file("debian/patches/series", series);
        workspace.write_file("own.patch", &patch);
        workspace.expect_error(
            "cd demo; apply_patch ~/own.patch; check_patched_build",
            "did not apply debian/patches/fix",
        );
        workspace.expect_success("cd demo; patch -p1 <debian/patches/fix; check_patched_build");
    }
}

#[test]
fn quilt_patch_may_be_applied_to_a_copy_of_the_source() {
    let workspace = Workspace::new("1.0\n", "original\n");
    workspace.write_file("demo/vendor/file", "fixed\n");
    workspace.write_file(
        "own.patch",
        &format_new_file("debian/patches/fix", QUILT_PATCH),
    );
    workspace.expect_error(
        "cd demo; apply_patch ~/own.patch; mkdir -p build/tree; cp file build/tree; check_patched_build",
        "did not apply debian/patches/fix",
    );
    workspace.expect_success(
        "cd demo; patch -d build/tree -p1 <debian/patches/fix; check_patched_build",
    );
}

#[test]
fn change_of_the_series_carries_over_to_an_update_that_appends_to_it() {
    for (old_series, new_series) in [
        ("", "local\n"),
        ("1\n", "1\nlocal\n"),
        ("1\n", "1\nlocal"),
        ("1\n2\n\n3\n4\n", "1\n2\n\n3\n4\nlocal\n"),
        ("1\n2\n3\n4\n5\n", "1\n2\n3\nlocal\n5\n"),
        ("1\n2\n", "1\n"),
        ("1\n", "1\nsecurity\n"),
    ] {
        let workspace = Workspace::new("1.0\n", "");
        workspace.write_file("a/debian/patches/series", old_series);
        workspace.write_file("b/debian/patches/series", new_series);
        workspace.write_file(
            "demo/debian/patches/series",
            &format!("{old_series}security\n"),
        );
        let script = "diff -ruN a b >own.patch || true; cd demo; apply_patch ~/own.patch";
        if new_series.contains("security") {
            workspace.expect_error(script, "already has");
            continue;
        }
        workspace.expect_success(script);
        let expected = format!("{}\nsecurity\n", new_series.trim_end());
        assert_eq!(workspace.read_file("demo/debian/patches/series"), expected);
    }
}

#[test]
fn change_of_applied_patches_carries_over_to_an_update_that_appends_to_it() {
    let workspace = Workspace::new("1.0\n", "");
    let paths = ["debian/patches/series", ".pc/applied-patches"];
    for path in paths {
        workspace.write_file(&format!("a/{path}"), "1\n");
        workspace.write_file(&format!("b/{path}"), "1\nlocal\n");
        workspace.write_file(&format!("demo/{path}"), "1\nsecurity\n");
    }
    workspace.expect_success("diff -ruN a b >own.patch || true; cd demo; apply_patch ~/own.patch");
    for path in paths {
        let content = workspace.read_file(&format!("demo/{path}"));
        assert_eq!(content, "1\nlocal\nsecurity\n", "{path}");
    }
}

#[test]
fn committed_quilt_patch_carries_over_to_an_update_that_inserts_one() {
    let workspace = Workspace::new("3.0 (quilt)\n", "original\n");
    for name in ["first", "security", "last"] {
        workspace.write_file(
            &format!("demo/debian/patches/{name}"),
            &format_new_file(name, name),
        );
    }
    workspace.write_file(
        "demo/debian/patches/series",
        "first\nsecurity\n\n# Own\nlast\n",
    );
    for (tree, name) in [("old", ""), ("new", "local\n")] {
        workspace.write_file(
            &format!("{tree}/debian/patches/series"),
            &format!("first\n\n# Own\nlast\n{name}"),
        );
        workspace.write_file(
            &format!("{tree}/.pc/applied-patches"),
            &format!("first\nlast\n{name}"),
        );
    }
    workspace.write_file("new/debian/patches/local", QUILT_PATCH);
    workspace.expect_success(
        "tar -czf demo_1.orig.tar.gz demo/file; dpkg-source --build demo; mkdir files; mv demo_* files
        rm -r demo; dpkg-source --no-copy --extract files/*.dsc demo
        diff -ruN old new >own.patch || true; cd demo; apply_patch ~/own.patch",
    );
    assert_eq!(workspace.read_file("demo/file"), "fixed\n");
    assert_eq!(
        workspace.read_file("demo/.pc/applied-patches"),
        "first\nsecurity\nlast\nlocal\n"
    );
}

#[test]
fn quilt_patch_may_be_applied_to_a_copy_that_the_build_deletes() {
    for name in ["fix", "other"] {
        let workspace = Workspace::new("1.0\n", "original\n");
        workspace.write_file(
            "demo/debian/patches/other",
            &QUILT_PATCH.replace("fixed", "other"),
        );
        workspace.write_file("demo/debian/rules", &format!("#!/bin/sh\nmkdir copy; cp file copy; patch -d copy -p1 <debian/patches/{name}; rm -r copy\n"));
        workspace.write_file(
            "own.patch",
            &format_new_file("debian/patches/fix", QUILT_PATCH),
        );
        let script = "build_type=any; cd demo; chmod +x debian/rules; apply_patch ~/own.patch; check_patched_build";
        match name {
            "fix" => workspace.expect_success(script),
            _ => workspace.expect_error(script, "did not apply debian/patches/fix"),
        }
    }
}

#[test]
fn binary_that_a_patch_adds_fails_the_build() {
    let workspace = Workspace::new("1.0\n", "original\n");
    workspace.write_file(
        "demo/debian/control",
        &format!("{CONTROL}\nPackage: moved\n"),
    );
    workspace.expect_success(
        "cp -a demo b; printf '\\nPackage: added\\n' >>b/debian/control; diff -ru demo b >own.patch || true
        touch tool_1.deb tool-dbgsym_1.deb moved_1.deb; cd demo; apply_patch ~/own.patch; check_patched_build",
    );
    workspace.expect_error(
        "touch added_1.deb; cd demo; check_patched_build",
        "adds the binary added",
    );
}

#[test]
fn binary_of_another_build_type_fails_the_build() {
    Workspace::new("1.0\n", "original\n").expect_error(
        "cp -a demo b; printf '\\nPackage: added\\nArchitecture: all\\n' >>b/debian/control
        diff -ru demo b >own.patch || true
        build_types=any; touch tool_1.deb; cd demo; apply_patch ~/own.patch; check_patched_build",
        "adds the binary added",
    );
}

#[test]
fn patch_that_needs_the_version_of_its_changelog_entry_is_an_error() {
    for (versions, control_line, expected) in [
        (
            ["1-1", "1-1+local1", "1-1+local2"],
            "Depends: lib (>= 1-1)",
            "",
        ),
        (
            ["1-1", "2-1", "2-1+local1"],
            "Section: misc",
            "later upstream release",
        ),
        (
            ["1-1", "1-1.1", "1-1.2"],
            "Breaks: data (<< 1-1.2~)",
            "a relation names",
        ),
    ] {
        let mut text =
            format!("--- a/debian/control\n+++ b/debian/control\n@@ -0,0 +1 @@\n+{control_line}\n");
        for (old, new) in versions.iter().zip(&versions[1..]) {
            text += &format!(
                "--- a/debian/changelog\n+++ b/debian/changelog\n@@ -1 +1,2 @@\n+demo ({new})\n demo ({old})\n"
            );
        }
        match crate::patch::Patch::parse(text.as_bytes()) {
            Ok(_) => assert_eq!(expected, ""),
            Err(error) => assert!(
                !expected.is_empty() && error.to_string().contains(expected),
                "{error}"
            ),
        }
    }
}

#[test]
fn quilt_patch_that_sets_the_version_fails_the_build() {
    Workspace::new("3.0 (quilt)\n", "original\n").expect_error(
        "tar -czf demo_1.orig.tar.gz demo/file; dpkg-source --build demo; mkdir files; mv demo_* files
        cp -a demo b; cp -a demo c; sed -i 1s/1-1/1-1+local1/ c/debian/changelog; mkdir -p b/debian/patches
        diff -u demo/debian/changelog c/debian/changelog >b/debian/patches/version || true
        echo version >>b/debian/patches/series; diff -ruN demo b >own.patch || true
        cd demo; apply_versionless_patch ~/own.patch",
        "changes the version",
    );
}

#[test]
fn versionless_patch_applies_whatever_the_changelog_has() {
    let workspace = Workspace::new("1.0\n", "original\n");
    let old_entry = format_changelog_entry("0.9-1~deb13u1");
    workspace.write_file("a/debian/changelog", &old_entry);
    workspace.write_file(
        "b/debian/changelog",
        &(format_changelog_entry("0.9-2") + &old_entry),
    );
    let hunks = String::from_utf8(workspace.run_script("diff -ru a b").stdout).unwrap();
    for (other_hunks, expected) in [("", "original\n"), (QUILT_PATCH, "fixed\n")] {
        workspace.write_file("own.patch", &[&hunks, other_hunks].concat());
        workspace.expect_success("cd demo; apply_versionless_patch ~/own.patch");
        assert_eq!(workspace.read_file("demo/file"), expected);
        assert_eq!(
            workspace.read_file("demo/debian/changelog"),
            format_changelog_entry("1-1")
        );
    }
}

#[test]
fn binary_must_have_the_archives_version() {
    for (version, expected_version, is_valid) in [
        ("1:1-1", "1:1-1", true),
        ("1:1-1+b2", "1:1-1", true),
        ("1:1-1+local1", "1:1-1", false),
        ("2:1-1", "1:1-1", false),
        ("0:1-1", "0:1-1", true),
        ("1:1-1", "0:1-1", false),
    ] {
        let workspace = Workspace::new("1.0\n", "original\n");
        let control = format!("Package: tool\nVersion: {version}\nArchitecture: amd64\n");
        workspace.write_file("tree/DEBIAN/control", &control);
        let script = &format!(
            "chmod -R 755 tree; dpkg-deb --build tree tool_1_amd64.deb; cd demo
            printf 'unbuilt 1-1\\ntool {expected_version}\\n' | check_binary_versions"
        );
        if is_valid {
            workspace.expect_success(script);
        } else {
            workspace.expect_error(script, "the patch gives tool the version");
        }
    }
}

#[test]
fn last_git_header_needs_no_newline() {
    for (headers, check) in [
        (
            "a/file b/file\nold mode 100644\nnew mode 100755",
            "test -x file",
        ),
        (
            "a/file b/moved\nrename from file\nrename to moved",
            "test -f moved",
        ),
        (
            "a/empty b/empty\nnew file mode 100644\nindex 0000000..e69de29",
            "test -f empty",
        ),
    ] {
        for ending in ["", "\n"] {
            let workspace = Workspace::new("1.0\n", "original\n");
            workspace.write_file("fix.patch", &format!("diff --git {headers}{ending}"));
            workspace.expect_success(&format!(
                "cd demo; apply_versionless_patch ../fix.patch; {check}"
            ));
        }
    }
}
