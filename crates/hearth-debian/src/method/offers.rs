//! Selects the entries of a channel's index: its builds, and those files of Debian's archive that a
//! version from the channel would hide or make uninstallable.
//!
//! The entries keep three invariants, which `model_tests.rs` checks:
//!
//! 1. dpkg records only revisions of the archive's versions, which its next upload exceeds.
//! 2. No installed version hides the archive's update or the channel's next build. If it is higher, as a
//!    patch's `1+local1` from an earlier method is, the index lists the file under an alias.
//! 3. `apt full-upgrade` removes nothing, on any architecture.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use debian_control::lossy::Relation;
use hearth_core::OutputRef;

use super::archive_lists::ArchiveListing;
use super::index_entry::IndexEntry;
use super::installed_builds::{InstalledBuild, list_installed_builds};
use super::removals::list_breaking_upgrades;
use crate::build_history::{Build, ChannelHistory, list_version_pairs};
use crate::channel::Binary;
use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::siblings::list_relation_groups;
use crate::version::{
    ARCHIVE_REVISION, REPLACES_MARKER, VersionLabel, format_alias, is_later_upstream, is_lower,
    is_revision_of, strip_revisions,
};

/// The entries of an index, and what their selection has to report.
#[derive(Default)]
pub(super) struct Offers<'a> {
    pub builds: BTreeMap<&'a str, IndexEntry<'a>>,
    pub archive_files: BTreeMap<&'a str, IndexEntry<'a>>,
    pub warnings: Vec<String>,
}

pub(super) struct OfferSelector<'a> {
    installed: &'a InstalledBinaries,
    installed_builds: HashMap<&'a str, InstalledBuild<'a>>,
    builds: BTreeMap<&'a str, (&'a OutputRef, &'a Build)>,
    /// The binaries whose offered build, or else the archive's file, is to replace a higher installed version.
    superseded_names: HashSet<&'a str>,
    /// The binaries that any channel has had.
    known_names: HashSet<&'a str>,
    /// The versioned dependencies of the installed and the offered binaries, each offered one with its source.
    dependencies: OnceCell<Vec<(Option<String>, Relation)>>,
}

impl<'a> OfferSelector<'a> {
    /// `history` is that of the channel, and `merged_history` also has those of the machine's earlier channels.
    pub(super) fn new(
        binaries: &'a [Binary],
        installed: &'a InstalledBinaries,
        history: &ChannelHistory,
        merged_history: &'a ChannelHistory,
    ) -> Self {
        let installed_builds = list_installed_builds(installed, merged_history);
        let mut builds = BTreeMap::<_, (_, &Build)>::new();
        for Binary { output, build, .. } in binaries {
            let name = output.output.as_str();
            // Two sources have a binary while it moves from one to the other.
            if let Some(build) = build
                && builds
                    .get(name)
                    .is_none_or(|(_, other)| is_lower(&other.apt_version, &build.apt_version))
            {
                builds.insert(name, (output, build));
            }
        }
        let mut superseded_names = HashSet::new();
        for (&name, &(output, build)) in &builds {
            if let Some(old) = installed_builds.get(name)
                && is_lower(&build.apt_version, old.version)
                && history[&output.package][&output.output].is_successor(
                    build,
                    old.version,
                    &old.archive_version,
                )
            {
                superseded_names.insert(name);
            }
        }
        let known_names = merged_history
            .values()
            .flat_map(|binaries| binaries.keys().map(|name| name.as_str()))
            .chain(installed_builds.keys().copied())
            .collect();
        Self {
            installed,
            installed_builds,
            builds,
            superseded_names,
            known_names,
            dependencies: OnceCell::new(),
        }
    }

