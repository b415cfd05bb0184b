//! A running replica: the state that its tasks and request handlers share.

mod acceptance;
mod allowances;
mod appends;
mod applier;
mod attestations;
mod base_selection;
mod blob_list;
mod blob_quorum;
mod blobs;
mod certificates;
mod checkpoints;
mod commit_statements;
mod confirmations;
mod cosigners;
mod discovery;
mod error;
mod fairness;
mod forks;
mod founding;
mod identities;
mod ingress;
mod join;
mod lifecycle;
mod majority_signatures;
mod metrics;
mod mirror_checkpoints;
mod pacer;
mod peer;
mod quota;
mod reads;
mod receipt_proofs;
mod rejections;
mod relay;
mod release_status;
mod round;
mod routes;
mod rules;
mod seeds;
mod shares;
mod slices;
mod snapshots;
mod state_thread;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

pub(crate) use applier::{apply_command, decode_command, verify_commands};
pub(crate) use blobs::{find_damaged_blobs, list_required_blobs};
use error::NodeError;
use hearth_api::heartbeat::HeartbeatTable;
use hearth_blob::BlobDirectory;
use hearth_consensus::{Consensus, Role};
use hearth_core::{Charter, NetworkId};
use hearth_io::{CancellationToken, HttpClient};
use hearth_tlog::SignedCheckpoint;
pub use lifecycle::run;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;

use crate::epoch::{CertifiedEpoch, EpochStore};
use crate::storage::{ExpectedRoot, LeafFiles};
use crate::{DiskLogStore, LogMachine, Options, PendingSeed, ReplicaKeys, StoreError};

/// How long a peer's request waits for this replica to apply the entries that it refers to.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);
const BARRIER_TIMEOUT: Duration = Duration::from_secs(2);

struct Node {
    id: u64,
    network: NetworkId,
    /// The epoch of this run. A switch to another ends the run.
    epoch: Arc<CertifiedEpoch>,
    epochs: Arc<EpochStore>,
    /// Held while the proposal of an epoch uses the scratch index.
    scratch_lock: Mutex<()>,
    keys: ReplicaKeys,
    options: Options,
    cosigners: Vec<cosigners::Cosigner>,
    pending_nonces: majority_signatures::PendingNonces,
    consensus: Consensus,
    http: HttpClient,
    url_overrides: hearth_api::UrlOverrides,
    blobs: BlobDirectory,
    /// That of `blobs`, and then that of any stubs: an eviction writes a stub before it removes the file.
    blob_lists: Vec<blob_list::BlobList>,
    /// Present if the replica has a blob store.
    offloader: Option<crate::offload::Offloader>,
    allowances: allowances::Allowances,
    commit_statements: commit_statements::CommitStatements,
    /// Written only on `state_thread`, and never held across an await.
    machine: RwLock<LogMachine<DiskLogStore>>,
    state_thread: state_thread::StateThread,
    /// The Raft index of the last command in `machine`.
    applied_index: AtomicU64,
    /// The tree of a removed index. Nothing is signed until the replay has reproduced it.
    expected_root: Mutex<Option<ExpectedRoot>>,
    /// A majority has signed another root than that of the index.
    has_diverged: AtomicBool,
    /// Readable below `size` without the lock of `machine`.
    files: Arc<LeafFiles>,
    /// The number of applied leaves, all of which are committed. It is updated after `charter` and
    /// `pending_seeds`.
    size: watch::Sender<u64>,
    charter: watch::Sender<Arc<Charter>>,
    rules_version: AtomicU32,
    /// The nodes that lacked the next version of the rules when this replica last asked as the leader.
    rules_blockers: Mutex<Vec<String>>,
    refused_amendments: rejections::RefusedAmendments,
    pending_seeds: watch::Sender<BTreeMap<u64, PendingSeed>>,
    pending_work: watch::Sender<slices::PendingWork>,
    /// The newest checkpoint that a majority has signed. It never exceeds `size`.
    checkpoint: watch::Sender<Option<Arc<SignedCheckpoint>>>,
    /// The size at the first barrier. It covers every checkpoint that was served before the start.
    min_signed_size: tokio::sync::OnceCell<u64>,
    /// The hashes of this replica's proposals in flight, whose signatures it has checked.
    verified_commands: Mutex<HashSet<blake3::Hash>>,
    append_queue: mpsc::Sender<round::Request>,
    /// The seeder limits its own batches.
    seed_queue: mpsc::UnboundedSender<round::Request>,
    /// The actions in `machine` that need votes.
    open_action_count: AtomicUsize,
    queued_bytes: Arc<Semaphore>,
    /// Held during a [`crate::RoundKind::Exclusive`] round.
    exclusive_round: tokio::sync::Mutex<()>,
    forwards: peer::ForwardQueues,
    address_limits: fairness::AddressLimits,
    reads: reads::ReadQueues,
    attestation_permits: receipt_proofs::PeerPermits,
    release_reports: release_status::ReleaseReports,
    /// Held while a checkpoint beyond `size` waits for this replica to catch up.
    deferred_checkpoint: Arc<Semaphore>,
    buckets: Mutex<quota::Buckets>,
    scheduler_heartbeats: HeartbeatTable,
    snapshots: snapshots::Snapshots,
    metrics: metrics::Metrics,
    /// The first storage failure. It cancels `stop`.
    failure: Mutex<Option<StoreError>>,
    stop: CancellationToken,
}

