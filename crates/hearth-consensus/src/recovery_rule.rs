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
    /// Differs for every start of the replica, except one with a [`crate::Continuation`].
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
    /// The end of the most advanced log that was reported. The consent covers no earlier source.
    pub last: Position,
    /// The membership of that log. Only a log with this membership may start
    /// the epoch, because the voters of two logs can have disjoint majorities.
    pub membership: Membership,
    /// The voters of the epochs without a known entry that [`Self::create_successor`] has replaced.
    pub earlier_voter_sets: BTreeSet<BTreeSet<u64>>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the most advanced log has the voters {voter_ids:?}, of which only {answered_ids:?} answered; start a majority of them with their key files, also with empty disks, or start a replica that holds a later log"
)]
pub(crate) struct QuorumError {
    voter_ids: BTreeSet<u64>,
    answered_ids: BTreeSet<u64>,
}

impl LossAcceptance {
    /// The epoch exceeds all those in `reports`. `unix_seconds` only orders it after an earlier epoch
    /// that no reporting replica has seen, for which nothing but a clock can.
    pub fn from_reports(reports: &BTreeMap<u64, Report>, unix_seconds: u64) -> Self {
        let clock_epoch = unix_seconds
            .saturating_sub(CLOCK_ORIGIN_SECONDS)
            .min(MAX_CLOCK_EPOCH);
        let epoch = clock_epoch.max(find_highest_ballot(reports).get_epoch() + 1);
        let source = reports.values().max_by_key(|report| report.last);
        Self {
            term: epoch.saturating_mul(TERMS_PER_EPOCH),
            incarnations: list_incarnations(reports),
            last: source.map(|report| report.last).unwrap_or_default(),
            membership: source
                .map(|report| report.membership.clone())
                .unwrap_or_default(),
            earlier_voter_sets: BTreeSet::new(),
        }
    }

    /// Returns the next epoch, for the most advanced of `reports`. It is no consent to any loss.
    pub fn create_successor(&self, reports: &BTreeMap<u64, Report>) -> Self {
        Self {
            earlier_voter_sets: self.list_voter_sets().cloned().collect(),
            ..Self::from_reports(reports, 0)
        }
    }

    pub(crate) fn list_voter_sets(&self) -> impl Iterator<Item = &BTreeSet<u64>> {
        self.earlier_voter_sets
            .iter()
            .chain(&self.membership.voter_sets)
    }

    /// Fails unless the replicas that answered can elect a leader. Otherwise they would end their
    /// recovery, and use up the consent, without resuming the log.
    pub(crate) fn check_quorum(&self) -> Result<(), QuorumError> {
        let named_ids = self.incarnations.keys().copied().collect();
        match self
            .membership
            .voter_sets
            .iter()
            .find(|voters| !is_majority(voters, &named_ids))
        {
            Some(voters) => Err(QuorumError {
                voter_ids: voters.clone(),
                answered_ids: voters & &named_ids,
            }),
            None => Ok(()),
        }
    }

    /// Whether a replica that has saved this acceptance may run with a log that ends at `last`.
    pub fn admits_log(&self, last: Position, membership: &Membership) -> bool {
        last.ballot.term >= self.term || *membership == self.membership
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
    /// The epoch of the acceptance has no entry, and the source may not start it. The replica saves
    /// [`LossAcceptance::create_successor`].
    NextEpoch,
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
        // Nobody campaigns in the first term of an epoch.
        let has_no_vote = reports[id].ballot.term.is_multiple_of(TERMS_PER_EPOCH);
        !has_no_entries && reports[id].last == Position::default() && has_no_vote
    };
    let lost: BTreeSet<u64> = answered
        .into_iter()
        .filter(|id| !has_disk_state(id, DiskState::Intact) || has_only_marker(id))
        .chain(absent)
        .collect();
    let mut ballot = find_highest_ballot(reports);
    let covers_loss = |acceptance: &&LossAcceptance| {
        // It can also name removed replicas, which only a replica with an empty disk asks.
        let named_ids = acceptance
            .list_voter_sets()
            .chain(&source.membership.voter_sets)
            .flatten()
            .filter(|id| acceptance.incarnations.contains_key(id));
        // Every commit and every successor reaches one of a named majority. Without either, an
        // unnamed replica has lost nothing that the acceptance did not give up.
        let is_epoch_unused = acceptance.check_quorum().is_ok()
            && source.last.ballot.term < acceptance.term
            && ballot.get_epoch() <= acceptance.get_ballot().get_epoch();
        let lost_ids = lost
            .iter()
            .filter(|id| !is_epoch_unused || acceptance.incarnations.contains_key(id));
        source.last >= acceptance.last
            && lost_ids
                .chain([&own_id])
                .chain(named_ids)
                .all(|id| acceptance.covers_replica(*id, reports))
    };
    // Restored disks look intact, so an acceptance starts an epoch even if `lost` is a minority.
    if let Some(acceptance) = acceptances.iter().rfind(covers_loss) {
        ballot = ballot.max(acceptance.get_ballot());
    } else if (has_no_entries && may_hide_entries)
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
        ballot,
        peer_ids: reports.keys().copied().filter(|id| *id != own_id).collect(),
    })
}

