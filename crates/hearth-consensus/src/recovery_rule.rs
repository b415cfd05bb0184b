//! Decides from where a starting replica restores its log and vote. It does no I/O, so the model
//! checker runs this same code.
//!
//! A replica cannot tell whether its disk is current, so it trusts it only as one report among all.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::types::{Ballot, Membership, Position, TERMS_PER_EPOCH};

/// The Unix time of 2026-01-01, from which an accepted loss counts its epoch in seconds.
pub const CLOCK_ORIGIN_SECONDS: u64 = 1_767_225_600;
/// Leaves half of all epochs for later losses if a clock is far ahead.
const MAX_CLOCK_EPOCH: u64 = 1 << 31;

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

/// An operator's consent to continue although the lost disks could have held the only copies of
/// acknowledged entries. It names the processes that were waiting, so it covers no later loss.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct LossAcceptance {
    /// The first term of the new epoch.
    pub term: u64,
    pub incarnations: BTreeMap<u64, u64>,
}

impl LossAcceptance {
    /// The epoch exceeds all those in `reports`. `unix_seconds` only orders it after an earlier epoch
    /// that no reporting replica has seen, for which nothing but a clock can.
    pub fn from_reports(reports: &BTreeMap<u64, Report>, unix_seconds: u64) -> Self {
        let clock_epoch = (unix_seconds.saturating_sub(CLOCK_ORIGIN_SECONDS)).min(MAX_CLOCK_EPOCH);
        let epoch = clock_epoch.max(find_highest_ballot(reports).get_epoch() + 1);
        Self {
            term: epoch.saturating_mul(TERMS_PER_EPOCH),
            incarnations: list_incarnations(reports),
        }
    }

    pub(crate) fn get_ballot(&self) -> Ballot {
        Ballot {
            term: self.term,
            replica_id: 0,
        }
    }

    /// Whether replica `id` is the same process as at the acceptance, or was absent then as it is
    /// in `reports`.
    fn covers_replica(&self, id: u64, reports: &BTreeMap<u64, Report>) -> bool {
        self.incarnations.get(&id) == reports.get(&id).map(|report| &report.incarnation)
    }
}

pub fn list_incarnations(reports: &BTreeMap<u64, Report>) -> BTreeMap<u64, u64> {
    (reports.iter())
        .map(|(id, report)| (*id, report.incarnation))
        .collect()
}

fn find_highest_ballot(reports: &BTreeMap<u64, Report>) -> Ballot {
    (reports.values())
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
/// `reports` includes the recovering replica's own, and none of them may know a later epoch.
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
    let is_abandoned = leader.ballot.get_epoch() < find_highest_ballot(reports).get_epoch();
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
    acceptances: &BTreeSet<LossAcceptance>,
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
    let missing = &absent - declared_ids;
    if !missing.is_empty() {
        return Err(Wait::MissingReplicas(missing));
    }
    if answered
        .iter()
        .any(|id| *id != own_id && previous_incarnations.get(id) != Some(&reports[id].incarnation))
    {
        return Err(Wait::SecondRound);
    }
    let has_disk_state = |id: &u64, state| reports[id].disk_state == state;
    let has_no_entries = source.last == Position::default();
    let may_hide_entries =
        !absent.is_empty() || (answered.iter()).any(|id| has_disk_state(id, DiskState::Damaged));
    // The founding marker makes an empty disk intact, and a copy of it may be deployed again.
    let has_only_marker = |id: &u64| {
        // Nobody campaigns in the first term of an epoch.
        let has_no_vote = reports[id].ballot.term.is_multiple_of(TERMS_PER_EPOCH);
        !has_no_entries && reports[id].last == Position::default() && has_no_vote
    };
    let lost: BTreeSet<u64> = (answered.into_iter())
        .filter(|id| !has_disk_state(id, DiskState::Intact) || has_only_marker(id))
        .chain(absent)
        .collect();
    let mut ballot = find_highest_ballot(reports);
    let covers_loss = |acceptance: &&LossAcceptance| {
        (lost
            .iter()
            .chain([&own_id])
            .chain(acceptance.incarnations.keys()))
        .all(|id| acceptance.covers_replica(*id, reports))
    };
    // Restored disks look intact, so an acceptance starts an epoch even if `lost` is a minority.
    if let Some(acceptance) = acceptances.iter().rfind(covers_loss) {
        ballot = ballot.max(acceptance.get_ballot());
    } else if (has_no_entries && may_hide_entries)
        || (source.membership.voter_sets.iter()).any(|voters| is_majority(voters, &lost))
    {
        return Err(match has_no_entries {
            true => Wait::NotFounded(lost),
            false => Wait::MajorityLost(lost),
        });
    }
    Ok(Plan {
        source_id,
        ballot,
        peer_ids: reports.keys().copied().filter(|id| *id != own_id).collect(),
    })
}

