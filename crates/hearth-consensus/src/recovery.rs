//! Carries out the [recovery rule](crate::recovery_rule) before openraft starts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_io::fs::{ignore_not_found, sync_directory, write_durable};

use crate::Consensus;
use crate::absence::Absences;
use crate::commit_file::read_committed;
use crate::messages::{ProbeResponse, Request};
use crate::recovery_rule::{
    Phase, Plan, RecoveryOverride, Report, Wait, plan_from_all, plan_from_leader,
};
use crate::segments::QUARANTINE_DIRECTORY;
use crate::types::{Ballot, Entry, Positions};

const OVERRIDE_FILE_NAME: &str = "recovery-override.toml";
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const COPY_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Proof that the log holds every entry that this replica ever acknowledged.
#[derive(Debug)]
pub struct Recovered {
    /// Whatever the application stored on a majority outside the log is on this replica or on one
    /// of these peers. Copy it from all of them before [`Consensus::run`].
    pub peer_ids: Vec<u64>,
    /// The last entry that recovery left as it was. State derived from later ones may belong to a
    /// history that an operator gave up, and must be rebuilt.
    pub retained_index: u64,
    pub(crate) ballot: Ballot,
    /// Every entry up to this index is known to be committed.
    pub(crate) committed_index: u64,
}

/// Leaves `recovery_override` in a replica's directory. The current or next recovery consumes it.
pub fn write_recovery_override(
    directory: &Path,
    recovery_override: &RecoveryOverride,
) -> anyhow::Result<()> {
    fs_err::read_dir(directory).context("not the directory of a replica that has been started")?;
    Ok(write_durable(
        &directory.join(OVERRIDE_FILE_NAME),
        toml::to_string(recovery_override)?.as_bytes(),
    )?)
}

fn read_recovery_override(directory: &Path) -> anyhow::Result<RecoveryOverride> {
    let path = directory.join(OVERRIDE_FILE_NAME);
    Ok(if path.exists() {
        hearth_io::load_toml(&path)?
    } else {
        RecoveryOverride::default()
    })
}

/// Removes the override, and the damaged segments unless they may be the last copy of their entries.
pub(crate) fn remove_recovery_files(directory: &Path) -> anyhow::Result<()> {
    let quarantine = directory.join(QUARANTINE_DIRECTORY);
    if read_recovery_override(directory)?.accept_data_loss {
        let archive = directory.join(format!("abandoned-{:016x}", rand::random::<u64>()));
        ignore_not_found(fs_err::rename(quarantine, archive))?;
    } else {
        hearth_io::remove_tree(&quarantine)?;
    }
    if ignore_not_found(fs_err::remove_file(directory.join(OVERRIDE_FILE_NAME)))?.is_some() {
        sync_directory(directory)?;
    }
    Ok(())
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
            Wait::MajorityLost(ids) => format!(
                "an operator: replicas {ids:?} are a majority and have lost their disks, so acknowledged entries may be missing; restore a disk, or run `hearth replica declare-lost --accept-data-loss`"
            ),
        }
    }
}

impl Consensus {
    /// Waits until the recovery rule applies, and restores the log. Meanwhile the status says what
    /// is missing. It fails only if the disk does, and may be called again before [`Self::run`].
    pub async fn recover(&self) -> anyhow::Result<Recovered> {
        ensure!(self.get_raft().is_err(), "the replica is already running");
        tokio::select! {
            biased;
            error = self.0.store.wait_for_failure() => Err(error),
            result = Box::pin(self.repeat_recovery_rounds()) => result,
        }
    }

