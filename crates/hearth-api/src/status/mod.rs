//! Reports on the progress of a release. No install depends on them.

mod agreement;
mod client;
mod conditions;
mod disputes;

use std::time::Duration;

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
pub use client::StatusClient;
pub use conditions::format_yank;
pub use disputes::{describe_dispute, find_dispute_stage};
use hearth_core::{
    ActionId, Advisory, BlobRef, ChannelName, OperatorName, OutputName, PackageName, Platform,
    Signable,
};
pub use hearth_state::{PackageStatus, Progress};
use serde::{Deserialize, Serialize};

/// `GET <path>/<channel>` with [`ReleaseQuery`]: a [`ReleaseStatus`]. The answer is 404 for a
/// release that this node has not read yet, and 503 while it replays the log.
pub const RELEASES_PATH: &str = "/v1/releases";
/// `GET`: a [`NodeStatus`].
pub const NODE_STATUS_PATH: &str = "/v1/status";
/// `GET`: `Vec<(KeyIndex, u64)>`, with the milliseconds since each builder key last polled this node.
/// It covers the time since the node started.
pub const MACHINES_PATH: &str = "/v1/machines";
/// `GET`: a `Vec<MachineCapacity>` of the machines that poll this node and accept runs.
pub const CAPACITIES_PATH: &str = "/v1/capacities";
/// The maximum length of a list of packages in a [`ReleaseStatus`], unless it has a limit below.
pub const MAX_LISTED_PACKAGE_COUNT: usize = 50;
pub const MAX_LISTED_BLOCKER_COUNT: usize = 1000;
pub const MAX_UNBUILDABLE_COUNT: usize = 600_000;
pub const MAX_LOST_COUNT: usize = 1000;
pub const MAX_LISTED_REGRESSION_COUNT: usize = 1000;
/// The longest that a watcher waits between two polls.
pub const MAX_POLL_DELAY: Duration = Duration::from_secs(60);
/// The maximum size of a response.
pub const MAX_STATUS_BYTES: usize = 64 << 20;

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct MachineCapacity {
    pub key: hearth_core::KeyIndex,
    pub operator: hearth_core::OperatorId,
    pub platform: Platform,
    /// The slots times the speed that the planner has measured, relative to the median machine.
    pub capacity: f32,
}

#[derive(
    Debug,
    Clone,
    Default,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct ReleaseQuery {
    /// The default is the channel's latest release.
    pub sequence: Option<u64>,
    /// Restricts the report to this package and the build graph below it.
    pub package: Option<PackageName>,
    /// The platform of `package`. The default is the answering node's.
    pub platform: Option<Platform>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusRequest {
    /// Random, so that no earlier response matches the request.
    pub nonce: [u8; 16],
    pub channel: ChannelName,
    pub query: ReleaseQuery,
    /// Asks for the regressions from the latest release of this channel.
    pub baseline: Option<ChannelName>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusResponse {
    pub request: StatusRequest,
    /// A `Result<LoggedStatus, String>`, whose error names the unknown release or package.
    pub json: String,
}

impl Signable for StatusResponse {
    const DOMAIN: &'static str = "release-status";
}

/// A report for a progress bar. It is not signed, and may be up to 10 s old.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProgressResponse {
    /// When to ask again. It grows with the number of watchers, so their load does not.
    pub poll_delay_ms: u32,
    /// As in [`StatusResponse::json`].
    pub json: String,
}

/// A replica's report. It counts every accepted package as installable.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct LoggedStatus {
    pub log_size: u64,
    pub status: ReleaseStatus,
    pub regressions: Regressions,
}

impl LoggedStatus {
    /// Whether the log has nothing more to say about the release.
    pub fn has_ended(&self) -> bool {
        self.status.progress.abandoned_count > 0 || self.status.progress.is_settled()
    }
}

/// The packages of a release with an output that is not installable although it is in a baseline
/// release, and those with a yank that the baseline's channel lacks.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Regressions {
    /// The log is still applying one of the two releases. `count` is then an upper bound.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pending: bool,
    pub count: usize,
    /// Up to [`MAX_LISTED_REGRESSION_COUNT`], first promotion checks, and then those that wait for no other.
    pub packages: Vec<(PackageName, Platform, PackageStatus)>,
}

