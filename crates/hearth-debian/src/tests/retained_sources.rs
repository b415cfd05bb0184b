//! Sources that the archive has removed, or has only partly built.

use super::fallbacks::{change_patch, create_patched_fixture, create_yank};
use super::rebuild_policies::{create_fixture, list_versions, update_stanzas, upload_source};
use super::*;
use crate::{Fallbacks, RebuildPolicy};

fn remove_source(fixture: &mut Fixture, name: &str) {
    let heading = format!("Package: {name}\n");
    for text in [&mut fixture.sources, &mut fixture.binaries] {
        let stanzas = text.split_inclusive("\n\n");
        *text = stanzas.filter(|text| !text.starts_with(&heading)).collect();
    }
}

fn get_template(fixture: &Fixture, name: &str) -> toml::Value {
    fixture.find_package(name).unwrap()["command"]["template"].clone()
}

/// Returns the package that supplies the only input of `name`.
fn get_input_package(fixture: &Fixture, name: &str) -> String {
    let layers = fixture.list_layers(name);
    layers[0].split_once(':').unwrap().0.to_owned()
}

#[test]
fn removed_source_follows_its_patch() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    let unpatched_package = fixture.read_package("app");
    fixture.write_patch("app");
    fixture.import_all();
    let patched_package = fixture.read_package("app");
    remove_source(&mut fixture, "app");
    assert!(
        fixture
            .follow_archive(&[], &[])
            .outdated
            .contains_key("app")
    );
    assert_eq!(fixture.read_package("app"), patched_package);
    fs_err::remove_file(fixture.directory.path().join("patches/app.patch")).unwrap();
    fixture.follow_archive(&[], &[]);
    assert_eq!(fixture.read_package("app"), unpatched_package);
    fixture.write_patch("app");
    fixture.follow_archive(&[], &[]);
    assert_eq!(fixture.read_package("app"), patched_package);
}

#[test]
fn removed_source_keeps_the_build_of_a_patched_input_with_its_root() {
    for removes_patch in [false, true] {
        let mut fixture = create_fixture(RebuildPolicy::Changed);
        fixture.write_patch("library");
        fixture.import_all();
        let old_version = fixture.read_package("library")["version"].clone();
        remove_source(&mut fixture, "app");
        upload_source(&mut fixture, "dpkg");
        fixture.follow_archive(&[], &[]);
        assert_eq!(fixture.list_layers("app"), ["library:library"]);
        if removes_patch {
            fs_err::remove_file(fixture.directory.path().join("patches/library.patch")).unwrap();
        } else {
            upload_source(&mut fixture, "library");
        }
        fixture.follow_archive(&[], &[]);
        let name = get_input_package(&fixture, "app");
        let package = fixture.find_package(&name).unwrap();
        assert_eq!(package["version"], old_version);
        let suite = fixture.find_package(&format!("{name}_promotion_check"));
        assert_eq!(suite.expect("a test suite")["version"], old_version);
        fixture.load_collection();
        assert_eq!(package["command"]["root"], "debian_bootstrap_stage1".into());
        assert_eq!(get_template(&fixture, &name), get_template(&fixture, "app"));
        assert_ne!(
            get_template(&fixture, &name),
            get_template(&fixture, "library")
        );
        assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
        fixture.add_source("app", "library");
        upload_source(&mut fixture, "app");
        fixture.follow_archive(&[], &[]);
        assert!(
            fixture
                .read_generated_files()
                .values()
                .all(|text| !text.contains(&name))
        );
    }
}

#[test]
fn half_built_patched_source_supplies_the_recipes_that_are_kept() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    fixture.write_patch("library");
    fixture.import_all();
    update_stanzas(&mut fixture.sources, &["Package: library".to_owned()]);
    assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
    upload_source(&mut fixture, "app");
    assert_eq!(fixture.follow_archive(&[], &[]).updated_source_count, 1);
    assert_eq!(fixture.list_pinned_versions("app"), "library=1");
    let description = fixture.read_package("app")["description"].to_string();
    assert!(
        description.contains("fallback for library"),
        "{description}"
    );
    upload_source(&mut fixture, "library");
    fixture.follow_archive(&[], &[]);
    assert_eq!(fixture.list_layers("app"), ["library:library"]);
}

