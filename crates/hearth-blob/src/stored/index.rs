//! The header of a stored blob, and the verification of single frames against it.

use std::cell::RefCell;
use std::ops::Range;

use blake3::hazmat::{self, ChainingValue, HasherExt, Mode};
use bytes::Bytes;
use hearth_core::{BlobId, BlobRef};
use zstd::zstd_safe::{self, DCtx};

use super::{FRAME_BYTES, FrameBuffer, MAX_BLOB_BYTES};
use crate::BlobError;

/// The size of the header's fixed part, which ends with the NAR size.
pub const PREAMBLE_BYTES: usize = 24;
const ENTRY_BYTES: usize = 40;
const SKIPPABLE_FRAME_MAGIC: u32 = 0x184D_2A58;
const FORMAT_MAGIC: [u8; 4] = *b"HRTB";
const FORMAT_VERSION: u32 = 1;
/// The most that a zstd frame may exceed its contents by. Raw blocks add under 64 bytes.
pub(super) const MAX_FRAME_OVERHEAD_BYTES: usize = 256;

thread_local! {
    pub(super) static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

#[derive(Debug, Clone, PartialEq, Eq)]
struct Frame {
    stored_range: Range<u64>,
    checksum: u32,
    /// The chaining value of the frame's subtree, or the blob id if it is the only frame.
    hash: ChainingValue,
}

/// A header whose chaining values are known to merge into the blob id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FrameIndex {
    blob: BlobRef,
    frames: Vec<Frame>,
}

/// A frame that is known to belong to its blob, in both of its forms.
#[derive(Debug)]
pub struct VerifiedFrame {
    pub(super) stored: Bytes,
    pub(super) checksum: u32,
    pub(super) hash: ChainingValue,
    pub(super) nar: FrameBuffer,
}

impl VerifiedFrame {
    pub fn get_nar(&self) -> &[u8] {
        &self.nar
    }

    pub fn get_stored_size(&self) -> usize {
        self.stored.len()
    }

    /// Frees the NAR bytes, for a consumer that only copies the stored form.
    #[must_use]
    pub fn without_nar(self) -> Self {
        Self {
            nar: FrameBuffer::default(),
            ..self
        }
    }

    /// Frees the stored bytes, for a consumer that only reads the NAR.
    #[must_use]
    pub fn without_stored(self) -> Self {
        Self {
            stored: Bytes::new(),
            ..self
        }
    }
}

/// Returns the size of the header of a blob whose NAR has `nar_size` bytes.
pub fn get_header_size(nar_size: u64) -> usize {
    PREAMBLE_BYTES + ENTRY_BYTES * count_frames(nar_size)
}

/// Returns the largest valid stored size of a blob whose NAR has `nar_size` bytes.
pub fn get_max_stored_size(nar_size: u64) -> u64 {
    let overhead = get_header_size(nar_size) + count_frames(nar_size) * MAX_FRAME_OVERHEAD_BYTES;
    nar_size.saturating_add(overhead as u64)
}

fn create_truncation_error(id: BlobId, stored: &[u8]) -> BlobError {
    BlobError::corrupt(
        id,
        format!("the header is truncated after {} bytes", stored.len()),
    )
}

/// Returns the blob that a stored file claims to be. Only decoding every frame confirms the size.
pub fn parse_preamble(id: BlobId, stored: &[u8]) -> Result<BlobRef, BlobError> {
    let size = stored
        .get(..PREAMBLE_BYTES)
        .and_then(|preamble| preamble.last_chunk().copied())
        .map(u64::from_le_bytes)
        .ok_or_else(|| create_truncation_error(id, stored))?;
    if check_size(size).is_err() || !stored.starts_with(&encode_preamble(size)) {
        let reason = format!("the header is not that of stored format version {FORMAT_VERSION}");
        return Err(BlobError::corrupt(id, reason));
    }
    Ok(BlobRef { id, size })
}

