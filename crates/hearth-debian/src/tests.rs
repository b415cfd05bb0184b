//! Imports small archives from index text. `tests/interop/debian.sh` covers the real one, and apt.

mod backports;
mod buildinfo;
mod fallbacks;
mod overrides;
mod rebuild_policies;
mod resolver;
mod retained_sources;
mod roots;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use hearth_collection::CollectionDraft;

use crate::archive::{Suite, compute_sha256, has_good_signature, parse_date};
use crate::import::import_indexes;
use crate::index::{SuiteIndex, SuitePriority};
use crate::recipe::find_value;
use crate::recipe_directory::RecipeDirectory;
use crate::resolve::Resolver;
use crate::shared_layer::{MIN_DEPENDENT_COUNT, MIN_DOWNLOAD_BYTES};
use crate::{BuildResults, ImportReport, Selection, check_imports, serve_apt_method};

struct Fixture {
    sources: String,
    binaries: String,
    /// The suites besides that of `sources` and `binaries`.
    other_suites: Vec<SuiteIndex<'static>>,
    release_seconds: u64,
    directory: tempfile::TempDir,
}

impl Fixture {
    fn new() -> Self {
        let mut fixture = Self {
            sources: String::new(),
            binaries: String::new(),
            other_suites: Vec::new(),
            release_seconds: 1_700_000_000,
            directory: tempfile::tempdir().unwrap(),
        };
        fixture.add_binary("dpkg", "Essential: yes");
        fixture.add_binary("build-essential", "");
        fixture.add_binary("debhelper", "Depends: libxml");
        fixture.add_binary("fakeroot", "");
        fixture.add_binary("libxml", "Source: xml");
        fixture
    }

    /// The version is 1 unless `fields` has another.
    fn add_binary(&mut self, name: &str, fields: &str) {
        let text = format!(
            "Package: {name}\n{fields}\nVersion: 1\nArchitecture: amd64\nFilename: pool/{name}.deb\nSize: 1\nSHA256: {}",
            compute_sha256(name.as_bytes())
        );
        self.binaries += &(text.replace("\n\n", "\n") + "\n\n");
    }

    /// Also adds a binary of the same name.
    fn add_source(&mut self, name: &str, build_depends: &str) {
        self.sources += &format!(
            "Package: {name}\nBuild-Depends: {build_depends}\nVersion: 1\nDirectory: pool\nChecksums-Sha256:\n {:064} 1 {name}_1~rc.dsc\n\n",
            0
        );
        self.add_binary(name, "");
    }

