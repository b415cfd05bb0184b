//! The inputs of the dependents of a failed build.

use hearth_core::Advisory;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::rebuild_policies::{create_fixture, upload_source};
use super::*;
use crate::patch::Patch;
use crate::{Fallbacks, RebuildPolicy};

#[test]
fn dependents_use_the_archive_until_the_failed_source_is_accepted() {
    let mut fixture = create_fixture(RebuildPolicy::Transitive);
    let library = fixture.read_package("library");
    let report = fixture.follow_archive(&["library"], &[]);
    assert_eq!(Vec::from_iter(report.failed_names), ["library"]);
    assert_eq!(fixture.read_package("library"), library);
    assert_eq!(
        fixture.list_layers("indirect"),
        ["library_archive wrapper:wrapper-dev"]
    );
    let description = fixture.read_package("app")["description"].to_string();
    assert!(
        description.contains("fallback for library"),
        "{description}"
    );
    upload_source(&mut fixture, "library");
    fixture.follow_archive(&[], &[]);
    assert_eq!(fixture.list_layers("app"), ["library_archive"]);
    assert!(
        fixture
            .follow_archive(&[], &["library"])
            .failed_names
            .is_empty()
    );
    assert_eq!(fixture.list_layers("app"), ["library:library"]);
}

#[test]
fn failure_changes_no_other_member_of_its_cycle() {
    let mut fixture = Fixture::new();
    for (name, dependency) in [("a", "b"), ("b", "c"), ("c", "a"), ("app", "a")] {
        fixture.add_source(name, dependency);
    }
    fixture.import_all();
    assert_eq!(fixture.follow_archive(&["a"], &[]).updated_source_count, 1);
}

#[test]
fn dependents_keep_the_last_accepted_patch() {
    for policy in [RebuildPolicy::Changed, RebuildPolicy::Transitive] {
        let fixture = create_fixture(policy);
        fixture.write_patch("library");
        fixture.follow_archive(&[], &[]);
        let accepted_version = fixture.read_package("library")["version"].clone();
        let accepted_patch = fixture.read_file("patches/library.patch");
        for word in ["second", "third"] {
            fixture.write_file(
                "patches/library.patch",
                &accepted_patch.replace("patched", word),
            );
            fixture.follow_archive(&[], &[]);
            fixture.follow_archive(&["library"], &[]);
            assert_eq!(fixture.list_layers("app"), ["library_previous:library"]);
            let package = fixture.find_package("library_previous").unwrap();
            assert_eq!(package["version"], accepted_version);
            let path = package["command"]["sources"]["versionless_patch"]["path"].as_str();
            let path = format!("debian/private/{}", path.unwrap());
            assert_eq!(fixture.read_file(&path), accepted_patch);
            let suite = fixture.find_package("library_previous_promotion_check");
            assert_eq!(
                suite.expect("the previous patch has a test suite")["command"]["sources"],
                package["command"]["sources"]
            );
        }
        fixture.follow_archive(&["library_previous"], &[]);
        assert_eq!(fixture.list_pinned_versions("app"), "library=1");
        assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
        fixture.follow_archive(&[], &["library"]);
        assert_eq!(fixture.list_layers("app"), ["library:library"]);
        assert!(
            !fixture
                .directory
                .path()
                .join("debian/fallbacks.json")
                .exists()
        );
    }
}

#[test]
fn failed_stage_1_of_the_base_blocks_nothing() {
    let mut fixture = create_fixture(RebuildPolicy::Changed);
    fixture.add_binary("libxml-dev", "Source: xml\nDepends: libxml");
    fixture.add_source("parser", "libxml-dev");
    fixture.write_patch("xml");
    fixture.import_all();
    fixture.follow_archive(&["xml"], &[]);
    assert_eq!(
        fixture.list_layers("parser"),
        ["xml_stage1:libxml", "xml_stage1:libxml-dev"]
    );
    fixture.follow_archive(&["xml_stage1"], &[]);
    assert_eq!(fixture.list_pinned_versions("parser"), "libxml-dev=1");
    assert!(fixture.list_layers("wrapper").is_empty());
    assert!(fixture.find_package("xml_stage1").is_some());
}

