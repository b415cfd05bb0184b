//! The version under which apt sees a build. `journal/debian-versions.md` has the reasons.
//!
//! apt upgrades only to a higher version, and only the finished build shows whether a `.deb` has
//! changed. So the client appends a *revision*, `+~rSEQUENCE`, which names the release that changed it.

use std::collections::BTreeMap;
use std::ops::Range;

use hearth_core::{BlobId, OutputName, PackageName};
use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::installed_patches::PatchSearch;
use crate::patch::PATCH_MARKER;
use crate::version_order::Version;

/// Sorts after the version itself, and before Debian's `+b1`, `+deb13u1` and `.1`.
const REVISION_MARKER: &str = "+~r";
/// Sorts after every revision, and before Debian's suffixes too.
pub(crate) const REVISION_BOUND: &str = "+~s";
/// The revision of a file from the archive. No release has this sequence.
pub(crate) const ARCHIVE_REVISION: &str = "+~r0";
/// Precedes the hexadecimal text of a sibling's raised version, which may have `:` and `-`.
const SIBLING_BOUND_MARKER: &str = "+~w";
/// Marks a file whose `Replaces` covers every version of a binary, since dpkg ignores `Provides` there.
pub(crate) const REPLACES_MARKER: &str = "+~x";
/// How many builds of a binary a client remembers, to offer one if the later ones are yanked.
const MAX_BUILD_COUNT: usize = 8;

/// What a client has seen of each package of one channel.
pub(crate) type ChannelHistory = BTreeMap<PackageName, PackageHistory>;
pub(crate) type PackageHistory = BTreeMap<OutputName, BinaryHistory>;

/// One content of a binary, over consecutive releases.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Build {
    pub blob_id: BlobId,
    /// The last release that is known to have this content.
    pub sequence: u64,
    /// As it was built.
    pub stanza: String,
    pub built_version: String,
    /// `built_version`, with a revision if another file may have that version.
    pub apt_version: String,
    /// The version under which it was offered to replace an installed build with a higher one, or to
    /// agree with a sibling that does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub raised_version: Option<String>,
    /// The raised version under which it is installed. A later offer may replace `raised_version`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    installed_version: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offer: Option<Offer>,
    /// In a history without `offer`, this starts with the recipe's version.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    yank_version: Option<String>,
}

/// The release from which apt was last offered a build.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub sequence: u64,
    pub recipe_version: String,
    /// The architectures whose files from the archive were offered under the same version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub foreign_architectures: Vec<String>,
}

impl Offer {
    /// Returns the version of the archive's source.
    pub(crate) fn get_source_version(&self) -> &str {
        strip_recipe_suffixes(&self.recipe_version)
    }
}

impl Build {
    pub(crate) fn has_version(&self, version: &str) -> bool {
        self.apt_version == version
            || self.raised_version.as_deref() == Some(version)
            || self.installed_version.as_deref() == Some(version)
    }

    /// Returns the version of the archive's source to which a patch was applied, if apt was offered that.
    pub(crate) fn find_patched_version(&self) -> Option<&str> {
        let offered_version = self.offer.as_ref().map(|offer| &offer.recipe_version);
        let version = offered_version.or(self.yank_version.as_ref())?;
        version
            .contains(PATCH_MARKER)
            .then(|| strip_recipe_suffixes(version))
    }

    /// Returns the stanza if a patch has given its source another version than the archive's.
    pub(crate) fn parse_if_own_version(&self) -> Option<Control> {
        let archive_version = self.find_patched_version()?;
        Control::parse(&self.stanza)
            .ok()
            .filter(|control| control.get_source_version() != archive_version)
    }

    /// A history from 4ae497b has raised versions in `apt_version`.
    pub(crate) fn migrate_raised_version(&mut self) {
        let base_version = strip_revisions(&self.apt_version);
        if base_version != strip_revisions(&self.built_version) {
            let version = [&self.built_version, &self.apt_version[base_version.len()..]].concat();
            self.raised_version = Some(std::mem::replace(&mut self.apt_version, version));
        }
    }
}

/// The oldest build comes first. No two contents have the same `apt_version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BinaryHistory {
    pub builds: Vec<Build>,
    /// The releases that the last search for an installable build has passed. Their builds are recorded.
    #[serde(default, skip_serializing_if = "Range::is_empty")]
    pub searched_sequences: Range<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patch_search: Option<PatchSearch>,
}