impl Node {
    fn get_charter(&self) -> Arc<Charter> {
        self.charter.borrow().clone()
    }

    fn get_command_interval(&self) -> Duration {
        pacer::compute_command_interval(self.open_action_count.load(Relaxed))
    }

    /// Spawns a task that ends with the replica.
    fn spawn<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<Option<T>> {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(task))
    }

    /// Runs disk or CPU work off the async threads. A storage failure stops the replica.
    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, NodeError> {
        let node = self.clone();
        let result = hearth_transfer::run_blocking(move || {
            work(&node).map_err(|error| node.report_failure(error))
        })
        .await;
        // The state machine may be half-updated after a failure.
        self.check_running()?;
        result
    }

    fn report_failure(&self, error: StoreError) -> NodeError {
        let response = NodeError::unavailable(&error);
        self.failure.lock().get_or_insert(error);
        self.stop.cancel();
        response
    }

    fn check_running(&self) -> Result<(), NodeError> {
        if self.stop.is_cancelled() {
            Err(NodeError::unavailable("the replica is stopping"))
        } else {
            Ok(())
        }
    }

    /// Until recovery has finished, the replica releases no answer, share or signature.
    fn check_recovered(&self) -> Result<(), NodeError> {
        self.check_running()?;
        let status = self.consensus.watch_status();
        let status = status.borrow();
        match status.role {
            Role::Recovering | Role::Stopped => {
                let cause = status.waiting_for.as_deref().unwrap_or("its peers");
                Err(NodeError::unavailable(format!(
                    "the replica is recovering and waits for {cause}"
                )))
            }
            Role::Follower | Role::Candidate | Role::Leader => Ok(()),
        }
    }

    /// Returns when `event` happens, `duration` passes or the replica stops.
    async fn wait_at_most(&self, duration: Duration, event: impl Future) {
        let _ = self
            .stop
            .run_until_cancelled(timeout(duration, event))
            .await;
    }

    async fn wait_for_size(&self, size: u64) -> Result<(), NodeError> {
        let mut sizes = self.size.subscribe();
        self.wait_at_most(CATCH_UP_TIMEOUT, sizes.wait_for(|applied| *applied >= size))
            .await;
        let is_applied = *sizes.borrow() >= size;
        is_applied.then_some(()).ok_or_else(|| {
            NodeError::unavailable(format!("this replica has fewer than {size} leaves"))
        })
    }

    /// Returns once this replica has applied everything that was committed before the call.
    async fn wait_for_barrier(&self) -> Result<(), NodeError> {
        let result = timeout(BARRIER_TIMEOUT, self.consensus.wait_for_read_barrier()).await;
        let result = result.map_err(|_| {
            NodeError::unavailable("this replica cannot confirm that it is current")
        })?;
        result.map_err(NodeError::unavailable)
    }
}
