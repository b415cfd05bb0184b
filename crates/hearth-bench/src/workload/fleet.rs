//! `fleet.json`: operators, their machines, and download sources.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, ensure};
use hearth_core::Platform;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Fleet {
    /// An operator's index here is its id in the roster.
    pub operators: Vec<Operator>,
    #[serde(default)]
    pub sources: Vec<Source>,
    /// Each mirror's link, in each direction. `None` is unlimited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror_mbit_s: Option<f64>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Operator {
    pub name: String,
    pub behaviour: Behaviour,
    pub machines: Vec<Machine>,
}

/// An operator's script. [`crate::behaviour`] carries it out.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Behaviour {
    Honest,
    /// Returns the group's shared forged output for a share of the actions, selected by action id.
    Collude {
        forge_probability: f64,
        /// Whether forging starts before the `collusion_start` event.
        #[serde(default)]
        initially_on: bool,
        /// Whether forged records are also submitted without a lease.
        #[serde(default)]
        publish_unassigned: bool,
        #[serde(default)]
        forge_all_nondeterministic: bool,
    },
    /// Takes a run, keeps sending heartbeats and never finishes.
    Stall {
        probability: f64,
    },
    /// Publishes the right record and never uploads the bytes.
    WithholdOutput {
        probability: f64,
    },
    /// Signs two outputs for one action.
    Equivocate {
        probability: f64,
    },
    /// Signs a failure for a build that succeeds.
    ReportFailure {
        probability: f64,
    },
    /// Claims `slot_multiplier` times its slots and finishes none of the runs.
    Hoard {
        slot_multiplier: u32,
    },
    /// Builds honestly, and also sends useless signed records and uploads.
    Flood {
        requests_per_second: f64,
    },
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    pub name: String,
    /// `None` is the host's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub platform: Option<Platform>,
    pub slots: u32,
    /// A run takes `cpu_ms / speed`.
    pub speed: f64,
    pub key_count: u32,
    /// Only feeds the capacity: `machine_offline` and `machine_online` events carry it out.
    pub churn: Option<Churn>,
    /// `None` is unlimited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub download_mbit_s: Option<f64>,
    /// `None` is unlimited.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload_mbit_s: Option<f64>,
    /// Whether the machine runs a cache for the fleet.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub serves_cache: bool,
    /// Applies to every request to that cache after the setup phase.
    #[serde(default, skip_serializing_if = "SourceBehaviour::is_honest")]
    pub cache_behaviour: SourceBehaviour,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Churn {
    pub availability: f64,
    pub mean_online_ms: f64,
}

/// A mirror, cache or peer that clients download from.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub name: String,
    pub role: String,
    /// The share of blobs that the source has.
    pub held_fraction: f64,
    pub latency_ms: f64,
    pub behaviour: SourceBehaviour,
    /// The share of blobs to which `behaviour` applies.
    pub fault_probability: f64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceBehaviour {
    #[default]
    Honest,
    Corrupt,
    CorruptLastByte,
    /// Serves the valid bytes of another blob.
    Stale,
    Oversize,
    Missing,
    Stall,
    StallMidstream,
    /// Serves 1 kB/s.
    Slow,
    /// Answers 202 forever.
    Pending,
}

impl SourceBehaviour {
    pub fn is_honest(&self) -> bool {
        *self == Self::Honest
    }
}

impl Source {
    /// Returns a complete source without latency that applies `behaviour` to every blob.
    pub fn new(name: String, behaviour: SourceBehaviour) -> Self {
        Self {
            name,
            role: "mirror".to_owned(),
            held_fraction: 1.0,
            latency_ms: 0.0,
            behaviour,
            fault_probability: 1.0,
        }
    }
}

impl Machine {
    pub fn get_platform(&self) -> Platform {
        self.platform.clone().unwrap_or_else(Platform::get_host)
    }

    /// Returns slots x speed x availability.
    fn compute_capacity(&self) -> f64 {
        let availability = self.churn.map_or(1.0, |churn| churn.availability);
        f64::from(self.slots) * self.speed * availability
    }
}

impl Operator {
    /// Sums the capacities of the operator's machines on `platform`.
    pub fn compute_capacity(&self, platform: &Platform) -> f64 {
        self.machines
            .iter()
            .filter(|machine| machine.get_platform() == *platform)
            .map(Machine::compute_capacity)
            .sum()
    }
}

impl Fleet {
    pub fn list_platforms(&self) -> BTreeSet<Platform> {
        self.list_machines()
            .map(|(_, machine)| machine.get_platform())
            .collect()
    }

    /// Lists every machine with the index of its operator. The position is the machine's index.
    pub fn list_machines(&self) -> impl Iterator<Item = (usize, &Machine)> {
        self.operators
            .iter()
            .enumerate()
            .flat_map(|(index, operator)| {
                operator
                    .machines
                    .iter()
                    .map(move |machine| (index, machine))
            })
    }

    pub(super) fn validate(&self) -> Result<()> {
        ensure!(!self.operators.is_empty(), "the fleet has no operators");
        let is_valid_rate = |mbit_s: Option<f64>| mbit_s.is_none_or(|rate| rate > 0.0);
        ensure!(
            is_valid_rate(self.mirror_mbit_s),
            "mirror_mbit_s must be positive"
        );
        let mut operator_names = HashSet::new();
        for Operator { name, machines, .. } in &self.operators {
            ensure!(
                operator_names.insert(name),
                "operator {name:?} is defined twice"
            );
            ensure!(!machines.is_empty(), "operator {name:?} has no machines");
        }
        let mut machine_names = HashSet::new();
        for (_, machine) in self.list_machines() {
            let name = &machine.name;
            ensure!(
                machine_names.insert(name),
                "machine {name:?} is defined twice"
            );
            ensure!(
                machine.slots > 0 && machine.speed > 0.0 && machine.key_count > 0,
                "machine {name:?} needs positive slots, speed and key_count"
            );
            ensure!(
                is_valid_rate(machine.download_mbit_s) && is_valid_rate(machine.upload_mbit_s),
                "download_mbit_s and upload_mbit_s of machine {name:?} must be positive"
            );
        }
        Ok(())
    }
}