impl BinaryHistory {
    pub(crate) fn find_build(&self, blob_id: BlobId) -> Option<&Build> {
        self.builds.iter().rfind(|build| build.blob_id == blob_id)
    }

    /// Returns the index of the build that apt has seen as `version`.
    pub(crate) fn find_version(&self, version: &str) -> Option<usize> {
        self.builds
            .iter()
            .rposition(|build| build.has_version(version))
    }

    /// Keeps `version` known while it is installed, and returns its build.
    pub(crate) fn record_installed_version(&mut self, version: &str) -> Option<&Build> {
        let index = self.find_version(version);
        for (other_index, build) in self.builds.iter_mut().enumerate() {
            let is_raised = Some(other_index) == index && build.apt_version != version;
            build.installed_version = is_raised.then(|| version.to_owned());
        }
        Some(&self.builds[index?])
    }

    /// Records that the release `sequence` has the file `blob_id`. With `can_share_archive_version`,
    /// Debian may have a source of the same version, whose files apt must not prefer.
    pub(crate) fn record_build(
        &mut self,
        blob_id: BlobId,
        sequence: u64,
        stanza: &Control,
        can_share_archive_version: bool,
    ) {
        let built_version = stanza.get_value("Version");
        // A patch's changelog entry does not raise a version that `debian/rules` sets.
        let needs_revision = can_share_archive_version
            || stanza.get_source_version() != built_version
            || stanza.excludes_sibling_revisions();
        let is_same_build = |build: &Build| {
            build.blob_id == blob_id && !(needs_revision && build.apt_version == built_version)
        };
        let index = self
            .builds
            .partition_point(|build| build.sequence <= sequence);
        if let Some(previous) = self.builds[..index]
            .last_mut()
            .filter(|build| is_same_build(build))
        {
            previous.sequence = sequence;
            return;
        }
        if self.builds[index..].iter().any(is_same_build) {
            return;
        }
        let mut apt_version = built_version.to_owned();
        let revision = format!("{REVISION_MARKER}{sequence}");
        if needs_revision
            || self
                .builds
                .iter()
                .any(|build| build.built_version == built_version)
        {
            apt_version += &revision;
        }
        // One release has two contents after a change of waiver.
        while self.find_version(&apt_version).is_some() {
            apt_version += &revision;
        }
        let build = Build {
            blob_id,
            sequence,
            stanza: stanza.to_string(),
            built_version: built_version.to_owned(),
            apt_version,
            raised_version: None,
            installed_version: None,
            offer: None,
            yank_version: None,
        };
        self.builds.insert(index, build);
    }

    /// Returns the recorded build `blob_id` with the sequence of `offer` and the version to show. That
    /// is higher than its own only if it has to replace an earlier build that is `installed`.
    pub(crate) fn offer_build(
        &mut self,
        blob_id: BlobId,
        offer: Offer,
        installed: Option<&Control>,
    ) -> Option<Build> {
        self.record_installed_version(installed.map_or("", |each| each.get_value("Version")));
        let index = self
            .builds
            .iter()
            .rposition(|build| build.blob_id == blob_id)?;
        let sequence = self.builds[index].offer.insert(offer).sequence;
        let raised_version =
            installed.and_then(|installed| self.find_raised_version(index, installed));
        let build = &mut self.builds[index];
        build.raised_version = raised_version.clone().or(build.raised_version.take());
        Some(Build {
            sequence,
            apt_version: raised_version.unwrap_or_else(|| build.apt_version.clone()),
            ..build.clone()
        })
    }

    /// Gives the `offered` build a revision of `base_version`.
    pub(crate) fn raise_build(&mut self, offered: &mut Build, base_version: &str) {
        let index = self.find_version(&offered.apt_version);
        let sequence = split_revision(&offered.apt_version)
            .1
            .unwrap_or(offered.sequence);
        offered.apt_version = format!("{base_version}{REVISION_MARKER}{sequence}");
        if let Some(index) = index {
            self.builds[index].raised_version = Some(offered.apt_version.clone());
        }
    }

