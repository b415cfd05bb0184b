//! Checks a patch's builds against the archive's files of those siblings that the channel does not offer.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use hearth_core::{BlobId, PackageName};

use crate::channel::Binary;
use crate::control::Control;
use crate::siblings::{list_versioned_relations, violates_relation};
use crate::version::Build;

/// A source whose patch has its own version, and of which only some binaries are offered.
pub(crate) struct PartialSource<'a> {
    package: &'a PackageName,
    builds: BTreeMap<&'a str, (&'a Build, Control)>,
    pub missing_names: Vec<&'a str>,
}

pub(crate) fn list_partial_sources(binaries: &[Binary]) -> Vec<PartialSource<'_>> {
    binaries
        .chunk_by(|left, right| left.output.package == right.output.package)
        .filter(|binaries| binaries.iter().any(|binary| binary.build.is_none()))
        .map(|binaries| PartialSource {
            package: &binaries[0].output.package,
            builds: BTreeMap::from_iter(binaries.iter().filter_map(|binary| {
                let build = binary.build.as_ref()?;
                let control = build.parse_if_own_version()?;
                Some((binary.output.output.as_str(), (build, control)))
            })),
            missing_names: binaries
                .iter()
                .filter(|binary| binary.build.is_none())
                .map(|binary| binary.output.output.as_str())
                .collect(),
        })
        .filter(|source| !source.builds.is_empty())
        .collect()
}

impl<'a> PartialSource<'a> {
    /// Returns each build that apt could not install with a missing sibling's file in `archive`, with the cause.
    pub(crate) fn list_conflicting_builds(
        &self,
        archive: &HashMap<String, Control>,
        installed: &HashMap<String, Control>,
    ) -> Vec<(PackageName, BlobId, String)> {
        let mut conflicts = Vec::new();
        for (name, (build, control)) in &self.builds {
            let has_conflict = |sibling: &str, file: &Control| {
                let is_required = list_versioned_relations(control)
                    .any(|(relation, is_required)| is_required && relation.name == sibling);
                let lacks_dependency = is_required
                    && [file]
                        .into_iter()
                        .chain(installed.get(sibling))
                        .all(|each| violates_relation(control, sibling, each.get_built_version()));
                // A sibling that is not installed never withholds the patch from a binary that is.
                lacks_dependency
                    || !installed.contains_key(sibling)
                        && violates_relation(file, name, &build.built_version)
                        && !self.is_connected_to_installed(name, installed)
            };
            if let Some(sibling) = self.missing_names.iter().find(|each| {
                archive
                    .get(**each)
                    .is_some_and(|file| has_conflict(each, file))
            }) {
                let cause = format!("{name} must have the version of {sibling}");
                conflicts.push((self.package.clone(), build.blob_id, cause));
            }
        }
        conflicts
    }

    /// Whether `name` is installed, or relations to the patch's version connect it to a build that is.
    fn is_connected_to_installed(
        &self,
        name: &'a str,
        installed: &HashMap<String, Control>,
    ) -> bool {
        let requires_patch = |name: &str, sibling: &str| {
            let (build, control) = &self.builds[name];
            build
                .find_patched_version()
                .is_some_and(|version| violates_relation(control, sibling, version))
        };
        let mut connected = BTreeSet::from([name]);
        let mut pending = vec![name];
        while let Some(name) = pending.pop() {
            pending.extend(self.builds.keys().copied().filter(|other| {
                (requires_patch(name, other) || requires_patch(other, name))
                    && connected.insert(other)
            }));
        }
        connected.iter().any(|name| installed.contains_key(*name))
    }
}