    fn find_build(&self, name: &str) -> Option<&'a Build> {
        Some(self.builds.get(name)?.1)
    }

    /// Whether the archive's `file` has a later version than any build of `name` that the channel offers.
    fn is_above_build(&self, name: &str, file: &Control) -> bool {
        self.find_build(name)
            .is_none_or(|build| is_lower(build.get_base_version(), file.get_value("Version")))
    }

    /// Returns the shown and the base version of the installed and of the offered build of `name`.
    fn list_version_pairs(&self, name: &str) -> Vec<(&'a str, &'a str)> {
        list_version_pairs(self.installed.controls.get(name), self.find_build(name))
    }

    /// Replaces each build for a patched dependency with the archive's file, if the archive's update
    /// replaces that dependency. One with a patch of its own stays. Returns a warning for each.
    /// `fetch_stanzas` is as for [`Self::withhold_breaking_sources`].
    pub(super) fn withhold_dependents_of_replaced_patches(
        &mut self,
        listing: &ArchiveListing,
        fetch_stanzas: impl FnOnce(&BTreeSet<String>) -> anyhow::Result<HashMap<String, Control>>,
    ) -> anyhow::Result<Vec<String>> {
        let may_be_replaced = |name: &&String| {
            self.find_build(name).is_some_and(|build| {
                let mut versions = listing.list_versions(name).iter();
                build.is_patched()
                    && versions.any(|version| is_lower(build.get_base_version(), version))
            })
        };
        let mut pairs = Vec::new();
        for (&name, &(_, build)) in &self.builds {
            let offers = build.offer.iter();
            let dependencies = offers.flat_map(|offer| &offer.rebuilt_dependencies);
            let dependencies = dependencies.filter(may_be_replaced);
            pairs.extend(dependencies.map(|dependency| (name, build, dependency.as_str())));
        }
        let names = pairs.iter().flat_map(|(name, _, other)| [name, other]);
        let archive = fetch_stanzas(&names.map(ToString::to_string).collect())?;
        let has_update = |name: &str| {
            let file = archive.get(name);
            file.is_some_and(|file| self.is_above_build(name, file))
        };
        pairs.retain(|(name, _, dependency)| has_update(dependency) && !has_update(name));
        pairs.dedup_by_key(|(name, ..)| *name);
        let mut warnings = Vec::new();
        for (name, build, dependency) in pairs {
            let cause = format!("the patched {dependency}, which the archive's update replaces");
            let has_archive_file = archive
                .get(name)
                .is_some_and(|file| file.get_value("Version") == build.get_base_version());
            if build.is_patched() || !has_archive_file {
                warnings.push(format!("{name} is built for {cause}"));
                continue;
            }
            warnings.push(format!(
                "not offered: {name}, since it is built for {cause}"
            ));
            self.builds.remove(name);
            match self.installed_builds.get(name) {
                Some(old) if !old.is_archive_file() => self.superseded_names.insert(name),
                _ => self.superseded_names.remove(name),
            };
        }
        Ok(warnings)
    }

    /// Removes the builds of each source whose version would remove an installed binary, unless the archive
    /// has that version too, and so updates its dependents. Returns a warning for each.
    /// `fetch_stanzas` returns the stanza of the archive's highest version of each name.
    pub(super) fn withhold_breaking_sources(
        &mut self,
        mut fetch_stanzas: impl FnMut(&BTreeSet<String>) -> anyhow::Result<HashMap<String, Control>>,
    ) -> anyhow::Result<Vec<String>> {
        let mut warnings = Vec::new();
        loop {
            let causes = self.list_breaking_builds()?;
            let archive = fetch_stanzas(&causes.keys().map(ToString::to_string).collect())?;
            let mut packages = BTreeSet::new();
            for (name, cause) in causes {
                let (output, build) = self.builds[name];
                let version = build.get_base_version();
                if archive
                    .get(name)
                    .is_none_or(|file| is_lower(file.get_value("Version"), version))
                    && packages.insert(&output.package)
                {
                    warnings.push(format!(
                        "not offered: {} {version}, since {cause}",
                        output.package
                    ));
                }
            }
            if packages.is_empty() {
                return Ok(warnings);
            }
            self.builds
                .retain(|_, (output, _)| !packages.contains(&output.package));
            self.superseded_names
                .retain(|name| self.builds.contains_key(name));
        }
    }

    /// Returns [`list_breaking_upgrades`] of the builds with a later base version than the installed one.
    fn list_breaking_builds(&self) -> anyhow::Result<BTreeMap<&'a str, String>> {
        let mut upgrades = HashMap::new();
        let mut later_names = Vec::new();
        for (&name, &(output, build)) in &self.builds {
            if let Some(installed) = self.installed.controls.get(name)
                && (is_lower(installed.get_value("Version"), &build.apt_version)
                    || self.superseded_names.contains(name))
                && let Some(entry) = self.create_build_entry(output, build, false)?
            {
                let old = self.installed_builds.get(name);
                let old_version =
                    old.map_or(installed.get_value("Version"), |old| &old.archive_version);
                later_names.extend(is_lower(old_version, build.get_base_version()).then_some(name));
                upgrades.insert(name, entry.control.apply_label(&entry.label));
            }
        }
        Ok(list_breaking_upgrades(
            self.installed,
            &upgrades,
            later_names.into_iter(),
        ))
    }

    /// Returns the binaries whose stanzas [`Self::select_offers`] needs from the archive. That is usually none.
    pub(super) fn list_archive_names(&self, listing: &ArchiveListing) -> BTreeSet<String> {
        let mut names = BTreeSet::from_iter(
            self.known_names
                .iter()
                .filter(|name| self.may_need_archive_file(name, listing.list_versions(name)))
                .map(ToString::to_string),
        );
        while let Some(control) = listing.bounded_relations.iter().find(|control| {
            !names.contains(control.get_value("Package"))
                && self.is_above_build(control.get_value("Package"), control)
                && (control
                    .list_bounded_names()
                    .any(|name| names.contains(name))
                    || self.misses_replaced_revision(control)
                    || control.breaks_revision(|name| self.list_version_pairs(name)))
        }) {
            names.insert(control.get_value("Package").to_owned());
        }
        names
    }

    /// `listed_versions` are those of `name` in all of the archive's suites.
    fn may_need_archive_file(&self, name: &str, listed_versions: &[String]) -> bool {
        let has_update = |base_version: &str, max_version: Option<&str>| {
            listed_versions.iter().any(|version| {
                is_lower(base_version, version)
                    && max_version.is_none_or(|max_version| !is_lower(max_version, version))
            })
        };
        let has_patch_version = !self.list_patch_versions(name).is_empty();
        let affects_build = self.find_build(name).is_some_and(|build| {
            let max_version = (!has_patch_version).then_some(&*build.apt_version);
            has_update(build.get_base_version(), max_version)
        });
        let affects_installed = self.installed_builds.get(name).is_some_and(|old| {
            let max_version = (!has_patch_version && !old.is_patched).then_some(old.version);
            has_update(&old.archive_version, max_version)
                || old.is_archive_file() && has_patch_version
                || !old.control.is_native()
        });
        affects_build
            || affects_installed
            || self.superseded_names.contains(name)
            || self.installed.foreign_instances.has_pending_rebuild(name)
    }

    fn misses_replaced_revision(&self, control: &Control) -> bool {
        control.misses_replaced_revision(|name| self.list_version_pairs(name))
    }

    /// `archive` has the stanza of the archive's highest version of each of [`Self::list_archive_names`].
    pub(super) fn select_offers(
        &self,
        archive: &'a HashMap<String, Control>,
    ) -> anyhow::Result<Offers<'a>> {
        let mut offers = Offers::default();
        let mut files = BTreeMap::from_iter(archive.iter().map(|(name, file)| (&**name, file)));
        files.retain(|name, file| self.is_above_build(name, file));
        for (&name, &(output, build)) in &self.builds {
            let file = files.get(name);
            if file.is_none_or(|file| is_lower(&build.apt_version, file.get_value("Version"))) {
                let is_forced = file.is_none() && self.superseded_names.contains(name);
                let entry = self.create_build_entry(output, build, is_forced)?;
                offers.builds.extend(entry.map(|entry| (name, entry)));
            }
        }
        self.add_archive_files(&mut offers, files.clone());
        self.withhold_breaking_downgrades(&mut offers);
        for (name, file) in files {
            let version = file.get_value("Version");
            if let Some(old) = self.installed_builds.get(name)
                && old.is_patched
                && is_lower(&old.archive_version, version)
                && (is_lower(old.version, version) || offers.archive_files.contains_key(name))
            {
                offers.warnings.push(format!(
                    "the archive's update {version} replaces the patched {name}"
                ));
            }
        }
        Ok(offers)
    }

    /// Returns `None` if the archive no longer has the build's source for an installed architecture.
    fn create_build_entry(
        &self,
        output: &OutputRef,
        build: &Build,
        is_forced: bool,
    ) -> anyhow::Result<Option<IndexEntry<'a>>> {
        let name = output.output.as_str();
        let instances = &self.installed.foreign_instances;
        let Ok(instances) = instances.list_archive_stanzas(name, build.get_source_version()) else {
            return Ok(None);
        };
        let control = Control::parse(&build.stanza)?;
        Ok(Some(IndexEntry {
            stem: format!("{}_{}_{name}", build.sequence, output.package),
            label: self.create_label(
                &control,
                build.get_base_version(),
                build.apt_version.clone(),
            ),
            alias: is_forced
                .then(|| format_alias(self.installed_builds[name].version, &build.apt_version)),
            control,
            instances,
        }))
    }

    /// Adds each of `files` that needs another version. Its revision may make a further one need that.
    fn add_archive_files(
        &self,
        offers: &mut Offers<'a>,
        mut files: BTreeMap<&'a str, &'a Control>,
    ) {
        while let Some((name, (version, alias))) = files
            .iter()
            .find_map(|(name, file)| Some((*name, self.select_file_version(name, file, offers)?)))
        {
            let file = files.remove(name).expect("the name is a key");
            let archive_version = file.get_value("Version");
            let instances = &self.installed.foreign_instances;
            match instances.list_archive_stanzas(name, file.get_source_version()) {
                Ok(instances) => {
                    let entry = IndexEntry {
                        stem: format!("archive_{name}_{archive_version}"),
                        label: self.create_label(file, archive_version, version),
                        alias,
                        control: file.clone(),
                        instances,
                    };
                    offers.archive_files.insert(name, entry);
                }
                Err(cause) => offers.warnings.push(format!(
                    "not offered: the archive's {name} {archive_version} {cause}"
                )),
            }
        }
    }

    /// Returns the version and the alias under which to offer the archive's `file`, if its own does not do.
    fn select_file_version(
        &self,
        name: &str,
        file: &Control,
        offers: &Offers<'a>,
    ) -> Option<(String, Option<String>)> {
        let archive_version = file.get_value("Version");
        let rebuild_version = self
            .installed
            .foreign_instances
            .find_higher_rebuild(name, file.get_source_version(), archive_version)
            .filter(|_| self.known_names.contains(name));
        let base_version = rebuild_version.unwrap_or(archive_version);
        let misses_revision = self.misses_replaced_revision(file);
        let mut version = format!("{base_version}{ARCHIVE_REVISION}");
        if misses_revision {
            version += &[REPLACES_MARKER, ARCHIVE_REVISION].concat();
        }
        let installed = self.installed.controls.get(name);
        let installed_version = installed.map_or("", |control| control.get_value("Version"));
        let is_upgrade = is_lower(installed_version, &version);
        if self.must_replace_installed(name, file, base_version) {
            return Some(if is_upgrade {
                (version, None)
            } else if is_revision_of(installed_version, base_version) {
                (format!("{installed_version}{ARCHIVE_REVISION}"), None)
            } else {
                let alias = format_alias(installed_version, &version);
                (version, Some(alias))
            });
        }
        // Only the instance of another architecture is installed, and an instance for amd64 needs its version.
        if installed.is_some_and(|control| !control.is_native())
            && self.installed_builds.contains_key(name)
            && is_revision_of(installed_version, base_version)
        {
            return Some((installed_version.to_owned(), None));
        }
        let breaks_revision = file.breaks_revision(|name| {
            let entry = offers.archive_files.get(name);
            let mut pairs = self.list_version_pairs(name);
            pairs.extend(entry.map(|entry| (&*entry.label.version, entry.get_base_version())));
            pairs
        });
        let label = self.create_label(file, archive_version, version);
        let is_needed = misses_revision || breaks_revision || !label.provided_versions.is_empty();
        (is_needed && is_upgrade).then_some((label.version, None))
    }

    /// Whether the archive's `file` is to replace the installed `name`, which apt would not do by itself.
    /// `base_version` is the highest version of `file` for an installed architecture.
    fn must_replace_installed(&self, name: &str, file: &Control, base_version: &str) -> bool {
        let archive_version = file.get_value("Version");
        let Some(installed) = self.installed.controls.get(name) else {
            return false;
        };
        let installed_version = installed.get_value("Version");
        let old = self.installed_builds.get(name);
        let old_version = old.map_or(installed_version, |old| &old.archive_version);
        let is_hidden = !is_lower(installed_version, archive_version);
        if is_hidden && self.superseded_names.contains(name) {
            return true;
        }
        if is_lower(archive_version, old_version) {
            return false;
        }
        // apt upgrades no instance while the versions for two architectures differ.
        let needs_common_version = if installed.is_native() {
            is_hidden || base_version != archive_version
        } else {
            !is_lower(installed_version, base_version)
        };
        let has_rebuild = self.installed.foreign_instances.has_pending_rebuild(name);
        let has_patch_version = old.is_some_and(InstalledBuild::is_archive_file)
            && is_lower(base_version, strip_revisions(installed_version));
        is_hidden && is_lower(old_version, archive_version)
            || has_patch_version
            || has_rebuild && needs_common_version && self.known_names.contains(name)
    }

    /// Returns the versions that patches have given to the installed or the offered build of `name`.
    fn list_patch_versions(&self, name: &str) -> BTreeSet<&'a str> {
        let mut versions = BTreeSet::new();
        if let Some(old) = self.installed_builds.get(name) {
            versions.extend(old.control.list_provided_versions());
            versions.insert(strip_revisions(old.version));
            versions.retain(|version| is_lower(&old.archive_version, version));
        }
        if let Some(build) = self.find_build(name)
            && build.built_version != build.get_base_version()
        {
            versions.insert(&build.built_version);
        }
        versions
    }

    /// Returns the label of the file `control`. It provides the versions of earlier patches while a
    /// dependent that was built against one of them is installed or offered.
    fn create_label(&self, control: &Control, base_version: &str, version: String) -> VersionLabel {
        let built_version = control.get_value("Version");
        let mut patch_versions = self.list_patch_versions(control.get_value("Package"));
        patch_versions.retain(|patch_version| {
            *patch_version != built_version
                && is_lower(base_version, patch_version)
                && !is_later_upstream(patch_version, base_version)
        });
        let create_label = |patch_versions: &BTreeSet<&str>| {
            let mut versions = Vec::from_iter(patch_versions.iter().copied());
            versions.extend((built_version != base_version).then_some(built_version));
            versions.extend((!versions.is_empty()).then_some(base_version));
            VersionLabel {
                version: version.clone(),
                provided_versions: versions.into_iter().map(str::to_owned).collect(),
            }
        };
        let plain_label = create_label(&BTreeSet::new());
        if patch_versions.is_empty() {
            return plain_label;
        }
        let extended_label = create_label(&patch_versions);
        let plain_file = control.clone().apply_label(&plain_label);
        let extended_file = control.clone().apply_label(&extended_label);
        let is_required = self.list_dependencies().iter().any(|(source, relation)| {
            source.as_deref() != Some(control.get_source_name())
                && extended_file.matches_relation(relation)
                && !plain_file.matches_relation(relation)
        });
        if is_required {
            extended_label
        } else {
            plain_label
        }
    }

    fn list_dependencies(&self) -> &[(Option<String>, Relation)] {
        self.dependencies.get_or_init(|| {
            let mut dependencies = Vec::new();
            let mut add_dependencies = |source: Option<&str>, control: &Control| {
                let relations = list_relation_groups(control)
                    .filter(|(_, is_required)| *is_required)
                    .flat_map(|(alternatives, _)| alternatives);
                dependencies
                    .extend(relations.map(|relation| (source.map(str::to_owned), relation)));
            };
            for control in self.installed.list_controls() {
                add_dependencies(None, control);
            }
            for (_, build) in self.builds.values() {
                if let Ok(control) = Control::parse(&build.stanza) {
                    add_dependencies(Some(control.get_source_name()), &control);
                }
            }
            dependencies
        })
    }

    /// Removes each alias for an earlier release than an installed dependent requires. apt would check
    /// that dependency against the alias, and dpkg does not check it.
    fn withhold_breaking_downgrades(&self, offers: &mut Offers<'a>) {
        while let Some((name, cause)) = self.list_breaking_downgrades(offers).pop_first() {
            let version = match offers.archive_files.remove(name) {
                Some(entry) => format!("the archive's {name} {}", entry.get_base_version()),
                None => {
                    let entry = offers.builds.get_mut(name).expect("the name is a key");
                    entry.alias = None;
                    format!("{name} {}", entry.label.version)
                }
            };
            offers.warnings.push(format!(
                "not offered as an upgrade: {version}, since {cause}"
            ));
        }
    }

    fn list_breaking_downgrades(&self, offers: &Offers<'a>) -> BTreeMap<&'a str, String> {
        let mut upgrades = HashMap::new();
        let mut earlier_names = Vec::new();
        for (&name, entry) in offers.builds.iter().chain(&offers.archive_files) {
            let installed = self.installed.controls.get(name);
            if installed
                .is_some_and(|old| is_lower(old.get_value("Version"), entry.get_listed_version()))
            {
                upgrades.insert(name, entry.control.clone().apply_label(&entry.label));
            }
            if let Some(old) = self
                .installed_builds
                .get(name)
                .filter(|_| entry.alias.is_some())
                && (is_lower(entry.get_base_version(), &old.archive_version)
                    || is_later_upstream(strip_revisions(old.version), entry.get_base_version()))
            {
                earlier_names.push(name);
            }
        }
        list_breaking_upgrades(self.installed, &upgrades, earlier_names.into_iter())
    }
}
