//! Compresses committed segments to [archives](crate::archive), verifies those in the background, and
//! copies a damaged one from a peer.

use std::convert::Infallible;
use std::io;
use std::sync::Weak;
use std::time::Duration;

use tokio::time::sleep;

use crate::archive::Summary;
use crate::messages::Request;
use crate::segments::SegmentReader;
use crate::store::{BATCH_BYTES, Store};
use crate::transport::Transport;
use crate::types::Entry;
use crate::{Consensus, PeerError};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_secs(60);
const SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
const SCRUB_BYTES_PER_SECOND: f64 = 64e6;
const COPY_TIMEOUT: Duration = Duration::from_secs(10);

impl Consensus {
    pub(crate) async fn archive_segments(&self) -> Infallible {
        let store = &self.0.store;
        while !self.0.progress.borrow().allows_archives {
            sleep(POLL_INTERVAL).await;
        }
        if store.prepare_archives().await.is_err() {
            // The store has failed, which ends the run.
            return std::future::pending().await;
        }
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

    /// Restores each archive that a peer could not read. It runs during the recovery too.
    pub(crate) async fn restore_suspect_archives(&self) -> Infallible {
        let store = &self.0.store;
        let mut summaries = store.suspect_archive.subscribe();
        loop {
            let summary = summaries.borrow_and_update().clone();
            if let Some(summary) = summary
                && let Err(error) = store.restore_archive(&summary).await
            {
                store.report_failure(&error);
            }
            let _ = summaries.changed().await;
        }
    }

    /// Whether an archive is damaged, and waits for its copy from a peer.
    pub fn is_restoring_archive(&self) -> bool {
        self.0.store.restoration_lock.try_lock().is_err()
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

/// Returns `None` if the peer answers that it lacks an entry.
async fn fetch_entries(
    transport: &Transport,
    peer_id: u64,
    summary: &Summary,
) -> Result<Option<Vec<Entry>>, PeerError> {
    let mut entries = Vec::new();
    let mut start = summary.get_first_index();
    let end = summary.end.index;
    while start < end {
        let request = Request::ReadEntries { start, end };
        let batch: Vec<Entry> = transport.call(peer_id, &request, COPY_TIMEOUT).await?;
        if batch.is_empty() {
            return Ok(None);
        }
        start += batch.len() as u64;
        entries.extend(batch);
    }
    Ok(Some(entries))
}

impl Store {
    /// Returns false if the peer answers, and lacks the entries of `summary`.
    async fn copy_archive(
        &self,
        transport: &Transport,
        peer_id: u64,
        summary: &Summary,
    ) -> anyhow::Result<bool> {
        let Some(entries) = fetch_entries(transport, peer_id, summary).await? else {
            return Ok(false);
        };
        let first_index = summary.get_first_index();
        let replace =
            move |segments: &SegmentReader| segments.replace_archive(first_index, entries);
        Ok(self.change_files(replace).await?)
    }

    /// Asks each peer once for the archive of `summary`. Returns `None` if none supplies it, and one
    /// has not answered.
    async fn copy_from_peers(&self, summary: &Summary) -> Option<bool> {
        let Some(transport) = self.transport.get().and_then(Weak::upgrade) else {
            return Some(false);
        };
        let first_index = summary.get_first_index();
        let mut is_every_answer_known = true;
        for peer_id in transport.list_peer_ids() {
            match self.copy_archive(&transport, peer_id, summary).await {
                Ok(true) => {
                    tracing::warn!(first_index, peer_id, "restored a damaged archive");
                    return Some(true);
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(first_index, peer_id, "cannot copy an archive: {error:#}");
                    is_every_answer_known = false;
                }
            }
        }
        is_every_answer_known.then_some(false)
    }

    /// Verifies the archive of `summary`, and copies it from a peer if it is damaged or unreadable. It
    /// waits while a peer that may hold it does not answer. If every peer lacks a damaged one, the
    /// store fails, and the next start finds the log damaged.
    pub(crate) async fn restore_archive(&self, summary: &Summary) -> io::Result<()> {
        let first_index = summary.get_first_index();
        let verify = || self.change_files(move |segments| Ok(segments.verify_archive(first_index)));
        if let Ok(true) = verify().await? {
            return Ok(());
        }
        let _restoration = self.restoration_lock.lock().await;
        loop {
            let verdict = verify().await?;
            if let Ok(true) = verdict {
                return Ok(());
            }
            match self.copy_from_peers(summary).await {
                Some(true) => return Ok(()),
                // A read error can be an outage of the storage, which must not truncate the log.
                Some(false) => break verdict.map(drop)?,
                None => sleep(POLL_INTERVAL).await,
            }
        }
        self.change_files(move |segments| segments.mark_archive_damaged(first_index))
            .await?;
        let error = io::Error::other(format!(
            "the archive of the entries from {first_index} on is corrupt, and no peer holds them"
        ));
        self.report_failure(&error);
        Err(error)
    }

    /// As [`Self::read_entries`], but it returns no entry of a damaged archive, and does not wait for its
    /// restoration: the peer may be asking for that same purpose.
    pub(crate) async fn read_entries_for_peer(
        &self,
        start: u64,
        end: u64,
    ) -> io::Result<Vec<Entry>> {
        let Some((_, summary)) = self.find_archive(start) else {
            return self.read_entries(start, end).await;
        };
        let read =
            move |segments: &SegmentReader| match segments.read_entries(start, end, BATCH_BYTES) {
                Err(_) if !segments.verify_archive(start)? => Ok(None),
                result => result.map(Some),
            };
        let result = self.change_files(read).await;
        if !matches!(result, Ok(Some(_))) {
            self.suspect_archive.send_replace(Some(summary));
        }
        Ok(result?.unwrap_or_default())
    }
}
