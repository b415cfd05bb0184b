//! Carries out the [recovery rule](crate::recovery_rule) before openraft starts.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryFutureExt};

use crate::Consensus;
use crate::absence::Absences;
use crate::commit_file::read_committed;
use crate::messages::{ProbeResponse, Request};
use crate::recovery_rule::{
    Phase, Plan, Report, Wait, list_incarnations, plan_from_all, plan_from_leader,
};
use crate::segments::{SEGMENT_BYTES, save_abandoned_tail};
use crate::types::{Ballot, Entry, Member, Positions};

pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Proof that the log holds every entry that this replica ever acknowledged.
#[derive(Debug)]
pub struct Recovered {
    /// Whatever the application stored on a majority outside the log is on this replica or on one
    /// of these peers. Copy it from all of them before [`Consensus::run`].
    pub peer_ids: Vec<u64>,
    pub(crate) ballot: Ballot,
    /// Every entry up to this index is known to be committed.
    pub committed_index: u64,
    /// Whether the first rule applied. Otherwise call [`Consensus::require_later_members`].
    pub has_leader: bool,
    /// The replicas that answered or were declared lost.
    counted_ids: BTreeSet<u64>,
}

impl Recovered {
    /// The clock epoch in which the replica will run.
    pub fn get_clock_epoch(&self) -> u64 {
        self.ballot.get_clock_epoch()
    }
}

/// An error after which the application starts the replica again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RestartReason {
    /// Delete the derived state, and call [`Consensus::recover`] again. The log is unchanged.
    #[error("the index derives from Raft entries that were lost")]
    DerivedStateLost,
    /// Open the directory again. The next recovery names the fork.
    #[error("the log of this replica may be a fork")]
    ForkDetected,
}

#[derive(Default)]
pub(crate) struct Round {
    reports: BTreeMap<u64, Report>,
    positions: BTreeMap<u64, Positions>,
    applied_indexes: BTreeMap<u64, u64>,
    errors: BTreeMap<u64, String>,
    /// The replicas that each of `reports` refuses.
    absent_ids: BTreeSet<u64>,
}

impl Round {
    fn insert(&mut self, id: u64, response: ProbeResponse) {
        self.absent_ids = &self.absent_ids & &response.absences.list_absent_ids();
        self.reports.insert(id, response.report);
        self.positions.insert(id, response.positions);
        self.applied_indexes.insert(id, response.applied_index);
    }

    fn describe_wait(&self, wait: &Wait) -> String {
        match wait {
            Wait::SecondRound => "a second answer from every replica".to_owned(),
            Wait::LaterMembers => {
                "a message from any replica that joined after the last entry of this log".to_owned()
            }
            Wait::MissingReplicas(ids) => {
                let describe = |id| {
                    format!(
                        "replica {id} ({})",
                        self.errors.get(id).map_or("not asked yet", String::as_str)
                    )
                };
                format!(
                    "a leader with a recovered majority, or an answer from {}; to continue without, run `hearth replica declare-lost {} --data-directory DIR` on one waiting replica",
                    ids.iter().map(describe).collect::<Vec<_>>().join(", "),
                    ids.iter().map(u64::to_string).collect::<Vec<_>>().join(" ")
                )
            }
            Wait::NotFounded(ids) => format!(
                "an operator: no replica that answers holds an entry, and replicas {ids:?} are absent or have lost their disks; start or restore a replica that holds the log, or resume from the mirrors with `hearth replica declare-lost --accept-data-loss`"
            ),
            Wait::MajorityLost(ids) => format!(
                "an operator: replicas {ids:?} are a majority and have lost their disks, so acknowledged entries may be missing; restore a disk, or run `hearth replica declare-lost --accept-data-loss`"
            ),
        }
    }
}

#[derive(Debug, thiserror::Error)]
#[error(
    "it contradicts the committed entry {0} or an earlier one, so one of the two replicas holds a fork; move that one's data directory away"
)]
pub(crate) struct ForkError(pub u64);

