//! Releases, and the objects that they are made of.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChannelName, Format, ObjectId, OperatorId, Package, PackageName, Recipe, Signable, TrieLink,
    TrieNode, TrustDomain,
};

/// The maximum total encoded size of the objects in an [`ObjectBatch`].
pub const MAX_OBJECT_BATCH_BYTES: usize = 65_000;

/// Says which package each name and platform means on a channel.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize)]
pub struct Release {
    /// The format of the trie and of every package in it.
    pub format: Format,
    /// That of the channel and of every package. It is `None` exactly before format version 3.
    pub domain: Option<TrustDomain>,
    pub channel: ChannelName,
    /// One more than the channel's previous release. The first is 1.
    pub sequence: u64,
    /// Unix time in seconds after which the release is stale.
    pub expires_at: u64,
    pub root: TrieLink,
    /// Whether the scheduler stops resolving the channel's earlier releases.
    pub supersedes_previous: bool,
    /// An operator that builds every disputed action, so that a waiver can name it.
    pub reference_operator: Option<OperatorId>,
    /// Free text. Escape it before display.
    pub message: String,
}

impl Signable for Release {
    const DOMAIN: &'static str = "release";

    fn get_format(&self) -> Format {
        self.format
    }
}

impl Release {
    /// Returns the trie as [`crate::find_package`] takes it.
    pub fn get_trie(&self) -> (Format, TrieLink) {
        (self.format, self.root)
    }

    /// Whether `recipe` has the format and the trust domain of this release.
    pub fn can_hold(&self, recipe: &Recipe) -> bool {
        (recipe.get_format(), recipe.get_domain()) == (self.format, self.domain)
    }
}

impl BorshSerialize for Release {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.format.write_prefix(writer)?;
        if let Some(domain) = self.domain {
            domain.serialize(writer)?;
        }
        (&self.channel, self.sequence, self.expires_at, self.root).serialize(writer)?;
        (
            self.supersedes_previous,
            self.reference_operator,
            &self.message,
        )
            .serialize(writer)
    }
}

impl BorshDeserialize for Release {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (format, ref mut reader) = Format::read_prefix(reader)?;
        Ok(Self {
            format,
            domain: (format == Format::V3)
                .then(|| BorshDeserialize::deserialize_reader(reader))
                .transpose()?,
            channel: BorshDeserialize::deserialize_reader(reader)?,
            sequence: BorshDeserialize::deserialize_reader(reader)?,
            expires_at: BorshDeserialize::deserialize_reader(reader)?,
            root: BorshDeserialize::deserialize_reader(reader)?,
            supersedes_previous: BorshDeserialize::deserialize_reader(reader)?,
            reference_operator: BorshDeserialize::deserialize_reader(reader)?,
            message: BorshDeserialize::deserialize_reader(reader)?,
        })
    }
}

/// Yanks one version of a package on a channel, or withdraws a yank. The package stays accepted.
/// The last advisory in the log for a version replaces the earlier ones.
#[derive(
    Debug,
    Clone,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    serde::Serialize,
    serde::Deserialize,
)]
pub struct Advisory {
    pub channel: ChannelName,
    pub package: PackageName,
    /// Free text. Escape it before display.
    pub version: String,
    pub is_yanked: bool,
    /// Unix time in milliseconds. It distinguishes an advisory from an earlier, equal one.
    pub issued_at_ms: u64,
    /// Free text. Escape it before display.
    pub message: String,
}

impl Signable for Advisory {
    const DOMAIN: &'static str = "advisory";

    fn get_format(&self) -> Format {
        Format::V2
    }
}

/// A content-addressed part of a release.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Object {
    Package(Arc<Package>),
    Node(TrieNode),
}

impl Object {
    pub fn compute_id(&self) -> ObjectId {
        match self {
            Self::Package(package) => package.compute_id(),
            Self::Node(node) => node.compute_id(),
        }
    }
}

/// Objects that a publisher of `channel` adds to the log, children before parents. Any channel may
/// then use those that its releases can hold.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct ObjectBatch {
    pub channel: ChannelName,
    pub objects: Vec<Object>,
}

impl Signable for ObjectBatch {
    const DOMAIN: &'static str = "object-batch";
}