    fn list_suites(&self) -> Vec<SuiteIndex<'static>> {
        let suite = SuiteIndex {
            name: "stable",
            priority: SuitePriority::Default,
            mirror_url: "http://mirror.invalid",
            sources: self.sources.clone(),
            binaries: self.binaries.clone(),
        };
        [&[suite], &self.other_suites[..]].concat()
    }

    fn import_selection(&self, selection: &Selection) -> anyhow::Result<ImportReport> {
        let directory = RecipeDirectory::open(self.directory.path(), self.release_seconds)?;
        let suites = self.list_suites();
        let create_bootstrap = async |resolver: &Resolver<'_>| {
            let dpkg = &resolver.index.binaries[resolver.index.find_binary("dpkg").unwrap()];
            let name = format!("bootstrap-{}", dpkg.version);
            self.write_file(format!("debian/sources/{name}/file"), "");
            Ok(name)
        };
        futures::executor::block_on(import_indexes(
            suites,
            selection,
            &directory,
            create_bootstrap,
        ))
    }

    fn import_all(&self) -> ImportReport {
        self.import_selection(&Selection {
            includes_all: true,
            ..Selection::default()
        })
        .unwrap()
    }

    fn read_package(&self, name: &str) -> toml::Value {
        let text = fs_err::read_to_string(
            self.directory
                .path()
                .join(format!("debian/packages/{name}.toml")),
        )
        .unwrap();
        text.parse::<toml::Table>().unwrap()["package"][0].clone()
    }

    fn list_inputs(&self, name: &str) -> Vec<String> {
        let package = self.read_package(name);
        package["command"]
            .get("root_layers")
            .map_or(Vec::new(), |layers| {
                layers[0]["dependencies"].clone().try_into().unwrap()
            })
    }

    fn import_sources(&self, names: &[&str]) -> anyhow::Result<ImportReport> {
        self.import_selection(&Selection {
            sources: names.iter().map(ToString::to_string).collect(),
            ..Selection::default()
        })
    }

    fn read_file(&self, path: &str) -> String {
        fs_err::read_to_string(self.directory.path().join(path)).unwrap()
    }

    /// Returns the text of each generated file, by its path.
    fn read_generated_files(&self) -> BTreeMap<PathBuf, String> {
        let paths = hearth_collection::list_recipe_files(self.directory.path()).unwrap();
        let read_file = |path: PathBuf| (path.clone(), fs_err::read_to_string(path).unwrap());
        paths.into_iter().map(read_file).collect()
    }

    /// Returns the package `name`, which may be a private one.
    fn find_package(&self, name: &str) -> Option<toml::Value> {
        let source = name.split('_').next().unwrap();
        let build_name = name.trim_end_matches(hearth_core::PROMOTION_CHECK_SUFFIX);
        let mut path = format!("debian/private/{build_name}.toml");
        if !self.directory.path().join(&path).exists() {
            path = format!("debian/packages/{source}.toml");
        }
        let file: toml::Table = self.read_file(&path).parse().unwrap();
        let mut packages = file["package"].as_array().unwrap().iter();
        packages
            .find(|package| package["name"].as_str() == Some(name))
            .cloned()
    }

    /// Returns the inputs of each layer above the base of the package `name`, separated by spaces.
    fn list_layers(&self, name: &str) -> Vec<String> {
        let package = self.find_package(name).unwrap();
        let format_layer = |layer: &toml::Value| {
            let inputs: Vec<String> = layer["dependencies"].clone().try_into().unwrap();
            inputs.join(" ")
        };
        let layers = package["command"]
            .get("root_layers")
            .and_then(toml::Value::as_array);
        layers.into_iter().flatten().map(format_layer).collect()
    }

    /// Returns the name and the version of each pinned binary above the base of the package `name`.
    fn list_pinned_versions(&self, name: &str) -> String {
        let format_input = |input: &str| {
            let stem = input.strip_suffix("_archive")?;
            let text = self.read_file(&format!("debian/binaries/{stem}.toml"));
            Some(format!(
                "{}={}",
                stem.split('_').next()?,
                find_value(&text, "version")?
            ))
        };
        let inputs = self.list_layers(name).join(" ");
        Vec::from_iter(inputs.split(' ').filter_map(format_input)).join(" ")
    }

    fn write_patch(&self, source: &str) {
        let text = "--- a/marker\n+++ b/marker\n@@ -0,0 +1 @@\n+patched\n";
        self.write_file(format!("patches/{source}.patch"), text);
    }

    /// Imports as `follow` does, and checks that the result is a valid collection.
    fn follow_archive(&self, failed_names: &[&str], accepted_names: &[&str]) -> ImportReport {
        let convert_names = |names: &[&str]| names.iter().map(ToString::to_string).collect();
        self.follow_results(BuildResults {
            failed_names: convert_names(failed_names),
            accepted_names: convert_names(accepted_names),
            reproducible_names: convert_names(accepted_names),
            ..BuildResults::default()
        })
    }

    fn follow_results(&self, results: BuildResults) -> ImportReport {
        let selection = Selection {
            build_results: Some(results),
            ..Selection::default()
        };
        let report = self.import_selection(&selection).unwrap();
        self.load_collection();
        report
    }

    fn load_collection(&self) {
        let directory = self.directory.path();
        check_imports(&hearth_collection::list_recipe_files(directory).unwrap()).unwrap();
        let cache_directory = tempfile::tempdir().unwrap();
        let (selection, domain) = Default::default();
        CollectionDraft::load(directory, cache_directory.path(), &selection, domain).unwrap();
    }

    fn check_import(&self) -> anyhow::Result<()> {
        let files = ["debian/template.toml", "debian/packages/app.toml"];
        check_imports(&files.map(|file| self.directory.path().join(file)))
    }

    fn write_file(&self, path: impl AsRef<Path>, text: &str) {
        hearth_io::fs::write_atomic(&self.directory.path().join(path), text.as_bytes()).unwrap();
    }
}