#[test]
fn follow_keeps_a_source_whose_update_the_archive_has_withdrawn() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    let old_indexes = (fixture.sources.clone(), fixture.binaries.clone());
    upload_source(&mut fixture, "library");
    fixture.import_all();
    (fixture.sources, fixture.binaries) = old_indexes;
    upload_source(&mut fixture, "app");
    assert!(fixture.import_sources(&[]).is_err());
    let selection = Selection {
        is_repeated: true,
        build_results: Some(BuildResults::default()),
        ..Selection::default()
    };
    let report = fixture.import_selection(&selection).unwrap();
    assert_eq!(Vec::from_iter(report.outdated.keys()), ["library"]);
    for name in ["app", "library"] {
        assert_eq!(fixture.read_package(name)["version"], "2".into());
    }
}

#[test]
fn follow_keeps_a_removed_source_under_the_transitive_policy() {
    let mut fixture = create_fixture(RebuildPolicy::Transitive);
    remove_source(&mut fixture, "app");
    for name in ["dpkg", "library"] {
        upload_source(&mut fixture, name);
    }
    assert!(fixture.import_sources(&[]).is_err());
    fixture.follow_archive(&[], &[]);
    let name = get_input_package(&fixture, "app");
    assert_eq!(fixture.find_package(&name).unwrap()["version"], "1".into());
    let template = get_template(&fixture, &name);
    assert_eq!(template, get_template(&fixture, "app"));
    assert_ne!(template, get_template(&fixture, "library"));
    assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
}

#[test]
fn removed_source_with_many_inputs_has_room_for_their_frozen_names() {
    // The first counts need no groups of inputs, and the last ones do.
    for input_count in (600..=1200).step_by(100) {
        let mut fixture = create_fixture(RebuildPolicy::Transitive);
        let names = Vec::from_iter((0..input_count).map(|index| format!("library-{index:016}")));
        for (index, binaries) in names.chunks(100).enumerate() {
            fixture.add_source(&format!("part{index}"), "");
            for name in binaries {
                fixture.add_binary(name, &format!("Source: part{index}"));
            }
        }
        fixture.add_source("large", &names.join(", "));
        fixture.import_all();
        remove_source(&mut fixture, "large");
        fixture.follow_archive(&[], &[]);
        let text = fixture.read_file("debian/packages/large.toml");
        assert_eq!(text.matches("_frozen:library-").count(), input_count);
    }
}

#[test]
fn removed_source_that_the_channel_lacks_has_no_recipe_until_it_returns() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    fixture.write_patch("app");
    fixture.import_all();
    let selection = Selection {
        released_versions: Some(list_versions(&fixture.read_generated_files())),
        ..Selection::default()
    };
    upload_source(&mut fixture, "app");
    fixture.import_all();
    for name in ["app", "indirect"] {
        remove_source(&mut fixture, name);
    }
    fixture.import_selection(&selection).unwrap();
    assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
    let list_unavailable_sources = |fixture: &Fixture| {
        Fallbacks::read(fixture.directory.path())
            .unwrap()
            .unavailable_sources
    };
    assert_eq!(Vec::from_iter(list_unavailable_sources(&fixture)), ["app"]);
    assert!(
        !fixture
            .read_file("debian/packages/app.toml")
            .contains("[[package]]")
    );
    fixture.add_source("app", "library");
    fixture.follow_archive(&[], &[]);
    assert!(list_unavailable_sources(&fixture).is_empty());
    assert_eq!(fixture.list_pinned_versions("app"), "library=1");
}

#[test]
fn follow_takes_a_lower_pin_only_with_the_suites_of_the_last_import() {
    for drops_suite in [false, true] {
        let mut fixture = create_fixture(RebuildPolicy::Changed);
        let mut suite = fixture.list_suites().remove(0);
        suite.name = "stable-security";
        update_stanzas(&mut suite.binaries, &["Package: dpkg".to_owned()]);
        fixture.other_suites.push(suite);
        let selection = Selection {
            build_results: Some(BuildResults::default()),
            refreshed_sources: RecipeDirectory::open(
                fixture.directory.path(),
                fixture.release_seconds,
            )
            .unwrap()
            .list_source_names(),
            ..Selection::default()
        };
        fixture.import_selection(&selection).unwrap();
        fixture.other_suites[0].binaries.clear();
        if drops_suite {
            fixture.other_suites.clear();
        }
        assert_eq!(fixture.import_selection(&selection).is_err(), drops_suite);
    }
}

