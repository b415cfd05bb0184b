//! Restores the trees that a repair removed, and that an upgrade did not fetch for its release.

use std::collections::{BTreeSet, HashSet};
use std::io;

use hearth_blob::hash_path;
use hearth_executor::LocalStore;
use hearth_transfer::run_blocking;
use hearth_verify::ClosurePackage;

use crate::download::Downloader;
use crate::store::{StoreWriter, copy_verified_tree};
use crate::transaction::LockedProfile;
use crate::{Client, ClientError, Manifest, Reporter, Store, TreeId};

impl Client {
    /// Restores the outputs that the profile's generations lack, by the ids in their manifests.
    pub(crate) async fn restore_trees(
        &self,
        locked: &LockedProfile,
        reporter: &dyn Reporter,
    ) -> Result<(), ClientError> {
        let (profile, store) = (&locked.profile, locked.profile.get_store());
        let current_number = profile.read_current()?.number;
        let mut numbers = profile.list_generation_numbers()?;
        numbers.sort_by_key(|number| *number != current_number);
        let delta_bases = Manifest::default();
        let mut failed_blobs = HashSet::new();
        // `fsck` reports a damaged generation.
        for generation in numbers
            .into_iter()
            .flat_map(|number| profile.read_generation(number))
        {
            let manifest = &generation.manifest;
            if manifest.list_trees().all(|(id, _)| store.contains(id)) {
                continue;
            }
            let mut closure =
                manifest.to_closure(&BTreeSet::from_iter(manifest.roots.keys().cloned()));
            let writer = locked.writer.clone();
            let charter = self.read_charter()?;
            let mut downloader = Downloader::new(self, writer.clone(), &delta_bases);
            if generation.number != current_number {
                downloader.disable_waiting();
            }
            let blobs = loop {
                closure.retain(|each| {
                    each.output
                        .is_some_and(|blob| !failed_blobs.contains(&blob))
                });
                let error = match downloader.stage_closure(&closure, &charter, reporter).await {
                    Ok(blobs) => break blobs,
                    Err(error) => error,
                };
                if let (ClientError::Download { source, .. }, None) = (&error, error.get_io_error())
                    && failed_blobs.insert(source.get_blob())
                {
                    tracing::warn!("{error} of generation {}: {source}", generation.number);
                    continue;
                }
                // A full disk needs the space.
                let _ = run_blocking(move || writer.clear_staging()).await;
                return Err(error);
            };
            let profile = profile.clone();
            run_blocking(move || {
                let ids = Vec::from_iter(blobs.iter().map(|blob| TreeId::from(blob.id)));
                writer.sync_staged(&ids, blobs.iter().map(|blob| blob.size).sum())?;
                writer.commit_staged(&ids)?;
                for package in &closure {
                    restore_local_output(&profile.get_store(), &writer, package)?;
                }
                writer.insert_unions(&generation.manifest)?;
                profile.update_links(&generation)
            })
            .await?;
        }
        Ok(())
    }
}

/// Copies `package` from the local build that produced it, if that is still intact.
fn restore_local_output(
    store: &Store,
    writer: &StoreWriter,
    package: &ClosurePackage,
) -> io::Result<()> {
    let Some(blob) = package
        .output
        .filter(|blob| package.is_built_locally && !store.contains(TreeId::Local(blob.id)))
    else {
        return Ok(());
    };
    let paths = LocalStore::list_copy_paths(&store.get_local_builds_path(), &package.output_name)?;
    match paths
        .iter()
        .find(|path| hash_path(path).is_ok_and(|actual| actual == blob))
    {
        Some(source) => writer.insert_tree(TreeId::Local(blob.id), |path| {
            copy_verified_tree(source, path, blob.id)
        }),
        None => Ok(()),
    }
}
