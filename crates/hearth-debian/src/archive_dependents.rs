//! Selects the archive's file of an installed dependent whose own build excludes an offered one.
//!
//! That is an update, or any file of a dependent that the channel has dropped. No release will rebuild
//! the latter, so it would hold back the correction of its library forever.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::channel::Binary;
use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::siblings::select_relation_groups;
use crate::version::{PackageHistory, list_version_pairs, parse_version, split_revision};

/// Followed by a relation, the key of a query for a binary of the archive whose `Provides` satisfies it.
pub(crate) const PROVIDER_PREFIX: &str = "Provides: ";

#[derive(Default)]
pub(crate) struct ArchiveDependents {
    /// The binaries that were installed from a channel, and that the latest release does not have.
    dropped_names: BTreeSet<String>,
    /// The selected files and their new dependencies, by name.
    files: HashMap<String, Control>,
}

impl ArchiveDependents {
    /// `binaries` are those of the latest release.
    pub(crate) fn new<'a>(
        binaries: &[Binary],
        installed: &InstalledBinaries,
        histories: impl Iterator<Item = &'a PackageHistory>,
    ) -> Self {
        let revised = installed
            .controls
            .values()
            .filter(|control| split_revision(control.get_value("Version")).1.is_some());
        let patched = histories.flatten().filter_map(|(name, history)| {
            installed.controls.get(name.as_str()).filter(|control| {
                let version = control.get_value("Version");
                history.find_version(version).is_some()
                    || history.patch_search.as_ref().is_some_and(|search| {
                        search.built_version == version && search.patched_version.is_some()
                    })
            })
        });
        let mut dropped_names = BTreeSet::from_iter(
            revised
                .chain(patched)
                .map(|control| control.get_value("Package").to_owned()),
        );
        for binary in binaries {
            dropped_names.remove(binary.output.output.as_str());
        }
        Self {
            dropped_names,
            files: HashMap::new(),
        }
    }

    /// Returns the selected files that replace a dropped build, by name.
    pub(crate) fn into_replacements(mut self) -> HashMap<String, Control> {
        self.files
            .retain(|name, _| self.dropped_names.contains(name));
        self.files
    }

    /// Selects the archive's file of `name`, and apt's candidate of each binary that must change with it.
    /// Returns false, and selects nothing, unless those can be installed together with `upgrades`.
    pub(crate) fn select_archive_files(
        &mut self,
        name: &str,
        binaries: &[Binary],
        installed: &InstalledBinaries,
        upgrades: &HashMap<&str, Control>,
        mut fetch_archive_stanzas: impl FnMut(&[String]) -> HashMap<String, Control>,
    ) -> bool {
        if self.files.contains_key(name) {
            return true;
        }
        let mut files = self.files.clone();
        let mut conflict = Some(vec![name.to_owned()]);
        while let Some(mut keys) = conflict {
            let can_change =
                |name: &String| !files.contains_key(name) && !installed.pinned_names.contains(name);
            keys.retain(can_change);
            let Some((file, name)) = keys.into_iter().find_map(|key| {
                let file = fetch_archive_stanzas(std::slice::from_ref(&key)).remove(&key);
                let name = file
                    .as_ref()
                    .map_or(key, |file| file.get_value("Package").to_owned());
                let file = self.find_candidate(&name, file, binaries, installed)?;
                can_change(&name).then_some((file, name))
            }) else {
                return false;
            };
            files.insert(name, file);
            conflict = find_conflict(&files, installed, upgrades);
        }
        self.files = files;
        true
    }

    /// Returns apt's candidate for `name`, unless that is the installed build or the channel's upgrade of it.
    fn find_candidate(
        &self,
        name: &str,
        archive_file: Option<Control>,
        binaries: &[Binary],
        installed: &InstalledBinaries,
    ) -> Option<Control> {
        let old = installed.controls.get(name);
        let offer = binaries
            .iter()
            .filter(|each| each.output.output.as_str() == name)
            .find_map(|each| each.build.as_ref());
        let highest = list_version_pairs(old, offer)
            .into_iter()
            .map(|(shown, built)| (parse_version(shown), parse_version(built)))
            .max();
        let (shown_version, built_version) = highest.unwrap_or_default();
        let update = archive_file.filter(|file| {
            self.dropped_names.contains(name)
                || parse_version(file.get_value("Version")) > built_version
        });
        let Some(file) = update else {
            let is_candidate = old.is_none() && !installed.excluded_names.contains(name);
            return Control::parse(&offer.filter(|_| is_candidate)?.stanza).ok();
        };
        let version = file.get_value("Version");
        let instances = installed
            .foreign_instances
            .list_archive_stanzas(name, file.get_source_version())
            .ok()?;
        // The method gives all instances of a raised file one version.
        (parse_version(version) <= shown_version
            || instances
                .iter()
                .all(|each| each.get_value("Version") == version))
        .then_some(file)
    }
}

/// Returns the names on both sides of a relation that `files` would violate on the machine after `upgrades`,
/// and then the keys of its providers.
fn find_conflict(
    files: &HashMap<String, Control>,
    installed: &InstalledBinaries,
    upgrades: &HashMap<&str, Control>,
) -> Option<Vec<String>> {
    let mut upgraded = BTreeMap::from_iter(
        installed
            .controls
            .iter()
            .map(|(name, old)| (name, upgrades.get(&**name).unwrap_or(old))),
    );
    upgraded.extend(files);
    let controls = Vec::from_iter(upgraded.into_values().chain(&installed.foreign_programs));
    let replaced = files.keys().filter_map(|name| installed.controls.get(name));
    let changed = Vec::from_iter(files.values().chain(replaced));
    controls.iter().find_map(|control| {
        let name = control.get_value("Package");
        select_relation_groups(control, |_| true).find_map(|(alternatives, is_required)| {
            let is_match = |other: &Control| {
                (is_required || other.get_value("Package") != name)
                    && alternatives.iter().any(|each| other.matches_relation(each))
            };
            let is_violated = (files.contains_key(name) || changed.iter().copied().any(is_match))
                && controls.iter().copied().any(is_match) != is_required;
            let names = alternatives.iter().map(|each| &*each.name).chain([name]);
            let provider_keys = alternatives
                .iter()
                .filter(|_| is_required && files.contains_key(name))
                .map(|each| format!("{PROVIDER_PREFIX}{each}"));
            is_violated.then(|| names.map(str::to_owned).chain(provider_keys).collect())
        })
    })
}
