//! Identifies the installed files that came from a channel.

use std::collections::HashMap;

use crate::build_history::ChannelHistory;
use crate::control::Control;
use crate::installed::InstalledBinaries;
use crate::version::{ARCHIVE_REVISION, split_revision};

pub(super) struct InstalledBuild<'a> {
    pub control: &'a Control,
    /// As dpkg has it.
    pub version: &'a str,
    /// The version of the archive's binary from which it derives.
    pub archive_version: String,
    pub is_patched: bool,
}

impl<'a> InstalledBuild<'a> {
    /// Whether it is a file of the archive with a revision.
    pub(super) fn is_archive_file(&self) -> bool {
        self.version.ends_with(ARCHIVE_REVISION)
    }

    fn new(control: &'a Control, archive_version: String, is_patched: bool) -> Self {
        Self {
            control,
            version: control.get_value("Version"),
            archive_version,
            is_patched,
        }
    }
}

/// Returns each of `installed` that has a revision or is in `history`, by name.
pub(super) fn list_installed_builds<'a>(
    installed: &'a InstalledBinaries,
    history: &ChannelHistory,
) -> HashMap<&'a str, InstalledBuild<'a>> {
    let mut builds = HashMap::new();
    for (name, control) in &installed.controls {
        if split_revision(control.get_value("Version")).1.is_some() {
            let base_version = control.get_base_version().to_owned();
            builds.insert(&**name, InstalledBuild::new(control, base_version, false));
        }
    }
    for (name, binary) in history.values().flatten() {
        let Some((name, control)) = installed.controls.get_key_value(name.as_str()) else {
            continue;
        };
        let version = control.get_value("Version");
        let recorded_build = binary
            .find_version(version)
            .map(|index| &binary.builds[index]);
        let searched_build = binary
            .patch_search
            .as_ref()
            .filter(|search| search.built_version == control.get_base_version())
            .filter(|_| !version.ends_with(ARCHIVE_REVISION))
            .filter(|_| recorded_build.is_none_or(|build| build.offer.is_none()))
            .and_then(|search| search.patched_version.clone())
            .map(|archive_version| InstalledBuild::new(control, archive_version, true));
        let recorded_build = recorded_build.map(|build| {
            InstalledBuild::new(control, build.compute_archive_version(), build.is_patched())
        });
        builds.extend(
            searched_build
                .or(recorded_build)
                .map(|build| (&**name, build)),
        );
    }
    builds
}
