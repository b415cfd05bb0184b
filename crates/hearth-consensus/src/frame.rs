//! The bytes of a segment file: a header, then one frame per entry.
//!
//! ```text
//! header = "HEARTHSG" | version u32 | salt u32 | CRC-32 of the preceding bytes
//! frame  = body length u32 | index u64 | synced count u64 | CRC-32 of the body
//!          | CRC-32 of the preceding bytes, seeded with the salt | body (a borsh `Entry`)
//! ```
//!
//! The synced count is the number of entries that were durable when the frame was written. It
//! separates a torn write from the corruption of durable data. The salt keeps a command's content
//! from passing as a frame.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::types::Entry;

const MAGIC: [u8; 8] = *b"HEARTHSG";
const VERSION: u32 = 1;
pub(crate) const SEGMENT_HEADER_BYTES: usize = 20;
const FRAME_HEADER_BYTES: usize = 28;

fn compute_checksum(salt: u32, bytes: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial(salt);
    hasher.update(bytes);
    hasher.finalize().to_le_bytes()
}

/// Encodes `value` followed by its checksum.
pub(crate) fn encode_checksummed(salt: u32, value: &impl BorshSerialize) -> Vec<u8> {
    let mut bytes = hearth_io::wire::encode(value);
    bytes.extend(compute_checksum(salt, &bytes));
    bytes
}

/// Returns the bytes before a matching trailing checksum.
pub(crate) fn strip_checksum(salt: u32, bytes: &[u8]) -> Option<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk::<4>()?;
    (!content.is_empty() && compute_checksum(salt, content) == *checksum).then_some(content)
}

pub(crate) fn encode_segment_header(salt: u32) -> Vec<u8> {
    encode_checksummed(0, &(MAGIC, VERSION, salt))
}

/// Returns the salt, or `None` for a corrupt header. Another version is an error, not corruption.
pub(crate) fn decode_segment_header(segment: &[u8]) -> io::Result<Option<u32>> {
    let header = segment
        .get(..SEGMENT_HEADER_BYTES)
        .and_then(|header| strip_checksum(0, header));
    match header
        .map(borsh::from_slice::<([u8; 8], u32, u32)>)
        .transpose()?
    {
        Some((MAGIC, VERSION, salt)) => Ok(Some(salt)),
        Some((MAGIC, version, _)) => Err(io::Error::other(format!(
            "unsupported segment version {version}: this program reads version {VERSION}"
        ))),
        _ => Ok(None),
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct FrameHeader {
    body_length: u32,
    index: u64,
    synced_count: u64,
    body_checksum: [u8; 4],
}

fn decode_frame_header(salt: u32, bytes: &[u8]) -> Option<FrameHeader> {
    borsh::from_slice(strip_checksum(salt, bytes.get(..FRAME_HEADER_BYTES)?)?).ok()
}

pub(crate) fn append_frame(
    buffer: &mut Vec<u8>,
    salt: u32,
    entry: &Entry,
    synced_count: u64,
) -> io::Result<()> {
    let body_start = buffer.len() + FRAME_HEADER_BYTES;
    buffer.resize(body_start, 0);
    entry.serialize(buffer)?;
    let (before_body, body) = buffer.split_at_mut(body_start);
    let header = FrameHeader {
        body_length: u32::try_from(body.len()).map_err(io::Error::other)?,
        index: entry.position.index,
        synced_count,
        body_checksum: compute_checksum(0, body),
    };
    before_body[body_start - FRAME_HEADER_BYTES..]
        .copy_from_slice(&encode_checksummed(salt, &header));
    Ok(())
}

/// Decodes the frame of entry `index` at the start of `bytes`, and returns its length too.
pub(crate) fn decode_frame(salt: u32, index: u64, bytes: &[u8]) -> Option<(Entry, usize)> {
    let header = decode_frame_header(salt, bytes).filter(|header| header.index == index)?;
    let length = FRAME_HEADER_BYTES + header.body_length as usize;
    let body = bytes.get(FRAME_HEADER_BYTES..length)?;
    if compute_checksum(0, body) != header.body_checksum {
        return None;
    }
    Some((borsh::from_slice(body).ok()?, length))
}

/// Whether a frame anywhere in `tail` shows that entry `index` had been durable.
pub(crate) fn proves_durability(salt: u32, index: u64, tail: &[u8]) -> bool {
    tail.windows(FRAME_HEADER_BYTES)
        .filter_map(|window| decode_frame_header(salt, window))
        .any(|header| {
            let is_plausible =
                header.synced_count <= header.index && header.index <= index + tail.len() as u64;
            is_plausible && header.synced_count > index
        })
}
