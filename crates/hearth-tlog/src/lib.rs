//! The transparency log's formats: the RFC 6962 Merkle tree and the C2SP `tlog-tiles`,
//! `signed-note`, `tlog-checkpoint`, `tlog-cosignature` and `tlog-witness` encodings.
//!
//! This crate knows no runtime, clock, file or socket. Tiles are untrusted input: a proof that is
//! generated from them means nothing until it is verified against a signed root.

mod checkpoint;
mod error;
mod note;
mod proof;
mod tile;
mod tile_reader;
mod tree;

pub use checkpoint::{Checkpoint, SignedCheckpoint};
pub use error::Error;
pub use note::{KeyType, MAX_NOTE_BYTES, MAX_NOTE_SIGNATURES, NoteKey, NoteSignature, NoteSigner};
pub use proof::{
    MultiProof, SubtreeReader, compute_root, prove_consistency, prove_inclusion,
    verify_consistency, verify_inclusion,
};
pub use tile::{
    MAX_ENTRY_BYTES, TILE_HEIGHT, TILE_WIDTH, TileId, TileKind, append_bundle_entry,
    list_new_tiles, split_bundle,
};
pub use tile_reader::{HashTile, TileReader};
pub use tree::{Frontier, Hash, MemoryTree, hash_children, hash_leaf};