#[test]
fn relations_follow_debian_policy() {
    for (build_depends, expected) in [
        (
            "a [!amd64], b [linux-any], c [any-i386 musl-linux-any]",
            "b",
        ),
        ("a [!i386 !hurd-any], b [i386] | c", "a c"),
        ("a <!nocheck>, b <stage1>, c <!nodoc cross> <!nodoc>", "a c"),
        ("a (>> 1) | b (>= 1~), missing | c:native", "b c"),
        ("a | b, b", "a b"),
        ("virtual", "b"),
        ("virtual (>= 2)", "c"),
        ("virtual, c", "c"),
        ("either, b", "b either"),
        ("either, breaks-a", "b breaks-a either"),
        ("either\nBuild-Conflicts: a", "b either"),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_binary("a", "Provides: virtual");
        fixture.add_binary("b", "Provides: virtual\nPriority: important");
        fixture.add_binary("c", "Provides: virtual (= 2)");
        fixture.add_binary("needs-a", "Depends: a");
        fixture.add_binary("either", "Depends: needs-a | b");
        fixture.add_binary("breaks-a", "Breaks: a (<< 2), b (<< 1), b:i386");
        fixture.add_source("app", build_depends);
        fixture.import_all();
        assert_eq!(
            fixture.list_inputs("app").join(" ").replace("_archive", ""),
            expected,
            "{build_depends}"
        );
    }
}

