//! Selects the files of Debian's archive that a channel offers under another version.
//!
//! A patch's `1+local1` is above the archive's `1+deb13u1`, and so is every build that replaces it. That
//! update is therefore raised too. So is a file that would break a sibling, or fail to replace a binary,
//! because of its revision.
//!
//! The channel's builds and these offers together keep four invariants, which `model_tests.rs` checks:
//!
//! 1. No version that came from the channel hides an update of the archive. The one exception is a
//!    patch to a later upstream release, while the channel offers that version.
//! 2. The highest versions of all binaries can be installed together. Beside the patched build of a
//!    dropped source, that holds only for the installed ones.
//! 3. So `apt full-upgrade` removes nothing, on any architecture.
//! 4. No relation of a channel's build holds only because a file of the archive was raised.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use debian_control::lossy::Relation;

use super::ForeignInstances;
use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::siblings::{list_versioned_relations, violates_relation};
use crate::version::{
    ARCHIVE_REVISION, Build, ChannelHistory, REPLACES_MARKER, append_sibling_bound,
    list_version_pairs, parse_version, split_revision, strip_revisions,
};
use crate::version_order::Version;

/// The higher of the installed and the offered build of a binary.
struct HighestBuild<'a> {
    shown_version: &'a str,
    built_version: &'a str,
    /// The archive's version of the source, if a patch gave it a higher one.
    patched_version: Option<&'a str>,
    /// The later upstream release of that patch, if no update of an earlier one is to replace it.
    kept_upstream_version: Option<Version>,
    is_from_channel: bool,
}

fn strip_epoch(version: &str) -> &str {
    version.split_once(':').map_or(version, |(_, rest)| rest)
}

fn get_upstream_version(version: &str) -> &str {
    strip_epoch(
        version
            .rsplit_once('-')
            .map_or(version, |(upstream, _)| upstream),
    )
}

/// Whether an update of `archive_version` replaces the patch that gave the source `version`. A later
/// upstream release stays while it `is_offered`.
fn yields_to_updates(version: &str, archive_version: &str, is_offered: bool) -> bool {
    let [version, archive_version] = [version, archive_version].map(strip_epoch);
    let [upstream, archive_upstream] = [version, archive_version].map(get_upstream_version);
    // The native `1.2+deb13u1` is an update of the upstream release `1.2`.
    let native_upstream = ["+deb", "~deb", "+nmu"]
        .into_iter()
        .filter_map(|marker| Some(archive_version.split_once(marker)?.0))
        .min()
        .filter(|_| archive_upstream == archive_version);
    let suffix = version
        .strip_prefix(archive_version)
        .or_else(|| version.strip_prefix(native_upstream?))
        .unwrap_or("0");
    // `1.2.1` is a later upstream release of the native `1.2`.
    let suffix = suffix.strip_prefix('.').unwrap_or(suffix);
    let is_later_upstream = parse_version(upstream) > parse_version(archive_upstream)
        && suffix.starts_with(|first: char| first.is_ascii_digit());
    !(is_later_upstream && is_offered)
}

/// Whether the index may not have the build `build_version` beside the archive's `file` as `version`.
/// apt would select the build, or take it for `file` because their versions are equal.
pub(super) fn must_omit_build(build_version: &str, file: &Control, version: &str) -> bool {
    build_version == file.get_value("Version")
        || parse_version(build_version) >= parse_version(version)
}

impl HighestBuild<'_> {
    fn may_hide_update(&self) -> bool {
        self.patched_version.is_some() || strip_revisions(self.shown_version) != self.built_version
    }

    fn hides_update(&self, update: &Control) -> bool {
        let version = parse_version(update.get_value("Version"));
        let has_newer_source = |patched_version| {
            let source_version = update.get_source_version();
            parse_version(patched_version) < parse_version(source_version)
                && self.kept_upstream_version <= parse_version(get_upstream_version(source_version))
        };
        version <= parse_version(self.shown_version)
            && (parse_version(self.built_version) < version
                || self.patched_version.is_some_and(has_newer_source))
    }
}

