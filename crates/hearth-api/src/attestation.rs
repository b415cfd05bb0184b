//! What one replica answers is a claim. It counts once a majority of the replicas has signed it,
//! together with the client's nonce.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    Amendment, ChannelName, MultiSigned, ObjectId, Release, RosterHash, Signable, Submission,
    hash_in_domain,
};
use hearth_tlog::{Hash, MemoryTree, hash_leaf};

use crate::log::{LogState, Receipt, Rejection};

/// `POST`: an [`AttestationRequest`] to this replica's `Signed<Attestation>`.
pub const ATTEST_PATH: &str = "/v1/attest";

#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct AttestationRequest {
    /// Random, so that no earlier response matches the request.
    pub nonce: [u8; 16],
    /// The log has at least this many leaves.
    pub log_size: u64,
    pub claim: Claim,
}

impl AttestationRequest {
    pub fn compute_hash(&self) -> Hash {
        hash_in_domain("attestation-request", self)
    }
}

/// A replica answers all but `Leaves`, `Receipts` and `Range` linearizably.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Claim {
    /// [`hash_amendments`] of the log's first `count` amendments.
    Amendments { count: u32, hash: Hash },
    /// [`hash_heads`] after `log_size` leaves.
    Heads(Hash),
    /// The root of the first `log_size` leaves.
    Root(Hash),
    /// The roots of [`list_subtrees`] of `start..log_size`.
    Leaves { start: u64, roots: Vec<Hash> },
    /// Each submission with the index in its receipt.
    Receipts(Vec<(u64, SubmissionRef)>),
    /// The root of a tree of only the leaves `start..log_size`.
    Range { start: u64, root: Hash },
    /// The hash of the description of a snapshot that the replica holds.
    Snapshot(Hash),
    /// The log refuses each submission now, with that kind of rejection.
    Rejections(Vec<(Submission, Rejection)>),
}

impl Claim {
    /// Returns a claim that a replica finds true if it signs its responses to queries and checks
    /// [`Self::Rejections`]. Release 0.2.0 does neither, and signs that it holds no such snapshot.
    pub fn create_protocol_probe() -> Self {
        Self::Snapshot(hash_in_domain("protocol-probe", &()))
    }

    /// Covers the signer of each release in `state`, which [`Self::Heads`] omits.
    pub(crate) fn from_signed_releases(state: &LogState) -> Self {
        let receipts = state.releases.values().map(|(index, signed)| {
            let hash = hash_submission(&Submission::Release(signed.clone()));
            (*index, SubmissionRef::Hash(hash))
        });
        Self::Receipts(receipts.collect())
    }

    pub(crate) fn from_state(state: &LogState) -> Self {
        let releases = state
            .releases
            .iter()
            .map(|(name, (index, signed))| (name.clone(), (*index, signed.body.clone())));
        Self::Heads(hash_heads(
            &state.amendments,
            (state.roster_sequence, state.roster_hash),
            &releases.collect(),
        ))
    }

    pub(crate) fn from_leaves(start: u64, leaves: &[Vec<u8>]) -> Self {
        let mut hashes = leaves.iter().map(|leaf| hash_leaf(leaf));
        let roots = list_subtrees(start..start + leaves.len() as u64)
            .map(|(height, _)| {
                MemoryTree::from_iter(hashes.by_ref().take(1 << height)).compute_root()
            })
            .collect();
        Self::Leaves { start, roots }
    }
}

/// As much of a submission as a replica needs to find the leaf that holds it or makes it redundant.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum SubmissionRef {
    /// [`hash_submission`].
    Hash(Hash),
    /// The objects of a redundant batch.
    Objects(Vec<ObjectId>),
    /// A submission that satisfies [`Self::has_equivalents`].
    Whole(Box<Submission>),
}

impl SubmissionRef {
    pub(crate) fn new(submission: &Submission, receipt: &Receipt) -> Self {
        match submission {
            Submission::Objects(batch) if receipt.is_duplicate => Self::Objects(
                batch
                    .body
                    .objects
                    .iter()
                    .map(|each| each.compute_id())
                    .collect(),
            ),
            _ if Self::has_equivalents(submission) => Self::Whole(submission.clone().into()),
            _ => Self::Hash(hash_submission(submission)),
        }
    }

    /// Whether the log detects a repetition of `submission` by its effect.
    pub fn has_equivalents(submission: &Submission) -> bool {
        matches!(
            submission,
            Submission::Record(_)
                | Submission::Delegation(_)
                | Submission::Revocation(_)
                | Submission::ScheduleV1(_)
        )
    }
}

/// One replica's answer to an [`AttestationRequest`].
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    pub request_hash: Hash,
    pub is_true: bool,
    /// Whether no later leaf changes the claimed amendments or heads.
    pub is_latest: bool,
    pub log_size: u64,
    pub charter_sequence: u32,
    pub leader_id: Option<u64>,
}

impl Signable for Attestation {
    const DOMAIN: &'static str = "attestation";
}

pub fn hash_submission(submission: &Submission) -> Hash {
    hash_in_domain("submission", submission)
}

pub fn hash_amendments(amendments: &[MultiSigned<Amendment>]) -> Hash {
    hash_in_domain("amendments", &amendments)
}

/// `releases` has each channel's latest release, with its leaf index.
pub fn hash_heads(
    amendments: &[MultiSigned<Amendment>],
    roster: (u32, RosterHash),
    releases: &BTreeMap<ChannelName, (u64, Release)>,
) -> Hash {
    hash_in_domain("heads", &(amendments, roster, releases))
}

/// Returns the height and the index of each maximal complete subtree within `range`, in order.
pub fn list_subtrees(mut range: Range<u64>) -> impl Iterator<Item = (u8, u64)> {
    std::iter::from_fn(move || {
        let max_height = range.end.checked_sub(range.start)?.checked_ilog2()?;
        let height = range.start.trailing_zeros().min(max_height);
        let index = range.start >> height;
        range.start += 1 << height;
        Some((height as u8, index))
    })
}
