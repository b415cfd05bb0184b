//! The blobs that this mirror lacks, and whom it asks for each: mirrors, then builders, and last the
//! scheduler. It does no I/O and reads no clock.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use hearth_api::mirror::{
    LostOutput, MAX_LOST_OUTPUT_COUNT, MAX_MISSING_BLOB_COUNT, MissingBlobsPage,
};
use hearth_core::{BlobId, BlobRef, KeyIndex, OperatorId, PublicKey};

use super::copy_slots::CopySource;
use crate::store::Retention;

/// Further blobs are left for a scan to find.
const MAX_ENTRY_COUNT: usize = 1 << 20;
/// A scan waits beyond this, because each entry delays the queries for new blobs.
const MAX_SCANNED_ENTRY_COUNT: usize = 1 << 17;
/// The most entries that only records call for, for one operator and in all. So records that name
/// blobs which do not exist displace no required blob, and few of another operator. A scan fills only
/// half, since a new table expects every variant that a quota has ever evicted.
const MAX_OPERATOR_ENTRY_COUNT: usize = 1 << 10;
const MAX_RECORD_ENTRY_COUNT: usize = 1 << 16;
/// New bound outputs up to this size are copied in batches. One thread syncs a batch's files in turn.
const MAX_BATCHED_BLOB_BYTES: u64 = 64 << 10;
const MAX_BATCH_LENGTH: usize = 16;
/// A batch is taken from this many of the oldest blobs of its source.
const MAX_BATCH_CANDIDATE_COUNT: usize = 128;
/// A blob is queried again after this fraction of its time in the queue, within the next two bounds.
const QUERY_DELAY_DIVISOR: u32 = 4;
const MIN_QUERY_DELAY: Duration = Duration::from_millis(20);
const MAX_QUERY_DELAY: Duration = Duration::from_millis(500);
/// The upper bound for a blob that only records call for.
const MAX_RECORD_QUERY_DELAY: Duration = Duration::from_secs(30);
/// Added to the delay for each entry, so that a peer is asked about 20,000 ids a second at most.
const QUERY_DELAY_PER_ENTRY: Duration = Duration::from_micros(50);
/// A blob that waits for a slot is queried again, since a faster peer may store it by then. That delay is
/// this multiple of the longest one of an unavailable blob.
const READY_QUERY_DELAY_FACTOR: u32 = 8;
/// Builders are asked for a blob that has been unavailable for this long.
const LISTING_DELAY: Duration = Duration::from_millis(500);
const RELISTING_INTERVAL: Duration = Duration::from_secs(60);
/// A removed mirror that does not answer delays a query, so each blob is asked of them at most this often.
const FORMER_QUERY_INTERVAL: Duration = Duration::from_secs(4);
/// While readers wait for an evicted output, it is requested from the peers at most this often.
const REQUEST_INTERVAL: Duration = Duration::from_secs(5);
/// The time that builders have to offer a listed output before it is reported as lost. It covers
/// two of their polls, and restarts while they are restoring other damaged blobs.
const REFILL_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces it while another holder is silent. Only this mirror may then list the output, and builders
/// try that holder first.
const SILENT_HOLDER_REFILL_TIMEOUT: Duration = Duration::from_secs(15);
/// After a longer interval between heartbeats, this mirror was too slow to take uploads, or paused.
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);
const MAX_REFILL_DURATION: Duration = Duration::from_secs(120);
/// Lost blobs stop making the mirror unhealthy when none has been lost or restored for this long.
/// No other mirror has them either, and a rebuild may never reproduce them.
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(60);
/// A peer's claim to be receiving a required blob keeps builders from being asked for this long, plus
/// its size at the next rate. They join that upload first, so a true claim causes no second one.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
const CLAIM_BYTES_PER_SECOND: u64 = 1 << 20;
/// After that time, a claim counts for this much longer, and for this long after each notice from a
/// builder that was asked. Builders poll each mirror every 6 s.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(45);
/// A pending upload delays the report of a loss for this long, plus its size at the next rate.
const RECEIVING_TIMEOUT: Duration = Duration::from_secs(3600);
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 32 << 10;
/// A peer that answers 429 delays the report of a loss, or the listing of an optional blob, for this long.
const BUSY_TIMEOUT: Duration = Duration::from_secs(60);
/// A blob that the log has not bound is given up after it has been listed for this long.
const OPTIONAL_BLOB_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a handover waits for a silent mirror that may store a variant or a failure log. The blob is
/// still copied if that mirror answers later.
pub(super) const OPTIONAL_HANDOVER_TIMEOUT: Duration = Duration::from_secs(60);

/// A mirror is unhealthy once a blob that a peer may store has waited for this long, and until none
/// has waited for the next duration. The difference keeps `/health` from flapping.
const MAX_COPY_LAG: Duration = Duration::from_secs(30);
const RECOVERED_COPY_LAG: Duration = Duration::from_secs(10);

