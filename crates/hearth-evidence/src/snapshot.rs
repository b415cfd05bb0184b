//! Reads leaves, index entries and proofs from the files that one head names.
//!
//! Every method takes a batch, so that a remote reader makes one round trip for it. The files may
//! be hostile: all reads count against one budget, and no value in them can cause a panic.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use hearth_core::{Entry, decode};
use hearth_tlog::{Hash, SubtreeReader, hash_children};
use hearth_verify::{Leaf, MAX_BUNDLE_BYTES};

use crate::cache::Cache;
use crate::files::{DirectoryFiles, FileRange, FileSource, coalesce_ranges};
use crate::index::{OpenRun, find_locations};
use crate::layout::{
    EVIDENCE_DIRECTORY, FRAME_HEADER_BYTES, FileName, HASH_LEVEL_HEIGHT, Head, IndexKind, Key,
    Location,
};
use crate::{LookupError, ReadError};

/// The most bytes that one snapshot reads, apart from the gaps between coalesced ranges.
pub(crate) const MAX_READ_BYTES: u64 = 4 * MAX_BUNDLE_BYTES as u64;
/// The gaps hold unrelated entries. Past this many bytes of them, ranges are read separately.
const MAX_GAP_READ_BYTES: u64 = MAX_BUNDLE_BYTES as u64;
/// The most locations that one batch of lookups returns.
const MAX_LOCATION_COUNT: usize = 4 << 20;
/// The most runs in one index, which is enough for 4 billion leaves.
const MAX_RUN_COUNT: usize = 1024;

/// A leaf with its decoded entry.
pub(crate) type DecodedLeaf = (Leaf, Entry);

/// The evidence under one checkpoint, for one request.
pub struct Snapshot {
    files: Arc<dyn FileSource>,
    pub(crate) head: Arc<Head>,
    pub(crate) cache: Arc<Cache>,
    pub(crate) remaining_bytes: u64,
    remaining_gap_bytes: u64,
    /// Those of the leaves that were read, by leaf index.
    pub(crate) leaf_locations: HashMap<u64, Location>,
}

impl Snapshot {
    /// Opens the current head of the mirror, or of the copy of one, in `mirror_directory`.
    pub fn open(mirror_directory: &Path) -> Result<Self, ReadError> {
        Self::read_head(Arc::new(DirectoryFiles(
            mirror_directory.join(EVIDENCE_DIRECTORY),
        )))
    }

    pub(crate) fn read_head(files: Arc<dyn FileSource>) -> Result<Self, ReadError> {
        let head = Head::from_bytes(&files.read_head()?)?;
        Ok(Self::new(files, Arc::new(head), Arc::default()))
    }

    pub(crate) fn new(files: Arc<dyn FileSource>, head: Arc<Head>, cache: Arc<Cache>) -> Self {
        Self {
            files,
            head,
            cache,
            remaining_bytes: MAX_READ_BYTES,
            remaining_gap_bytes: MAX_GAP_READ_BYTES,
            leaf_locations: HashMap::new(),
        }
    }

    pub(crate) fn read_ranges(&mut self, ranges: &[FileRange]) -> Result<Vec<Bytes>, ReadError> {
        let sum_lengths = |ranges: &[FileRange]| {
            ranges
                .iter()
                .map(|(_, range)| range.end - range.start)
                .sum::<u64>()
        };
        // Overlapping ranges are read once but may be copied separately, so each counts.
        let byte_count = sum_lengths(ranges);
        self.remaining_bytes = self
            .remaining_bytes
            .checked_sub(byte_count)
            .ok_or(LookupError::TooLarge)?;
        let coalesced = self
            .files
            .coalesces_ranges()
            .then(|| coalesce_ranges(ranges));
        let coalesced = coalesced.and_then(|coalesced| {
            let gap_bytes = sum_lengths(&coalesced.0).saturating_sub(byte_count);
            self.remaining_gap_bytes = self.remaining_gap_bytes.checked_sub(gap_bytes)?;
            Some(coalesced)
        });
        let (reads, read_indexes) =
            coalesced.unwrap_or_else(|| (ranges.to_vec(), Vec::from_iter(0..ranges.len())));
        let contents = self.files.read_ranges(&reads)?;
        let slices = ranges.iter().zip(read_indexes).map(|((_, range), index)| {
            let offset = reads[index].1.start;
            contents[index].slice((range.start - offset) as usize..(range.end - offset) as usize)
        });
        Ok(slices.collect())
    }

    fn open_runs(&mut self, kind: IndexKind) -> Result<Vec<Arc<OpenRun>>, ReadError> {
        let runs = self.head.indexes[kind as usize].runs.clone();
        if runs.len() > MAX_RUN_COUNT {
            return Err(ReadError::corrupt("the head lists too many index runs"));
        }
        let mut open_runs = Vec::new();
        let mut missing_runs = Vec::new();
        for run in runs {
            match self.cache.runs.lock().get(&run) {
                Some(open_run) => open_runs.push(open_run.clone()),
                None => missing_runs.push(run),
            }
        }
        let ranges: Vec<_> = missing_runs
            .iter()
            .flat_map(|run| {
                [run.get_directory_range(), run.get_checksum_range()]
                    .map(|range| (run.get_file(), range))
            })
            .collect();
        let contents = self.read_ranges(&ranges)?;
        for (run, [directory, checksums]) in missing_runs.into_iter().zip(contents.as_chunks().0) {
            let open_run = Arc::new(OpenRun::new(run, directory, checksums)?);
            self.cache.runs.lock().insert(run, open_run.clone());
            open_runs.push(open_run);
        }
        Ok(open_runs)
    }

