//! Runs for subscribers, which build every action of a channel's live releases, and for reference
//! operators, which build the disputed ones. They come after the verdict and use only idle slots, so
//! such an operator delays nothing. Only a logged vote, or the end of its releases, ends a duty.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use hearth_core::{ChannelName, DerivationId, Level, OperatorId, TrieLink};
use hearth_state::{ReleaseScan, State, Store};

use super::constants::{
    HEDGES_PER_DOUBLING, MAX_BACKOFF_MS, MAX_BATCH_LENGTH, QUEUED_RUNS_PER_SLOT, RETRY_INTERVAL_MS,
};
use super::fleet::Fleet;
use super::job_table::JobTable;
use super::run::{Run, RunState};
use super::tally::{has_local_output, list_votes};
use super::{LEVELS, Result};
use crate::Millis;
use crate::protocol::JobId;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    AllActions,
    Disputes,
}

/// What one operator has yet to build of one channel's live releases.
#[derive(Debug, Default)]
struct Subscription {
    /// The releases that preceded the subscription and are not read yet. The last is read first.
    unread_sequences: Range<u64>,
    /// The trie of the release that was read last.
    last_read_root: Option<TrieLink>,
    reader: Option<ReleaseReader>,
    derivations: BTreeSet<DerivationId>,
    /// The derivations that lacked a vote when they were scanned. They are scanned again at
    /// [`RETRY_INTERVAL_MS`] after `retried_at`, or once a machine of the operator has joined.
    attempted_ids: BTreeSet<DerivationId>,
    retried_at: Millis,
    /// Those of them whose runs keep failing, each with the time of its next attempt, the earliest first.
    failed_ids: VecDeque<(Millis, DerivationId)>,
    /// The derivations that are dropped when a release supersedes its predecessors.
    kept_ids: BTreeSet<DerivationId>,
    /// Where the next scan starts.
    cursor: Option<DerivationId>,
    requested_jobs: BTreeMap<JobId, DerivationId>,
}

/// A release that is read over several ticks.
#[derive(Debug)]
struct ReleaseReader {
    scan: ReleaseScan,
    /// Whether a later release was read before it.
    is_kept: bool,
    /// The derivations that releases have superseded meanwhile.
    superseded_ids: BTreeSet<DerivationId>,
}

/// The reference operators of one channel's live releases.
#[derive(Debug, Default)]
struct ReferenceOperators {
    next_sequence: u64,
    /// The last release that names each.
    last_sequences: BTreeMap<OperatorId, u64>,
}

type SubscriptionKey = (OperatorId, ChannelName, Scope);

#[derive(Debug, Default)]
pub(super) struct Subscriptions {
    /// It has only the operators that are online.
    entries: BTreeMap<SubscriptionKey, Subscription>,
    references: BTreeMap<ChannelName, ReferenceOperators>,
}

impl Subscriptions {
    pub(super) fn remove_operator(&mut self, operator: OperatorId) {
        self.entries.retain(|key, _| key.0 != operator);
    }

    /// Applies release `sequence` of `channel`.
    pub(super) fn apply_release(
        &mut self,
        state: &State<impl Store>,
        channel: &ChannelName,
        sequence: u64,
        added: &[DerivationId],
        removed: &[DerivationId],
    ) {
        let supersedes_previous = state
            .get_channels()
            .get(channel)
            .is_some_and(|channel| channel.first_live_sequence >= sequence);
        // A difference applies only to a release that was read.
        self.entries
            .retain(|key, each| key.1 != *channel || each.last_read_root.is_some());
        for (_, subscription) in self.entries.iter_mut().filter(|(key, _)| key.1 == *channel) {
            subscription.kept_ids.extend(removed);
            for id in added {
                subscription.kept_ids.remove(id);
                subscription.derivations.insert(*id);
            }
            if supersedes_previous {
                subscription.unread_sequences = 0..0;
                subscription.reader.take_if(|reader| reader.is_kept);
                if let Some(reader) = &mut subscription.reader {
                    reader.superseded_ids.extend(&subscription.kept_ids);
                }
                for id in std::mem::take(&mut subscription.kept_ids) {
                    subscription.derivations.remove(&id);
                    subscription.attempted_ids.remove(&id);
                }
            }
        }
    }

    /// Counts the subscribers' channels that have a finished derivation left.
    pub(super) fn count_busy(&self, state: &State<impl Store>) -> usize {
        let is_busy = |(key, each): &(&SubscriptionKey, &Subscription)| {
            key.2 == Scope::AllActions
                && each
                    .derivations
                    .iter()
                    .any(|id| state.get_uses(id).is_empty())
        };
        self.entries.iter().filter(is_busy).count()
    }

    /// Returns the duties that the log states.
    fn list_keys(&mut self, state: &State<impl Store>) -> Result<BTreeSet<SubscriptionKey>> {
        let mut keys = BTreeSet::new();
        for (&operator, subscription) in state.get_registry().get_subscriptions() {
            let names = subscription.channels.iter();
            keys.extend(names.map(|name| (operator, name.clone(), Scope::AllActions)));
        }
        for (name, channel) in state.get_channels() {
            let references = self.references.entry(name.clone()).or_default();
            let start = references.next_sequence.max(channel.first_live_sequence);
            references.next_sequence = channel.release.body.sequence + 1;
            for sequence in start..references.next_sequence {
                let logged = state.get_release(name, Some(sequence))?;
                let operator = logged.and_then(|each| each.release.reference_operator);
                references
                    .last_sequences
                    .extend(operator.map(|id| (id, sequence)));
            }
            references
                .last_sequences
                .retain(|_, last| *last >= channel.first_live_sequence);
            let operators = references.last_sequences.keys();
            keys.extend(operators.map(|id| (*id, name.clone(), Scope::Disputes)));
        }
        Ok(keys)
    }

