//! Model-checks the comparison of entries in a recovery. A sole founder adds a replica, is restored
//! to before that, and reuses its terms. Then one of the two recovers from the other.

use std::collections::BTreeMap;

use hearth_consensus::recovery_rule::{DiskState, Phase, Report, list_incarnations, plan_from_all};
use hearth_consensus::{Ballot, Membership, Position};
use stateright::{Checker, Model, Property};

const SAFETY: &str = "a recovered log equals its source's";
const MAX_ENTRY_COUNT: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Content {
    Command { is_after_restore: bool },
    Growth,
}

/// Each entry's term and content.
type Log = Vec<(u64, Content)>;

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct State {
    /// The founder's and the added replica's.
    logs: [Log; 2],
    is_restored: bool,
    has_mixed_log: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Append { term_increment: u64 },
    Grow,
    Restore { entry_count: usize },
    Recover { id: usize },
}

struct Group {
    compares_entries: bool,
}

fn has_grown(log: &[(u64, Content)]) -> bool {
    log.iter().any(|entry| entry.1 == Content::Growth)
}

fn create_report(log: &Log) -> Report {
    let ballot = Ballot {
        term: log.last().map_or(1, |entry| entry.0),
        replica_id: 0,
    };
    Report {
        incarnation: 0,
        phase: Phase::Recovering,
        disk_state: DiskState::Intact,
        ballot,
        last: Position {
            ballot,
            index: log.len() as u64,
        },
        membership: Membership {
            voter_sets: vec![(0..=u64::from(has_grown(log))).collect()],
            members: BTreeMap::new(),
        },
    }
}

impl Model for Group {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Step>) {
        steps.push(Step::Grow);
        steps.extend([0, 1].map(|term_increment| Step::Append { term_increment }));
        steps.extend((0..MAX_ENTRY_COUNT).map(|entry_count| Step::Restore { entry_count }));
        steps.extend([0, 1].map(|id| Step::Recover { id }));
    }

    fn next_state(&self, previous: &State, step: Step) -> Option<State> {
        let mut state = previous.clone();
        let reports = BTreeMap::from_iter((0..).zip(previous.logs.iter().map(create_report)));
        let term = reports[&0].ballot.term;
        let is_after_restore = state.is_restored;
        match step {
            Step::Append { term_increment } => {
                state.logs[0].push((term + term_increment, Content::Command { is_after_restore }))
            }
            Step::Grow => {
                (!has_grown(&state.logs[1])).then_some(())?;
                state.logs[0].push((term, Content::Growth));
            }
            Step::Restore { entry_count } => {
                state.logs[0].truncate(entry_count);
                (has_grown(&state.logs[1]) && !has_grown(&state.logs[0])).then_some(())?;
                state.is_restored = true;
            }
            Step::Recover { id } => {
                let own_id = id as u64;
                let incarnations = list_incarnations(&reports);
                let plan = plan_from_all(own_id, &reports, &incarnations, &[].into());
                let source_id = plan.ok()?.source_id;
                let pairs = previous.logs[id]
                    .iter()
                    .zip(&previous.logs[source_id as usize]);
                // A recovery keeps the entries at equal positions, and copies the others.
                let mut kept = pairs.take_while(|(own, source)| own.0 == source.0);
                let is_compared =
                    self.compares_entries && reports[&own_id].may_be_fork_of(&reports[&source_id]);
                state.has_mixed_log |= !is_compared && kept.any(|(own, source)| own != source);
            }
        }
        if has_grown(&state.logs[0]) {
            state.logs[1] = state.logs[0].clone();
        }
        (state.logs[0].len() <= MAX_ENTRY_COUNT).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(SAFETY, |_, state: &State| {
            !state.has_mixed_log
        })]
    }
}

#[test]
fn a_recovery_mixes_two_histories_unless_it_compares_entries() {
    let check_model = |compares_entries| Group { compares_entries }.checker().spawn_bfs().join();
    check_model(true).assert_properties();
    check_model(false).assert_any_discovery(SAFETY);
}