impl FrameIndex {
    /// Parses and authenticates the header at the start of `stored`.
    pub fn parse(blob: BlobRef, stored: &[u8]) -> Result<Self, BlobError> {
        check_size(blob.size)?;
        let claimed_size = parse_preamble(blob.id, stored)?.size;
        let mut index = Self::new(blob);
        if claimed_size != blob.size {
            return Err(
                index.create_error(format!("its size is {claimed_size}, not {}", blob.size))
            );
        }
        let entries = stored
            .get(PREAMBLE_BYTES..get_header_size(blob.size))
            .ok_or_else(|| create_truncation_error(blob.id, stored))?;
        for &entry in entries.as_chunks::<ENTRY_BYTES>().0 {
            let [s0, s1, s2, s3, c0, c1, c2, c3, hash @ ..] = entry;
            let stored_size = u32::from_le_bytes([s0, s1, s2, s3]) as usize;
            let max_size = index.get_nar_size(index.frames.len()) + MAX_FRAME_OVERHEAD_BYTES;
            if !(1..=max_size).contains(&stored_size) {
                return Err(index.create_error(format!("frame size {stored_size} is out of range")));
            }
            index.push_frame(stored_size, u32::from_le_bytes([c0, c1, c2, c3]), hash);
        }
        index.check_root()?;
        Ok(index)
    }

    pub fn get_blob(&self) -> BlobRef {
        self.blob
    }

    pub fn get_frame_count(&self) -> usize {
        self.frames.len()
    }

    /// Returns the byte range of a frame in the stored file.
    pub fn get_stored_range(&self, frame_index: usize) -> Range<u64> {
        self.frames[frame_index].stored_range.clone()
    }

    /// Returns the stored size of a frame.
    pub fn get_frame_size(&self, frame_index: usize) -> usize {
        let Range { start, end } = self.get_stored_range(frame_index);
        (end - start) as usize
    }

    pub fn get_checksum(&self, frame_index: usize) -> u32 {
        self.frames[frame_index].checksum
    }

    /// Returns the size of the stored file.
    pub fn get_stored_size(&self) -> u64 {
        let header_size = get_header_size(self.blob.size) as u64;
        self.frames
            .last()
            .map_or(header_size, |frame| frame.stored_range.end)
    }

    /// Detects accidental damage to a frame without decompressing it. This is no proof against a
    /// forger, so it applies only to a copy that was once verified in full.
    pub fn check_checksum(&self, frame_index: usize, stored: &[u8]) -> Result<(), BlobError> {
        let frame = &self.frames[frame_index];
        let stored_size = frame.stored_range.end - frame.stored_range.start;
        if stored.len() as u64 != stored_size || crc32fast::hash(stored) != frame.checksum {
            return Err(self.create_error(format!("frame {frame_index} fails its checksum")));
        }
        Ok(())
    }

    /// Decompresses and authenticates one frame. The output buffer has a fixed size, so
    /// a decompression bomb fails instead of growing it.
    pub fn decode_frame(
        &self,
        frame_index: usize,
        stored: &[u8],
    ) -> Result<FrameBuffer, BlobError> {
        self.check_checksum(frame_index, stored)?;
        let nar_size = self.get_nar_size(frame_index);
        let mut nar = FrameBuffer::with_capacity(nar_size);
        DECOMPRESSOR
            .with_borrow_mut(|decompressor| decompressor.decompress(&mut *nar, stored))
            .map_err(|code| {
                let cause = zstd_safe::get_error_name(code);
                self.create_error(format!("frame {frame_index} does not decompress: {cause}"))
            })?;
        self.check_hash(frame_index, &nar)?;
        Ok(nar)
    }

    /// Authenticates `nar` as the bytes of a frame, and returns their hash.
    pub(super) fn check_hash(
        &self,
        frame_index: usize,
        nar: &[u8],
    ) -> Result<ChainingValue, BlobError> {
        let hash = self.frames[frame_index].hash;
        if nar.len() != self.get_nar_size(frame_index) || self.hash_frame(frame_index, nar) != hash
        {
            return Err(self.create_error(format!("frame {frame_index} does not match its hash")));
        }
        Ok(hash)
    }

    /// [`Self::decode_frame`], keeping the stored bytes for a copy that needs no recompression.
    pub fn verify_frame(
        &self,
        frame_index: usize,
        stored: Bytes,
    ) -> Result<VerifiedFrame, BlobError> {
        let nar = self.decode_frame(frame_index, &stored)?;
        let Frame { checksum, hash, .. } = self.frames[frame_index];
        Ok(VerifiedFrame {
            stored,
            checksum,
            hash,
            nar,
        })
    }