/// Returns a fixture whose channel has version 2 of `app`, and whose archive has lost version 3.
fn create_emptied_fixture() -> Fixture {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    upload_source(&mut fixture, "app");
    fixture.import_all();
    let selection = Selection {
        released_versions: Some(list_versions(&fixture.read_generated_files())),
        ..Selection::default()
    };
    for text in [&mut fixture.sources, &mut fixture.binaries] {
        *text = text.replace("Version: 2\n", "Version: 3\n");
    }
    fixture.import_all();
    remove_source(&mut fixture, "app");
    fixture.import_selection(&selection).unwrap();
    fixture
}

#[test]
fn emptied_recipe_returns_only_with_the_channels_version() {
    let mut fixture = create_emptied_fixture();
    fixture.add_source("app", "library");
    for _ in 0..2 {
        assert!(
            fixture
                .follow_archive(&[], &[])
                .outdated
                .contains_key("app")
        );
    }
    upload_source(&mut fixture, "app");
    fixture.follow_archive(&[], &[]);
    assert_eq!(fixture.read_package("app")["version"], "2".into());
}

#[test]
fn patch_of_an_emptied_recipe_is_reported() {
    let fixture = create_emptied_fixture();
    fixture.write_patch("app");
    fixture.check_import().unwrap_err();
    assert_eq!(fixture.follow_archive(&[], &[]).unapplied_changes.len(), 1);
    let error = fixture.import_sources(&[]).unwrap_err().to_string();
    assert!(error.contains("patches/app.patch"), "{error}");
    fs_err::remove_file(fixture.directory.path().join("patches/app.patch")).unwrap();
    fixture.import_all();
}

#[test]
fn changed_override_of_a_removed_source_is_reported() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    fixture.write_file("overrides.toml", "app.cpu_count = 2");
    fixture.import_all();
    remove_source(&mut fixture, "app");
    for (text, expected_count) in [
        ("app.cpu_count = 2\nxml.cpu_count = 3", 0),
        ("app.cpu_count = 3", 1),
        ("", 1),
        (
            "app = { cpu_count = 2, check = true, use_archive = true }",
            0,
        ),
    ] {
        fixture.write_file("overrides.toml", text);
        let report = fixture.follow_archive(&[], &[]);
        assert_eq!(report.unapplied_changes.len(), expected_count, "{text}");
        assert_eq!(
            fixture.import_sources(&[]).is_ok(),
            expected_count == 0,
            "{text}"
        );
    }
}

#[test]
fn kept_recipe_gets_the_urls_of_the_current_mirror() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    fixture.write_patch("library");
    fixture.import_all();
    remove_source(&mut fixture, "app");
    fixture.import_all();
    let mut expected_files = fixture.read_generated_files();
    let mut suite = fixture.list_suites().remove(0);
    suite.mirror_url = "http://other.invalid";
    fixture.other_suites.push(suite);
    fixture.sources.clear();
    fixture.binaries.clear();
    fixture.import_all();
    for (path, text) in &mut expected_files {
        if !path.ends_with("app.toml") {
            *text = text.replace("mirror.invalid", "other.invalid");
        }
    }
    expected_files.retain(|path, _| !path.ends_with("template.toml"));
    let mut files = fixture.read_generated_files();
    files.retain(|path, _| !path.ends_with("template.toml"));
    assert_eq!(files, expected_files);
}

/// Removes the lines with `key` from the generated file `path`, which an earlier importer has not written.
fn remove_comment(fixture: &Fixture, path: &str, key: &str) {
    let text = fixture.read_file(path);
    let lines = text.split_inclusive('\n');
    fixture.write_file(
        path,
        &String::from_iter(lines.filter(|line| !line.starts_with(key))),
    );
}