impl Regressions {
    /// Returns the first promotion check that prevents the promotion of a replacement. Of the packages
    /// of an unfinished release, it is the only one on which a majority of the replicas agrees.
    pub fn find_blocking_check(&self) -> Option<(&PackageName, &Platform)> {
        self.packages
            .iter()
            .find(|(name, _, status)| crate::is_blocking_check(name, *status))
            .map(|(name, platform, _)| (name, platform))
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ReleaseStatus {
    pub channel: ChannelName,
    pub sequence: u64,
    pub is_superseded: bool,
    /// The log has the release and is still applying it. Until then all its packages count as waiting.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_pending: bool,
    /// No mirror has answered, so the `accepted` packages may be installable, yanked or not served.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_availability_unknown: bool,
    /// Why the release cannot be built, such as a dependency cycle.
    pub error: Option<String>,
    pub progress: Progress,
    /// The package that the query names.
    pub package: Option<PackageReport>,
    /// Disputed, failed and inconclusive packages, those that block the most first.
    pub blockers: Vec<PackageReport>,
    /// Packages that are being built, those with the longest remaining dependency chain first.
    pub building: Vec<PackageReport>,
    /// Up to [`MAX_LOST_COUNT`] packages with a bound output that rebuilds do not restore, by name.
    #[serde(default)]
    pub lost: Vec<PackageReport>,
    /// In the planner's report, up to [`MAX_UNBUILDABLE_COUNT`] actions that no machine can finish.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub unbuildable_actions: BTreeSet<ActionId>,
    /// In the planner's report: an action waits for operators to come online, and none is being built.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_operators: bool,
    /// The yanks of the report's packages on the platform of the query.
    #[serde(default)]
    pub yanks: Vec<Advisory>,
    /// The predicted time until [`Progress::is_settled`]. Only the active planner has one.
    pub estimated_remaining_ms: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct PackageReport {
    pub name: PackageName,
    pub status: PackageStatus,
    pub action: Option<ActionId>,
    /// The accepted output.
    pub output: Option<BlobRef>,
    /// The other outputs that are not accepted although `out` is.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unbound_outputs: Vec<OutputName>,
    /// The number of direct and indirect dependents in the release.
    pub dependent_count: u32,
    /// Each output with its vouchers, the largest group first.
    pub outputs: Vec<OutputReport>,
    /// Each failure log with the operators that reported it.
    pub failures: Vec<OutputReport>,
    /// What the action waits for, or why it is no longer built. Escape it before display.
    pub detail: Option<String>,
    /// Whether too few operators have a machine that can finish the build. Only the planner knows.
    #[serde(default)]
    pub is_unbuildable: bool,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputReport {
    pub blob: BlobRef,
    pub operators: Vec<OperatorName>,
}

/// The packages of a release with a dispute that blocks nothing, the most costly first.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ReleaseDisputes {
    /// It may exceed the length of `disputes`.
    pub dispute_count: u32,
    pub disputes: Vec<Dispute>,
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Dispute {
    #[serde(flatten)]
    pub package: PackageReport,
    /// `None` for a package that blocks its dependents.
    #[serde(flatten)]
    pub cost: Option<DisputeCost>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DisputeCost {
    pub stage: DisputeStage,
    pub local_outputs: Vec<OutputName>,
    /// For one build, from [`crate::build_times::fetch_build_seconds`].
    pub local_build_seconds: u64,
    /// The number of packages whose install runs that build, and their total demand.
    pub affected_count: u32,
    pub demand: u64,
    /// Whether a round at `Serial` was started and bound nothing.
    pub is_serial_wasted: bool,
}

/// What settled a dispute.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DisputeStage {
    /// An output was bound at `Serial`, and `out` is not local.
    Serial,
    /// Only other outputs than `out` differ.
    Output,
    /// The round at `Serial` has not ended.
    Escalating,
    LocalBuild,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The number of log entries that this node has applied.
    pub log_size: u64,
    /// The time since a log replica last answered, or `None` while the node replays the log.
    pub log_silence_ms: Option<u64>,
    /// Whether this node is the active planner. The counts below cover the network if it is, and
    /// are zero otherwise.
    pub is_planner: bool,
    pub online_operator_count: u64,
    pub online_machine_count: u64,
    pub online_slot_count: u64,
    /// Actions that still need a draw or a run, at any priority.
    pub open_action_count: u64,
    /// Those of them that lack an input or a capable operator, whether or not a release needs them.
    #[serde(default)]
    pub unrunnable_action_count: u64,
    pub queued_run_count: u64,
    pub running_run_count: u64,
}