pub(super) struct ArchiveOffers<'a> {
    history: &'a ChannelHistory,
    installed: &'a HashMap<String, Control>,
    foreign_instances: &'a ForeignInstances,
    offered: &'a BTreeMap<&'a str, &'a Build>,
    builds: BTreeMap<&'a str, HighestBuild<'a>>,
}

impl<'a> ArchiveOffers<'a> {
    /// `history` still has the sources that the channel has dropped.
    pub(super) fn new(
        history: &'a ChannelHistory,
        installed: &'a InstalledBinaries,
        offered: &'a BTreeMap<&'a str, &'a Build>,
    ) -> Self {
        let foreign_instances = &installed.foreign_instances;
        let installed = &installed.controls;
        let mut builds = BTreeMap::from_iter(installed.iter().map(|(name, control)| {
            let shown_version = control.get_value("Version");
            let build = HighestBuild {
                shown_version,
                built_version: control.get_built_version(),
                patched_version: None,
                kept_upstream_version: None,
                is_from_channel: split_revision(shown_version).1 > Some(0),
            };
            (name.as_str(), build)
        }));
        // Of each patched build: its source's name and version, the archive's version, and whether it is offered.
        let mut patches = BTreeMap::new();
        for (name, binary) in history.values().flatten() {
            let Some(build) = builds.get_mut(name.as_str()) else {
                continue;
            };
            let recorded_version = binary.find_version(build.shown_version).and_then(|index| {
                build.built_version = &binary.builds[index].built_version;
                binary.builds[index].find_patched_version()
            });
            let searched_version = binary
                .patch_search
                .as_ref()
                .filter(|search| search.built_version == build.built_version)
                .filter(|_| !build.shown_version.ends_with(ARCHIVE_REVISION))
                .and_then(|search| search.patched_version.as_deref());
            if let Some(version) = recorded_version.or(searched_version) {
                // The instance of another architecture has the archive's version in `Source`.
                let control = binary
                    .find_version(build.shown_version)
                    .and_then(|index| Control::parse(&binary.builds[index].stanza).ok());
                let source_version = control
                    .as_ref()
                    .map_or(build.built_version, Control::get_source_version);
                let is_offered = offered
                    .get(name.as_str())
                    .is_some_and(|offer| offer.built_version == build.built_version);
                let source = [installed[name.as_str()].get_source_name(), source_version];
                patches.insert(
                    name.as_str(),
                    (source.map(str::to_owned), version, is_offered),
                );
                build.is_from_channel = true;
            }
        }
        for (&name, offer) in offered {
            let installed_version = builds
                .get(name)
                .and_then(|each| parse_version(each.shown_version));
            if installed_version >= parse_version(&offer.apt_version) {
                continue;
            }
            let build = HighestBuild {
                shown_version: &offer.apt_version,
                built_version: &offer.built_version,
                patched_version: None,
                kept_upstream_version: None,
                is_from_channel: true,
            };
            builds.insert(name, build);
            patches.remove(name);
            if let Some(version) = offer.find_patched_version()
                && let Ok(control) = Control::parse(&offer.stanza)
            {
                let source = [control.get_source_name(), control.get_source_version()];
                patches.insert(name, (source.map(str::to_owned), version, true));
            }
        }
        // The binaries of one later upstream release return to the archive's together.
        let incomplete_releases = BTreeSet::from_iter(
            patches
                .values()
                .filter(|(.., is_offered)| !is_offered)
                .map(|([source, version], ..)| (source, get_upstream_version(version))),
        );
        for (&name, ([source, version], archive_version, _)) in &patches {
            let is_offered =
                !incomplete_releases.contains(&(source, get_upstream_version(version)));
            if let Some(build) = builds.get_mut(name).filter(|_| version != archive_version) {
                build.patched_version = Some(archive_version);
                build.kept_upstream_version = parse_version(get_upstream_version(version))
                    .filter(|_| !yields_to_updates(version, archive_version, is_offered));
            }
        }
        Self {
            history,
            installed,
            foreign_instances,
            offered,
            builds,
        }
    }

    /// Returns the stanza of the highest build of `name`, if that is from a channel.
    fn parse_channel_stanza(&self, name: &str) -> Option<Control> {
        let build = self.builds.get(name).filter(|each| each.is_from_channel)?;
        match self
            .offered
            .get(name)
            .filter(|offer| offer.apt_version == build.shown_version)
        {
            Some(offer) => Control::parse(&offer.stanza).ok(),
            None => self.installed.get(name).cloned(),
        }
    }

