//! Lets a mirror whose state lags far behind its evidence copy a snapshot of the replicas.
//!
//! The table of blobs still derives from every leaf. With the state ahead of it, that only reads rows.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::ensure;
use hearth_api::snapshot::{DEFAULT_MIN_SNAPSHOT_LAG, SnapshotRows, is_snapshot_faster};
use hearth_store::{DiskStore, Key};

use super::StatePositionKey;
use crate::Mirror;

/// A snapshot may be newer than the evidence, which then has this time to reach it.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(60);

impl Mirror {
    fn is_snapshot_faster(&self, own_size: u64, size: u64) -> bool {
        let min_lag = self
            .config
            .min_snapshot_lag
            .unwrap_or(DEFAULT_MIN_SNAPSHOT_LAG);
        is_snapshot_faster(own_size, size, min_lag)
    }

    /// Returns the size of the state, if a snapshot is faster than the replay of the evidence.
    pub(super) async fn find_lagging_size(self: &Arc<Self>) -> Option<u64> {
        if self.has_caught_up.load(Relaxed) {
            return None;
        }
        let read_size = |mirror: &Self| mirror.state.read(|state| Ok(state.get_size()));
        let size = self.run_blocking(read_size).await.ok()?;
        self.is_snapshot_faster(size, self.evidence.get_served_size())
            .then_some(size)
    }

    /// Replaces the state of `own_size` entries, which it leaves closed. After a failure the state is as
    /// it was last saved.
    pub(super) async fn import_snapshot(self: &Arc<Self>, own_size: u64) -> anyhow::Result<()> {
        let is_faster = |size| self.is_snapshot_faster(own_size, size);
        let Some(log_size) = self.log.probe_log_size(is_faster).await else {
            return Ok(());
        };
        let description = self.log.request_snapshot(log_size).await?;
        let size = description.tree.size();
        if !is_faster(size) {
            return Ok(());
        }
        let root = self.evidence.compute_root(size, EVIDENCE_TIMEOUT).await?;
        ensure!(
            root == description.tree.compute_root(),
            "its tree of size {size} is not that of the evidence"
        );
        tracing::info!(own_size, size, "copying a snapshot");
        self.run_blocking(|mirror| *mirror.state.state.write() = None)
            .await;
        let path = self.state.path.clone();
        let import = move |rows: SnapshotRows| {
            // The replica's own tables have the numbers of the mirror's.
            let rows = rows
                .filter(|row| !matches!(row, Ok((key, _)) if key[0] >= StatePositionKey::TABLE));
            DiskStore::import_rows(&path, rows).map(drop)
        };
        Ok(self.log.import_snapshot_rows(&description, import).await?)
    }
}
