//! Frame deltas: one frame of a blob, compressed against parts of another blob, the *base*.
//!
//! ```text
//! u8           the number of base blocks, at most `MAX_BLOCK_COUNT`
//! per block:   u32 its index in the base's NAR, in increasing order
//! the rest     a patch of the concatenation of those blocks, or the stored frame if there are none
//! ```
//!
//! Nothing in a delta is trusted. Its result must match the frame's chaining value.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::index::MAX_FRAME_OVERHEAD_BYTES;
use super::patch::{apply_patch, encode_patch};
use super::{FRAME_BYTES, FrameIndex, VerifiedFrame};
use crate::BlobError;

const BLOCK_BYTES: u64 = 64 << 10;
const MAX_BLOCK_COUNT: usize = 32;
/// A base of up to this size is used whole, and needs no anchors.
const MAX_UNSAMPLED_BYTES: u64 = FRAME_BYTES as u64;
/// The mean distance between anchors, unless that would exceed [`MAX_ANCHOR_COUNT`].
const MIN_ANCHOR_SPACING_BYTES: u64 = 256;
pub(super) const MAX_ANCHOR_COUNT: u64 = 1 << 20;

/// Random access to a NAR.
pub trait NarReader {
    fn get_nar_size(&self) -> u64;

    /// Appends the bytes of `range`, which must end within the NAR, to `output`.
    fn read_range(&self, range: Range<u64>, output: &mut Vec<u8>) -> Result<(), BlobError>;
}

/// Locates the blocks of a base that share content with a frame, wherever that content has moved.
#[derive(Debug)]
pub struct BaseIndex {
    anchor_spacing: u32,
    /// The hash and the block index of each anchor, sorted.
    anchors: Box<[(u32, u32)]>,
}

