//! The relations between the offered binaries of different sources.

use std::collections::HashMap;

use debian_control::lossy::Relation;
use hearth_core::{BlobId, PackageName};

use crate::build_history::{ChannelHistory, list_version_pairs};
use crate::channel::Binary;
use crate::control::Control;
use crate::index::matches_version;
use crate::siblings::list_versioned_relations;
use crate::version::{REPLACES_MARKER, parse_version, split_patch_suffix, strip_recipe_suffixes};

/// Returns each offered build that requires a version which is not offered, with the cause. That takes
/// a fallback of the build or of its dependency: the builds of one release agree.
/// `find_recipe_version` returns the latest recipe's version of a source to which a patch has given its own.
pub(crate) fn list_unsatisfied_builds<'a>(
    binaries: &[Binary],
    find_recipe_version: impl Fn(&PackageName) -> Option<&'a str>,
) -> Vec<(PackageName, BlobId, String)> {
    if binaries.iter().all(|binary| binary.refusal.is_none()) {
        return Vec::new();
    }
    let dependencies: HashMap<_, _> = binaries
        .iter()
        .map(|binary| (binary.output.output.as_str(), binary))
        .collect();
    let is_unsatisfied = |dependent: &Binary, relation: &Relation, dependency: &Binary| {
        let recipe_version = find_recipe_version(&dependency.output.package);
        let are_versions_known = match dependency.refusal {
            None => dependent.refusal.is_some(),
            // The archive's version of a binary with its own epoch is not known.
            Some(_) => recipe_version
                .and_then(parse_version)
                .zip(relation.version.as_ref())
                .is_some_and(|(version, (_, bound))| version.parts.epoch == bound.epoch),
        };
        let archive_versions = recipe_version.into_iter().flat_map(|version| {
            let (rebuild_version, _) = split_patch_suffix(version);
            [rebuild_version, strip_recipe_suffixes(version)]
        });
        let offered_versions = dependency
            .build
            .iter()
            .flat_map(|build| [&build.built_version, build.get_base_version()]);
        // Offered siblings already agree.
        (dependency.output.package != dependent.output.package || dependency.build.is_none())
            && are_versions_known
            && !offered_versions
                .chain(archive_versions)
                .any(|version| matches_version(relation, parse_version(version).as_ref()))
    };
    let check_binary = |binary: &Binary| {
        let output = &binary.output;
        let build = binary.build.as_ref()?;
        let control = Control::parse(&build.stanza).ok()?;
        let (relation, _) =
            list_versioned_relations(&control).find(|(relation, is_required)| {
                *is_required
                    && dependencies
                        .get(&*relation.name)
                        .is_some_and(|dependency| is_unsatisfied(binary, relation, dependency))
            })?;
        Some((
            output.package.clone(),
            build.blob_id,
            format!("{output} requires {relation}"),
        ))
    };
    binaries.iter().filter_map(check_binary).collect()
}

/// Adds [`REPLACES_MARKER`] to the version of each offered build whose `Replaces` would miss a revision.
pub(crate) fn mark_replacers(
    binaries: &mut [Binary],
    history: &mut ChannelHistory,
    installed: &HashMap<String, Control>,
) {
    let offered: HashMap<_, _> = binaries
        .iter()
        .filter_map(|binary| Some((binary.output.output.as_str(), binary.build.as_ref()?)))
        .collect();
    let flags = Vec::from_iter(binaries.iter().map(|binary| {
        binary.build.as_ref().is_some_and(|build| {
            build.stanza.contains("\nReplaces:")
                && !build.apt_version.contains(REPLACES_MARKER)
                && Control::parse(&build.stanza).is_ok_and(|control| {
                    control.misses_replaced_revision(|name| {
                        list_version_pairs(installed.get(name), offered.get(name).copied())
                    })
                })
        })
    }));
    for (Binary { output, build, .. }, is_marked) in binaries.iter_mut().zip(flags) {
        if let Some(build) = build.as_mut().filter(|_| is_marked) {
            let binaries = history.entry(output.package.clone()).or_default();
            let history = binaries.entry(output.output.clone()).or_default();
            history.raise_build(build, &format!("{}{REPLACES_MARKER}", build.apt_version));
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::BlobRef;

    use super::*;
    use crate::build_history::BinaryHistory;

    fn create_binary(name: &str, version: &str, relation: &str, is_fallback: bool) -> Binary {
        let stanza = format!("Package: {name}\nVersion: {version}\n{relation}");
        let mut history = BinaryHistory::default();
        let blob_id = BlobRef::from_nar(stanza.as_bytes()).id;
        history.record_build(blob_id, 1, &Control::parse(&stanza).unwrap(), None);
        Binary {
            output: format!("{name}:{name}").parse().unwrap(),
            refusal: is_fallback.then(|| "disputed".into()),
            build: history.builds.pop(),
        }
    }

    #[test]
    fn archive_satisfies_a_dependent_unless_only_a_fallback_has_its_version() {
        for (required_version, expected_count) in [("1+local1", 0), ("2", 0), ("2+local1", 1)] {
            let relation = format!("Depends: lib (= {required_version})");
            let binaries = [
                create_binary("lib", "1+local1", "", true),
                create_binary("app", "1", &relation, false),
            ];
            let builds = list_unsatisfied_builds(&binaries, |_| Some("2+patch.0123abcd"));
            assert_eq!(builds.len(), expected_count, "{required_version}");
        }
    }

    #[test]
    fn sibling_without_a_build_withholds_only_the_builds_that_exclude_its_archive_file() {
        for (required_version, expected_count) in [("1", 0), ("1+local1", 1)] {
            let relation = format!("Depends: lib (= {required_version})");
            let library = Binary {
                output: "app:lib".parse().unwrap(),
                refusal: Some("disputed".into()),
                build: None,
            };
            let binaries = [library, create_binary("app", "1+local1", &relation, false)];
            let builds = list_unsatisfied_builds(&binaries, |_| Some("1+patch.0123abcd"));
            assert_eq!(builds.len(), expected_count, "{required_version}");
        }
    }

    #[test]
    fn fallback_of_a_dependent_must_accept_the_latest_dependency() {
        for (relation, is_fallback, expected_count) in [
            ("Depends: lib (= 1)", true, 1),
            ("Depends: lib (>= 1)", true, 0),
            ("Depends: lib (= 1) | other", true, 0),
            ("Depends: lib (= 1)", false, 0),
        ] {
            let binaries = [
                create_binary("lib", "2", "", false),
                create_binary("app", "1", relation, is_fallback),
            ];
            let builds = list_unsatisfied_builds(&binaries, |_| None);
            assert_eq!(builds.len(), expected_count, "{relation} {is_fallback}");
        }
    }
}
