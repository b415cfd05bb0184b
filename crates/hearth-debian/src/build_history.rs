//! The builds of each binary that a client has seen, and the revision that it has assigned to each.

use std::collections::BTreeMap;
use std::ops::Range;

use hearth_core::{BlobId, OutputName, PackageName};
use serde::{Deserialize, Serialize};

use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::installed_patches::PatchSearch;
use crate::own_version::find_archive_version;
use crate::version::{
    append_revision, is_alias_of, is_lower, is_revision_of, split_patch_suffix, split_revision,
    strip_recipe_suffixes, strip_revisions,
};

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
    /// The base version, if that is not `built_version`. See [`crate::own_version`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    base_version: Option<String>,
    /// The base version with a revision.
    pub apt_version: String,
    /// The `apt_version` that an earlier method assigned, if that was the patch's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    former_version: Option<String>,
    /// The last version above `apt_version` under which it was offered.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    raised_version: Option<String>,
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
    /// The binaries that it depends on, and that its root had from the channel.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rebuilt_dependencies: Vec<String>,
    /// Whether only a waiver admits it in that release.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_waived: bool,
}

impl Build {
    /// Whether apt or dpkg may know this build as `version`.
    pub(crate) fn has_version(&self, version: &str) -> bool {
        [
            &self.former_version,
            &self.raised_version,
            &self.installed_version,
        ]
        .into_iter()
        .flatten()
        .chain([&self.apt_version])
        .any(|known_version| known_version == version || is_alias_of(version, known_version))
    }

    pub(crate) fn get_base_version(&self) -> &str {
        self.base_version.as_deref().unwrap_or(&self.built_version)
    }

    /// Returns the version of the archive's source, or an empty text if apt was not offered this build.
    pub(crate) fn get_source_version(&self) -> &str {
        strip_recipe_suffixes(self.get_recipe_version())
    }

    pub(crate) fn is_patched(&self) -> bool {
        !split_patch_suffix(self.get_recipe_version()).1.is_empty()
    }

    /// Returns the version of the archive's binary from which it derives.
    pub(crate) fn compute_archive_version(&self) -> String {
        Control::parse(&self.stanza)
            .ok()
            .and_then(|control| find_archive_version(&control, self.get_recipe_version()))
            .unwrap_or_else(|| self.get_base_version().to_owned())
    }

    fn get_recipe_version(&self) -> &str {
        let offered_version = self.offer.as_ref().map(|offer| &offer.recipe_version);
        offered_version
            .or(self.yank_version.as_ref())
            .map_or("", String::as_str)
    }

    fn get_revision_sequence(&self) -> u64 {
        split_revision(&self.apt_version).1.unwrap_or(self.sequence)
    }

    /// A history from 4ae497b has raised versions in `apt_version`.
    pub(crate) fn migrate_raised_version(&mut self) {
        let base_version = strip_revisions(&self.apt_version);
        if base_version != strip_revisions(self.get_base_version()) {
            let version = [&self.built_version, &self.apt_version[base_version.len()..]].concat();
            self.raised_version = Some(std::mem::replace(&mut self.apt_version, version));
        }
    }
}

