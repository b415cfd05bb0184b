//! Checkpoints. The leader proposes a size and a root, every replica that computes the same root
//! signs it, and the leader distributes the result once a majority agrees.
//!
//! A replica whose root differs from a majority's has a corrupt index, and rebuilds it.

mod late_signers;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::{join, join_all};
use hearth_core::{Charter, Replica};
use hearth_tlog::{
    Checkpoint, KeyType, MAX_NOTE_SIGNATURES, NoteKey, NoteSignature, SignedCheckpoint,
};
use hearth_verify::verify_cosigned_time;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use self::late_signers::LateSigners;
use super::peer::PeerRequest;
use super::{Node, NodeError, cosigners};
use crate::StoreError;

/// The shortest time between two checkpoints, each of which costs a replica about 1 ms of CPU, and
/// every mirror a round of requests and writes.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(20);
/// Checkpoints are also this many command intervals apart, unless [`UNPACED_LEAF_COUNT`] are new.
const COMMANDS_PER_CHECKPOINT: u32 = 5;
/// This many leaves cost ten times as much as their checkpoint.
const UNPACED_LEAF_COUNT: u64 = 512;
/// How long a checkpoint that has a majority waits for the other replicas. Later signatures are
/// still added until the next checkpoint replaces it.
const MINORITY_WAIT: Duration = Duration::from_millis(3);
/// How long after its proposal a checkpoint still waits for overdue [`LateSigners`].
const LATE_SIGNER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a checkpoint with such a signer stays the latest, so that a polling client sees it.
const LATE_SIGNER_RETENTION: Duration = Duration::from_millis(400);
/// How often an unchanged checkpoint is sent again, for replicas that restarted.
const RESEND_INTERVAL: Duration = Duration::from_millis(500);
/// How often an idle log is cosigned again. Clients take a checkpoint as current for 30 s.
const COSIGN_INTERVAL: Duration = Duration::from_secs(4);
/// A proposal without a majority is then replaced by a larger one, because a replica that has
/// restarted since refuses its size. The timeout doubles, so that slow replicas can answer.
const FIRST_MAJORITY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_MAJORITY_TIMEOUT: Duration = Duration::from_secs(16);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// A replica's signed checkpoint, or its root if that differs from the proposal's.
type ProposalAnswer = Result<SignedCheckpoint, hearth_tlog::Hash>;

/// The signatures collected for one checkpoint.
#[derive(Debug, Clone)]
pub(super) struct Proposal {
    pub checkpoint: Checkpoint,
    /// Each replica's own checkpoint of this size. One with another root is unsigned.
    responses: BTreeMap<u64, SignedCheckpoint>,
    /// By the cosigner's index in the configuration. `None` if it is not worth waiting for.
    pub outside_signatures: BTreeMap<usize, Option<NoteSignature>>,
}

impl Proposal {
    fn count_signers(&self, checkpoint: &Checkpoint) -> usize {
        self.responses
            .values()
            .filter(|signed| signed.checkpoint == *checkpoint)
            .count()
    }

    pub(super) fn has_majority(&self, charter: &Charter) -> bool {
        self.count_signers(&self.checkpoint) >= charter.get_majority()
    }

    pub(super) fn to_signed_checkpoint(&self) -> SignedCheckpoint {
        let agreeing = self
            .responses
            .values()
            .filter(|signed| signed.checkpoint == self.checkpoint);
        let signatures = agreeing
            .flat_map(|signed| &signed.signatures)
            .chain(self.outside_signatures.values().flatten());
        SignedCheckpoint {
            checkpoint: self.checkpoint.clone(),
            signatures: signatures.cloned().collect(),
        }
    }
}

/// Whether `signed` holds the log signature and the cosignature of `replica`.
fn is_signed_by(charter: &Charter, replica: &Replica, signed: &SignedCheckpoint) -> bool {
    let cosigner_key = NoteKey {
        name: charter.get_cosigner_name(replica),
        key_type: KeyType::Cosignature,
        public_key: replica.cosigner_key.0,
    };
    signed.count_signers(&[
        NoteKey::for_log(&charter.origin, replica.key.0),
        cosigner_key,
    ]) == Ok(2)
}

