//! Keeps a mirror's evidence files up to date with the log.
//!
//! Each round waits for a newer checkpoint, copies the leaves that it covers and publishes them.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use bytes::Bytes;
use hearth_api::{LogClient, LogError, LogFollower};
use hearth_core::{Charter, UnknownRules};
use hearth_io::CancellationToken;
use hearth_tlog::SignedCheckpoint;
use hearth_verify::{EvidenceError, verify_checkpoint, verify_cosigned_time};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cache::MAX_LISTING_COUNT;
use crate::check::read_head;
use crate::layout::{FileName, Head};
use crate::writer::{read_checkpoint, sync_head};
use crate::{EvidenceService, EvidenceWriter, WriteError, check_directory};

/// The shortest time between two heads.
const MIN_PUBLISH_INTERVAL: Duration = Duration::from_millis(10);
/// The mean time between heads while the log keeps growing. A head costs twenty signature checks and a file.
const SUSTAINED_PUBLISH_INTERVAL: Duration = Duration::from_millis(50);
/// After an idle period, this many heads may come sooner. A small release needs fewer.
const PUBLISH_BURST_LENGTH: u32 = 16;
/// How long one replica is asked for something new before another is.
const POLL_WAIT: Duration = Duration::from_secs(1);
/// It ends a poll whose response keeps arriving.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// Preloading sleeps this many times as long as it worked, so it takes at most 5% of a core.
const PRELOAD_IDLE_FACTOR: u32 = 20;
const SYNC_INTERVAL: Duration = Duration::from_secs(5);
const DIVERGENCE_CHECK_INTERVAL: Duration = Duration::from_secs(10);
const CHARTER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The delay before the files are checked again after a failure to write them.
const REOPEN_DELAY: Duration = Duration::from_secs(1);
/// The least pause between two checks of all files, and the pause as a multiple of a check's duration.
const MIN_CHECK_INTERVAL: Duration = Duration::from_secs(600);
const CHECK_PAUSE_FACTOR: u32 = 100;
/// After a round has failed to publish its leaves, a majority must attest each page for this long.
const ATTESTATION_DURATION: Duration = Duration::from_secs(3600);

