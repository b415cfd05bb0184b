//! One checker per promise. Each sees only the recorded history, the final state and the ground
//! truth.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use hearth_core::{ActionId, BlobRef, Content, Entry, Level, OperatorId, Outcome};
use hearth_tlog::{Frontier, Hash};

use super::history::{Event, FinalState, Operation, ReplicaState};
use super::scheduled::list_unfinished_actions;
use super::truth::Truth;

/// The operators that the `default` policy needs on a network this small.
const THRESHOLD: usize = 3;

/// Everything that the checkers see.
pub(super) struct History<'a> {
    pub truth: &'a Truth,
    pub operations: &'a [Operation],
    pub state: &'a FinalState,
}

type Checker = fn(&History<'_>, &mut Vec<String>);

const CHECKERS: [(&str, Checker); 6] = [
    ("P1", check_policy),
    ("P2", check_durability),
    ("P3", check_monotonicity),
    ("P4", check_completion),
    ("P5", check_fetches),
    ("crash", check_exits),
];

/// Returns each checker's violations.
pub(super) fn check_promises(history: &History<'_>) -> BTreeMap<&'static str, Vec<String>> {
    let run_checker = |(promise, checker): (&'static str, Checker)| {
        let mut violations = Vec::new();
        checker(history, &mut violations);
        (promise, violations)
    };
    CHECKERS.map(run_checker).into()
}

/// Returns the outputs that `event` shows as accepted, and the checkpoint size that they are from.
fn list_acceptances(event: &Event) -> Vec<(ActionId, BlobRef, u64)> {
    match event {
        Event::Queried {
            action,
            accepted: Some(output),
            checkpoint_size,
            ..
        } => vec![(*action, *output, *checkpoint_size)],
        Event::Installed {
            packages,
            checkpoint_size,
            ..
        } => packages
            .iter()
            .map(|package| (package.action, package.output, *checkpoint_size))
            .collect(),
        _ => Vec::new(),
    }
}

/// Returns the operators that signed each outcome, attributed by the logged delegations.
fn collect_signers(entries: &[Entry]) -> HashMap<ActionId, HashMap<Outcome, BTreeSet<OperatorId>>> {
    let mut owners = HashMap::new();
    let mut signers = HashMap::<_, HashMap<_, BTreeSet<_>>>::new();
    for entry in entries {
        match entry {
            Entry::Delegation {
                delegation,
                key_index,
            } => drop(owners.insert(*key_index, delegation.body.operator)),
            Entry::Record(logged) => {
                let operators = signers
                    .entry(logged.record.action)
                    .or_default()
                    .entry(logged.record.outcome.clone())
                    .or_default();
                operators.extend(owners.get(&logged.key_index));
            }
            _ => {}
        }
    }
    signers
}

/// P1: whatever is installed or shown as accepted is the true output, hashes to its id, and has
/// enough distinct operators behind it.
fn check_policy(history: &History<'_>, violations: &mut Vec<String>) {
    let log = history.state.get_longest_log();
    let signers = collect_signers(log);
    let shown = history
        .operations
        .iter()
        .flat_map(|operation| list_acceptances(&operation.event));
    let mut bound = BTreeSet::new();
    for binding in log.iter().filter_map(Entry::to_binding) {
        let action = binding.action;
        for content in binding.outputs.values() {
            bound.extend(content.get_blob().map(|output| (action, output)));
            let is_expected = match content {
                Content::Blob(_) => binding.level == Level::Base,
                Content::Local(_) => history.truth.is_nondeterministic(&action),
                Content::Empty => false,
            };
            if !is_expected {
                violations.push(format!(
                    "action {action} was bound to {content:?} at level {:?}",
                    binding.level
                ));
            }
        }
    }
    for (action, output) in shown
        .map(|(action, output, _)| (action, output))
        .chain(bound.iter().copied())
        .collect::<BTreeSet<_>>()
    {
        if !history.truth.is_true_output(&action, output) {
            violations.push(format!(
                "action {action} was accepted with the false output {}",
                output.id
            ));
        }
        let operators = signers.get(&action).and_then(|outcomes| {
            outcomes.get(&Outcome::Success {
                outputs: output.into(),
            })
        });
        // An output that the final log neither binds nor has a record of is a loss, which P2 reports.
        if let Some(count) = operators
            .map(BTreeSet::len)
            .or(bound.contains(&(action, output)).then_some(0))
            .filter(|count| *count < THRESHOLD)
        {
            violations.push(format!(
                "action {action} was accepted with {count} distinct operators"
            ));
        }
    }
    for operation in history.operations {
        if let Event::Installed {
            client, packages, ..
        } = &operation.event
        {
            for package in packages.iter().filter(|package| {
                package.stored != Some(package.output)
                    || !history.truth.actions.contains_key(&package.action)
            }) {
                violations.push(format!(
                    "client {client} installed {:?} as output {}",
                    package.stored, package.output.id
                ));
            }
        }
    }
}

fn is_in_log(event: &Event, replica: &ReplicaState, roots: &[Hash]) -> bool {
    let get_entry = |index: &u64| replica.entries.get(*index as usize);
    match event {
        Event::RecordAcknowledged { index, record } => {
            matches!(get_entry(index), Some(Entry::Record(logged)) if logged.record == record.body && logged.signature == record.signature)
        }
        Event::ReleaseAcknowledged { index, release, .. } => {
            matches!(get_entry(index), Some(Entry::Release(logged)) if logged.body == *release)
        }
        Event::LeavesRead { start, hashes, .. } => replica
            .leaf_hashes
            .get(*start as usize..)
            .is_some_and(|rest| rest.starts_with(hashes)),
        Event::CheckpointRead { size, root, .. } => roots.get(*size as usize) == Some(root),
        _ => true,
    }
}

/// P2: every replica ends with each acknowledged entry, dissent included, at its index. Every leaf
/// and checkpoint that was ever served agrees with that log, and a majority holds each source.
fn check_durability(history: &History<'_>, violations: &mut Vec<String>) {
    let FinalState {
        replicas,
        replica_count,
        ..
    } = history.state;
    if replicas.len() < *replica_count {
        violations.push(format!(
            "only replicas {:?} of {replica_count} serve their log",
            replicas.keys()
        ));
    }
    for (index, replica) in replicas {
        let mut frontier = Frontier::default();
        let mut roots = vec![frontier.compute_root()];
        for hash in &replica.leaf_hashes {
            frontier.push(*hash);
            roots.push(frontier.compute_root());
        }
        let lost = history
            .operations
            .iter()
            .filter(|operation| !is_in_log(&operation.event, replica, &roots));
        violations.extend(lost.map(|operation| {
            format!(
                "the final log of replica {index} contradicts {:.200}",
                format!("{operation:?}")
            )
        }));
    }
    for operation in history.operations {
        match &operation.event {
            Event::ForkReported { client } => {
                violations.push(format!("client {client} saw two histories"))
            }
            Event::ReleaseAcknowledged { sources, .. } => {
                let count_holders = |source| {
                    replicas
                        .values()
                        .filter(|replica| replica.sources.contains(source))
                        .count()
                };
                let lost = sources
                    .iter()
                    .filter(|source| count_holders(source) <= replica_count / 2);
                violations.extend(lost.map(|source| {
                    format!(
                        "only {} replicas hold source {}",
                        count_holders(source),
                        source.id
                    )
                }));
            }
            _ => {}
        }
    }
}

/// P3: after an output was shown as accepted, no later query says otherwise, whether its caller
/// keeps no state, a checkpoint size or a client's directory. Every node catches up after healing.
fn check_monotonicity(history: &History<'_>, violations: &mut Vec<String>) {
    // For each action: the earliest end of an acceptance, and the smallest checkpoint of one.
    let mut first_shown = HashMap::new();
    let mut smallest_size = HashMap::new();
    // For each client: the size of its newest checkpoint.
    let mut client_sizes = HashMap::new();
    for operation in history.operations {
        for (action, _, size) in list_acceptances(&operation.event) {
            first_shown
                .entry(action)
                .and_modify(|end: &mut u64| *end = operation.end_us.min(*end))
                .or_insert(operation.end_us);
            smallest_size
                .entry(action)
                .and_modify(|smallest: &mut u64| *smallest = size.min(*smallest))
                .or_insert(size);
        }
    }
    for operation in history.operations {
        let is_regression = match &operation.event {
            Event::Queried {
                action,
                min_size,
                checkpoint_size,
                accepted,
                ..
            } => {
                let must_be_accepted = match min_size {
                    None => first_shown
                        .get(action)
                        .is_some_and(|end| *end < operation.start_us),
                    Some(min_size) => smallest_size
                        .get(action)
                        .is_some_and(|size| size <= min_size),
                };
                (must_be_accepted && accepted.is_none()) || Some(*checkpoint_size) < *min_size
            }
            // One client's operations do not overlap, so their order here is their order in time.
            Event::Installed {
                client,
                checkpoint_size,
                ..
            } => client_sizes.insert(client, checkpoint_size) > Some(checkpoint_size),
            Event::Refused { action, .. } => first_shown
                .get(action)
                .is_some_and(|end| *end <= operation.start_us),
            _ => false,
        };
        violations.extend(is_regression.then(|| format!("an answer went backward: {operation:?}")));
    }
    for (node, result) in &history.state.catch_ups {
        violations.extend(
            result
                .as_ref()
                .err()
                .map(|cause| format!("{node} did not catch up after healing: {cause}")),
        );
    }
}

/// P4: every scheduled action gets its builds, and the last release installs.
fn check_completion(history: &History<'_>, violations: &mut Vec<String>) {
    for action in list_unfinished_actions(history.truth, history.state.get_longest_log()) {
        let name = history
            .truth
            .actions
            .get(&action)
            .map_or("no release", |package| package.recipe.name.as_str());
        violations.push(format!("action {action} of {name} is unfinished"));
    }
    violations.extend(
        history
            .state
            .install_error
            .iter()
            .map(|cause| format!("the last release does not install: {cause}")),
    );
}

/// P5: no fetch returns other bytes than it asked for, and bad sources do not prevent one.
fn check_fetches(history: &History<'_>, violations: &mut Vec<String>) {
    for operation in history.operations {
        if let Event::Fetched { expected, received } = &operation.event
            && expected != received
        {
            violations.push(format!(
                "a fetch of {} returned {}",
                expected.id, received.id
            ));
        }
    }
    violations.extend(
        history
            .state
            .fetch_error
            .iter()
            .map(|cause| format!("a fetch was not retried elsewhere: {cause}")),
    );
}

/// No injected fault justifies a node's exit.
fn check_exits(history: &History<'_>, violations: &mut Vec<String>) {
    for operation in history.operations {
        if let Event::NodeExited { description } = &operation.event {
            violations.push(description.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use hearth_core::{Binding, OutputName, Seed};
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn a_binding_without_any_record_violates_p1() {
        let truth = Truth::generate(1, &mut SeedableRng::seed_from_u64(0)).unwrap();
        let package = truth.releases[0]
            .list_deterministic_packages()
            .next()
            .unwrap();
        let entry = Entry::Binding(Binding {
            action: package.action,
            level: Level::Base,
            outputs: [(
                OutputName::get_default().clone(),
                Content::Blob(package.output),
            )]
            .into(),
            seed: Seed([0; 32]),
            roster_sequence: 0,
            witnesses: Vec::new(),
        });
        let mut state = FinalState::default();
        state.replicas.entry(0).or_default().entries.push(entry);
        let history = History {
            truth: &truth,
            operations: &[],
            state: &state,
        };
        let expected = format!(
            "action {} was accepted with 0 distinct operators",
            package.action
        );
        assert_eq!(check_promises(&history)["P1"], [expected]);
    }
}
