//! The yanks that a client knows of. They are outside every profile, so a rollback keeps them.

use hearth_api::read_trust_file;
use hearth_core::{Advisory, ChannelName, OutputRef, PackageName, is_covered_by_yank};
use hearth_io::fs::ignore_not_found;
use hearth_verify::{ClientState, ClosurePackage, VerifiedGraph};
use serde::{Deserialize, Serialize};

use crate::state::{SavedState, StateDirectory};
use crate::{
    ClientError, Directories, InstalledPackage, InstalledRoot, Manifest, Profile,
    read_verified_state,
};

/// A version that a publisher has withdrawn from a channel. Escape its texts before display.
#[derive(
    Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[error("{package} {version} is yanked from {channel}: {message}")]
pub struct Yank {
    pub channel: ChannelName,
    pub package: PackageName,
    pub version: String,
    pub message: String,
}

impl Yank {
    pub fn covers_package(&self, package: &InstalledPackage) -> bool {
        self.package == package.name
            && is_covered_by_yank(&self.version, &package.version, package.output)
    }
}

impl From<&Advisory> for Yank {
    fn from(advisory: &Advisory) -> Self {
        Self {
            channel: advisory.channel.clone(),
            package: advisory.package.clone(),
            version: advisory.version.clone(),
            message: advisory.message.clone(),
        }
    }
}

/// Returns every yank that a query in `directories` has seen, and whose withdrawal none has seen.
pub fn read_yanks(directories: &Directories) -> Result<Vec<Yank>, ClientError> {
    let trust_path = directories.get_trust_path();
    if !trust_path.try_exists()? {
        return Ok(Vec::new());
    }
    let network = read_trust_file(&trust_path)?.compute_network_id();
    list_yanks(directories, read_verified_state(directories, &network)?)
}

pub(crate) fn list_yanks(
    directories: &Directories,
    mut state: ClientState,
) -> Result<Vec<Yank>, ClientError> {
    add_profile_yanks(directories, &mut state)?;
    Ok(state.advisories.list_yanks().map(Yank::from).collect())
}

/// Moves the yanks that version 2 of the state kept in each profile into `state`. A crash before
/// the files are deleted only repeats this.
pub(crate) fn migrate_profile_yanks(
    directories: &Directories,
    directory: &StateDirectory,
    state: &mut SavedState,
) -> Result<(), ClientError> {
    let profiles = add_profile_yanks(directories, &mut state.verified)?;
    if !profiles.is_empty() {
        directory.write_state(state)?;
    }
    for profile in profiles {
        ignore_not_found(fs_err::remove_file(profile.get_yanks_path()))?;
    }
    Ok(())
}

/// Returns the profiles that still have a file of yanks.
fn add_profile_yanks(
    directories: &Directories,
    state: &mut ClientState,
) -> Result<Vec<Profile>, ClientError> {
    let mut profiles = Vec::new();
    for profile in Profile::list_profiles(directories)? {
        let path = profile.get_yanks_path();
        let Some(bytes) = ignore_not_found(fs_err::read(&path))? else {
            continue;
        };
        let yanks: Vec<Yank> =
            serde_json::from_slice(&bytes).map_err(|error| ClientError::damaged(&path, error))?;
        for Yank {
            channel,
            package,
            version,
            message,
        } in yanks
        {
            let advisory = Advisory {
                channel,
                package,
                version,
                is_yanked: true,
                issued_at_ms: 0,
                message,
            };
            state.advisories.add_advisory(None, &advisory);
        }
        profiles.push(profile);
    }
    Ok(profiles)
}

impl Manifest {
    /// Returns those of `yanks` that cover a package in the closure of a root of their channel.
    pub fn select_yanks(&self, yanks: &[Yank]) -> Vec<Yank> {
        let mut selected = Vec::new();
        for yanks in yanks.chunk_by(|left, right| left.channel == right.channel) {
            let roots = self
                .roots
                .iter()
                .filter(|(_, root)| root.channel == yanks[0].channel);
            let packages = self.list_closure_packages(roots);
            selected.extend(
                yanks
                    .iter()
                    .filter(|yank| packages.iter().any(|each| yank.covers_package(each)))
                    .cloned(),
            );
        }
        selected
    }

    /// Returns a yank of `package`, unless the installed closure of `root_name` has the same version
    /// under that yank.
    pub(crate) fn find_added_yank<'a>(
        &self,
        graph: &'a VerifiedGraph,
        root_name: &PackageName,
        package: &ClosurePackage,
    ) -> Option<&'a Advisory> {
        let is_installed = |yank: &Advisory| {
            (self
                .list_closure_packages(self.list_roots_of(root_name))
                .iter())
            .any(|each| {
                each.version == package.version
                    && yank.covers_output(&each.name, &each.version, each.output)
            })
        };
        graph.advisories.values().find(|yank| {
            yank.covers_output(&package.name, &package.version, package.output)
                && !is_installed(yank)
        })
    }

    /// Returns the packages in the closures of `roots`, as the release of each describes them.
    fn list_closure_packages<'a>(
        &'a self,
        roots: impl Iterator<Item = (&'a OutputRef, &'a InstalledRoot)>,
    ) -> Vec<&'a InstalledPackage> {
        roots
            .flat_map(|(name, root)| {
                self.list_closure([root.closure_id])
                    .into_iter()
                    .filter_map(move |id| self.find_package_of(name, &id))
            })
            .collect()
    }
}
