//! The log's API. Every replica also serves C2SP tlog-tiles (`/checkpoint`, `/tile/...`) and source
//! blobs under the paths that a mirror uses.
//!
//! A replica that is recovering, or cannot meet a read's consistency, answers 503. One that is
//! overloaded answers 429.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    Amendment, BlobId, ChannelName, Entry, MultiSigned, ObjectId, Release, RosterHash, Signed,
};
use serde::{Deserialize, Serialize};

/// `POST`: `Vec<Submission>` to `Vec<AppendResult>`, applied in order. The response follows an
/// fsync on a majority. A follower answers 421 and names the leader in [`LEADER_HEADER`].
/// An empty list, which any padding may follow, is answered without waiting in the leader's queue.
pub const APPEND_PATH: &str = "/v1/append";
/// `GET` with [`EntriesQuery`]: an [`EntryPage`] of committed leaves, which a cosigned checkpoint
/// may not cover yet.
pub const ENTRIES_PATH: &str = "/v1/entries";
/// `GET` with [`CheckpointQuery`]: the newest checkpoint that a majority has cosigned, as text.
pub const CHECKPOINT_PATH: &str = "/checkpoint";
/// `GET`: a linearizable [`LogState`].
pub const STATE_PATH: &str = "/v1/state";
/// `GET` with a [`RosterQuery`]: a page of the `Vec<Leaf>` that proves a roster.
pub const ROSTER_PATH: &str = "/v1/roster";
/// `GET`: the `Vec<MultiSigned<Amendment>>` that a replica, a scheduler or a mirror knows, also while
/// the log is down. A replica's last one may be uncommitted. `POST` offers a replica such a chain.
pub const KNOWN_AMENDMENTS_PATH: &str = "/v1/known-amendments";
/// `POST`: `Vec<ObjectId>` to one `bool` each, which is true if the log holds the object. A lagging
/// replica may answer false.
pub const HAS_OBJECTS_PATH: &str = "/v1/has-objects";
/// `POST`: at most [`MAX_BUILD_COUNT_QUERY_LENGTH`] pairs of a `TrustDomain` and a `TriePath` to the
/// `BuildCounts` of those that a release has held, linearizably.
pub const BUILD_COUNTS_PATH: &str = "/v1/build-counts";
pub const MAX_BUILD_COUNT_QUERY_LENGTH: usize = 1024;
/// `POST`: `Vec<TrieLink>` to `Vec<Object>`: the object of each link, and the trie nodes up to
/// [`SUBTREE_DEPTH`] levels below it.
pub const SUBTREES_PATH: &str = "/v1/subtrees";
pub const SUBTREE_DEPTH: u32 = 5;
pub const MAX_SUBTREE_QUERY_LENGTH: usize = 128;
/// `GET <path>/<action id>` with [`ReadQuery`]: an [`ActionHistory`], or its JSON form with the
/// verdict for `Accept: application/json`.
pub const ACTIONS_PATH: &str = "/v1/actions";
/// `POST`: at most [`MAX_RECORD_QUERY_LENGTH`] `ActionId`s to each one's `Vec<LoggedRecord>`,
/// linearizably. A response ends early, after at least one action, once it is 4 MiB long.
pub const RECORDS_PATH: &str = "/v1/records";
pub const MAX_RECORD_QUERY_LENGTH: usize = 4096;
/// `POST`: a `Vec<KeyIndex>` to those of them that are revoked. The read is linearizable.
pub const REVOKED_KEYS_PATH: &str = "/v1/revoked-keys";
/// It fits the limit on a query's body.
pub const MAX_KEY_QUERY_LENGTH: usize = 60_000;
/// `POST`: a `hearth_verify::ConfirmationRequest` to this replica's linearizable
/// `Signed<Confirmation>`. The answer is 409 if the log does not extend the request's checkpoint.
pub const CONFIRM_PATH: &str = "/v1/confirm";
/// `POST`: a [`crate::status::StatusRequest`] to this replica's linearizable `Signed<StatusResponse>`.
pub const RELEASE_STATUS_PATH: &str = "/v1/release-status";
/// `POST`: `(ChannelName, ReleaseQuery)` to a [`crate::status::ProgressResponse`].
pub const RELEASE_PROGRESS_PATH: &str = "/v1/release-progress";
/// `GET`: the linearizable number of leaves, as a `u64`.
pub const SIZE_PATH: &str = "/v1/size";
/// `GET`: a [`ReplicaStatus`] as JSON, also during recovery.
pub const STATUS_PATH: &str = "/v1/status";

/// Holds the id of the client's network. A replica of another network answers 421.
pub const NETWORK_HEADER: &str = "hearth-network";
/// Holds the leader's replica id.
pub const LEADER_HEADER: &str = "hearth-leader";
/// On an append or an attestation, holds the id of a replica that the client cannot reach. If that is the leader, a
/// follower forwards the request to it.
pub const UNREACHABLE_HEADER: &str = "hearth-unreachable";
/// On a query of records, revoked keys or build counts, holds 16 random bytes in hex. The response is
/// then a `Signed<`[`crate::relay::RelayResponse`]`>`, as if the query had been relayed to that replica.
pub const NONCE_HEADER: &str = "hearth-nonce";
/// The maximum number of submissions in one request.
pub const MAX_APPEND_LENGTH: usize = 4096;
/// The maximum size of a request or response body.
pub const MAX_BODY_BYTES: usize = 16 << 20;
/// A page of leaves or records ends at about this size.
pub const MAX_PAGE_BYTES: u64 = 4 << 20;
/// The maximum `wait_ms` of a long poll.
pub const MAX_WAIT_MS: u64 = 30_000;