#[test]
fn new_patch_of_a_retained_source_must_keep_the_archives_versions() {
    for is_recorded in [true, false] {
        let mut fixture = create_fixture(RebuildPolicy::Changed);
        fixture.add_binary("app-epoch", "Source: app (1)\nVersion: 2:1");
        fixture.add_binary("app-own", "Source: app (1)\nVersion: 7");
        fixture.import_all();
        update_stanzas(&mut fixture.sources, &["Package: app".to_owned()]);
        if is_recorded {
            remove_source(&mut fixture, "app");
        } else {
            remove_comment(&fixture, "debian/packages/app.toml", "# binary_versions");
        }
        fixture.write_patch("app");
        assert!(
            fixture
                .follow_archive(&[], &[])
                .outdated
                .contains_key("app")
        );
        let package = fixture.read_package("app");
        let path = package["command"]["sources"]["versions"]["path"].as_str();
        let text = fixture.read_file(&format!("debian/packages/{}", path.unwrap()));
        assert_eq!(text, "app 1\napp-epoch 2:1\n");
    }
}

#[test]
fn yanked_patch_of_a_retained_source_supplies_no_root() {
    for (failed_names, yanked_word, expected) in [
        (&[][..], "first", "library:library"),
        (&[], "second", "_archive"),
        (&["library"], "first", "_archive"),
        (&["library"], "second", "library_previous:library"),
    ] {
        let mut fixture = create_patched_fixture();
        fixture.follow_archive(failed_names, &[]);
        let yank = create_yank(change_patch(&fixture, yanked_word));
        change_patch(&fixture, "second");
        update_stanzas(&mut fixture.sources, &["Package: library".to_owned()]);
        fixture.follow_results(BuildResults {
            patch_yanks: Some(vec![yank]),
            ..BuildResults::default()
        });
        assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
        let layers = fixture.list_layers("app");
        assert!(layers[0].ends_with(expected), "{yanked_word}: {layers:?}");
    }
}

#[test]
fn unrecorded_overrides_are_compared_with_the_retained_recipe() {
    let texts = [
        "",
        "app.cpu_count = 2",
        "app.cpu_count = 3",
        "app.profile = 'isolated'",
        "app.build_options = []",
        "app.build_options = ['nocheck', 'a\"b']",
        "app.resources = { memory = '8 GiB', disk = '20 GiB' }",
    ];
    let pairs = texts.iter().flat_map(|old| texts.map(|new| (*old, new)));
    let extra_text = "app.extra_dependencies = ['fakeroot', 'missing | wrapper']";
    for (old_text, new_text) in pairs.chain([("", extra_text), (extra_text, extra_text)]) {
        let mut fixture = create_fixture(RebuildPolicy::Changed);
        fixture.write_file("overrides.toml", old_text);
        fixture.import_all();
        remove_source(&mut fixture, "app");
        remove_comment(&fixture, "debian/template.toml", "# applied_overrides");
        fixture.write_file("overrides.toml", &format!("{new_text}\nxml.cpu_count = 3"));
        let change_count = fixture.follow_archive(&[], &[]).unapplied_changes.len();
        assert_eq!(
            change_count,
            usize::from(old_text != new_text),
            "{old_text} to {new_text}"
        );
        fixture.write_file("overrides.toml", old_text);
        fixture.import_all();
    }
}

#[test]
fn follow_refuses_an_existing_lower_pin_if_no_suites_are_recorded() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    let old_indexes = (fixture.sources.clone(), fixture.binaries.clone());
    update_stanzas(&mut fixture.binaries, &["Package: dpkg".to_owned()]);
    let selection = Selection {
        build_results: Some(BuildResults::default()),
        refreshed_sources: vec!["app".to_owned()],
        ..Selection::default()
    };
    fixture.import_selection(&selection).unwrap();
    (fixture.sources, fixture.binaries) = old_indexes;
    fs_err::remove_file(fixture.directory.path().join("debian/suites.txt")).unwrap();
    let error = format!("{:#}", fixture.import_selection(&selection).unwrap_err());
    assert!(error.contains("has version 2"), "{error}");
}

#[test]
fn changed_patch_of_a_removed_source_keeps_the_versions_of_its_recipe() {
    let mut fixture = create_patched_fixture();
    let read_versions = |fixture: &Fixture| {
        fixture.read_package("library")["command"]["sources"]["versions"].clone()
    };
    let expected = read_versions(&fixture);
    remove_comment(
        &fixture,
        "debian/packages/library.toml",
        "# binary_versions",
    );
    remove_source(&mut fixture, "library");
    change_patch(&fixture, "third");
    fixture.follow_archive(&[], &[]);
    assert_eq!(read_versions(&fixture), expected);
}
