//! Restores the trees that a repair removed from packages which an upgrade did not move.

use std::collections::BTreeSet;

use hearth_transfer::run_blocking;

use crate::download::Downloader;
use crate::transaction::LockedProfile;
use crate::{Client, ClientError, Manifest, Reporter, TreeId};

impl Client {
    /// Fetches the outputs that the current generation lacks, by the ids in its manifest.
    pub(crate) async fn restore_trees(
        &self,
        locked: &LockedProfile,
        reporter: &dyn Reporter,
    ) -> Result<(), ClientError> {
        let (profile, store) = (locked.profile.clone(), locked.profile.get_store());
        // A transaction stores each tree that it adds to this earlier manifest.
        if (locked.current.manifest.list_trees()).all(|(id, _)| store.contains(id)) {
            return Ok(());
        }
        let (current, charter) = (profile.read_current()?, self.read_charter()?);
        let roots = BTreeSet::from_iter(current.manifest.roots.keys().cloned());
        let (mut closure, delta_bases) = (current.manifest.to_closure(&roots), Manifest::default());
        let writer = locked.writer.clone();
        let mut downloader = Downloader::new(self, writer.clone(), &delta_bases);
        let blobs = loop {
            let error = match downloader.stage_closure(&closure, &charter, reporter).await {
                Ok(blobs) => break blobs,
                Err(error) => error,
            };
            let (ClientError::Download { source, .. }, None) = (&error, error.get_io_error())
            else {
                // A full disk needs the space.
                let _ = run_blocking(move || writer.clear_staging()).await;
                return Err(error);
            };
            let package_count = closure.len();
            closure.retain(|package| package.output != Some(source.get_blob()));
            if closure.len() == package_count {
                return Err(error);
            }
            tracing::warn!("{error} in its installed version: {source}");
        };
        run_blocking(move || {
            let ids = Vec::from_iter(blobs.iter().map(|blob| TreeId::from(blob.id)));
            writer.sync_staged(&ids, blobs.iter().map(|blob| blob.size).sum())?;
            writer.commit_staged(&ids)?;
            writer.insert_unions(&current.manifest)?;
            Ok(profile.update_links(&current)?)
        })
        .await
    }
}
