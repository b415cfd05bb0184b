//! The relations between the offered binaries of different sources.

use std::collections::HashMap;

use debian_control::lossy::Relation;
use hearth_core::{BlobId, PackageName};

use crate::archive_dependents::ArchiveDependents;
use crate::channel::Binary;
use crate::control::Control;
use crate::index::matches_version;
use crate::installed::InstalledBinaries;
use crate::siblings::{list_relation_groups, list_versioned_relations};
use crate::version::{
    ChannelHistory, REPLACES_MARKER, list_version_pairs, parse_version, strip_revisions,
};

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
    let dependencies: HashMap<_, _> = binaries
        .iter()
        .map(|binary| (binary.output.output.as_str(), binary))
        .collect();
    let is_unsatisfied = |dependent: &Binary, relation: &Relation, dependency: &Binary| {
        let archive_version = find_patched_version(&dependency.output.package);
        let are_versions_known = match dependency.refusal {
            None => dependent.refusal.is_some(),
            // The archive's version of a binary with its own epoch is not known.
            Some(_) => archive_version
                .and_then(parse_version)
                .zip(relation.version.as_ref())
                .is_some_and(|(version, (_, bound))| version.parts.epoch == bound.epoch),
        };
        // apt prefers a fallback whose patch has raised that version.
        let archive_version = archive_version.filter(|version| {
            !dependency.build.iter().any(|build| {
                build.find_patched_version() == Some(version)
                    && build.parse_if_own_version().is_some()
            })
        });
        dependency.output.package != dependent.output.package
            && are_versions_known
            && !dependency
                .build
                .iter()
                .map(|each| &*each.built_version)
                .chain(archive_version)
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

/// Returns each patched or raised build whose version would make apt remove an installed dependent, with
/// the cause. A dependent with an offered upgrade counts as that upgrade. `fetch_archive_stanzas` returns
/// the archive's latest stanzas, and caches them. `archive_dependents` gets those that accept the build.
pub(crate) fn list_breaking_builds(
    binaries: &[Binary],
    installed: &InstalledBinaries,
    archive_dependents: &mut ArchiveDependents,
    mut fetch_archive_stanzas: impl FnMut(&[String]) -> HashMap<String, Control>,
) -> Vec<(PackageName, BlobId, String)> {
    let mut upgrades = HashMap::new();
    // By each name that the installed build has or provides.
    let mut patched_builds = HashMap::<_, Vec<_>>::new();
    for Binary { output, build, .. } in binaries {
        let name = output.output.as_str();
        if let Some((build, old)) = build.as_ref().zip(installed.controls.get(name))
            && parse_version(old.get_value("Version")) < parse_version(&build.apt_version)
            && !installed.excluded_names.contains(name)
            && let Ok(new) = Control::parse(&build.stanza)
        {
            upgrades.insert(name, new);
            if build.parse_if_own_version().is_some()
                || strip_revisions(&build.apt_version) != build.built_version
            {
                let provided_names = old
                    .get_value("Provides")
                    .split(',')
                    .filter_map(|text| text.trim().split([' ', '(']).next());
                for name in provided_names.chain([name]) {
                    patched_builds
                        .entry(name)
                        .or_default()
                        .push((output, build, old));
                }
            }
        }
    }
    if patched_builds.is_empty() {
        return Vec::new();
    }
    let upgraded = installed
        .controls
        .iter()
        .map(|(name, old)| (old, upgrades.get(name.as_str()).unwrap_or(old)));
    let foreign_programs = installed.foreign_programs.iter().map(|each| (each, each));
    let mut conflicts = Vec::new();
    for (dependent, upgraded_dependent) in upgraded.clone().chain(foreign_programs) {
        for (alternatives, is_required) in list_relation_groups(upgraded_dependent) {
            let is_match = |control: &Control| {
                alternatives
                    .iter()
                    .any(|each| control.matches_relation(each))
            };
            let targets = alternatives
                .iter()
                .filter_map(|each| patched_builds.get(&*each.name));
            for &(output, build, old) in targets.flatten() {
                // The other instance of a library still provides the archive's version.
                let is_provided = || {
                    !dependent.is_native() && old.get_value("Multi-Arch") == "same"
                        || upgraded.clone().any(|(_, control)| is_match(control))
                };
                if dependent.get_value("Package") != output.output.as_str()
                    && is_match(old) == is_required
                    && is_match(&upgrades[output.output.as_str()]) != is_required
                    && !(is_required && is_provided())
                {
                    conflicts.push((dependent.get_value("Package"), dependent, output, build));
                }
            }
        }
    }
    conflicts.sort_by_key(|(name, ..)| *name);
    if !conflicts.is_empty() {
        // Each query parses all of apt's lists, so one fills the cache for every installed binary.
        fetch_archive_stanzas(&Vec::from_iter(installed.controls.keys().cloned()));
    }
    let mut builds = Vec::new();
    for (name, dependent, output, build) in conflicts {
        if !(dependent.is_native()
            && archive_dependents.select_archive_files(
                name,
                binaries,
                installed,
                &upgrades,
                &mut fetch_archive_stanzas,
            ))
        {
            let version = &build.built_version;
            let architecture = dependent.get_value("Architecture");
            let cause = format!("{output} {version} would remove {name}:{architecture}");
            builds.push((output.package.clone(), build.blob_id, cause));
        }
    }
    // The order of `installed.controls` must not select the warning.
    builds.sort();
    builds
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
            if build.apt_version == build.built_version {
                history.raise_build(build, &build.built_version.clone());
            }
            history.raise_build(build, &format!("{}{REPLACES_MARKER}", build.apt_version));
        }
    }
}