fn add_missing_signers(signed: &mut SignedCheckpoint, earlier: &SignedCheckpoint) {
    for line in &earlier.signatures {
        let has_signer = signed
            .signatures
            .iter()
            .any(|other| (&other.name, other.key_id) == (&line.name, line.key_id));
        if !has_signer && signed.signatures.len() < MAX_NOTE_SIGNATURES {
            signed.signatures.push(line.clone());
        }
    }
}

/// Runs while this replica leads and the charter is unchanged.
pub(super) async fn run_checkpointer(node: &Arc<Node>, charter: &Charter) -> Result<(), NodeError> {
    // A leader that is still applying entries would propose less than was cosigned before.
    node.wait_for_barrier().await?;
    let proposal = watch::Sender::new(create_proposal(node, charter).await?);
    let late_signers = Mutex::default();
    let peers = charter
        .replicas
        .iter()
        .filter(|replica| replica.id != node.id);
    let requesters = join(
        join_all(peers.map(|replica| {
            join(
                request_signatures(node, charter, replica, &proposal, &late_signers),
                announce_checkpoints(node, replica),
            )
        })),
        cosigners::request_cosignatures(node, charter, &proposal),
    );
    tokio::select! {
        result = publish_proposals(node, charter, &proposal, &late_signers) => result,
        () = wait_until_superseded(node, &proposal) => {
            Err(NodeError::unavailable("a larger checkpoint than the proposal is already cosigned"))
        }
        () = async { requesters.await; std::future::pending().await } => Ok(()),
    }
}

/// Returns once this replica has adopted another leader's checkpoint that exceeds the proposal.
async fn wait_until_superseded(node: &Node, proposal: &watch::Sender<Proposal>) {
    let mut publications = node.checkpoint.subscribe();
    loop {
        let published = publications.borrow_and_update().clone();
        if published
            .is_some_and(|signed| signed.checkpoint.size > proposal.borrow().checkpoint.size)
        {
            return;
        }
        let _ = publications.changed().await;
    }
}

async fn create_proposal(node: &Arc<Node>, charter: &Charter) -> Result<Proposal, NodeError> {
    let size = *node.size.borrow();
    let mut signed = node.sign_checkpoint(size).await?;
    if node.get_charter().sequence != charter.sequence {
        return Err(NodeError::unavailable("the charter changed"));
    }
    let checkpoint = signed.checkpoint.clone();
    signed.signatures.extend(node.sign_position(&checkpoint));
    Ok(Proposal {
        checkpoint,
        responses: [(node.id, signed)].into(),
        outside_signatures: BTreeMap::new(),
    })
}