    /// Whether the channel's build of `name` may exclude the archive's file of a patched or raised binary.
    fn may_exclude_update(&self, name: &str) -> bool {
        self.parse_channel_stanza(name).is_some_and(|control| {
            list_versioned_relations(&control).any(|(relation, _)| {
                self.builds.get(&*relation.name).is_some_and(|other| {
                    let version = other.patched_version.unwrap_or(other.built_version);
                    other.may_hide_update() && violates_relation(&control, &relation.name, version)
                })
            })
        })
    }

    /// Returns the binaries whose stanzas [`Self::select_versions`] needs. `relations` describes the
    /// archive's binaries that a revision of another may affect.
    pub(super) fn list_names(&self, relations: &[Control]) -> BTreeSet<String> {
        // A revision alone is above an update such as `1.2a` or `1.2-1` of `1.2`.
        let builds = self.builds.iter().filter(|(name, build)| {
            build.may_hide_update()
                || build.shown_version != build.built_version && self.installed.contains_key(**name)
                || self.may_exclude_update(name)
        });
        let mut names = BTreeSet::from_iter(builds.map(|(name, _)| name.to_string()));
        let replacers = relations
            .iter()
            .filter(|control| self.misses_replaced_revision(control));
        names.extend(replacers.map(|control| control.get_value("Package").to_owned()));
        for binaries in self.history.values() {
            let builds = || {
                binaries
                    .keys()
                    .filter_map(|name| self.builds.get(name.as_str()))
            };
            let has_revision = builds().any(|build| build.shown_version != build.built_version);
            let may_be_raised = builds().any(HighestBuild::may_hide_update);
            names.extend(binaries.keys().map(ToString::to_string).filter(|name| {
                may_be_raised || has_revision && !self.offered.contains_key(&**name)
            }));
        }
        while let Some(control) = relations.iter().find(|control| {
            !names.contains(control.get_value("Package"))
                && control.list_bounded_names().any(|name| {
                    names.contains(name)
                        || self
                            .builds
                            .get(name)
                            .is_some_and(|build| build.shown_version != build.built_version)
                })
        }) {
            names.insert(control.get_value("Package").to_owned());
        }
        names
    }

    fn misses_replaced_revision(&self, control: &Control) -> bool {
        control.misses_replaced_revision(|name| {
            list_version_pairs(self.installed.get(name), self.offered.get(name).copied())
        })
    }

    /// Whether `name` is installed only for another architecture, under a revision that no native file has.
    fn lacks_native_file(&self, name: &str, archive: &HashMap<String, Control>) -> bool {
        self.installed
            .get(name)
            .zip(archive.get(name))
            .is_some_and(|(installed, file)| {
                let [installed_version, archive_version] =
                    [installed, file].map(|each| each.get_value("Version"));
                !self.offered.contains_key(name)
                    && installed.get_value("Architecture") != file.get_value("Architecture")
                    && installed_version != archive_version
                    && installed.get_built_version() == archive_version
            })
    }

    /// Whether the archive has the source version of `file` for every installed architecture.
    fn has_all_instances(&self, file: &Control) -> bool {
        self.foreign_instances
            .list_archive_stanzas(file.get_value("Package"), file.get_source_version())
            .is_ok()
    }

    /// Whether `name` is installed under a version that hides a rebuild of `file` for another architecture.
    fn hides_foreign_rebuild(&self, name: &str, file: &Control) -> bool {
        let version = self.builds[name].shown_version;
        self.foreign_instances.has_hidden_rebuild(name, version) && self.has_all_instances(file)
    }

