//! Recomputes an evidence directory from its leaves.

use std::hash::{BuildHasher, RandomState};
use std::io::{BufReader, Read};
use std::path::Path;

use hearth_core::{Charter, Entry};
use hearth_io::fs::{ignore_not_found, read_limited};
use hearth_tlog::{Frontier, Hash};

use crate::index::IndexEntry;
use crate::layout::{EVIDENCE_DIRECTORY, FRAME_HEADER_BYTES, FileName, Head, Key, MAX_HEAD_BYTES};
use crate::writer::{HASH_LEVEL_COUNT, LogPrefix};
use crate::{ReadError, Snapshot, WriteError};

const READ_BUFFER_BYTES: usize = 256 << 10;

/// Checks every leaf, tree hash and index entry of the mirror in `mirror_directory` against its
/// signed checkpoint. Returns the number of leaves, which is 0 if nothing is published.
pub fn check_directory(mirror_directory: &Path, genesis: &Charter) -> Result<u64, WriteError> {
    let state = read_checked_state(
        &mirror_directory.join(EVIDENCE_DIRECTORY),
        FileName::Head,
        genesis,
    )?;
    Ok(state.map_or(0, |(head, _)| head.get_size()))
}

impl Snapshot {
    /// Returns the latest charter in the evidence of the mirror in `mirror_directory`.
    pub fn read_charter(mirror_directory: &Path, genesis: &Charter) -> Result<Charter, WriteError> {
        Ok(read_unchecked_state(mirror_directory, genesis)?.1.charter)
    }
}

pub(crate) fn read_head(directory: &Path, file: FileName) -> Result<Option<Head>, ReadError> {
    let bytes = read_limited(&directory.join(file.to_string()), MAX_HEAD_BYTES as u64);
    ignore_not_found(bytes)?
        .map(|bytes| Head::from_bytes(&bytes))
        .transpose()
}

/// Checks only the charter, the checkpoint, the right edge of the tree and the end of the leaf file.
pub(crate) fn read_unchecked_state(
    mirror_directory: &Path,
    genesis: &Charter,
) -> Result<(Head, LogPrefix), WriteError> {
    let mut snapshot = Snapshot::open(mirror_directory)?;
    let head = Head::clone(&snapshot.head);
    let mut prefix = LogPrefix::new(genesis);
    for (_, entry) in snapshot.find_leaves(&[Key::Governance])? {
        match entry {
            Entry::Genesis(charter) if *charter != *genesis => {
                return Err(ReadError::corrupt("leaf 0 is another network's charter").into());
            }
            Entry::Amendment(amendment) => {
                prefix.charter = prefix
                    .charter
                    .apply_amendment(&genesis.compute_network_id(), &amendment)?
            }
            _ => {}
        }
    }
    prefix.frontier = snapshot.create_proof(|reader| Frontier::read(reader, head.get_size()))?;
    prefix.leaf_file_size = head.leaf_file_size;
    prefix.verify_checkpoint(&head.checkpoint)?;
    snapshot.read_ranges(&[(
        FileName::Leaves,
        head.leaf_file_size.saturating_sub(1)..head.leaf_file_size,
    )])?;
    Ok((head, prefix))
}

pub(crate) fn read_checked_state(
    directory: &Path,
    head_file: FileName,
    genesis: &Charter,
) -> Result<Option<(Head, LogPrefix)>, WriteError> {
    let get_path = |file: FileName| directory.join(file.to_string());
    let Some(head) = read_head(directory, head_file)? else {
        return Ok(None);
    };
    let require = |condition: bool, file: FileName| {
        if condition {
            Ok(())
        } else {
            Err(ReadError::corrupt(format!(
                "{file} does not match the leaves"
            )))
        }
    };
    let open_file = |file| {
        fs_err::File::open(get_path(file))
            .map(|file| BufReader::with_capacity(READ_BUFFER_BYTES, file))
    };
    let mut leaf_file = open_file(FileName::Leaves)?;
    // A copy of a mirror may lack the empty files.
    let mut hash_files: Vec<_> = (0..HASH_LEVEL_COUNT)
        .map(|level| ignore_not_found(open_file(FileName::Hashes { level })))
        .collect::<Result<_, _>>()?;

    // The indexes must hold the same multiset of entries as the leaves give: compare sums of hashes.
    let hasher = RandomState::new();
    let hash_entry =
        |kind: usize, entry: IndexEntry| hasher.hash_one((kind, entry.key, entry.location.0));
    let mut difference = 0u64;
    // The runs come first, because a running writer removes them two minutes after a merge.
    for (kind, index) in head.indexes.iter().enumerate() {
        let mut subtract_entries = |entries: &[IndexEntry]| {
            entries
                .iter()
                .for_each(|&entry| difference = difference.wrapping_sub(hash_entry(kind, entry)));
        };
        subtract_entries(&index.tail);
        for run in &index.runs {
            subtract_entries(&run.read_entries(directory)?);
        }
    }
    let mut prefix = LogPrefix::new(genesis);
    let mut header = [0; FRAME_HEADER_BYTES];
    let mut leaf = Vec::new();
    let mut hashes = Vec::new();
    for _ in 0..head.get_size() {
        leaf_file.read_exact(&mut header)?;
        leaf.resize(usize::from(u16::from_le_bytes([header[8], header[9]])), 0);
        leaf_file.read_exact(&mut leaf)?;
        let expected_header = prefix.push_leaf(
            &leaf,
            |kind, entry| difference = difference.wrapping_add(hash_entry(kind as usize, entry)),
            |level, hash| hashes.push((level, *hash)),
        )?;
        require(header == expected_header, FileName::Leaves)?;
        for (level, expected_hash) in hashes.drain(..) {
            let mut hash = Hash::default();
            if let Some(file) = &mut hash_files[usize::from(level)] {
                file.read_exact(&mut hash)?;
            }
            require(hash == expected_hash, FileName::Hashes { level })?;
        }
    }
    prefix.verify_checkpoint(&head.checkpoint)?;

    require(
        difference == 0 && head.leaf_file_size == prefix.leaf_file_size,
        FileName::Head,
    )?;
    Ok(Some((head, prefix)))
}
