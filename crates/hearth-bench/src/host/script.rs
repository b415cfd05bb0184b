//! What the driver and its builder hosts exchange. Hosts only dial out, so they can run anywhere.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, Charter, SecretKey};
use serde::{Deserialize, Serialize};

use crate::account::RunSample;
use crate::link::Direction;
use crate::workload::{Behaviour, EventKind, Machine, Package, Workload};

/// `GET <path>/<host index>`: a [`HostScript`] as JSON.
pub(crate) const SCRIPT_PATH: &str = "/script";
/// `GET`: [`super::packages::EncodedPackages`].
pub(crate) const PACKAGES_PATH: &str = "/packages";
/// `POST`: a [`HostReport`] to a [`DriverState`].
pub(crate) const REPORT_PATH: &str = "/report";
/// `POST`: a list of [`Reservation`]s to the delay of each, in milliseconds.
pub(crate) const RESERVATIONS_PATH: &str = "/reservations";
pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 30;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct HostScript {
    pub(crate) genesis: Charter,
    pub(crate) machines: Vec<MachineScript>,
    /// Multiplies durations before the `rebuild` phase.
    pub(crate) setup_time_factor: f64,
    /// The size limit of each machine's input cache.
    pub(crate) max_cache_bytes: u64,
    pub(crate) size_factor: f64,
    /// Whether the cache directory holds the machines' caches from a saved setup.
    pub(crate) is_restored: bool,
    pub(crate) are_mirrors_limited: bool,
    pub(crate) report_interval_ms: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct MachineScript {
    /// The machine's index in the fleet.
    pub(crate) index: u32,
    pub(crate) machine: Machine,
    pub(crate) behaviour: Behaviour,
    pub(crate) key_seed: [u8; 32],
}

impl MachineScript {
    /// Returns the key that the machine polls with, then its other keys.
    pub(crate) fn list_keys(&self) -> impl Iterator<Item = SecretKey> {
        let seed_key = SecretKey::from_seed(self.key_seed);
        (0..self.machine.key_count).map(move |index| seed_key.derive_key(&index.to_string()))
    }
}

/// The true properties of each package and background job, by name.
pub(crate) type PackageTable = BTreeMap<String, Package>;

/// Omits `deps` and `build_deps`, which the recipes state.
pub(crate) fn create_package_table(workload: &Workload) -> PackageTable {
    let jobs = workload
        .events
        .iter()
        .filter_map(|event| match &event.kind {
            EventKind::BackgroundJob {
                name,
                cpu_ms,
                output_bytes,
                ..
            } => Some(Package::new(name.clone(), *cpu_ms, *output_bytes)),
            _ => None,
        });
    let packages = workload.packages.iter().map(|package| Package {
        deps: Vec::new(),
        build_deps: Vec::new(),
        ..package.clone()
    });
    jobs.chain(packages)
        .map(|package| (package.name.clone(), package))
        .collect()
}

/// A request to transmit one chunk on a mirror's link.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Reservation {
    pub(crate) mirror_index: u16,
    pub(crate) direction: Direction,
    pub(crate) byte_count: u64,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostReport {
    pub(crate) host_index: u32,
    /// The version of the [`DriverState`] that the host has applied.
    pub(crate) state_version: u64,
    /// Runs that started since the last report, each with its age in microseconds. Ages need no
    /// common clock.
    pub(crate) started_runs: Vec<(ActionId, u64)>,
    /// Runs that ended since the last report, with ages for times.
    pub(crate) ended_runs: Vec<RunSample<u64>>,
    pub(crate) totals: HostTotals,
    /// The length of the shortest list of caches that an online builder of this host has.
    pub(crate) listed_cache_count: u32,
}

/// A host's part of the measurements with these names, since the end of setup.
#[derive(Debug, Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HostTotals {
    pub(crate) mirror_egress_bytes: u64,
    pub(crate) cache_egress_bytes: u64,
    pub(crate) cache_request_count: u64,
    pub(crate) fleet_work_us: u64,
    pub(crate) local_work_us: u64,
}

/// The effect of the events so far on one host.
#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DriverState {
    pub(crate) version: u64,
    pub(crate) is_setup_complete: bool,
    /// The host writes its machines' caches to disk before it applies this.
    pub(crate) is_setup_saved: bool,
    pub(crate) has_collusion_started: bool,
    pub(crate) offline_machines: Vec<u32>,
}