    fn find_raised_version(&self, index: usize, installed: &Control) -> Option<String> {
        let build = &self.builds[index];
        let installed_version = installed.get_value("Version");
        if parse_version(&build.apt_version) >= parse_version(installed_version) {
            return None;
        }
        let (base_version, installed_revision) = split_revision(installed_version);
        let lacks_update =
            |version| parse_version(version) < parse_version(installed.get_source_version());
        if installed_version.ends_with(ARCHIVE_REVISION)
            && build.find_patched_version().is_some_and(lacks_update)
        {
            return None;
        }
        let sequence = split_revision(&build.apt_version)
            .1
            .unwrap_or(build.sequence);
        let patch_sequence = self
            .patch_search
            .as_ref()
            .filter(|search| {
                search.built_version == installed.get_built_version()
                    && search.built_version != build.built_version
            })
            .and_then(|search| search.found_sequence);
        let (is_installed, is_newer) = match self.find_version(installed_version) {
            Some(installed_index) => (
                self.builds[installed_index].blob_id == build.blob_id,
                installed_index < index,
            ),
            // Debian's update may have the version of the patch that it replaced.
            None if installed_version.ends_with(ARCHIVE_REVISION) => {
                let [old, new] =
                    [installed.get_built_version(), &build.built_version].map(parse_version);
                let lacks_update = build.find_patched_version().is_some_and(|version| {
                    parse_version(version) < parse_version(installed.get_source_version())
                });
                (false, old < new || old == new && !lacks_update)
            }
            None if patch_sequence.is_some_and(|each| each < build.sequence) => (false, true),
            // It is from another channel, from the archive, or from a history that was lost.
            None => (
                installed_revision? == sequence
                    && installed.get_built_version() == build.built_version,
                parse_version(installed.get_built_version()) <= parse_version(&build.built_version),
            ),
        };
        if is_installed {
            return Some(installed_version.to_owned());
        }
        [base_version, installed_version]
            .into_iter()
            .map(|base| format!("{base}{REVISION_MARKER}{sequence}"))
            .find(|version| is_newer && parse_version(version) > parse_version(installed_version))
    }

    /// Forgets the oldest builds, except the `offered` and the `installed` one.
    pub(crate) fn remove_old_builds(
        &mut self,
        offered: Option<&Build>,
        installed: Option<&Control>,
    ) {
        let kept_indexes = [
            offered.map(|build| &*build.apt_version),
            installed.map(|control| control.get_value("Version")),
        ]
        .map(|version| self.find_version(version?));
        for index in (0..self.builds.len().saturating_sub(MAX_BUILD_COUNT)).rev() {
            if !kept_indexes.contains(&Some(index)) {
                self.builds.remove(index);
            }
        }
    }
}

/// Returns apt's version and the built version of the higher of `installed` and `offered`, if it is raised.
pub(crate) fn find_raised_candidate<'a>(
    installed: Option<&'a Control>,
    offered: Option<&'a Build>,
) -> Option<(&'a str, &'a str)> {
    list_version_pairs(installed, offered)
        .into_iter()
        .max_by_key(|(version, _)| parse_version(version))
        .filter(|(version, built_version)| strip_revisions(version) != *built_version)
}

/// Returns apt's version and the built version of `offered` and of `installed`.
pub(crate) fn list_version_pairs<'a>(
    installed: Option<&'a Control>,
    offered: Option<&'a Build>,
) -> Vec<(&'a str, &'a str)> {
    let offered = offered.map(|build| (&*build.apt_version, &*build.built_version));
    let installed = installed.map(|each| (each.get_value("Version"), each.get_built_version()));
    offered.into_iter().chain(installed).collect()
}

/// Returns `version` with the limit up to which its file accepts a sibling's versions. A revision must
/// follow. The limit is in the version because apt takes equal versions for equal files.
pub(crate) fn append_sibling_bound(version: &str, sibling_version: &str) -> String {
    format!(
        "{version}{SIBLING_BOUND_MARKER}{}",
        hex::encode(strip_revisions(sibling_version))
    )
}

pub(crate) fn find_sibling_bound(version: &str) -> Option<String> {
    let digits = version
        .rsplit_once(SIBLING_BOUND_MARKER)?
        .1
        .split('+')
        .next()?;
    String::from_utf8(hex::decode(digits).ok()?)
        .ok()
        .filter(|text| parse_version(text).is_some())
}

/// Returns the source's version in that of an imported recipe, `VERSION[+bN][+patch.DIGEST]`.
pub(crate) fn strip_recipe_suffixes(version: &str) -> &str {
    let version = version
        .rsplit_once(PATCH_MARKER)
        .map_or(version, |(base, _)| base);
    version
        .rsplit_once("+b")
        .filter(|(_, number)| number.parse::<u32>().is_ok())
        .map_or(version, |(base, _)| base)
}