impl BaseIndex {
    /// Reads the frames `frame_indexes` of `base`, which are those that the receiver has.
    pub fn build(base: &impl NarReader, frame_indexes: &[usize]) -> Result<Self, BlobError> {
        let size = base.get_nar_size();
        let anchor_spacing = (size / MAX_ANCHOR_COUNT).max(MIN_ANCHOR_SPACING_BYTES) as u32;
        let mut anchors = Vec::new();
        let mut frame = Vec::new();
        if size > MAX_UNSAMPLED_BYTES {
            for &frame_index in frame_indexes {
                read_frame(base, frame_index, &mut frame)?;
                let start = frame_index as u64 * FRAME_BYTES as u64;
                visit_anchors(&frame, anchor_spacing, |hash, offset| {
                    anchors.push((hash, ((start + offset as u64) / BLOCK_BYTES) as u32));
                });
            }
        }
        anchors.sort_unstable();
        anchors.dedup();
        Ok(Self {
            anchor_spacing,
            anchors: anchors.into(),
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.anchors)
    }

    /// Returns the delta of the frame whose NAR bytes are `nar`, or `None` if `base` shares no
    /// content with it. `base` is the NAR that this index was built from.
    pub fn encode_delta(
        &self,
        base: &impl NarReader,
        frame_index: usize,
        nar: &[u8],
    ) -> Result<Option<Vec<u8>>, BlobError> {
        let block_indexes = match base.get_nar_size() {
            size @ ..=MAX_UNSAMPLED_BYTES => (0..size.div_ceil(BLOCK_BYTES) as u32).collect(),
            _ => self.select_blocks(frame_index, nar),
        };
        if block_indexes.is_empty() {
            return Ok(None);
        }
        let mut delta = vec![block_indexes.len() as u8];
        delta.extend(block_indexes.iter().flat_map(|index| index.to_le_bytes()));
        encode_patch(&read_blocks(base, &block_indexes)?, nar, &mut delta)?;
        Ok(Some(delta))
    }

    /// Returns the indexes of the blocks that have the most anchors in common with `nar`, sorted.
    fn select_blocks(&self, frame_index: usize, nar: &[u8]) -> Vec<u32> {
        let mut match_counts = BTreeMap::<u32, u32>::new();
        let mut block_index = (frame_index as u64 * FRAME_BYTES as u64 / BLOCK_BYTES) as u32;
        visit_anchors(nar, self.anchor_spacing, |hash, _| {
            // Content that the base repeats counts for the block nearest to the previous match.
            let index = self
                .anchors
                .partition_point(|&anchor| anchor < (hash, block_index));
            let nearest = self.anchors[index.saturating_sub(1)..]
                .iter()
                .take(2)
                .filter(|anchor| anchor.0 == hash)
                .min_by_key(|anchor| anchor.1.abs_diff(block_index));
            if let Some(anchor) = nearest {
                block_index = anchor.1;
                *match_counts.entry(block_index).or_default() += 1;
            }
        });
        let mut block_indexes = Vec::from_iter(match_counts.keys().copied());
        block_indexes.sort_by_key(|index| Reverse(match_counts[index]));
        block_indexes.truncate(MAX_BLOCK_COUNT);
        block_indexes.sort_unstable();
        block_indexes
    }
}

/// Calls `visit` with the hash and the offset of each anchor: a position that the 32 bytes before
/// it select, about once in `spacing` bytes and at most once in a quarter of that.
pub(super) fn visit_anchors(bytes: &[u8], spacing: u32, mut visit: impl FnMut(u32, usize)) {
    const MULTIPLIER: u64 = 0x9E37_79B9_7F4A_7C15;
    let threshold = u64::MAX / u64::from(spacing);
    let mut state = 0u64;
    let mut min_offset = 0;
    for (offset, &byte) in bytes.iter().enumerate() {
        let product = (byte as u64 + 1).wrapping_mul(MULTIPLIER);
        state = (state << 2).wrapping_add(product ^ (product >> 29));
        let hash = state.wrapping_mul(MULTIPLIER);
        if hash < threshold && offset >= min_offset {
            min_offset = offset + spacing as usize / 4;
            visit((hash >> 16) as u32, offset);
        }
    }
}

/// Replaces the contents of `frame` with the frame `frame_index` of `nar`.
pub(super) fn read_frame(
    nar: &impl NarReader,
    frame_index: usize,
    frame: &mut Vec<u8>,
) -> Result<(), BlobError> {
    let start = frame_index as u64 * FRAME_BYTES as u64;
    frame.clear();
    nar.read_range(
        start..nar.get_nar_size().min(start + FRAME_BYTES as u64),
        frame,
    )
}

/// `block_indexes` are increasing, and each block starts within `base`.
fn read_blocks(base: &impl NarReader, block_indexes: &[u32]) -> Result<Vec<u8>, BlobError> {
    let max_size = (block_indexes.len() as u64 * BLOCK_BYTES).min(base.get_nar_size());
    let mut blocks = Vec::with_capacity(max_size as usize);
    for run in block_indexes.chunk_by(|left, right| left + 1 == *right) {
        let start = u64::from(run[0]) * BLOCK_BYTES;
        let end = (start + run.len() as u64 * BLOCK_BYTES).min(base.get_nar_size());
        base.read_range(start..end, &mut blocks)?;
    }
    Ok(blocks)
}

/// Splits `delta` into its block indexes and its body.
fn parse_delta(delta: &[u8], base_size: u64) -> Option<(Vec<u32>, &[u8])> {
    let (&block_count, rest) = delta.split_first()?;
    let (entries, body) = rest.split_at_checked(4 * usize::from(block_count))?;
    let entries = entries.as_chunks().0.iter().copied();
    let block_indexes: Vec<_> = entries.map(u32::from_le_bytes).collect();
    let is_valid = block_indexes.len() <= MAX_BLOCK_COUNT
        && block_indexes.is_sorted_by(|left, right| left < right)
        && block_indexes
            .last()
            .is_none_or(|&index| u64::from(index) * BLOCK_BYTES < base_size);
    is_valid.then_some((block_indexes, body))
}

impl FrameIndex {
    /// Returns the size limit of a frame's delta: that of its largest stored form, with no blocks.
    pub fn get_max_delta_size(&self, frame_index: usize) -> usize {
        1 + self.get_nar_size(frame_index) + MAX_FRAME_OVERHEAD_BYTES
    }

    /// Applies `delta` to `base`, and authenticates the result, which may have no stored form.
    pub fn verify_delta(
        &self,
        frame_index: usize,
        delta: &Bytes,
        base: &impl NarReader,
    ) -> Result<VerifiedFrame, BlobError> {
        let create_error =
            |reason| self.create_error(format!("the delta of frame {frame_index} {reason}"));
        let (block_indexes, body) = parse_delta(delta, base.get_nar_size())
            .ok_or_else(|| create_error("has an invalid block list"))?;
        if block_indexes.is_empty() {
            return self.verify_frame(frame_index, delta.slice_ref(body));
        }
        let blocks = read_blocks(base, &block_indexes)?;
        let nar = apply_patch(&blocks, body, self.get_nar_size(frame_index))
            .ok_or_else(|| create_error("has an invalid patch"))?;
        Ok(VerifiedFrame {
            stored: Bytes::new(),
            checksum: self.get_checksum(frame_index),
            hash: self.check_hash(frame_index, &nar)?,
            nar,
        })
    }
}
