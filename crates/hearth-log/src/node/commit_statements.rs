//! Keeps the peers' signed statements of which amendments they have applied. An amendment's own
//! signatures precede its commit, so only such a statement proves the commit to a replica that
//! has lost it, and with it the keys that it added.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use hearth_core::{Amendment, MultiSigned, NetworkId, PublicKey, Signable, Signed};
use hearth_io::fs::write_durable;
use hearth_io::wire::encode;
use parking_lot::Mutex;

use super::discovery::Discovery;
use super::peer::PeerRequest;
use super::{Node, NodeError};

const FILE_NAME: &str = "commit-statements";
const FETCH_INTERVAL: Duration = Duration::from_secs(1);

type AmendmentHash = [u8; 32];

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct CommitStatement {
    /// The clock epoch of an applied entry.
    pub clock_epoch: u64,
    pub amendment_hashes: Vec<AmendmentHash>,
}

impl CommitStatement {
    /// Returns the length of the prefix of `hashes` that this statement covers.
    pub(super) fn count_common_amendments(&self, hashes: &[AmendmentHash]) -> usize {
        let pairs = self.amendment_hashes.iter().zip(hashes);
        pairs.take_while(|(left, right)| left == right).count()
    }
}

impl Signable for CommitStatement {
    const DOMAIN: &'static str = "commit-statement";
}

/// The hash covers the signatures too.
pub(super) fn hash_amendment(amendment: &MultiSigned<Amendment>) -> AmendmentHash {
    blake3::hash(&encode(amendment)).into()
}

/// One statement for each signer.
pub(super) struct CommitStatements(Mutex<BTreeMap<PublicKey, Signed<CommitStatement>>>);

impl CommitStatements {
    /// Omits those of other epochs, and what is unreadable, which is then fetched again.
    pub(super) fn read(data_directory: &Path, group_id: &NetworkId) -> Self {
        let bytes = fs_err::read(data_directory.join(FILE_NAME)).unwrap_or_default();
        let list: Vec<Signed<CommitStatement>> = borsh::from_slice(&bytes).unwrap_or_default();
        let valid = list
            .into_iter()
            .filter(|each| each.verify(group_id).is_ok());
        Self(Mutex::new(valid.map(|each| (each.signer, each)).collect()))
    }
}

impl Node {
    /// Returns the saved statements and this replica's own. It blocks.
    pub(super) fn list_commit_statements(&self) -> Vec<Signed<CommitStatement>> {
        let clock_epoch = self.get_applied_clock_epoch();
        let amendments = self.machine.read().get_registry().get_amendments().to_vec();
        let own = CommitStatement {
            clock_epoch,
            amendment_hashes: amendments.iter().map(hash_amendment).collect(),
        };
        let mut statements = vec![self.keys.sign_response(&self.epoch.group_id, own)];
        statements.extend(self.commit_statements.0.lock().values().cloned());
        statements
    }

    /// Saves each statement of `peer_id` that has a later clock epoch than its signer's saved one, or
    /// covers more of the known chain.
    async fn copy_commit_statements(
        self: &Arc<Self>,
        discovery: &Discovery,
        peer_id: u64,
    ) -> Result<(), NodeError> {
        let chain = discovery.get_chain();
        if chain.amendments.is_empty() || peer_id == self.id {
            return Ok(());
        }
        let received: Vec<Signed<CommitStatement>> = self
            .call_peer(peer_id, &PeerRequest::ListCommitStatements)
            .await?;
        let save = move |node: &Node| {
            let hashes = Vec::from_iter(chain.amendments.iter().map(hash_amendment));
            let compute_rank = |signed: &Signed<CommitStatement>| {
                (
                    signed.body.clock_epoch,
                    signed.body.count_common_amendments(&hashes),
                )
            };
            let mut saved = node.commit_statements.0.lock();
            let mut merged = saved.clone();
            let mut has_changed = false;
            for signed in received {
                if merged.get(&signed.signer).map(compute_rank) < Some(compute_rank(&signed))
                    && signed.verify(&node.epoch.group_id).is_ok()
                {
                    merged.insert(signed.signer, signed);
                    has_changed = true;
                }
            }
            if !has_changed {
                return Ok(Ok(()));
            }
            let path = node.blobs.get_root().join(FILE_NAME);
            let bytes = encode(&Vec::from_iter(merged.values()));
            Ok(write_durable(&path, &bytes).map(|()| *saved = merged))
        };
        self.run_blocking(save)
            .await?
            .map_err(NodeError::unavailable)
    }

    /// A failure stops nothing, because [`run_statement_fetcher`] repeats the request.
    pub(super) async fn fetch_commit_statements(
        self: &Arc<Self>,
        discovery: &Discovery,
        peer_ids: &[u64],
    ) {
        let fetch = async |&peer_id: &u64| {
            if let Err(error) = self.copy_commit_statements(discovery, peer_id).await {
                tracing::debug!(peer_id, %error, "cannot copy commit statements");
            }
        };
        join_all(Vec::from_iter(peer_ids.iter().map(fetch))).await;
    }
}

/// Asks each peer until its saved statement covers the applied clock epoch and amendments. An amendment
/// starts the requests at once, because a replica that it removes soon stops being a peer.
pub(super) async fn run_statement_fetcher(node: Arc<Node>, discovery: Arc<Discovery>) {
    let list_outdated_ids = |node: &Node| {
        let epoch = node.get_applied_clock_epoch();
        let mut peer_ids = node.consensus.list_peer_ids();
        let (charter, saved) = (node.get_charter(), node.commit_statements.0.lock());
        for replica in &charter.replicas {
            if let Some(Signed { body, .. }) = saved.get(&replica.key)
                && body.clock_epoch >= epoch
                && body.amendment_hashes.len() >= charter.sequence as usize
            {
                peer_ids.remove(&replica.id);
            }
        }
        Ok(Vec::from_iter(peer_ids))
    };
    let mut statuses = node.consensus.watch_status();
    let mut charters = node.charter.subscribe();
    while let Ok(peer_ids) = node.run_blocking(list_outdated_ids).await {
        if node.consensus.get_status().waiting_for.is_none() {
            node.fetch_commit_statements(&discovery, &peer_ids).await;
        }
        tokio::select! {
            _ = statuses.changed() => {}
            _ = charters.changed() => {}
            () = tokio::time::sleep(FETCH_INTERVAL) => {}
        }
    }
}