    async fn repeat_recovery_rounds(&self) -> anyhow::Result<Recovered> {
        let config = &self.0.transport.config;
        let mut previous_incarnations = BTreeMap::new();
        let mut retry_delay = MIN_RETRY_DELAY;
        loop {
            let mut recovery_override = read_recovery_override(&config.directory)?;
            if !recovery_override.lost_replica_ids.is_empty() {
                let ids = std::mem::take(&mut recovery_override.lost_replica_ids);
                self.merge_absences(&Absences::from_ids(&ids)).await?;
                write_recovery_override(&config.directory, &recovery_override)?;
            }
            let round = self.probe_peers().await?;
            recovery_override
                .lost_replica_ids
                .clone_from(&round.absent_ids);
            let decision = match plan_from_leader(config.id, &round.reports) {
                Some(plan) => Ok(plan),
                None => plan_from_all(
                    config.id,
                    &round.reports,
                    &previous_incarnations,
                    &recovery_override,
                ),
            };
            previous_incarnations = round
                .reports
                .iter()
                .map(|(id, report)| (*id, report.incarnation))
                .collect();
            match decision {
                Ok(Plan {
                    source_id,
                    ballot,
                    peer_ids,
                }) => match self.copy_log(source_id, &round.positions[&source_id]).await {
                    Ok(retained_index) => {
                        self.set_waiting_for(format!(
                            "the data outside the log from replicas {peer_ids:?}"
                        ));
                        return Ok(Recovered {
                            peer_ids,
                            retained_index,
                            ballot,
                            committed_index: self.find_committed_index(
                                &round,
                                source_id,
                                retained_index,
                            ),
                        });
                    }
                    Err(error) => {
                        self.set_waiting_for(format!("the log of replica {source_id} ({error:#})"))
                    }
                },
                Err(wait) => {
                    self.set_waiting_for(round.describe_wait(&wait));
                    if wait == Wait::SecondRound {
                        retry_delay = MIN_RETRY_DELAY;
                    }
                }
            }
            tokio::time::sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 3 / 2);
        }
    }

    /// Returns the last index of the recovered log that this replica or its source has applied.
    fn find_committed_index(&self, round: &Round, source_id: u64, retained_index: u64) -> u64 {
        let saved = read_committed(&self.0.transport.config.directory);
        let own = &self.0.store.lock_state().positions;
        let saved_index = saved
            .filter(|saved| own.get(saved.index) == Some(*saved))
            .map_or(0, |saved| saved.index.min(retained_index));
        let common_index = own.find_last_common_index(&round.positions[&source_id]);
        saved_index.max(common_index.min(round.applied_indexes[&source_id]))
    }

    pub(crate) fn describe_replica(&self, absences: Absences) -> ProbeResponse {
        // Read first: once this is true, the store holds the recovered vote.
        let is_running = self.get_raft().is_ok();
        // Read before the positions, which then hold this entry.
        let applied_index = self.get_applied_index();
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

    /// Makes the local log equal to `source`, unless it is at least as advanced already. Returns
    /// the last index that it did not change.
    async fn copy_log(&self, source_id: u64, source: &Positions) -> anyhow::Result<u64> {
        let store = &self.0.store;
        let own = store.lock_state().positions.clone();
        if own.last >= source.last {
            return Ok(own.last.index);
        }
        let retained_index = own.find_last_common_index(source);
        let mut last_index = retained_index;
        store.truncate_after(last_index).await?;
        while last_index < source.last.index {
            let (start, end) = (last_index + 1, source.last.index.saturating_add(1));
            self.set_waiting_for(format!(
                "entries {start} to {} from replica {source_id}",
                source.last.index
            ));
            let entries: Vec<Entry> = self
                .0
                .transport
                .call(
                    source_id,
                    &Request::ReadEntries { start, end },
                    COPY_TIMEOUT,
                )
                .await?;
            let is_expected = entries
                .iter()
                .zip(start..)
                .all(|(entry, index)| Some(entry.position) == source.get(index));
            ensure!(
                is_expected && !entries.is_empty(),
                "it changed during the copy"
            );
            last_index += entries.len() as u64;
            store.append_durably(entries).await?;
        }
        Ok(retained_index)
    }
}