#[test]
fn one_percent_of_failures_block_no_other_source() {
    const SOURCE_COUNT: usize = 500;
    let mut random = StdRng::seed_from_u64(1);
    let mut fixture = Fixture::new();
    let names = Vec::from_iter((0..SOURCE_COUNT).map(|index| format!("source{index}")));
    fixture.add_source(&names[0], "");
    for index in 1..SOURCE_COUNT {
        let dependencies = [(); 3].map(|()| names[random.random_range(0..index)].as_str());
        fixture.add_source(&names[index], &dependencies.join(", "));
    }
    fixture.import_all();
    let broken_names = [3, 40, 90, 200, 350].map(|index| names[index].as_str());
    // Returns the accepted sources, and the broken ones whose inputs are accepted.
    let build_sources = || {
        let mut accepted_names = BTreeSet::new();
        let mut failed_names = Vec::new();
        for name in names.iter().map(String::as_str) {
            let inputs = fixture.list_layers(name).join(" ");
            let mut inputs = inputs.split(' ').filter_map(|input| input.split_once(':'));
            if !inputs.all(|(source, _)| accepted_names.contains(source)) {
                continue;
            }
            if broken_names.contains(&name) {
                failed_names.push(name);
            } else {
                accepted_names.insert(name);
            }
        }
        (accepted_names.len(), failed_names)
    };
    assert!(build_sources().0 < SOURCE_COUNT / 2);
    for _ in broken_names {
        fixture.follow_archive(&build_sources().1, &[]);
    }
    assert_eq!(build_sources().0, SOURCE_COUNT - broken_names.len());
}

/// Returns a fixture in which `library` has the accepted patch `first`, and the pending one `second`.
pub(super) fn create_patched_fixture() -> Fixture {
    let fixture = create_fixture(RebuildPolicy::Changed);
    for word in ["first", "second"] {
        change_patch(&fixture, word);
        fixture.follow_archive(&[], &[]);
    }
    fixture
}

/// Returns the version of `library` with the new patch.
pub(super) fn change_patch(fixture: &Fixture, word: &str) -> String {
    let text = format!("--- a/marker\n+++ b/marker\n@@ -0,0 +1 @@\n+{word}\n");
    fixture.write_file("patches/library.patch", &text);
    ["1", &Patch::parse(text.as_bytes()).unwrap().version_suffix].concat()
}

pub(super) fn create_yank(version: String) -> Advisory {
    Advisory {
        channel: "staging".parse().unwrap(),
        package: "library".parse().unwrap(),
        version,
        is_yanked: true,
        issued_at_ms: 0,
        message: String::new(),
    }
}

/// Returns a fixture whose patch `second` is accepted, and gives `library` and `app` irreproducible outputs.
fn create_irreproducible_fixture(library_output: &str) -> Fixture {
    let fixture = create_patched_fixture();
    let mut results = BuildResults {
        accepted_names: ["library".to_owned()].into(),
        ..BuildResults::default()
    };
    let read_fallbacks = || Fallbacks::read(fixture.directory.path()).unwrap();
    assert!(read_fallbacks().is_outdated(&results));
    let outputs = [("library", library_output), ("app", "app")];
    let outputs = outputs.map(|(name, output)| (name.to_owned(), [output.to_owned()].into()));
    results.local_outputs = Some(outputs.into());
    fixture.follow_results(results.clone());
    assert!(!read_fallbacks().is_outdated(&results));
    fixture
}

#[test]
fn irreproducible_patch_is_the_fallback_of_the_next_one() {
    let fixture = create_irreproducible_fixture("library-doc");
    let version = change_patch(&fixture, "second");
    for word in ["third", "fourth"] {
        change_patch(&fixture, word);
        fixture.follow_archive(&[], &[]);
        fixture.follow_archive(&["library"], &[]);
        let package = fixture.find_package("library_previous").unwrap();
        assert_eq!(package["version"], version.clone().into());
    }
}

