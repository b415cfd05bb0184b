//! Subtree hashes from tiles. Nothing here authenticates a tile: verify the resulting proof.

use std::collections::{BTreeMap, btree_map};
use std::sync::Arc;

use crate::{Error, Hash, MemoryTree, SubtreeReader, TILE_HEIGHT, TILE_WIDTH, TileId, TileKind};

/// A hash tile with its inner nodes computed (255 hashes, 16 KiB). Clones share the hashes, so a
/// server can cache them across proofs.
#[derive(Debug, Clone)]
pub struct HashTile(Arc<MemoryTree>);

impl HashTile {
    /// Parses a full or partial hash tile.
    pub fn parse(bytes: &[u8]) -> Result<Self, Error> {
        let (hashes, remainder) = bytes.as_chunks::<32>();
        if !remainder.is_empty() || !(1..=TILE_WIDTH).contains(&(hashes.len() as u64)) {
            return Err(Error::malformed(
                "hash tile",
                format!(
                    "it has {} bytes; expected 1 to {TILE_WIDTH} hashes of 32 bytes",
                    bytes.len()
                ),
            ));
        }
        Ok(Self(Arc::new(hashes.iter().copied().collect())))
    }
}

/// Returns the tile that holds a subtree, and the subtree's height and index within that tile.
fn locate_subtree(height: u8, index: u64, tree_size: u64) -> Result<(TileId, u8, u64), Error> {
    let kind = TileKind::Hashes {
        level: height / TILE_HEIGHT,
    };
    let inner_height = height % TILE_HEIGHT;
    let subtrees_per_tile = TILE_WIDTH >> inner_height;
    TileId::find(kind, index / subtrees_per_tile, tree_size)
        .map(|tile| (tile, inner_height, index % subtrees_per_tile))
        .ok_or(Error::MissingSubtree { height, index })
}

/// Reads subtree hashes from the tiles of a tree of one size, loading each tile once.
pub struct TileReader<L> {
    tree_size: u64,
    load_tile: L,
    tiles: BTreeMap<TileId, HashTile>,
}

impl<L: FnMut(TileId) -> Result<HashTile, Error>> TileReader<L> {
    /// `load_tile` may return a wider tile than requested, such as the full one.
    pub fn new(tree_size: u64, load_tile: L) -> Self {
        Self {
            tree_size,
            load_tile,
            tiles: BTreeMap::new(),
        }
    }
}

impl<L: FnMut(TileId) -> Result<HashTile, Error>> SubtreeReader for TileReader<L> {
    fn read_subtree(&mut self, height: u8, index: u64) -> Result<Hash, Error> {
        let (tile_id, inner_height, inner_index) = locate_subtree(height, index, self.tree_size)?;
        let tile = match self.tiles.entry(tile_id) {
            btree_map::Entry::Occupied(entry) => entry.into_mut(),
            btree_map::Entry::Vacant(entry) => entry.insert((self.load_tile)(tile_id)?),
        };
        let hash = tile.0.get_subtree(inner_height, inner_index);
        hash.map_err(|_| Error::MissingSubtree { height, index })
    }
}

impl SubtreeReader for &mut dyn SubtreeReader {
    fn read_subtree(&mut self, height: u8, index: u64) -> Result<Hash, Error> {
        (**self).read_subtree(height, index)
    }
}