async fn publish_proposals(
    node: &Arc<Node>,
    charter: &Charter,
    proposal: &watch::Sender<Proposal>,
    late_signers: &Mutex<LateSigners>,
) -> Result<(), NodeError> {
    let mut published_size = None;
    let mut updates = proposal.subscribe();
    let mut size = node.size.subscribe();
    loop {
        let start_time = Instant::now();
        let has_any_majority = |proposal: &Proposal| {
            proposal
                .responses
                .values()
                .any(|signed| proposal.count_signers(&signed.checkpoint) >= charter.get_majority())
        };
        let mut majority_timeout = FIRST_MAJORITY_TIMEOUT;
        while timeout(majority_timeout, updates.wait_for(has_any_majority))
            .await
            .is_err()
        {
            if *size.borrow() > proposal.borrow().checkpoint.size {
                proposal.send_replace(create_proposal(node, charter).await?);
                majority_timeout = MAX_MAJORITY_TIMEOUT.min(majority_timeout * 2);
            }
        }
        let proposed_size = updates.borrow().checkpoint.size;
        if !updates.borrow().has_majority(charter) {
            return Err(node.report_divergence(proposed_size));
        }
        let has_all_replicas =
            |proposal: &Proposal| proposal.responses.len() == charter.replicas.len();
        let _ = timeout(MINORITY_WAIT, updates.wait_for(has_all_replicas)).await;
        let has_all_cosigners =
            |proposal: &Proposal| proposal.outside_signatures.len() == node.cosigners.len();
        let _ = timeout(
            Duration::from_millis(node.options.cosigner_wait_ms),
            updates.wait_for(has_all_cosigners),
        )
        .await;
        let has_grown = published_size.replace(proposed_size) != Some(proposed_size);
        let retention = if has_grown {
            wait_for_late_signers(charter, proposal, late_signers, start_time).await
        } else {
            // Mirrors read an idle log's checkpoint again, with all of its signatures.
            *late_signers.lock() = LateSigners::default();
            Duration::ZERO
        };
        let min_next_time = (start_time + MIN_CHECKPOINT_INTERVAL).max(Instant::now() + retention);
        let mut next_is_due = std::pin::pin!(async {
            let paced_time = start_time + node.get_command_interval() * COMMANDS_PER_CHECKPOINT;
            sleep_until(min_next_time).await;
            let is_full = |size: &u64| *size >= proposed_size + UNPACED_LEAF_COUNT;
            let _ = timeout_at(paced_time, size.wait_for(is_full)).await;
            let has_grown = size.wait_for(|size| *size > proposed_size);
            let has_grown = timeout(COSIGN_INTERVAL, has_grown).await.is_ok();
            if has_grown {
                Ok(())
            } else {
                // A deposed leader must not have an old size cosigned with a new time.
                node.wait_for_barrier().await
            }
        });
        loop {
            let signed = updates.borrow_and_update().to_signed_checkpoint();
            node.publish_checkpoint(signed);
            tokio::select! {
                result = &mut next_is_due => break result?,
                _ = updates.changed() => {}
            }
        }
        proposal.send_replace(create_proposal(node, charter).await?);
    }
}

/// Waits for the overdue signers of the `proposal` made at `start_time`. Returns the shortest time
/// for which it stays the latest checkpoint.
async fn wait_for_late_signers(
    charter: &Charter,
    proposal: &watch::Sender<Proposal>,
    late_signers: &Mutex<LateSigners>,
    start_time: Instant,
) -> Duration {
    let overdue_ids = late_signers.lock().take_overdue_ids(Instant::now());
    let is_complete = |proposal: &Proposal| {
        overdue_ids
            .iter()
            .all(|id| proposal.responses.contains_key(id))
    };
    let mut updates = proposal.subscribe();
    let _ = timeout_at(
        start_time + LATE_SIGNER_TIMEOUT,
        updates.wait_for(is_complete),
    )
    .await;
    let mut missing_ids = Vec::from_iter(charter.replicas.iter().map(|replica| replica.id));
    missing_ids.retain(|id| !proposal.borrow().responses.contains_key(id));
    late_signers
        .lock()
        .record_publication(&missing_ids, Instant::now());
    if overdue_ids.iter().all(|id| missing_ids.contains(id)) {
        Duration::ZERO
    } else {
        LATE_SIGNER_RETENTION
    }
}

/// Sends `replica` the published checkpoint, apart from the requests for signatures so that neither
/// waits for the other's round trip.
async fn announce_checkpoints(node: &Node, replica: &Replica) {
    let mut publications = node.checkpoint.subscribe();
    loop {
        let published = publications.borrow_and_update().clone();
        if let Some(signed) = published {
            let request = PeerRequest::SyncCheckpoint {
                published: Some(Arc::unwrap_or_clone(signed)),
                proposed: None,
            };
            if node
                .call_peer::<Option<ProposalAnswer>>(replica.id, &request)
                .await
                .is_err()
            {
                sleep(RETRY_DELAY).await;
                continue;
            }
        }
        let _ = timeout(RESEND_INTERVAL, publications.changed()).await;
    }
}

