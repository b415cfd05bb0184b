//! The yanks that a client knows of. They are outside every profile, so a rollback keeps them.

use std::collections::BTreeSet;

use hearth_api::read_trust_file;
use hearth_core::{
    Advisory, BlobId, BlobRef, ChannelName, NetworkId, OutputRef, PackageName, is_covered_by_yank,
};
use hearth_io::fs::ignore_not_found;
use hearth_verify::{ClientState, ClosurePackage};
use serde::{Deserialize, Serialize};

use crate::saved_yanks::list_uncovered_packages;
use crate::state::{StateDirectory, get_state_directory};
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
        self.covers_output(
            &package.name,
            &package.version,
            package.output,
            &package.sibling_blob_ids,
        )
    }

    pub(crate) fn covers_output(
        &self,
        name: &PackageName,
        version: &str,
        output: Option<BlobRef>,
        sibling_blob_ids: &[BlobId],
    ) -> bool {
        let build = [sibling_blob_ids, output.map(|blob| blob.id).as_slice()].concat();
        self.package == *name && is_covered_by_yank(&self.version, version, output, &build)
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
    match read_trusted_network(directories)? {
        Some(network) => list_yanks(directories, read_verified_state(directories, &network)?),
        None => Ok(Vec::new()),
    }
}

/// Returns the packages of `manifest` for which the log has reported a yank that no source has shown.
pub fn read_unseen_yanks(
    directories: &Directories,
    manifest: &Manifest,
) -> Result<BTreeSet<PackageName>, ClientError> {
    let Some(network) = read_trusted_network(directories)? else {
        return Ok(BTreeSet::new());
    };
    let mut names = BTreeSet::new();
    for channel in BTreeSet::from_iter(manifest.roots.values().map(|root| &root.channel)) {
        let roots = manifest.roots.iter();
        let packages =
            manifest.list_closure_packages(roots.filter(|(_, root)| root.channel == *channel));
        let versions = packages
            .into_iter()
            .map(|each| (&each.name, &*each.version));
        names.extend(list_uncovered_packages(
            directories,
            &network,
            channel,
            versions,
        )?);
    }
    Ok(names)
}

/// Returns the network of the stored trust file, from which the profiles are installed.
fn read_trusted_network(directories: &Directories) -> Result<Option<NetworkId>, ClientError> {
    let trust_path = directories.get_trust_path();
    if !trust_path.try_exists()? {
        return Ok(None);
    }
    Ok(Some(read_trust_file(&trust_path)?.compute_network_id()))
}

pub(crate) fn list_yanks(
    directories: &Directories,
    mut state: ClientState,
) -> Result<Vec<Yank>, ClientError> {
    add_profile_yanks(directories, &mut state)?;
    Ok(state.advisories.list_yanks().map(Yank::from).collect())
}

/// Moves the yanks that version 2 of the state kept in each profile into the state of the trusted
/// network, if it satisfies `is_selected`. A crash before the files are deleted only repeats this.
pub(crate) fn migrate_profile_yanks(
    directories: &Directories,
    is_selected: impl FnOnce(&NetworkId) -> bool,
) -> Result<(), ClientError> {
    let has_yanks = |profile: &Profile| profile.get_yanks_path().exists();
    if !Profile::list_profiles(directories)?.iter().any(has_yanks) {
        return Ok(());
    }
    let Some(network) = read_trusted_network(directories)?.filter(is_selected) else {
        return Ok(());
    };
    let directory = StateDirectory::lock(get_state_directory(directories, &network))?;
    let mut state = directory.read_state()?;
    let profiles = add_profile_yanks(directories, &mut state.verified)?;
    directory.write_state(&state)?;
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
    /// Returns those of `yanks` that cover a package in the closure of a root of their channel, or
    /// the replacement of a root.
    pub fn select_yanks(&self, yanks: &[Yank]) -> Vec<Yank> {
        let mut selected = Vec::new();
        for yanks in yanks.chunk_by(|left, right| left.channel == right.channel) {
            let roots = self
                .roots
                .iter()
                .filter(|(_, root)| root.channel == yanks[0].channel);
            let packages = self.list_closure_packages(roots);
            let is_installed = |yank: &&Yank| {
                packages.iter().any(|package| yank.covers_package(package))
                    || self
                        .roots
                        .keys()
                        .any(|name| self.is_replacement_yanked(name, yank))
            };
            selected.extend(yanks.iter().filter(is_installed).cloned());
        }
        selected
    }

    /// Whether the installed closure of `root_name` has this build of `package`. A version alone
    /// identifies no build: another channel or release may give it other bytes.
    pub(crate) fn has_build(&self, root_name: &PackageName, package: &ClosurePackage) -> bool {
        !self.list_build_outputs(root_name, package).is_empty()
    }

    /// Returns one of `yanks` that covers `package`, unless the installed closure of `root_name` has
    /// the same build under that yank.
    pub(crate) fn find_added_yank<'a>(
        &self,
        yanks: &'a [Yank],
        root_name: &PackageName,
        package: &ClosurePackage,
    ) -> Option<&'a Yank> {
        // An older manifest lacks the `sibling_blob_ids` on which a yank may depend.
        let is_identical = |installed: &InstalledPackage| {
            (installed.action, installed.output) == (package.action, package.output)
        };
        let is_installed = |yank: &Yank| {
            self.list_build_outputs(root_name, package)
                .iter()
                .any(|each| is_identical(each) || yank.covers_package(each))
        };
        yanks.iter().find(|yank| {
            yank.covers_output(
                &package.name,
                &package.version,
                package.output,
                &package.sibling_blob_ids,
            ) && !is_installed(yank)
        })
    }

    fn list_build_outputs(
        &self,
        root_name: &PackageName,
        package: &ClosurePackage,
    ) -> Vec<&InstalledPackage> {
        let mut outputs = self.list_closure_packages(self.list_roots_of(root_name));
        outputs.retain(|installed| {
            (&installed.name, &installed.version) == (&package.name, &package.version)
                && (installed.action == package.action
                    || !package.is_built_locally && installed.output == package.output)
        });
        outputs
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
