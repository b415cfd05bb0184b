//! Blobs: NAR archives, the stored format that carries them, and the directory that holds them.
//!
//! Everything here is synchronous and streaming. Parsers and encoders implement [`std::io::Write`]
//! or take slices, and have a `finish` method that reports truncation. `docs/blobs.md` specifies
//! the formats.

mod diff;
mod directory;
mod error;
mod failure;
mod nar;
mod stored;

pub use diff::{ByteRange, FileDifference, Node, TreeDifference, diff_trees};
pub use directory::{BlobDirectory, Durability, PendingBlob, PendingCopy, get_blob_path};
pub use error::BlobError;
pub use failure::ReadFailure;
pub use nar::{
    MAX_DEPTH, NarParser, NarVisitor, Tree, TreeReader, Unpacker, hash_path, unpack_nar,
    write_file_nar, write_nar,
};
pub use stored::{
    BaseIndex, Decoder, Encoder, FRAME_BYTES, FrameBuffer, FrameIndex, MAX_BLOB_BYTES,
    MAX_REPEATED_FRAME_COUNT, NarReader, PREAMBLE_BYTES, PartialNar, VerifiedFrame, decode_nar,
    encode_nar, encode_path, get_header_size, get_max_stored_size, parse_preamble,
    release_cached_memory, split_at_frames,
};