/// Why a blob is queued, in increasing order of priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    /// The mirror should already hold it.
    Damage,
    /// The log has just referred to it.
    Replication,
    /// A reader or a scheduler waits for it.
    Request,
    /// The same, for an output that was evicted. Its absence is no damage.
    Restoration,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct MissingBlob {
    pub(crate) blob: BlobRef,
    pub(crate) retention: Retention,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Peers will be queried at this time.
    Waiting(Instant),
    Querying,
    /// Peers will be queried at this time, unless the copy has started.
    ReadyToCopy(Instant),
    Copying,
}

/// The result of a query or a copy that did not deliver a blob.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Failure {
    /// Every peer answered that it lacks the blob.
    Absent,
    /// No peer delivered it, and some gave no valid answer.
    Unavailable,
    /// An upload to this mirror is pending.
    Receiving,
    /// A peer claims that an upload to it is pending.
    PeerReceiving,
    /// A peer answered 429, so it may hold the blob.
    Busy,
    /// This mirror could not write the file.
    Write,
}

/// Who is asked for a blob.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Recipient {
    Builder(KeyIndex),
    /// Every builder of the operator, since the one that holds the blob may have another key by now.
    Operator(OperatorId),
}

type Signer = (KeyIndex, OperatorId);

struct Listing {
    cursor: u64,
    /// The builders that are asked. `None` until they have been looked up.
    recipients: Option<Vec<Recipient>>,
    first_at: Instant,
    renewed_at: Instant,
}

struct Entry {
    missing: MissingBlob,
    cause: Cause,
    /// Whether it makes the mirror unhealthy, if the log requires it.
    is_damage: bool,
    added_at: Instant,
    /// When it was added, or an upload was last pending.
    unavailable_since: Instant,
    /// Since when a peer may store it, unless the latest query found no copy.
    copyable_since: Option<Instant>,
    phase: Phase,
    /// Any of them may start the copy. It is empty unless the phase is [`Phase::ReadyToCopy`].
    sources: Vec<CopySource>,
    listing: Option<Listing>,
    /// Whether builders were asked for this damaged blob, and no rebuild was.
    awaits_refill: bool,
    is_lost: bool,
    /// Whether every peer said, in its latest answer, that it lacks the blob.
    is_absent: bool,
    /// Until when a handover waits for silent mirrors because of it, if the log does not require it.
    awaited_until: Instant,
    /// Whether a mirror that may store it did not answer the latest query.
    has_silent_holder: bool,
    /// Whether a query about a channel's latest release has found it missing.
    is_live: bool,
    /// When a peer first claimed to be receiving it.
    claimed_at: Option<Instant>,
    /// The time of the latest notice from a builder for which it is listed.
    noticed_at: Option<Instant>,
    /// Whether a query or a copy has failed.
    has_failed: bool,
    has_failed_copy: bool,
    /// When a peer last answered 429.
    busy_at: Option<Instant>,
    /// When this mirror last refused its upload.
    refused_at: Option<Instant>,
    former_query_at: Option<Instant>,
    /// When a request last started a copy.
    requested_at: Instant,
    is_at_former_mirror: bool,
}

impl Entry {
    /// Lets a copy start without a query until `query_at`.
    fn allow_unlocated_copy(&mut self, query_at: Instant) {
        self.phase = Phase::ReadyToCopy(query_at);
        self.sources = vec![match self.missing.retention {
            Retention::Source => CopySource::Replicas,
            _ => CopySource::Unknown,
        }];
    }

    fn is_damaged(&self) -> bool {
        self.is_damage && self.missing.retention.is_required()
    }

    /// Returns the key in [`RepairQueue::pending_copies`].
    fn get_pending_key(&self) -> Option<(Instant, BlobId)> {
        let is_expected =
            self.cause != Cause::Restoration && self.missing.retention != Retention::Unbound;
        Some((
            self.copyable_since.filter(|_| is_expected)?,
            self.missing.blob.id,
        ))
    }

    fn get_bound_bytes(&self) -> u128 {
        u128::from(self.missing.retention.is_bound()) * u128::from(self.missing.blob.size)
    }

    /// Returns the index in [`RepairQueue::lost`].
    fn get_lost_index(&self) -> usize {
        match self.cause {
            Cause::Damage if self.has_silent_holder && !self.is_live => 0,
            Cause::Damage | Cause::Replication => 1,
            Cause::Request | Cause::Restoration => 2,
        }
    }

    fn is_lost_everywhere(&self) -> bool {
        self.is_damaged() && self.is_lost && self.is_absent
    }

    fn list_positions(&self) -> impl Iterator<Item = (Recipient, u64)> {
        self.listing.iter().flat_map(|listing| {
            listing
                .recipients
                .iter()
                .flatten()
                .map(|recipient| (*recipient, listing.cursor))
        })
    }
}

fn compute_max_query_delay(entry_count: usize) -> Duration {
    MAX_QUERY_DELAY + QUERY_DELAY_PER_ENTRY * entry_count as u32
}

