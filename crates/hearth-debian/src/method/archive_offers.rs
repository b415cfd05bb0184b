//! Selects the files of Debian's archive that a channel offers under another version.
//!
//! A patch's `1+local1` is above the archive's `1+deb13u1`, and so is every build that replaces it. That
//! update is therefore raised too. So is a file that would break a sibling, or fail to replace a binary,
//! because of its revision.
//!
//! The channel's builds and these offers together keep three invariants, which `model_tests.rs` checks:
//!
//! 1. No version that came from the channel hides an update of the archive. The one exception is a
//!    patch to a later upstream release, while the channel offers that version.
//! 2. The highest versions of all binaries can be installed together. Beside the patched build of a
//!    dropped source, that holds only for the installed ones.
//! 3. So `apt full-upgrade` removes nothing, on any architecture.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::control::Control;
use crate::version::{
    ARCHIVE_REVISION, Build, ChannelHistory, REPLACES_MARKER, append_sibling_bound,
    list_version_pairs, parse_version, strip_revisions,
};

/// The higher of the installed and the offered build of a binary.
struct HighestBuild<'a> {
    shown_version: &'a str,
    built_version: &'a str,
    /// The archive's version of the source, if a patch gave it a higher one that an update is to replace.
    patched_version: Option<&'a str>,
}

/// Whether an update of `archive_version` replaces the patch that gave the source `version`. A later
/// upstream release stays while it `is_offered`.
fn yields_to_updates(version: &str, archive_version: &str, is_offered: bool) -> bool {
    let [upstream, archive_upstream] = [version, archive_version]
        .map(|text| text.rsplit_once('-').map_or(text, |(upstream, _)| upstream));
    // The native `1.2+deb13u1` is an update of the upstream release `1.2`.
    let native_upstream = (["+deb", "~deb", "+nmu"].into_iter())
        .filter_map(|marker| Some(archive_version.split_once(marker)?.0))
        .min()
        .filter(|_| archive_upstream == archive_version);
    let suffix = (version.strip_prefix(archive_version))
        .or_else(|| version.strip_prefix(native_upstream?))
        .unwrap_or("0");
    // `1.2.1` is a later upstream release of the native `1.2`.
    let suffix = suffix.strip_prefix('.').unwrap_or(suffix);
    let is_later_upstream =
        upstream != archive_upstream && suffix.starts_with(|first: char| first.is_ascii_digit());
    version != archive_version && !(is_later_upstream && is_offered)
}

impl<'a> HighestBuild<'a> {
    fn from_offer(build: &'a Build) -> Self {
        Self {
            shown_version: &build.apt_version,
            built_version: &build.built_version,
            patched_version: build.find_patched_version().filter(|version| {
                Control::parse(&build.stanza).is_ok_and(|control| {
                    yields_to_updates(control.get_source_version(), version, true)
                })
            }),
        }
    }

    fn may_hide_update(&self) -> bool {
        self.patched_version.is_some() || strip_revisions(self.shown_version) != self.built_version
    }

    fn hides_update(&self, update: &Control) -> bool {
        let version = parse_version(update.get_value("Version"));
        let has_newer_source = |patched_version| {
            parse_version(patched_version) < parse_version(update.get_source_version())
        };
        version <= parse_version(self.shown_version)
            && (parse_version(self.built_version) < version
                || self.patched_version.is_some_and(has_newer_source))
    }
}

pub(super) struct ArchiveOffers<'a> {
    history: &'a ChannelHistory,
    installed: &'a HashMap<String, Control>,
    offered: &'a BTreeMap<&'a str, &'a Build>,
    builds: BTreeMap<&'a str, HighestBuild<'a>>,
}

impl<'a> ArchiveOffers<'a> {
    /// `history` still has the sources that the channel has dropped.
    pub(super) fn new(
        history: &'a ChannelHistory,
        installed: &'a HashMap<String, Control>,
        offered: &'a BTreeMap<&'a str, &'a Build>,
    ) -> Self {
        let mut builds = BTreeMap::from_iter(installed.iter().map(|(name, control)| {
            let build = HighestBuild {
                shown_version: control.get_value("Version"),
                built_version: control.get_built_version(),
                patched_version: None,
            };
            (name.as_str(), build)
        }));
        let (mut kept_patches, mut yielding_sources) = (Vec::new(), BTreeSet::new());
        for (name, binary) in history.values().flatten() {
            let Some(build) = builds.get_mut(name.as_str()) else {
                continue;
            };
            let recorded_version = (binary.find_version(build.shown_version)).and_then(|index| {
                build.built_version = &binary.builds[index].built_version;
                binary.builds[index].find_patched_version()
            });
            let searched_version = (binary.patch_search.as_ref())
                .filter(|search| search.built_version == build.built_version)
                .filter(|_| !build.shown_version.ends_with(ARCHIVE_REVISION))
                .and_then(|search| search.patched_version.as_deref());
            if let Some(version) = recorded_version.or(searched_version) {
                // The instance of another architecture has the archive's version in `Source`.
                let control = (binary.find_version(build.shown_version))
                    .and_then(|index| Control::parse(&binary.builds[index].stanza).ok());
                let source_version =
                    (control.as_ref()).map_or(build.built_version, Control::get_source_version);
                let is_offered = (offered.get(name.as_str()))
                    .is_some_and(|offer| offer.built_version == build.built_version);
                let source = (
                    installed[name.as_str()].get_source_name(),
                    source_version.to_owned(),
                );
                if yields_to_updates(source_version, version, is_offered) {
                    build.patched_version = Some(version);
                    yielding_sources.insert(source);
                } else {
                    kept_patches.push((name.as_str(), source, version));
                }
            }
        }
        // The binaries of one upstream release return to the archive's together.
        for (name, source, version) in kept_patches {
            if yielding_sources.contains(&source) {
                builds
                    .entry(name)
                    .and_modify(|build| build.patched_version = Some(version));
            }
        }
        for (name, build) in offered {
            let installed_version = builds
                .get(name)
                .and_then(|each| parse_version(each.shown_version));
            if installed_version < parse_version(&build.apt_version) {
                builds.insert(name, HighestBuild::from_offer(build));
            }
        }
        Self {
            history,
            installed,
            offered,
            builds,
        }
    }

