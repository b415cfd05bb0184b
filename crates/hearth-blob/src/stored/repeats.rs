//! Finds the frames whose content a blob repeats, as it does for each further name of a hard-linked
//! file. A receiver that holds those frames can use the blob as its own delta base.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io;
use std::ops::Range;

use super::delta::{MAX_ANCHOR_COUNT, read_frame, visit_anchors};
use super::{FRAME_BYTES, FrameIndex, NarReader, VerifiedFrame};
use crate::BlobError;

/// The most frames that a receiver keeps in memory as a base.
pub const MAX_REPEATED_FRAME_COUNT: usize = 64;
const MIN_MEAN_CHUNK_BYTES: u64 = 2048;
/// Repeats are used if they save at least one part in this many of the stored size.
const MIN_SAVINGS_DIVISOR: u64 = 4;

impl FrameIndex {
    /// Returns the sorted indexes of the frames whose chunks recur in later frames, or none if that
    /// saves little. It reads all of `nar`, which is this blob.
    pub fn find_repeated_frames(&self, nar: &impl NarReader) -> Result<Vec<usize>, BlobError> {
        let spacing = (nar.get_nar_size() / MAX_ANCHOR_COUNT).max(MIN_MEAN_CHUNK_BYTES) as u32;
        let mut first_frame_indexes = HashMap::new();
        let mut frame = Vec::new();
        let mut saved_bytes = vec![0; self.get_frame_count()];
        for frame_index in 0..self.get_frame_count() {
            read_frame(nar, frame_index, &mut frame)?;
            let mut start = 0;
            let stored_size = self.get_frame_size(frame_index) as u64;
            visit_anchors(&frame, spacing, |_, end| {
                let chunk = &frame[std::mem::replace(&mut start, end)..end];
                let key = (crc32fast::hash(chunk), chunk.len() as u32);
                let first_index = *first_frame_indexes.entry(key).or_insert(frame_index);
                if first_index != frame_index {
                    saved_bytes[first_index] +=
                        chunk.len() as u64 * stored_size / frame.len() as u64;
                }
            });
        }
        let mut frame_indexes: Vec<_> = (0..self.get_frame_count())
            .filter(|&index| saved_bytes[index] > self.get_frame_size(index) as u64 / 2)
            .collect();
        frame_indexes.sort_by_key(|&index| Reverse(saved_bytes[index]));
        frame_indexes.truncate(MAX_REPEATED_FRAME_COUNT);
        let total_saved_bytes: u64 = frame_indexes.iter().map(|&index| saved_bytes[index]).sum();
        if total_saved_bytes < self.get_stored_size() / MIN_SAVINGS_DIVISOR {
            return Ok(Vec::new());
        }
        frame_indexes.sort_unstable();
        Ok(frame_indexes)
    }
}

/// Some frames of a NAR, in memory.
#[derive(Debug)]
pub struct PartialNar {
    pub nar_size: u64,
    pub frames: BTreeMap<usize, VerifiedFrame>,
}

impl NarReader for PartialNar {
    fn get_nar_size(&self) -> u64 {
        self.nar_size
    }

    fn read_range(&self, range: Range<u64>, output: &mut Vec<u8>) -> Result<(), BlobError> {
        for (frame_index, range) in split_at_frames(range) {
            let frame = self
                .frames
                .get(&frame_index)
                .ok_or_else(|| io::Error::other(format!("the base lacks frame {frame_index}")))?;
            output.extend(&frame.get_nar()[range]);
        }
        Ok(())
    }
}

/// Returns the index of each frame that `range` of a NAR overlaps, and the range within that frame.
pub fn split_at_frames(range: Range<u64>) -> impl Iterator<Item = (usize, Range<usize>)> {
    let frame_bytes = FRAME_BYTES as u64;
    (range.start / frame_bytes..range.end.div_ceil(frame_bytes)).map(move |frame_index| {
        let clamp_offset = |offset: u64| {
            offset
                .saturating_sub(frame_index * frame_bytes)
                .min(frame_bytes) as usize
        };
        (
            frame_index as usize,
            clamp_offset(range.start)..clamp_offset(range.end),
        )
    })
}
