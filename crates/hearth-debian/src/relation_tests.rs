//! Checks which patched builds are withheld because of their relations to binaries that are not offered.

use std::collections::{BTreeSet, HashMap};

use hearth_core::BlobRef;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::archive_dependents::{ArchiveDependents, PROVIDER_PREFIX};
use crate::archive_siblings::list_partial_sources;
use crate::channel::Binary;
use crate::control::Control;
use crate::dependents::{list_breaking_builds, list_unsatisfied_builds};
use crate::installed::InstalledBinaries;
use crate::version::{BinaryHistory, Offer, strip_revisions};

/// `@` in `stanza` stands for `version`.
fn create_control(stanza: &str, version: &str) -> Control {
    Control::parse(&format!("Version: @\n{stanza}").replace('@', version)).unwrap()
}

/// Returns the build `1+local1` of the archive's version `1`.
fn create_patched_binary(source: &str, stanza: &str) -> Binary {
    create_binary(source, stanza, "1+local1")
}

/// Each `version` but `1` is that of a patch.
pub(crate) fn create_binary(source: &str, stanza: &str, version: &str) -> Binary {
    let control = create_control(stanza, version);
    let mut history = BinaryHistory::default();
    let id = BlobRef::from_nar(stanza.as_bytes()).id;
    history.record_build(id, 1, &control, false);
    let offer = Offer {
        sequence: 1,
        recipe_version: "1+patch.0123abcd".into(),
        foreign_architectures: Vec::new(),
    };
    Binary {
        output: format!("{source}:{}", control.get_value("Package"))
            .parse()
            .unwrap(),
        refusal: None,
        build: history.offer_build(id, offer, None),
    }
}

#[test]
fn patch_is_withheld_exactly_if_it_would_remove_an_installed_binary() {
    let library = "Package: lib\nArchitecture: amd64\nMulti-Arch: same\nProvides: abi (= @)";
    for (architecture, relation, is_rebuilt, expected) in [
        ("amd64", "Depends: lib (= @)", false, true),
        ("amd64", "Depends: lib (= @)", true, false),
        ("amd64", "Depends: lib (= 1)", true, true),
        ("amd64", "Depends: lib (>= @)", false, false),
        ("all", "Pre-Depends: abi (= @)", false, true),
        ("amd64", "Depends: absent | lib (= @)", false, true),
        ("amd64", "Depends: lib (= @) | other", false, false),
        ("amd64", "Breaks: lib (>> @)", false, true),
        ("amd64", "Breaks: lib (<< @)", false, false),
        ("i386", "Depends: lib (= @)", false, false),
        ("i386", "Conflicts: lib (>> @)", false, true),
    ] {
        let plugin = &format!("Package: plugin\nArchitecture: {architecture}\n{relation}");
        let status = [library, plugin, "Package: other\nArchitecture: all"].map(|each| {
            format!(
                "{}Status: install ok installed\n\n",
                create_control(each, "1")
            )
        });
        let mut binaries = vec![create_patched_binary("demo", library)];
        binaries.extend(is_rebuilt.then(|| create_patched_binary("plugin", plugin)));
        let builds = list_breaking_builds(
            &binaries,
            &InstalledBinaries::parse(&status.concat()),
            &mut ArchiveDependents::default(),
            |_| HashMap::new(),
        );
        assert_eq!(!builds.is_empty(), expected, "{plugin} {is_rebuilt}");
    }
}