/// Keeps one request to `replica` in flight at most, so a slow replica skips checkpoints.
async fn request_signatures(
    node: &Arc<Node>,
    charter: &Charter,
    replica: &Replica,
    proposal: &watch::Sender<Proposal>,
    late_signers: &Mutex<LateSigners>,
) {
    let mut updates = proposal.subscribe();
    let is_unsigned = |proposal: &Proposal| !proposal.responses.contains_key(&replica.id);
    while let Ok((size, root)) = updates
        .wait_for(is_unsigned)
        .await
        .map(|proposal| (proposal.checkpoint.size, proposal.checkpoint.root))
    {
        let request = PeerRequest::SyncCheckpoint {
            published: None,
            proposed: Some((size, root)),
        };
        let record_response = |signed: SignedCheckpoint| {
            proposal.send_if_modified(|proposal| {
                proposal.checkpoint.size == size
                    && proposal.responses.insert(replica.id, signed).is_none()
            });
        };
        match node
            .call_peer::<Option<ProposalAnswer>>(replica.id, &request)
            .await
        {
            Ok(Some(Ok(signed)))
                if signed.checkpoint.size == size
                    && signed.signatures.len() == 2
                    && is_signed_by(charter, replica, &signed) =>
            {
                late_signers.lock().record_signature(replica.id);
                record_response(signed)
            }
            Ok(Some(Err(other_root))) if other_root != root => record_response(SignedCheckpoint {
                checkpoint: Checkpoint {
                    origin: charter.origin.clone(),
                    size,
                    root: other_root,
                },
                signatures: Vec::new(),
            }),
            Ok(Some(Ok(signed))) if signed.checkpoint.size > size => {
                let _ = node.adopt_checkpoint(replica.id, signed).await;
                let is_replaced = |proposal: &Proposal| proposal.checkpoint.size > size;
                let _ = timeout(RETRY_DELAY, updates.wait_for(is_replaced)).await;
            }
            _ => sleep(RETRY_DELAY).await,
        }
    }
}

impl Node {
    fn compute_checkpoint(&self, size: u64) -> Result<(Arc<Charter>, Checkpoint), StoreError> {
        let charter = self
            .machine
            .read()
            .get_registry()
            .get_charter_at(size)
            .clone();
        let checkpoint = Checkpoint {
            origin: charter.origin.clone(),
            size,
            root: self.files.compute_root(size)?,
        };
        Ok((charter, checkpoint))
    }

