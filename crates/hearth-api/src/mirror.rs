//! What a mirror tells the scheduler. `hearth-fetch` has the blob paths and `hearth-evidence` the
//! evidence paths.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, BlobId, BlobRef, PublicKey, Signable, hash_in_domain};

/// `GET`: `Vec<LostOutput>`, at most [`MAX_LOST_OUTPUT_COUNT`] long.
pub const LOST_OUTPUTS_PATH: &str = "/v1/lost-outputs";
pub const MAX_LOST_OUTPUT_COUNT: usize = 10_000;

/// A bound output that this mirror should hold and could not get from any other. Another run of
/// the action uploads it again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LostOutput {
    pub action: ActionId,
    pub output: BlobRef,
}

/// `POST`: at most [`MAX_QUERIED_BLOB_COUNT`] `BlobId`s to one `bool` each, which is true if the
/// mirror holds the blob.
pub const HAS_BLOBS_PATH: &str = "/v1/has-blobs";
pub const MAX_QUERIED_BLOB_COUNT: usize = 100_000;

/// `PUT` and `GET <path>/<id>`, with the id of [`compute_run_log_id`]: a `Signed<RunLog>` by a
/// delegated builder key, as `hearth_core::encode` writes it.
pub const RUN_LOGS_PATH: &str = "/run-logs";
/// The maximum length of [`RunLog::text`].
pub const MAX_RUN_LOG_BYTES: usize = 1 << 20;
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
