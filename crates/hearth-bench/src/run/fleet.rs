//! The driver's side of the builder hosts: their scripts, their state and the runs that they report.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use hearth_api::caches::{MAX_CACHE_COUNT, MAX_CACHES_PER_OPERATOR};
use hearth_core::{ActionId, Charter, SecretKey, hash_in_domain};
use hearth_devnet::DevnetOperator;
use hearth_io::wire::encode;
use hearth_io::{Borsh, HttpError};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use super::clock::convert_to_millis;
use crate::account::FleetTrace;
use crate::host::packages::EncodedPackages;
use crate::host::script::*;
use crate::link::Link;
use crate::network::create_operator;
use crate::roster::FleetRoster;
use crate::workload::Workload;

/// The driver receives about this many reports per second from a large number of hosts.
const MAX_REPORTS_PER_SECOND: u64 = 2_000;
const MIN_REPORT_INTERVAL_MS: u64 = 50;
const HOST_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) struct FleetDriver {
    /// Each machine's script with the index of its operator. Machine `i` runs on host `i % n`.
    pub(super) machines: Vec<(usize, MachineScript)>,
    /// Set once the machines' keys are delegated. Hosts get their scripts only then.
    pub(super) genesis: SetOnce<Charter>,
    setup_time_factor: f64,
    encoded_packages: Bytes,
    max_cache_bytes: u64,
    size_factor: f64,
    is_restored: bool,
    are_mirrors_limited: bool,
    /// Indexed by mirror, then by direction.
    mirror_links: Mutex<Vec<[Link; 2]>>,
    created_at: Instant,
    state: Mutex<FleetState>,
}

#[derive(Default)]
struct FleetState {
    /// Its list of offline machines is unused.
    common: DriverState,
    offline_names: HashSet<OfflineName>,
    /// Per host: the state version that it has applied.
    applied_versions: Vec<u64>,
    /// Per host: its latest [`HostReport::totals`].
    totals: Vec<HostTotals>,
    /// Per host: its latest [`HostReport::listed_cache_count`].
    listed_cache_counts: Vec<u32>,
    run_starts: HashMap<ActionId, Vec<Instant>>,
    run_count: u64,
    trace: FleetTrace,
}

/// A machine is offline while it or its operator is.
#[derive(PartialEq, Eq, Hash)]
pub(super) enum OfflineName {
    Machine(String),
    Operator(usize),
}

impl FleetState {
    fn is_offline(&self, (operator, script): &(usize, MachineScript)) -> bool {
        let names = [
            OfflineName::Operator(*operator),
            OfflineName::Machine(script.machine.name.clone()),
        ];
        names.iter().any(|name| self.offline_names.contains(name))
    }
}

impl FleetDriver {
    pub(super) fn new(
        workload: &Workload,
        host_count: usize,
        mirror_count: usize,
        setup_time_factor: f64,
        input_cache_gib: u32,
        key_seed: &SecretKey,
        is_restored: bool,
    ) -> Self {
        let machines = workload
            .fleet
            .list_machines()
            .zip(0..)
            .map(|((operator, machine), index)| {
                let script = MachineScript {
                    index,
                    machine: machine.clone(),
                    behaviour: workload.fleet.operators[operator].behaviour,
                    key_seed: hash_in_domain("machine", &(key_seed.public_key(), index)),
                };
                (operator, script)
            })
            .collect();
        let mut state = FleetState {
            applied_versions: vec![0; host_count],
            totals: vec![HostTotals::default(); host_count],
            listed_cache_counts: vec![0; host_count],
            ..FleetState::default()
        };
        state.common.version = 1;
        Self {
            machines,
            genesis: SetOnce::new(),
            setup_time_factor,
            encoded_packages: encode(&EncodedPackages::new(&create_package_table(workload))).into(),
            max_cache_bytes: workload.compute_cache_bytes(input_cache_gib),
            size_factor: workload.get_size_factor(),
            is_restored,
            are_mirrors_limited: workload.fleet.mirror_mbit_s.is_some(),
            mirror_links: Mutex::new(vec![
                [Link::new(workload.fleet.mirror_mbit_s); 2];
                mirror_count
            ]),
            created_at: Instant::now(),
            state: Mutex::new(state),
        }
    }

