//! The tables that a replica keeps besides those of `hearth-state`. Changing a row's encoding
//! requires a new `storage::INDEX_VERSION`.

use borsh::BorshSerialize;
use hearth_store::Key;

/// The hash of an admitted submission other than a record. The row is its leaf index.
#[derive(BorshSerialize)]
pub(super) struct SubmissionKey(pub [u8; 32]);

impl Key for SubmissionKey {
    const TABLE: u8 = 128;
    type Row = u64;
}

/// The leaf index of a `Schedule` entry. The row is the leaf index of its `Seed` entry.
#[derive(BorshSerialize)]
pub(super) struct SeedKey(pub u64);

impl Key for SeedKey {
    const TABLE: u8 = 129;
    type Row = u64;
}
