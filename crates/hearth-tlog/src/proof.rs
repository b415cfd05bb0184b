//! Inclusion and consistency proofs (RFC 9162, section 2.1). Recursion is at most 64 deep.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::tree::hash_empty_tree;
use crate::{Error, Hash, hash_children};

/// A source of the roots of complete subtrees.
pub trait SubtreeReader {
    /// Returns the root of the `2^height` leaves that start at leaf `index << height`.
    fn read_subtree(&mut self, height: u8, index: u64) -> Result<Hash, Error>;
}

/// Splits a range of two or more leaves at the largest power of two below its length.
fn split_range(range: &Range<u64>) -> (Range<u64>, Range<u64>) {
    let middle = range.start + (1 << (range.end - range.start - 1).ilog2());
    (range.start..middle, middle..range.end)
}

fn hash_range(reader: &mut impl SubtreeReader, range: Range<u64>) -> Result<Hash, Error> {
    let length = range.end - range.start;
    if length.is_power_of_two() {
        return reader.read_subtree(length.ilog2() as u8, range.start / length);
    }
    let (left, right) = split_range(&range);
    Ok(hash_children(
        &hash_range(reader, left)?,
        &hash_range(reader, right)?,
    ))
}

/// Computes the root of the first `tree_size` leaves.
pub fn compute_root(reader: &mut impl SubtreeReader, tree_size: u64) -> Result<Hash, Error> {
    match tree_size {
        0 => Ok(hash_empty_tree()),
        _ => hash_range(reader, 0..tree_size),
    }
}

/// Descends from the root towards leaf `index` until `is_target` holds. Returns the range reached
/// and the siblings of the path, from that range upward.
fn find_path(
    index: u64,
    tree_size: u64,
    is_target: impl Fn(&Range<u64>) -> bool,
) -> (Range<u64>, Vec<Range<u64>>) {
    let mut range = 0..tree_size;
    let mut siblings = Vec::new();
    while !is_target(&range) {
        let (left, right) = split_range(&range);
        let (child, sibling) = if index < left.end {
            (left, right)
        } else {
            (right, left)
        };
        range = child;
        siblings.push(sibling);
    }
    siblings.reverse();
    (range, siblings)
}

fn list_inclusion_ranges(index: u64, tree_size: u64) -> Result<Vec<Range<u64>>, Error> {
    check_indexes([index].into_iter(), tree_size)?;
    Ok(find_path(index, tree_size, |range| range.end - range.start == 1).1)
}

/// The ranges whose hashes form a consistency proof. The first ends at `old_size`, unless the old
/// tree is itself a node of the new one.
fn list_consistency_ranges(old_size: u64, new_size: u64) -> Result<Vec<Range<u64>>, Error> {
    if old_size > new_size {
        return Err(Error::SizeDecreased { old_size, new_size });
    }
    if old_size == 0 {
        return Ok(Vec::new());
    }
    let (last, mut ranges) = find_path(old_size - 1, new_size, |range| range.end == old_size);
    if last.start != 0 {
        ranges.insert(0, last);
    }
    Ok(ranges)
}

/// Returns the inclusion path of leaf `index`, from its sibling upward.
pub fn prove_inclusion(
    reader: &mut impl SubtreeReader,
    index: u64,
    tree_size: u64,
) -> Result<Vec<Hash>, Error> {
    let ranges = list_inclusion_ranges(index, tree_size)?;
    ranges
        .into_iter()
        .map(|range| hash_range(reader, range))
        .collect()
}

/// Checks that `leaf_hash` is leaf `index` of the tree with this size and root.
pub fn verify_inclusion(
    proof: &[Hash],
    index: u64,
    leaf_hash: &Hash,
    tree_size: u64,
    root: &Hash,
) -> Result<(), Error> {
    let ranges = list_inclusion_ranges(index, tree_size)?;
    if ranges.len() != proof.len() {
        return Err(Error::ProofLength {
            hash_count: proof.len(),
            tree_size,
        });
    }
    let computed = ranges
        .iter()
        .zip(proof)
        .fold(*leaf_hash, |hash, (range, sibling)| {
            if range.start < index {
                hash_children(sibling, &hash)
            } else {
                hash_children(&hash, sibling)
            }
        });
    check_root(&computed, root, tree_size)
}

/// Proves that the first `old_size` leaves are a prefix of the first `new_size`. The proof is
/// empty if `old_size` is 0 or equals `new_size`.
pub fn prove_consistency(
    reader: &mut impl SubtreeReader,
    old_size: u64,
    new_size: u64,
) -> Result<Vec<Hash>, Error> {
    let ranges = list_consistency_ranges(old_size, new_size)?;
    ranges
        .into_iter()
        .map(|range| hash_range(reader, range))
        .collect()
}