#[derive(Default)]
pub(crate) struct RepairQueue {
    entries: HashMap<BlobId, Entry>,
    // Indexes of `entries`, which only `insert_entry`, `remove_entry` and `set_phase` change.
    waiting: BTreeSet<(Instant, BlobId)>,
    /// By source and by [`Cause`].
    ready: BTreeMap<CopySource, [BTreeSet<(Instant, BlobId)>; 4]>,
    /// Those that this mirror should hold and a peer may store, the oldest first.
    pending_copies: BTreeSet<(Instant, BlobId)>,
    /// By recipient and cursor.
    listed: BTreeMap<(Recipient, u64), BlobRef>,
    /// Those that a silent mirror may store and nothing waits for, which are not reported; the others
    /// that a reader has not requested; and those that one has.
    lost: [BTreeMap<BlobId, LostOutput>; 3],
    damaged_count: usize,
    lost_everywhere_count: usize,
    bound_bytes: u128,
    /// Of the entries that only records call for.
    operator_entry_counts: HashMap<OperatorId, usize>,
    record_entry_count: usize,

    /// Whether a variant or a failure log has been refused since [`Self::mark_pending_copies`].
    has_refused_blobs: bool,
    /// Whether [`Self::find_excessive_lag`] found any at the latest heartbeat.
    is_lagging: bool,
    keys: HashMap<PublicKey, Signer>,
    notice_times: BTreeMap<Recipient, Instant>,
    last_cursor: u64,
    /// When a damaged blob was last declared lost, or a lost one arrived.
    restoration_changed_at: Option<Instant>,
    refilled_at: Option<Instant>,
    /// When this mirror last refused an upload because of its load.
    overloaded_at: Option<Instant>,
    heartbeat_at: Option<Instant>,
    /// The latest interval between heartbeats that exceeded [`MAX_HEARTBEAT_INTERVAL`].
    stall: Option<Range<Instant>>,
}

