//! The relations between the offered binaries of different sources.

use std::collections::HashMap;

use debian_control::lossy::Relation;
use hearth_core::{BlobId, PackageName};

use crate::channel::Binary;
use crate::control::Control;
use crate::index::matches_version;
use crate::installed::InstalledBinaries;
use crate::siblings::list_versioned_relations;
use crate::version::{ChannelHistory, REPLACES_MARKER, list_version_pairs, parse_version};

/// Returns each offered build that requires a version which is not offered, with the cause. That takes
/// a fallback of the build or of its dependency: the builds of one release agree.
/// `find_patched_version` returns the archive's version of a source to which a patch has given another.
pub(crate) fn list_unsatisfied_builds<'a>(
    binaries: &[Binary],
    find_patched_version: impl Fn(&PackageName) -> Option<&'a str>,
) -> Vec<(PackageName, BlobId, String)> {
    if binaries.iter().all(|binary| binary.refusal.is_none()) {
        return Vec::new();
    }
    let dependencies: HashMap<_, _> = (binaries.iter())
        .map(|binary| (binary.output.output.as_str(), binary))
        .collect();
    let is_unsatisfied = |dependent: &Binary, relation: &Relation, dependency: &Binary| {
        let archive_version = find_patched_version(&dependency.output.package);
        let are_versions_known = match dependency.refusal {
            None => dependent.refusal.is_some(),
            // The archive's version of a binary with its own epoch is not known.
            Some(_) => (archive_version.and_then(parse_version))
                .zip(relation.version.as_ref())
                .is_some_and(|(version, (_, bound))| version.parts.epoch == bound.epoch),
        };
        dependency.output.package != dependent.output.package
            && are_versions_known
            && !(dependency.build.iter().map(|each| &*each.built_version))
                .chain(archive_version)
                .any(|version| matches_version(relation, parse_version(version).as_ref()))
    };
    let check_binary = |binary: &Binary| {
        let (output, build) = (&binary.output, binary.build.as_ref()?);
        let control = Control::parse(&build.stanza).ok()?;
        let (relation, _) =
            list_versioned_relations(&control).find(|(relation, is_required)| {
                *is_required
                    && (dependencies.get(&*relation.name))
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

/// Returns each offered build whose patch has a version that would make apt remove an installed
/// dependent, with the cause. Such a dependent has no build in the latest release.
pub(crate) fn list_breaking_builds(
    binaries: &[Binary],
    installed: &InstalledBinaries,
) -> Vec<(PackageName, BlobId, String)> {
    let patched_builds: HashMap<_, _> = (binaries.iter())
        .filter_map(|binary| {
            let (name, build) = (binary.output.output.as_str(), binary.build.as_ref()?);
            let (old, archive_version) =
                (installed.controls.get(name)?, build.find_patched_version()?);
            let new = Control::parse(&build.stanza).ok()?;
            (new.get_source_version() != archive_version).then_some((name, (binary, build, old)))
        })
        .collect();
    if patched_builds.is_empty() {
        return Vec::new();
    }
    let outdated =
        (binaries.iter().filter(|binary| binary.refusal.is_some())).filter_map(|binary| {
            let control = installed.controls.get(binary.output.output.as_str())?;
            let fallback =
                (binary.build.as_ref()).and_then(|build| Control::parse(&build.stanza).ok());
            Some((
                fallback.unwrap_or_else(|| control.clone()),
                Some(&binary.output.package),
            ))
        });
    let mut builds = Vec::new();
    for (dependent, package) in outdated.chain(
        installed
            .foreign_programs
            .iter()
            .map(|each| (each.clone(), None)),
    ) {
        for (relation, is_required) in list_versioned_relations(&dependent) {
            let is_satisfied = |version| {
                matches_version(&relation, parse_version(version).as_ref()) == is_required
            };
            if let Some((binary, build, old)) = patched_builds.get(&*relation.name)
                && package.map_or(old.get_value("Multi-Arch") == "foreign", |each| {
                    *each != binary.output.package
                })
                && is_satisfied(old.get_built_version())
                && !is_satisfied(&build.built_version)
            {
                let [name, architecture] =
                    ["Package", "Architecture"].map(|key| dependent.get_value(key));
                let cause = format!(
                    "{} {} would remove {name}:{architecture}",
                    binary.output, build.built_version
                );
                builds.push((binary.output.package.clone(), build.blob_id, cause));
            }
        }
    }
    builds
}

/// Adds [`REPLACES_MARKER`] to the version of each offered build whose `Replaces` would miss a revision.
pub(crate) fn mark_replacers(
    binaries: &mut [Binary],
    history: &mut ChannelHistory,
    installed: &HashMap<String, Control>,
) {
    let offered: HashMap<_, _> = (binaries.iter())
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
            if build.apt_version == build.built_version {
                history.raise_build(build, &build.built_version.clone());
            }
            history.raise_build(build, &format!("{}{REPLACES_MARKER}", build.apt_version));
        }
    }
}