impl Consensus {
    /// Waits until the recovery rule applies, and restores the log. Meanwhile the status says what
    /// is missing. It fails only if the disk does, or with [`RestartReason::DerivedStateLost`] if
    /// the log would change at or before `derived_index`. It may be called again before [`Self::run`].
    ///
    /// Until `listen_deadline` it only joins a leader, so that the application can discover members.
    pub async fn recover(
        &self,
        derived_index: u64,
        listen_deadline: Instant,
    ) -> anyhow::Result<Recovered> {
        ensure!(self.get_raft().is_err(), "the replica is already running");
        tokio::select! {
            biased;
            error = self.0.store.wait_for_failure() => Err(error),
            never = self.restore_suspect_archives() => match never {},
            result = Box::pin(self.repeat_recovery_rounds(derived_index, listen_deadline)) => result,
        }
    }

    /// Returns whether `recovered` has counted each replica that the application has added and the
    /// log's membership entries lack. Such a replica may have become a voter, and hold the only
    /// copy of later entries. Otherwise call [`Self::recover`] again, which then waits for it.
    ///
    /// `member_sets` holds the successive results of [`crate::StateMachine::get_members`].
    pub fn require_later_members(
        &self,
        recovered: &Recovered,
        member_sets: &[Vec<Member>],
    ) -> bool {
        let logged_sets: Vec<BTreeSet<u64>> = self
            .0
            .store
            .lock_state()
            .memberships
            .iter()
            .map(|(_, membership)| membership.members.keys().copied().collect())
            .collect();
        let pending_sets = member_sets.iter().rev().take_while(|members| {
            !logged_sets.contains(&members.iter().map(|each| each.id).collect())
        });
        *self.0.transport.later_members.lock() = pending_sets
            .flatten()
            .filter(|member| !logged_sets.iter().any(|ids| ids.contains(&member.id)))
            .cloned()
            .collect();
        self.list_missing_later_ids(&recovered.counted_ids)
            .is_empty()
    }

    fn list_missing_later_ids(&self, counted_ids: &BTreeSet<u64>) -> BTreeSet<u64> {
        self.0
            .transport
            .later_members
            .lock()
            .iter()
            .map(|member| member.id)
            .filter(|id| !counted_ids.contains(id))
            .collect()
    }

