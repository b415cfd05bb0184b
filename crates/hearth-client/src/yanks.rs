//! The yanks that a client knows of. They are outside every profile, so a rollback keeps them.

use std::collections::HashSet;

use hearth_api::read_trust_file;
use hearth_core::{Advisory, ChannelName, OutputRef, PackageName};
use hearth_io::fs::ignore_not_found;
use hearth_verify::ClientState;
use serde::{Deserialize, Serialize};

use crate::state::{SavedState, StateDirectory};
use crate::{ClientError, Directories, InstalledRoot, Manifest, Profile, read_verified_state};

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
    /// Returns those of `yanks` whose version is in the closure of a root of their channel.
    pub fn select_yanks(&self, yanks: &[Yank]) -> Vec<Yank> {
        let mut selected = Vec::new();
        for yanks in yanks.chunk_by(|left, right| left.channel == right.channel) {
            let roots = self
                .roots
                .iter()
                .filter(|(_, root)| root.channel == yanks[0].channel);
            let versions = self.list_versions(roots);
            selected.extend(
                yanks
                    .iter()
                    .filter(|yank| versions.contains(&(&yank.package, &yank.version)))
                    .cloned(),
            );
        }
        selected
    }

    /// Returns the versions in the closures of `roots`, as the release of each describes them.
    pub(crate) fn list_versions<'a>(
        &'a self,
        roots: impl Iterator<Item = (&'a OutputRef, &'a InstalledRoot)>,
    ) -> HashSet<(&'a PackageName, &'a String)> {
        roots
            .flat_map(|(name, root)| {
                self.list_closure([root.closure_id])
                    .into_iter()
                    .filter_map(move |id| self.find_package_of(name, &id))
            })
            .map(|package| (&package.name, &package.version))
            .collect()
    }
}
