//! Ends each requested scan by asking the other mirrors, removed ones too, about the blobs of this
//! mirror's share that it lacks. It copies those that the rule of [`crate::last_copy`] requires.
//!
//! No answer is neither a copy nor a denial. So the first handover of a table for a list of mirrors
//! lasts until each answer that matters has arrived. Later ones only repeat the check, and await nobody.
//! A removed mirror is retired only once every mirror of a later list has completed its handover.

use std::cell::LazyCell;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use hearth_api::mirror::{BlobState, HANDOVER_PATH, HandoverProgress};
use hearth_core::{BlobId, BlobRef};
use hearth_io::wire::fetch_borsh;
use tokio::time::{Instant, sleep, timeout};

use super::queue::OPTIONAL_HANDOVER_TIMEOUT;
use super::shared_copies::{Deferrals, Escalation, Stage};
use super::{Cause, MAX_QUERY_LENGTH, MissingBlob, QUERY_TIMEOUT};
use crate::Mirror;
use crate::last_copy::fetch_confirmations;
use crate::placement::MIN_COPY_COUNT;
use crate::store::{BlobRow, IS_COMPLETE, Reader, Table};

/// How often the other mirrors are asked for the blobs that this mirror has stopped expecting.
const HANDOVER_INTERVAL: Duration = Duration::from_secs(3600);
/// How often they are asked for their progress, until all have completed their handovers.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The pause after an attempt that a mirror did not answer, as a multiple of its duration.
const RETRY_PAUSE_FACTOR: u32 = 2;
/// Once every awaited mirror has been silent for this long, outputs may show as lost. The wait goes on.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(300);

const PROGRESS: Table<(), HandoverProgress> = Table::new(b'P');
/// The `url` for which `own_sequence` holds. A copy of the table may serve another mirror.
const PROGRESS_URL: Table<(), Option<String>> = Table::new(b'O');
/// The removed mirrors whose handover had ended, in a table of a version without [`PROGRESS`].
const RETIRED_URLS: Table<(), Vec<String>> = Table::new(b'R');
/// The number of log entries that a version without handovers applied to the table.
const UPGRADE_LOG_SIZE: Table<(), u64> = Table::new(b'U');

/// The state of one attempt at a handover.
#[derive(Default)]
struct Attempt {
    /// The removed mirrors that may still hold last copies, each with the last charter that lists it.
    unretired_urls: HashMap<String, u32>,
    /// The listed mirrors that have completed their handover for the current list.
    completed_urls: HashSet<String>,
    /// The mirrors that failed to answer a query. They are not asked again in the attempt.
    failed_urls: HashSet<String>,
    awaited_urls: BTreeSet<String>,
    /// Whether silent mirrors are awaited for the variants and failure logs that the queue has refused.
    awaits_refused_blobs: bool,
    has_found_copies: bool,
    /// An absent blob is charged with its NAR size, so further outputs may fit once it has been copied.
    is_copying: bool,
    stage: Stage,
    deferrals: Deferrals,
}

/// What the other mirrors answered about one blob.
struct Locations {
    /// The mirrors that store it, listed or not.
    source_urls: Vec<String>,
    /// The number of its other holders that confirm a lasting copy.
    copy_count: usize,
    /// Set if a copy on this mirror is one of several ways to reach [`MIN_COPY_COUNT`]. It is true if
    /// the placement order selects this mirror.
    is_assigned: Option<bool>,
    /// Its other holders that have not answered.
    silent_holder_urls: Vec<String>,
    /// Its possible former holders that have not answered, and may store its only copies.
    silent_former_urls: Vec<String>,
}

impl Locations {
    /// Whether the other holders have too few copies, whatever the silent ones store.
    fn has_too_few_copies(&self) -> bool {
        self.copy_count + self.silent_holder_urls.len() < MIN_COPY_COUNT
    }

    fn list_silent_urls(self) -> Vec<String> {
        [self.silent_holder_urls, self.silent_former_urls].concat()
    }
}

impl Mirror {
    pub(super) async fn run_handovers(self: &Arc<Self>) {
        let requests = &self.scan_requests;
        let mut silent_urls = Vec::new();
        let mut pause = RETRY_DELAY;
        loop {
            tokio::select! {
                _ = timeout(HANDOVER_INTERVAL, requests.scanned.notified()) => {}
                () = self.wait_for_answer(&silent_urls, pause), if !silent_urls.is_empty() => {}
            }
            let scanned_count = requests.scanned_count.load(SeqCst);
            let started_at = Instant::now();
            silent_urls = loop {
                match self.run_handover().await {
                    Ok(urls) => break urls,
                    Err(error) => self.report_disk_error(&error),
                }
                sleep(RETRY_DELAY).await;
            };
            pause = RETRY_DELAY.max(started_at.elapsed() * RETRY_PAUSE_FACTOR);
            requests.completed_count.store(scanned_count, SeqCst);
        }
    }

