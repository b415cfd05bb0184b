//! Which recipes an update of the archive changes.

use std::collections::HashMap;

use super::*;
use crate::RebuildPolicy;
use crate::recipe::list_references;

pub(super) fn create_fixture(policy: RebuildPolicy) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_source("library", "");
    fixture.add_source("xml", "");
    fixture.add_source("app", "library");
    fixture.add_source("wrapper", "");
    fixture.add_binary("wrapper-dev", "Source: wrapper\nDepends: library");
    for (name, field) in [
        ("indirect", "Homepage"),
        ("built", "Built-Using"),
        ("static", "Static-Built-Using"),
    ] {
        fixture.add_source(name, "wrapper-dev");
        let fields = format!("Source: {name}\n{field}: other (= 1), library (= 1)");
        fixture.add_binary(&format!("{name}-bin"), &fields);
    }
    let selection = Selection {
        includes_all: true,
        rebuild_policy: Some(policy),
        ..Selection::default()
    };
    fixture.import_selection(&selection).unwrap();
    fixture
}

/// Gives version 2 to each stanza that has one of `lines`.
pub(super) fn update_stanzas(text: &mut String, lines: &[String]) {
    let update_stanza = |stanza: &str| {
        if stanza
            .lines()
            .any(|line| lines.iter().any(|other| other == line))
        {
            let stanza = stanza.replace("Version: 1\n", "Version: 2\n");
            match stanza.split_once("SHA256: ") {
                Some((fields, _)) => {
                    format!("{fields}SHA256: {}\n\n", compute_sha256(fields.as_bytes()))
                }
                None => stanza,
            }
        } else {
            stanza.to_owned()
        }
    };
    *text = text.split_inclusive("\n\n").map(update_stanza).collect();
}

/// Returns the version of the first package in each of `files`, by its name.
pub(super) fn list_versions(files: &BTreeMap<PathBuf, String>) -> HashMap<String, String> {
    let find_version = |text: &String| {
        let version = find_value(text, "version").unwrap_or_default();
        Some((find_value(text, "name")?.to_owned(), version.to_owned()))
    };
    files.values().filter_map(find_version).collect()
}

pub(super) fn upload_source(fixture: &mut Fixture, name: &str) {
    let lines = [format!("Package: {name}"), format!("Source: {name}")];
    update_stanzas(&mut fixture.sources, &lines);
    update_stanzas(&mut fixture.binaries, &lines);
    fixture.release_seconds += 1;
}

/// Imports, and returns the sources whose file changed. It checks that no other file has changed,
/// and that the generated files are exactly those that the sources refer to.
fn list_changed_sources(fixture: &Fixture, selection: &Selection) -> String {
    let old_files = fixture.read_generated_files();
    fixture.import_selection(selection).unwrap();
    let files = fixture.read_generated_files();
    let references = BTreeSet::from_iter(files.values().flat_map(|text| list_references(text)));
    let mut changed_sources = Vec::new();
    let mut definitions = BTreeSet::new();
    for (path, text) in &files {
        let stem = path.file_stem().unwrap().to_str().unwrap();
        let old_text = old_files.get(path);
        if path.parent().unwrap().ends_with("packages") {
            changed_sources.extend((old_text != Some(text)).then_some(stem));
        } else if stem != "template" {
            assert!(old_text.is_none_or(|old_text| old_text == text), "{stem}");
            definitions.insert(find_value(text, "name").unwrap_or(stem));
        }
    }
    let data_directory = fixture.directory.path().join("debian/sources");
    let is_shared = |name: &&str| {
        !name.contains(':')
            && !name.starts_with("debian_bootstrap")
            && !data_directory.join(name).exists()
    };
    assert_eq!(
        definitions,
        references.into_iter().filter(is_shared).collect()
    );
    assert!(
        fixture
            .read_file("debian/template.toml")
            .contains("sources/bootstrap-1")
    );
    changed_sources.join(" ")
}

#[test]
fn upload_changes_only_the_sources_that_the_policy_names() {
    for (policy, source, expected) in [
        (RebuildPolicy::Changed, "library", "built library static"),
        (RebuildPolicy::Changed, "xml", "xml"),
        (RebuildPolicy::Changed, "dpkg", ""),
        (RebuildPolicy::Direct, "library", "app built library static"),
        (
            RebuildPolicy::Direct,
            "wrapper",
            "built indirect static wrapper",
        ),
    ] {
        let mut fixture = create_fixture(policy);
        upload_source(&mut fixture, source);
        assert_eq!(
            list_changed_sources(&fixture, &Selection::default()),
            expected,
            "{source}"
        );
        assert_eq!(fixture.import_all().written_file_count, 0);
    }
}

#[test]
fn kept_source_has_its_old_root_until_it_is_refreshed() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    upload_source(&mut fixture, "library");
    fixture.import_all();
    assert_eq!(fixture.list_pinned_versions("app"), "library=1");
    assert_eq!(
        fixture.list_pinned_versions("static"),
        "library=2 wrapper-dev=1"
    );
    let selection = Selection {
        refreshed_sources: vec!["app".to_owned(), "indirect".to_owned()],
        ..Selection::default()
    };
    assert_eq!(list_changed_sources(&fixture, &selection), "app indirect");
    assert_eq!(fixture.list_pinned_versions("app"), "library=2");
}

