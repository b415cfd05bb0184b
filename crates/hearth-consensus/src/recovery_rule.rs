//! Decides from where a starting replica restores its log and vote. It does no I/O, so the model
//! checker runs this same code.
//!
//! A replica cannot tell whether its disk is current, so it trusts it only as one report among all.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::types::{Ballot, Membership, Position, TERMS_PER_CLOCK_EPOCH};

/// What a replica can tell about its own disk. A rolled-back disk looks intact.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum DiskState {
    Intact,
    /// Wiped, or new without the founding marker.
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

impl Report {
    /// Whether the two logs can hold different entries at equal positions. Raft rules that out
    /// unless founders have lost the entry that added other replicas, and have then reused its terms.
    pub fn may_be_fork_of(&self, other: &Self) -> bool {
        self.membership != other.membership
    }
}

pub fn list_incarnations(reports: &BTreeMap<u64, Report>) -> BTreeMap<u64, u64> {
    reports
        .iter()
        .map(|(id, report)| (*id, report.incarnation))
        .collect()
}

fn find_highest_ballot(reports: &BTreeMap<u64, Report>) -> Ballot {
    reports
        .values()
        .flat_map(|report| [report.ballot, report.last.ballot])
        .max()
        .unwrap_or_default()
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
    /// The rule applies, but replicas that none of the reports knows may still make contact.
    LaterMembers,
    /// These voters lost their disks, and they are a majority.
    MajorityLost(BTreeSet<u64>),
    /// No report holds an entry, and these voters are absent, damaged or lack the founding marker.
    NotFounded(BTreeSet<u64>),
}

fn is_majority(voters: &BTreeSet<u64>, ids: &BTreeSet<u64>) -> bool {
    voters.intersection(ids).count() > voters.len() / 2
}

/// The first rule: a leader, and a majority of recovered *peers* that knows no later ballot.
/// `reports` includes the recovering replica's own, and none of them may know a later clock epoch.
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
    let is_abandoned =
        leader.ballot.get_clock_epoch() < find_highest_ballot(reports).get_clock_epoch();
    (has_majority && !is_abandoned).then(|| Plan {
        source_id: *leader_id,
        ballot: leader.ballot.max(reports[&own_id].ballot),
        peer_ids: peer_ids.into_iter().collect(),
    })
}

