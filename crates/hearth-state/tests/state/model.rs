//! Random histories. After each step, the incremental status of every release must equal one that
//! is recomputed from the actions, also in a follower that restarts after each entry.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::{ChannelName, Content, Level, OutputRef, Release, resolve_action};
use hearth_state::{ActionStatus, MemoryStore, PackageStatus, Progress, State};
use rand::prelude::*;

use crate::network::{Network, create_outputs, create_package};

pub(crate) const PACKAGE_COUNT: usize = 7;

pub(crate) fn recompute_statuses(
    state: &State<MemoryStore>,
    release: &Release,
) -> Vec<PackageStatus> {
    let graph = state.load_graph(release).unwrap().unwrap();
    let mut closures = HashMap::<OutputRef, (_, bool)>::new();
    let mut stalled_names = Vec::new();
    let mut statuses = Vec::new();
    for package in graph.get_packages() {
        let recipe = &package.recipe;
        let resolved = resolve_action(package.recipe_id, recipe, |input| {
            Some(closures.get(input)?.0)
        });
        let Some((id, spec)) = resolved else {
            let is_blocked = recipe.dependencies.keys().any(|input| {
                !closures.contains_key(input) && stalled_names.contains(&&input.package)
            });
            stalled_names.extend(is_blocked.then_some(&recipe.name));
            statuses.push(if is_blocked {
                PackageStatus::Blocked
            } else {
                PackageStatus::Waiting
            });
            continue;
        };
        let action = state.get_action(&id).unwrap();
        let has_local_input = recipe
            .list_runtime_dependencies()
            .any(|input| closures[input].1);
        for (output, content) in action.iter().flat_map(|action| &action.bound_outputs) {
            let closure = spec.create_closure(recipe, output, *content).compute_id();
            let output = OutputRef {
                package: recipe.name.clone(),
                output: output.clone(),
            };
            closures.insert(output, (closure, has_local_input || content.is_local()));
        }
        let is_bound = action
            .as_ref()
            .is_some_and(|action| action.unbound_outputs.is_empty());
        let has_local_output = action
            .iter()
            .flat_map(|action| action.bound_outputs.values())
            .any(Content::is_local);
        let has_failed = action.is_some_and(|action| action.status == ActionStatus::Failed);
        stalled_names.extend(has_failed.then_some(&recipe.name));
        statuses.push(match is_bound {
            true if has_local_input || has_local_output => PackageStatus::NeedsLocalBuild,
            true => PackageStatus::Installable,
            false if has_failed => PackageStatus::Failed,
            false => PackageStatus::Building,
        });
    }
    // The latest release is always built, and an earlier one only where its derivations are open.
    let is_latest = state.get_channels()[&release.channel].release.body == *release;
    for (status, id) in statuses.iter_mut().zip(graph.compute_derivation_ids()) {
        if matches!(status, PackageStatus::Waiting | PackageStatus::Building)
            && !is_latest
            && state.get_open_derivation(&id).is_none()
        {
            *status = PackageStatus::Abandoned;
        }
    }
    statuses
}

pub(crate) fn publish_change(
    network: &mut Network,
    versions: &mut [u32],
    channel: &ChannelName,
    random: &mut StdRng,
) {
    *versions.choose_mut(random).unwrap() = random.random_range(0..3);
    let packages = (0..random.random_range(PACKAGE_COUNT - 1..=PACKAGE_COUNT)).map(|index| {
        let version = versions[index];
        let dependencies = Vec::from_iter((0..index).filter_map(|other| {
            match (index * 3 + other + version as usize) % 5 {
                0 => Some(format!("+p{other}")),
                1 => Some(format!("p{other}:doc")),
                _ => None,
            }
        }));
        let dependencies = Vec::from_iter(dependencies.iter().map(String::as_str));
        let mut package = create_package(&format!("p{index}"), version, &dependencies);
        package.metadata.demand = random.random_range(0..2);
        Arc::new(package)
    });
    let packages = Vec::from_iter(packages);
    network
        .log
        .append_release(channel, &packages, random.random())
        .unwrap();
}

pub(crate) fn append_random_votes(
    network: &mut Network,
    actions: &[hearth_core::ActionId],
    random: &mut StdRng,
) {
    let is_unbound = |id: &&_| network.get_action(**id).status != ActionStatus::Bound;
    let Some(&id) = actions.iter().filter(is_unbound).choose(random) else {
        return;
    };
    let level = match network.get_action(id).status {
        ActionStatus::Building(level) => level,
        _ => Level::Base,
    };
    let variant = random.random_range(0..2);
    match random.random_range(0..8) {
        0 => network.append_votes(id, level, 0..4, |_| None),
        1 => network.append_votes(id, level, 0..4, |operator| Some((variant, operator))),
        2 | 3 => network.append_votes(id, level, 0..4, |operator| Some((operator, 0))),
        4 => network.declare_outputs(id, create_outputs(variant, 0)),
        _ => network.append_votes(id, level, 0..4, |_| Some((variant, 0))),
    }
}

#[test]
fn incremental_status_equals_recomputed_status_across_restarts() {
    let channels = ["stable", "staging"].map(|name| name.parse::<ChannelName>().unwrap());
    let mut observed_statuses = Vec::new();
    for seed in 0..12 {
        let mut network = Network::new(10);
        let mut random = StdRng::seed_from_u64(seed);
        let mut versions = [0; PACKAGE_COUNT];
        let mut actions = Vec::new();
        let mut store = MemoryStore::default();
        for step in 0..150 {
            if step % 12 == 0 {
                publish_change(
                    &mut network,
                    &mut versions,
                    channels.choose(&mut random).unwrap(),
                    &mut random,
                );
            }
            for id in network.log.state.list_open_derivations() {
                actions.extend(
                    network
                        .schedule_derivation(id)
                        .filter(|id| !actions.contains(id)),
                );
            }
            append_random_votes(&mut network, &actions, &mut random);
            for entry in network.log.entries.drain(..) {
                let mut follower = State::open(&network.log.genesis, store).unwrap();
                follower.apply_entry(&entry).unwrap();
                store = std::mem::take(follower.save());
            }
            let state = &network.log.state;
            let follower = State::open(&network.log.genesis, store.clone()).unwrap();
            assert_eq!(
                follower.list_open_derivations(),
                state.list_open_derivations()
            );
            assert!(follower.list_open_actions().eq(state.list_open_actions()));
            for channel in &channels {
                for logged in
                    (1..).map_while(|sequence| state.get_release(channel, Some(sequence)).unwrap())
                {
                    let statuses = recompute_statuses(state, &logged.release);
                    let expected = Progress::count_statuses(statuses.clone());
                    for state in [state, &follower] {
                        assert_eq!(
                            state.view_release(&logged).unwrap().progress,
                            expected,
                            "seed {seed}, step {step}"
                        );
                    }
                    observed_statuses.extend(statuses);
                }
            }
        }
    }
    let observed = Progress::count_statuses(observed_statuses);
    assert!(
        observed.blocked_count > 0 && observed.needs_local_build_count > 0,
        "{observed:?}"
    );
}
