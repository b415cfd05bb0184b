use crate::TileId;

/// Why a proof, tile or note was refused or could not be produced.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("leaf index {index} is outside a tree of size {tree_size}")]
    IndexOutOfRange { index: u64, tree_size: u64 },
    #[error("leaf indexes must be non-empty and strictly increasing")]
    UnsortedIndexes,
    #[error("old tree size {old_size} exceeds new tree size {new_size}")]
    SizeDecreased { old_size: u64, new_size: u64 },
    #[error("the proof has {hash_count} hashes, which does not fit a tree of size {tree_size}")]
    ProofLength { hash_count: usize, tree_size: u64 },
    #[error("the proof does not yield the root hash of the tree of size {tree_size}")]
    RootMismatch { tree_size: u64 },
    #[error("subtree {index} of height {height} is not in the tree")]
    MissingSubtree { height: u8, index: u64 },
    #[error("cannot read {tile}: {cause}")]
    TileUnavailable { tile: TileId, cause: String },
    #[error("malformed {kind}: {cause}")]
    Malformed { kind: &'static str, cause: String },
    #[error("the signature of key {name:?} is invalid")]
    InvalidSignature { name: String },
}

impl Error {
    pub(crate) fn malformed(kind: &'static str, cause: impl Into<String>) -> Self {
        Self::Malformed {
            kind,
            cause: cause.into(),
        }
    }
}
