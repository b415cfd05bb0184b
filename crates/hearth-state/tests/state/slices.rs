//! Releases that take many leaves, with other entries between their slices.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;

use hearth_core::{ChannelName, Entry, Package, Platform, SLICED_RELEASE_RULES_VERSION};
use hearth_state::{
    Event, MemoryStore, PackageStatus, Progress, ReleaseScan, ReleaseStage, ReleaseView, State,
};
use rand::prelude::*;

use crate::model::{append_random_votes, recompute_statuses};
use crate::network::{Network, create_package};

const PACKAGE_COUNT: usize = 800;

/// Each package depends on `p0`, which has `core_version`. Descriptions make the planning slow.
fn create_packages(core_version: u32, package_count: usize) -> Vec<Arc<Package>> {
    let create_member = |index: usize| {
        let dependencies = [index / 2, index / 7].map(|other| format!("p{other}"));
        let dependencies = dependencies.each_ref().map(String::as_str);
        let mut package = match index {
            0 => create_package("p0", core_version, &[]),
            _ => create_package(&format!("p{index}"), 1, &dependencies),
        };
        package.metadata.description = "x".repeat(4_000);
        Arc::new(package)
    };
    (0..package_count).map(create_member).collect()
}

fn create_network() -> Network {
    let mut network = Network::new(10);
    network
        .log
        .append(Entry::Rules(SLICED_RELEASE_RULES_VERSION))
        .unwrap();
    network
}

fn start_release(network: &mut Network, packages: &[Arc<Package>]) {
    network
        .log
        .start_release(&network.channel, packages, true)
        .unwrap();
}

/// Returns the number of derivations that each remaining slice opens.
fn finish_releases(network: &mut Network) -> Vec<usize> {
    let mut opened_counts = Vec::new();
    while network.log.state.list_pending_channels().count() > 0 {
        let events = network
            .log
            .append(Entry::ReleaseSlice(network.channel.clone()))
            .unwrap();
        opened_counts.push(
            events
                .iter()
                .filter(|event| matches!(event, Event::DerivationOpened(_)))
                .count(),
        );
    }
    opened_counts
}

/// A difference from these counts forks every log with a large release.
#[test]
fn the_rules_fix_the_derivations_of_each_slice() {
    let mut network = create_network();
    start_release(&mut network, &create_packages(1, PACKAGE_COUNT));
    assert_eq!(finish_releases(&mut network), [0, 313, 487, 0]);
    start_release(&mut network, &create_packages(2, PACKAGE_COUNT));
    assert_eq!(finish_releases(&mut network), [556, 556, 470, 0, 0]);
}

#[test]
fn earlier_rules_apply_a_release_in_one_leaf() {
    let mut network = Network::new(10);
    network
        .log
        .append(Entry::Rules(SLICED_RELEASE_RULES_VERSION - 1))
        .unwrap();
    start_release(&mut network, &create_packages(1, PACKAGE_COUNT));
    assert_eq!(
        network.log.state.list_open_derivations().len(),
        PACKAGE_COUNT
    );
    assert_eq!(finish_releases(&mut network), []);
}

#[test]
fn a_pending_release_is_unfinished_and_changes_no_member_and_no_other_channel() {
    let mut network = create_network();
    let mut packages = create_packages(1, PACKAGE_COUNT);
    packages.push(Arc::new(create_package("unrelated", 1, &[])));
    network
        .log
        .append_release(&network.channel, &packages, true)
        .unwrap();
    network.build_package("unrelated", 1);
    let old_id = network.find_id("p0");
    packages[0] = create_packages(2, 1).remove(0);
    start_release(&mut network, &packages);
    let other: ChannelName = "other".parse().unwrap();
    network
        .log
        .start_release(&other, &packages[..3], true)
        .unwrap();
    assert!(!network.log.state.get_channels()[&other].has_pending_release());
    while network.log.state.list_pending_channels().count() > 0 {
        let state = &network.log.state;
        assert_eq!(
            network.get_progress(2),
            Progress::count_statuses([PackageStatus::Waiting; PACKAGE_COUNT + 1])
        );
        assert_eq!(network.find_id("p0"), old_id);
        let logged = state.get_release(&network.channel, None).unwrap().unwrap();
        for (name, expected) in [
            ("p799", PackageStatus::Waiting),
            ("unrelated", PackageStatus::Installable),
        ] {
            let graph = state.load_build_graph(
                &logged.release,
                &name.parse().unwrap(),
                &Platform::get_host(),
            );
            let rows = state
                .list_derivations(&logged, &graph.unwrap().unwrap())
                .unwrap();
            assert_eq!(rows.last().unwrap().1.status, expected);
        }
        assert!(
            state
                .has_undecided_release(&network.channel, Default::default())
                .unwrap()
        );
        network
            .log
            .append(Entry::ReleaseSlice(network.channel.clone()))
            .unwrap();
    }
    assert_ne!(network.find_id("p0"), old_id);
    assert_eq!(network.get_progress(2).installable_count, 1);
}

