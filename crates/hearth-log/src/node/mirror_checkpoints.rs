//! The mirrors' checkpoints as evidence of entries that restored or redeployed replicas lack.
//!
//! A checkpoint's text names no epoch, and a recovered Raft log has no tree until a leader commits
//! it. So the leader adds a *position line* to the note, which the mirrors keep and others ignore.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use hearth_api::log::{KNOWN_AMENDMENTS_PATH, MAX_BODY_BYTES};
use hearth_consensus::Position;
use hearth_core::{Amendment, Charter, MultiSigned, NetworkId, Signable, Signature};
use hearth_evidence::LeafReader;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{CancellationToken, HttpClient};
use hearth_tlog::{Checkpoint, Hash, NoteSignature, SignedCheckpoint};
use hearth_transfer::run_blocking;
use hearth_verify::verify_checkpoint;

use super::discovery::{Discovery, MIRROR_TIMEOUT};
use super::{Node, NodeError};

/// A committed Raft entry, at or after the last one that a checkpoint covers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct CommittedPosition {
    pub epoch_number: u64,
    /// Distinguishes two epochs with one number.
    epoch_nonce: u32,
    position: Position,
}

#[derive(BorshSerialize)]
struct PositionStatement {
    tree: (u64, Hash),
    committed: CommittedPosition,
}

impl Signable for PositionStatement {
    const DOMAIN: &'static str = "checkpoint-position";
}

fn format_line_name(checkpoint: &Checkpoint) -> String {
    format!("{}/position", checkpoint.origin)
}

/// Returns the position of `signed`, if a majority of `charter` has signed that checkpoint and one
/// of its replicas the position line.
pub(super) fn verify_position(
    network: &NetworkId,
    signed: &SignedCheckpoint,
    charter: &Charter,
) -> Option<CommittedPosition> {
    verify_checkpoint(signed, charter, &Default::default()).ok()?;
    let name = format_line_name(&signed.checkpoint);
    let line = signed.signatures.iter().find(|line| line.name == name)?;
    let (committed, signature): (_, Signature) = borsh::from_slice(&line.bytes).ok()?;
    let tree = (signed.checkpoint.size, signed.checkpoint.root);
    let message = PositionStatement { tree, committed }.to_message(network);
    let mut keys = charter.replicas.iter().map(|replica| replica.key);
    keys.any(|key| key.verify(&message, &signature).is_ok())
        .then_some(committed)
}

/// Returns the checkpoint of the mirror at `url`, and what `verify` gives for the first
/// charter that it accepts, among `charter` and its successors on that mirror.
pub(super) async fn fetch_mirror_checkpoint<T: Send + 'static>(
    http: HttpClient,
    url: String,
    (network, charter): (NetworkId, Charter),
    verify: impl Fn(&SignedCheckpoint, &Charter) -> Option<T> + Send + 'static,
) -> Option<(Checkpoint, T)> {
    let fetch = async {
        let request = http.get([&url, KNOWN_AMENDMENTS_PATH].concat());
        let amendments: Vec<MultiSigned<Amendment>> =
            fetch_borsh(request, MAX_BODY_BYTES).await.ok()?;
        let cancellation = CancellationToken::new();
        let _cancel_on_return = cancellation.clone().drop_guard();
        let read = move || {
            let reader = LeafReader::open(http, &url.parse().ok()?, cancellation).ok()?;
            let signed = reader.get_checkpoint();
            let mut amendments = amendments.iter().skip(charter.sequence as usize);
            let mut charters = std::iter::successors(Some(charter), |charter| {
                charter.apply_amendment(&network, amendments.next()?).ok()
            });
            let result = charters.find_map(|charter| verify(signed, &charter))?;
            Some((signed.checkpoint.clone(), result))
        };
        run_blocking(read).await
    };
    tokio::time::timeout(MIRROR_TIMEOUT, fetch).await.ok()?
}

/// A mirror's verified checkpoint.
pub(super) struct MirrorCheckpoint {
    url: String,
    checkpoint: Checkpoint,
    committed: CommittedPosition,
}

impl MirrorCheckpoint {
    pub(super) fn describe_wait(&self) -> String {
        format!(
            "an operator: mirror {} has a checkpoint of {} entries in epoch {}, which the recovered log lacks; \
             start or restore a replica that holds it, or resume from the mirrors with `hearth replica declare-lost --accept-data-loss`",
            self.url, self.checkpoint.size, self.committed.epoch_number
        )
    }
}

impl Node {
    fn get_epoch_id(&self) -> (u64, u32) {
        let epoch = self.epoch.get_epoch();
        epoch.map_or((0, 0), |epoch| (epoch.number, epoch.nonce))
    }

    /// Returns the position line for `checkpoint`, which this replica has applied.
    pub(super) fn sign_position(&self, checkpoint: &Checkpoint) -> Option<NoteSignature> {
        let (epoch_number, epoch_nonce) = self.get_epoch_id();
        let index = self
            .applied_index
            .load(std::sync::atomic::Ordering::Relaxed);
        let committed = CommittedPosition {
            epoch_number,
            epoch_nonce,
            position: self.consensus.get_position(index)?,
        };
        let tree = (checkpoint.size, checkpoint.root);
        let statement = PositionStatement { tree, committed };
        let signature = self.keys.sign_response(&self.network, statement).signature;
        Some(NoteSignature {
            name: format_line_name(checkpoint),
            key_id: [0; 4],
            bytes: encode(&(committed, signature)),
        })
    }

    /// Returns a checkpoint that the recovered log lacks: `known`, or one that a mirror serves.
    pub(super) async fn find_missing_checkpoint(
        self: &Arc<Self>,
        discovery: &Discovery,
        known: Option<MirrorCheckpoint>,
    ) -> Result<Option<MirrorCheckpoint>, NodeError> {
        let network = self.network;
        let fetch = async |url: &String| {
            let (checkpoint, committed) = fetch_mirror_checkpoint(
                discovery.http.clone(),
                self.url_overrides.resolve_url(url),
                (network, discovery.get_applied_chain().charter.clone()),
                move |signed, charter| verify_position(&network, signed, charter),
            )
            .await?;
            Some(MirrorCheckpoint {
                url: url.clone(),
                checkpoint,
                committed,
            })
        };
        let chain = discovery.get_chain();
        let urls = chain.charter.services.mirror_urls.iter();
        let fetched = join_all(Vec::from_iter(urls.map(fetch))).await;
        let find = move |node: &Node| {
            for candidate in fetched.into_iter().flatten().chain(known) {
                if node.lacks_checkpoint(&candidate)? {
                    return Ok(Some(candidate));
                }
            }
            Ok(None)
        };
        self.run_blocking(find).await
    }

    fn lacks_checkpoint(&self, mirror: &MirrorCheckpoint) -> Result<bool, crate::StoreError> {
        let Checkpoint { size, root, .. } = mirror.checkpoint;
        let committed = mirror.committed;
        let own_id = self.get_epoch_id();
        let is_current = (committed.epoch_number, committed.epoch_nonce) == own_id;
        if !is_current && committed.epoch_number <= own_id.0 {
            return Ok(false);
        }
        if size <= *self.size.borrow() {
            return Ok(self.files.compute_root(size)? != root);
        }
        let position = committed.position;
        Ok(!is_current || self.consensus.get_position(position.index) != Some(position))
    }
}