/// The oldest build comes first. No two contents have the same `apt_version`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BinaryHistory {
    pub builds: Vec<Build>,
    /// The version of the build in the last index, if that has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offered_version: Option<String>,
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

    /// Returns the build of `offered_version`, as [`Self::offer_build`] returned it.
    pub(crate) fn find_last_offer(&self) -> Option<Build> {
        let apt_version = self.offered_version.clone()?;
        let build = &self.builds[self.find_version(&apt_version)?];
        Some(Build {
            sequence: build.offer.as_ref()?.sequence,
            apt_version,
            ..build.clone()
        })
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

    /// Records that the release `sequence` has the file `blob_id`. `base_version` defaults to the built one.
    pub(crate) fn record_build(
        &mut self,
        blob_id: BlobId,
        sequence: u64,
        stanza: &Control,
        base_version: Option<String>,
    ) {
        self.migrate_own_versions(blob_id, base_version.as_ref());
        let index = self
            .builds
            .partition_point(|build| build.sequence <= sequence);
        if let Some(previous) = self.builds[..index].last_mut()
            && previous.blob_id == blob_id
        {
            previous.sequence = sequence;
            return;
        }
        if self.builds[index..]
            .iter()
            .any(|build| build.blob_id == blob_id)
        {
            return;
        }
        let built_version = stanza.get_value("Version");
        let build = Build {
            blob_id,
            sequence,
            stanza: stanza.to_string(),
            built_version: built_version.to_owned(),
            apt_version: self
                .create_version(base_version.as_deref().unwrap_or(built_version), sequence),
            base_version,
            former_version: None,
            raised_version: None,
            installed_version: None,
            offer: None,
            yank_version: None,
        };
        self.builds.insert(index, build);
    }

    /// Returns an unused revision of `base_version`. One release has two contents after a change of waiver.
    fn create_version(&self, base_version: &str, sequence: u64) -> String {
        let mut version = append_revision(base_version, sequence);
        while self.find_version(&version).is_some() {
            version = append_revision(&version, sequence);
        }
        version
    }

    /// Assigns a revision of `base_version` to each build `blob_id` that has its patch's version.
    fn migrate_own_versions(&mut self, blob_id: BlobId, base_version: Option<&String>) {
        while let Some(index) = self.builds.iter().position(|build| {
            build.blob_id == blob_id
                && build.former_version.is_none()
                && (build.apt_version == build.built_version
                    || build.base_version.is_none() && base_version.is_some())
        }) {
            let build = &self.builds[index];
            let version = self.create_version(
                base_version.unwrap_or(&build.built_version),
                build.get_revision_sequence(),
            );
            let build = &mut self.builds[index];
            build.base_version = base_version.cloned();
            build.former_version = Some(std::mem::replace(&mut build.apt_version, version));
        }
    }

    /// Returns the recorded build `blob_id` of the binary `name`, with the sequence of `offer` and the version
    /// to show. That exceeds the archive's rebuild for another architecture, and an earlier installed revision.
    pub(crate) fn offer_build(
        &mut self,
        name: &str,
        blob_id: BlobId,
        offer: Offer,
        installed: &InstalledBinaries,
    ) -> Option<Build> {
        let instances = &installed.foreign_instances;
        let installed = installed.controls.get(name);
        let installed_version = installed.map_or("", |control| control.get_value("Version"));
        self.record_installed_version(installed_version);
        let build = self
            .builds
            .iter_mut()
            .rfind(|build| build.blob_id == blob_id)?;
        let mut offered = Build {
            sequence: build.offer.insert(offer).sequence,
            ..build.clone()
        };
        if let Some(version) = instances.find_higher_rebuild(
            name,
            offered.get_source_version(),
            offered.get_base_version(),
        ) {
            self.raise_build(&mut offered, version);
        }
        if let Some(installed) = installed {
            self.raise_above_revision(&mut offered, installed);
        }
        if offered.apt_version == installed_version && instances.has_pending_rebuild(name) {
            self.raise_build(&mut offered, installed_version);
        }
        Some(offered)
    }

    /// Gives the `offered` build a revision of `version`.
    pub(crate) fn raise_build(&mut self, offered: &mut Build, version: &str) {
        let raised_version = append_revision(version, offered.get_revision_sequence());
        self.set_raised_version(offered, raised_version);
    }

    fn set_raised_version(&mut self, offered: &mut Build, version: String) {
        if let Some(build) = self
            .builds
            .iter_mut()
            .rfind(|build| build.blob_id == offered.blob_id)
        {
            build.raised_version = Some(version.clone());
        }
        offered.apt_version = version;
    }

    /// Raises `offered` if it is or replaces `installed`, and that has a higher revision of the same version.
    fn raise_above_revision(&mut self, offered: &mut Build, installed: &Control) {
        let installed_version = installed.get_value("Version");
        if !is_revision_of(installed_version, strip_revisions(&offered.apt_version))
            || !is_lower(&offered.apt_version, installed_version)
        {
            return;
        }
        let is_installed = match self.find_version(installed_version) {
            Some(index) => self.builds[index].blob_id == offered.blob_id,
            // It is from another channel, from the archive, or from a history that was lost.
            None => split_revision(installed_version).1 == Some(offered.get_revision_sequence()),
        };
        if is_installed {
            self.set_raised_version(offered, installed_version.to_owned());
        } else if self.is_successor(offered, installed_version, installed.get_base_version()) {
            self.raise_build(offered, installed_version);
        }
    }

    /// Whether `build` is no earlier than the file that dpkg has as `installed_version`, which derives
    /// from the archive's `archive_version`.
    pub(crate) fn is_successor(
        &self,
        build: &Build,
        installed_version: &str,
        archive_version: &str,
    ) -> bool {
        match self.find_version(installed_version) {
            Some(index) => self.builds[index..]
                .iter()
                .any(|other| other.blob_id == build.blob_id),
            None => !is_lower(build.get_base_version(), archive_version),
        }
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

/// Returns the shown and the base version of `offered` and of `installed`.
pub(crate) fn list_version_pairs<'a>(
    installed: Option<&'a Control>,
    offered: Option<&'a Build>,
) -> Vec<(&'a str, &'a str)> {
    let offered = offered.map(|build| (&*build.apt_version, build.get_base_version()));
    let installed =
        installed.map(|control| (control.get_value("Version"), control.get_base_version()));
    offered.into_iter().chain(installed).collect()
}

#[cfg(test)]
#[path = "build_history_tests.rs"]
mod tests;