#[test]
fn accepted_patch_falls_back_to_the_previous_one_only_for_irreproducibility() {
    let fixture = create_irreproducible_fixture("library-doc");
    fixture.follow_archive(&["library"], &[]);
    assert_eq!(fixture.list_pinned_versions("app"), "library=1");
}

#[test]
fn previous_patch_stays_while_it_makes_a_dependent_reproduce() {
    for word in ["second", "third"] {
        let fixture = create_irreproducible_fixture("library");
        let version = change_patch(&fixture, "first");
        change_patch(&fixture, word);
        for failed_names in [&[][..], &["library"]] {
            fixture.follow_archive(failed_names, &[]);
            assert_eq!(fixture.list_layers("app"), ["library_previous:library"]);
            let package = fixture.find_package("library_previous").unwrap();
            assert_eq!(package["version"], version.clone().into());
        }
    }
}

#[test]
fn previous_patch_is_the_one_that_the_release_has_accepted() {
    for accepted_word in ["first", "second"] {
        let fixture = create_patched_fixture();
        let version = change_patch(&fixture, accepted_word);
        change_patch(&fixture, "third");
        fixture.follow_results(BuildResults {
            accepted_versions: [("library".to_owned(), version.clone())].into(),
            ..BuildResults::default()
        });
        fixture.follow_archive(&["library"], &[]);
        let package = fixture.find_package("library_previous").unwrap();
        assert_eq!(package["version"], version.into());
    }
}

#[test]
fn restored_patch_takes_the_result_of_its_private_build() {
    for (failed_names, is_usable) in [
        (&["library"][..], true),
        (&["library", "library_previous"], false),
    ] {
        let fixture = create_patched_fixture();
        fixture.follow_archive(failed_names, &[]);
        change_patch(&fixture, "first");
        fixture.follow_archive(&[], &[]);
        assert_eq!(fixture.list_layers("app") == ["library:library"], is_usable);
    }
}

#[test]
fn yanked_patch_supplies_no_root() {
    let fixture = create_patched_fixture();
    let yanks = ["first", "second"].map(|word| create_yank(change_patch(&fixture, word)));
    for (range, expected) in [
        (1..2, "library_previous:library"),
        (0..2, "_archive"),
        (0..1, "library:library"),
    ] {
        fixture.follow_results(BuildResults {
            patch_yanks: Some(yanks[range].to_vec()),
            ..BuildResults::default()
        });
        assert_eq!(fixture.follow_archive(&[], &[]).written_file_count, 0);
        let layers = fixture.list_layers("app");
        assert!(layers[0].ends_with(expected), "{layers:?}");
    }
}

#[test]
fn irreproducible_input_is_replaced_only_for_irreproducible_dependents() {
    let fixture = create_fixture(RebuildPolicy::Transitive);
    let follow_outputs = |outputs: &[(&str, &str)]| {
        let convert =
            |(name, output): &(&str, &str)| (name.to_string(), [output.to_string()].into());
        fixture.follow_results(BuildResults {
            local_outputs: Some(outputs.iter().map(convert).collect()),
            ..BuildResults::default()
        })
    };
    let report = follow_outputs(&[("library", "library-doc"), ("app", "app")]);
    assert_eq!(report.written_file_count, 0);
    assert_eq!(
        Vec::from_iter(report.linked_names).join(" "),
        "app built indirect library static wrapper"
    );
    let report = follow_outputs(&[("library", "library"), ("app", "app")]);
    assert_eq!(report.updated_source_count, 1);
    assert_eq!(fixture.list_layers("app"), ["library_archive"]);
    assert_eq!(follow_outputs(&[]).written_file_count, 0);
    fixture.follow_archive(&[], &["library"]);
    assert_eq!(fixture.list_layers("app"), ["library:library"]);
}
