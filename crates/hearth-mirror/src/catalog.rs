//! What the log says that a mirror must keep, and who may upload to it.

use std::collections::HashMap;

use hearth_core::{
    ActionId, BlobId, BlobRef, Charter, CharterError, Entry, NetworkId, Object, OperatorId,
    PublicKey,
};
use hearth_fetch::{COPY_COUNT, rank_mirrors};

/// Where a blob comes from when no mirror has it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// A source or a provisional output, which the log's replicas hold.
    Log,
    /// An output that another run of this action reproduces.
    Action(ActionId),
}

/// A blob that the log refers to. It is never collected.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct BoundBlob {
    pub(crate) blob: BlobRef,
    pub(crate) origin: Origin,
}

/// A function of the log's prefix, rebuilt at each start.
pub(crate) struct Catalog {
    pub(crate) charter: Charter,
    network: NetworkId,
    own_url: Option<String>,
    /// The operator of each builder key that is delegated and not revoked.
    operators: HashMap<PublicKey, OperatorId>,
    bound_blobs: HashMap<BlobId, BoundBlob>,
}

impl Catalog {
    pub(crate) fn new(genesis: Charter, own_url: Option<&str>) -> Self {
        Self {
            network: genesis.compute_network_id(),
            charter: genesis,
            own_url: own_url.map(|url| url.trim().trim_end_matches('/').to_owned()),
            operators: HashMap::new(),
            bound_blobs: HashMap::new(),
        }
    }

    /// Returns the blobs that `entry` binds.
    pub(crate) fn apply_entry(&mut self, entry: &Entry) -> Result<Vec<BlobRef>, CharterError> {
        let (mut blobs, mut origin) = (Vec::new(), Origin::Log);
        match entry {
            Entry::Genesis(charter) if charter.compute_network_id() != self.network => {
                let message = "the log's genesis is not the trust file's";
                return Err(CharterError::Invalid(message.into()));
            }
            Entry::Amendment(amendment) => {
                self.charter = self.charter.apply_amendment(&self.network, amendment)?;
            }
            Entry::Delegation { delegation, .. } => {
                self.operators
                    .insert(delegation.body.key, delegation.body.operator);
            }
            Entry::Revocation(revocation) => {
                self.operators.remove(&revocation.body.key);
            }
            Entry::Objects(batch) => {
                for object in &batch.body.objects {
                    if let Object::Recipe(recipe) = object {
                        blobs.extend(recipe.list_sources());
                    }
                }
            }
            Entry::Provisional(provisional) => blobs.push(provisional.body.output),
            Entry::Evidence(evidence) => {
                blobs.push(evidence.output);
                origin = Origin::Action(evidence.action);
            }
            _ => {}
        }
        for &blob in &blobs {
            let bound = BoundBlob { blob, origin };
            let known = self.bound_blobs.entry(blob.id).or_insert(bound);
            // The latest action is the likeliest to belong to a current release.
            if known.origin != Origin::Log {
                *known = bound;
            }
        }
        Ok(blobs)
    }

    pub(crate) fn find_operator(&self, key: &PublicKey) -> Option<OperatorId> {
        self.operators.get(key).copied()
    }

    pub(crate) fn find_bound_blob(&self, id: BlobId) -> Option<BoundBlob> {
        self.bound_blobs.get(&id).copied()
    }

    pub(crate) fn list_bound_ids(&self) -> Vec<BlobId> {
        self.bound_blobs.keys().copied().collect()
    }

    /// Returns this mirror's index in the charter.
    pub(crate) fn find_own_index(&self) -> Option<usize> {
        let urls = &self.charter.services.mirror_urls;
        urls.iter()
            .position(|url| Some(url) == self.own_url.as_ref())
    }

    /// Returns the blob if it is bound and placed on this mirror.
    pub(crate) fn find_placed_blob(&self, id: BlobId) -> Option<BoundBlob> {
        let urls = &self.charter.services.mirror_urls;
        self.find_bound_blob(id).filter(|_| {
            urls.len() <= COPY_COUNT
                || (self.find_own_index())
                    .is_none_or(|index| rank_mirrors(id, urls)[..COPY_COUNT].contains(&index))
        })
    }
}
