//! Suites with `NotAutomatic`.

use super::*;
use crate::RebuildPolicy;

/// Adds a suite in which each of `binaries`, a name and fields, has `version`, and so has each of `sources`.
fn add_suite(
    fixture: &mut Fixture,
    (name, priority, version): (&'static str, SuitePriority, &str),
    binaries: &[(&str, &str)],
    sources: &[(&str, &str)],
) {
    let mut suite = Fixture::new();
    suite.binaries.clear();
    for (name, fields) in binaries {
        suite.add_binary(name, fields);
    }
    for (name, build_depends) in sources {
        suite.add_source(name, build_depends);
    }
    let replace_version = |text: &str| {
        text.replace("Version: 1\n", &format!("Version: {version}\n"))
            .replace("SHA256: ", &format!("SHA256: {version}"))
    };
    fixture.other_suites.push(SuiteIndex {
        name,
        priority,
        mirror_url: "http://mirror.invalid",
        sources: replace_version(&suite.sources),
        binaries: replace_version(&suite.binaries),
    });
}

const BACKPORTS: (&str, SuitePriority, &str) =
    ("backports", SuitePriority::ButAutomaticUpgrades, "2");
const EXPERIMENTAL: (&str, SuitePriority, &str) =
    ("experimental", SuitePriority::NotAutomatic, "3");

#[test]
fn release_flags_give_the_priority_of_apt() {
    for (fields, expected) in [
        ("", SuitePriority::Default),
        ("NotAutomatic: no\n", SuitePriority::Default),
        ("NotAutomatic: yes\n", SuitePriority::NotAutomatic),
        (
            "NotAutomatic: yes\nButAutomaticUpgrades: yes\n",
            SuitePriority::ButAutomaticUpgrades,
        ),
    ] {
        let text =
            format!("Suite: a\n{fields}Date: Thu, 01 Jan 1970 00:00:10 UTC\nSHA256:\n 00 1 file\n");
        assert_eq!(
            Suite::parse(&text, "", "a", 0).unwrap().priority,
            expected,
            "{fields}"
        );
    }
}

#[test]
fn added_suite_changes_no_recipe() {
    for suite in [BACKPORTS, EXPERIMENTAL] {
        let mut fixture = Fixture::new();
        fixture.add_binary("tool", "Provides: virtual\nDepends: new | library");
        fixture.add_source("library", "");
        fixture.add_source("app", "new | tool, virtual, library");
        fixture.import_all();
        let expected = fixture.read_generated_files();
        let binaries = [
            ("debhelper", ""),
            ("dpkg", "Essential: yes"),
            (
                "new",
                "Essential: yes\nPriority: required\nProvides: virtual",
            ),
            ("tool", ""),
        ];
        add_suite(
            &mut fixture,
            suite,
            &binaries,
            &[("library", ""), ("other", "")],
        );
        fixture.import_all();
        assert_eq!(fixture.read_generated_files(), expected);
    }
}

#[test]
fn root_has_only_the_backports_that_a_dependency_needs() {
    for (build_depends, expected) in [
        ("tool, other", "library=1 other=1 tool=1"),
        ("tool (>= 2), other", "library=2 other=1 tool=2"),
        ("library, other, tool (>= 2)", "library=2 other=1 tool=2"),
        ("tool (>= 3)", "library=1 tool=3"),
        ("new", "new=2"),
        ("debhelper (>= 2), other", "debhelper=2 other=1"),
        (
            "other\nBuild-Conflicts: debhelper (<< 2)",
            "debhelper=2 other=1",
        ),
    ] {
        let mut fixture = Fixture::new();
        fixture.add_binary("library", "");
        fixture.add_binary("other", "");
        fixture.add_binary("tool", "Depends: library");
        fixture.add_source("app", build_depends);
        fixture.add_source("plain", "tool");
        let backports = [
            ("debhelper", ""),
            ("library", ""),
            ("new", ""),
            ("other", ""),
            ("tool", "Depends: library (>= 2)"),
        ];
        add_suite(
            &mut fixture,
            EXPERIMENTAL,
            &[("new", ""), ("tool", "Depends: library")],
            &[],
        );
        add_suite(&mut fixture, BACKPORTS, &backports, &[]);
        fixture.import_all();
        assert_eq!(
            fixture.list_pinned_versions("app"),
            expected,
            "{build_depends}"
        );
        assert_eq!(fixture.list_pinned_versions("plain"), "library=1 tool=1");
        let base_file = fixture.read_file("debian/binaries/debhelper.toml");
        assert_eq!(find_value(&base_file, "version"), Some("1"));
    }
}

#[test]
fn source_that_is_named_with_its_suite_stays_there_until_it_is_overtaken() {
    let mut fixture = Fixture::new();
    fixture.add_source("library", "");
    fixture.add_source("app", "library");
    fixture.add_source("old", "library (<< 2)");
    add_suite(&mut fixture, BACKPORTS, &[], &[("library", "")]);
    let get_version = |fixture: &Fixture| fixture.read_package("library")["version"].clone();
    fixture.import_all();
    assert_eq!(get_version(&fixture), "1".into());
    for name in ["app/backports", "library/unknown"] {
        let error = format!("{:#}", fixture.import_sources(&[name]).unwrap_err());
        assert!(error.contains("no suite named"), "{error}");
    }

    fixture.import_sources(&["library/backports"]).unwrap();
    assert_eq!(fixture.import_all().written_file_count, 0);
    assert_eq!(get_version(&fixture), "2".into());
    assert_eq!(fixture.list_layers("app"), ["library:library"]);
    assert_eq!(fixture.list_pinned_versions("old"), "library=1");

    fs_err::remove_file(fixture.directory.path().join("debian/packages/old.toml")).unwrap();
    add_suite(
        &mut fixture,
        ("updates", SuitePriority::Default, "4"),
        &[],
        &[("library", "")],
    );
    fixture.import_sources(&[]).unwrap();
    assert_eq!(get_version(&fixture), "4".into());
}

#[test]
fn backport_that_an_earlier_importer_pinned_is_taken_back() {
    let mut fixture = Fixture::new();
    fixture.add_source("app", "");
    add_suite(
        &mut fixture,
        ("backports", SuitePriority::Default, "2"),
        &[("debhelper", "")],
        &[],
    );
    fixture.import_all();
    fixture.other_suites[0].priority = SuitePriority::ButAutomaticUpgrades;
    fixture.import_all();
    let base_file = fixture.read_file("debian/binaries/debhelper.toml");
    assert_eq!(find_value(&base_file, "version"), Some("1"));
}

#[test]
fn source_that_leaves_its_suite_is_not_taken_from_a_lower_priority() {
    for policy in RebuildPolicy::ALL {
        let mut fixture = Fixture::new();
        fixture.add_source("app", "");
        add_suite(&mut fixture, EXPERIMENTAL, &[], &[("app", ""), ("new", "")]);
        add_suite(&mut fixture, BACKPORTS, &[], &[("new", "")]);
        let selection = Selection {
            sources: vec!["app".to_owned(), "new".to_owned()],
            rebuild_policy: Some(policy),
            ..Selection::default()
        };
        fixture.import_selection(&selection).unwrap();
        assert!(fixture.import_all().outdated.is_empty());
        let expected = fixture.read_generated_files();
        fixture.sources.clear();
        fixture.other_suites.pop();
        for names in [&[][..], &["app", "new"]] {
            let message = match fixture.import_sources(names) {
                Ok(report) => report.outdated.into_values().collect(),
                Err(error) => format!("{error:#}"),
            };
            assert!(message.contains("app/SUITE"), "{message}");
            assert_eq!(fixture.read_generated_files(), expected);
        }
        let names = ["app/experimental", "new/experimental"];
        fixture.import_sources(&names).unwrap();
        assert_eq!(fixture.read_package("app")["version"], "3".into());
    }
}

#[test]
fn import_without_the_security_suite_fails_under_every_policy() {
    for policy in RebuildPolicy::ALL {
        let mut fixture = Fixture::new();
        fixture.add_binary("library", "");
        fixture.add_binary("tool", "");
        fixture.add_source("app", "library");
        fixture.add_binary("app-bin", "Source: app\nStatic-Built-Using: library (= 1)");
        fixture.add_source("new", "tool (>= 2)");
        fixture.add_source("old", "tool");
        let security = ("security", SuitePriority::Default, "1+deb13u1");
        add_suite(&mut fixture, security, &[("library", "")], &[]);
        add_suite(&mut fixture, BACKPORTS, &[("tool", "")], &[]);
        let selection = Selection {
            includes_all: true,
            rebuild_policy: Some(policy),
            ..Selection::default()
        };
        fixture.import_selection(&selection).unwrap();
        // The loss of a backport takes back no update.
        fs_err::remove_file(fixture.directory.path().join("debian/packages/new.toml")).unwrap();
        fixture.other_suites.pop();
        fixture.import_all();
        fixture.other_suites.pop();
        let error = format!("{:#}", fixture.import_sources(&[]).unwrap_err());
        assert!(error.contains("has version 1+deb13u1"), "{error}");
        assert_eq!(fixture.list_pinned_versions("app"), "library=1+deb13u1");
    }
}
