//! The protocol between builders and scheduler nodes.
//!
//! Each poll states the builder's whole state, so a lost message or a new scheduler costs no run.
//! A builder sends a new poll whenever a run ends, without cancelling the one in flight; the
//! scheduler then answers the older poll at once.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionDigest, ActionId, BlobId, ClosureId, ClosureNode, Outcome, Platform, Recipe,
    SandboxProfile, Signable,
};

/// `POST`: `Signed<Poll>`, by a delegated builder key, to [`PollResponse`].
pub const POLL_PATH: &str = "/v1/poll";
/// How long a scheduler holds a poll for which it has nothing. A builder with no poll in flight for
/// a few seconds is offline.
pub const POLL_WAIT_MS: u64 = 3_000;
/// The maximum size of a [`PollResponse`].
pub const MAX_POLL_RESPONSE_BYTES: usize = 64 << 20;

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
    pub slot_count: u32,
    /// Runs that hold a slot or wait for one.
    pub active_runs: Vec<ActiveRun>,
    /// Runs that ended, repeated until a poll that lists them is answered.
    pub finished_runs: Vec<FinishedRun>,
}

impl Signable for Poll {
    const DOMAIN: &'static str = "poll";
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ActiveRun {
    pub lease: LeaseId,
    pub action: ActionId,
    pub elapsed_ms: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinishedRun {
    pub lease: LeaseId,
    pub action: ActionId,
    pub result: RunResult,
}

/// A builder's unverified claim. Only the log says what was witnessed.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RunResult {
    /// The slot is free. The upload and then the record follow.
    Completed(Outcome),
    /// No source gave valid bytes for this input.
    InputUnavailable(BlobId),
    /// A limit or a fault of the machine ended the run.
    HostError(String),
    /// The scheduler cancelled the run, or its timeout passed.
    Cancelled,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PollResponse {
    /// An assignment may be repeated until a poll lists its lease. Assignments beyond the slot
    /// count wait on the builder, in order.
    pub assignments: Vec<Assignment>,
    pub cancelled_leases: Vec<LeaseId>,
    /// The URL, from the charter, of the scheduler node that this builder should poll instead.
    pub redirect_url: Option<String>,
}

/// An action to run. The builder computes the id itself, so it signs only what it ran.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Assignment {
    pub lease: LeaseId,
    /// The builder cancels the run this long after it receives the assignment.
    pub timeout_ms: u64,
    pub recipe: Arc<Recipe>,
    /// One id for each of the recipe's dependencies, in name order.
    pub inputs: Vec<ClosureId>,
    /// The nodes of `inputs` and of their runtime closures, in any order.
    pub closure: Vec<ClosureNode>,
}

impl Assignment {
    pub fn compute_action_id(&self) -> ActionId {
        let digest = ActionDigest::new(&self.recipe.compute_id(), &self.inputs);
        ActionId::new(&self.recipe.platform, &digest)
    }
}