pub(crate) fn strip_revisions(version: &str) -> &str {
    version
        .split_once(REVISION_MARKER)
        .map_or(version, |(base, _)| base)
}

pub(crate) fn parse_version(text: &str) -> Option<Version> {
    text.parse().ok()
}

/// Returns `version` without its revision, and the release that the revision names.
pub(crate) fn split_revision(version: &str) -> (&str, Option<u64>) {
    version
        .rsplit_once(REVISION_MARKER)
        .and_then(|(base, sequence)| Some((base, Some(sequence.parse().ok()?))))
        .unwrap_or((version, None))
}

#[cfg(test)]
mod tests {
    use hearth_core::BlobRef;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// A client's history of one binary, and dpkg's record of it.
    #[derive(Default)]
    struct Machine {
        history: BinaryHistory,
        installed: Option<Control>,
    }

    impl Machine {
        fn record_build(
            &mut self,
            sequence: u64,
            content: &str,
            version: &str,
            can_share_archive_version: bool,
        ) -> BlobId {
            let stanza = format!("Package: tool\nContent: {content}\nVersion: {version}\n");
            let id = BlobRef::from_nar(stanza.as_bytes()).id;
            self.history.record_build(
                id,
                sequence,
                &Control::parse(&stanza).unwrap(),
                can_share_archive_version,
            );
            id
        }

        fn offer_build(&mut self, id: BlobId) -> Build {
            let offer = Offer {
                sequence: 0,
                recipe_version: String::new(),
                foreign_architectures: Vec::new(),
            };
            let build = self.history.offer_build(id, offer, self.installed.as_ref());
            self.history
                .remove_old_builds(build.as_ref(), self.installed.as_ref());
            build.unwrap()
        }

        /// Returns whether `build` is an upgrade.
        fn install_if_higher(&mut self, build: &Build) -> bool {
            let installed_version = self
                .installed
                .as_ref()
                .and_then(|each| parse_version(each.get_value("Version")));
            let is_upgrade = parse_version(&build.apt_version) > installed_version;
            if is_upgrade {
                let control = self
                    .installed
                    .insert(Control::parse(&build.stanza).unwrap());
                if build.apt_version != build.built_version {
                    control.replace_version(&build.apt_version);
                }
            }
            is_upgrade
        }
    }