/// Completes the second rule, whose plan copies `source`. Each of `reports` must have been given
/// after its replica saved `acceptance`.
///
/// A source without an entry of that epoch could be an abandoned log, whose voters do not include
/// those that have continued. So every voter of `acceptance` must answer or be declared
/// lost, unless a replica already runs in that epoch and the source has the epoch's membership.
pub fn check_epoch_start(
    source: &Report,
    reports: &BTreeMap<u64, Report>,
    declared_ids: &BTreeSet<u64>,
    acceptance: &LossAcceptance,
) -> Result<(), Wait> {
    let is_admitted = acceptance.admits_log(source.last, &source.membership);
    let has_started = source.last.ballot.term >= acceptance.term
        || reports
            .values()
            .any(|each| each.phase != Phase::Recovering && each.ballot.term >= acceptance.term);
    if is_admitted && has_started {
        return Ok(());
    }
    let list_voter_ids = || acceptance.list_voter_sets().flatten().copied();
    let missing_ids: BTreeSet<u64> = list_voter_ids()
        .filter(|id| !reports.contains_key(id) && !declared_ids.contains(id))
        .collect();
    let is_lost = |id: &u64| {
        reports.get(id).is_none_or(|report| {
            report.disk_state != DiskState::Intact && !acceptance.covers_replica(*id, reports)
        })
    };
    let lost_ids = list_voter_ids().filter(is_lost).collect();
    // The second rule has counted the lost disks among the voters of `source`.
    let may_hide_entries = acceptance.list_voter_sets().any(|voters| {
        !source.membership.voter_sets.contains(voters) && is_majority(voters, &lost_ids)
    });
    if !missing_ids.is_empty() {
        Err(Wait::MissingReplicas(missing_ids))
    } else if may_hide_entries {
        Err(Wait::MajorityLost(lost_ids))
    } else {
        is_admitted.then_some(()).ok_or(Wait::NextEpoch)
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
            check_epoch_start(&reports[&1], &reports, &[].into(), &acceptance),
            Err(Wait::MissingReplicas([2].into()))
        );
        assert_eq!(
            check_epoch_start(&reports[&1], &reports, &[2].into(), &acceptance),
            Ok(())
        );
        let reports = create_reports(&[0, acceptance.term + 1]);
        assert_eq!(
            check_epoch_start(&reports[&1], &reports, &[].into(), &acceptance),
            Ok(())
        );
    }

    #[test]
    fn abandoned_voters_wait_for_the_first_entry_of_an_epoch() {
        let acceptance = LossAcceptance::from_reports(&create_reports(&[1, 1]), 0);
        let mut reports = create_reports(&[1, 1, 2, 2, 2]);
        for (id, report) in &mut reports {
            report.ballot = acceptance.get_ballot();
            if acceptance.incarnations.contains_key(id) {
                report.phase = Phase::Running
            } else {
                report.membership.voter_sets = vec![(0..5).collect()]
            }
        }
        let incarnations = list_incarnations(&reports);
        let result =
            plan_from_all(2, &reports, &incarnations, &[].into(), &[].into()).and_then(|plan| {
                check_epoch_start(&reports[&plan.source_id], &reports, &[].into(), &acceptance)
            });
        assert_eq!(result, Err(Wait::NextEpoch));
        let next = acceptance.create_successor(&reports);
        assert!(next.term > acceptance.term);
        for (id, report) in &reports {
            assert_eq!(
                acceptance.admits_log(report.last, &report.membership),
                *id < 2
            );
            assert_eq!(next.admits_log(report.last, &report.membership), *id >= 2);
        }
    }

    #[test]
    fn an_acceptance_applies_without_an_answer_from_a_removed_replica_that_it_names() {
        let mut reports = create_reports(&[0, 0, 1, 0]);
        let acceptance = LossAcceptance::from_reports(&reports, 0);
        reports.remove(&3);
        assert_eq!(
            check_epoch_start(&reports[&2], &reports, &[].into(), &acceptance),
            Ok(())
        );
        let incarnations = list_incarnations(&reports);
        let plan = plan_from_all(2, &reports, &incarnations, &[].into(), &[acceptance].into());
        assert_eq!(plan.unwrap().source_id, 2);
    }

    #[test]
    fn an_acceptance_covers_an_absent_replica_that_returns_empty_until_its_epoch_is_used() {
        let mut reports = create_reports(&[0, 0, 0, 0, 1]);
        for report in reports.values_mut() {
            report.membership.voter_sets = vec![(0..5).collect()];
        }
        let accept_loss = |count| {
            LossAcceptance::from_reports(&reports.clone().into_iter().take(count).collect(), 0)
        };
        let find_source = |reports: &_, acceptance| {
            let incarnations = list_incarnations(reports);
            plan_from_all(0, reports, &incarnations, &[].into(), &[acceptance].into())
                .map(|plan| plan.source_id)
        };
        assert_eq!(find_source(&reports, accept_loss(3)), Ok(4));

        let expected = Err(Wait::MajorityLost((0..4).collect()));
        assert_eq!(find_source(&reports, accept_loss(2)), expected);
        let mut with_entry = reports.clone();
        with_entry.get_mut(&4).unwrap().last.ballot.term = TERMS_PER_EPOCH + 1;
        assert_eq!(find_source(&with_entry, accept_loss(3)), expected);
        let mut with_next_epoch = reports.clone();
        with_next_epoch.get_mut(&4).unwrap().ballot.term = 2 * TERMS_PER_EPOCH;
        assert_eq!(find_source(&with_next_epoch, accept_loss(3)), expected);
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
        let plan_recovery =
            |declared_ids| plan_from_all(0, &reports, &incarnations, &declared_ids, &[].into());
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
            plan_from_all(0, &reports, &incarnations, &[].into(), &[].into()),
            Err(Wait::MissingReplicas([3].into()))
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