pub type AppendResult = Result<Receipt, Rejection>;

/// Acknowledges that a majority stores a submission.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Receipt {
    /// The index of the leaf that holds the submission, or that made it redundant.
    pub index: u64,
    pub is_duplicate: bool,
}

/// Why the log refused a submission.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Rejection {
    #[error("the signature is invalid")]
    InvalidSignature,
    #[error("the signer is not authorized: {0}")]
    Unauthorized(String),
    #[error("the action is not scheduled")]
    NotScheduled,
    #[error("the log does not hold object {0}")]
    MissingObject(ObjectId),
    #[error("fewer than a majority of replicas hold blob {0}")]
    MissingBlob(BlobId),
    /// The submission does not follow the current head of its chain.
    #[error("{0}")]
    Conflict(String),
    /// The same submission can succeed later.
    #[error("the signer exceeded its rate limit")]
    RateLimited,
    #[error("{0}")]
    Invalid(String),
}

impl Rejection {
    /// Refuses a subscription with `sequence`, because the operator's last one has `last_sequence`.
    pub fn from_subscription_sequences(sequence: u64, last_sequence: u64) -> Self {
        Self::Conflict(format!(
            "subscription sequence {sequence} does not exceed {last_sequence}"
        ))
    }

    /// Whether a client acts alike on both rejections. Their texts may differ between releases.
    pub fn is_equivalent(&self, other: &Self) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
            && self.get_last_subscription_sequence() == other.get_last_subscription_sequence()
    }

    /// Returns the `last_sequence` of [`Self::from_subscription_sequences`].
    pub fn get_last_subscription_sequence(&self) -> Option<u64> {
        let message = self.to_string();
        let (_, last_sequence) = message
            .strip_prefix("subscription sequence ")?
            .rsplit_once(' ')?;
        last_sequence.parse().ok()
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct EntriesQuery {
    pub start: u64,
    /// How long to wait for the leaf at `start` before answering with an empty page.
    #[serde(default)]
    pub wait_ms: u64,
}

/// Consecutive leaves from the requested index.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryPage {
    /// The number of leaves that this replica has.
    pub log_size: u64,
    pub leaves: Vec<Vec<u8>>,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct CheckpointQuery {
    /// The smallest acceptable tree size. Without it the read is linearizable.
    pub min_size: Option<u64>,
    /// How long to wait for `min_size` before answering 503.
    #[serde(default)]
    pub wait_ms: u64,
}

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct ReadQuery {
    /// The size of the caller's newest checkpoint. Without it the read is linearizable.
    pub min_size: Option<u64>,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct RosterQuery {
    pub sequence: u32,
    /// The lowest leaf index of the page.
    #[serde(default)]
    pub start: u64,
}

/// The heads of the log's chains.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct LogState {
    pub log_size: u64,
    pub amendments: Vec<MultiSigned<Amendment>>,
    pub roster_sequence: u32,
    pub roster_hash: RosterHash,
    /// Each channel's latest release, with its leaf index.
    pub releases: BTreeMap<ChannelName, (u64, Signed<Release>)>,
}

impl LogState {
    /// The caller has verified the amendments.
    pub fn derive_domains(&self, genesis: &hearth_core::Charter) -> hearth_core::TrustDomains {
        let mut domains = hearth_core::TrustDomains::new(genesis);
        for amendment in &self.amendments {
            domains.apply_change(&amendment.body.change);
        }
        domains
    }
}

/// Every entry about one action under a cosigned checkpoint.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ActionHistory {
    pub checkpoint_size: u64,
    /// The preimage of the id of a scheduled action after version 1.
    pub spec: Option<hearth_core::ActionSpec>,
    /// The action's schedule, seed, records and bindings with their leaf indexes,
    /// in log order. It is empty for an action that is not scheduled.
    pub entries: Vec<(u64, Entry)>,
}

/// What one replica is doing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica_id: u64,
    /// The key of this replica's checkpoint signatures.
    pub verifier_key: String,
    /// The cosigner key and the VRF key of its key file. Earlier versions omit them.
    pub derived_keys: Option<(hearth_core::PublicKey, hearth_core::VrfKey)>,
    /// `recovering`, `follower`, `candidate`, `leader` or `stopped`.
    pub role: String,
    pub leader_id: Option<u64>,
    pub term: u64,
    /// The number of the last accepted loss of data, or 0. Terms start again in each epoch.
    #[serde(default)]
    pub epoch: u64,
    /// The number of leaves that this loss has kept. Earlier versions omit it.
    #[serde(default)]
    pub epoch_base_size: u64,
    /// The replicas that vote. After an amendment it converges to the charter's.
    pub voter_ids: BTreeSet<u64>,
    /// Why the replica answers no query yet, or why its signatures do not count.
    pub waiting_for: Option<String>,
    pub log_size: u64,
    pub checkpoint_size: Option<u64>,
    /// The active version of the rules. Release 0.1.0 omits it.
    pub rules_version: Option<u32>,
    /// On a leader that implements later rules: the nodes for which it waits, each with the cause.
    #[serde(default)]
    pub rules_blockers: Vec<String>,
}