#[test]
fn unresolvable_source_is_reported_and_its_dependents_use_the_archive() {
    let mut fixture = Fixture::new();
    fixture.add_source("broken", "missing (>= 2)");
    fixture.add_source("app", "broken");
    assert_eq!(
        fixture.import_all().unresolved["broken"],
        "no binary satisfies missing (>= 2)"
    );
    assert_eq!(fixture.list_inputs("app"), ["broken_archive"]);
    for (name, expected) in [
        ("broken", "cannot import broken"),
        ("libxml", "its source is xml"),
        ("other", "no source named"),
    ] {
        let selection = Selection {
            sources: vec![name.into()],
            ..Selection::default()
        };
        let error = fixture
            .import_selection(&selection)
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn only_inputs_within_a_cycle_are_pinned() {
    let mut fixture = Fixture::new();
    fixture.add_source("xml", "");
    fixture.add_source("left", "right, xml");
    fixture.add_source("right", "left");
    fixture.add_source("app", "app, left");
    fixture.import_all();
    assert_eq!(
        fixture.list_inputs("left"),
        ["xml:libxml", "right_archive", "xml:xml"]
    );
    assert_eq!(fixture.list_inputs("right"), ["left_archive"]);
    assert_eq!(fixture.list_inputs("app"), ["app_archive", "left:left"]);
}

#[test]
fn common_dependencies_are_layers_whatever_is_imported() {
    let mut fixture = Fixture::new();
    let size = format!("Size: {MIN_DOWNLOAD_BYTES}");
    fixture.add_binary("runtime", &size);
    fixture.add_binary("compiler", &format!("Depends: runtime, xml\n{size}"));
    fixture.add_binary("rare", &format!("Depends: compiler\n{size}"));
    fixture.add_binary("small", "");
    fixture.add_binary("python3", "");
    fixture.add_binary("linker", &format!("Depends: runtime\n{size}"));
    fixture.add_source("xml", "");
    for index in 0..MIN_DEPENDENT_COUNT {
        fixture.add_source(&format!("other{index}"), "compiler, linker, runtime, small");
    }
    let compiler_layer = "compiler_archive xml:libxml runtime_archive xml:xml";
    let cases = [
        ("app", "rare", vec![compiler_layer, "rare_archive"]),
        ("plain", "compiler", vec![compiler_layer]),
        (
            "both",
            "linker, python3, rare",
            vec![
                "python3_archive",
                compiler_layer,
                "linker_archive",
                "rare_archive",
            ],
        ),
        (
            "script",
            "runtime, small",
            vec!["runtime_archive", "small_archive"],
        ),
        (
            "tool",
            "small, xml",
            vec!["xml:libxml small_archive xml:xml"],
        ),
    ];
    let mut selection = Selection::default();
    selection.sources.push("xml".into());
    for (name, build_depends, _) in &cases {
        fixture.add_source(name, build_depends);
        selection.sources.push((*name).into());
    }
    fixture.import_selection(&selection).unwrap();
    for (name, _, expected) in cases {
        assert_eq!(fixture.list_layers(name), expected);
    }
}

#[test]
fn dependents_are_selected_by_build_and_by_runtime_dependency() {
    let mut fixture = Fixture::new();
    for (name, build_depends) in [
        ("xml", ""),
        ("builds", "libxml"),
        ("runs", ""),
        ("indirect", "builds"),
    ] {
        fixture.add_source(name, build_depends);
    }
    fixture.add_binary("runs-bin", "Source: runs\nDepends: libxml");
    let selection = Selection {
        dependents_of: vec!["xml".into()],
        ..Selection::default()
    };
    fixture.import_selection(&selection).unwrap();
    let directory = RecipeDirectory::open(fixture.directory.path(), u64::MAX).unwrap();
    assert_eq!(directory.list_source_names(), ["builds", "runs", "xml"]);
}

#[test]
fn pre_dependencies_are_installed_in_earlier_stages() {
    let mut fixture = Fixture::new();
    fixture.add_binary("top", "Pre-Depends: middle");
    fixture.add_binary("middle", "Pre-Depends: bottom, dpkg\nDepends: library");
    fixture.add_binary("library", "");
    fixture.add_binary("bottom", "");
    fixture.add_source("app", "top");
    fixture.import_all();
    let script = fixture.read_package("app")["command"]["root_layers"][0]["script"].clone();
    assert!(
        script
            .as_str()
            .unwrap()
            .ends_with("packages 'bottom' 'library middle'"),
        "{script}"
    );
}

#[test]
fn binary_only_rebuild_keeps_its_version_until_a_patch_replaces_it() {
    let mut fixture = Fixture::new();
    fixture.add_source("app", "");
    fixture.add_binary("app", "Source: app (1)\nVersion: 1+b2\nDepends: libapp");
    fixture.add_binary("libapp", "Source: app (1)\nVersion: 1+b2");
    fixture.add_binary("app-doc", "Source: app\nArchitecture: all");
    fixture.import_all();
    let command = fixture.read_package("app")["command"].clone();
    assert_eq!(command["arguments"]["rebuild_version"], "1+b2".into());
    assert_eq!(command["arguments"]["build_types"], "all any".into());
    assert_eq!(
        command["sources"]["changelog"]["sha256"],
        compute_sha256(b"libapp").into()
    );

    let mut versions = BTreeSet::new();
    for (old_version, new_version) in [("1", "1+fix1"), ("1", "1+fix2"), ("0.9", "0.9+fix1")] {
        fixture.write_file("patches/app.patch", &format_patch(old_version, new_version));
        fixture.import_all();
        let package = fixture.read_package("app");
        assert!(versions.insert(package["version"].to_string()));
        let sources = &package["command"]["sources"];
        let arguments = &package["command"]["arguments"];
        assert_eq!(
            sources["versionless_patch"]["path"],
            "../../patches/app.patch".into()
        );
        assert_eq!(arguments["rebuild_version"], "1+b2".into());
    }
}

fn format_patch(old_version: &str, new_version: &str) -> String {
    format!(
        "--- a/debian/changelog\n+++ b/debian/changelog\t2024-01-01\n@@ -1 +1,3 @@\n\
         +app ({new_version}) unstable; urgency=low\n+\n app ({old_version}) unstable; urgency=low\n"
    )
}

#[test]
fn patch_that_would_be_left_out_is_an_error() {
    let valid = format_patch("1", "1+fix2");
    for (name, text, expected) in [
        ("libxml.patch", valid.clone(), "libxml.patch"),
        ("app.diff", valid.clone(), "app.diff"),
        ("app/fix.patch", valid.clone(), "patches: app"),
        ("app.patch", String::new(), "no hunk"),
        ("app.patch", valid.clone() + "Only in b: fix.c\n", "fix.c"),
        (
            "app.patch",
            valid.clone() + "Binary files a/x and b/x differ\n",
            "b/x",
        ),
        (
            "app.patch",
            valid.clone() + "File a/x is a regular file while file b/x is a directory\n",
            "b/x",
        ),
        (
            "app.patch",
            valid.clone() + "Symbolic links a/x and b/x differ\n",
            "b/x",
        ),
        (
            "app.patch",
            format!("Nur in b: fix.c.\ndiff -ru a/x b/x\n{valid}"),
            "fix.c",
        ),
        (
            "app.patch",
            format!("diff -ru a/x b/x\n{valid}Seulement dans b : fix.c\n"),
            "fix.c",
        ),
        ("app.patch", valid.clone() + "+line\n", "more lines"),
        ("app.patch", valid.replace("+1,3", "+1,4"), "malformed"),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_source("app", "");
        fixture.import_all();
        fixture.write_file(Path::new("patches").join(name), &text);
        for error in [
            fixture.import_selection(&Selection::default()).unwrap_err(),
            fixture.check_import().unwrap_err(),
        ] {
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}

#[test]
fn annotations_of_debdiff_are_no_omission() {
    let hunks = format_patch("1", "1+fix2");
    for annotation in ["only in patch2:\nunchanged:", "reverted:", "Index: x\n===="] {
        let text = format!("diff -u a/x b/x\n{hunks}{annotation}\n{hunks}");
        crate::patch::Patch::parse(text.as_bytes()).unwrap();
    }
}

#[test]
fn git_diff_needs_no_hunk() {
    for (headers, is_valid) in [
        ("old mode 100644\nnew mode 100755", true),
        ("new file mode 100644\nindex 0000000..e69de29", true),
        ("similarity index 100%\nrename from x\nrename to y", true),
        ("index 0000000..e69de29", false),
        (
            "new file mode 100644\nBinary files /dev/null and b/y differ",
            false,
        ),
    ] {
        let text = format!("diff --git a/x b/y\n{headers}\n");
        assert_eq!(
            crate::patch::Patch::parse(text.as_bytes()).is_ok(),
            is_valid,
            "{headers}"
        );
    }
}

#[test]
fn added_or_changed_patch_needs_an_import() {
    let mut fixture = Fixture::new();
    fixture.add_source("app", "");
    fixture.import_all();
    fixture.write_file("patches/README.md", "");
    for text in [
        format_patch("1", "1+fix2"),
        format_patch("1", "1+fix3").replace('\n', "\r\n"),
    ] {
        fixture.write_file("patches/app.patch", &text);
        let error = fixture.check_import().unwrap_err();
        assert!(
            format!("{error:#}").contains("since the last import"),
            "{error:#}"
        );
        fixture.import_all();
        fixture.check_import().unwrap();
    }
}

#[test]
fn highest_version_of_any_suite_is_imported_and_never_taken_back() {
    let mut fixture = Fixture::new();
    fixture.add_source("app", "");
    fixture.other_suites.push(SuiteIndex {
        name: "stable-security",
        priority: SuitePriority::Default,
        mirror_url: "http://security.invalid",
        sources: fixture.sources.replace("Version: 1", "Version: 1+deb13u1"),
        binaries: fixture.binaries.replace("Version: 1", "Version: 1+deb13u1"),
    });
    fixture.write_file("patches/app.patch", &format_patch("1", "1+fix1"));
    fixture.import_all();
    let package = fixture.read_package("app");
    assert!(
        package["version"]
            .as_str()
            .unwrap()
            .starts_with("1+deb13u1+patch.")
    );
    assert_eq!(
        package["command"]["sources"]["file0"]["url"],
        "http://security.invalid/pool/app_1~rc.dsc".into()
    );
    fixture.other_suites.clear();
    let error = fixture.import_selection(&Selection::default()).unwrap_err();
    assert!(
        format!("{error:#}").contains("has version 1+deb13u1"),
        "{error:#}"
    );
    assert_eq!(fixture.read_package("app"), package);
}

#[test]
fn dates_have_the_forms_that_apt_accepts() {
    for text in [
        "Mon, 05 Jan 2026 10:00:00 UTC",
        "Mon,  5 Jan 2026 10:00:00 GMT",
        "tue, 5 jan 2026 10:00:00 Z",
        "Mon, 05 Jan 2026 10:00:00 -0000",
        "Mon, 05 Jan 2026 10:00:00 +0000",
        "Monday, 05-Jan-26 10:00:00 GMT",
        "Mon Jan  5 10:00:00 2026",
    ] {
        assert_eq!(parse_date(text).unwrap(), 1_767_607_200, "{text}");
    }
    for text in [
        "",
        "Mon, 05 Jan 2026 10:00:00 +0100",
        "Mon, 32 Jan 2026 10:00:00 UTC",
    ] {
        assert!(parse_date(text).is_err(), "{text}");
    }
}

#[test]
fn rerun_changes_only_what_the_archive_changed() {
    let mut fixture = Fixture::new();
    fixture.add_binary("tool", "");
    for (name, build_depends) in [("kept", ""), ("updated", ""), ("dropped", "tool")] {
        fixture.add_source(name, build_depends);
    }
    fixture.import_all();
    let count_changes = |fixture: &Fixture| {
        let report = fixture.import_selection(&Selection::default()).unwrap();
        (report.written_file_count, report.removed_file_count)
    };
    fixture.release_seconds += 1;
    assert_eq!(count_changes(&fixture), (0, 0));
    fixture.sources = fixture
        .sources
        .replace("updated_1", "updated_2")
        .replace("dropped", "renamed");
    fs_err::remove_file(
        fixture
            .directory
            .path()
            .join("debian/packages/dropped.toml"),
    )
    .unwrap();
    assert_eq!(count_changes(&fixture), (1, 1));
    let get_epoch = |name| {
        fixture.read_package(name)["command"]["seal"]["epoch"]
            .as_integer()
            .unwrap()
    };
    assert_eq!(get_epoch("updated"), get_epoch("kept") + 1);
}

#[test]
fn rerun_fails_instead_of_deleting_a_source() {
    for (old_text, new_text, expected) in [
        ("Version: 1", "Version: 2", "no amd64 binary"),
        ("Build-Depends: ", "Build-Depends: missing", "satisfies"),
        ("Package: app", "Package: renamed", "no suite has"),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_source("app", "");
        fixture.add_source("other", "");
        fixture.import_all();
        let package = fixture.read_package("app");
        fixture.sources = fixture.sources.replacen(old_text, new_text, 1);
        let error = format!(
            "{:#}",
            fixture.import_selection(&Selection::default()).unwrap_err()
        );
        assert!(
            error.contains("cannot update app") && error.contains(expected),
            "{error}"
        );
        assert_eq!(fixture.read_package("app"), package);
    }
}

#[test]
fn empty_recipe_is_an_error_until_the_next_import() {
    let mut fixture = Fixture::new();
    fixture.add_source("app", "");
    fixture.import_all();
    fixture.write_file("debian/packages/app.toml", "");
    let error = fixture.check_import().unwrap_err();
    assert!(
        format!("{error:#}").contains("app.toml is empty"),
        "{error:#}"
    );
    fixture.import_selection(&Selection::default()).unwrap();
    fixture.check_import().unwrap();
}

#[test]
fn rerun_refuses_an_older_archive_and_keeps_a_foreign_file() {
    let mut fixture = Fixture::new();
    fixture.add_source("app", "");
    fixture.import_all();
    let get_error = |fixture: &Fixture| {
        fixture
            .import_selection(&Selection::default())
            .unwrap_err()
            .to_string()
    };
    fixture.release_seconds -= 1;
    assert!(get_error(&fixture).contains("InRelease is older"));
    fixture.release_seconds += 1;
    fixture.write_file("debian/packages/own.toml", "[[package]]");
    assert!(get_error(&fixture).contains("own.toml is not a generated recipe"));
}

#[test]
fn name_that_is_a_path_or_shell_syntax_is_refused() {
    for name in ["../app", "a'b", "a_archive"] {
        let mut fixture = Fixture::new();
        fixture.add_source(name, "");
        let error = fixture.import_selection(&Selection::default()).unwrap_err();
        assert!(
            format!("{error:#}").contains("invalid package name"),
            "{error:#}"
        );
    }
}

#[test]
fn release_must_be_for_the_suite_and_unexpired() {
    let text = "Suite: stable\nCodename: trixie\nDate: Thu, 01 Jan 1970 00:00:10 UTC\nValid-Until: Thu, 01 Jan 1970 00:00:20 UTC\nSHA256:\n 00 1 main/source/Sources.xz\n";
    let parse_release = |suite, seconds| Suite::parse(text, "", suite, seconds);
    assert_eq!(parse_release("trixie", 20).unwrap().unix_seconds, 10);
    assert!(
        parse_release("sid", 20)
            .unwrap_err()
            .to_string()
            .contains("not for the suite")
    );
    assert!(
        parse_release("stable", 21)
            .unwrap_err()
            .to_string()
            .contains("expired")
    );
}

#[test]
fn one_good_signature_suffices_unless_another_is_bad() {
    for (keywords, expected) in [
        ("GOODSIG ERRSIG NO_PUBKEY", true),
        ("ERRSIG NO_PUBKEY", false),
        ("EXPKEYSIG VALIDSIG", false),
        ("GOODSIG BADSIG", false),
        ("PLAINTEXT GOODSIG PLAINTEXT", false),
    ] {
        let status = String::from_iter(
            keywords
                .split(' ')
                .map(|keyword| format!("[GNUPG:] {keyword} 00 GOODSIG\n")),
        );
        assert_eq!(has_good_signature(&status), expected, "{keywords}");
    }
}

#[test]
fn apt_method_answers_each_invalid_request_and_continues() {
    let uris = [
        "hearth:relative/stable/Release",
        "hearth:/home/stable/InRelease",
        "hearth:/home/stable/1_app.deb",
    ];
    let requests =
        uris.map(|uri| format!("600 URI Acquire\nURI: {uri}\nFilename: /nonexistent/file\n\n"));
    let input = format!(
        "601 Configuration\nConfig-Item: A=b\n\n{}",
        requests.concat()
    );
    let mut output = Vec::new();
    // The worker exits without an answer.
    serve_apt_method(input.as_bytes(), &mut output, |_| {
        std::process::Command::new("true")
    })
    .unwrap();
    let output = String::from_utf8(output).unwrap();
    let messages = Vec::from_iter(output.split_terminator("\n\n"));
    assert_eq!(messages.len(), 1 + uris.len(), "{output}");
    for (message, uri) in messages[1..].iter().zip(uris) {
        assert!(
            message.starts_with(&format!("400 URI Failure\nURI: {uri}\nMessage: ")),
            "{message}"
        );
    }
}