impl RepairQueue {
    /// `first_cursor` exceeds every cursor that an earlier process returned.
    pub(crate) fn new(first_cursor: u64) -> Self {
        Self {
            last_cursor: first_cursor,
            ..Self::default()
        }
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn count_damaged_blobs(&self) -> usize {
        self.damaged_count
    }

    /// Counts the damaged blobs, without the lost ones once their restoration has stopped.
    pub(crate) fn count_repairable_blobs(&self, now: Instant) -> usize {
        match self.restoration_changed_at {
            Some(time) if now >= time + RESTORATION_TIMEOUT => {
                self.damaged_count - self.lost_everywhere_count
            }
            _ => self.damaged_count,
        }
    }

    /// Returns how long the oldest pending copy has waited, if that makes the mirror unhealthy.
    pub(crate) fn find_excessive_lag(&self, now: Instant) -> Option<Duration> {
        let max_lag = if self.is_lagging {
            RECOVERED_COPY_LAG
        } else {
            MAX_COPY_LAG
        };
        let &(since, _) = self.pending_copies.first()?;
        Some(now - since).filter(|&lag| lag >= max_lag)
    }

    pub(super) fn has_refused_blobs(&self) -> bool {
        self.has_refused_blobs
    }

    pub(super) fn contains(&self, id: BlobId) -> bool {
        self.entries.contains_key(&id)
    }

    pub(crate) fn is_lost(&self, id: BlobId) -> bool {
        self.entries.get(&id).is_some_and(|entry| entry.is_lost)
    }

    /// Whether `id` is missing, and the log requires it or a scheduler has requested it.
    pub(crate) fn is_needed(&self, id: BlobId) -> bool {
        self.entries
            .get(&id)
            .is_some_and(|entry| entry.missing.retention.get_operator().is_none())
    }

    /// Whether a scan found a variant or a failure log missing, and no attempt to copy it has ended.
    pub(super) fn has_untried_optional_blobs(&self) -> bool {
        self.entries
            .values()
            .any(|entry| entry.is_damage && !entry.is_damaged() && !entry.has_failed)
    }

    /// Returns the blobs that the log refers to and that this mirror should already hold.
    pub(super) fn list_damaged_blobs(&self) -> Vec<MissingBlob> {
        self.entries
            .iter()
            .filter(|(_, entry)| entry.is_damage && entry.missing.retention != Retention::Unbound)
            .map(|(_, entry)| entry.missing)
            .collect()
    }

    /// Whether a handover waits for the silent mirrors that may store `id`. Any operator can log a
    /// variant or a failure log that it never uploads, so the wait for those is bounded.
    pub(super) fn awaits_silent_mirrors(&self, now: Instant, id: BlobId) -> bool {
        self.entries
            .get(&id)
            .is_some_and(|entry| entry.missing.retention.is_required() || now < entry.awaited_until)
    }

    /// Returns the total NAR size of the queued bound blobs.
    pub(crate) fn get_bound_bytes(&self) -> u64 {
        self.bound_bytes.try_into().unwrap_or(u64::MAX)
    }

    pub(crate) fn count_lost_outputs(&self) -> usize {
        self.lost[1..].iter().map(BTreeMap::len).sum()
    }

    /// Whether a scan should wait.
    pub(super) fn is_congested(&self) -> bool {
        self.entries.len() - self.lost[0].len() - self.lost[1].len() > MAX_SCANNED_ENTRY_COUNT
    }

    /// Whether `id`, which the log requires, was lost or evicted, or waits for a builder.
    pub(crate) fn is_restoring(&self, id: BlobId) -> bool {
        self.entries.get(&id).is_some_and(|entry| {
            (entry.is_damage || entry.listing.is_some() || entry.cause == Cause::Restoration)
                && entry.missing.retention.is_required()
        })
    }

    /// Adds `missing`, or raises its priority to that of `cause`.
    pub(crate) fn add_blob(&mut self, now: Instant, missing: MissingBlob, cause: Cause) {
        let divisor = if cause == Cause::Damage { 2 } else { 1 };
        if let Some(operator) = missing.retention.get_operator()
            && !self.contains(missing.blob.id)
            && (self.record_entry_count >= MAX_RECORD_ENTRY_COUNT / divisor
                || self.operator_entry_counts.get(&operator)
                    >= Some(&(MAX_OPERATOR_ENTRY_COUNT / divisor)))
        {
            self.has_refused_blobs = true;
            return;
        }
        self.admit_blob(now, missing, cause);
    }

    /// Adds `missing`, which a mirror stores, whatever the entries that its operator has.
    pub(super) fn add_located_blob(&mut self, now: Instant, missing: MissingBlob) {
        if self.is_congested() {
            self.has_refused_blobs = true;
        } else {
            self.admit_blob(now, missing, Cause::Damage);
        }
    }

    fn admit_blob(&mut self, now: Instant, missing: MissingBlob, cause: Cause) {
        let previous = self.remove_entry(missing.blob.id);
        if self.entries.len() >= MAX_ENTRY_COUNT {
            let Some(&id) = self.lost[..2].iter().flat_map(BTreeMap::keys).next() else {
                return;
            };
            self.remove_entry(id);
        }
        let mut entry = previous.unwrap_or(Entry {
            missing,
            cause: Cause::Damage,
            is_damage: cause == Cause::Damage,
            added_at: now,
            unavailable_since: now,
            copyable_since: (cause != Cause::Damage).then_some(now),
            phase: Phase::Waiting(now),
            sources: Vec::new(),
            listing: None,
            awaits_refill: false,
            is_lost: false,
            is_absent: false,
            // A mirror that is already removed has no blob of a new record.
            awaited_until: if cause == Cause::Damage {
                now + OPTIONAL_HANDOVER_TIMEOUT
            } else {
                now
            },
            has_silent_holder: false,
            is_live: false,
            claimed_at: None,
            noticed_at: None,
            has_failed: false,
            has_failed_copy: false,
            busy_at: None,
            refused_at: None,
            former_query_at: None,
            requested_at: now,
            is_at_former_mirror: false,
        });
        if entry.missing.retention != missing.retention {
            // Other builders may hold it now, and its delays start again.
            entry.listing = None;
            entry.added_at = now;
            if entry.missing.retention == Retention::Unbound {
                entry.copyable_since = Some(now);
            }
            entry.claimed_at = None;
            if let Phase::Waiting(due_at) = &mut entry.phase {
                *due_at = now.min(*due_at);
            }
        }
        // Only a copy, and no query, makes a peer restore an output that it has evicted too.
        let repeats_request = cause >= Cause::Request
            && entry.cause == Cause::Restoration
            && !entry.is_damage
            && now >= entry.requested_at + REQUEST_INTERVAL;
        entry.missing = missing;
        if (cause > entry.cause || repeats_request) && matches!(entry.phase, Phase::Waiting(_)) {
            // Any other blob is located first, so that its copy waits for no peer that lacks it.
            if cause == Cause::Restoration
                || repeats_request
                || missing.retention == Retention::Source
            {
                entry.allow_unlocated_copy(now + MIN_QUERY_DELAY);
            } else {
                entry.phase = Phase::Waiting(now);
            }
            entry.requested_at = now;
        }
        entry.cause = entry.cause.max(cause);
        self.insert_entry(entry);
    }

    /// Makes every pending copy count as damage, since its only source may be a removed mirror. The
    /// restoration of an evicted output counts only if `is_primary` holds for its id.
    pub(super) fn mark_pending_copies(
        &mut self,
        now: Instant,
        is_primary: impl Fn(BlobId) -> bool,
    ) {
        self.has_refused_blobs = false;
        let ids = self
            .entries
            .iter()
            .filter(|&(&id, entry)| entry.cause != Cause::Restoration || is_primary(id))
            .map(|(&id, _)| id);
        for id in Vec::from_iter(ids) {
            if let Some(mut entry) = self.remove_entry(id) {
                entry.is_damage = true;
                entry.has_failed = false;
                entry.awaited_until = now + OPTIONAL_HANDOVER_TIMEOUT;
                entry.former_query_at = None;
                if let Phase::Waiting(due_at) = &mut entry.phase {
                    *due_at = now.min(*due_at);
                }
                self.insert_entry(entry);
            }
        }
    }

    /// Removes `id`, which is stored or no longer expected.
    pub(crate) fn remove_blob(&mut self, id: BlobId) {
        self.remove_entry(id);
    }

    /// Removes `id`, which has just been uploaded or copied.
    pub(crate) fn record_arrival(&mut self, now: Instant, id: BlobId) {
        match self.remove_entry(id) {
            Some(entry) if entry.awaits_refill => self.refilled_at = Some(now),
            Some(entry) if entry.is_lost_everywhere() => self.restoration_changed_at = Some(now),
            _ => {}
        }
    }

    /// Records that an upload of `id` was refused. That delays the report of its loss for as long as it
    /// is offered, and other reports for a limited time, since their builders may wait behind it.
    pub(crate) fn record_overload(&mut self, now: Instant, id: BlobId) {
        self.overloaded_at = Some(now);
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.refused_at = Some(now);
        }
    }

