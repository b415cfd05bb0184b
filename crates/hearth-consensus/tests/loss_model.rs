//! Model-checks founding and accepted losses on the real second recovery rule.
//!
//! Unlike in `model.rs`, any number of disks is lost, the group can grow, and a replica can crash
//! during a copy. In exchange an election with its commit is one step, and so is a round of probes.

use std::collections::{BTreeMap, BTreeSet};

use hearth_consensus::recovery_rule::{
    CLOCK_ORIGIN_SECONDS, DiskState, LossAcceptance, Phase, Plan, Report, Wait, list_incarnations,
    plan_from_all,
};
use hearth_consensus::{Ballot, Membership, Position};
use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFETY: &str = "every leader holds the entries that no operator gave up";
const REPLICA_COUNT: usize = 3;
const MAX_COMMIT_COUNT: u8 = 3;

/// One bit for each replica.
type ReplicaSet = u8;

fn list_ids(set: ReplicaSet) -> impl Iterator<Item = usize> {
    (0..REPLICA_COUNT).filter(move |id| set >> id & 1 == 1)
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Replica {
    incarnation: u64,
    phase: Phase,
    disk_state: DiskState,
    ballot: Ballot,
    /// Each entry's ballot and its unique content.
    log: Vec<(Ballot, u8)>,
    /// The term that is saved with the declarations.
    min_term: u64,
    /// It has not recovered since it was restored from a backup.
    is_restored: bool,
}

impl Replica {
    fn new(incarnation: u64, disk_state: DiskState) -> Self {
        Self {
            incarnation,
            phase: Phase::Recovering,
            disk_state,
            ballot: Ballot::default(),
            log: Vec::new(),
            min_term: 0,
            is_restored: false,
        }
    }

    fn get_last(&self) -> Position {
        Position {
            ballot: self.log.last().map(|entry| entry.0).unwrap_or_default(),
            index: self.log.len() as u64,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    replicas: [Replica; REPLICA_COUNT],
    acknowledged: Vec<(Ballot, u8)>,
    /// The latest one.
    acceptance: Option<LossAcceptance>,
    acceptance_count: u64,
    commit_count: u8,
    has_lost_entries: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    /// The replica is elected by these voters, and commits an entry on them.
    Commit(ReplicaSet),
    Restart,
    Wipe,
    /// The disk is replaced by a backup with the first entry only.
    Restore,
    /// These replicas answer, and the others are declared lost.
    Recover(ReplicaSet),
    /// As `Recover`, but the replica crashes after it has truncated its log and copied one entry.
    CrashDuringCopy(ReplicaSet),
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
}

#[derive(Clone, Copy)]
struct Group {
    /// The first entry makes all replicas voters.
    founder_count: usize,
    max_restart_count: u64,
    max_acceptance_count: u64,
    has_backups: bool,
    variant: Variant,
}

fn find_min_term(state: &State, set: ReplicaSet) -> u64 {
    list_ids(set)
        .map(|id| state.replicas[id].min_term)
        .max()
        .unwrap()
}

fn has_restored_replica(state: &State, set: ReplicaSet) -> bool {
    list_ids(set).any(|id| state.replicas[id].is_restored)
}

impl Group {
    fn new(founder_count: usize, max_restart_count: u64) -> Self {
        Self {
            founder_count,
            max_restart_count,
            max_acceptance_count: 1,
            has_backups: false,
            variant: Variant::Correct,
        }
    }

    fn create_reports(&self, state: &State, set: ReplicaSet) -> BTreeMap<u64, Report> {
        let min_ballot = match self.variant {
            Variant::DeclarationWithoutEpoch => Ballot::default(),
            _ => Ballot {
                term: find_min_term(state, set),
                replica_id: 0,
            },
        };
        let create_report = |replica: &Replica| {
            let voter_count = match replica.log.is_empty() {
                true => self.founder_count,
                false => REPLICA_COUNT,
            };
            Report {
                incarnation: replica.incarnation,
                phase: replica.phase,
                disk_state: replica.disk_state,
                ballot: match replica.phase {
                    Phase::Recovering => replica.ballot.max(min_ballot),
                    _ => replica.ballot,
                },
                last: replica.get_last(),
                membership: Membership {
                    voter_sets: vec![(0..voter_count as u64).collect()],
                    members: BTreeMap::new(),
                },
            }
        };
        (list_ids(set).map(|id| (id as u64, create_report(&state.replicas[id])))).collect()
    }

    /// Returns `None` unless replica `id` recovers and is in `set`.
    fn plan_recovery(
        &self,
        state: &State,
        id: usize,
        set: ReplicaSet,
    ) -> Option<Result<Plan, Wait>> {
        let (reports, own_id) = (self.create_reports(state, set), id as u64);
        (reports.get(&own_id)?.phase == Phase::Recovering).then_some(())?;
        // A restored and an absent replica are a majority, so the operator declares the latter
        // only together with an acceptance.
        let is_declared = |acceptance: &LossAcceptance| {
            acceptance.incarnations.keys().eq(reports.keys()) && find_min_term(state, set) > 0
        };
        if has_restored_replica(state, set) && !state.acceptance.as_ref().is_some_and(is_declared) {
            return Some(Err(Wait::MissingReplicas(BTreeSet::new())));
        }
        let acceptance = (state.acceptance.clone()).map(|acceptance| match self.variant {
            Variant::UnboundAcceptance => LossAcceptance::from_reports(&reports, 0),
            _ => acceptance,
        });
        let result = plan_from_all(
            own_id,
            &reports,
            &list_incarnations(&reports),
            &list_ids(!set).map(|id| id as u64).collect(),
            &BTreeSet::from_iter(acceptance),
        );
        Some(match result {
            Err(Wait::NotFounded(_)) if self.variant == Variant::InferredFounding => Ok(Plan {
                source_id: own_id,
                ballot: Ballot::default(),
                peer_ids: Vec::new(),
            }),
            result => result,
        })
    }

    fn commit_entry(&self, state: &mut State, id: usize, set: ReplicaSet) -> Option<()> {
        let leader = &state.replicas[id];
        let list_voters = || list_ids(set).map(|id| &state.replicas[id]);
        let is_voter = set >> id & 1 == 1 && (id < self.founder_count || !leader.log.is_empty());
        // The backups hold one of the commits.
        let max_commit_count = MAX_COMMIT_COUNT + u8::from(self.has_backups);
        let grants_vote = |voter: &Replica| {
            voter.phase == Phase::Running && voter.get_last() <= leader.get_last()
        };
        (is_voter && state.commit_count < max_commit_count && list_voters().all(grants_vote))
            .then_some(())?;
        let ballot = Ballot {
            term: list_voters().map(|voter| voter.ballot.term).max()? + 1,
            replica_id: id as u64,
        };
        let log = [&leader.log[..], &[(ballot, state.commit_count)]].concat();
        for id in list_ids(set) {
            (state.replicas[id].ballot, state.replicas[id].log) = (ballot, log.clone());
        }
        state.has_lost_entries |= !log.starts_with(&state.acknowledged);
        state.acknowledged = log;
        state.commit_count += 1;
        Some(())
    }
}

fn count_common_entries<T: PartialEq>(left: &[T], right: &[T]) -> usize {
    left.iter().zip(right).take_while(|(a, b)| a == b).count()
}

impl Model for Group {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let create_replica = |id| match id < self.founder_count {
            true => Replica::new(0, DiskState::Intact),
            false => Replica::new(0, DiskState::Empty),
        };
        vec![State {
            replicas: std::array::from_fn(create_replica),
            acknowledged: Vec::new(),
            acceptance: None,
            acceptance_count: 0,
            commit_count: 0,
            has_lost_entries: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Self::Action>) {
        for id in 0..REPLICA_COUNT {
            actions.extend([(id, Step::Restart), (id, Step::Wipe), (id, Step::Restore)]);
            for majority in [0b011, 0b101, 0b110, 0b111] {
                let steps = [
                    Step::Commit,
                    Step::Recover,
                    Step::CrashDuringCopy,
                    Step::AcceptLoss,
                ];
                actions.extend(steps.map(|create_step| (id, create_step(majority))));
            }
        }
    }

    fn next_state(&self, previous: &State, (id, step): Self::Action) -> Option<State> {
        let mut state = previous.clone();
        let replica = &mut state.replicas[id];
        match step {
            Step::Commit(set) => self.commit_entry(&mut state, id, set)?,
            Step::Restart => {
                (replica.incarnation, replica.phase) = (replica.incarnation + 1, Phase::Recovering)
            }
            // With the restored disk, that would be another loss of a majority, and an invisible one.
            Step::Wipe if has_restored_replica(previous, !0) && state.acceptance.is_some() => {
                return None;
            }
            Step::Wipe => *replica = Replica::new(replica.incarnation + 1, DiskState::Empty),
            Step::Restore => {
                (self.has_backups && state.acceptance.is_none()).then_some(())?;
                let first_entry = *replica.log.first()?;
                *replica = Replica {
                    ballot: first_entry.0,
                    log: vec![first_entry],
                    is_restored: true,
                    ..Replica::new(replica.incarnation + 1, DiskState::Intact)
                }
            }
            Step::Recover(set) => {
                (replica.min_term, replica.is_restored) = (find_min_term(previous, set), false);
                let plan = self.plan_recovery(previous, id, set)?.ok()?;
                replica.log = previous.replicas[plan.source_id as usize].log.clone();
                (replica.ballot, replica.phase, replica.disk_state) =
                    (plan.ballot, Phase::Running, DiskState::Intact);
            }
            Step::CrashDuringCopy(set) => {
                let plan = self.plan_recovery(previous, id, set)?.ok()?;
                let source = &previous.replicas[plan.source_id as usize].log;
                replica.log = source
                    .get(..=count_common_entries(&replica.log, source))?
                    .to_vec();
                replica.incarnation += 1;
            }
            Step::AcceptLoss(set) => {
                (self.plan_recovery(previous, id, set)?.is_err()
                    && state.acceptance_count < self.max_acceptance_count)
                    .then_some(())?;
                let reports = self.create_reports(previous, set);
                // The voters of an abandoned growth are stopped outside of Raft, by hearth-log.
                (reports.values())
                    .find(|report| report.membership.voter_sets[0].len() == REPLICA_COUNT)?;
                state.acceptance_count += 1;
                let unix_seconds = match self.variant {
                    Variant::WithoutClock => 0,
                    _ => CLOCK_ORIGIN_SECONDS + state.acceptance_count,
                };
                let acceptance =
                    (state.acceptance).insert(LossAcceptance::from_reports(&reports, unix_seconds));
                if self.variant == Variant::WithoutEpochs {
                    acceptance.term = 0;
                }
                state.replicas[id].min_term = acceptance.term;
                let count_held = |id: usize| {
                    count_common_entries(&previous.replicas[id].log, &previous.acknowledged)
                };
                state
                    .acknowledged
                    .truncate(list_ids(set).map(count_held).max()?);
            }
        }
        let restart_count: u64 = state
            .replicas
            .iter()
            .map(|replica| replica.incarnation)
            .sum();
        (restart_count <= self.max_restart_count).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, |_, state: &State| !state.has_lost_entries),
            Property::sometimes("an entry commits in a new epoch", |_, state: &State| {
                (state.acceptance.as_ref().zip(state.acknowledged.last()))
                    .is_some_and(|(acceptance, (ballot, _))| ballot.term > acceptance.term)
            }),
        ]
    }
}

fn check_variant(variant: Variant, group: Group) {
    let group = Group { variant, ..group };
    let checker = (group
        .checker()
        .threads(8)
        .finish_when(HasDiscoveries::AnyFailures))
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
    check_variant(Variant::Correct, Group::new(1, 4));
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
        ..Group::new(3, 2)
    };
    check_variant(Variant::Correct, group);
    check_variant(Variant::DeclarationWithoutEpoch, group);
}
