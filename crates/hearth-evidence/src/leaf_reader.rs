//! Reads the published leaves in order, for the mirror's own state, or from another machine.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use hearth_io::{CancellationToken, HttpClient, HttpUrl};
use hearth_tlog::{Hash, SignedCheckpoint, hash_leaf};
use tokio::time::timeout;

use crate::files::{BufferBudget, FileSource, HttpFiles};
use crate::layout::{EVIDENCE_DIRECTORY, FRAME_HEADER_BYTES, FileName, Head};
use crate::{EvidenceService, ReadError, Snapshot};

const MAX_PAGE_BYTES: u64 = 1 << 20;
/// How long a read waits for a new leaf.
const POLL_WAIT: Duration = Duration::from_secs(1);

/// Consecutive leaves under a verified checkpoint.
#[derive(Debug)]
pub struct LeafPage {
    pub leaves: Vec<Vec<u8>>,
    /// The offset of the next leaf.
    pub next_offset: u64,
    /// Whether the page ends at a head that covers all that the log held when the mirror started.
    pub is_current: bool,
}

impl EvidenceService {
    /// Returns the root of the first `size` leaves. It fails unless they are served within `wait`.
    pub async fn compute_root(&self, size: u64, wait: Duration) -> Result<Hash, ReadError> {
        self.wait_for_size(size, wait).await;
        let head = self.0.head.borrow().clone();
        let head = head.filter(|head| head.get_size() >= size).ok_or_else(|| {
            std::io::Error::other(format!("the evidence has fewer than {size} leaves"))
        })?;
        let mut snapshot = self.create_snapshot(head);
        let compute =
            move || snapshot.create_proof(|reader| hearth_tlog::compute_root(reader, size));
        tokio::task::spawn_blocking(compute)
            .await
            .map_err(std::io::Error::other)?
    }

    /// Returns the leaves from byte `offset` of the leaf file, which is 0 or an earlier page's
    /// `next_offset`. After a second without any, the page is empty. Unless `was_current`, a current
    /// page is returned at once.
    pub async fn read_leaves(&self, offset: u64, was_current: bool) -> Result<LeafPage, ReadError> {
        let mut heads = self.0.head.subscribe();
        let has_news = |head: &Option<Arc<Head>>| {
            let accepts_empty_page = !was_current && self.0.has_caught_up.load(Relaxed);
            head.as_ref().is_some_and(|head| {
                head.leaf_file_size > offset
                    || (accepts_empty_page && head.leaf_file_size == offset)
            })
        };
        // The head is read afterward, so the timeout needs no handling.
        let _ = timeout(POLL_WAIT, heads.wait_for(has_news)).await;
        let (head, has_caught_up) = {
            let head = heads.borrow();
            (head.clone(), self.0.has_caught_up.load(Relaxed))
        };
        let end = head.as_ref().map(|head| head.leaf_file_size);
        let (leaves, next_offset) = match head.filter(|head| head.leaf_file_size > offset) {
            None => (Vec::new(), offset),
            Some(head) => {
                let mut snapshot = self.create_snapshot(head);
                let task = tokio::task::spawn_blocking(move || snapshot.read_frames(offset));
                let result = task.await.map_err(std::io::Error::other)?;
                result.inspect_err(|_| self.0.needs_check.store(true, Relaxed))?
            }
        };
        Ok(LeafPage {
            leaves,
            next_offset,
            is_current: has_caught_up && end == Some(next_offset),
        })
    }
}

/// Reads every leaf under a mirror's current checkpoint. Neither is verified. Use it from a blocking
/// thread only.
pub struct LeafReader {
    files: Arc<dyn FileSource>,
    head: Arc<Head>,
    offset: u64,
}

impl LeafReader {
    pub fn open(
        http: HttpClient,
        mirror_url: &HttpUrl,
        cancellation: CancellationToken,
    ) -> Result<Self, ReadError> {
        let files: Arc<dyn FileSource> = Arc::new(HttpFiles {
            http,
            url: mirror_url.join(EVIDENCE_DIRECTORY),
            runtime: tokio::runtime::Handle::current(),
            received_bytes: BufferBudget::default().create_counter(),
            cancellation,
        });
        Ok(Self {
            head: Snapshot::read_head(files.clone())?.head,
            files,
            offset: 0,
        })
    }

    pub fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.head.checkpoint
    }

    /// Returns at least one leaf, and fails after the last.
    pub fn read_page(&mut self) -> Result<Vec<Vec<u8>>, ReadError> {
        // A snapshot limits the bytes that it reads.
        let mut snapshot = Snapshot::new(self.files.clone(), self.head.clone(), Arc::default());
        let (leaves, next_offset) = snapshot.read_frames(self.offset)?;
        self.offset = next_offset;
        Ok(leaves)
    }
}

impl Snapshot {
    /// Returns leaves that match their stored hashes, and the offset after them.
    pub fn read_frames(&mut self, offset: u64) -> Result<(Vec<Vec<u8>>, u64), ReadError> {
        let end = self.head.leaf_file_size.min(offset + MAX_PAGE_BYTES);
        let bytes = self
            .read_ranges(&[(FileName::Leaves, offset..end)])?
            .remove(0);
        let mut rest = &bytes[..];
        let mut leaves = Vec::new();
        while let Some((header, body)) = rest.split_first_chunk::<FRAME_HEADER_BYTES>()
            && let Some((leaf, next)) =
                body.split_at_checked(u16::from_le_bytes([header[8], header[9]]).into())
        {
            leaves.push(leaf.to_vec());
            rest = next;
        }
        let index = bytes
            .first_chunk()
            .map_or(0, |index| u64::from_le_bytes(*index))
            .min(self.head.get_size());
        let [start, stop] =
            [index, index + leaves.len() as u64].map(|each| each * size_of::<Hash>() as u64);
        let hashes = self
            .read_ranges(&[(FileName::Hashes { level: 0 }, start..stop)])?
            .remove(0);
        if leaves.is_empty() || !leaves.iter().flat_map(|leaf| hash_leaf(leaf)).eq(hashes) {
            return Err(ReadError::corrupt(format!(
                "the leaves at offset {offset} do not match their hashes"
            )));
        }
        Ok((leaves, end - rest.len() as u64))
    }
}