    /// Records that this mirror runs its blocking steps. Call it each second.
    pub(crate) fn record_heartbeat(&mut self, now: Instant) {
        self.stall = self.find_latest_stall(now);
        self.heartbeat_at = Some(now);
        self.is_lagging = self.find_excessive_lag(now).is_some();
    }

    fn find_latest_stall(&self, now: Instant) -> Option<Range<Instant>> {
        match self.heartbeat_at {
            Some(time) if now > time + MAX_HEARTBEAT_INTERVAL => Some(time..now),
            _ => self.stall.clone(),
        }
    }

    /// Records that the builder `key` is uploading a blob that a mirror has listed for it.
    pub(crate) fn record_notice(&mut self, now: Instant, key: &PublicKey) {
        if let Some(&(index, operator)) = self.keys.get(key) {
            let recipients = [Recipient::Builder(index), Recipient::Operator(operator)];
            self.notice_times.extend(recipients.map(|each| (each, now)));
        }
    }

    /// Records that a channel's latest release is not installable without `id`.
    pub(crate) fn mark_live(&mut self, id: BlobId) {
        if let Some(entry) = self.remove_entry(id) {
            self.insert_entry(Entry {
                is_live: true,
                ..entry
            });
        }
    }

    pub(super) fn set_silent_holder(&mut self, id: BlobId, has_silent_holder: bool) {
        if self
            .entries
            .get(&id)
            .is_some_and(|entry| entry.has_silent_holder != has_silent_holder)
            && let Some(entry) = self.remove_entry(id)
        {
            self.insert_entry(Entry {
                has_silent_holder,
                ..entry
            });
        }
    }

    pub(super) fn get_next_query_time(&self) -> Option<Instant> {
        self.waiting.first().map(|(due_at, _)| *due_at)
    }

    /// Returns a blob to ask the peers about. [`Self::record_query_failure`] ends the query.
    pub(super) fn begin_query(&mut self, now: Instant) -> Option<MissingBlob> {
        let &(_, id) = self.waiting.first().filter(|(due_at, _)| *due_at <= now)?;
        let entry = &self.entries[&id];
        // Only a copy makes a peer restore an output that it has evicted too.
        let stays_ready = match entry.sources[..] {
            [] => false,
            [CopySource::Unknown] => entry.cause == Cause::Restoration,
            _ => true,
        };
        let phase = if stays_ready {
            Phase::ReadyToCopy(self.compute_ready_query_time(now))
        } else {
            Phase::Querying
        };
        self.set_phase(id, phase)
    }

    fn compute_ready_query_time(&self, now: Instant) -> Instant {
        now + compute_max_query_delay(self.entries.len()) * READY_QUERY_DELAY_FACTOR
    }

    /// Ends the delay before the next query about `id`.
    pub(super) fn schedule_query(&mut self, now: Instant, id: BlobId) {
        let phase = self.entries.get(&id).map(|entry| entry.phase);
        if matches!(phase, Some(Phase::Waiting(due_at)) if due_at > now) {
            self.set_phase(id, Phase::Waiting(now));
        }
    }

    /// Has `id` copied without a query, because a source probably holds it.
    pub(super) fn schedule_copy(&mut self, now: Instant, id: BlobId) {
        if let Some(mut entry) = self.remove_entry(id) {
            if matches!(entry.phase, Phase::Waiting(_) | Phase::Querying) {
                entry.allow_unlocated_copy(now + MIN_QUERY_DELAY);
            }
            self.insert_entry(entry);
        }
    }

    /// Has `id` copied, because the peer with `peer_index` has answered that it stores it.
    pub(super) fn record_source(&mut self, now: Instant, id: BlobId, peer_index: usize) {
        self.add_source(now, id, CopySource::Peer(peer_index));
    }

    fn add_source(&mut self, now: Instant, id: BlobId, source: CopySource) {
        let Some(mut entry) = self.remove_entry(id) else {
            return;
        };
        if source != CopySource::FormerMirrors {
            entry.copyable_since.get_or_insert(now);
        }
        if entry.phase != Phase::Copying {
            entry.phase = Phase::ReadyToCopy(self.compute_ready_query_time(now));
            entry
                .sources
                .retain(|&other| other != source && other != CopySource::Unknown);
            entry.sources.push(source);
        }
        self.insert_entry(entry);
    }

    /// Returns whether removed mirrors should be asked about `id`, which is being queried. A new blob is
    /// probably on its way from a builder.
    pub(super) fn begin_former_query(&mut self, now: Instant, id: BlobId) -> bool {
        let entry = self.entries.get_mut(&id).filter(|entry| {
            entry.phase == Phase::Querying
                && (entry.is_damage || entry.listing.is_some())
                && entry
                    .former_query_at
                    .is_none_or(|time| now >= time + FORMER_QUERY_INTERVAL)
        });
        entry
            .map(|entry| entry.former_query_at = Some(now))
            .is_some()
    }