    /// Returns each key's locations in log order. All `keys` belong to one index.
    pub(crate) fn find_locations(
        &mut self,
        keys: &[Key<'_>],
    ) -> Result<Vec<Vec<Location>>, ReadError> {
        let Some(kind) = keys.first().map(Key::get_index) else {
            return Ok(Vec::new());
        };
        debug_assert!(keys.iter().all(|key| key.get_index() == kind));
        let hashes: Vec<_> = keys.iter().map(Key::compute_hash).collect();
        let runs = self.open_runs(kind)?;
        let missing_buckets: Vec<_> = runs
            .iter()
            .flat_map(|run| {
                run.list_missing_buckets(&hashes)
                    .into_iter()
                    .map(move |bucket| (run, bucket))
            })
            .collect();
        let ranges: Vec<_> = missing_buckets
            .iter()
            .map(|(run, bucket)| run.locate_bucket(*bucket))
            .collect();
        let contents = self.read_ranges(&ranges)?;
        for ((run, bucket), bytes) in missing_buckets.into_iter().zip(contents) {
            run.insert_bucket(bucket, &bytes)?;
        }

        let tail = &self.head.indexes[kind as usize].tail;
        let mut location_count = 0;
        let find_key = |hash| {
            let mut locations: Vec<_> = find_locations(tail, hash).collect();
            for run in &runs {
                run.append_locations(hash, &mut locations);
            }
            locations.sort_unstable();
            location_count += locations.len();
            (location_count <= MAX_LOCATION_COUNT)
                .then_some(locations)
                .ok_or(LookupError::TooLarge.into())
        };
        hashes.into_iter().map(find_key).collect()
    }

    /// Reads and decodes the leaves at `locations`, in log order and each once.
    pub(crate) fn read_leaves(
        &mut self,
        locations: impl IntoIterator<Item = Location>,
    ) -> Result<Vec<DecodedLeaf>, ReadError> {
        let mut locations: Vec<_> = locations.into_iter().collect();
        locations.sort_unstable();
        locations.dedup();
        let get_frame_range = |location: &Location| {
            let range = location.get_range();
            (
                FileName::Leaves,
                range.start.saturating_sub(FRAME_HEADER_BYTES as u64)..range.end,
            )
        };
        let frames =
            self.read_ranges(&locations.iter().map(get_frame_range).collect::<Vec<_>>())?;
        let parse_frame = |frame: Bytes| {
            let (index, bytes) = frame
                .first_chunk()
                .zip(frame.get(FRAME_HEADER_BYTES..))
                .ok_or_else(|| ReadError::corrupt("a location is before the first leaf"))?;
            Ok((
                Leaf {
                    index: u64::from_le_bytes(*index),
                    bytes: bytes.to_vec(),
                },
                decode(bytes)?,
            ))
        };
        let leaves: Vec<DecodedLeaf> = frames
            .into_iter()
            .map(parse_frame)
            .collect::<Result<_, ReadError>>()?;
        let indexes = leaves.iter().map(|(leaf, _)| leaf.index);
        self.leaf_locations.extend(indexes.zip(locations));
        Ok(leaves)
    }

    /// Reads every leaf under any of `keys`, in log order.
    pub(crate) fn find_leaves(&mut self, keys: &[Key<'_>]) -> Result<Vec<DecodedLeaf>, ReadError> {
        let locations = self.find_locations(keys)?;
        self.read_leaves(locations.into_iter().flatten())
    }

    /// Runs `prove` once to learn which subtrees it reads, and again with their hashes.
    pub(crate) fn create_proof<T>(
        &mut self,
        prove: impl Fn(&mut &mut dyn SubtreeReader) -> Result<T, hearth_tlog::Error>,
    ) -> Result<T, ReadError> {
        let mut recorder = RangeRecorder(Vec::new());
        prove(&mut (&mut recorder as &mut dyn SubtreeReader))?;
        let mut replayer = HashReplayer(self.read_ranges(&recorder.0)?.into_iter());
        Ok(prove(&mut (&mut replayer as &mut dyn SubtreeReader))?)
    }
}

struct RangeRecorder(Vec<FileRange>);

impl SubtreeReader for RangeRecorder {
    fn read_subtree(&mut self, height: u8, index: u64) -> Result<Hash, hearth_tlog::Error> {
        let length = (size_of::<Hash>() as u64) << (height % HASH_LEVEL_HEIGHT);
        let end = index
            .checked_add(1)
            .and_then(|count| count.checked_mul(length));
        let end = end.ok_or(hearth_tlog::Error::MissingSubtree { height, index })?;
        self.0.push((
            FileName::Hashes {
                level: height / HASH_LEVEL_HEIGHT,
            },
            end - length..end,
        ));
        Ok(Hash::default())
    }
}

struct HashReplayer(std::vec::IntoIter<Bytes>);

impl SubtreeReader for HashReplayer {
    fn read_subtree(&mut self, height: u8, index: u64) -> Result<Hash, hearth_tlog::Error> {
        fn combine_hashes(hashes: &[Hash]) -> Hash {
            match hashes.split_at(hashes.len() / 2) {
                ([], _) => hashes[0],
                (left, right) => hash_children(&combine_hashes(left), &combine_hashes(right)),
            }
        }
        let bytes = self
            .0
            .next()
            .ok_or(hearth_tlog::Error::MissingSubtree { height, index })?;
        Ok(combine_hashes(bytes.as_chunks().0))
    }
}
