//! The version under which apt sees a build. `journal/debian-versions.md` has the reasons.
//!
//! apt upgrades only to a higher version, and only the finished build shows whether a `.deb` has
//! changed. So the client appends a *revision*, `+~rSEQUENCE`, which names the release that changed it.

use std::collections::BTreeMap;

use debversion::Version;
use hearth_core::{BlobId, OutputName, PackageName};
use serde::{Deserialize, Serialize};

/// Sorts after the version itself, and before Debian's `+b1`, `+deb13u1` and `.1`.
const REVISION_MARKER: &str = "+~r";
/// Sorts after every revision, and before Debian's suffixes too.
pub(crate) const REVISION_BOUND: &str = "+~s";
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
    pub apt_version: String,
    /// The version in the advisory that yanks it.
    pub yank_version: String,
}

/// The oldest build comes first, and each `apt_version` is higher than the one before.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BinaryHistory {
    pub builds: Vec<Build>,
}

impl BinaryHistory {
    pub(crate) fn find_build(&self, blob_id: BlobId) -> Option<&Build> {
        self.builds.iter().rfind(|build| build.blob_id == blob_id)
    }

    /// Sets the `apt_version` of `build`, and records it unless a later release is recorded.
    /// With `can_share_archive_version`, Debian may have a file of the same version, which apt must not prefer.
    pub(crate) fn record_build(&mut self, mut build: Build, can_share_archive_version: bool) {
        let revision = format!("{REVISION_MARKER}{}", build.sequence);
        build.apt_version.clone_from(&build.built_version);
        if can_share_archive_version {
            build.apt_version += &revision;
        }
        if let Some(last) = self.builds.last_mut() {
            if build.sequence < last.sequence {
                return;
            }
            let lacks_revision =
                can_share_archive_version && last.apt_version == last.built_version;
            if build.blob_id == last.blob_id && !lacks_revision {
                (last.sequence, last.yank_version) = (build.sequence, build.yank_version);
                return;
            }
            // The second is for two contents of one release, after a change of waiver.
            for base in [split_revision(&last.apt_version).0, &last.apt_version] {
                if parse_version(&build.apt_version) <= parse_version(&last.apt_version) {
                    build.apt_version = format!("{base}{revision}");
                }
            }
        }
        self.builds.push(build);
        if self.builds.len() > MAX_BUILD_COUNT {
            self.builds.remove(0);
        }
    }
}

pub(crate) fn parse_version(text: &str) -> Option<Version> {
    text.parse().ok()
}

/// Returns `version` without its revision, and the release that the revision names.
pub(crate) fn split_revision(version: &str) -> (&str, Option<u64>) {
    (version.rsplit_once(REVISION_MARKER))
        .and_then(|(base, sequence)| Some((base, Some(sequence.parse().ok()?))))
        .unwrap_or((version, None))
}

#[cfg(test)]
mod tests {
    use hearth_core::BlobRef;

    use super::*;

    #[test]
    fn version_rises_exactly_when_the_content_changes() {
        let mut history = BinaryHistory::default();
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
            let build = Build {
                blob_id: BlobRef::from_nar(content.as_bytes()).id,
                sequence,
                stanza: String::new(),
                built_version: version.into(),
                apt_version: String::new(),
                yank_version: String::new(),
            };
            history.record_build(build, can_share_archive_version);
            assert_eq!(history.builds.last().unwrap().apt_version, expected);
        }
        assert_eq!(history.builds.len(), MAX_BUILD_COUNT);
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