    /// Has `id` copied, because a removed mirror has answered that it stores it.
    pub(super) fn schedule_handover(&mut self, now: Instant, id: BlobId) {
        if let Some(entry) = self.entries.get_mut(&id) {
            entry.is_at_former_mirror = true;
            self.add_source(now, id, CopySource::FormerMirrors);
        }
    }

    pub(super) fn is_at_former_mirror(&self, id: BlobId) -> bool {
        self.entries
            .get(&id)
            .is_some_and(|entry| entry.is_at_former_mirror)
    }

    /// Returns every source that a blob has waited for.
    pub(super) fn list_copy_sources(&self) -> Vec<CopySource> {
        self.ready.keys().copied().collect()
    }

    /// Returns the most urgent blob of `source` whose cause is at least `min_cause`.
    pub(super) fn begin_copy(
        &mut self,
        source: CopySource,
        min_cause: Cause,
    ) -> Option<MissingBlob> {
        let &(_, id) = self.ready.get(&source)?[min_cause as usize..]
            .iter()
            .rev()
            .find_map(BTreeSet::first)?;
        self.set_phase(id, Phase::Copying)
    }

    /// Returns new small outputs of `source`, if its oldest new blob is one.
    pub(super) fn begin_batch(&mut self, source: CopySource) -> Vec<BlobRef> {
        let Some(blobs) = self.ready.get(&source) else {
            return Vec::new();
        };
        let is_batchable = |entry: &&Entry| {
            matches!(entry.missing.retention, Retention::Recomputable(_))
                && entry.missing.blob.size <= MAX_BATCHED_BLOB_BYTES
                && !entry.has_failed_copy
        };
        let mut entries = blobs[Cause::Replication as usize]
            .iter()
            .take(MAX_BATCH_CANDIDATE_COUNT)
            .map(|(_, id)| &self.entries[id])
            .peekable();
        if !entries.peek().is_some_and(is_batchable) {
            return Vec::new();
        }
        let entries = entries.filter(is_batchable).take(MAX_BATCH_LENGTH);
        let batch = Vec::from_iter(entries.map(|entry| entry.missing.blob));
        for blob in &batch {
            self.set_phase(blob.id, Phase::Copying);
        }
        batch
    }

    /// As [`Self::record_failure`], unless a peer's answer has already started a copy.
    pub(super) fn record_query_failure(
        &mut self,
        now: Instant,
        id: BlobId,
        failure: Failure,
    ) -> bool {
        self.entries
            .get(&id)
            .is_some_and(|entry| entry.phase == Phase::Querying)
            && self.record_failure(now, id, failure)
    }