    /// Returns the built version of apt's candidate for `name`, if that is a revised file of `archive`.
    fn find_revised_file<'b>(
        &'b self,
        name: &str,
        archive: &'b HashMap<String, Control>,
        versions: &BTreeMap<&str, String>,
    ) -> Option<&'b str> {
        let build = self.builds.get(name)?;
        let file = archive.get(name)?;
        let version = file.get_value("Version");
        if versions.contains_key(name) && self.has_all_instances(file) {
            return Some(version);
        }
        (build.shown_version.ends_with(ARCHIVE_REVISION)
            && parse_version(version) < parse_version(build.shown_version))
        .then_some(build.built_version)
    }

    /// Adds to `versions` the archive's file of each channel's build that is incompatible with a revised
    /// file. apt compares only the raised version of that file, and would keep the build or remove it.
    fn replace_incompatible_builds(
        &self,
        archive: &'a HashMap<String, Control>,
        versions: &mut BTreeMap<&'a str, String>,
    ) {
        let mut remaining = Vec::from_iter(archive.iter().filter_map(|(name, file)| {
            let control = self.parse_channel_stanza(name)?;
            let build = &self.builds[&**name];
            (parse_version(file.get_value("Version")) < parse_version(build.shown_version)
                && !versions.contains_key(&**name)
                && self.has_all_instances(file))
            .then_some((name.as_str(), control, build, file))
        }));
        loop {
            let incompatible = remaining.extract_if(.., |(name, control, build, file)| {
                let excludes_file = list_versioned_relations(control)
                    .filter(|(each, is_required)| {
                        *is_required || self.installed.contains_key(&each.name)
                    })
                    .any(|(Relation { name, .. }, _)| {
                        self.find_revised_file(&name, archive, versions)
                            .is_some_and(|version| {
                                violates_relation(control, &name, version)
                                    && !violates_relation(file, &name, version)
                            })
                    });
                excludes_file
                    || versions.keys().map(|each| &archive[*each]).any(|sibling| {
                        sibling.get_source_name() == file.get_source_name()
                            && self.has_all_instances(sibling)
                            && violates_relation(sibling, name, build.built_version)
                            && !violates_relation(sibling, name, file.get_value("Version"))
                    })
            });
            let replacements = Vec::from_iter(incompatible.map(|(name, _, build, file)| {
                // The offer is above an installed replacement again, which must not be repeated.
                let installed_version = self
                    .installed
                    .get(name)
                    .filter(|each| each.get_built_version() == file.get_value("Version"))
                    .map(|each| each.get_value("Version").to_owned())
                    .filter(|version| {
                        version.ends_with(ARCHIVE_REVISION)
                            && !self.foreign_instances.has_hidden_rebuild(name, version)
                    });
                let raised_version = format!("{}{ARCHIVE_REVISION}", build.shown_version);
                (name, installed_version.unwrap_or(raised_version))
            }));
            if replacements.is_empty() {
                return;
            }
            versions.extend(replacements);
        }
    }

    /// Returns the version under which to offer each file of `archive` that needs one. See [`must_omit_build`].
    /// `replacements` are those of its files that must replace the installed build.
    pub(super) fn select_versions(
        &self,
        archive: &'a HashMap<String, Control>,
        replacements: &HashMap<String, Control>,
    ) -> BTreeMap<&'a str, String> {
        let mut versions = BTreeMap::new();
        for (&name, build) in &self.builds {
            if archive.get(name).is_some_and(|file| {
                build.hides_update(file)
                    || self.hides_foreign_rebuild(name, file)
                    || replacements.contains_key(name)
                        && parse_version(file.get_value("Version"))
                            <= parse_version(build.shown_version)
            }) {
                versions.insert(name, format!("{}{ARCHIVE_REVISION}", build.shown_version));
            }
        }
        self.replace_incompatible_builds(archive, &mut versions);
        for (&name, build) in &self.builds {
            if self.lacks_native_file(name, archive) {
                versions
                    .entry(name)
                    .or_insert_with(|| build.shown_version.to_owned());
            }
        }
        for (name, control) in archive
            .iter()
            .filter(|(_, control)| self.misses_replaced_revision(control))
        {
            let version = versions
                .get(&**name)
                .map_or(control.get_value("Version"), String::as_str);
            if parse_version(version)
                > self
                    .builds
                    .get(&**name)
                    .and_then(|each| parse_version(each.shown_version))
            {
                versions.insert(
                    name,
                    format!("{version}{ARCHIVE_REVISION}{REPLACES_MARKER}{ARCHIVE_REVISION}"),
                );
            }
        }
        let names = BTreeSet::from_iter(archive.keys().map(String::as_str));
        while let Some((name, version)) = names.iter().find_map(|name| {
            Some((
                *name,
                self.find_compatible_version(name, archive, &versions)?,
            ))
        }) {
            versions.insert(name, version);
        }
        versions
    }

    /// If the archive's file `name` is apt's candidate and breaks a revision, returns a version under
    /// which it does not. Each result raises the file's bound, so repeated calls end.
    fn find_compatible_version(
        &self,
        name: &str,
        archive: &HashMap<String, Control>,
        versions: &BTreeMap<&str, String>,
    ) -> Option<String> {
        let control = &archive[name];
        let archive_version = control.get_value("Version");
        // Returns the shown and the built version of apt's candidate.
        let find_candidate = |name: &str| {
            let from_archive = archive.get(name).map(|control| {
                let built_version = control.get_value("Version");
                (
                    versions.get(name).map_or(built_version, String::as_str),
                    built_version,
                )
            });
            let build = self
                .builds
                .get(name)
                .filter(|_| !versions.contains_key(name))
                .map(|each| (each.shown_version, each.built_version));
            build
                .into_iter()
                .chain(from_archive)
                .max_by_key(|(shown, _)| parse_version(shown))
        };
        let (version, _) = find_candidate(name).filter(|(shown, built)| {
            *built == archive_version && (shown == built || shown.ends_with(ARCHIVE_REVISION))
        })?;
        control.list_bounded_names().find_map(|sibling| {
            let pair = find_candidate(sibling)
                .filter(|pair| control.breaks_revision(version, sibling, *pair))?;
            let revised = if version == archive_version {
                format!("{version}{ARCHIVE_REVISION}")
            } else {
                version.to_owned()
            };
            let bounded = append_sibling_bound(&revised, pair.0) + ARCHIVE_REVISION;
            [revised, bounded]
                .into_iter()
                .find(|version| !control.breaks_revision(version, sibling, pair))
        })
    }

    /// Returns the warning for a `file` that [`Self::select_versions`] has selected, if a patch may be lost.
    pub(super) fn format_warning(&self, name: &str, file: &Control) -> Option<String> {
        let build = self.builds.get(name)?;
        let version = file.get_value("Version");
        if build.hides_update(file) {
            return build
                .patched_version
                .map(|_| format!("the archive's update {version} replaces the patched {name}"));
        }
        (build.is_from_channel
            && parse_version(version) < parse_version(build.shown_version)
            && self.installed.get(name).is_none_or(Control::is_native))
        .then(|| {
            format!("the archive's {name} {version} replaces the channel's build, which is incompatible with an update")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_versions(
        built_version: &str,
        shown_version: &str,
        archive_stanza: &str,
    ) -> Vec<String> {
        let stanza = format!("Package: tool\nVersion: {built_version}\n");
        let history = serde_json::json!({"demo": {"plugin": {"builds": []}, "tool": {"builds": [{
            "blob_id": hearth_core::BlobRef::from_nar(b"").id, "sequence": 1, "stanza": stanza,
            "built_version": built_version, "apt_version": shown_version,
            "yank_version": "1-1+b1+patch.0123abcd",
        }]}}});
        let history = serde_json::from_value(history).unwrap();
        let offered = BTreeMap::new();
        let mut tool = Control::parse(&stanza).unwrap();
        tool.replace_version(shown_version);
        let installed = InstalledBinaries {
            controls: HashMap::from([("tool".to_owned(), tool)]),
            ..Default::default()
        };
        let offers = ArchiveOffers::new(&history, &installed, &offered);
        let control = Control::parse(archive_stanza).unwrap();
        let name = offers
            .list_names(std::slice::from_ref(&control))
            .take(control.get_value("Package"));
        let archive = HashMap::from_iter(name.map(|name| (name, control)));
        offers
            .select_versions(&archive, &HashMap::new())
            .into_values()
            .collect()
    }

    #[test]
    fn revision_hides_no_update_and_defeats_no_replaces() {
        assert_eq!(
            select_versions("1-1", "1-1+~r1", "Package: tool\nVersion: 1-1a"),
            ["1-1+~r1+~r0"]
        );
        let stanza = "Package: successor\nVersion: 1\nReplaces: tool (<= 1-1)";
        let mut control = Control::parse(stanza).unwrap();
        control.replace_version(&select_versions("1-1", "1-1+~r1", stanza)[0]);
        assert_eq!(control.get_value("Replaces"), "tool (<= 1-1), tool");
    }

    #[test]
    fn newer_source_replaces_a_patch_of_the_same_upstream_release() {
        for (version, archive_version, is_offered) in [
            ("1-1+local1", "1-1+deb13u1", true),
            ("1-1.1", "1-1+deb13u1", true),
            ("1-1+deb13u1", "1-1+deb13u1", true),
            ("1-1+local1", "1-1", false),
            ("1-1+local1", "1-1+b2\nSource: demo (1-1)", false),
            ("1-1+local1", "1-2", false),
            ("2-1", "1-1+deb13u1", true),
            ("2-1", "1-1", false),
        ] {
            let actual = select_versions(
                version,
                version,
                &format!("Package: tool\nVersion: {archive_version}"),
            );
            let expected = Vec::from_iter(is_offered.then(|| format!("{version}+~r0")));
            assert_eq!(actual, expected, "{version} {archive_version}");
        }
    }

    #[test]
    fn later_upstream_release_stays_only_while_it_is_offered() {
        for (version, archive_version) in [("2-1", "1-1"), ("1.2.1", "1.2")] {
            assert!(!yields_to_updates(version, archive_version, true));
            assert!(yields_to_updates(version, archive_version, false));
        }
        assert!(!yields_to_updates("0~20240101", "0~20230101", true));
        assert!(yields_to_updates("1.2+local1", "1.2+deb13u1", true));
        for version in ["1-1+local1", "1-1.1", "1:1-1", "1:1-1+local1", "1:0.9-1"] {
            assert!(yields_to_updates(version, "1-1", true));
        }
    }

    #[test]
    fn offered_upstream_release_stays_only_until_the_archive_has_it() {
        let (history, installed) = Default::default();
        for (version, archive_version, expected_count) in [
            ("1:2-1", "1+deb13u1", 0),
            ("1:2-1", "3-1", 1),
            ("2-1+local1", "2-1+deb13u1", 1),
        ] {
            let binary = crate::relation_tests::create_binary("demo", "Package: tool", version);
            let offered = BTreeMap::from([("tool", binary.build.as_ref().unwrap())]);
            let file = Control::parse(&format!("Package: tool\nVersion: {archive_version}"));
            let archive = HashMap::from([("tool".to_owned(), file.unwrap())]);
            let versions = ArchiveOffers::new(&history, &installed, &offered)
                .select_versions(&archive, &HashMap::new());
            assert_eq!(
                versions.len(),
                expected_count,
                "{version} {archive_version}"
            );
        }
    }

    #[test]
    fn replacement_is_offered_above_the_installed_build() {
        let (history, offered) = Default::default();
        let installed = InstalledBinaries::parse(
            "Package: app\nVersion: 1+~r1\nArchitecture: all\nStatus: install ok installed\n",
        );
        let file = Control::parse("Package: app\nVersion: 1\nArchitecture: all").unwrap();
        let archive = HashMap::from([("app".to_owned(), file)]);
        let offers = ArchiveOffers::new(&history, &installed, &offered);
        assert!(offers.select_versions(&archive, &HashMap::new()).is_empty());
        assert_eq!(
            offers.select_versions(&archive, &archive)["app"],
            "1+~r1+~r0"
        );
    }

    #[test]
    fn sibling_from_the_archive_accepts_a_revision() {
        let stanza = "Package: plugin\nVersion: 1-1\nBreaks: tool (>> 1-1)";
        for (version, bound) in [("1-1+~r1", "1-1+~s"), ("1-1+local1+~r2", "1-1+local1+~s")] {
            let mut control = Control::parse(stanza).unwrap();
            control.replace_version(&select_versions("1-1", version, stanza)[0]);
            assert_eq!(control.get_value("Breaks"), format!("tool (>> {bound})"));
        }
        assert!(select_versions("1-1+local1", "1-1+local1", stanza).is_empty());
    }
}