    /// Returns the roster's operators, in the fleet's order, with every machine's keys.
    pub(super) fn describe_operators(
        &self,
        workload: &Workload,
        roster: &FleetRoster,
    ) -> Result<Vec<DevnetOperator>> {
        let operator_machines = self.machines.chunk_by(|left, right| left.0 == right.0);
        workload
            .fleet
            .operators
            .iter()
            .zip(&roster.weights)
            .zip(operator_machines)
            .map(|((operator, weights), machines)| {
                let keys = machines.iter().flat_map(|(_, script)| script.list_keys());
                Ok(DevnetOperator {
                    weights: weights.clone(),
                    ..create_operator(&operator.name, &keys.collect::<Vec<_>>())?
                })
            })
            .collect()
    }

    /// Returns the routes that serve the hosts.
    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        Router::new()
            .route(&format!("{SCRIPT_PATH}/{{host_index}}"), get(get_script))
            .route(
                PACKAGES_PATH,
                get(async |State(fleet): State<Arc<Self>>| fleet.encoded_packages.clone()),
            )
            .route(REPORT_PATH, post(handle_report))
            .route(RESERVATIONS_PATH, post(handle_reservations))
            .layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES))
            .with_state(self.clone())
    }

    pub(super) fn update_state(&self, update: impl FnOnce(&mut DriverState)) {
        let common = &mut self.state.lock().common;
        update(common);
        common.version += 1;
    }

    pub(super) fn set_offline(&self, name: OfflineName, is_offline: bool) {
        let mut state = self.state.lock();
        if is_offline {
            state.offline_names.insert(name);
        } else {
            state.offline_names.remove(&name);
        }
        state.common.version += 1;
    }

    pub(super) fn clear_offline(&self) {
        self.state.lock().offline_names.clear();
        self.update_state(|_| {});
    }

    pub(super) fn count_online_machines(&self) -> usize {
        let state = self.state.lock();
        self.machines
            .iter()
            .filter(|machine| !state.is_offline(machine))
            .count()
    }

    pub(super) fn has_collusion_started(&self) -> bool {
        self.state.lock().common.has_collusion_started
    }

    /// Makes every host report once more, and waits until each has applied the current state.
    pub(super) async fn synchronize_hosts(&self) -> Result<()> {
        self.update_state(|_| {});
        let version = self.state.lock().common.version;
        let deadline = Instant::now() + HOST_TIMEOUT;
        let find_lagging_host = || {
            self.state
                .lock()
                .applied_versions
                .iter()
                .position(|&applied| applied < version)
        };
        while let Some(host_index) = find_lagging_host() {
            anyhow::ensure!(
                Instant::now() < deadline,
                "builder host {host_index} did not report within {HOST_TIMEOUT:?}"
            );
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        Ok(())
    }

    /// Waits until every online builder has a list with the caches that are online.
    pub(super) async fn wait_for_cache_lists(&self) -> Result<()> {
        let deadline = Instant::now() + HOST_TIMEOUT;
        loop {
            let (expected, listed_count) = {
                let state = self.state.lock();
                let count_caches = |machines: &[(usize, MachineScript)]| {
                    let caches = machines
                        .iter()
                        .filter(|each| each.1.machine.serves_cache && !state.is_offline(each));
                    caches.count().min(MAX_CACHES_PER_OPERATOR)
                };
                let operator_machines = self.machines.chunk_by(|left, right| left.0 == right.0);
                let expected = operator_machines
                    .map(count_caches)
                    .sum::<usize>()
                    .min(MAX_CACHE_COUNT);
                (
                    expected,
                    *state.listed_cache_counts.iter().min().unwrap_or(&0) as usize,
                )
            };
            if listed_count >= expected {
                return Ok(());
            }
            anyhow::ensure!(
                Instant::now() < deadline,
                "a builder lists {listed_count} of {expected} caches after {HOST_TIMEOUT:?}; the schedulers must reach the hosts' ports"
            );
            tokio::time::sleep(Duration::from_millis(MIN_REPORT_INTERVAL_MS)).await;
        }
    }

    pub(super) fn list_totals(&self) -> Vec<HostTotals> {
        self.state.lock().totals.clone()
    }

    pub(super) fn get_run_count(&self) -> u64 {
        self.state.lock().run_count
    }

    /// Returns the start time of each run since the end of setup, by action.
    pub(super) fn take_run_starts(&self) -> HashMap<ActionId, Vec<Instant>> {
        std::mem::take(&mut self.state.lock().run_starts)
    }

    pub(super) fn take_trace(&self) -> FleetTrace {
        std::mem::take(&mut self.state.lock().trace)
    }

    fn list_host_machines(
        &self,
        host_index: usize,
        host_count: usize,
    ) -> Result<impl Iterator<Item = &(usize, MachineScript)>, HttpError> {
        if host_index >= host_count {
            let message =
                format!("host index {host_index} is not below the host count {host_count}");
            return Err(HttpError::not_found(message));
        }
        Ok(self.machines.iter().skip(host_index).step_by(host_count))
    }
}