    /// Schedules the next query of `id`, or returns true if the blob is given up.
    pub(super) fn record_failure(&mut self, now: Instant, id: BlobId, failure: Failure) -> bool {
        let Some(mut entry) = self.remove_entry(id) else {
            return false;
        };
        let age = now - entry.added_at;
        let MissingBlob { blob, retention } = entry.missing;
        let was_lost_everywhere = entry.is_lost_everywhere();
        entry.is_absent = failure == Failure::Absent;
        entry.has_failed = true;
        entry.has_failed_copy |= entry.phase == Phase::Copying;
        entry.sources.clear();
        let is_query = entry.phase == Phase::Querying;
        let is_busy = failure == Failure::Busy && retention.is_required();
        let may_be_at_silent_holder =
            entry.has_silent_holder && matches!(failure, Failure::Unavailable | Failure::Busy);
        // A peer that refuses queries, or answers them too late, may still serve the blobs that it stores.
        let should_copy = is_query
            && entry.cause > Cause::Damage
            && (is_busy || (may_be_at_silent_holder && !entry.has_failed_copy));
        if is_query && !is_busy && !(should_copy && retention.is_required()) {
            entry.copyable_since = None;
        }
        let receiving_timeout =
            RECEIVING_TIMEOUT + Duration::from_secs(blob.size / MIN_UPLOAD_BYTES_PER_SECOND);
        entry.busy_at = (failure == Failure::Busy).then_some(now).or(entry.busy_at);
        entry.claimed_at = entry
            .claimed_at
            .or((failure == Failure::PeerReceiving).then_some(now));
        let claim_deadline = entry.claimed_at.unwrap_or(now)
            + CLAIM_TIMEOUT
            + Duration::from_secs(blob.size / CLAIM_BYTES_PER_SECOND);
        entry.noticed_at = entry
            .list_positions()
            .filter_map(|(recipient, _)| self.notice_times.get(&recipient).copied())
            .chain(entry.noticed_at)
            .max();
        let is_pending = match failure {
            Failure::Write => true,
            Failure::Receiving => age < receiving_timeout,
            Failure::PeerReceiving => {
                let noticed_at = entry.noticed_at.filter(|_| retention.is_required());
                let start = noticed_at.map_or(claim_deadline, |time| time.max(claim_deadline));
                age < receiving_timeout && now < start + NOTICE_TIMEOUT
            }
            Failure::Busy => retention.get_operator().is_some() && age < BUSY_TIMEOUT,
            Failure::Absent | Failure::Unavailable => false,
        };
        if is_pending {
            entry.is_damage |= failure == Failure::Write;
            if entry.awaits_refill {
                self.refilled_at = Some(now);
            }
            entry.unavailable_since = now;
            entry.is_lost = false;
            let mut listing = entry.listing.take();
            if failure == Failure::PeerReceiving && retention.is_required() && now >= claim_deadline
            {
                Self::renew_listing(now, &mut listing);
                entry.listing = listing.map(|listing| Listing {
                    first_at: now,
                    ..listing
                });
            }
        } else if now >= entry.unavailable_since + LISTING_DELAY {
            let listed_at = Self::renew_listing(now, &mut entry.listing);
            let is_final = failure == Failure::Absent || retention == Retention::Unbound;
            if is_final && !retention.is_bound() && now >= listed_at + OPTIONAL_BLOB_TIMEOUT {
                return true;
            }
            let is_refilling = entry.cause < Cause::Request
                && now < listed_at + MAX_REFILL_DURATION
                && self
                    .refilled_at
                    .is_some_and(|time| now < time + REFILL_TIMEOUT);
            let is_uncertain = now < listed_at + BUSY_TIMEOUT
                && entry
                    .busy_at
                    .max(self.overloaded_at)
                    .is_some_and(|time| now < time + REFILL_TIMEOUT);
            let is_offered = entry
                .refused_at
                .is_some_and(|time| now < time + BUSY_TIMEOUT);
            let timeout = if entry.has_silent_holder && entry.cause != Cause::Restoration {
                SILENT_HOLDER_REFILL_TIMEOUT
            } else {
                REFILL_TIMEOUT
            };
            let timeout_start = self
                .find_latest_stall(now)
                .filter(|stall| stall.start < listed_at + BUSY_TIMEOUT)
                .map_or(listed_at, |stall| stall.end.max(listed_at));
            // An upload during the stall may have gone to another mirror.
            if let Some(listing) = entry
                .listing
                .as_mut()
                .filter(|each| each.renewed_at < timeout_start)
            {
                listing.recipients = None;
                listing.renewed_at = now;
            }
            if !entry.is_lost
                && !is_offered
                && now >= timeout_start + timeout
                && !is_refilling
                && !is_uncertain
            {
                entry.is_lost = true;
                entry.listing = entry.listing.map(|listing| Listing {
                    recipients: None,
                    ..listing
                });
            }
            entry.is_damage |= entry.is_lost && entry.cause != Cause::Restoration;
            entry.awaits_refill = entry.is_damage && !entry.is_lost;
        }
        if entry.is_lost_everywhere() && !was_lost_everywhere {
            self.restoration_changed_at = Some(now);
        }
        let max_delay = match retention.get_operator() {
            // A peer has yet to answer. The query rate stays below that of a full queue.
            Some(_) if failure == Failure::Unavailable => {
                let fill = (self.record_entry_count + 1) as f64 / MAX_RECORD_ENTRY_COUNT as f64;
                MAX_RECORD_QUERY_DELAY
                    .mul_f64(fill)
                    .clamp(MAX_QUERY_DELAY, MAX_RECORD_QUERY_DELAY)
            }
            Some(_) => MAX_RECORD_QUERY_DELAY,
            None => compute_max_query_delay(self.entries.len() - self.record_entry_count),
        };
        let query_at = now + (age / QUERY_DELAY_DIVISOR).clamp(MIN_QUERY_DELAY, max_delay);
        if should_copy {
            entry.allow_unlocated_copy(query_at);
        } else {
            entry.phase = Phase::Waiting(query_at);
        }
        self.insert_entry(entry);
        false
    }

    /// Returns the time of the first listing.
    fn renew_listing(now: Instant, listing: &mut Option<Listing>) -> Instant {
        let first_at = listing.as_ref().map_or(now, |listing| listing.first_at);
        if listing
            .as_ref()
            .is_none_or(|listing| now >= listing.renewed_at + RELISTING_INTERVAL)
        {
            *listing = Some(Listing {
                cursor: 0,
                recipients: None,
                first_at,
                renewed_at: now,
            });
        }
        first_at
    }

    /// Returns the blob `id` if its listing waits for [`Self::set_signers`].
    pub(super) fn find_unaddressed_blob(&self, id: BlobId) -> Option<MissingBlob> {
        let entry = self.entries.get(&id)?;
        entry
            .listing
            .as_ref()?
            .recipients
            .is_none()
            .then_some(entry.missing)
    }

    pub(super) fn count_keys(&self) -> usize {
        self.keys.len()
    }

    pub(super) fn add_keys(&mut self, keys: Vec<(PublicKey, Signer)>) {
        self.keys.extend(keys);
    }