/// `bin0` is disputed and not installed, and each binary may require the exact version of another. The model:
/// its dependents are withheld. So is the rest of its connected group, unless one of those is installed.
#[test]
fn missing_sibling_withholds_only_the_builds_that_exclude_its_archive_file() {
    const BINARY_COUNT: usize = 5;
    for seed in 0..500 {
        let mut random = StdRng::seed_from_u64(seed);
        let dependencies: [_; BINARY_COUNT] =
            std::array::from_fn(|_| random.random_range(0..BINARY_COUNT));
        let stanzas = Vec::from_iter(dependencies.iter().enumerate().map(|(index, dependency)| {
            format!("Package: bin{index}\nDepends: bin{dependency} (= @)")
        }));
        let create_entry =
            |index: usize| (format!("bin{index}"), create_control(&stanzas[index], "1"));
        let archive = HashMap::from_iter((0..BINARY_COUNT).map(create_entry));
        let installed_indexes =
            Vec::from_iter((1..BINARY_COUNT).filter(|_| random.random_bool(0.2)));
        let installed = HashMap::from_iter(installed_indexes.iter().copied().map(create_entry));
        let mut binaries = Vec::from_iter(
            stanzas
                .iter()
                .map(|each| create_patched_binary("demo", each)),
        );
        binaries[0].build = None;
        let mut dependents = BTreeSet::from([0]);
        let mut group = BTreeSet::from([0]);
        for _ in 0..BINARY_COUNT {
            let conflicts = Vec::from_iter(
                list_partial_sources(&binaries)
                    .iter()
                    .flat_map(|source| source.list_conflicting_builds(&archive, &installed)),
            );
            for (index, dependency) in dependencies.into_iter().enumerate() {
                binaries[index]
                    .build
                    .take_if(|build| conflicts.iter().any(|(_, id, _)| *id == build.blob_id));
                dependents.extend(dependents.contains(&dependency).then_some(index));
                if group.contains(&index) || group.contains(&dependency) {
                    group.extend([index, dependency]);
                }
            }
        }
        let keeps_patch = (&group - &dependents)
            .iter()
            .any(|each| installed_indexes.contains(each));
        let withheld = (0..BINARY_COUNT).filter(|index| binaries[*index].build.is_none());
        let expected = if keeps_patch { dependents } else { group };
        assert_eq!(BTreeSet::from_iter(withheld), expected, "seed {seed}");
    }
}

#[test]
fn raised_build_is_withheld_if_a_dependent_requires_the_version_that_it_replaces() {
    let stanzas = ["Package: lib", "Package: app\nDepends: lib (= @)"];
    let status = stanzas.map(|each| {
        let control = create_control(each, "1+local1");
        format!("{control}Architecture: all\nStatus: install ok installed\n\n")
    });
    let mut library = create_binary("demo", stanzas[0], "1");
    library.build.as_mut().unwrap().apt_version = "1+local1+~r2".into();
    let builds = list_breaking_builds(
        &[library],
        &InstalledBinaries::parse(&status.concat()),
        &mut ArchiveDependents::default(),
        |_| HashMap::new(),
    );
    assert_eq!(builds.len(), 1);
}

#[test]
fn update_of_a_dependent_admits_a_patch_only_if_apt_can_install_it() {
    let library = "Package: lib\nProvides: abi (= @)";
    for (dependencies, selection, is_withheld) in [
        ("lib (>= 1)", "install", false),
        ("lib (>= 1)", "hold", true),
        ("abi (= 1)", "install", true),
        ("extra (= 1)", "install", true),
        ("extra (>= 1), tolerant", "install", false),
        ("lib, absent", "install", true),
        ("exact", "install", true),
        ("tolerant-api", "install", false),
        ("exact-api", "install", true),
    ] {
        let status = [library, "Package: plugin\nDepends: lib (= 1)"].map(|each| {
            let control = create_control(each, "1");
            format!("{control}Architecture: all\nStatus: {selection} ok installed\n\n")
        });
        let archive = [
            ("plugin", "2", dependencies),
            ("extra", "1", "lib"),
            ("tolerant", "1", "lib (>= 1)"),
            ("exact", "1", "lib (= 1)"),
        ]
        .map(|(name, version, relations)| {
            let stanza = format!("Package: {name}\nDepends: {relations}\nProvides: {name}-api");
            [name.to_owned(), format!("{PROVIDER_PREFIX}{name}-api")]
                .map(|key| (key, create_control(&stanza, version)))
        });
        let builds = list_breaking_builds(
            &[library, "Package: extra"].map(|each| create_patched_binary("demo", each)),
            &InstalledBinaries::parse(&status.concat()),
            &mut ArchiveDependents::default(),
            |_| HashMap::from_iter(archive.concat()),
        );
        assert_eq!(
            !builds.is_empty(),
            is_withheld,
            "{dependencies} {selection}"
        );
    }
}