/// Checks that the old tree is a prefix of the new one.
pub fn verify_consistency(
    proof: &[Hash],
    old_size: u64,
    old_root: &Hash,
    new_size: u64,
    new_root: &Hash,
) -> Result<(), Error> {
    let ranges = list_consistency_ranges(old_size, new_size)?;
    if ranges.len() != proof.len() {
        return Err(Error::ProofLength {
            hash_count: proof.len(),
            tree_size: new_size,
        });
    }
    if old_size == 0 {
        if new_size == 0 {
            check_root(&hash_empty_tree(), new_root, new_size)?;
        }
        return check_root(&hash_empty_tree(), old_root, old_size);
    }
    let mut old_hash = *old_root;
    let mut new_hash = *old_root;
    for (range, hash) in ranges.iter().zip(proof) {
        if range.end == old_size {
            old_hash = *hash;
            new_hash = *hash;
        } else if range.end < old_size {
            old_hash = hash_children(hash, &old_hash);
            new_hash = hash_children(hash, &new_hash);
        } else {
            new_hash = hash_children(&new_hash, hash);
        }
    }
    check_root(&old_hash, old_root, old_size)?;
    check_root(&new_hash, new_root, new_size)
}

fn check_root(computed: &Hash, expected: &Hash, tree_size: u64) -> Result<(), Error> {
    if computed == expected {
        Ok(())
    } else {
        Err(Error::RootMismatch { tree_size })
    }
}

fn check_indexes(indexes: impl Iterator<Item = u64>, tree_size: u64) -> Result<(), Error> {
    let mut previous = None;
    for index in indexes {
        if index >= tree_size {
            return Err(Error::IndexOutOfRange { index, tree_size });
        }
        if previous
            .replace(index)
            .is_some_and(|previous| previous >= index)
        {
            return Err(Error::UnsortedIndexes);
        }
    }
    previous.map(drop).ok_or(Error::UnsortedIndexes)
}

/// One inclusion proof for many leaves: the roots of the maximal subtrees that hold none of them,
/// left to right. It takes about `k * log2(size / k)` hashes for `k` leaves, and exactly one proof
/// is valid for a set of leaves.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultiProof {
    pub hashes: Vec<Hash>,
}

impl MultiProof {
    /// Proves the leaves at `indexes`, which must be non-empty and strictly increasing.
    pub fn prove(
        reader: &mut impl SubtreeReader,
        indexes: &[u64],
        tree_size: u64,
    ) -> Result<Self, Error> {
        check_indexes(indexes.iter().copied(), tree_size)?;
        let mut proof = Self::default();
        proof.collect_hashes(reader, indexes, 0..tree_size)?;
        Ok(proof)
    }

    fn collect_hashes(
        &mut self,
        reader: &mut impl SubtreeReader,
        indexes: &[u64],
        range: Range<u64>,
    ) -> Result<(), Error> {
        if indexes.is_empty() {
            self.hashes.push(hash_range(reader, range)?);
        } else if range.end - range.start > 1 {
            let (left, right) = split_range(&range);
            let left_count = indexes.partition_point(|index| *index < left.end);
            self.collect_hashes(reader, &indexes[..left_count], left)?;
            self.collect_hashes(reader, &indexes[left_count..], right)?;
        }
        Ok(())
    }

    /// Checks `(index, leaf hash)` pairs, which must be non-empty and strictly increasing by index.
    pub fn verify(&self, leaves: &[(u64, Hash)], tree_size: u64, root: &Hash) -> Result<(), Error> {
        check_indexes(leaves.iter().map(|leaf| leaf.0), tree_size)?;
        let mut hashes = self.hashes.iter();
        let computed = combine_hashes(&mut hashes, leaves, 0..tree_size)
            .filter(|_| hashes.next().is_none())
            .ok_or(Error::ProofLength {
                hash_count: self.hashes.len(),
                tree_size,
            })?;
        check_root(&computed, root, tree_size)
    }
}

fn combine_hashes(
    hashes: &mut std::slice::Iter<'_, Hash>,
    leaves: &[(u64, Hash)],
    range: Range<u64>,
) -> Option<Hash> {
    let Some((_, first_hash)) = leaves.first() else {
        return hashes.next().copied();
    };
    if range.end - range.start == 1 {
        return Some(*first_hash);
    }
    let (left, right) = split_range(&range);
    let left_count = leaves.partition_point(|leaf| leaf.0 < left.end);
    let left_hash = combine_hashes(hashes, &leaves[..left_count], left)?;
    let right_hash = combine_hashes(hashes, &leaves[left_count..], right)?;
    Some(hash_children(&left_hash, &right_hash))
}