    async fn repeat_recovery_rounds(
        &self,
        derived_index: u64,
        listen_deadline: Instant,
    ) -> anyhow::Result<Recovered> {
        let config = &self.0.transport.config;
        let mut previous_incarnations = BTreeMap::new();
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let is_listening = Instant::now() < listen_deadline;
            let round = self.probe_peers().await?;
            let counted_ids = &round.absent_ids | &round.reports.keys().copied().collect();
            let missing_later_ids = self.list_missing_later_ids(&counted_ids);
            let leader_plan = plan_from_leader(config.id, &round.reports);
            let has_leader = leader_plan.is_some();
            let decision = match leader_plan {
                Some(plan) => Ok(plan),
                None => plan_from_all(
                    config.id,
                    &round.reports,
                    &previous_incarnations,
                    &round.absent_ids,
                )
                .and_then(|plan| {
                    if !missing_later_ids.is_empty() {
                        return Err(Wait::MissingReplicas(missing_later_ids));
                    }
                    (!is_listening).then_some(plan).ok_or(Wait::LaterMembers)
                }),
            };
            previous_incarnations = list_incarnations(&round.reports);
            match decision {
                Ok(Plan {
                    source_id,
                    ballot,
                    peer_ids,
                }) => match self
                    .compare_entries(&round, source_id)
                    .and_then(|()| self.copy_log(&round, source_id, derived_index))
                    .await
                {
                    Ok(()) => {
                        self.set_waiting_for(format!(
                            "the data outside the log from replicas {peer_ids:?}"
                        ));
                        return Ok(Recovered {
                            peer_ids,
                            ballot,
                            committed_index: self.find_committed_index(&round, source_id),
                            has_leader,
                            counted_ids,
                        });
                    }
                    Err(error) if error.is::<RestartReason>() => return Err(error),
                    Err(error) => {
                        self.set_waiting_for(format!("the log of replica {source_id} ({error:#})"))
                    }
                },
                Err(wait) => {
                    self.set_waiting_for(round.describe_wait(&wait));
                    if matches!(wait, Wait::SecondRound | Wait::LaterMembers) {
                        retry_delay = MIN_RETRY_DELAY;
                    }
                }
            }
            tokio::time::sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 3 / 2);
        }
    }

    /// Returns the last index of the recovered log that this replica, or one with the log of its
    /// source, knows to be committed. The source itself may still be recovering.
    fn find_committed_index(&self, round: &Round, source_id: u64) -> u64 {
        let saved_index = self.read_committed_index();
        let own = &self.0.store.lock_state().positions;
        let common_index = own.find_last_common_index(&round.positions[&source_id]);
        let source = &round.reports[&source_id];
        round
            .reports
            .iter()
            .filter(|(_, report)| report.last == source.last && !report.may_be_fork_of(source))
            .map(|(id, _)| common_index.min(round.applied_indexes[id]))
            .fold(saved_index, u64::max)
    }

    pub(crate) fn describe_replica(&self, absences: Absences) -> ProbeResponse {
        // Read first: once this is true, the store holds the recovered vote.
        let is_running = self.get_raft().is_ok();
        // Read before the positions, which then hold this entry.
        let applied_index = self.get_applied_index().max(self.read_committed_index());
        let state = self.0.store.lock_state();
        let vote = state.vote_file.vote;
        let is_leader = vote.is_elected && vote.ballot.replica_id == self.0.transport.config.id;
        let report = Report {
            incarnation: self.0.incarnation,
            phase: match (is_running, is_leader) {
                (false, _) => Phase::Recovering,
                (true, false) => Phase::Running,
                (true, true) => Phase::Leading,
            },
            disk_state: state.vote_file.disk_state,
            ballot: vote.ballot,
            last: state.positions.last,
            membership: state.get_membership(u64::MAX).1.clone(),
        };
        ProbeResponse {
            report,
            positions: state.positions.clone(),
            applied_index,
            absences,
        }
    }

    /// Asks every known peer, and exchanges absences with it. A recovering replica stops early once
    /// the first rule applies.
    pub(crate) async fn probe_peers(&self) -> std::io::Result<Round> {
        let mut absences = self.0.absences.read().await.clone();
        let transport = &self.0.transport;
        let request = &Request::Probe {
            incarnation: self.0.incarnation,
            absences: absences.clone(),
        };
        let probe = |id| async move {
            (
                id,
                transport
                    .call::<ProbeResponse>(id, request, PROBE_TIMEOUT)
                    .await,
            )
        };
        let mut probes: FuturesUnordered<_> =
            transport.list_peer_ids().into_iter().map(probe).collect();
        let mut round = Round {
            absent_ids: absences.list_absent_ids(),
            ..Round::default()
        };
        round.insert(transport.config.id, self.describe_replica(absences.clone()));
        while (self.get_raft().is_ok()
            || plan_from_leader(transport.config.id, &round.reports).is_none())
            && let Some((id, result)) = probes.next().await
        {
            match result {
                Ok(response) => {
                    transport.record_reported_membership(
                        response.report.last,
                        &response.report.membership,
                    );
                    absences.record_report(id, &response.report);
                    self.merge_absences(&response.absences).await?;
                    round.insert(id, response);
                }
                Err(error) => drop(
                    round
                        .errors
                        .insert(id, anyhow::Error::from(error).root_cause().to_string()),
                ),
            }
        }
        self.merge_absences(&absences).await?;
        Ok(round)
    }

    /// Fails if the source holds another entry than this replica at one of their common positions.
    async fn compare_entries(&self, round: &Round, source_id: u64) -> anyhow::Result<()> {
        let own_id = self.0.transport.config.id;
        let source = &round.positions[&source_id];
        if !round.reports[&own_id].may_be_fork_of(&round.reports[&source_id]) {
            return Ok(());
        }
        let last = round.positions[&own_id].find_last_common_position(source);
        let request = Request::ComputeChecksum { last };
        let checksum: u32 = self
            .0
            .transport
            .call(source_id, &request, COPY_TIMEOUT)
            .await?;
        ensure!(
            checksum == self.0.store.compute_prefix_checksum(last).await?,
            ForkError(last.index)
        );
        Ok(())
    }

    /// Returns a nonempty prefix of the entries `start..end` of the log `source`.
    async fn fetch_entries(
        &self,
        source_id: u64,
        source: &Positions,
        Range { start, end }: Range<u64>,
    ) -> anyhow::Result<Vec<Entry>> {
        let request = Request::ReadEntries { start, end };
        let entries: Vec<Entry> = self
            .0
            .transport
            .call(source_id, &request, COPY_TIMEOUT)
            .await?;
        let is_expected = entries
            .iter()
            .zip(start..)
            .all(|(entry, index)| Some(entry.position) == source.get(index));
        ensure!(
            is_expected && !entries.is_empty(),
            "it changed during the copy"
        );
        Ok(entries)
    }

    /// Makes the local log equal to that of `source_id`, unless it is at least as advanced already.
    /// A long copy archives its committed segments, because the disk may not hold them uncompressed.
    async fn copy_log(
        &self,
        round: &Round,
        source_id: u64,
        derived_index: u64,
    ) -> anyhow::Result<()> {
        let source = &round.positions[&source_id];
        let store = &self.0.store;
        let own = store.lock_state().positions.clone();
        let source = if own.last >= source.last {
            &own
        } else {
            source
        };
        let mut last_index = own.find_last_common_index(source);
        if let Some(committed) = read_committed(&self.0.transport.config.directory) {
            // Only a later clock epoch replaces committed entries.
            ensure!(
                committed.index <= last_index
                    || own.get(committed.index) != Some(committed)
                    || committed.ballot.get_clock_epoch() < source.last.ballot.get_clock_epoch(),
                ForkError(last_index + 1)
            );
        }
        // Checked first, because after a crash nothing would show that the log had changed.
        ensure!(derived_index <= last_index, RestartReason::DerivedStateLost);
        if last_index < own.last.index
            && own.last.ballot.get_clock_epoch() < source.last.ballot.get_clock_epoch()
        {
            let directory = self.0.transport.config.directory.clone();
            tokio::task::spawn_blocking(move || save_abandoned_tail(&directory, last_index + 1))
                .await??;
        }
        store.truncate_after(last_index).await?;
        let mut copied_bytes = 0;
        while last_index < source.last.index {
            let start = last_index + 1;
            let end = source.last.index.saturating_add(1);
            self.set_waiting_for(format!(
                "entries {start} to {} from replica {source_id}",
                source.last.index
            ));
            let entries = self.fetch_entries(source_id, source, start..end).await?;
            last_index += entries.len() as u64;
            copied_bytes += entries.iter().map(Entry::get_size).sum::<usize>() as u64;
            store.append_durably(entries).await?;
            if copied_bytes >= SEGMENT_BYTES / 2 {
                let committed_index = self.find_committed_index(round, source_id);
                let store = store.clone();
                let archive = move || store.archive_committed_segments(committed_index);
                if let Err(error) = tokio::task::spawn_blocking(archive).await? {
                    tracing::warn!(%error, "cannot archive a segment");
                    copied_bytes = 0;
                }
            }
        }
        Ok(())
    }
}
