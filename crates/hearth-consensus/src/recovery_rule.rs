//! Decides from where a starting replica restores its log and vote. It does no I/O, so the model
//! checker runs this same code.
//!
//! A replica cannot tell whether its disk is current, so it trusts it only as one report among all.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::types::{Ballot, Membership, Position};

/// What a replica can tell about its own disk. A rolled-back disk looks intact.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum DiskState {
    Intact,
    /// New or wiped.
    Empty,
    /// Durable data failed its checksum.
    Damaged,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Recovering,
    /// Recovered, and not the leader.
    Running,
    /// Recovered, and elected under the reported ballot.
    Leading,
}

/// A replica's state at some moment after the recovering replica started.
#[derive(Debug, Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// Differs for every start of the replica.
    pub incarnation: u64,
    pub phase: Phase,
    pub disk_state: DiskState,
    pub ballot: Ballot,
    pub last: Position,
    /// The last membership entry of its log.
    pub membership: Membership,
}

/// An operator's statements.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RecoveryOverride {
    /// Replicas whose appends and vote requests every reporting replica refuses. Each counts as a
    /// lost disk.
    pub lost_replica_ids: BTreeSet<u64>,
    /// Continues although the lost disks could have held the only copies of acknowledged entries.
    pub accept_data_loss: bool,
}

/// Copy the log of `source_id` if it is more advanced, then save `ballot`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Plan {
    pub source_id: u64,
    pub ballot: Ballot,
    /// With this replica, they hold everything that was ever stored on a majority.
    pub peer_ids: Vec<u64>,
}

/// Why no plan is safe yet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Wait {
    /// There is no leader with a recovered majority, and these voters have not answered.
    MissingReplicas(BTreeSet<u64>),
    /// All voters answered, but must do so twice in a row without a restart in between.
    SecondRound,
    /// These voters lost their disks, and they are a majority.
    MajorityLost(BTreeSet<u64>),
}

fn is_majority(voters: &BTreeSet<u64>, ids: &BTreeSet<u64>) -> bool {
    voters.intersection(ids).count() > voters.len() / 2
}

/// The first rule: a leader, and a majority of recovered *peers* that knows no later ballot.
/// `reports` includes the recovering replica's own.
pub fn plan_from_leader(own_id: u64, reports: &BTreeMap<u64, Report>) -> Option<Plan> {
    let leaders = reports
        .iter()
        .filter(|(_, report)| report.phase == Phase::Leading);
    let (leader_id, leader) = leaders.max_by_key(|(_, report)| report.ballot)?;
    let supporters = reports
        .iter()
        .filter(|(_, report)| report.phase != Phase::Recovering && report.ballot <= leader.ballot);
    let peer_ids: BTreeSet<u64> = supporters.map(|(id, _)| *id).collect();
    let has_majority = leader
        .membership
        .voter_sets
        .iter()
        .all(|voters| is_majority(voters, &peer_ids));
    has_majority.then(|| Plan {
        source_id: *leader_id,
        ballot: leader.ballot.max(reports[&own_id].ballot),
        peer_ids: peer_ids.into_iter().collect(),
    })
}

/// The second rule: the most advanced log and the highest ballot of *all* voters.
///
/// Reports are not simultaneous, so one round could find each replica just after a wipe although
/// only a minority was ever lost at once. Unchanged incarnations since the previous round rule that out.
pub fn plan_from_all(
    own_id: u64,
    reports: &BTreeMap<u64, Report>,
    previous_incarnations: &BTreeMap<u64, u64>,
    recovery_override: &RecoveryOverride,
) -> Result<Plan, Wait> {
    let (source_id, source) =
        reports
            .iter()
            .fold((own_id, &reports[&own_id]), |best, (id, report)| {
                if report.last > best.1.last {
                    (*id, report)
                } else {
                    best
                }
            });
    let (answered, absent): (BTreeSet<u64>, BTreeSet<u64>) = source
        .membership
        .get_voter_ids()
        .into_iter()
        .partition(|id| reports.contains_key(id));
    let missing = &absent - &recovery_override.lost_replica_ids;
    if !missing.is_empty() {
        return Err(Wait::MissingReplicas(missing));
    }
    if answered
        .iter()
        .any(|id| *id != own_id && previous_incarnations.get(id) != Some(&reports[id].incarnation))
    {
        return Err(Wait::SecondRound);
    }
    let is_new_group = source.last == Position::default();
    let has_lost_disk = |id: &u64| match reports[id].disk_state {
        DiskState::Intact => false,
        DiskState::Empty => !is_new_group,
        DiskState::Damaged => true,
    };
    let lost: BTreeSet<u64> = answered
        .iter()
        .copied()
        .filter(has_lost_disk)
        .chain(absent)
        .collect();
    if !recovery_override.accept_data_loss
        && source
            .membership
            .voter_sets
            .iter()
            .any(|voters| is_majority(voters, &lost))
    {
        return Err(Wait::MajorityLost(lost));
    }
    let ballots = reports.values().map(|report| report.ballot);
    Ok(Plan {
        source_id,
        ballot: ballots.fold(source.last.ballot, Ballot::max),
        peer_ids: reports.keys().copied().filter(|id| *id != own_id).collect(),
    })
}