    /// Returns once `pause` has passed and one of the mirrors at `urls` answers a query.
    async fn wait_for_answer(&self, urls: &[String], pause: Duration) {
        sleep(pause).await;
        while !self
            .fetch_states(urls, &[BlobId([0; 32])])
            .any(|(_, answer)| std::future::ready(answer.is_ok()))
            .await
        {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Records, once, that an earlier version has applied `log_size` entries to the table. It blocks.
    pub(crate) fn record_upgrade(&self, log_size: u64) -> io::Result<()> {
        let database = &self.store.database;
        if database
            .read(|reader| reader.get(UPGRADE_LOG_SIZE, &()))?
            .is_some()
        {
            return Ok(());
        }
        database.write(|writer| {
            // The table may have been reset since `log_size` was read.
            let is_upgrade =
                writer.get(IS_COMPLETE, &())?.is_some() && writer.get(RETIRED_URLS, &())?.is_none();
            writer.insert(UPGRADE_LOG_SIZE, &(), &(log_size * u64::from(is_upgrade)))
        })
    }

    /// It blocks.
    pub(crate) fn read_handover_progress(&self) -> io::Result<HandoverProgress> {
        self.store
            .database
            .read(|reader| self.read_progress_row(reader))
    }

    fn read_progress_row(&self, reader: &Reader) -> io::Result<HandoverProgress> {
        let mut progress = reader.get(PROGRESS, &())?.unwrap_or_default();
        if reader.get(PROGRESS_URL, &())?.as_ref() != Some(&self.config.url) {
            progress.own_sequence = None;
        }
        Ok(progress)
    }

    /// Raises each stored sequence to that of `progress`, durably. It blocks.
    fn record_handover_progress(&self, progress: HandoverProgress) -> io::Result<()> {
        let has_changed = self.store.database.write(|writer| {
            let previous = self.read_progress_row(writer)?;
            let progress = HandoverProgress {
                own_sequence: previous.own_sequence.max(progress.own_sequence),
                common_sequence: previous.common_sequence.max(progress.common_sequence),
            };
            // A table that has been reset meanwhile needs its own handover.
            if progress == previous || writer.get(IS_COMPLETE, &())?.is_none() {
                return Ok(false);
            }
            writer.insert(PROGRESS_URL, &(), &self.config.url)?;
            writer.insert(PROGRESS, &(), &progress).map(|()| true)
        })?;
        if has_changed {
            self.flush_table()
        } else {
            Ok(())
        }
    }

    /// Returns the mirrors that were removed after the upgrade, and are not retired, each with the
    /// sequence of the last charter that lists it. It blocks.
    fn list_unretired_urls(&self) -> io::Result<HashMap<String, u32>> {
        let database = &self.store.database;
        let log_size = database.read(|reader| reader.get(UPGRADE_LOG_SIZE, &()))?;
        let retired_urls = database.read(|reader| reader.get(RETIRED_URLS, &()))?;
        let sequence = self.read_handover_progress()?.common_sequence;
        let retired_urls = retired_urls.filter(|_| sequence == 0);
        let mut urls: HashMap<_, _> = self.state.read(|state| {
            let registry = state.get_registry();
            let sequence = sequence.max(registry.get_charter_at(log_size.unwrap_or(0)).sequence);
            Ok(registry
                .list_charters()
                .filter(|charter| charter.sequence >= sequence)
                .flat_map(|charter| {
                    charter
                        .services
                        .mirror_urls
                        .iter()
                        .map(|url| (self.config.url_overrides.resolve_url(url), charter.sequence))
                })
                .collect())
        })?;
        let (placement, retired_urls) = (self.placement.read(), retired_urls.unwrap_or_default());
        urls.retain(|url, _| placement.former_urls.contains(url) && !retired_urls.contains(url));
        Ok(urls)
    }

    /// Returns the listed mirrors that have completed their handover for the current list, and records
    /// the common sequence that follows from their answers.
    async fn sync_handover_progress(self: &Arc<Self>) -> io::Result<HashSet<String>> {
        let (urls, list_sequence, is_listed) = {
            let placement = self.placement.read();
            let is_listed = placement.own_index.is_some();
            (
                placement.peer_urls.clone(),
                placement.list_sequence,
                is_listed,
            )
        };
        let queries = Vec::from_iter(urls.iter().map(|url| self.fetch_handover_progress(url)));
        let mut completed_urls = HashSet::new();
        let mut common_sequence = 0;
        for (progress, url) in join_all(queries).await.into_iter().zip(&urls) {
            common_sequence = common_sequence.max(progress.common_sequence.min(list_sequence));
            if progress.own_sequence == Some(list_sequence) {
                completed_urls.insert(url.clone());
            }
        }
        let own_progress = self.run_blocking(Self::read_handover_progress).await?;
        let is_complete = if is_listed {
            own_progress.own_sequence == Some(list_sequence)
        } else {
            !urls.is_empty()
        };
        if is_complete && urls.iter().all(|url| completed_urls.contains(url)) {
            common_sequence = list_sequence;
        }
        let progress = HandoverProgress {
            own_sequence: None,
            common_sequence,
        };
        self.run_blocking(move |mirror| mirror.record_handover_progress(progress))
            .await?;
        Ok(completed_urls)
    }

    /// A mirror that does not answer has made no progress.
    async fn fetch_handover_progress(&self, url: &str) -> HandoverProgress {
        let request = self.http.get([url, HANDOVER_PATH].concat());
        let answer = fetch_borsh(
            request.timeout(QUERY_TIMEOUT),
            size_of::<HandoverProgress>(),
        );
        answer.await.unwrap_or_default()
    }

    /// Records the common sequence that the removed mirrors know, since every listed one may be new.
    /// Each is trusted only up to the last charter that lists it.
    async fn sync_former_progress(self: &Arc<Self>, urls: &HashMap<String, u32>) -> io::Result<()> {
        let queries = Vec::from_iter(urls.keys().map(|url| self.fetch_handover_progress(url)));
        let progress = HandoverProgress {
            own_sequence: None,
            common_sequence: join_all(queries)
                .await
                .iter()
                .zip(urls.values())
                .map(|(progress, &last_sequence)| progress.common_sequence.min(last_sequence))
                .fold(0, u32::max),
        };
        self.run_blocking(move |mirror| mirror.record_handover_progress(progress))
            .await
    }

    /// Learns when the other mirrors complete their handovers, forever.
    pub(super) async fn follow_handover_progress(self: &Arc<Self>) {
        loop {
            sleep(PROGRESS_INTERVAL).await;
            let list_sequence = self.placement.read().list_sequence;
            let progress = self.run_blocking(Self::read_handover_progress).await;
            if progress.is_ok_and(|progress| progress.common_sequence < list_sequence)
                && let Err(error) = self.sync_handover_progress().await
            {
                self.report_disk_error(&error);
            }
        }
    }

    /// Returns the mirrors whose answers a repeated check needed, and did not await.
    async fn run_handover(self: &Arc<Self>) -> io::Result<Vec<String>> {
        let requests = &self.scan_requests;
        let scanned_count = requests.scanned_count.load(SeqCst);
        let list_sequence = self.placement.read().list_sequence;
        let progress = self.run_blocking(Self::read_handover_progress).await?;
        let is_repeat = progress.own_sequence == Some(list_sequence);
        let needs_progress = !is_repeat && progress.common_sequence < list_sequence;
        let mut has_found_copies = false;
        let first_attempt_at = Instant::now();
        let mut answered_at = first_attempt_at;
        let mut escalation = Escalation::new(first_attempt_at);
        loop {
            let started_at = Instant::now();
            let mut attempt = Attempt {
                awaits_refused_blobs: started_at < first_attempt_at + OPTIONAL_HANDOVER_TIMEOUT,
                ..Attempt::default()
            };
            if needs_progress {
                attempt.completed_urls = self.sync_handover_progress().await?;
                attempt.unretired_urls = self.run_blocking(Self::list_unretired_urls).await?;
            }
            attempt.stage = escalation.get_stage();
            self.query_missing_blobs(&mut attempt).await?;
            let deferred_count = attempt.deferrals.output_count;
            self.deferred_bytes
                .store(attempt.deferrals.assigned_bytes, SeqCst);
            requests.deferred_count.store(deferred_count as u64, SeqCst);
            escalation.record_attempt(Instant::now(), deferred_count);
            // The next scan may queue further blobs, and another handover follows it.
            if requests.requested_count.load(SeqCst) > scanned_count
                || self.check_caught_up().is_err()
            {
                return Ok(Vec::new());
            } else if is_repeat && deferred_count == 0 {
                return Ok(Vec::from_iter(
                    attempt
                        .awaited_urls
                        .into_iter()
                        .filter(|url| attempt.failed_urls.contains(url)),
                ));
            }
            attempt.awaited_urls.retain(|_| !is_repeat);
            let awaited_urls = &attempt.awaited_urls;
            let unretired_urls = &attempt.unretired_urls;
            if awaited_urls
                .iter()
                .any(|url| unretired_urls.contains_key(url))
            {
                self.sync_former_progress(unretired_urls).await?;
            }
            let is_complete = awaited_urls.is_empty() && !attempt.is_copying && deferred_count == 0;
            let is_silent = |url| attempt.failed_urls.contains(url);
            if awaited_urls.is_empty() || !awaited_urls.iter().all(is_silent) {
                answered_at = Instant::now();
            }
            requests
                .has_silence_timed_out
                .store(answered_at.elapsed() >= SILENCE_TIMEOUT, SeqCst);
            *requests.awaited_urls.lock() = Vec::from_iter(attempt.awaited_urls);
            if is_complete {
                break;
            }
            has_found_copies |= attempt.has_found_copies;
            sleep(RETRY_DELAY.max(started_at.elapsed() * RETRY_PAUSE_FACTOR)).await;
        }
        if has_found_copies {
            // The queue takes a limited number of variants and failure logs from one scan.
            requests.request_scan();
            return Ok(Vec::new());
        }
        let progress = HandoverProgress {
            own_sequence: Some(list_sequence),
            ..progress
        };
        self.run_blocking(move |mirror| mirror.record_handover_progress(progress))
            .await?;
        if needs_progress {
            self.sync_handover_progress().await?;
        }
        Ok(Vec::new())
    }

    async fn query_missing_blobs(self: &Arc<Self>, attempt: &mut Attempt) -> io::Result<()> {
        self.query_damaged_blobs(attempt).await;
        self.query_refused_blobs(attempt).await?;
        self.query_abandoned_blobs(attempt).await?;
        self.query_evicted_outputs(attempt).await
    }

    /// Expects each evicted output of a command again that this mirror must or should hold.
    async fn query_evicted_outputs(self: &Arc<Self>, attempt: &mut Attempt) -> io::Result<()> {
        let mut start = None;
        loop {
            let list_ids = move |mirror: &Self| mirror.list_adoptable_outputs(start);
            let Some((last_id, ids)) = self.run_blocking(list_ids).await? else {
                return Ok(());
            };
            start = Some(last_id);
            let [mut required_ids, mut optional_ids, mut lost_ids] = [const { Vec::new() }; 3];
            let mut shared_ids = Vec::new();
            let stage = attempt.stage;
            let mut deferrals = attempt.deferrals;
            for (&id, locations) in ids.iter().zip(self.count_copies(&ids, attempt).await) {
                match (
                    locations.source_urls.is_empty(),
                    locations.has_too_few_copies(),
                ) {
                    (false, true) => {
                        match locations.is_assigned {
                            Some(is_assigned) => shared_ids.push((id, is_assigned)),
                            None => required_ids.push(id),
                        }
                        continue;
                    }
                    (false, false) => optional_ids.push(id),
                    (true, true) => lost_ids.push(id),
                    (true, false) => {}
                }
                if locations.copy_count < MIN_COPY_COUNT {
                    attempt.awaited_urls.extend(locations.list_silent_urls());
                }
            }
            let adopt_outputs = move |mirror: &Self| {
                for id in lost_ids {
                    // An earlier version may have evicted every copy of an earlier sandbox's output.
                    required_ids.extend((!mirror.is_from_earlier_sandbox(id)?).then_some(id));
                }
                let mut has_adopted = false;
                for id in required_ids {
                    has_adopted |= mirror.find_evicted_output(id)?.is_some();
                    mirror.retain_outputs([id], Cause::Damage)?;
                }
                has_adopted |= mirror.adopt_shared_outputs(shared_ids, stage, &mut deferrals)?;
                let peers_within_budget = LazyCell::new(|| mirror.list_peers_within_budget());
                for id in optional_ids {
                    has_adopted |= mirror
                        .adopt_optional_output(id, |url| peers_within_budget.contains(url))?;
                }
                io::Result::Ok((has_adopted, deferrals))
            };
            let (has_adopted, deferrals) = self.run_blocking(adopt_outputs).await?;
            attempt.is_copying |= has_adopted;
            attempt.deferrals = deferrals;
        }
    }

    /// Awaits the mirrors that store a blob which this one expects and lacks, or that may store it.
    async fn query_damaged_blobs(&self, attempt: &mut Attempt) {
        let damaged_blobs = self.repairs.lock().list_damaged_blobs();
        for blobs in damaged_blobs.chunks(MAX_QUERY_LENGTH) {
            let ids = Vec::from_iter(blobs.iter().map(|missing| missing.blob.id));
            for (missing, mut locations) in blobs.iter().zip(self.locate_blobs(&ids, attempt).await)
            {
                if locations.source_urls.is_empty() {
                    let now = std::time::Instant::now();
                    if self
                        .repairs
                        .lock()
                        .awaits_silent_mirrors(now, missing.blob.id)
                    {
                        attempt.awaited_urls.extend(locations.list_silent_urls());
                    }
                    continue;
                }
                if missing.retention.is_required() {
                    attempt.is_copying = true;
                    locations
                        .source_urls
                        .retain(|url| attempt.unretired_urls.contains_key(url));
                }
                attempt.has_found_copies |= !locations.source_urls.is_empty();
                attempt.awaited_urls.extend(locations.source_urls);
            }
        }
    }

    /// Expects each abandoned blob again that a mirror stores. Every mirror has once denied these, so
    /// no answer is awaited.
    async fn query_abandoned_blobs(self: &Arc<Self>, attempt: &mut Attempt) -> io::Result<()> {
        let mut start = None;
        loop {
            let list_ids =
                move |mirror: &Self| mirror.store.list_abandoned_blobs(start, MAX_QUERY_LENGTH);
            let ids = self.run_blocking(list_ids).await?;
            start = ids.last().copied();
            if start.is_none() {
                return Ok(());
            }
            for (&id, locations) in ids.iter().zip(self.locate_blobs(&ids, attempt).await) {
                let restore_row = move |mirror: &Self| {
                    mirror
                        .store
                        .update(|update| update.restore_abandoned_row(id))
                };
                if !locations.source_urls.is_empty()
                    && let Some(row) = self.run_blocking(restore_row).await?
                {
                    self.queue_located_blob(id, row);
                }
            }
        }
    }

    /// Queues each variant and failure log that a mirror stores, of those that the queue has refused.
    async fn query_refused_blobs(self: &Arc<Self>, attempt: &mut Attempt) -> io::Result<()> {
        if !self.repairs.lock().has_refused_blobs() {
            return Ok(());
        }
        let mut start = None;
        loop {
            let list_rows = move |mirror: &Self| mirror.store.list_rows(start, MAX_QUERY_LENGTH);
            let mut rows = self.run_blocking(list_rows).await?;
            start = rows.last().map(|(id, _)| *id);
            if start.is_none() {
                return Ok(());
            }
            rows.retain(|&(id, row)| {
                row.file.is_none()
                    && row.retention.get_operator().is_some()
                    && self.placement.read().is_holder(id)
            });
            rows.retain(|&(id, _)| !self.repairs.lock().contains(id));
            let ids = Vec::from_iter(rows.iter().map(|(id, _)| *id));
            for ((id, row), locations) in
                rows.into_iter().zip(self.locate_blobs(&ids, attempt).await)
            {
                if !locations.source_urls.is_empty() {
                    self.queue_located_blob(id, row);
                } else if attempt.awaits_refused_blobs {
                    attempt.awaited_urls.extend(locations.list_silent_urls());
                }
            }
        }
    }

    /// Queues `id`, which a mirror stores. The requested scan and its handover wait for the copy.
    fn queue_located_blob(&self, id: BlobId, row: BlobRow) {
        if self.placement.read().is_holder(id) {
            let size = row.nar_size;
            let missing = MissingBlob {
                blob: BlobRef { id, size },
                retention: row.retention,
            };
            let now = std::time::Instant::now();
            self.repairs.lock().add_located_blob(now, missing);
            self.repairs_changed.notify_one();
            self.scan_requests.request_handover();
        }
    }

    /// Asks every other mirror about `ids`, and returns the answers for each. It counts no copies.
    async fn locate_blobs(&self, ids: &[BlobId], attempt: &mut Attempt) -> Vec<Locations> {
        let sources = self.fetch_sources(ids, attempt).await;
        self.summarize_locations(ids, sources, &HashSet::new(), attempt)
    }

    /// As [`Self::locate_blobs`], and counts the copies that their holders confirm. A file that is
    /// being evicted, or that a quota may delete, is a source but no such copy.
    async fn count_copies(&self, ids: &[BlobId], attempt: &mut Attempt) -> Vec<Locations> {
        let sources = self.fetch_sources(ids, attempt).await;
        let mut queries = HashMap::<_, Vec<_>>::new();
        for (&id, source_urls) in ids.iter().zip(&sources) {
            for url in BTreeSet::from_iter(self.placement.read().list_holder_urls(id)) {
                if source_urls.contains(&url) {
                    queries.entry(url).or_default().push(id);
                }
            }
        }
        let requests = Vec::from_iter(
            queries
                .iter()
                .map(|(url, ids)| fetch_confirmations(&self.http, url, ids)),
        );
        let mut copies = HashSet::new();
        for (answer, (url, ids)) in join_all(requests).await.into_iter().zip(&queries) {
            attempt
                .failed_urls
                .extend(answer.is_err().then(|| url.clone()));
            for (&id, is_confirmed) in ids.iter().zip(answer.unwrap_or_default()) {
                copies.extend(is_confirmed.then_some((id, url.as_str())));
            }
        }
        self.summarize_locations(ids, sources, &copies, attempt)
    }

    /// Returns, for each of `ids`, the other mirrors that have a file of it.
    async fn fetch_sources(&self, ids: &[BlobId], attempt: &mut Attempt) -> Vec<Vec<String>> {
        let mut urls = {
            let placement = self.placement.read();
            [&placement.peer_urls[..], &placement.former_urls].concat()
        };
        urls.retain(|url| !attempt.failed_urls.contains(url));
        let mut answers = self.fetch_states(&urls, ids);
        let mut sources = vec![Vec::new(); ids.len()];
        while let Some((url, answer)) = answers.next().await {
            let Ok(states) = answer else {
                attempt.failed_urls.insert(url);
                continue;
            };
            for (source_urls, state) in sources.iter_mut().zip(states) {
                if state == BlobState::Stored && !source_urls.contains(&url) {
                    source_urls.push(url.clone());
                }
            }
        }
        sources
    }

    /// `copies` has each confirmed copy with the URL of its holder.
    fn summarize_locations(
        &self,
        ids: &[BlobId],
        sources: Vec<Vec<String>>,
        copies: &HashSet<(BlobId, &str)>,
        attempt: &Attempt,
    ) -> Vec<Locations> {
        let placement = self.placement.read();
        let summarize_answers = |(&id, source_urls): (_, Vec<String>)| {
            let has_copy = |url: &String| copies.contains(&(id, url.as_str()));
            let holder_urls = placement.list_holder_urls(id);
            // A holder that has completed its handover has asked the mirrors that held the blob earlier.
            let may_be_elsewhere = source_urls.is_empty()
                && !holder_urls
                    .iter()
                    .any(|url| attempt.completed_urls.contains(url));
            let (silent_holder_urls, mut silent_former_urls): (Vec<_>, Vec<_>) = attempt
                .failed_urls
                .iter()
                .cloned()
                .partition(|url| holder_urls.contains(url));
            silent_former_urls.retain(|url| {
                may_be_elsewhere
                    && (attempt.unretired_urls.contains_key(url)
                        || placement.peer_urls.contains(url))
            });
            let copy_count = source_urls.iter().filter(|url| has_copy(url)).count();
            // `url_overrides` may map two mirrors to one.
            let has_alternative = silent_holder_urls.is_empty()
                && BTreeSet::from_iter(&holder_urls).len() >= MIN_COPY_COUNT;
            let is_assigned = placement
                .find_rank(id)
                .filter(|_| has_alternative)
                .map(|rank| {
                    let preceding_urls = holder_urls.iter().take(rank);
                    let lacks_copy = |url: &&String| !has_copy(url);
                    copy_count + preceding_urls.filter(lacks_copy).count() < MIN_COPY_COUNT
                });
            // Such a mirror has probably been removed, so the listed holders copy first.
            let is_unlisted = placement.own_index.is_none() && self.config.url.is_some();
            Locations {
                copy_count,
                is_assigned: is_assigned.or(is_unlisted.then_some(false)),
                source_urls,
                silent_holder_urls,
                silent_former_urls,
            }
        };
        ids.iter().zip(sources).map(summarize_answers).collect()
    }
}

#[cfg(test)]
#[path = "handover_tests.rs"]
mod tests;