    /// Lists `id` for the builders whose records name it, or for their operators if it is lost.
    pub(super) fn set_signers(&mut self, id: BlobId, signers: Vec<Signer>) {
        let Some(mut entry) = self.remove_entry(id) else {
            return;
        };
        if let Some(listing) = &mut entry.listing {
            self.last_cursor += 1;
            listing.cursor = self.last_cursor;
            let get_recipient = |(index, operator)| {
                if entry.is_lost {
                    Recipient::Operator(operator)
                } else {
                    Recipient::Builder(index)
                }
            };
            listing.recipients = Some(signers.into_iter().map(get_recipient).collect());
        }
        self.insert_entry(entry);
    }

    pub(crate) fn list_missing_blobs(
        &self,
        key: Option<PublicKey>,
        cursor: u64,
    ) -> MissingBlobsPage {
        let cursor = if cursor > self.last_cursor { 0 } else { cursor };
        let mut page = MissingBlobsPage {
            blobs: Vec::new(),
            cursor,
        };
        if let Some(&(index, operator)) = key.and_then(|key| self.keys.get(&key)) {
            let list_blobs = |recipient| {
                self.listed
                    .range((recipient, cursor + 1)..=(recipient, u64::MAX))
                    .take(MAX_MISSING_BLOB_COUNT)
                    .map(|(&(_, cursor), &blob)| (cursor, blob))
            };
            let recipients = [Recipient::Builder(index), Recipient::Operator(operator)];
            let blobs = BTreeMap::from_iter(recipients.into_iter().flat_map(list_blobs));
            for (cursor, blob) in blobs.into_iter().take(MAX_MISSING_BLOB_COUNT) {
                page.cursor = cursor;
                page.blobs.push(blob);
            }
        }
        page
    }

    /// A random `start` keeps outputs that cannot be rebuilt from hiding the rest.
    pub(crate) fn list_lost_outputs(&self, start: BlobId) -> Vec<LostOutput> {
        self.lost[1..]
            .iter()
            .rev()
            .flat_map(|outputs| outputs.range(start..).chain(outputs.range(..start)))
            .take(MAX_LOST_OUTPUT_COUNT)
            .map(|(_, output)| *output)
            .collect()
    }

    fn set_phase(&mut self, id: BlobId, phase: Phase) -> Option<MissingBlob> {
        let mut entry = self.entries.remove(&id)?;
        self.remove_from_phase_index(&entry);
        entry.phase = phase;
        if !matches!(phase, Phase::ReadyToCopy(_)) {
            entry.sources.clear();
        }
        self.add_to_phase_index(&entry);
        let missing = entry.missing;
        self.entries.insert(id, entry);
        Some(missing)
    }

    fn add_to_phase_index(&mut self, entry: &Entry) {
        let id = entry.missing.blob.id;
        if let Phase::Waiting(due_at) | Phase::ReadyToCopy(due_at) = entry.phase {
            self.waiting.insert((due_at, id));
        }
        for &source in &entry.sources {
            let blobs = &mut self.ready.entry(source).or_default()[entry.cause as usize];
            blobs.insert((entry.added_at, id));
        }
    }

    fn remove_from_phase_index(&mut self, entry: &Entry) {
        let id = entry.missing.blob.id;
        if let Phase::Waiting(due_at) | Phase::ReadyToCopy(due_at) = entry.phase {
            self.waiting.remove(&(due_at, id));
        }
        for &source in &entry.sources {
            let blobs = &mut self.ready.entry(source).or_default()[entry.cause as usize];
            blobs.remove(&(entry.added_at, id));
        }
    }

    fn insert_entry(&mut self, entry: Entry) {
        let MissingBlob { blob, retention } = entry.missing;
        self.add_to_phase_index(&entry);
        self.listed
            .extend(entry.list_positions().map(|position| (position, blob)));
        if let Some(operator) = retention.get_operator() {
            *self.operator_entry_counts.entry(operator).or_default() += 1;
            self.record_entry_count += 1;
        }
        if let (true, Some(action)) = (entry.is_lost, retention.get_action()) {
            let output = LostOutput {
                action,
                output: blob,
            };
            self.lost[entry.get_lost_index()].insert(blob.id, output);
        }
        self.pending_copies.extend(entry.get_pending_key());
        self.bound_bytes += entry.get_bound_bytes();
        self.damaged_count += usize::from(entry.is_damaged());
        self.lost_everywhere_count += usize::from(entry.is_lost_everywhere());
        self.entries.insert(blob.id, entry);
    }

    fn remove_entry(&mut self, id: BlobId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.remove_from_phase_index(&entry);
        for position in entry.list_positions() {
            self.listed.remove(&position);
        }
        if let Some(operator) = entry.missing.retention.get_operator() {
            *self.operator_entry_counts.entry(operator).or_default() -= 1;
            self.record_entry_count -= 1;
        }
        self.lost[entry.get_lost_index()].remove(&id);
        if let Some(key) = entry.get_pending_key() {
            self.pending_copies.remove(&key);
        }
        self.bound_bytes -= entry.get_bound_bytes();
        self.damaged_count -= usize::from(entry.is_damaged());
        self.lost_everywhere_count -= usize::from(entry.is_lost_everywhere());
        Some(entry)
    }
}

#[cfg(test)]
#[path = "queue_tests.rs"]
mod tests;
