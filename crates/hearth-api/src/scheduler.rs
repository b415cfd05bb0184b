//! The protocol between builders and scheduler nodes.
//!
//! Each poll states the builder's whole state, so a lost message or a new scheduler costs no run.
//! A builder sends a new poll whenever a run ends, without cancelling the one in flight; the
//! scheduler then answers the older poll at once.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, ActionSpec, BlobId, BlobRef, ClosureId, Content, Level, Outcome, OutputName,
    Platform, Recipe, Resources, SandboxProfile, Signable,
};

use crate::closures::{EncodedClosures, HashedNode};

/// `POST`: `Signed<Poll>`, by a delegated builder key, to a zstd-compressed [`PollResponse`].
pub const POLL_PATH: &str = "/v1/poll";
/// In the response to a poll: an opaque value that changes with the replicas of the charter.
pub const REPLICAS_HASH_HEADER: &str = "hearth-replicas-hash";
/// How long a scheduler holds a poll for which it has nothing. A builder with no poll in flight for
/// a few seconds is offline.
pub const POLL_WAIT_MS: u64 = 3_000;
/// The maximum size of a [`PollResponse`].
pub const MAX_POLL_RESPONSE_BYTES: usize = 64 << 20;

/// The most finished runs in one poll. A builder takes no new run once it has half as many.
pub const MAX_FINISHED_RUN_COUNT: usize = 2_048;

/// Identifies one run. Ids from different scheduler processes do not collide.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct LeaseId(pub u64);

/// One machine's state. A machine is identified by its key.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Poll {
    /// Unix time in microseconds, strictly increasing for one key. A scheduler ignores the content
    /// of a poll that is not newer than the last.
    pub sequence: u64,
    pub platform: Platform,
    /// The profiles in which this builder can run commands. Every builder runs the other jobs.
    pub profiles: Vec<SandboxProfile>,
    /// It includes one for each active run that has freed its slot during a long download.
    pub slot_count: u32,
    /// The most that one run may use. It follows the configuration, not the current load.
    pub capacity: Resources,
    /// While this is false, the machine gets no new run.
    pub is_accepting_runs: bool,
    /// Runs that hold a slot or wait for one.
    pub active_runs: Vec<ActiveRun>,
    /// Runs that ended, the oldest first. Each is repeated until a poll that lists it is answered, and
    /// until its record and its upload are done. A run that is neither listed nor in the log is lost.
    pub finished_runs: Vec<FinishedRun>,
    /// Changes whenever the builder discards the closure nodes that it has received.
    pub closure_decoder_id: u64,
}

