//! The Nix archive format (NAR): the canonical serialization of a file tree.
//!
//! An archive is a sequence of tokens. A token is a little-endian `u64` length, that many bytes,
//! and zeros up to a multiple of eight.

mod duplicates;
mod parse;
mod tree;
mod tree_reader;
mod unpack;
mod write;

pub use parse::{NarParser, NarVisitor};
pub use tree::Tree;
pub use tree_reader::TreeReader;
pub use unpack::{Unpacker, unpack_nar};
pub use write::{hash_path, write_file_nar, write_nar};

/// The deepest nesting of directories. Unpacking holds one file descriptor per level.
pub const MAX_DEPTH: usize = 128;
/// The most directory entries in one archive.
const MAX_ENTRY_COUNT: u64 = 4_000_000;
/// The longest file name, which is Linux's `NAME_MAX`.
const MAX_NAME_BYTES: usize = 255;
/// The longest symlink target, which is Linux's `PATH_MAX` without the terminator.
const MAX_TARGET_BYTES: usize = 4095;

const MAGIC: &[u8] = b"nix-archive-1";

fn get_padding_size(length: u64) -> usize {
    (length.wrapping_neg() % 8) as usize
}