#[derive(Debug, thiserror::Error)]
enum RoundError {
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("invalid checkpoint: {0}")]
    Checkpoint(hearth_tlog::Error),
    #[error("invalid checkpoint: {0}")]
    Signatures(EvidenceError),
    #[error(transparent)]
    Write(#[from] WriteError),
    #[error(transparent)]
    Rules(#[from] UnknownRules),
}

impl EvidenceService {
    /// Follows the log until `shutdown`, or until it selects unknown rules. Other failures are logged
    /// and retried; meanwhile the routes serve the last head.
    pub async fn follow_log(
        self,
        log: LogClient,
        shutdown: CancellationToken,
    ) -> Result<(), UnknownRules> {
        let tasks = futures::future::join4(
            self.detect_divergence(&log),
            self.preload_releases(),
            self.run_checks(),
            self.run_syncs(),
        );
        tokio::select! {
            error = self.run_rounds(&log) => Err(error),
            _ = shutdown.run_until_cancelled(tasks) => Ok(()),
        }
    }

    /// Tells an operator why the rounds fail, if the log has lost entries of the served head.
    async fn detect_divergence(&self, log: &LogClient) {
        loop {
            sleep(DIVERGENCE_CHECK_INTERVAL).await;
            let is_stalled = self.get_checkpoint_age() > DIVERGENCE_CHECK_INTERVAL;
            let head = self.0.head.borrow().clone();
            if let Some(head) = head.filter(|_| is_stalled || log.check_divergence().is_err()) {
                let root = head.checkpoint.checkpoint.root;
                if let Err(error @ LogError::Diverged) =
                    log.confirm_applied_tree(head.get_size(), root).await
                {
                    tracing::error!("{error}");
                }
            }
        }
    }

    /// Syncs the served head whenever the log has grown, without delaying a round.
    async fn run_syncs(&self) {
        loop {
            // After a power loss, the synced head may be the only one that matches the leaves.
            while !self.0.is_checked.load(Acquire) {
                sleep(RETRY_DELAY).await;
            }
            let (directory, head) = (self.get_directory(), self.0.head.borrow().clone());
            // A head of an earlier version gets its checksums with the next publication.
            let head = head.filter(|head| head.list_runs().all(|run| run.has_checksums));
            let sync_new_head = move || {
                let synced_head = read_head(&directory, FileName::SyncedHead).unwrap_or_default();
                head.filter(|head| {
                    synced_head.is_none_or(|synced| {
                        synced.get_size() != head.get_size() || synced.indexes != head.indexes
                    })
                })
                .map_or(Ok(()), |head| sync_head(&directory, &head))
            };
            if let Ok(Err(error)) = tokio::task::spawn_blocking(sync_new_head).await {
                tracing::warn!(%error, "cannot sync the evidence files");
            }
            sleep(SYNC_INTERVAL).await;
        }
    }

    /// Finds the damage that no request reads, or that only a reader of the static files does.
    async fn run_checks(&self) {
        loop {
            let service = self.0.clone();
            let start_time = Instant::now();
            let (sender, receiver) = tokio::sync::oneshot::channel();
            // A detached thread, so that a shutdown does not wait for the check.
            let thread = std::thread::Builder::new().spawn(move || {
                sender.send(check_directory(&service.mirror_directory, &service.genesis).is_ok())
            });
            match thread {
                Ok(_) => {
                    let is_intact = receiver.await == Ok(true);
                    self.0.is_checked.store(is_intact, Release);
                    self.0.needs_check.fetch_or(!is_intact, Release);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot start the check of the evidence files");
                    sleep(REOPEN_DELAY).await;
                    continue;
                }
            }
            sleep((start_time.elapsed() * CHECK_PAUSE_FACTOR).max(MIN_CHECK_INTERVAL)).await;
        }
    }

    /// Reads each channel's latest release into the cache, so that no request waits for that.
    async fn preload_releases(&self) {
        let mut heads = self.0.head.subscribe();
        let mut loaded_count = None;
        loop {
            let count_entries =
                |head: &Option<Arc<Head>>| head.as_ref().map(|head| head.count_control_entries());
            let Ok(count) = heads
                .wait_for(|head| count_entries(head) != loaded_count)
                .await
                .map(|head| count_entries(&head))
            else {
                return;
            };
            loaded_count = count;
            let (channels, start_time) = (self.0.channels.lock().clone(), Instant::now());
            for channel in channels.into_iter().take(MAX_LISTING_COUNT) {
                // A request meets the same failure, and reports it.
                let _ = self
                    .read_snapshot(move |snapshot| {
                        snapshot.read_listing(&channel, None).map(|_| Bytes::new())
                    })
                    .await;
            }
            sleep((start_time.elapsed() * PRELOAD_IDLE_FACTOR).max(RETRY_DELAY)).await;
        }
    }

    async fn run_rounds(&self, log: &LogClient) -> UnknownRules {
        let mut position = None;
        let mut paced_time = Instant::now();
        let mut attest_until = Instant::now();
        if self.has_open_error() {
            self.recover_writer(log).await;
        }
        loop {
            let requires_attestation = Instant::now() < attest_until;
            let is_damaged = match self
                .run_round(log, &mut position, requires_attestation)
                .await
            {
                Ok(()) => {
                    paced_time = paced_time.max(Instant::now()) + SUSTAINED_PUBLISH_INTERVAL;
                    let lead = paced_time.saturating_duration_since(Instant::now());
                    let max_lead = SUSTAINED_PUBLISH_INTERVAL * PUBLISH_BURST_LENGTH;
                    if lead > max_lead {
                        sleep(lead - max_lead).await;
                    }
                    false
                }
                Err(RoundError::Log(error @ LogError::Unavailable { .. })) => {
                    tracing::debug!(%error, "no new checkpoint");
                    false
                }
                Err(RoundError::Rules(error)) if requires_attestation => return error,
                // One replica's answer must not stop the mirror.
                Err(RoundError::Rules(_)) => {
                    attest_until = Instant::now() + ATTESTATION_DURATION;
                    true
                }
                // The writer may hold one replica's wrong leaves, so it returns to the last head.
                Err(RoundError::Write(error)) => {
                    if !matches!(error, WriteError::Io(_) | WriteError::Read(_)) {
                        attest_until = Instant::now() + ATTESTATION_DURATION;
                    }
                    tracing::error!(error = &error as &dyn Error, "cannot publish evidence");
                    log.reset_preferred_replica();
                    true
                }
                Err(error) => {
                    tracing::warn!(%error, "ignoring an answer of the log");
                    log.reset_preferred_replica();
                    sleep(RETRY_DELAY).await;
                    false
                }
            };
            if self.0.needs_check.swap(false, Acquire) || is_damaged {
                position = None;
                self.0.has_caught_up.store(false, Relaxed);
                self.recover_writer(log).await;
                sleep(REOPEN_DELAY).await;
            }
        }
    }

    /// `position` has the leaves that were fetched but lie beyond the last checkpoint.
    async fn run_round(
        &self,
        log: &LogClient,
        position: &mut Option<(LogFollower, Vec<Vec<u8>>)>,
        requires_attestation: bool,
    ) -> Result<(), RoundError> {
        let (mut size, charter) = self
            .use_writer(|writer| {
                writer.check_files_exist()?;
                Ok((writer.get_size(), writer.get_charter().clone()))
            })
            .await?;
        let (follower, next_leaves) = position
            .get_or_insert_with(|| (LogFollower::new(log.clone(), &charter, size), Vec::new()));
        follower.set_attestation(requires_attestation);
        // The first checkpoint is read linearizably, so it covers all that preceded the start.
        let next_size = self
            .0
            .has_caught_up
            .load(Relaxed)
            .then(|| size.max(self.get_served_size() + 1));
        // A poll that outlasts this mostly waits for entries that do not exist yet. Every other
        // request keeps the whole timeout, so that a slow replica delays the mirror and does not stop it.
        let brief_log = log.clone().with_timeout(POLL_WAIT);
        let poll = brief_log.fetch_checkpoint(next_size, POLL_WAIT);
        let note = match timeout(POLL_TIMEOUT, poll).await {
            // An idle log is cosigned again, and clients judge a mirror by that time.
            Err(_) | Ok(Err(LogError::Unavailable { .. })) => {
                // A failed poll has moved on to the next replica, which a reset always leaves.
                if rand::random() {
                    log.reset_preferred_replica();
                }
                log.fetch_checkpoint(next_size.map(|_| size), Duration::ZERO)
                    .await?
            }
            Ok(result) => result?,
        };
        let signed = SignedCheckpoint::parse(&note).map_err(RoundError::Checkpoint)?;
        let next_round_time = Instant::now() + MIN_PUBLISH_INTERVAL;
        let target_size = signed.checkpoint.size;
        if target_size < size {
            return Err(LogError::InvalidResponse.into());
        }
        // Without this check, one replica's forged checkpoint would make the writer start again.
        let verify_signatures = |charter: &Charter| {
            verify_checkpoint(&signed, charter, &Default::default())?;
            verify_cosigned_time(&signed, charter)
        };
        if verify_signatures(&charter).is_err() {
            let _ = log.refresh_charter(CHARTER_TIMEOUT).await;
            verify_signatures(&log.get_charter()).map_err(RoundError::Signatures)?;
        }
        while size < target_size {
            if next_leaves.is_empty() {
                let page = follower.try_fetch_page().await?;
                for (index, entry) in (page.start..).zip(&page.entries) {
                    entry.check_rules(index)?;
                }
                *next_leaves = page.leaves;
                if next_leaves.is_empty() {
                    return Ok(());
                }
            }
            let count = (next_leaves.len() as u64).min(target_size - size);
            let leaves: Vec<_> = next_leaves.drain(..count as usize).collect();
            self.use_writer(move |writer| writer.append_leaves(&leaves))
                .await?;
            size += count;
        }
        let checkpoint = signed.clone();
        let (head, charter) = self
            .use_writer(|writer| {
                writer.publish(signed)?;
                Ok((writer.get_head().cloned(), writer.get_charter().clone()))
            })
            .await?;
        self.record_checkpoint(checkpoint, &charter);
        log.update_replicas(&charter);
        *self.0.channels.lock() = charter.channels.keys().cloned().collect();
        self.0.charter_sequence.store(charter.sequence, Relaxed);
        self.0.head.send_modify(|served| {
            *served = head;
            self.0.has_caught_up.store(true, Relaxed);
        });
        sleep_until(next_round_time).await;
        Ok(())
    }

    /// A replica that is cut off from the others repeats its last checkpoint. An idle log repeats one
    /// only if its replicas do not cosign.
    fn record_checkpoint(&self, checkpoint: SignedCheckpoint, charter: &Charter) {
        let mut latest = self.0.latest_checkpoint.lock();
        if latest.1.as_ref() != Some(&checkpoint)
            || verify_cosigned_time(&checkpoint, charter).is_ok_and(|time| time.0.is_none())
        {
            *latest = (Instant::now(), Some(checkpoint));
        }
    }

    async fn use_writer<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut EvidenceWriter) -> Result<T, WriteError> + Send + 'static,
    ) -> Result<T, WriteError> {
        let service = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            operation(
                service
                    .0
                    .writer
                    .lock()
                    .as_mut()
                    .expect("rounds run only while the writer is open"),
            )
        });
        task.await.map_err(std::io::Error::other)?
    }

    /// Repeats [`Self::reopen_writer`] until it succeeds. Unreadable or damaged leaves may be the last copy of
    /// the log, so they are replaced only while the log has their entries.
    async fn recover_writer(&self, log: &LogClient) {
        let mut is_replaceable = false;
        while let Err(error) = self.reopen_writer(is_replaceable).await {
            tracing::error!(
                error = &error as &dyn Error,
                "cannot open the evidence files"
            );
            self.0.has_open_error.store(true, Relaxed);
            sleep(REOPEN_DELAY).await;
            is_replaceable = self.confirm_head(log).await.is_ok();
        }
        self.0.has_open_error.store(false, Relaxed);
    }

    /// Fails unless the log answers, and has the entries of the latest head that is known.
    async fn confirm_head(&self, log: &LogClient) -> Result<(), LogError> {
        log.fetch_checkpoint(None, Duration::ZERO).await?;
        let (directory, served_head) = (self.get_directory(), self.0.head.borrow().clone());
        let charter = log.get_charter();
        let find_checkpoint = move || {
            let files = [FileName::Head, FileName::SyncedHead];
            let read_file = |file| read_head(&directory, file).ok()?.map(Arc::new);
            let head = served_head.or_else(|| files.into_iter().find_map(read_file));
            let read_signed_part = |file| {
                let signed = read_checkpoint(&directory, file).ok()?;
                verify_checkpoint(&signed, &charter, &Default::default()).ok()?;
                Some(signed.checkpoint)
            };
            head.map(|head| head.checkpoint.checkpoint.clone())
                .or_else(|| files.into_iter().find_map(read_signed_part))
        };
        match tokio::task::spawn_blocking(find_checkpoint).await {
            Ok(Some(checkpoint)) => {
                log.confirm_applied_tree(checkpoint.size, checkpoint.root)
                    .await
            }
            _ => log.check_divergence(),
        }
    }

    /// Checks the files, and returns to the last head or, if the leaves are damaged, to an empty log.
    async fn reopen_writer(&self, is_replaceable: bool) -> Result<(), WriteError> {
        let service = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let mut slot = service.0.writer.lock();
            // The old writer flushes its buffers when dropped, which must precede the truncation.
            *slot = None;
            let writer = slot.insert(EvidenceWriter::open_or_replace(
                &service.0.mirror_directory,
                &service.0.genesis,
                is_replaceable,
            )?);
            service.0.cache.runs.lock().clear();
            service.0.head.send_replace(writer.get_head().cloned());
            service.0.is_checked.store(true, Release);
            Ok(())
        });
        task.await.map_err(std::io::Error::other)?
    }
}
