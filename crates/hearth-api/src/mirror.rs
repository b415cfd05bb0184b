//! What a mirror tells the scheduler. `hearth-fetch` has the blob paths and `hearth-evidence` the
//! evidence paths.

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{ActionId, BlobRef};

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