    pub(super) async fn sign_checkpoint(
        self: &Arc<Self>,
        size: u64,
    ) -> Result<SignedCheckpoint, NodeError> {
        self.wait_for_size(size).await?;
        if self.expected_root.lock().is_some() {
            return Err(NodeError::unavailable(
                "the replay has not reached the previous root yet",
            ));
        }
        let sign = move |node: &Node| {
            let (charter, checkpoint) = node
                .consensus
                .track_operation(|| node.compute_checkpoint(size))?;
            let unix_seconds = SystemTime::now()
                .duration_since(UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs();
            let replica = charter
                .replicas
                .iter()
                .find(|replica| replica.id == node.id);
            let signatures = replica.map(|replica| {
                node.keys
                    .sign_checkpoint(&charter, replica, &checkpoint, unix_seconds)
            });
            Ok(signatures.map(|signatures| SignedCheckpoint {
                checkpoint,
                signatures,
            }))
        };
        self.run_blocking(sign)
            .await?
            .ok_or_else(|| NodeError::unavailable("this replica is not in the charter"))
    }

    async fn find_min_signed_size(&self) -> Result<u64, NodeError> {
        let read_size = || async { self.wait_for_barrier().await.map(|()| *self.size.borrow()) };
        self.min_signed_size
            .get_or_try_init(read_size)
            .await
            .copied()
    }

    /// Returns this replica's checkpoint of `size`. It is signed only if it has `root`, so that one
    /// wrong index never releases a signature.
    ///
    /// A cosignature states the largest tree that its signer has observed. So a replica that serves
    /// a larger checkpoint returns that one, and one that may have served it before its start fails.
    pub(super) async fn answer_proposal(
        self: &Arc<Self>,
        size: u64,
        root: hearth_tlog::Hash,
    ) -> Result<ProposalAnswer, NodeError> {
        let served = self.checkpoint.borrow().clone();
        if let Some(served) = served.filter(|served| served.checkpoint.size > size) {
            return Ok(Ok(Arc::unwrap_or_clone(served)));
        }
        let min_size = self.find_min_signed_size().await?;
        if size < min_size {
            return Err(NodeError::unavailable(format!(
                "size {size} is below {min_size}, the size when this replica started"
            )));
        }
        let signed = self.sign_checkpoint(size).await?;
        Ok(if signed.checkpoint.root == root {
            Ok(signed)
        } else {
            Err(signed.checkpoint.root)
        })
    }

    /// Serves the leader's checkpoint once its signatures and its root are confirmed here.
    pub(super) async fn adopt_checkpoint(
        self: &Arc<Self>,
        sender_id: u64,
        signed: SignedCheckpoint,
    ) -> Result<(), NodeError> {
        if self.consensus.list_absent_ids().await.contains(&sender_id) {
            return Err(NodeError::unavailable(format!(
                "replica {sender_id} is declared lost, so its checkpoint may be abandoned"
            )));
        }
        if self.checkpoint.borrow().as_deref() == Some(&signed) {
            return Ok(());
        }
        if let Err(error) = self.wait_for_size(signed.checkpoint.size).await {
            // A replica that stays behind would otherwise never get a checkpoint that it can serve.
            if let Ok(permit) = self.deferred_checkpoint.clone().try_acquire_owned() {
                let node = self.clone();
                let mut sizes = self.size.subscribe();
                self.spawn(async move {
                    let _ = sizes.wait_for(|size| *size >= signed.checkpoint.size).await;
                    (node.confirm_checkpoint(signed).await, permit).0
                });
            }
            return Err(error);
        }
        self.confirm_checkpoint(signed).await
    }

    async fn confirm_checkpoint(
        self: &Arc<Self>,
        signed: SignedCheckpoint,
    ) -> Result<(), NodeError> {
        let adopt = move |node: &Node| {
            let (charter, own) = node.compute_checkpoint(signed.checkpoint.size)?;
            let signer_count = charter
                .replicas
                .iter()
                .filter(|replica| is_signed_by(&charter, replica, &signed))
                .count();
            Ok(if signer_count < charter.get_majority() {
                Err(NodeError::unavailable(
                    "the checkpoint lacks a majority's signatures",
                ))
            } else if own != signed.checkpoint {
                Err(node.report_divergence(own.size))
            } else {
                node.publish_checkpoint(signed);
                Ok(())
            })
        };
        self.run_blocking(adopt).await?
    }

    /// The published checkpoint never shrinks. At one size it never gets older and never loses a
    /// signer, which a client's policy may require.
    fn publish_checkpoint(&self, mut signed: SignedCheckpoint) {
        let charter = self.get_charter();
        let get_time = |signed: &SignedCheckpoint| verify_cosigned_time(signed, &charter).ok();
        self.checkpoint.send_if_modified(|current| {
            let is_newer = match current.as_deref() {
                Some(current) if current.checkpoint == signed.checkpoint => {
                    add_missing_signers(&mut signed, current);
                    *current != signed && get_time(current) <= get_time(&signed)
                }
                Some(current) => current.checkpoint.size < signed.checkpoint.size,
                None => true,
            };
            if is_newer {
                self.metrics
                    .checkpoint_size
                    .set(signed.checkpoint.size as i64);
                *current = Some(Arc::new(signed));
            }
            is_newer
        });
    }

    fn report_divergence(&self, size: u64) -> NodeError {
        self.has_diverged.store(true, Relaxed);
        self.report_failure(StoreError::Corrupt(format!(
            "a majority signed another root for size {size}"
        )))
    }
}
