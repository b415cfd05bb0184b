//! Compresses committed segments to [archives](crate::archive), verifies those in the background, and
//! copies a damaged one from a peer.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::sleep;

use crate::Consensus;
use crate::archive::Summary;
use crate::messages::Request;
use crate::store::Store;
use crate::transport::Transport;
use crate::types::Entry;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(60);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const SCRUB_BYTES_PER_SECOND: f64 = 64e6;
/// A peer whose own copy is damaged does not answer while it waits for this replica.
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

impl Consensus {
    pub(crate) async fn archive_segments(&self) -> Infallible {
        let store = &self.0.store;
        loop {
            // Raft never truncates an applied entry.
            let applied_index = self.get_applied_index();
            let result = store
                .change_files(move |segments| segments.archive_first_segment(applied_index))
                .await;
            match result {
                Ok(true) => {}
                Ok(false) => sleep(POLL_INTERVAL).await,
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    store.report_failure(&error);
                    sleep(RETRY_DELAY).await;
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot archive a segment");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Verifies every archive, at start and then daily.
    pub(crate) async fn scrub_archives(&self) -> Infallible {
        loop {
            for summary in self.0.store.list_archives() {
                if let Err(error) = self.0.store.restore_archive(&summary).await {
                    tracing::error!(%error, "an archive is unreadable");
                }
                let delay_seconds = summary.end.offset as f64 / SCRUB_BYTES_PER_SECOND;
                sleep(Duration::from_secs_f64(delay_seconds)).await;
            }
            sleep(SCRUB_INTERVAL).await;
        }
    }
}

async fn fetch_entries(
    transport: &Transport,
    peer_id: u64,
    summary: &Summary,
) -> anyhow::Result<Vec<Entry>> {
    let mut entries = Vec::new();
    let mut start = summary.get_first_index();
    let end = summary.end.index;
    while start < end {
        let request = Request::ReadEntries { start, end };
        let batch: Vec<Entry> = transport.call(peer_id, &request, COPY_TIMEOUT).await?;
        ensure!(!batch.is_empty(), "it lacks entry {start}");
        start += batch.len() as u64;
        entries.extend(batch);
    }
    Ok(entries)
}

impl Store {
    /// Verifies the archive of `summary`, and copies it from a peer if it is damaged or unreadable.
    /// If no peer has a damaged one, the store fails, and the next start finds the log damaged.
    pub(crate) async fn restore_archive(&self, summary: &Arc<Summary>) -> io::Result<()> {
        let first_index = summary.get_first_index();
        let verify = || self.change_files(move |segments| segments.verify_archive(first_index));
        if let Ok(true) = verify().await {
            return Ok(());
        }
        let _restoration = self.restoration_lock.lock().await;
        let verdict = verify().await;
        if let Ok(true) = verdict {
            return Ok(());
        }
        let transport = self.transport.get().and_then(std::sync::Weak::upgrade);
        for peer_id in transport
            .iter()
            .flat_map(|transport| transport.list_peer_ids())
        {
            let copy = async {
                let transport = transport.as_ref().context("the replica has stopped")?;
                let entries = fetch_entries(transport, peer_id, summary).await?;
                self.change_files(move |segments| segments.replace_archive(first_index, entries))
                    .await?;
                anyhow::Ok(())
            };
            match copy.await {
                Ok(()) => {
                    tracing::warn!(first_index, peer_id, "restored a damaged archive");
                    return Ok(());
                }
                Err(error) => {
                    tracing::warn!(first_index, peer_id, "cannot copy an archive: {error:#}");
                }
            }
        }
        // A read error can be an outage of the storage, which must not truncate the log.
        verdict?;
        self.change_files(move |segments| segments.mark_archive_damaged(first_index))
            .await?;
        let error = io::Error::other(format!(
            "the archive of the entries from {first_index} on is corrupt, and no peer supplies them"
        ));
        self.report_failure(&error);
        Err(error)
    }
}