#[test]
fn a_large_invalid_release_opens_nothing_and_its_successor_is_applied() {
    let mut network = create_network();
    let create_link = |index| {
        create_package(
            &format!("c{index}"),
            1,
            &[&format!("c{}", (index + 1) % 3_000)],
        )
    };
    start_release(
        &mut network,
        &Vec::from_iter((0..3_000).map(create_link).map(Arc::new)),
    );
    start_release(&mut network, &create_packages(1, 5));
    assert_eq!(finish_releases(&mut network).iter().sum::<usize>(), 5);
    let logged = network
        .log
        .state
        .get_release(&network.channel, Some(1))
        .unwrap()
        .unwrap();
    assert!(logged.error.unwrap().contains("through 3000 packages"));
}

fn check_views(state: &State<MemoryStore>, channel: &ChannelName) {
    for logged in (1..).map_while(|sequence| state.get_release(channel, Some(sequence)).unwrap()) {
        let progress = state.view_release(&logged).unwrap().progress;
        if logged.is_applied {
            assert_eq!(
                progress,
                Progress::count_statuses(recompute_statuses(state, &logged.release))
            );
        } else {
            assert_eq!(progress.waiting_count, logged.package_count);
        }
    }
}

#[test]
fn a_follower_that_restarts_after_each_entry_sees_the_same_events() {
    let channels = ["stable", "staging"].map(|name| name.parse::<ChannelName>().unwrap());
    let mut network = create_network();
    let mut random = StdRng::seed_from_u64(0);
    let genesis = network.log.genesis.clone();
    network.log.appends_derivation_slices = false;
    let mut reference = State::open(&genesis, MemoryStore::default()).unwrap();
    let mut store = MemoryStore::default();
    // The channel, the core's version, the number of packages and whether it supersedes.
    let mut releases = vec![
        (0, 1, PACKAGE_COUNT, true),
        (0, 2, PACKAGE_COUNT, true),
        (1, 1, PACKAGE_COUNT, true),
        (0, 1, PACKAGE_COUNT + 300, false),
        (1, 2, 10, true),
        (0, 2, 10, true),
    ]
    .into_iter();
    let mut actions = Vec::new();
    let mut stages = Vec::new();
    for step in 0.. {
        let state = &network.log.state;
        let pending = state.list_pending_channels().choose(&mut random);
        let pending = pending.map(|(name, stage)| (name.clone(), stage));
        if step % 4 == 0
            && let Some((index, version, count, supersedes)) = releases.next()
        {
            let packages = create_packages(version, count);
            network
                .log
                .start_release(&channels[index], &packages, supersedes)
                .unwrap();
        } else if let Some((name, stage)) = pending {
            stages.push(stage);
            network.log.append(Entry::ReleaseSlice(name)).unwrap();
        } else if releases.len() == 0 && !state.has_deferred_updates() {
            break;
        }
        let state = &network.log.state;
        let has_action = |id: &_| state.get_open_derivation(id).unwrap().action.is_some();
        let id = state
            .list_open_derivations()
            .into_iter()
            .filter(has_action)
            .choose(&mut random);
        actions.extend(id.and_then(|id| network.schedule_derivation(id)));
        append_random_votes(&mut network, &actions, &mut random);
        if step % 3 == 0 && network.log.state.has_deferred_updates() {
            network.log.append(Entry::DerivationSlice).unwrap();
        }
        for entry in network.log.entries.drain(..) {
            let mut follower = State::open(&genesis, store).unwrap();
            assert_eq!(
                follower.apply_entry(&entry).unwrap(),
                reference.apply_entry(&entry).unwrap(),
                "step {step}"
            );
            store = std::mem::take(follower.save());
        }
        if step % 5 == 0 && !reference.has_deferred_updates() {
            channels
                .iter()
                .for_each(|channel| check_views(&reference, channel));
        }
    }
    channels
        .iter()
        .for_each(|channel| check_views(&reference, channel));
    let open_ids = BTreeSet::from_iter(reference.list_open_derivations());
    assert!(open_ids.len() <= 10, "{}", open_ids.len());
    let writing = ReleaseStage::Writing {
        step_count: 0,
        removed_chunk_count: 0,
    };
    for expected in [
        ReleaseStage::Planning { slice_count: 0 },
        writing,
        ReleaseStage::Closing,
    ] {
        assert!(
            stages
                .iter()
                .any(|stage| discriminant(stage) == discriminant(&expected)),
            "{stages:?}"
        );
    }
}

