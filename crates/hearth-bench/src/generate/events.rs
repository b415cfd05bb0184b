//! Submissions, churn, background jobs, node faults and installs.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};
use rand_distr::Exp1;

use super::graph::sample_costs;
use super::{GenerateOptions, NodeFault};
use crate::ground_truth::GroundTruth;
use crate::workload::{
    BASE_REVISION, ClientName, Event, EventKind, FaultKind, FaultRole, Fleet, Phase, Profile,
    Workload,
};

pub(super) const MAINTAINER: &str = "maintainer";
pub(super) const CHANGE_REVISION: &str = "core-change";
const FIX_REVISION: &str = "core-change-fix";
const MIN_BACKGROUND_INTERVAL_MS: f64 = 200.0;
/// Churn and background jobs last for this multiple of the lower bound.
const HORIZON_BOUND_RATIO: f64 = 6.0;
const MIN_HORIZON_MS: f64 = 60_000.0;
const FAULT_DURATION_MS: f64 = 15_000.0;
const INSTALL_INTERVAL_MS: f64 = 250.0;

pub(super) fn create_event(phase: Phase, at_ms: f64, kind: EventKind) -> Event {
    Event {
        phase,
        at_ms: at_ms.round(),
        kind,
    }
}

/// Returns the submissions. They fix the scored set and the bound, which the other events need.
pub(super) fn generate_submissions(changed: Vec<String>) -> Vec<Event> {
    let submit = |revision: &str, parent: Option<&str>, changed| EventKind::Submit {
        revision: revision.to_owned(),
        submitter: MAINTAINER.to_owned(),
        parent: parent.map(str::to_owned),
        changed,
        supersedes: None,
    };
    vec![
        create_event(Phase::Setup, 0.0, submit(BASE_REVISION, None, Vec::new())),
        create_event(Phase::Rebuild, 0.0, EventKind::CollusionStart),
        create_event(
            Phase::Rebuild,
            0.0,
            submit(CHANGE_REVISION, Some(BASE_REVISION), changed),
        ),
    ]
}

pub(super) fn compute_peak_ms(bound_ms: f64) -> f64 {
    (bound_ms / 3.0).max(2_000.0)
}

/// Returns the remaining events and the name of the final revision.
pub(super) fn generate_activity(
    options: &GenerateOptions,
    workload: &Workload,
    ground_truth: &GroundTruth,
    bound_ms: f64,
    rng: &mut impl Rng,
) -> (Vec<Event>, &'static str) {
    let horizon_ms = (HORIZON_BOUND_RATIO * bound_ms).max(MIN_HORIZON_MS);
    let peak_ms = compute_peak_ms(bound_ms);
    let mut events = generate_churn(&workload.fleet, horizon_ms, rng);
    add_cache_losses(options, &workload.fleet, peak_ms, &mut events);
    events.extend(generate_background_jobs(options, horizon_ms, rng));
    for (fault, index) in options.node_fault.iter().zip(0_u32..) {
        let at_ms = peak_ms + f64::from(index) * 2.0 * FAULT_DURATION_MS;
        events.push(create_event(Phase::Rebuild, at_ms, describe_fault(*fault)));
    }
    let mut final_revision = CHANGE_REVISION;
    if options.supersede {
        final_revision = FIX_REVISION;
        let scored: Vec<_> = ground_truth.list_scored().collect();
        let submit = EventKind::Submit {
            revision: FIX_REVISION.to_owned(),
            submitter: MAINTAINER.to_owned(),
            parent: Some(CHANGE_REVISION.to_owned()),
            changed: scored
                .sample(rng, 30)
                .map(|&package| workload.packages[package].name.clone())
                .collect(),
            supersedes: Some(CHANGE_REVISION.to_owned()),
        };
        let resubmit = EventKind::Resubmit {
            revision: FIX_REVISION.to_owned(),
            submitter: MAINTAINER.to_owned(),
        };
        events.push(create_event(Phase::Rebuild, peak_ms, submit));
        events.push(create_event(Phase::Rebuild, 1.5 * peak_ms, resubmit));
    }
    let profiles = generate_profiles(workload, ground_truth, rng);
    for client in 0..options.scale_count(100).clamp(4, 200) {
        let Some(profile) = profiles.get(client % profiles.len().max(1)) else {
            break;
        };
        let install = EventKind::Install {
            client: ClientName::Text(format!("client-{client}")),
            revision: final_revision.to_owned(),
            profile: profile.name.clone(),
            has_base_cached: rng.random(),
        };
        let at_ms = client as f64 * INSTALL_INTERVAL_MS;
        events.push(create_event(Phase::AfterRebuild, at_ms, install));
    }
    let definition = EventKind::DefineProfiles { profiles };
    events.push(create_event(Phase::Setup, 0.0, definition));
    (events, final_revision)
}