#[test]
fn patch_and_override_change_a_kept_source() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    let dependents = "app built indirect library static";
    fixture.write_patch("library");
    assert_eq!(
        list_changed_sources(&fixture, &Selection::default()),
        dependents
    );
    assert_eq!(fixture.list_layers("app"), ["library:library"]);
    upload_source(&mut fixture, "library");
    assert_eq!(
        list_changed_sources(&fixture, &Selection::default()),
        dependents
    );
    fixture.write_file("overrides.toml", "[wrapper]\ncpu_count = 1");
    assert_eq!(
        list_changed_sources(&fixture, &Selection::default()),
        "wrapper"
    );
    fixture.write_patch("xml");
    fixture.import_all();
    assert_eq!(fixture.list_layers("wrapper"), ["xml_stage1:libxml"]);
}

#[test]
fn half_built_or_removed_source_keeps_its_recipe() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    update_stanzas(&mut fixture.sources, &["Package: library".to_owned()]);
    fixture.sources = fixture.sources.replace("Package: app", "Package: renamed");
    upload_source(&mut fixture, "xml");
    assert_eq!(list_changed_sources(&fixture, &Selection::default()), "xml");
    let report = fixture.import_sources(&["library"]).unwrap();
    assert_eq!(Vec::from_iter(report.outdated.keys()), ["app", "library"]);
}

#[test]
fn return_to_the_transitive_policy_leaves_no_old_file() {
    let [mut fixture, mut expected] =
        [RebuildPolicy::Changed, RebuildPolicy::Transitive].map(create_fixture);
    let selection = Selection {
        rebuild_policy: Some(RebuildPolicy::Transitive),
        ..Selection::default()
    };
    let [files, expected_files] = [&mut fixture, &mut expected].map(|fixture| {
        update_stanzas(&mut fixture.binaries, &["Package: dpkg".to_owned()]);
        fixture.import_all();
        fixture.import_selection(&selection).unwrap();
        Vec::from_iter(fixture.read_generated_files().into_values())
    });
    assert_eq!(files, expected_files);
}

#[test]
fn new_recipe_of_a_patched_input_gives_its_dependents_a_current_root() {
    for is_refreshed in [false, true] {
        let mut fixture = create_fixture(RebuildPolicy::Changed);
        fixture.add_source("outer", "app");
        fixture.write_patch("library");
        fixture.write_patch("app");
        fixture.import_all();
        upload_source(&mut fixture, "dpkg");
        let mut selection = Selection::default();
        assert_eq!(list_changed_sources(&fixture, &selection), "");
        if is_refreshed {
            selection.refreshed_sources.push("library".to_owned());
        } else {
            let text = fixture.read_file("patches/library.patch");
            fixture.write_file("patches/library.patch", &text.replace("patched", "edited"));
        }
        assert_eq!(
            list_changed_sources(&fixture, &selection),
            "app built indirect library outer static"
        );
        let get_template = |name| fixture.read_package(name)["command"]["template"].clone();
        assert_eq!(get_template("outer"), get_template("library"));
        assert_eq!(fixture.import_all().written_file_count, 0);
    }
}

#[test]
fn selection_may_name_an_imported_source_that_the_archive_has_removed() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    for text in [&mut fixture.sources, &mut fixture.binaries] {
        *text = text.replace("Package: wrapper", "Package: renamed");
    }
    upload_source(&mut fixture, "xml");
    let mut selection = Selection {
        sources: vec!["wrapper".to_owned()],
        dependents_of: vec!["wrapper".to_owned(), "wrapper-dev".to_owned()],
        ..Selection::default()
    };
    assert_eq!(list_changed_sources(&fixture, &selection), "xml");
    selection.dependents_of.push("unknown".to_owned());
    assert!(fixture.import_selection(&selection).is_err());
    selection.is_repeated = true;
    assert_eq!(list_changed_sources(&fixture, &selection), "");
}

#[test]
fn source_gets_a_current_root_if_neither_archive_nor_channel_has_a_pinned_binary() {
    for (source, expected) in [
        ("wrapper", "built indirect static wrapper"),
        ("dpkg", "app built indirect library static wrapper xml"),
    ] {
        let mut fixture = create_fixture(RebuildPolicy::Changed);
        let files = fixture.read_generated_files();
        let mut released_versions = list_versions(&files);
        upload_source(&mut fixture, "library");
        fixture.import_all();
        released_versions.retain(|name, _| !name.starts_with(source));
        upload_source(&mut fixture, source);
        let selection = Selection {
            released_versions: Some(released_versions),
            ..Selection::default()
        };
        assert_eq!(list_changed_sources(&fixture, &selection), expected);
        assert_eq!(list_changed_sources(&fixture, &selection), "");
    }
}