impl Signable for Poll {
    const DOMAIN: &'static str = "poll";
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RunPhase {
    /// The run waits for a slot, fetches its inputs or builds its local inputs.
    Fetching,
    Building,
    /// Other runs on the machine hold the resources that the run declares.
    WaitingForResources,
    /// Another run on the machine is building one of the run's local inputs.
    WaitingForLocalInput,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActiveRun {
    pub lease: LeaseId,
    pub action: ActionId,
    pub level: Level,
    pub phase: RunPhase,
    /// The time in [`RunPhase::Building`] so far.
    pub build_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinishedRun {
    pub lease: LeaseId,
    pub action: ActionId,
    pub level: Level,
    /// The time in [`RunPhase::Building`].
    pub build_ms: u64,
    pub result: RunResult,
}

/// A builder's unverified claim. Only the log says what was witnessed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RunResult {
    /// The slot is free. The upload and then the record follow.
    Completed(Outcome),
    /// No source gave valid bytes for this input.
    InputUnavailable(BlobId),
    /// A fault or a temporary shortage of the machine ended the run.
    HostError(String),
    /// The build exceeded its timeout or a configured limit, and would do so again on this machine.
    LimitExceeded(String),
    /// The scheduler cancelled the run.
    Cancelled,
    /// The recipe of a local input failed. See [`PollResponse::final_leases`].
    LocalInputFailed(String),
}

/// Marks a [`RunResult::HostError`] as a quota error. Earlier schedulers could not decode a new variant.
const QUOTA_ERROR_PREFIX: &str = "disk quota: ";

impl RunResult {
    /// The run exceeds a limit that [`Poll::capacity`] does not state, so it would fail again on this
    /// machine, but may fit on another with the same capacity.
    pub fn from_quota_error(reason: &str) -> Self {
        Self::HostError([QUOTA_ERROR_PREFIX, reason].concat())
    }

    pub fn is_quota_error(&self) -> bool {
        matches!(self, Self::HostError(text) if text.starts_with(QUOTA_ERROR_PREFIX))
    }
}

/// A final lease of the serial level builds up to this many times, until two builds have equal
/// outputs. If 70% of all builds agree, it signs another output with a probability below 0.011.
pub const MAX_FINAL_RUN_COUNT: usize = 6;

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PollResponse {
    /// An assignment may be repeated until a poll lists its lease. Assignments beyond the slot
    /// count wait on the builder, in order.
    pub assignments: Vec<Assignment>,
    /// On the wire, the closures of the assignments' tasks are here instead.
    pub closures: EncodedClosures,
    pub cancelled_leases: Vec<LeaseId>,
    /// The URL, from the charter, of the scheduler node that this builder should poll instead.
    pub redirect_url: Option<String>,
    /// The version of this node's [`crate::caches::CacheList`], once it has one.
    pub cache_list_version: Option<u64>,
    /// For these assignments, a run at the base level signs the failure of a local input as that of
    /// the action. One at the serial level has up to [`MAX_FINAL_RUN_COUNT`] builds.
    /// It must be the last field: it has no length, so an empty list takes no bytes.
    #[borsh(
        serialize_with = "write_trailing_leases",
        deserialize_with = "read_trailing_leases"
    )]
    pub final_leases: Vec<LeaseId>,
}

fn write_trailing_leases(leases: &[LeaseId], writer: &mut impl io::Write) -> io::Result<()> {
    leases.iter().try_for_each(|lease| lease.serialize(writer))
}

fn read_trailing_leases(reader: &mut impl io::Read) -> io::Result<Vec<LeaseId>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes)?;
    bytes
        .chunks(size_of::<LeaseId>())
        .map(LeaseId::try_from_slice)
        .collect()
}

/// An action to run. The builder computes the id itself, so it signs only what it ran.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Assignment {
    pub lease: LeaseId,
    /// The builder ends the run after this long in [`RunPhase::Building`].
    pub timeout_ms: u64,
    pub task: Arc<Task>,
}

/// Everything that a builder needs to run one level of an action.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Task {
    pub build: Build,
    /// The nodes of the inputs of `build` and `local_builds`, and of their runtime closures, in any
    /// order.
    pub closure: Vec<Arc<HashedNode>>,
    /// The actions that `closure` names as `Content::Local`, each after those that it needs.
    pub local_builds: Vec<LocalBuild>,
}

impl Task {
    pub fn list_input_blobs(&self) -> impl Iterator<Item = BlobRef> {
        self.closure
            .iter()
            .filter_map(|node| node.content.get_blob())
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Build {
    pub recipe: Arc<Recipe>,
    /// One id for each of the recipe's dependencies, in that order.
    pub inputs: Vec<ClosureId>,
    pub level: Level,
    /// What the package's metadata says that the build needs.
    pub resources: Resources,
}

impl Build {
    pub fn compute_action_id(&self) -> ActionId {
        let spec = ActionSpec {
            recipe: self.recipe.compute_id(),
            inputs: self.inputs.clone(),
        };
        spec.compute_id(&self.recipe)
    }
}

/// An action whose outputs the builder must produce itself. It signs and uploads nothing for it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LocalBuild {
    pub build: Build,
    /// The builder's copy is usable only if `Outputs::matches` these.
    pub bound_outputs: BTreeMap<OutputName, Content>,
}