/// The second rule: the most advanced log and the highest ballot of *all* voters.
///
/// Reports are not simultaneous, so one round could find each replica just after a wipe although
/// only a minority was ever lost at once. Unchanged incarnations since the previous round rule that out.
///
/// Every reporting replica refuses the appends and vote requests of `declared_ids`. Each of those
/// that has not answered counts as a lost disk.
pub fn plan_from_all(
    own_id: u64,
    reports: &BTreeMap<u64, Report>,
    previous_incarnations: &BTreeMap<u64, u64>,
    declared_ids: &BTreeSet<u64>,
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
    // A lost or restored voter may have been replaced by a learner, which then holds the later entries.
    let missing_member_ids: BTreeSet<u64> = source
        .membership
        .members
        .keys()
        .copied()
        .filter(|id| !reports.contains_key(id) && !declared_ids.contains(id))
        .collect();
    let missing = &absent - declared_ids;
    if !missing.is_empty() {
        return Err(Wait::MissingReplicas(&missing | &missing_member_ids));
    }
    if answered
        .iter()
        .any(|id| *id != own_id && previous_incarnations.get(id) != Some(&reports[id].incarnation))
    {
        return Err(Wait::SecondRound);
    }
    let has_disk_state = |id: &u64, state| reports[id].disk_state == state;
    let has_no_entries = source.last == Position::default();
    let may_hide_entries = !absent.is_empty()
        || answered
            .iter()
            .any(|id| has_disk_state(id, DiskState::Damaged));
    // The founding marker makes an empty disk intact, and a copy of it may be deployed again.
    let has_only_marker = |id: &u64| {
        // Nobody campaigns in the first term of a clock epoch.
        let has_no_vote = reports[id]
            .ballot
            .term
            .is_multiple_of(TERMS_PER_CLOCK_EPOCH);
        !has_no_entries && reports[id].last == Position::default() && has_no_vote
    };
    let lost: BTreeSet<u64> = answered
        .into_iter()
        .filter(|id| !has_disk_state(id, DiskState::Intact) || has_only_marker(id))
        .chain(absent)
        .collect();
    if (has_no_entries && may_hide_entries)
        || source
            .membership
            .voter_sets
            .iter()
            .any(|voters| is_majority(voters, &lost))
    {
        return Err(if has_no_entries {
            Wait::NotFounded(lost)
        } else {
            Wait::MajorityLost(lost)
        });
    } else if !missing_member_ids.is_empty() {
        return Err(Wait::MissingReplicas(missing_member_ids));
    }
    Ok(Plan {
        source_id,
        ballot: find_highest_ballot(reports),
        peer_ids: reports.keys().copied().filter(|id| *id != own_id).collect(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the reports of intact disks in a group of three. Each log ends in the given term.
    fn create_reports(terms: &[u64]) -> BTreeMap<u64, Report> {
        let create_report = |&term| {
            let ballot = Ballot {
                term,
                replica_id: 0,
            };
            Report {
                incarnation: 0,
                phase: Phase::Recovering,
                disk_state: DiskState::Intact,
                ballot,
                last: Position {
                    ballot,
                    index: term,
                },
                membership: Membership {
                    voter_sets: vec![(0..3).collect()],
                    members: BTreeMap::new(),
                },
            }
        };
        (0..).zip(terms.iter().map(create_report)).collect()
    }

    #[test]
    fn a_leader_of_an_earlier_clock_epoch_is_no_source() {
        let mut reports = create_reports(&[2, 1, 1]);
        reports.get_mut(&1).unwrap().phase = Phase::Leading;
        reports.get_mut(&2).unwrap().phase = Phase::Running;
        assert!(plan_from_leader(0, &reports).is_some());
        reports.get_mut(&0).unwrap().ballot.term = TERMS_PER_CLOCK_EPOCH;
        assert_eq!(plan_from_leader(0, &reports), None);
    }

    #[test]
    fn a_learner_must_answer_or_be_declared_lost_with_the_voter_that_it_may_have_replaced() {
        let mut reports = create_reports(&[1, 1]);
        let learner = crate::Member {
            id: 3,
            url: String::new(),
            key: hearth_core::PublicKey([0; 32]),
        };
        reports.get_mut(&0).unwrap().membership.members = [(3, learner)].into();
        let incarnations = list_incarnations(&reports);
        let plan_recovery = |declared_ids| plan_from_all(0, &reports, &incarnations, &declared_ids);
        assert_eq!(
            plan_recovery([2].into()),
            Err(Wait::MissingReplicas([3].into()))
        );
        assert!(plan_recovery([2, 3].into()).is_ok());
    }

    #[test]
    fn a_learner_must_answer_although_every_voter_looks_intact() {
        let mut reports = create_reports(&[1, 1, 1]);
        let learner = crate::Member {
            id: 3,
            url: String::new(),
            key: hearth_core::PublicKey([0; 32]),
        };
        reports.get_mut(&0).unwrap().membership.members = [(3, learner)].into();
        let incarnations = list_incarnations(&reports);
        assert_eq!(
            plan_from_all(0, &reports, &incarnations, &[].into()),
            Err(Wait::MissingReplicas([3].into()))
        );
    }

    #[test]
    fn a_founding_marker_hides_no_lost_disk_once_the_log_has_entries() {
        let reports = create_reports(&[0, 0, 1]);
        let plan = plan_from_all(0, &reports, &list_incarnations(&reports), &[].into());
        assert_eq!(plan, Err(Wait::MajorityLost([0, 1].into())));
    }
}