    /// Returns the binaries whose stanzas [`Self::select_versions`] needs. `relations` describes the
    /// archive's binaries that a revision of another may affect.
    pub(super) fn list_names(&self, relations: &[Control]) -> BTreeSet<String> {
        // A revision alone is above an update such as `1.2a` or `1.2-1` of `1.2`.
        let builds = self.builds.iter().filter(|(name, build)| {
            build.may_hide_update()
                || build.shown_version != build.built_version && self.installed.contains_key(**name)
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
            names.extend((binaries.keys().map(ToString::to_string)).filter(|name| {
                may_be_raised || has_revision && !self.offered.contains_key(&**name)
            }));
        }
        while let Some(control) = relations.iter().find(|control| {
            !names.contains(control.get_value("Package"))
                && control.list_bounded_names().any(|name| {
                    names.contains(name)
                        || (self.builds.get(name))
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
        (self.installed.get(name).zip(archive.get(name))).is_some_and(|(installed, file)| {
            let [installed_version, archive_version] =
                [installed, file].map(|each| each.get_value("Version"));
            !self.offered.contains_key(name)
                && installed.get_value("Architecture") != file.get_value("Architecture")
                && installed_version != archive_version
                && installed.get_built_version() == archive_version
        })
    }

    /// Returns the version under which to offer each file of `archive` that needs one.
    pub(super) fn select_versions(
        &self,
        archive: &'a HashMap<String, Control>,
    ) -> BTreeMap<&'a str, String> {
        let mut versions = BTreeMap::new();
        for (&name, build) in &self.builds {
            if archive
                .get(name)
                .is_some_and(|update| build.hides_update(update))
            {
                versions.insert(name, format!("{}{ARCHIVE_REVISION}", build.shown_version));
            } else if self.lacks_native_file(name, archive) {
                versions.insert(name, build.shown_version.to_owned());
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
                > (self.builds.get(&**name)).and_then(|each| parse_version(each.shown_version))
            {
                versions.insert(
                    name,
                    format!("{version}{ARCHIVE_REVISION}{REPLACES_MARKER}{ARCHIVE_REVISION}"),
                );
            }
        }
        let names = BTreeSet::from_iter(archive.keys().map(String::as_str));
        while let Some((name, version)) = (names.iter()).find_map(|name| {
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
            let build =
                (self.builds.get(name)).map(|each| (each.shown_version, each.built_version));
            (build.into_iter().chain(from_archive)).max_by_key(|(shown, _)| parse_version(shown))
        };
        let (version, _) = find_candidate(name).filter(|(shown, built)| {
            *built == archive_version && (shown == built || shown.ends_with(ARCHIVE_REVISION))
        })?;
        control.list_bounded_names().find_map(|sibling| {
            let pair = find_candidate(sibling)
                .filter(|pair| control.breaks_revision(version, sibling, *pair))?;
            let revised = match version == archive_version {
                true => format!("{version}{ARCHIVE_REVISION}"),
                false => version.to_owned(),
            };
            let bounded = append_sibling_bound(&revised, pair.0) + ARCHIVE_REVISION;
            ([revised, bounded].into_iter())
                .find(|version| !control.breaks_revision(version, sibling, pair))
        })
    }

    /// Whether the file `update` replaces a patched build of `name`.
    pub(super) fn replaces_patch(&self, name: &str, update: &Control) -> bool {
        (self.builds.get(name))
            .is_some_and(|build| build.patched_version.is_some() && build.hides_update(update))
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
        let (history, offered) = (serde_json::from_value(history).unwrap(), BTreeMap::new());
        let mut tool = Control::parse(&stanza).unwrap();
        tool.replace_version(shown_version);
        let installed = HashMap::from([("tool".to_owned(), tool)]);
        let offers = ArchiveOffers::new(&history, &installed, &offered);
        let control = Control::parse(archive_stanza).unwrap();
        let name = offers
            .list_names(std::slice::from_ref(&control))
            .take(control.get_value("Package"));
        let archive = HashMap::from_iter(name.map(|name| (name, control)));
        offers.select_versions(&archive).into_values().collect()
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
        for version in ["1-1+local1", "1-1.1"] {
            assert!(yields_to_updates(version, "1-1", true));
        }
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
