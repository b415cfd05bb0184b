//! Which actions a log has scheduled. Replicas skip the items of a `Schedule` entry that no longer
//! apply, and leave no trace of that.

use std::collections::BTreeSet;

use hearth_core::{ActionId, Entry};
use hearth_state::{Event, MemoryStore, State};

use super::truth::Truth;

/// Returns the actions that must have been scheduled, and those that the product says it scheduled.
pub(super) fn list_scheduled_actions(truth: &Truth, entries: &[Entry]) -> BTreeSet<ActionId> {
    let mut actions = derive_scheduled_actions(truth, entries);
    if let Some(Entry::Genesis(genesis)) = entries.first() {
        let mut state = State::open(genesis, MemoryStore::default()).expect("the store is empty");
        for entry in entries {
            for event in state
                .apply_entry(entry)
                .expect("a replica has applied the entry")
            {
                if let Event::Scheduled(action) = event {
                    actions.insert(action);
                }
            }
        }
    }
    actions
}

/// Returns the scheduled actions that have no binding.
pub(super) fn list_unfinished_actions(truth: &Truth, entries: &[Entry]) -> BTreeSet<ActionId> {
    let mut unfinished = list_scheduled_actions(truth, entries);
    for binding in entries.iter().filter_map(Entry::to_binding) {
        unfinished.remove(&binding.action);
    }
    unfinished
}

/// Uses no product code. An action was scheduled if it has a record, or if a `Schedule` entry named
/// it while the latest release held it and its dependencies were bound.
fn derive_scheduled_actions(truth: &Truth, entries: &[Entry]) -> BTreeSet<ActionId> {
    let mut scheduled = BTreeSet::new();
    let mut bound = BTreeSet::new();
    let mut releases = truth.releases.iter();
    let mut latest_root = None;
    let mut latest_release = None;
    for entry in entries {
        match entry {
            Entry::Release(release) if latest_root != Some(release.body.root) => {
                latest_root = Some(release.body.root);
                latest_release = releases.next();
            }
            Entry::Record(logged) => drop(scheduled.insert(logged.record.action)),
            Entry::Binding(binding) => drop(bound.insert(binding.action)),
            Entry::Schedule { schedule, .. } => {
                let Some(release) = latest_release else {
                    continue;
                };
                let ready_packages = release.0.values().filter(|package| {
                    schedule
                        .body
                        .actions
                        .iter()
                        .any(|(_, action)| *action == package.action)
                        && package
                            .recipe
                            .dependencies
                            .keys()
                            .all(|input| bound.contains(&release.0[&input.package].action))
                });
                scheduled.extend(ready_packages.map(|package| package.action));
            }
            _ => {}
        }
    }
    scheduled
}
