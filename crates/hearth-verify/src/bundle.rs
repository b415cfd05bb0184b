//! The evidence for a set of packages, and the request for it. Both are encoded with
//! [`hearth_core::encode`].

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use hearth_core::{
    ActionId, ChannelName, Content, DrawPolicy, Job, MAX_ENTRY_BYTES, Package, PackageName,
    Platform, PublicKey, TrieProof, read_bounded_sequence,
};
use hearth_tlog::{Hash, MultiProof, SignedCheckpoint};

use crate::rosters::MAX_STORED_HISTORY_COUNT;

/// The maximum encoded size of a bundle. An action takes about 1.3 kB.
pub const MAX_BUNDLE_BYTES: usize = 128 << 20;
/// With [`MAX_BUNDLE_BYTES`], these bound the memory of a decoded bundle.
const MAX_LEAF_COUNT: usize = 1 << 20;
const MAX_PACKAGE_COUNT: usize = 100_000;
/// The dependencies, outputs, sources and environment variables of all recipes together.
const MAX_RECIPE_FIELD_COUNT: usize = 1 << 21;
/// The maximum number of [`BundleRequest::accepted_fingerprints`].
pub(crate) const MAX_FINGERPRINT_COUNT: usize = 32_768;

/// Says which evidence a client needs. A source that ignores any part of it can only fail to give
/// an answer.
#[derive(Debug, Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct BundleRequest {
    pub channel: ChannelName,
    /// `None` asks for the channel's latest release.
    pub release_sequence: Option<u64>,
    pub platform: Platform,
    pub packages: BTreeSet<PackageName>,
    /// The size of the client's newest checkpoint, or 0.
    pub known_size: u64,
    /// A size that the log has confirmed to the client, or 0.
    pub min_size: u64,
    /// If the network's target policy does not imply this one, single records are included.
    pub draw: Option<DrawPolicy>,
    /// The operators of the client's named rules, whose single records are included.
    pub root_keys: BTreeSet<PublicKey>,
    pub detail: Detail,
    /// [`compute_fingerprint`] of results for which the client needs no evidence.
    pub accepted_fingerprints: BTreeSet<u64>,
    /// The first and the last sequence of each run of rosters that the client has verified.
    #[borsh(
        serialize_with = "write_trailing_ranges",
        deserialize_with = "read_trailing_ranges"
    )]
    pub known_rosters: Vec<(u32, u32)>,
}

/// The ranges fill the rest of the request, and have no length.
fn write_trailing_ranges(ranges: &[(u32, u32)], writer: &mut impl Write) -> io::Result<()> {
    ranges.iter().try_for_each(|range| range.serialize(writer))
}

fn read_trailing_ranges(reader: &mut impl Read) -> io::Result<Vec<(u32, u32)>> {
    let mut bytes = Vec::new();
    let max_bytes = MAX_STORED_HISTORY_COUNT * size_of::<(u32, u32)>();
    reader.take(max_bytes as u64).read_to_end(&mut bytes)?;
    bytes
        .chunks(size_of::<(u32, u32)>())
        .map(borsh::from_slice)
        .collect()
}

impl BundleRequest {
    /// The size below which a source's checkpoint is of no use.
    pub fn get_required_size(&self) -> u64 {
        self.known_size.max(self.min_size)
    }
}

/// Which actions a bundle shows in full: with every record, and even if the client has verified
/// them before. Any level but `Minimal` adds the operators' subscriptions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Detail {
    Minimal,
    /// Those of the requested packages.
    Roots,
    /// Those of the whole build graph.
    Graph,
}

/// A short name for an action's outputs, in any order. A collision only omits evidence that the client needed.
pub fn compute_fingerprint(action: &ActionId, contents: impl IntoIterator<Item = Content>) -> u64 {
    let read_prefix = |id: &[u8; 32]| u64::from_le_bytes(std::array::from_fn(|index| id[index]));
    let terms = contents
        .into_iter()
        .map(|content| content.get_blob().map_or(1, |blob| read_prefix(&blob.id.0)));
    terms.fold(read_prefix(&action.0), u64::wrapping_add)
}

/// An encoded [`hearth_core::Entry`] and its index in the log.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Leaf {
    pub index: u64,
    pub bytes: Vec<u8>,
}

/// Links the client's checkpoint to the bundle's.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Consistency {
    /// The root of the first `known_size` leaves of the bundle's tree. Stating it separates an
    /// invalid proof from a valid proof of a different history.
    pub prefix_root: Hash,
    pub proof: Vec<Hash>,
}

/// Everything that a client needs to judge the build graph of some packages offline.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize)]
pub struct Bundle {
    pub checkpoint: SignedCheckpoint,
    /// Present exactly if `known_size` is not 0.
    pub consistency: Option<Consistency>,
    /// In log order: every amendment, the rosters that the client needs and lacks, one release, yanks, and the entries about the
    /// graph's actions and their witnesses' keys.
    pub leaves: Vec<Leaf>,
    pub inclusion_proof: MultiProof,
    /// The requested packages and all that they depend on, dependencies first.
    pub packages: Vec<Arc<Package>>,
    pub trie_proof: TrieProof,
}

impl BorshDeserialize for Bundle {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let read_leaf = |reader: &mut R| {
            let leaf = Leaf::deserialize_reader(reader)?;
            (leaf.bytes.len() <= MAX_ENTRY_BYTES)
                .then_some(leaf)
                .ok_or_else(|| io::Error::other(format!("a leaf exceeds {MAX_ENTRY_BYTES} bytes")))
        };
        Ok(Self {
            checkpoint: BorshDeserialize::deserialize_reader(reader)?,
            consistency: BorshDeserialize::deserialize_reader(reader)?,
            leaves: read_bounded_sequence(reader, MAX_LEAF_COUNT, read_leaf)?,
            inclusion_proof: BorshDeserialize::deserialize_reader(reader)?,
            packages: read_packages(reader)?,
            trie_proof: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}

/// Decodes the packages of an untrusted source in bounded memory.
pub fn read_packages<R: Read>(reader: &mut R) -> io::Result<Vec<Arc<Package>>> {
    let mut field_count = 0;
    let read_package = |reader: &mut R| {
        let package =
            Package::deserialize_reader(&mut reader.by_ref().take(MAX_ENTRY_BYTES as u64))?;
        let recipe = &package.recipe;
        field_count += recipe.dependencies.len()
            + recipe
                .outputs
                .values()
                .map(|paths| 1 + paths.len())
                .sum::<usize>();
        field_count += match &recipe.job {
            Job::Command(job) => job.environment.len() + job.sources.len() + job.root_scripts.len(),
            Job::Synthetic(job) => job.embedded_dependencies.as_ref().map_or(0, BTreeSet::len),
            Job::Import(_) => 0,
        };
        (field_count <= MAX_RECIPE_FIELD_COUNT)
            .then(|| Arc::new(package))
            .ok_or_else(|| {
                io::Error::other(format!(
                    "the recipes exceed the limit of {MAX_RECIPE_FIELD_COUNT} fields"
                ))
            })
    };
    read_bounded_sequence(reader, MAX_PACKAGE_COUNT, read_package)
}
