//! Releases, and the objects that they are made of.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{ChannelName, ObjectId, OperatorId, Recipe, Signable, TrieLink, TrieNode};

/// The maximum total encoded size of the objects in an [`ObjectBatch`].
pub const MAX_OBJECT_BATCH_BYTES: usize = 65_000;

/// Says which recipe each package name means on a channel.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Release {
    pub channel: ChannelName,
    /// One more than the channel's previous release. The first is 1.
    pub sequence: u64,
    /// Unix time in seconds after which the release is stale.
    pub expires_at: u64,
    pub root: TrieLink,
    /// Whether the scheduler stops resolving the channel's earlier releases.
    pub supersedes_previous: bool,
    /// The operator whose output dependents of a disputed action are built against.
    pub reference_operator: Option<OperatorId>,
    /// Free text. Escape it before display.
    pub message: String,
}

impl Signable for Release {
    const DOMAIN: &'static str = "release";
}

/// A content-addressed part of a release.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Object {
    Recipe(Arc<Recipe>),
    Node(TrieNode),
}

impl Object {
    pub fn compute_id(&self) -> ObjectId {
        match self {
            Self::Recipe(recipe) => recipe.compute_id(),
            Self::Node(node) => node.compute_id(),
        }
    }
}

/// Objects that a publisher of `channel` adds to the log, children before parents. Any channel may
/// then use them.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ObjectBatch {
    pub channel: ChannelName,
    pub objects: Vec<Object>,
}

impl Signable for ObjectBatch {
    const DOMAIN: &'static str = "object-batch";
}