    /// Authenticates `nar` as the bytes of a frame. The result has no stored form.
    pub fn verify_nar(
        &self,
        frame_index: usize,
        nar: FrameBuffer,
    ) -> Result<VerifiedFrame, BlobError> {
        Ok(VerifiedFrame {
            stored: Bytes::new(),
            checksum: 0,
            hash: self.check_hash(frame_index, &nar)?,
            nar,
        })
    }

    pub(super) fn new(blob: BlobRef) -> Self {
        let frames = Vec::new();
        Self { blob, frames }
    }

    pub(super) fn push_frame(&mut self, stored_size: usize, checksum: u32, hash: ChainingValue) {
        let start = self.get_stored_size();
        self.frames.push(Frame {
            stored_range: start..start + stored_size as u64,
            checksum,
            hash,
        });
    }

    /// Returns the uncompressed size of a frame, which is zero past the last one.
    pub(super) fn get_nar_size(&self, frame_index: usize) -> usize {
        let offset = frame_index as u64 * FRAME_BYTES as u64;
        self.blob
            .size
            .saturating_sub(offset)
            .min(FRAME_BYTES as u64) as usize
    }

    pub(super) fn hash_frame(&self, frame_index: usize, nar: &[u8]) -> ChainingValue {
        if count_frames(self.blob.size) == 1 {
            return blake3::hash(nar).into();
        }
        blake3::Hasher::new()
            .set_input_offset(frame_index as u64 * FRAME_BYTES as u64)
            .update(nar)
            .finalize_non_root()
    }

    pub(super) fn check_root(&self) -> Result<(), BlobError> {
        let root = match self.frames.as_slice() {
            frames if frames.len() != count_frames(self.blob.size) => {
                return Err(self.create_error("frames are missing"));
            }
            [frame] => frame.hash,
            frames => {
                let (left, right) = merge_children(frames);
                hazmat::merge_subtrees_root(&left, &right, Mode::Hash).into()
            }
        };
        if root != self.blob.id.0 {
            return Err(self.create_error(format!("its contents hash to {:.16}", BlobId(root))));
        }
        Ok(())
    }

    pub(super) fn encode_header(&self) -> Vec<u8> {
        let mut header = encode_preamble(self.blob.size);
        for frame in &self.frames {
            let stored_size = (frame.stored_range.end - frame.stored_range.start) as u32;
            header.extend(stored_size.to_le_bytes());
            header.extend(frame.checksum.to_le_bytes());
            header.extend(frame.hash);
        }
        header
    }

    pub(super) fn create_error(&self, reason: impl Into<String>) -> BlobError {
        BlobError::corrupt(self.blob.id, reason)
    }
}

pub(super) fn check_size(nar_size: u64) -> Result<(), BlobError> {
    if !(1..=MAX_BLOB_BYTES).contains(&nar_size) {
        return Err(BlobError::InvalidSize(nar_size));
    }
    Ok(())
}

fn count_frames(nar_size: u64) -> usize {
    nar_size.min(MAX_BLOB_BYTES).div_ceil(FRAME_BYTES as u64) as usize
}

fn encode_preamble(nar_size: u64) -> Vec<u8> {
    let skipped_size = (get_header_size(nar_size) - 8) as u32;
    [
        &SKIPPABLE_FRAME_MAGIC.to_le_bytes()[..],
        &skipped_size.to_le_bytes(),
        &FORMAT_MAGIC,
        &FORMAT_VERSION.to_le_bytes(),
        &nar_size.to_le_bytes(),
    ]
    .concat()
}

/// Returns the chaining values of the two children of the subtree over two or more `frames`.
fn merge_children(frames: &[Frame]) -> (ChainingValue, ChainingValue) {
    let merge = |frames: &[Frame]| match frames {
        [frame] => frame.hash,
        _ => {
            let (left, right) = merge_children(frames);
            hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash)
        }
    };
    let (left, right) = frames.split_at(frames.len().next_power_of_two() / 2);
    (merge(left), merge(right))
}
