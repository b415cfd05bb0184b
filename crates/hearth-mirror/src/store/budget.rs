//! Accounts for the disk space of bound blobs, and orders the recomputable ones by age.
//!
//! A blob is charged from its binding on, whether or not its file is present. So a mirror that starts
//! with an empty disk expects only the outputs that fit in its budget.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::BlobId;

use super::database::{Reader, Table, Writer};

const BLOCK_BYTES: u64 = 4096;

const CHARGES: Table<BlobId, Charge> = Table::new(b'g');
const EVICTION_ORDER: Table<Sequence, Candidate> = Table::new(b'e');
const USAGE: Table<(), Usage> = Table::new(b'u');

/// Big-endian, so that the oldest output is first.
type Sequence = [u8; 8];

#[derive(BorshSerialize, BorshDeserialize)]
struct Charge {
    size: u64,
    /// `None` if the blob is never evicted.
    sequence: Option<Sequence>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Candidate {
    pub(crate) id: BlobId,
    /// A Unix time in seconds.
    pub(crate) protected_until: u64,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Usage {
    pub(crate) size: u64,
    /// That of the newest candidate.
    pub(crate) last_sequence: u64,
}

pub(crate) fn read_usage(reader: &Reader) -> io::Result<Usage> {
    Ok(reader.get(USAGE, &())?.unwrap_or_default())
}

/// Returns the oldest `max_count` candidates after `sequence`, each with its own sequence.
pub(crate) fn list_candidates(
    reader: &Reader,
    sequence: u64,
    max_count: usize,
) -> io::Result<Vec<(u64, Candidate)>> {
    reader
        .iter_after(EVICTION_ORDER, Some(sequence.to_be_bytes()))?
        .take(max_count)
        .map(|row| row.map(|(sequence, candidate)| (u64::from_be_bytes(sequence), candidate)))
        .collect()
}

/// Returns the candidate with `sequence`, unless its blob has been charged again since.
pub(crate) fn find_candidate(writer: &Writer, sequence: u64) -> io::Result<Option<Candidate>> {
    writer.get(EVICTION_ORDER, &sequence.to_be_bytes())
}

/// Replaces the charge for `id`. An evictable blob becomes the newest candidate.
pub(super) fn charge_blob(
    writer: &mut Writer,
    id: BlobId,
    size: u64,
    is_evictable: bool,
) -> io::Result<()> {
    release_blob(writer, id)?;
    let mut usage = read_usage(writer)?;
    let size = round_size(size);
    usage.size += size;
    usage.last_sequence += 1;
    let sequence = is_evictable.then_some(usage.last_sequence.to_be_bytes());
    if let Some(sequence) = sequence {
        writer.insert(
            EVICTION_ORDER,
            &sequence,
            &Candidate {
                id,
                protected_until: 0,
            },
        )?;
    }
    writer.insert(CHARGES, &id, &Charge { size, sequence })?;
    writer.insert(USAGE, &(), &usage)
}

/// Sets the size of the charge for `id`, if there is one.
pub(crate) fn resize_charge(writer: &mut Writer, id: BlobId, size: u64) -> io::Result<()> {
    let size = round_size(size);
    if let Some(charge) = writer
        .get(CHARGES, &id)?
        .filter(|charge| charge.size != size)
    {
        let mut usage = read_usage(writer)?;
        usage.size = usage.size - charge.size + size;
        writer.insert(CHARGES, &id, &Charge { size, ..charge })?;
        writer.insert(USAGE, &(), &usage)?;
    }
    Ok(())
}

pub(crate) fn protect_blob(
    writer: &mut Writer,
    id: BlobId,
    protected_until: u64,
) -> io::Result<()> {
    match writer.get(CHARGES, &id)?.and_then(|charge| charge.sequence) {
        Some(sequence) => writer.insert(
            EVICTION_ORDER,
            &sequence,
            &Candidate {
                id,
                protected_until,
            },
        ),
        None => Ok(()),
    }
}

pub(super) fn release_blob(writer: &mut Writer, id: BlobId) -> io::Result<()> {
    let Some(charge) = writer.remove(CHARGES, &id)? else {
        return Ok(());
    };
    if let Some(sequence) = charge.sequence {
        writer.remove(EVICTION_ORDER, &sequence)?;
    }
    let mut usage = read_usage(writer)?;
    usage.size -= charge.size;
    writer.insert(USAGE, &(), &usage)
}

pub(crate) fn round_size(size: u64) -> u64 {
    size.min(hearth_blob::MAX_BLOB_BYTES)
        .next_multiple_of(BLOCK_BYTES)
}
