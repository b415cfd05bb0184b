//! `events.jsonl`: what happens to the network, and when.

use serde::{Deserialize, Serialize};

/// The revision that the `setup` phase builds. It has no parent.
pub(crate) const BASE_REVISION: &str = "base";

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub phase: Phase,
    /// Time since the start of `phase`.
    pub at_ms: f64,
    #[serde(flatten)]
    pub kind: EventKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Not timed.
    Setup,
    /// Starts when revision `base` has nothing left to run.
    Rebuild,
    /// Starts when the scored actions of the final revision are accepted.
    AfterRebuild,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum EventKind {
    Submit {
        revision: String,
        submitter: String,
        #[serde(default)]
        parent: Option<String>,
        #[serde(default)]
        changed: Vec<String>,
        #[serde(default)]
        supersedes: Option<String>,
    },
    Resubmit {
        revision: String,
        submitter: String,
    },
    BackgroundJob {
        name: String,
        submitter: String,
        cpu_ms: f64,
        output_bytes: u64,
    },
    MachineOffline {
        machine: String,
    },
    MachineOnline {
        machine: String,
    },
    OperatorOffline {
        operator: String,
    },
    OperatorOnline {
        operator: String,
    },
    CollusionStart,
    NodeFault {
        role: FaultRole,
        kind: FaultKind,
        duration_ms: f64,
    },
    DefineProfiles {
        profiles: Vec<Profile>,
    },
    Install {
        client: ClientName,
        revision: String,
        profile: String,
        #[serde(default)]
        has_base_cached: bool,
    },
}

/// Workloads name a client by a string or by a number.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ClientName {
    Text(String),
    Number(u64),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultRole {
    /// The largest minority of log replicas, the leader included.
    Storage,
    /// The active scheduler.
    Scheduler,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Crash,
    Partition,
}

/// A set of packages that clients install together.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    pub roots: Vec<String>,
    /// `refused` for a closure that must not install. Any other value means that it must.
    #[serde(default)]
    pub expected_result: Option<String>,
}

impl Profile {
    pub(crate) const REFUSED: &str = "refused";
    pub(crate) const INSTALLED: &str = "installed";

    pub(crate) fn must_be_refused(&self) -> bool {
        self.expected_result.as_deref() == Some(Self::REFUSED)
    }
}

impl EventKind {
    /// Whether it only changes the state of the benchmark itself, which a saved setup omits.
    pub(crate) fn is_setting(&self) -> bool {
        matches!(
            self,
            Self::MachineOffline { .. }
                | Self::MachineOnline { .. }
                | Self::OperatorOffline { .. }
                | Self::OperatorOnline { .. }
                | Self::CollusionStart
                | Self::DefineProfiles { .. }
        )
    }
}
