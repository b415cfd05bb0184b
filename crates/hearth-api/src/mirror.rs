//! What a mirror tells other roles about its blobs. `hearth-transfer` has the blob paths and
//! `hearth-evidence` the evidence paths.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, BlobId, BlobRef, NetworkId, PackageName, Platform, PublicKey, SecretKey, Signable,
    Signed, decode, encode, hash_in_domain,
};
use reqwest::StatusCode;
use serde::{Deserialize, Serialize};

/// Marks a request for a bundle whose client accepts [`DEFERRED_STATUS`].
pub const DEFERRABLE_HEADER: &str = "hearth-deferrable";
/// Other installs fill the link, and the client is to ask again after `Retry-After`. Unlike 429, which
/// any proxy may send, it is no failure.
pub const DEFERRED_STATUS: StatusCode = StatusCode::TOO_EARLY;

/// `POST`: at most [`MAX_QUERIED_BLOB_COUNT`] `BlobId`s to one [`BlobState`] each.
pub const BLOB_STATES_PATH: &str = "/v1/blob-states";
/// `POST`: as [`BLOB_STATES_PATH`], with a `bool` that is true for [`BlobState::Stored`].
pub const HAS_BLOBS_PATH: &str = "/v1/has-blobs";
/// `POST`: as [`HAS_BLOBS_PATH`], but true only if the blob is bound and placed on the mirror, which is
/// not about to evict it. Another mirror may then rely on that copy.
pub const PRIMARY_BLOBS_PATH: &str = "/v1/primary-blobs";
/// `GET`: the [`HandoverProgress`].
pub const HANDOVER_PATH: &str = "/v1/handover";
/// `GET`: a `bool` that is true while the mirror's handover waits for another, which may store outputs
/// that it lists as lost. It is false once the awaited mirrors have been silent for five minutes.
pub const HANDOVER_WAIT_PATH: &str = "/v1/handover-wait";
/// `GET`: a `bool` that is true if the mirror's bound blobs fit in its `max_bound_bytes`.
pub const WITHIN_BUDGET_PATH: &str = "/v1/within-budget";
pub const MAX_QUERIED_BLOB_COUNT: usize = 100_000;

/// The query string with which [`BLOB_STATES_PATH`] also reports a file as stored that the mirror serves
/// but cannot check, as on a read-only disk.
pub const UNCHECKED_FILES_QUERY: &str = "unchecked";

/// Each sequence is that of a charter which changed the list of mirrors.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HandoverProgress {
    /// The latest list for which this mirror has copied its share.
    pub own_sequence: Option<u32>,
    /// The latest list of which every mirror is known to have done so.
    pub common_sequence: u32,
}

/// The state of one blob on one mirror.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BlobState {
    Missing,
    /// A builder is uploading the blob, or has queued the upload.
    Receiving,
    /// The file was verified and synced, and has not changed since.
    Stored,
}

/// `POST`: a `Signed<SyncRequest>` by a scheduler of the charter, to one `bool` for each blob, as
/// for [`HAS_BLOBS_PATH`]. The response waits up to 200 ms for the copies that the request starts.
pub const SYNC_BLOBS_PATH: &str = "/v1/sync-blobs";
pub const MAX_SYNCED_BLOB_COUNT: usize = 10_000;

/// Asks a mirror to obtain those of `blobs` that are placed on it, and to keep them for ten minutes
/// even if the log does not refer to them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SyncRequest {
    /// At most [`MAX_SYNCED_BLOB_COUNT`].
    pub blobs: Vec<BlobRef>,
}

impl Signable for SyncRequest {
    const DOMAIN: &'static str = "sync-request";
}

/// `GET` with a [`MissingBlobsQuery`]: a [`MissingBlobsPage`].
pub const MISSING_BLOBS_PATH: &str = "/v1/missing-blobs";
pub const MAX_MISSING_BLOB_COUNT: usize = 1_000;

#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct MissingBlobsQuery {
    /// A page lists only blobs that a record of this builder key names, and lost blobs that a record of
    /// its operator names.
    pub key: Option<PublicKey>,
    /// The `cursor` of this mirror's previous page, or 0 to list from the start.
    #[serde(default)]
    pub cursor: u64,
}

/// A header of [`MISSING_BLOBS_PATH`], with a `Signed<RestorationNotice>` in hexadecimal.
pub const RESTORATION_HEADER: &str = "hearth-restoration";

/// States that the signing builder is uploading a listed blob. That corroborates another mirror's
/// [`BlobState::Receiving`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RestorationNotice {
    /// The charter URL of the recipient, which therefore cannot pass the notice on.
    pub mirror_url: String,
}

