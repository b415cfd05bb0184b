//! The relations between the offered binaries of different sources.

use std::collections::HashMap;

use hearth_core::{BlobId, PackageName};

use crate::channel::Binary;
use crate::control::Control;
use crate::index::matches_version;
use crate::siblings::list_versioned_relations;
use crate::version::{ChannelHistory, REPLACES_MARKER, list_version_pairs, parse_version};

/// Returns each offered build that requires a patch's version which is not offered, with the cause.
/// `find_patched_version` returns the archive's version of a source to which a patch has given another.
pub(crate) fn list_unsatisfied_builds<'a>(
    binaries: &[Binary],
    find_patched_version: impl Fn(&PackageName) -> Option<&'a str>,
) -> Vec<(PackageName, BlobId, String)> {
    let refused: HashMap<_, _> = (binaries.iter().filter(|binary| binary.refusal.is_some()))
        .filter_map(|binary| {
            Some((
                binary.output.output.as_str(),
                (binary, find_patched_version(&binary.output.package)?),
            ))
        })
        .collect();
    let check_binary = |Binary { output, build, .. }: &Binary| {
        let build = build.as_ref().filter(|_| !refused.is_empty())?;
        let control = Control::parse(&build.stanza).ok()?;
        let (relation, _) =
            list_versioned_relations(&control).find(|(relation, is_required)| {
                *is_required
                    && refused
                        .get(&*relation.name)
                        .is_some_and(|(dependency, archive_version)| {
                            let mut versions =
                                (dependency.build.iter().map(|each| &*each.built_version))
                                    .chain([*archive_version]);
                            // The archive's version of a binary with its own epoch is not known.
                            dependency.output.package != output.package
                                && (relation.version.as_ref()).is_some_and(|(_, bound)| {
                                    Some(bound.epoch)
                                        == parse_version(archive_version)
                                            .map(|each| each.parts.epoch)
                                })
                                && !versions.any(|version| {
                                    matches_version(relation, parse_version(version).as_ref())
                                })
                        })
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
