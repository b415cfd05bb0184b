//! Model-checks founding, accepted losses and their epochs on the real recovery rules.
//!
//! Unlike in `model.rs`, any number of disks is lost, the voters can change, and a replica can crash
//! during a copy. In exchange an election with its commit is one step, and so are a change of the
//! voters and a round of probes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hearth_consensus::recovery_rule::{
    CLOCK_ORIGIN_SECONDS, DiskState, LossAcceptance, Phase, Plan, Report, Wait, check_epoch_start,
    list_incarnations, plan_from_all, plan_from_leader,
};
use hearth_consensus::{Ballot, Membership, Position};
use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFETY: &str = "every leader holds the entries that no operator gave up";

/// One bit for each replica.
type ReplicaSet = u8;

fn list_ids(set: ReplicaSet) -> impl Iterator<Item = usize> {
    (0..ReplicaSet::BITS as usize).filter(move |id| set >> id & 1 == 1)
}

fn is_majority(voters: ReplicaSet, set: ReplicaSet) -> bool {
    (voters & set).count_ones() > voters.count_ones() / 2
}

fn get_epoch(term: u64) -> u64 {
    term >> 32
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Entry {
    ballot: Ballot,
    /// Unique among all entries.
    content: u8,
    /// The voters from this entry on.
    voters: ReplicaSet,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Replica {
    /// The number of epochs at its start, which differs from what any earlier acceptance names.
    incarnation: u64,
    phase: Phase,
    disk_state: DiskState,
    ballot: Ballot,
    log: Vec<Entry>,
    /// The one that is saved with the declarations.
    acceptance: Option<Arc<LossAcceptance>>,
    /// The ballot of a recovery that has copied its log, and has not started Raft yet.
    planned_ballot: Option<Ballot>,
    /// It has not recovered since it was restored from a backup.
    is_restored: bool,
}

impl Replica {
    fn new(disk_state: DiskState) -> Self {
        Self {
            incarnation: 0,
            phase: Phase::Recovering,
            disk_state,
            ballot: Ballot::default(),
            log: Vec::new(),
            acceptance: None,
            planned_ballot: None,
            is_restored: false,
        }
    }

    fn get_last(&self) -> Position {
        Position {
            ballot: self
                .log
                .last()
                .map(|entry| entry.ballot)
                .unwrap_or_default(),
            index: self.log.len() as u64,
        }
    }

    /// Returns 0 unless the saved acceptance names this incarnation of replica `id`.
    fn get_accepted_term(&self, id: usize) -> u64 {
        self.acceptance
            .as_ref()
            .filter(|each| each.incarnations.get(&(id as u64)) == Some(&self.incarnation))
            .map_or(0, |acceptance| acceptance.term)
    }

    fn get_min_term(&self) -> u64 {
        self.acceptance
            .as_ref()
            .map_or(0, |acceptance| acceptance.term)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    replicas: Vec<Replica>,
    acknowledged: Vec<Entry>,
    /// The operator's latest acceptance.
    consent: Option<Arc<LossAcceptance>>,
    consent_count: u64,
    epoch_count: u64,
    restart_count: u8,
    commit_count: u8,
    has_changed_voters: bool,
    has_lost_entries: bool,
}

impl State {
    /// Restarts the replica within its process, with a `Continuation` if it has one.
    fn restart_replica(&mut self, id: usize) {
        let replica = &mut self.replicas[id];
        if replica.get_last().ballot.term >= replica.get_accepted_term(id) {
            replica.incarnation = self.epoch_count;
        }
        replica.phase = Phase::Recovering;
        replica.planned_ballot = None;
    }

    fn add_epoch(&mut self, id: usize, acceptance: LossAcceptance) {
        self.replicas[id].acceptance = Some(acceptance.into());
        self.epoch_count += 1;
    }

    fn has_restored_replica(&self, set: ReplicaSet) -> bool {
        list_ids(set).any(|id| self.replicas[id].is_restored)
    }
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    /// The replica is elected by these replicas, and commits an entry on them.
    Commit(ReplicaSet),
    /// As `Commit`, but the entry changes the voters.
    ChangeVoters(ReplicaSet),
    /// The running replica sees the ballot of this peer in a Raft message.
    ReceiveBallot(usize),
    Restart,
    Wipe,
    /// The disk is replaced by a backup with the first entry only.
    Restore,
    /// These replicas answer, and the others are declared lost.
    Recover(ReplicaSet),
    /// As `Recover`, but the replica crashes after it has truncated its log and copied one entry.
    CrashDuringCopy(ReplicaSet),
    /// Ends a recovery under `has_slow_starts`.
    StartRaft,
    AcceptLoss(ReplicaSet),
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Correct,
    /// Replicas found a log if none of those that answer holds an entry.
    InferredFounding,
    /// An accepted loss does not raise the term.
    WithoutEpochs,
    /// An acceptance applies to whichever processes wait later.
    UnboundAcceptance,
    /// An epoch only exceeds those that the reporting replicas have seen.
    WithoutClock,
    /// A declaration is saved without the epoch of its acceptance.
    DeclarationWithoutEpoch,
    /// A running replica adopts every higher term.
    WithoutEpochGuard,
    /// Any log starts an epoch, whichever replicas answer.
    WithoutEpochStart,
    /// Any log starts an epoch once the replicas of the acceptance answer.
    WithoutEpochMembership,
    /// A recovery ignores an acceptance that arrives after it has chosen its log.
    WithoutStartCheck,
    /// A follower acknowledges entries whose membership its acceptance does not admit.
    WithoutAppendCheck,
    /// The next epoch ignores the lost disks among the voters of an acceptance.
    WithoutEpochMajority,
    /// A disk counts as intact from its first copied entry on.
    IntactDuringCopy,
}

#[derive(Clone, Copy)]
struct Group {
    founders: ReplicaSet,
    /// The voters after the only change.
    later_voters: ReplicaSet,
    max_restart_count: u8,
    max_commit_count: u8,
    max_acceptance_count: u64,
    /// Bounds the epochs that no operator has started.
    max_successor_count: u64,
    /// The fewest replicas that take part in a step.
    min_set_size: u32,
    /// These steps lead to the initial state.
    setup_steps: &'static [(usize, Step)],
    has_backups: bool,
    /// Other steps can separate a recovery's copy from its start of Raft.
    has_slow_starts: bool,
    variant: Variant,
}

impl Group {
    /// Returns a group that has or grows to three voters.
    fn new(founder_count: u32, max_restart_count: u8) -> Self {
        Self {
            founders: (1 << founder_count) - 1,
            later_voters: 0b111,
            max_restart_count,
            max_commit_count: 3,
            max_acceptance_count: 1,
            max_successor_count: 2,
            min_set_size: founder_count / 2 + 1,
            setup_steps: &[],
            has_backups: false,
            has_slow_starts: false,
            variant: Variant::Correct,
        }
    }

    /// Returns a group of one founder and two learners, all of which run.
    fn with_learners(max_restart_count: u8) -> Self {
        Self {
            setup_steps: &[
                (0, Step::Recover(0b001)),
                (1, Step::Recover(0b011)),
                (2, Step::Recover(0b101)),
            ],
            ..Self::new(1, max_restart_count)
        }
    }

    fn get_all_replicas(&self) -> ReplicaSet {
        self.founders | self.later_voters
    }

    fn get_voters(&self, replica: &Replica) -> ReplicaSet {
        replica
            .log
            .last()
            .map_or(self.founders, |entry| entry.voters)
    }

    fn create_membership(&self, replica: &Replica) -> Membership {
        Membership {
            voter_sets: vec![
                list_ids(self.get_voters(replica))
                    .map(|id| id as u64)
                    .collect(),
            ],
            members: BTreeMap::new(),
        }
    }

    fn create_reports(&self, state: &State, set: ReplicaSet) -> BTreeMap<u64, Report> {
        let create_report = |replica: &Replica| Report {
            incarnation: replica.incarnation,
            phase: replica.phase,
            disk_state: replica.disk_state,
            ballot: match replica.phase {
                Phase::Recovering if self.variant != Variant::DeclarationWithoutEpoch => {
                    replica.ballot.max(Ballot {
                        term: replica.get_min_term(),
                        replica_id: 0,
                    })
                }
                _ => replica.ballot,
            },
            last: replica.get_last(),
            membership: self.create_membership(replica),
        };
        list_ids(set)
            .map(|id| (id as u64, create_report(&state.replicas[id])))
            .collect()
    }

    /// Models `EpochGuard::check_ballot`.
    fn may_adopt_term(&self, state: &State, id: usize, term: u64) -> bool {
        let replica = &state.replicas[id];
        self.variant == Variant::WithoutEpochGuard
            || get_epoch(term) <= get_epoch(replica.ballot.term)
            || get_epoch(term) == get_epoch(replica.get_accepted_term(id))
    }

    /// Models `EpochGuard::check_log`.
    fn may_run(&self, replica: &Replica) -> bool {
        matches!(
            self.variant,
            Variant::WithoutEpochStart | Variant::WithoutEpochMembership
        ) || replica.acceptance.as_ref().is_none_or(|acceptance| {
            acceptance.admits_log(replica.get_last(), &self.create_membership(replica))
        })
    }

    /// Models the exchange of `absences` in a round of probes.
    fn merge_acceptances(&self, state: &mut State, set: ReplicaSet) {
        let latest = list_ids(set)
            .filter_map(|id| state.replicas[id].acceptance.clone())
            .max();
        for id in list_ids(set) {
            state.replicas[id].acceptance.clone_from(&latest);
            let replica = &state.replicas[id];
            if replica.phase != Phase::Recovering
                && !(self.may_adopt_term(state, id, replica.get_min_term())
                    && self.may_run(replica))
            {
                state.restart_replica(id);
            }
        }
    }

    fn plan_recovery(&self, state: &State, id: usize, set: ReplicaSet) -> Result<Plan, Wait> {
        let reports = self.create_reports(state, set);
        let own_id = id as u64;
        if let Some(plan) = plan_from_leader(own_id, &reports) {
            return Ok(plan);
        }
        let saved = &state.replicas[id].acceptance;
        // A restored and an absent replica are a majority, so the operator declares the latter
        // only together with an acceptance.
        if state.has_restored_replica(set)
            && !saved
                .as_ref()
                .is_some_and(|each| each.incarnations.keys().eq(reports.keys()))
        {
            return Err(Wait::MissingReplicas(BTreeSet::new()));
        }
        let consent = state.consent.as_deref().map(|consent| match self.variant {
            Variant::UnboundAcceptance => LossAcceptance::from_reports(&reports, 0),
            _ => consent.clone(),
        });
        let declared_ids = list_ids(self.get_all_replicas() & !set)
            .map(|id| id as u64)
            .collect();
        let incarnations = list_incarnations(&reports);
        let consents = BTreeSet::from_iter(consent);
        let plan = match plan_from_all(own_id, &reports, &incarnations, &declared_ids, &consents) {
            Err(Wait::NotFounded(_)) if self.variant == Variant::InferredFounding => Plan {
                source_id: own_id,
                ballot: Ballot::default(),
                peer_ids: Vec::new(),
            },
            result => result?,
        };
        let Some(saved) = saved else { return Ok(plan) };
        match (
            check_epoch_start(&reports[&plan.source_id], &reports, &declared_ids, saved),
            self.variant,
        ) {
            (Ok(()), _)
            | (_, Variant::WithoutEpochStart)
            | (Err(Wait::NextEpoch), Variant::WithoutEpochMembership) => Ok(plan),
            (Err(Wait::MajorityLost(_)), Variant::WithoutEpochMajority) => Err(Wait::NextEpoch),
            (Err(wait), _) => Err(wait),
        }
    }

    /// Models one round of `Consensus::recover`, up to the copy.
    fn run_round(&self, state: &mut State, id: usize, set: ReplicaSet) -> Option<Plan> {
        self.merge_acceptances(state, set);
        let result = self.plan_recovery(state, id, set);
        if result == Err(Wait::NextEpoch) {
            let saved = state.replicas[id].acceptance.as_ref()?;
            state.add_epoch(id, saved.create_successor(&self.create_reports(state, set)));
        }
        result.ok()
    }

    fn start_raft(&self, state: &mut State, id: usize) -> Option<()> {
        let replica = &mut state.replicas[id];
        replica.ballot = replica.planned_ballot.take()?;
        replica.phase = Phase::Running;
        replica.disk_state = DiskState::Intact;
        replica.is_restored = false;
        if !self.may_run(replica) && self.variant != Variant::WithoutStartCheck {
            state.restart_replica(id);
        }
        Some(())
    }

    fn accept_loss(&self, state: &mut State, id: usize, set: ReplicaSet) -> Option<()> {
        (state.consent_count < self.max_acceptance_count).then_some(())?;
        self.merge_acceptances(state, set);
        self.plan_recovery(state, id, set).err()?;
        state.consent_count += 1;
        let unix_seconds = match self.variant {
            Variant::WithoutClock => 0,
            _ => CLOCK_ORIGIN_SECONDS + state.epoch_count + 1,
        };
        let mut acceptance =
            LossAcceptance::from_reports(&self.create_reports(state, set), unix_seconds);
        if self.variant == Variant::WithoutEpochs {
            acceptance.term = 0;
        }
        state.add_epoch(id, acceptance);
        state.consent = state.replicas[id].acceptance.clone();
        let count_held =
            |id: usize| count_common_entries(&state.replicas[id].log, &state.acknowledged);
        state
            .acknowledged
            .truncate(list_ids(set).map(count_held).max()?);
        Some(())
    }

    fn commit_entry(
        &self,
        state: &mut State,
        id: usize,
        set: ReplicaSet,
        voters: ReplicaSet,
    ) -> Option<()> {
        let leader = &state.replicas[id];
        let current_voters = self.get_voters(leader);
        let ballot = Ballot {
            term: list_ids(set)
                .map(|id| state.replicas[id].ballot.term)
                .max()?
                + 1,
            replica_id: id as u64,
        };
        let grants_vote = |id: usize| {
            let voter = &state.replicas[id];
            voter.phase != Phase::Recovering
                && voter.get_last() <= leader.get_last()
                && self.may_adopt_term(state, id, ballot.term)
        };
        let has_quorum = is_majority(current_voters, set) && is_majority(voters, set);
        let has_only_members =
            current_voters >> id & 1 == 1 && set & !(current_voters | voters) == 0;
        (has_quorum && has_only_members && list_ids(set).all(grants_vote)).then_some(())?;
        let entry = Entry {
            ballot,
            content: state.commit_count,
            voters,
        };
        let log = [&leader.log[..], &[entry]].concat();
        // No rule can stop abandoned voters before one of them has heard of the acceptance.
        let precedes_first_contact = state.consent.as_ref().is_some_and(|consent| {
            ballot.term < consent.term
                && consent.membership != self.create_membership(leader)
                && list_ids(set).all(|id| state.replicas[id].get_min_term() < consent.term)
        });
        for id in list_ids(set) {
            let replica = &mut state.replicas[id];
            replica.phase = Phase::Running;
            replica.ballot = ballot;
            replica.log = log.clone();
        }
        let has_refusal = list_ids(set & !(1 << id)).any(|id| !self.may_run(&state.replicas[id]));
        state.replicas[id].phase = Phase::Leading;
        state.commit_count += 1;
        if has_refusal && self.variant != Variant::WithoutAppendCheck {
            for follower_id in list_ids(set & !(1 << id)) {
                if !self.may_run(&state.replicas[follower_id]) {
                    state.restart_replica(follower_id);
                }
            }
        } else if !precedes_first_contact {
            state.has_lost_entries |= !log.starts_with(&state.acknowledged);
            state.acknowledged = log;
        }
        Some(())
    }
}

fn count_common_entries(left: &[Entry], right: &[Entry]) -> usize {
    left.iter().zip(right).take_while(|(a, b)| a == b).count()
}

impl Model for Group {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let create_replica = |id| match self.founders >> id & 1 {
            1 => Replica::new(DiskState::Intact),
            _ => Replica::new(DiskState::Empty),
        };
        let state = State {
            replicas: list_ids(self.get_all_replicas())
                .map(create_replica)
                .collect(),
            has_changed_voters: self.founders == self.later_voters,
            ..State::default()
        };
        let setup = Self {
            has_slow_starts: false,
            ..*self
        };
        let run_step = |state, step: &Self::Action| setup.next_state(&state, *step).unwrap();
        vec![self.setup_steps.iter().fold(state, run_step)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        // Only a commit can violate the property.
        if state.commit_count == self.max_commit_count {
            return;
        }
        let may_restart = state.restart_count < self.max_restart_count;
        for (id, replica) in state.replicas.iter().enumerate() {
            let mut steps = Vec::new();
            let sets = (1..=self.get_all_replicas())
                .filter(|set| set >> id & 1 == 1 && set.count_ones() >= self.min_set_size);
            if may_restart {
                steps.extend([Step::Restart, Step::Wipe, Step::Restore]);
            }
            if replica.planned_ballot.is_some() {
                steps.push(Step::StartRaft);
            } else if replica.phase == Phase::Recovering {
                for set in sets {
                    steps.extend([Step::Recover(set), Step::AcceptLoss(set)]);
                    steps.extend(may_restart.then_some(Step::CrashDuringCopy(set)));
                }
            } else {
                steps.extend(sets.flat_map(|set| [Step::Commit(set), Step::ChangeVoters(set)]));
                steps.extend((0..state.replicas.len()).map(Step::ReceiveBallot));
            }
            actions.extend(steps.into_iter().map(|step| (id, step)));
        }
    }

    fn next_state(&self, previous: &State, (id, step): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let replica = &previous.replicas[id];
        match step {
            Step::Commit(set) => {
                self.commit_entry(&mut state, id, set, self.get_voters(replica))?
            }
            Step::ChangeVoters(set) => {
                (!state.has_changed_voters).then_some(())?;
                state.has_changed_voters = true;
                self.commit_entry(&mut state, id, set, self.later_voters)?;
            }
            Step::ReceiveBallot(peer_id) => {
                let Replica { ballot, phase, .. } = previous.replicas[peer_id];
                let is_later = get_epoch(ballot.term) > get_epoch(replica.ballot.term);
                (is_later && phase != Phase::Recovering).then_some(())?;
                if self.may_adopt_term(previous, id, ballot.term) {
                    state.replicas[id].ballot = ballot;
                    state.replicas[id].phase = Phase::Running;
                } else {
                    state.restart_replica(id);
                }
            }
            Step::Restart => {}
            Step::Wipe => {
                // With the restored disk, that would be another loss of a majority, and an invisible one.
                (state.consent.is_none() || !state.has_restored_replica(self.get_all_replicas()))
                    .then_some(())?;
                state.replicas[id] = Replica::new(DiskState::Empty);
            }
            Step::Restore => {
                (self.has_backups && state.consent.is_none()).then_some(())?;
                let first_entry = *replica.log.first()?;
                state.replicas[id] = Replica {
                    ballot: first_entry.ballot,
                    log: vec![first_entry],
                    is_restored: true,
                    ..Replica::new(DiskState::Intact)
                }
            }
            Step::Recover(set) => {
                if let Some(plan) = self.run_round(&mut state, id, set) {
                    let source = &previous.replicas[plan.source_id as usize];
                    if source.get_last() > replica.get_last() {
                        state.replicas[id].log.clone_from(&source.log);
                    }
                    state.replicas[id].planned_ballot = Some(plan.ballot);
                    if !self.has_slow_starts {
                        self.start_raft(&mut state, id)?;
                    }
                }
            }
            Step::CrashDuringCopy(set) => {
                let source =
                    &previous.replicas[self.run_round(&mut state, id, set)?.source_id as usize];
                (source.get_last() > replica.get_last()).then_some(())?;
                let common_count = count_common_entries(&replica.log, &source.log);
                state.replicas[id].log = source.log.get(..=common_count)?.to_vec();
                if self.variant == Variant::IntactDuringCopy {
                    state.replicas[id].disk_state = DiskState::Intact;
                }
            }
            Step::StartRaft => self.start_raft(&mut state, id)?,
            Step::AcceptLoss(set) => self.accept_loss(&mut state, id, set)?,
        }
        if matches!(
            step,
            Step::Restart | Step::Wipe | Step::Restore | Step::CrashDuringCopy(_)
        ) {
            state.restart_replica(id);
            state.replicas[id].incarnation = state.epoch_count;
            state.restart_count += 1;
        }
        (state.epoch_count <= state.consent_count + self.max_successor_count).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_lost_entries),
            Property::sometimes("an entry commits in a new epoch", |_, state: &State| {
                state
                    .consent
                    .as_ref()
                    .zip(state.acknowledged.last())
                    .is_some_and(|(consent, entry)| entry.ballot.term > consent.term)
            }),
        ]
    }
}

fn check_variant(variant: Variant, group: Group) {
    let group = Group { variant, ..group };
    let checker = group
        .checker()
        .threads(6)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    println!("{} distinct states", checker.unique_state_count());
    match variant {
        Variant::Correct => checker.assert_properties(),
        _ => println!("{:?}", checker.assert_any_discovery(SAFETY).into_actions()),
    }
}

#[test]
#[ignore = "needs a release build"]
fn four_lost_disks_lose_only_what_an_operator_gave_up() {
    check_variant(
        Variant::Correct,
        Group {
            min_set_size: 2,
            ..Group::new(1, 4)
        },
    );
    check_variant(Variant::Correct, Group::new(3, 4));
}

#[test]
fn inferred_founding_is_unsafe_after_a_growth_or_a_declaration() {
    check_variant(Variant::InferredFounding, Group::new(1, 2));
    check_variant(Variant::InferredFounding, Group::new(3, 2));
}

#[test]
#[ignore = "needs a release build"]
fn an_accepted_loss_is_unsafe_without_a_new_epoch() {
    check_variant(Variant::WithoutEpochs, Group::new(3, 2));
}

#[test]
#[ignore = "needs a release build"]
fn an_acceptance_is_unsafe_unless_it_is_bound_to_the_waiting_processes() {
    check_variant(Variant::UnboundAcceptance, Group::new(3, 2));
}

#[test]
#[ignore = "needs a release build"]
fn a_second_accepted_loss_needs_a_clock_to_outrank_an_unseen_first() {
    let group = Group {
        max_acceptance_count: 2,
        ..Group::new(3, 2)
    };
    check_variant(Variant::Correct, group);
    check_variant(Variant::WithoutClock, group);
}

#[test]
#[ignore = "needs a release build"]
fn a_saved_declaration_needs_the_epoch_of_its_acceptance() {
    let group = Group {
        has_backups: true,
        // The backups hold one of the commits.
        max_commit_count: 4,
        ..Group::new(3, 2)
    };
    check_variant(Variant::Correct, group);
    check_variant(Variant::DeclarationWithoutEpoch, group);
}

#[test]
#[ignore = "needs a release build"]
fn abandoned_voters_fork_the_log_without_each_check_of_an_epoch() {
    for variant in [
        Variant::WithoutEpochGuard,
        Variant::WithoutEpochStart,
        Variant::WithoutEpochMembership,
        Variant::WithoutEpochMajority,
        Variant::WithoutAppendCheck,
    ] {
        check_variant(variant, Group::with_learners(2));
    }
    check_variant(Variant::Correct, Group::with_learners(2));
}

#[test]
#[ignore = "needs a release build"]
fn a_recovery_checks_the_acceptance_again_when_it_starts_raft() {
    let group = Group {
        has_slow_starts: true,
        ..Group::with_learners(2)
    };
    check_variant(Variant::Correct, group);
    check_variant(Variant::WithoutStartCheck, group);
}

#[test]
#[ignore = "needs a release build"]
fn abandoned_replacements_do_not_start_the_epoch_of_the_founders() {
    let group = Group {
        later_voters: 0b11001,
        max_successor_count: 1,
        setup_steps: &[
            (0, Step::Recover(0b00111)),
            (1, Step::Recover(0b00111)),
            (3, Step::Recover(0b01111)),
            (4, Step::Recover(0b10111)),
            (0, Step::ChangeVoters(0b11011)),
            (0, Step::Wipe),
            (1, Step::Wipe),
            (0, Step::AcceptLoss(0b00111)),
            (1, Step::Recover(0b00111)),
            (2, Step::Recover(0b00111)),
        ],
        ..Group::new(3, 2)
    };
    check_variant(Variant::Correct, group);
    check_variant(Variant::WithoutEpochMembership, group);
}

#[test]
#[ignore = "needs a release build"]
fn a_disk_stays_lost_after_a_crash_during_its_copy() {
    check_variant(Variant::IntactDuringCopy, Group::new(3, 2));
}