    /// The model: an upgrade gives the latest content, happens only if that differs from the installed
    /// one or has changed since, and no version is above both the built and the installed one.
    #[test]
    fn random_history_raises_a_version_only_above_the_installed_one() {
        let versions = ["1-1", "1-1+deb13u1", "1-1+local1", "1-1+local2", "2-1"];
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut machine = Machine::default();
            let mut content = String::new();
            let mut version = versions[0];
            let mut has_changed = true;
            for sequence in 1..30 {
                if random.random_bool(0.7) {
                    content = random.random_range(0..3).to_string();
                    version = versions[random.random_range(0..versions.len())];
                    has_changed = true;
                }
                if random.random_bool(0.1) {
                    machine.installed = None;
                    has_changed = true;
                }
                let id =
                    machine.record_build(sequence, &content, version, !version.contains("local"));
                let build = machine.offer_build(id);
                let installed_version = machine
                    .installed
                    .as_ref()
                    .map_or("0", |each| each.get_value("Version"));
                let context = format!("seed {seed}: {installed_version} to {build:?}");
                let max_version =
                    parse_version(version).max(parse_version(strip_revisions(installed_version)));
                assert_eq!(
                    parse_version(strip_revisions(&build.apt_version)),
                    max_version,
                    "{context}"
                );
                if random.random_bool(0.4) {
                    assert!(
                        !machine.install_if_higher(&build) || has_changed,
                        "{context}"
                    );
                    has_changed = false;
                    let installed = machine.installed.as_ref().unwrap();
                    let actual = (
                        installed.get_value("Content"),
                        installed.get_built_version(),
                    );
                    assert_eq!(actual, (&*content, version), "{context}");
                }
            }
        }
    }

    #[test]
    fn patch_of_an_older_source_does_not_replace_the_archives_update() {
        for (version, expected) in [("1-1", "1-1+local1"), ("1-1+deb13u1", "1-1+local1+~r1")] {
            let mut machine = Machine::default();
            let mut installed = Control::parse("Package: tool\nVersion: 1-1+deb13u1").unwrap();
            installed.replace_version("1-1+local1+~r0");
            let id = machine.record_build(1, "patched", &format!("{version}+local1"), false);
            let offer = Offer {
                sequence: 1,
                recipe_version: format!("{version}+patch.0123abcd"),
                foreign_architectures: Vec::new(),
            };
            let build = machine.history.offer_build(id, offer, Some(&installed));
            assert_eq!(build.unwrap().apt_version, expected);
        }
    }

    #[test]
    fn late_build_is_recorded_and_does_not_replace_a_later_one() {
        let mut machine = Machine::default();
        let id = machine.record_build(3, "third", "1", true);
        let build = machine.offer_build(id);
        machine.install_if_higher(&build);
        let id = machine.record_build(2, "second", "1", true);
        assert_eq!(machine.offer_build(id).apt_version, "1+~r2");
    }

    #[test]
    fn build_replaces_a_higher_revision_from_another_channel() {
        let mut machine = Machine::default();
        for (sequence, version, is_upgrade) in [
            (4, "2", true),
            (3, "2", true),
            (3, "2", false),
            (9, "1", false),
        ] {
            machine.history = BinaryHistory::default();
            let id = machine.record_build(sequence, &sequence.to_string(), version, true);
            let build = machine.offer_build(id);
            assert_eq!(machine.install_if_higher(&build), is_upgrade, "{build:?}");
        }
    }

    #[test]
    fn patched_binary_gets_a_revision_unless_the_patch_sets_its_version() {
        for (fields, expected) in [
            ("1+local1\nSource: demo", "1+local1"),
            ("14\nSource: demo (1+local1)", "14+~r1"),
            ("1+local1\nBreaks: data (>> 1+local1)", "1+local1+~r1"),
        ] {
            let mut machine = Machine::default();
            let id = machine.record_build(1, "patched", fields, false);
            assert_eq!(machine.offer_build(id).apt_version, expected);
        }
    }

    #[test]
    fn raised_version_of_an_old_history_stays_only_where_it_is_installed() {
        for (is_installed, expected) in [(true, "2+~r2"), (false, "1+~r2")] {
            let mut machine = Machine::default();
            let id = BlobRef::from_nar(b"").id;
            let mut build: Build = serde_json::from_value(serde_json::json!({
                "blob_id": id, "sequence": 2, "stanza": "Package: tool\nVersion: 1\n",
                "built_version": "1", "apt_version": "2+~r2", "yank_version": "1+build.0",
            }))
            .unwrap();
            assert!(!is_installed || machine.install_if_higher(&build));
            build.migrate_raised_version();
            machine.history.builds.push(build);
            assert_eq!(machine.offer_build(id).apt_version, expected);
        }
    }

    #[test]
    fn version_rises_exactly_when_the_content_changes() {
        let mut machine = Machine::default();
        for (sequence, content, version, can_share_archive_version, expected) in [
            (1, "archive", "1:2-1", false, "1:2-1"),
            (2, "archive", "1:2-1", true, "1:2-1+~r2"),
            (3, "archive", "1:2-1", true, "1:2-1+~r2"),
            (10, "rebuilt", "1:2-1", true, "1:2-1+~r10"),
            (9, "accepted late", "1:2-1", true, "1:2-1+~r10"),
            (11, "patched", "1:2-1+fix1", false, "1:2-1+fix1"),
            (12, "corrected", "1:2-1+fix1", false, "1:2-1+fix1+~r12"),
            (13, "rebuilt", "1:2-1", true, "1:2-1+fix1+~r13"),
            (14, "secured", "1:2-1+deb13u1", true, "1:2-1+fix1+~r14"),
            (14, "waived", "1:2-1+deb13u1", true, "1:2-1+fix1+~r14+~r14"),
            (15, "uploaded", "1:2-2", true, "1:2-2+~r15"),
        ] {
            machine.record_build(sequence, content, version, can_share_archive_version);
            let build = machine.offer_build(machine.history.builds.last().unwrap().blob_id);
            assert_eq!(build.apt_version, expected);
            machine.install_if_higher(&build);
        }
        assert_eq!(machine.history.builds.len(), MAX_BUILD_COUNT);
    }

    #[test]
    fn every_update_by_debian_is_higher_than_a_revision() {
        let revised = parse_version(&format!("2-1{REVISION_MARKER}999"));
        assert!(revised > parse_version("2-1"));
        for update in ["2-1+b1", "2-1+deb13u1", "2-1.1", "2-2~deb13u1", "2.1-0"] {
            assert!(revised < parse_version(update), "{update}");
        }
    }
}