impl RestorationNotice {
    /// Returns the value of [`RESTORATION_HEADER`].
    pub fn sign_header(self, network: &NetworkId, key: &SecretKey) -> String {
        hex::encode(encode(&Signed::new(network, key, self)))
    }

    /// Returns the notice in a value of [`RESTORATION_HEADER`], if its signature is valid.
    pub fn verify_header(network: &NetworkId, value: &[u8]) -> Option<Signed<Self>> {
        let notice: Signed<Self> = decode(&hex::decode(value).ok()?).ok()?;
        notice.verify(network).is_ok().then_some(notice)
    }
}

impl Signable for RestorationNotice {
    const DOMAIN: &'static str = "restoration-notice";
}

/// Blobs that this mirror must hold and no other mirror delivers. A builder that holds one uploads it.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MissingBlobsPage {
    /// At most [`MAX_MISSING_BLOB_COUNT`], in the order in which they were listed. A blob that stays
    /// missing is listed again about once a minute.
    pub blobs: Vec<BlobRef>,
    /// A mirror treats a cursor from before its restart as 0.
    pub cursor: u64,
}

/// `GET`: `Vec<LostOutput>`, at most [`MAX_LOST_OUTPUT_COUNT`] long. Outputs that a reader has
/// requested come first.
pub const LOST_OUTPUTS_PATH: &str = "/v1/lost-outputs";
pub const MAX_LOST_OUTPUT_COUNT: usize = 10_000;

/// An output that this mirror must hold, that no mirror delivers or is receiving, and that no builder
/// has offered. Another run of the action uploads it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostOutput {
    pub action: ActionId,
    pub output: BlobRef,
}

/// `GET <path>/<channel>/<sequence>` with an [`AvailabilityQuery`]: a [`ReleaseAvailability`].
pub const AVAILABILITY_PATH: &str = "/v1/availability";
pub const MAX_UNAVAILABLE_NAME_COUNT: usize = 1_000;
/// `GET <path>/<channel>/<sequence>` with [`AvailabilityQuery::min_size`]:
/// [`crate::status::ReleaseDisputes`] as JSON.
pub const DISPUTES_PATH: &str = "/v1/disputes";

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AvailabilityQuery {
    /// A mirror that has not applied this many log entries after 2 s answers 503.
    #[serde(default)]
    pub min_size: u64,
    /// With `platform`, restricts the answer to this package's build graph.
    pub package: Option<PackageName>,
    pub platform: Option<Platform>,
}

/// Divides the accepted packages. An unavailable one needs an output which neither the answering
/// mirror nor any mirror that it has just asked stores.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReleaseAvailability {
    pub installable_count: u32,
    pub needs_local_build_count: u32,
    pub yanked_count: u32,
    /// It includes the yanked packages that are unavailable.
    pub unavailable_count: u32,
    /// The first [`MAX_UNAVAILABLE_NAME_COUNT`] by name, after the package of the query.
    pub unavailable_packages: Vec<PackageName>,
}

/// `PUT` and `GET <path>/<id>`, with the id of [`compute_run_log_id`]: a `Signed<RunLog>` by a
/// delegated builder key, as `hearth_core::encode` writes it.
pub const RUN_LOGS_PATH: &str = "/run-logs";
/// The maximum length of [`RunLog::text`].
pub const MAX_RUN_LOG_BYTES: usize = 1 << 20;
/// The most that one request to a mirror carries, apart from chunks. It is nginx's default limit.
pub const MAX_SENT_BODY_BYTES: usize = 1 << 20;
/// The maximum size of an encoded `Signed<RunLog>`.
pub const MAX_SIGNED_RUN_LOG_BYTES: usize = MAX_RUN_LOG_BYTES + 256;

/// The end of a successful command's console output. Logs differ between runs, so no record names
/// one. One mirror keeps it while it has space.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunLog {
    pub action: ActionId,
    pub text: Vec<u8>,
}

impl Signable for RunLog {
    const DOMAIN: &'static str = "run-log";
}

/// Names the log of `action` that the builder key `signer` uploads.
pub fn compute_run_log_id(action: &ActionId, signer: &PublicKey) -> BlobId {
    BlobId(hash_in_domain("run-log-id", &(action, signer)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restoration_header_is_valid_only_in_its_network() {
        let mirror_url = "https://mirror.example.org".into();
        let notice = RestorationNotice { mirror_url };
        let network = NetworkId([1; 32]);
        let value = notice.clone().sign_header(&network, &SecretKey::generate());
        let verify_header = |network| RestorationNotice::verify_header(&network, value.as_bytes());
        assert_eq!(verify_header(network).unwrap().body, notice);
        assert!(verify_header(NetworkId([2; 32])).is_none());
    }
}