/// Completes the second rule. Unless a report holds an entry of the epoch of `acceptance`, every
/// replica that it names must answer or be declared lost. The most advanced report could otherwise
/// be an abandoned log, whose voters do not include those that have continued in that epoch.
pub fn check_epoch_start(
    reports: &BTreeMap<u64, Report>,
    declared_ids: &BTreeSet<u64>,
    acceptance: &LossAcceptance,
) -> Result<(), Wait> {
    let missing_ids: BTreeSet<u64> = (acceptance.incarnations.keys().copied())
        .filter(|id| !reports.contains_key(id) && !declared_ids.contains(id))
        .collect();
    let has_started = (reports.values()).any(|report| report.last.ballot.term >= acceptance.term);
    match has_started || missing_ids.is_empty() {
        true => Ok(()),
        false => Err(Wait::MissingReplicas(missing_ids)),
    }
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
    fn an_acceptance_starts_an_epoch_although_restored_disks_look_intact() {
        let reports = create_reports(&[1, 1]);
        let acceptances = [LossAcceptance::from_reports(&reports, 0)].into();
        let plan = plan_from_all(
            0,
            &reports,
            &list_incarnations(&reports),
            &[2].into(),
            &acceptances,
        );
        assert_eq!(plan.unwrap().ballot.term, TERMS_PER_EPOCH);
    }

    #[test]
    fn a_leader_of_an_earlier_epoch_is_no_source() {
        let mut reports = create_reports(&[2, 1, 1]);
        reports.get_mut(&1).unwrap().phase = Phase::Leading;
        reports.get_mut(&2).unwrap().phase = Phase::Running;
        assert!(plan_from_leader(0, &reports).is_some());
        reports.get_mut(&0).unwrap().ballot.term = TERMS_PER_EPOCH;
        assert_eq!(plan_from_leader(0, &reports), None);
    }

    #[test]
    fn an_earlier_log_starts_an_epoch_only_with_the_replicas_of_its_acceptance() {
        let acceptance = LossAcceptance::from_reports(&create_reports(&[0, 0, 0]), 0);
        let reports = create_reports(&[0, 1]);
        assert_eq!(
            check_epoch_start(&reports, &[].into(), &acceptance),
            Err(Wait::MissingReplicas([2].into()))
        );
        assert_eq!(
            check_epoch_start(&reports, &[2].into(), &acceptance),
            Ok(())
        );
        let reports = create_reports(&[0, acceptance.term + 1]);
        assert_eq!(check_epoch_start(&reports, &[].into(), &acceptance), Ok(()));
    }

    #[test]
    #[should_panic(expected = "two disjoint majorities can start the epoch")]
    fn abandoned_voters_wait_for_the_first_entry_of_an_epoch() {
        let acceptance = LossAcceptance::from_reports(&create_reports(&[1, 1]), 0);
        let mut reports = create_reports(&[1, 1, 2, 2, 2]);
        for (id, report) in &mut reports {
            report.ballot = acceptance.get_ballot();
            match acceptance.incarnations.contains_key(id) {
                true => report.phase = Phase::Running,
                false => report.membership.voter_sets = vec![(0..5).collect()],
            }
        }
        let incarnations = list_incarnations(&reports);
        let result = plan_from_all(2, &reports, &incarnations, &[].into(), &[].into())
            .and_then(|_| check_epoch_start(&reports, &[].into(), &acceptance));
        assert!(
            result.is_err(),
            "two disjoint majorities can start the epoch"
        );
    }

    #[test]
    fn a_founding_marker_hides_no_lost_disk_once_the_log_has_entries() {
        let reports = create_reports(&[0, 0, 1]);
        let plan = plan_from_all(
            0,
            &reports,
            &list_incarnations(&reports),
            &[].into(),
            &[].into(),
        );
        assert_eq!(plan, Err(Wait::MajorityLost([0, 1].into())));
    }
}