#[test]
fn build_that_a_pin_excludes_does_not_admit_a_patch() {
    let stanzas = [
        "Package: extra",
        "Package: lib",
        "Package: tool\nDepends: lib (= @)",
        "Package: plugin\nDepends: lib (= @)",
    ];
    let status = String::from_iter(stanzas[1..].iter().map(|each| {
        let control = create_control(each, "1");
        format!("{control}Architecture: all\nStatus: install ok installed\n\n")
    }));
    let binaries = Vec::from_iter(
        stanzas[..3]
            .iter()
            .map(|each| create_patched_binary("demo", each)),
    );
    let update = create_control("Package: plugin\nDepends: lib, extra", "2");
    for (excluded_name, is_withheld) in [
        ("other", false),
        ("lib", false),
        ("tool", true),
        ("extra", true),
    ] {
        let mut installed = InstalledBinaries::parse(&status);
        installed.excluded_names.insert(excluded_name.into());
        let builds = list_breaking_builds(
            &binaries,
            &installed,
            &mut ArchiveDependents::default(),
            |_| [("plugin".into(), update.clone())].into(),
        );
        assert_eq!(!builds.is_empty(), is_withheld, "{excluded_name}");
    }
}

/// The channel removes the patch of `lib`, whose exact version the dropped `app` requires.
#[test]
fn dropped_dependent_returns_to_the_archive_only_if_that_removes_nothing() {
    // The archive's `app`, the installed `other` and its version, and the names to replace.
    for (app_relations, other_relation, other_version, expected) in [
        ("lib (= @)", "", "1", "app"),
        ("lib (= @), other:any", "", "1", "app"),
        ("lib (= 2)", "", "1", ""),
        ("lib (= @), absent", "", "1", ""),
        ("lib (= @)\nConflicts: other", "", "1", ""),
        ("lib (= @), other (= @)", "", "1+local1", ""),
        ("lib (= @), other (= @)", "", "1+local1+~r1", "app other"),
        ("lib (= @)", "Depends: app (= @)", "1+local1", ""),
        (
            "lib (= @)",
            "Depends: app (= @)",
            "1+local1+~r1",
            "app other",
        ),
    ] {
        let create_file = |name: &str, relations: &str, version: &str| {
            let stanza = format!("Package: {name}\nArchitecture: all\n{relations}");
            let mut control = create_control(&stanza, strip_revisions(version));
            if version != strip_revisions(version) {
                control.replace_version(version);
            }
            control
        };
        let status = [
            create_file("lib", "", "1+local1"),
            create_file("app", "Depends: lib (= @)", "1+local1+~r1"),
            create_file("other", other_relation, other_version),
        ]
        .map(|control| format!("{control}Status: install ok installed\n\n"));
        let installed = InstalledBinaries::parse(&status.concat());
        let archive = HashMap::from(
            [
                ("app", &*format!("Depends: {app_relations}")),
                ("other", other_relation),
            ]
            .map(|(name, relations)| (name.to_owned(), create_file(name, relations, "1"))),
        );
        for is_app_pending in [false, true] {
            let mut binaries = vec![create_binary("demo", "Package: lib", "1")];
            binaries[0].build.as_mut().unwrap().apt_version = "1+local1+~r2".into();
            binaries.extend(is_app_pending.then(|| Binary {
                build: None,
                ..create_binary("app", "Package: app", "1")
            }));
            let mut dependents = ArchiveDependents::new(&binaries, &installed, [].iter());
            let builds =
                list_breaking_builds(&binaries, &installed, &mut dependents, |_| archive.clone());
            let names = Vec::from_iter(BTreeSet::from_iter(
                dependents.into_replacements().into_keys(),
            ));
            let expected = if is_app_pending { "" } else { expected };
            assert_eq!(
                (&*names.join(" "), builds.is_empty()),
                (expected, !expected.is_empty()),
                "{app_relations}; {other_relation}; {other_version}"
            );
        }
    }
}

#[test]
fn archive_satisfies_a_dependent_only_if_no_fallback_hides_it() {
    for (archive_version, expected_count) in [("1", 1), ("1+deb13u1", 0), ("2", 0)] {
        let mut library = create_patched_binary("demo", "Package: lib");
        library.refusal = Some("disputed".into());
        let stanza = format!("Package: app\nDepends: lib (= {archive_version})");
        let binaries = [library, create_binary("app", &stanza, "1")];
        let builds = list_unsatisfied_builds(&binaries, |_| Some(archive_version));
        assert_eq!(builds.len(), expected_count, "{archive_version}");
    }
}