fn describe_fault(fault: NodeFault) -> EventKind {
    let (role, kind) = match fault {
        NodeFault::StorageCrash => (FaultRole::Storage, FaultKind::Crash),
        NodeFault::StoragePartition => (FaultRole::Storage, FaultKind::Partition),
        NodeFault::SchedulerCrash => (FaultRole::Scheduler, FaultKind::Crash),
        NodeFault::SchedulerPartition => (FaultRole::Scheduler, FaultKind::Partition),
    };
    EventKind::NodeFault {
        role,
        kind,
        duration_ms: FAULT_DURATION_MS,
    }
}

/// Alternates exponential online and offline periods, starting from the stationary distribution.
fn generate_churn(fleet: &Fleet, horizon_ms: f64, rng: &mut impl Rng) -> Vec<Event> {
    let mut events = Vec::new();
    for (_, machine) in fleet.list_machines() {
        let Some(churn) = machine.churn else { continue };
        let mean_offline_ms = churn.mean_online_ms * (1.0 / churn.availability - 1.0);
        let mut at_ms = 0.0;
        if rng.random_bool(churn.availability) {
            at_ms += churn.mean_online_ms * rng.sample::<f64, _>(Exp1);
        }
        while at_ms < horizon_ms {
            let offline = EventKind::MachineOffline {
                machine: machine.name.clone(),
            };
            events.push(create_event(Phase::Rebuild, at_ms, offline));
            at_ms += mean_offline_ms * rng.sample::<f64, _>(Exp1);
            let online = EventKind::MachineOnline {
                machine: machine.name.clone(),
            };
            events.push(create_event(Phase::Rebuild, at_ms, online));
            at_ms += churn.mean_online_ms * rng.sample::<f64, _>(Exp1);
        }
    }
    events
}

/// Replaces the churn of each lost cache from `at_ms` on. The losses are evenly spaced in the fleet.
fn add_cache_losses(options: &GenerateOptions, fleet: &Fleet, at_ms: f64, events: &mut Vec<Event>) {
    let count_losses = |count: usize| (count as f64 * options.lost_cache_share).round();
    let caches = fleet
        .list_machines()
        .filter(|(_, machine)| machine.serves_cache);
    for (index, (_, cache)) in caches.enumerate() {
        if count_losses(index + 1) > count_losses(index) {
            events.retain(|event| match &event.kind {
                EventKind::MachineOffline { machine } | EventKind::MachineOnline { machine } => {
                    *machine != cache.name || event.at_ms < at_ms.round()
                }
                _ => true,
            });
            let machine = cache.name.clone();
            events.push(create_event(
                Phase::Rebuild,
                at_ms,
                EventKind::MachineOffline { machine },
            ));
        }
    }
}

fn generate_background_jobs(
    options: &GenerateOptions,
    horizon_ms: f64,
    rng: &mut impl Rng,
) -> Vec<Event> {
    let dimensions = options.shape.get_dimensions();
    let mean_interval_ms = options
        .background_interval_ms
        .unwrap_or(match options.shape {
            super::Shape::Noop => MIN_BACKGROUND_INTERVAL_MS,
            super::Shape::Chain => f64::INFINITY,
            _ => (dimensions.background_interval_ms * options.time_factor)
                .max(MIN_BACKGROUND_INTERVAL_MS),
        });
    let mut events = Vec::new();
    let mut at_ms = mean_interval_ms * rng.sample::<f64, _>(Exp1);
    while at_ms < horizon_ms {
        let (cpu_ms, output_bytes) = sample_costs(options, rng);
        let job = EventKind::BackgroundJob {
            name: format!("background-{}", events.len()),
            submitter: format!(
                "developer-{}",
                events.len() % dimensions.background_channel_count
            ),
            // A small job takes at most a minute before the time factor.
            cpu_ms: cpu_ms.min((60_000.0 * options.time_factor).round()),
            output_bytes,
        };
        events.push(create_event(Phase::Rebuild, at_ms, job));
        at_ms += mean_interval_ms * rng.sample::<f64, _>(Exp1);
    }
    events
}

fn generate_profiles(
    workload: &Workload,
    ground_truth: &GroundTruth,
    rng: &mut impl Rng,
) -> Vec<Profile> {
    // Clients install for the host's platform.
    let is_for_host = |package: &usize| workload.packages[*package].platform.is_none();
    let scored: Vec<_> = ground_truth.list_scored().filter(is_for_host).collect();
    let blocked: Vec<_> = (0..workload.packages.len())
        .filter(is_for_host)
        .filter(|&package| ground_truth.is_blocked[package])
        .collect();
    let definitions = [
        ("single", &scored, 1, Profile::INSTALLED),
        ("server", &scored, 4, Profile::INSTALLED),
        ("workstation", &scored, 20, Profile::INSTALLED),
        ("disputed", &blocked, 1, Profile::REFUSED),
    ];
    definitions
        .into_iter()
        .filter(|(_, candidates, ..)| !candidates.is_empty())
        .map(|(name, candidates, root_count, expected_result)| Profile {
            name: name.to_owned(),
            roots: candidates
                .sample(rng, root_count)
                .map(|&package| workload.packages[package].name.clone())
                .collect(),
            expected_result: Some(expected_result.to_owned()),
        })
        .collect()
}
