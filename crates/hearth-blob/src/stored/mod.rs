//! The stored blob format: what mirrors keep on disk and send over HTTP.
//!
//! ```text
//! u32 0x184D2A58   zstd skippable frame, so `zstd -d` turns the file into the NAR
//! u32              size of the rest of the header
//! "HRTB", u32 1    format and version
//! u64              NAR size
//! per frame:       u32 stored size, u32 CRC-32 of the stored bytes, 32-byte BLAKE3 chaining value
//! per frame:       a zstd frame of the next `FRAME_BYTES` of the NAR
//! ```
//!
//! A frame is a whole subtree of the BLAKE3 tree, so the chaining values merge into the blob id and
//! then authenticate each frame by itself. Sizes and checksums are not authenticated: two valid
//! copies of a blob may differ in them.

mod buffer;
mod decode;
mod delta;
mod encode;
mod index;
mod matcher;
mod patch;
mod repeats;

pub use buffer::FrameBuffer;
pub use decode::{Decoder, decode_nar};
pub use delta::{BaseIndex, NarReader};
pub use encode::{Encoder, encode_nar, encode_path};
pub use index::{
    FrameIndex, PREAMBLE_BYTES, VerifiedFrame, get_header_size, get_max_stored_size, parse_preamble,
};
pub use repeats::{MAX_REPEATED_FRAME_COUNT, PartialNar, split_at_frames};

/// The NAR bytes in every frame but the last. It must be a power of two of at least 1,024.
pub const FRAME_BYTES: usize = 512 << 10;
/// The largest NAR archive, whose header takes 5 MiB.
pub const MAX_BLOB_BYTES: u64 = 64 << 30;

/// Frees the idle frame buffers, and the work space of this thread's zstd contexts.
pub fn release_cached_memory() {
    FrameBuffer::clear_pool();
    encode::COMPRESSOR.set(zstd::zstd_safe::CCtx::create());
    index::DECOMPRESSOR.set(zstd::zstd_safe::DCtx::create());
}