async fn get_script(
    State(fleet): State<Arc<FleetDriver>>,
    Path(host_index): Path<usize>,
) -> Result<Json<HostScript>, HttpError> {
    let genesis = fleet.genesis.wait().await.clone();
    let host_count = fleet.state.lock().applied_versions.len();
    let machines = fleet.list_host_machines(host_index, host_count)?;
    Ok(Json(HostScript {
        genesis,
        machines: machines.map(|(_, script)| script.clone()).collect(),
        setup_time_factor: fleet.setup_time_factor,
        max_cache_bytes: fleet.max_cache_bytes,
        size_factor: fleet.size_factor,
        is_restored: fleet.is_restored,
        are_mirrors_limited: fleet.are_mirrors_limited,
        report_interval_ms: (1000 * host_count as u64 / MAX_REPORTS_PER_SECOND)
            .max(MIN_REPORT_INTERVAL_MS),
    }))
}

async fn handle_reservations(
    State(fleet): State<Arc<FleetDriver>>,
    Borsh(reservations): Borsh<Vec<Reservation>>,
) -> Result<Borsh<Vec<f64>>, HttpError> {
    let mut mirror_links = fleet.mirror_links.lock();
    let now_ms = fleet.created_at.elapsed().as_secs_f64() * 1e3;
    let delays_ms = reservations.into_iter().map(|reservation| {
        let index = usize::from(reservation.mirror_index);
        let links = mirror_links
            .get_mut(index)
            .ok_or_else(|| HttpError::not_found(format!("no mirror has index {index}")))?;
        Ok(links[reservation.direction as usize].reserve_bytes(now_ms, reservation.byte_count))
    });
    delays_ms.collect::<Result<_, _>>().map(Borsh)
}

async fn handle_report(
    State(fleet): State<Arc<FleetDriver>>,
    Borsh(report): Borsh<HostReport>,
) -> Result<Borsh<DriverState>, HttpError> {
    let now = Instant::now();
    let host_index = report.host_index as usize;
    let mut state = fleet.state.lock();
    let mut offline_machines = Vec::new();
    for machine in fleet.list_host_machines(host_index, state.applied_versions.len())? {
        let is_offline = state.is_offline(machine);
        let index = machine.1.index;
        state
            .trace
            .set_online(convert_to_millis(now), index, !is_offline);
        offline_machines.extend(is_offline.then_some(index));
    }
    state.applied_versions[host_index] = report.state_version;
    state.totals[host_index] = report.totals;
    state.listed_cache_counts[host_index] = report.listed_cache_count;
    state.run_count += report.started_runs.len() as u64;
    let convert_age = |age_us| {
        now.checked_sub(Duration::from_micros(age_us))
            .unwrap_or(now)
    };
    for (action, age_us) in report.started_runs {
        state
            .run_starts
            .entry(action)
            .or_default()
            .push(convert_age(age_us));
    }
    for run in report.ended_runs {
        if (run.machine as usize) < fleet.machines.len() {
            let run = run.convert_times(|age_us| convert_to_millis(convert_age(age_us)));
            state.trace.runs.push(run);
        }
    }
    Ok(Borsh(DriverState {
        offline_machines,
        ..state.common.clone()
    }))
}
