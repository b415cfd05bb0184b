//! RFC 6962 hashing and incremental trees.

use sha2::{Digest, Sha256};

use crate::{Error, SubtreeReader};

/// A SHA-256 leaf or node hash.
pub type Hash = [u8; 32];

/// Returns `SHA-256(0x00 || entry)`.
pub fn hash_leaf(entry: &[u8]) -> Hash {
    Sha256::new_with_prefix([0])
        .chain_update(entry)
        .finalize()
        .into()
}

/// Returns `SHA-256(0x01 || left || right)`.
pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    let mut input = [1; 65];
    input[1..33].copy_from_slice(left);
    input[33..].copy_from_slice(right);
    Sha256::digest(input).into()
}

pub(crate) fn hash_empty_tree() -> Hash {
    Sha256::digest([]).into()
}

/// The right edge of a tree: enough to append leaves and compute the root in O(log size) space.
#[derive(Debug, Clone, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct Frontier {
    size: u64,
    /// The roots of the maximal complete subtrees, left to right: one per set bit of `size`.
    subtree_roots: Vec<Hash>,
}

impl Frontier {
    /// Reads the frontier of the first `size` leaves.
    pub fn read(reader: &mut impl SubtreeReader, size: u64) -> Result<Self, Error> {
        let subtree_roots = (0..64u8)
            .rev()
            .filter(|height| size >> height & 1 == 1)
            .map(|height| reader.read_subtree(height, (size >> height) - 1))
            .collect::<Result<_, _>>()?;
        Ok(Self {
            size,
            subtree_roots,
        })
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn get_subtree_roots(&self) -> &[Hash] {
        &self.subtree_roots
    }

    /// Appends one leaf hash.
    pub fn push(&mut self, leaf_hash: Hash) {
        self.push_with(leaf_hash, |_, _| {});
    }

    /// Appends one leaf hash and passes the height and root of every subtree that it completes,
    /// the leaf included, to `on_subtree`. Heights that are multiples of 8 are tile hashes.
    pub fn push_with(&mut self, leaf_hash: Hash, mut on_subtree: impl FnMut(u8, &Hash)) {
        let mut hash = leaf_hash;
        on_subtree(0, &hash);
        for height in 1..=self.size.trailing_ones() as u8 {
            let left = self.subtree_roots.pop().expect("one root per set bit");
            hash = hash_children(&left, &hash);
            on_subtree(height, &hash);
        }
        self.subtree_roots.push(hash);
        self.size += 1;
    }

    pub fn compute_root(&self) -> Hash {
        let roots = self.subtree_roots.iter().copied().rev();
        roots
            .reduce(|right, left| hash_children(&left, &right))
            .unwrap_or_else(hash_empty_tree)
    }
}

/// A whole tree in memory, at 64 bytes per leaf.
#[derive(Debug, Clone, Default)]
pub struct MemoryTree {
    frontier: Frontier,
    hashes_by_height: Vec<Vec<Hash>>,
}

impl MemoryTree {
    pub fn size(&self) -> u64 {
        self.frontier.size()
    }

    /// Appends one leaf hash.
    pub fn push(&mut self, leaf_hash: Hash) {
        self.frontier.push_with(leaf_hash, |height, hash| {
            if self.hashes_by_height.len() <= usize::from(height) {
                self.hashes_by_height.push(Vec::new());
            }
            self.hashes_by_height[usize::from(height)].push(*hash);
        });
    }

    pub fn compute_root(&self) -> Hash {
        self.frontier.compute_root()
    }

    /// Returns the bytes of a hash tile, or `None` if the tree does not cover it.
    pub fn read_tile(&self, tile: crate::TileId) -> Option<Vec<u8>> {
        let crate::TileKind::Hashes { level } = tile.kind else {
            return None;
        };
        let height = usize::from(level) * usize::from(crate::TILE_HEIGHT);
        let range = tile.get_range();
        let hashes = self.hashes_by_height.get(height)?;
        Some(
            hashes
                .get(range.start as usize..range.end as usize)?
                .concat(),
        )
    }

    pub(crate) fn get_subtree(&self, height: u8, index: u64) -> Result<Hash, Error> {
        self.hashes_by_height
            .get(usize::from(height))
            .and_then(|hashes| hashes.get(index as usize).copied())
            .ok_or(Error::MissingSubtree { height, index })
    }
}

impl FromIterator<Hash> for MemoryTree {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaf_hashes: I) -> Self {
        let mut tree = Self::default();
        leaf_hashes.into_iter().for_each(|hash| tree.push(hash));
        tree
    }
}

impl SubtreeReader for &MemoryTree {
    fn read_subtree(&mut self, height: u8, index: u64) -> Result<Hash, Error> {
        self.get_subtree(height, index)
    }
}