#[test]
fn an_equal_output_finishes_its_dependents_in_slices_across_restarts_and_releases() {
    let mut network = create_network();
    let channel = network.channel.clone();
    network
        .log
        .append_release(&channel, &create_packages(1, PACKAGE_COUNT), true)
        .unwrap();
    for index in 0..PACKAGE_COUNT {
        network.build_package(&format!("p{index}"), 1);
    }
    let packages = create_packages(2, PACKAGE_COUNT);
    network
        .log
        .append_release(&channel, &packages, true)
        .unwrap();
    network.log.appends_derivation_slices = false;
    network.build_package("p0", 1);
    let other: ChannelName = "other".parse().unwrap();
    network.log.append_release(&other, &packages, true).unwrap();
    let mut installable_counts = Vec::new();
    while network.log.state.has_deferred_updates() {
        let progress = network.get_progress(2);
        assert!(!progress.is_settled() || progress.installable_count as usize == PACKAGE_COUNT);
        installable_counts.push(progress.installable_count);
        let store = network.log.state.save().clone();
        network.log.state = State::open(&network.log.genesis, store).unwrap();
        network.log.append(Entry::DerivationSlice).unwrap();
    }
    // A difference from these counts forks every log with a large change.
    assert_eq!(installable_counts, [332, 767]);
    assert!(network.log.state.list_open_derivations().is_empty());
    check_views(&network.log.state, &channel);
    check_views(&network.log.state, &other);
}

#[test]
fn the_view_of_a_superseded_release_releases_the_lock_between_batches() {
    let mut network = create_network();
    for version in [1, 2] {
        let packages = create_packages(version, PACKAGE_COUNT);
        network
            .log
            .append_release(&network.channel, &packages, true)
            .unwrap();
    }
    let logged = network.log.state.get_release(&network.channel, Some(1));
    let state = RefCell::new(network.log.state);
    let lock_count = Cell::new(0);
    let lock_state = || {
        lock_count.update(|count| count + 1);
        state.borrow_mut()
    };
    let view = ReleaseView::read(lock_state, &logged.unwrap().unwrap()).unwrap();
    assert_eq!(view.progress.abandoned_count as usize, PACKAGE_COUNT);
    assert!(lock_count.get() > PACKAGE_COUNT / 200);
}

#[test]
fn a_scan_lists_the_derivations_of_an_earlier_release_in_slices() {
    let mut network = create_network();
    for version in [1, 2] {
        let packages = create_packages(version, PACKAGE_COUNT);
        network
            .log
            .append_release(&network.channel, &packages, true)
            .unwrap();
    }
    let state = &network.log.state;
    let release = state
        .get_release(&network.channel, Some(1))
        .unwrap()
        .unwrap()
        .release;
    let mut scan = ReleaseScan::new(&state.get_channels()[&network.channel], &release);
    let mut slices = Vec::new();
    while !scan.is_finished() {
        slices.push(scan.read_slice(state).unwrap());
    }
    assert!(slices.len() > 1);
    let graph = state.load_graph(&release).unwrap().unwrap();
    assert_eq!(slices.concat(), graph.compute_derivation_ids());
}