    /// Returns the jobs that each operator should build next. It reads at most one slice of a release.
    pub(super) fn list_requests(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        fleet: &Fleet,
        jobs: &mut JobTable,
    ) -> Result<Vec<(JobId, OperatorId)>> {
        let mut keys = self.list_keys(state)?;
        keys.retain(|key| fleet.is_online(key.0));
        self.entries.retain(|key, _| keys.contains(key));
        let mut requests = Vec::new();
        let mut has_read = false;
        for key in keys {
            let Some(channel) = state.get_channels().get(&key.1) else {
                continue;
            };
            let subscription = self.entries.entry(key.clone()).or_insert(Subscription {
                unread_sequences: channel.first_live_sequence..channel.release.body.sequence + 1,
                ..Subscription::default()
            });
            has_read = has_read || subscription.read_slice(state, &key.1)?;
            let ids = subscription.request_jobs(now, state, (key.0, key.2), fleet, jobs)?;
            requests.extend(ids.iter().map(|id| (*id, key.0)));
        }
        Ok(requests)
    }
}

impl Subscription {
    /// Continues to read the releases that preceded the subscription. Returns false if none is left.
    fn read_slice(&mut self, state: &State<impl Store>, channel: &ChannelName) -> Result<bool> {
        if self.reader.is_none() {
            let Some(sequence) = self.unread_sequences.next_back() else {
                return Ok(false);
            };
            if let Some(logged) = state.get_release(channel, Some(sequence))?
                && logged.has_derivations()
                && self.last_read_root != Some(logged.release.root)
            {
                self.reader = Some(ReleaseReader {
                    scan: ReleaseScan::new(&state.get_channels()[channel], &logged.release),
                    is_kept: self.last_read_root.replace(logged.release.root).is_some(),
                    superseded_ids: BTreeSet::new(),
                });
            }
        }
        if let Some(reader) = &mut self.reader {
            for id in reader.scan.read_slice(state)? {
                let is_needed =
                    !self.attempted_ids.contains(&id) && !reader.superseded_ids.contains(&id);
                if is_needed && self.derivations.insert(id) && reader.is_kept {
                    self.kept_ids.insert(id);
                }
            }
        }
        self.reader.take_if(|reader| reader.scan.is_finished());
        Ok(true)
    }

    /// Returns the jobs that it adds to `requested_jobs`.
    fn request_jobs(
        &mut self,
        now: Millis,
        state: &State<impl Store>,
        (operator, scope): (OperatorId, Scope),
        fleet: &Fleet,
        jobs: &mut JobTable,
    ) -> Result<Vec<JobId>> {
        let Subscription {
            derivations,
            cursor,
            requested_jobs,
            attempted_ids,
            retried_at,
            failed_ids,
            ..
        } = self;
        let is_failing = |run: &Run| {
            run.failure_count >= HEDGES_PER_DOUBLING
                && matches!(run.get_state(), RunState::Backoff(_))
        };
        requested_jobs.retain(|id, derivation| {
            let job = jobs.get_job(id);
            let Some(job) = job.filter(|job| job.extra_operators.contains(&operator)) else {
                return false;
            };
            if job.find_run(operator).is_some_and(is_failing)
                && let Some(job) = jobs.reselect_job(*id)
            {
                job.extra_operators.retain(|other| *other != operator);
                failed_ids.push_back((now + MAX_BACKOFF_MS, *derivation));
                return false;
            }
            true
        });
        let mut added_ids = Vec::new();
        let pools =
            (0..fleet.platforms.len()).filter_map(|platform| fleet.get_pool(platform, operator));
        if now >= *retried_at + RETRY_INTERVAL_MS
            || pools.clone().any(|pool| pool.joined_at >= *retried_at)
        {
            *retried_at = now;
            derivations.append(attempted_ids);
            failed_ids.clear();
        }
        let max_job_count =
            (1.0 + QUEUED_RUNS_PER_SLOT) * pools.map(|pool| pool.slot_count as f32).sum::<f32>();
        let start = cursor.take().unwrap_or(DerivationId([0; 32]));
        let ids: Vec<_> = derivations
            .range(start..)
            .take(MAX_BATCH_LENGTH + 1)
            .copied()
            .collect();
        for (index, id) in ids.into_iter().enumerate() {
            if index == MAX_BATCH_LENGTH || requested_jobs.len() as f32 >= max_job_count {
                *cursor = Some(id);
                break;
            }
            if state.get_open_derivation(&id).is_some() {
                continue;
            }
            let Some(action) = state.get_derivation(&id)?.action else {
                continue;
            };
            derivations.remove(&id);
            for (row, level) in state.get_action(&action)?.iter().cycle().zip(LEVELS) {
                let mut votes = list_votes(row, level).peekable();
                let is_in_scope = scope == Scope::AllActions
                    || has_local_output(row)
                    || row.get_bound_level() == Some(Level::Serial);
                if is_in_scope
                    && votes.peek().is_some()
                    && votes.all(|vote| vote.operator != operator)
                {
                    attempted_ids.insert(id);
                    let job = JobId { action, level };
                    added_ids.extend(requested_jobs.insert(job, id).is_none().then_some(job));
                }
            }
        }
        // A failed derivation gets only the room that the others leave.
        if cursor.is_none() {
            let room_count = (max_job_count.ceil() as usize).saturating_sub(requested_jobs.len());
            let due_count = failed_ids.partition_point(|(retry_at, _)| *retry_at <= now);
            let ids = failed_ids.drain(..room_count.min(due_count));
            derivations.extend(ids.filter_map(|(_, id)| attempted_ids.take(&id)));
        }
        Ok(added_ids)
    }
}
