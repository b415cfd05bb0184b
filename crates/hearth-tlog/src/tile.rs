//! C2SP `tlog-tiles` paths and entry bundles.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use crate::Error;

/// The number of tree levels in one tile.
pub const TILE_HEIGHT: u8 = 8;
/// The number of hashes or entries in a full tile.
pub const TILE_WIDTH: u64 = 1 << TILE_HEIGHT;
/// The largest entry that a bundle's 16-bit length prefix can carry.
pub const MAX_ENTRY_BYTES: usize = u16::MAX as usize;
/// Tile levels above this one are empty in every tree whose size fits in 64 bits.
const MAX_TILE_LEVEL: u8 = 7;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum TileKind {
    /// An entry bundle: the entries of the level-0 hash tile with the same index.
    Entries,
    /// Roots of subtrees of `256^level` leaves.
    Hashes { level: u8 },
}

impl TileKind {
    /// The number of hashes or entries of this kind in a tree of `tree_size` leaves.
    pub(crate) fn count_items(self, tree_size: u64) -> u64 {
        match self {
            Self::Entries => tree_size,
            Self::Hashes { level } => {
                let height = u32::from(level) * u32::from(TILE_HEIGHT);
                tree_size.checked_shr(height).unwrap_or(0)
            }
        }
    }
}

/// A tile. `Display` and `FromStr` use its path below the log's prefix, such as
/// `tile/0/x001/170.p/5`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TileId {
    pub kind: TileKind,
    pub index: u64,
    /// 1 to 256.
    pub width: u16,
}

impl TileId {
    /// Returns tile `index` with its width in a tree of `tree_size` leaves, unless it is empty.
    pub fn find(kind: TileKind, index: u64, tree_size: u64) -> Option<Self> {
        let start = index.checked_mul(TILE_WIDTH)?;
        let width = kind
            .count_items(tree_size)
            .checked_sub(start)?
            .min(TILE_WIDTH) as u16;
        (width > 0).then_some(Self { kind, index, width })
    }

    pub fn is_full(self) -> bool {
        u64::from(self.width) == TILE_WIDTH
    }

    /// The full tile, which replaces this one once it exists.
    pub fn to_full(self) -> Self {
        Self {
            width: TILE_WIDTH as u16,
            ..self
        }
    }

    /// The indexes of this tile's hashes or entries within their level.
    pub fn get_range(self) -> Range<u64> {
        let start = self.index.saturating_mul(TILE_WIDTH);
        start..start.saturating_add(self.width.into())
    }

    pub fn is_in_tree(self, tree_size: u64) -> bool {
        self.get_range().end <= self.kind.count_items(tree_size)
    }
}

impl fmt::Display for TileId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.kind {
            TileKind::Entries => write!(formatter, "tile/entries/")?,
            TileKind::Hashes { level } => write!(formatter, "tile/{level}/")?,
        }
        for group in (1..=self.index.max(1).ilog(1000)).rev() {
            write!(formatter, "x{:03}/", self.index / 1000u64.pow(group) % 1000)?;
        }
        write!(formatter, "{:03}", self.index % 1000)?;
        if !self.is_full() {
            write!(formatter, ".p/{}", self.width)?;
        }
        Ok(())
    }
}

impl FromStr for TileId {
    type Err = Error;

    fn from_str(path: &str) -> Result<Self, Error> {
        parse_tile_path(path)
            .filter(|tile| tile.to_string() == path)
            .ok_or(Error::malformed(
                "tile path",
                "expected tile/<level|entries>/<index>[.p/<width>]",
            ))
    }
}

fn parse_tile_path(path: &str) -> Option<TileId> {
    let (level, rest) = path.strip_prefix("tile/")?.split_once('/')?;
    let kind = match level {
        "entries" => TileKind::Entries,
        _ => TileKind::Hashes {
            level: level
                .parse()
                .ok()
                .filter(|level| *level <= MAX_TILE_LEVEL)?,
        },
    };
    let (groups, width) = rest.split_once(".p/").unwrap_or((rest, "256"));
    let index: u64 = groups.replace(['x', '/'], "").parse().ok()?;
    let width = width
        .parse()
        .ok()
        .filter(|width| (1..=256).contains(width))?;
    (index < u64::MAX / TILE_WIDTH).then_some(TileId { kind, index, width })
}

/// Lists the bundles and hash tiles that a tree of `new_size` has and one of `old_size` lacks.
pub fn list_new_tiles(old_size: u64, new_size: u64) -> impl Iterator<Item = TileId> {
    let hash_kinds = (0..=MAX_TILE_LEVEL).map(|level| TileKind::Hashes { level });
    std::iter::once(TileKind::Entries)
        .chain(hash_kinds)
        .filter(move |kind| kind.count_items(old_size) < kind.count_items(new_size))
        .flat_map(move |kind| {
            (kind.count_items(old_size) / TILE_WIDTH..)
                .map_while(move |index| TileId::find(kind, index, new_size))
        })
}

/// Appends `entry` to a bundle, with its big-endian 16-bit length.
pub fn append_bundle_entry(bundle: &mut Vec<u8>, entry: &[u8]) -> Result<(), Error> {
    let length = u16::try_from(entry.len()).map_err(|_| {
        Error::malformed(
            "entry",
            format!("it has {} bytes; the limit is {}", entry.len(), u16::MAX),
        )
    })?;
    bundle.extend_from_slice(&length.to_be_bytes());
    bundle.extend_from_slice(entry);
    Ok(())
}

/// Splits a concatenation of length-prefixed entries. The caller checks their number.
pub fn split_bundle(mut bundle: &[u8]) -> Result<Vec<&[u8]>, Error> {
    let mut entries = Vec::new();
    while !bundle.is_empty() {
        let (entry, rest) = bundle
            .split_first_chunk()
            .and_then(|(length, rest)| rest.split_at_checked(u16::from_be_bytes(*length).into()))
            .ok_or_else(|| {
                Error::malformed(
                    "entry bundle",
                    format!(
                        "entry {} is truncated to {} bytes",
                        entries.len(),
                        bundle.len()
                    ),
                )
            })?;
        entries.push(entry);
        bundle = rest;
    }
    Ok(entries)
}
