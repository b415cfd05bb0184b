//! Model-checks the real recovery rule on an abstract Raft.
//!
//! Every step is a separate action, so votes, appends and probes interleave freely, and messages of
//! dead candidates and leaders still arrive. Each leader appends one entry. At most a minority of
//! disks is lost at a time. `cargo test --release -p hearth-consensus --test model -- --ignored`
//! explores the larger bounds.

use std::collections::{BTreeMap, BTreeSet};

use hearth_consensus::recovery_rule::{
    DiskState, Phase, Plan, Report, plan_from_all, plan_from_leader,
};
use hearth_consensus::{Ballot, Membership, Position};
use stateright::{Checker, HasDiscoveries, Model, Property};

const SAFETY: &str = "committed entries are never lost";
const RECOVERY_BY_LEADER: &str = "a lost disk recovers from a leader";
const RECOVERY_BY_ALL: &str = "a lost disk recovers from all replicas";

/// A set of replicas or of terms, one bit each. A log is the set of its entries' terms.
type Bits = u8;

/// The log of a founded group, and of its backups: one entry of term 0.
const FOUNDED_LOG: Bits = 1;

fn contains(bits: Bits, index: usize) -> bool {
    bits >> index & 1 == 1
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Replica {
    incarnation: u8,
    phase: Phase,
    disk_state: DiskState,
    term: u8,
    log: Bits,
}

impl Replica {
    /// Terms increase along a log, so the highest bit is the last entry.
    fn get_last(&self) -> Position {
        let term = self.log.checked_ilog2().unwrap_or(0).into();
        Position {
            ballot: Ballot {
                term,
                replica_id: 0,
            },
            index: self.log.count_ones().into(),
        }
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct Recovery {
    answers: BTreeMap<usize, Replica>,
    previous_incarnations: BTreeMap<u64, u64>,
    probed: Bits,
}

/// The campaign for the term that is its index plus one.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Campaign {
    candidate: Replica,
    votes: Bits,
    /// Replicas whose fence has changed since the campaign began.
    fenced: Bits,
    leader_log: Option<Bits>,
    acknowledgements: Bits,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    replicas: Vec<Replica>,
    recoveries: BTreeMap<usize, Recovery>,
    campaigns: Vec<Campaign>,
    lost_disks: Bits,
    /// The replicas that have saved the declaration.
    refusing: Bits,
    committed_terms: Bits,
    has_recovered_by_leader: bool,
    has_recovered_by_all: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Campaign,
    Vote {
        term: u8,
        id: usize,
    },
    Elect {
        term: u8,
    },
    Append {
        term: u8,
        id: usize,
    },
    /// `Some` loses the disk, which then looks as given.
    Restart {
        id: usize,
        loss: Option<DiskState>,
    },
    Probe {
        id: usize,
        peer_id: usize,
    },
    RepeatRound {
        id: usize,
    },
    Recover {
        id: usize,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    Correct,
    TrustOwnDisk,
    WithoutFences,
    /// [`ABSENT_ID`] is declared lost and counts as a lost disk, but keeps running.
    Declared,
    /// As `Declared`, but its peers keep accepting its requests.
    DeclaredWithoutRefusal,
    /// As `Declared`, but by the replicas themselves, so it does not count as a lost disk.
    Unaided,
}

const ABSENT_ID: usize = 0;

impl Variant {
    fn has_absent_replica(self) -> bool {
        matches!(
            self,
            Self::Declared | Self::DeclaredWithoutRefusal | Self::Unaided
        )
    }
}

struct Group {
    replica_count: usize,
    /// The candidate of each term.
    candidate_ids: &'static [usize],
    restarting_ids: &'static [usize],
    max_restart_count: u8,
    variant: Variant,
}

impl Group {
    fn is_majority(&self, bits: Bits) -> bool {
        bits.count_ones() as usize > self.replica_count / 2
    }

    fn create_report(&self, replica: &Replica) -> Report {
        Report {
            incarnation: replica.incarnation.into(),
            phase: replica.phase,
            disk_state: replica.disk_state,
            ballot: Ballot {
                term: replica.term.into(),
                replica_id: 0,
            },
            last: replica.get_last(),
            membership: Membership {
                voter_sets: vec![(0..self.replica_count as u64).collect()],
                members: BTreeMap::new(),
            },
        }
    }

    /// Whether the process that began the campaign for `term` is still in that term.
    fn is_active(&self, state: &State, term: u8) -> bool {
        let index = usize::from(term) - 1;
        let replica = state.replicas[self.candidate_ids[index]];
        replica.term == term && replica.incarnation == state.campaigns[index].candidate.incarnation
    }

    fn apply_raft_action(&self, state: &mut State, action: Action) -> Option<()> {
        // A declaration can end as soon as the absent replica's campaign has.
        if let Action::Vote { term, id } | Action::Append { term, id } = action
            && self.variant != Variant::DeclaredWithoutRefusal
            && contains(state.refusing, id)
            && self.candidate_ids[usize::from(term) - 1] == ABSENT_ID
            && self.is_active(state, term)
        {
            return None;
        }
        let accept_term = |replica: &mut Replica, term: u8| {
            (replica.phase != Phase::Recovering && replica.term <= term).then(|| {
                if replica.term < term {
                    replica.term = term;
                    replica.phase = Phase::Running;
                }
            })
        };
        match action {
            Action::Campaign => {
                let id = *self.candidate_ids.get(state.campaigns.len())?;
                accept_term(&mut state.replicas[id], state.campaigns.len() as u8 + 1)?;
                state.campaigns.push(Campaign {
                    candidate: state.replicas[id],
                    votes: 1 << id,
                    fenced: 0,
                    leader_log: None,
                    acknowledgements: 0,
                });
            }
            Action::Vote { term, id } => {
                let campaign = &mut state.campaigns[usize::from(term) - 1];
                (!contains(campaign.fenced, id)
                    && campaign.candidate.get_last() >= state.replicas[id].get_last())
                .then_some(())?;
                accept_term(&mut state.replicas[id], term)?;
                campaign.votes |= 1 << id;
            }
            Action::Elect { term } => {
                let index = usize::from(term) - 1;
                let is_active = self.is_active(state, term);
                let campaign = &mut state.campaigns[index];
                let id = self.candidate_ids[index];
                (is_active && campaign.leader_log.is_none() && self.is_majority(campaign.votes))
                    .then_some(())?;
                state.replicas[id].phase = Phase::Leading;
                state.replicas[id].log |= 1 << term;
                campaign.leader_log = Some(state.replicas[id].log);
                campaign.acknowledgements = 1 << id;
            }
            Action::Append { term, id } => {
                let is_active = self.is_active(state, term);
                let campaign = &mut state.campaigns[usize::from(term) - 1];
                accept_term(&mut state.replicas[id], term)?;
                state.replicas[id].log = campaign.leader_log?;
                campaign.acknowledgements |= 1 << id;
                if is_active && self.is_majority(campaign.acknowledgements) {
                    state.committed_terms |= 1 << term;
                }
            }
            _ => return self.apply_recovery_action(state, action),
        }
        Some(())
    }

    fn apply_recovery_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Restart { id, loss } => {
                let restart_count: u8 = state
                    .replicas
                    .iter()
                    .map(|replica| replica.incarnation)
                    .sum();
                let replica = &mut state.replicas[id];
                replica.incarnation += 1;
                replica.phase = Phase::Recovering;
                if let Some(disk_state) = loss {
                    let log = match disk_state {
                        DiskState::Intact => FOUNDED_LOG,
                        _ => 0,
                    };
                    replica.disk_state = disk_state;
                    replica.term = 0;
                    replica.log = log;
                    state.lost_disks |= 1 << id;
                    state.refusing &= !(1 << id);
                }
                (restart_count < self.max_restart_count && !self.is_majority(state.lost_disks))
                    .then_some(())?;
                state.recoveries.insert(id, Recovery::default());
                self.replace_fence(state, id);
            }
            Action::Probe { id, peer_id } => {
                let recovery = state.recoveries.get_mut(&id)?;
                (id != peer_id
                    && recovery
                        .answers
                        .insert(peer_id, state.replicas[peer_id])
                        .is_none())
                .then_some(())?;
                let is_first_probe = !contains(recovery.probed, peer_id);
                recovery.probed |= 1 << peer_id;
                if self.variant.has_absent_replica() {
                    state.refusing |= 1 << id | 1 << peer_id;
                }
                if is_first_probe {
                    self.replace_fence(state, peer_id);
                }
            }
            Action::RepeatRound { id } => {
                let recovery = state.recoveries.get_mut(&id)?;
                let answers = std::mem::take(&mut recovery.answers);
                (answers.len() + usize::from(self.variant.has_absent_replica())
                    >= self.replica_count - 1)
                    .then_some(())?;
                recovery.previous_incarnations = answers
                    .iter()
                    .map(|(id, replica)| (*id as u64, replica.incarnation.into()))
                    .collect();
            }
            Action::Recover { id } => self.recover(state, id)?,
            _ => return None,
        }
        Some(())
    }

    fn replace_fence(&self, state: &mut State, id: usize) {
        if self.variant != Variant::WithoutFences {
            state
                .campaigns
                .iter_mut()
                .for_each(|campaign| campaign.fenced |= 1 << id);
        }
    }

    fn recover(&self, state: &mut State, id: usize) -> Option<()> {
        let Recovery {
            mut answers,
            previous_incarnations,
            ..
        } = state.recoveries.remove(&id)?;
        answers.insert(id, state.replicas[id]);
        let reports = answers
            .iter()
            .map(|(id, replica)| (*id as u64, self.create_report(replica)))
            .collect();
        let own_id = id as u64;
        let plan = if self.variant == Variant::TrustOwnDisk {
            Plan {
                source_id: own_id,
                ballot: self.create_report(&answers[&id]).ballot,
                peer_ids: Vec::new(),
            }
        } else if let Some(plan) = plan_from_leader(own_id, &reports) {
            state.has_recovered_by_leader |=
                contains(state.lost_disks, id) && state.committed_terms != 0;
            plan
        } else {
            state.has_recovered_by_all |=
                contains(state.lost_disks, id) && state.committed_terms != 0;
            plan_from_all(
                own_id,
                &reports,
                &previous_incarnations,
                &BTreeSet::from_iter(
                    self.variant
                        .has_absent_replica()
                        .then_some(ABSENT_ID as u64),
                ),
            )
            .ok()?
        };
        let source = answers[&(plan.source_id as usize)];
        let replica = &mut state.replicas[id];
        if source.get_last() > replica.get_last() {
            replica.log = source.log;
        }
        replica.term = plan.ballot.term as u8;
        replica.phase = Phase::Running;
        replica.disk_state = DiskState::Intact;
        state.lost_disks &= !(1 << id);
        Some(())
    }
}

/// Every later leader has each committed entry, and so does some disk.
fn is_safe(_: &Group, state: &State) -> bool {
    (1..=state.campaigns.len())
        .filter(|term| contains(state.committed_terms, *term))
        .all(|term| {
            let mut later_logs = state.campaigns[term..]
                .iter()
                .filter_map(|campaign| campaign.leader_log);
            later_logs.all(|log| contains(log, term))
                && state
                    .replicas
                    .iter()
                    .any(|replica| contains(replica.log, term))
        })
}

impl Model for Group {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let replica = Replica {
            incarnation: 0,
            phase: Phase::Running,
            disk_state: DiskState::Intact,
            term: 0,
            log: FOUNDED_LOG,
        };
        vec![State {
            replicas: vec![replica; self.replica_count],
            recoveries: BTreeMap::new(),
            campaigns: Vec::new(),
            lost_disks: Bits::from(matches!(
                self.variant,
                Variant::Declared | Variant::DeclaredWithoutRefusal
            )) << ABSENT_ID,
            refusing: 0,
            committed_terms: 0,
            has_recovered_by_leader: false,
            has_recovered_by_all: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Campaign);
        for term in 1..=state.campaigns.len() as u8 {
            actions.push(Action::Elect { term });
            actions.extend(
                (0..self.replica_count)
                    .flat_map(|id| [Action::Vote { term, id }, Action::Append { term, id }]),
            );
        }
        for &id in self.restarting_ids {
            actions.extend(
                [None, Some(DiskState::Empty), Some(DiskState::Intact)]
                    .map(|loss| Action::Restart { id, loss }),
            );
        }
        for &id in state.recoveries.keys() {
            actions.extend((0..self.replica_count).map(|peer_id| Action::Probe { id, peer_id }));
            actions.extend([Action::RepeatRound { id }, Action::Recover { id }]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        self.apply_raft_action(&mut state, action)?;
        // Votes matter only until a campaign is decided, and forgetting them merges states.
        for term in 1..=state.campaigns.len() {
            if state.campaigns[term - 1].leader_log.is_some() {
                state.campaigns[term - 1].votes = 0;
                state.campaigns[term - 1].fenced = Bits::MAX;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFETY, is_safe),
            Property::sometimes(RECOVERY_BY_LEADER, |_, state: &State| {
                state.has_recovered_by_leader
            }),
            Property::sometimes(RECOVERY_BY_ALL, |_, state: &State| {
                state.has_recovered_by_all
            }),
        ]
    }
}

fn check_group(group: Group) {
    let is_correct = matches!(group.variant, Variant::Correct | Variant::Declared);
    let thread_count = std::thread::available_parallelism()
        .map_or(1, usize::from)
        .min(8);
    let checker = group
        .checker()
        .threads(thread_count)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{} distinct states", checker.unique_state_count());
    if is_correct {
        checker.assert_properties();
    } else {
        println!("{:?}", checker.assert_any_discovery(SAFETY).into_actions());
    }
}

const THREE_REPLICAS: Group = Group {
    replica_count: 3,
    candidate_ids: &[0, 1],
    restarting_ids: &[0, 1, 2],
    max_restart_count: 1,
    variant: Variant::Correct,
};
const FIVE_REPLICAS: Group = Group {
    replica_count: 5,
    restarting_ids: &[2],
    ..THREE_REPLICAS
};

#[test]
fn three_replicas_are_safe_with_one_restart() {
    check_group(THREE_REPLICAS);
}

#[test]
fn trusting_the_own_disk_is_unsafe() {
    check_group(Group {
        variant: Variant::TrustOwnDisk,
        ..THREE_REPLICAS
    });
}

#[test]
#[ignore = "needs a release build"]
fn three_replicas_are_safe_with_three_restarts() {
    check_group(Group {
        max_restart_count: 3,
        ..THREE_REPLICAS
    });
}

#[test]
#[ignore = "needs a release build"]
fn three_replicas_are_safe_with_three_terms() {
    check_group(Group {
        candidate_ids: &[0, 1, 0],
        max_restart_count: 2,
        ..THREE_REPLICAS
    });
}

#[test]
#[ignore = "needs a release build"]
fn five_replicas_are_safe_with_one_restart() {
    check_group(Group {
        restarting_ids: &[0, 1, 2],
        ..FIVE_REPLICAS
    });
}

#[test]
#[ignore = "needs a release build"]
fn five_replicas_are_unsafe_without_fences() {
    check_group(Group {
        variant: Variant::WithoutFences,
        ..FIVE_REPLICAS
    });
}

#[test]
#[ignore = "needs a release build"]
fn a_replica_that_is_declared_lost_can_safely_keep_running() {
    for candidate_ids in [&[ABSENT_ID, 1], &[1, ABSENT_ID]] {
        check_group(Group {
            candidate_ids,
            variant: Variant::Declared,
            ..FIVE_REPLICAS
        });
    }
}

#[test]
#[ignore = "needs a release build"]
fn a_declaration_is_unsafe_unless_the_peers_refuse_the_replica() {
    check_group(Group {
        variant: Variant::DeclaredWithoutRefusal,
        ..FIVE_REPLICAS
    });
}

#[test]
fn resuming_unaided_without_one_replica_is_unsafe() {
    check_group(Group {
        variant: Variant::Unaided,
        ..THREE_REPLICAS
    });
}

#[test]
fn resuming_unaided_with_four_of_five_replicas_is_unsafe() {
    let group = Group {
        max_restart_count: 2,
        variant: Variant::Unaided,
        ..FIVE_REPLICAS
    };
    let elect = |term, [first, second]: [usize; 2]| {
        [
            Action::Campaign,
            Action::Vote { term, id: first },
            Action::Vote { term, id: second },
            Action::Elect { term },
        ]
    };
    let mut actions = elect(1, [1, 2]).to_vec();
    for id in [1, 2] {
        let loss = Some(DiskState::Intact);
        actions.extend([Action::Append { term: 1, id }, Action::Restart { id, loss }]);
    }
    for last in [Action::RepeatRound { id: 1 }, Action::Recover { id: 1 }] {
        actions.extend([2, 3, 4].map(|peer_id| Action::Probe { id: 1, peer_id }));
        actions.push(last);
    }
    actions.extend(elect(2, [3, 4]));
    let apply = |state, action| group.next_state(&state, action).unwrap();
    let state = actions
        .into_iter()
        .fold(group.init_states().remove(0), apply);
    assert!(!is_safe(&group, &state));
}
