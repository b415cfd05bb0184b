//! The handle of one replica: its life cycle and status.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use bytes::Bytes;
use hearth_core::{NetworkId, SecretKey};
use hearth_io::CancellationToken;
use openraft::async_runtime::WatchReceiver;
use openraft::{ServerState, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use crate::absence::Absences;
use crate::apply::{Applier, Progress, SharedStateMachine};
use crate::comparison::Comparison;
use crate::election_backoff::ElectionBackoff;
use crate::handover::Activity;
use crate::messages::Request;
use crate::network::Network;
use crate::raft_store::RaftStore;
use crate::requests::{ConsensusError, READ_BARRIER_TIMEOUT, to_unavailable};
use crate::segments::clear_quarantine;
use crate::server::FenceState;
use crate::store::Store;
use crate::transport::Transport;
use crate::types::{Member, Membership, Payload, Position, Raft, Vote};
use crate::{Command, PeerError, Recovered, RestartReason, StateMachine};

const HEARTBEAT_INTERVAL_MS: u64 = 100;
/// openraft waits for the leader's lease (the maximum) and then a random timeout in this range,
/// so an election starts 1.2 to 1.6 s after the last heartbeat.
const ELECTION_TIMEOUT_MS: std::ops::Range<u64> = 400..800;
/// A replica without contact for this long reports that it cannot serve, whatever its role.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(2);
const CONTACT_CHECK_INTERVAL: Duration = Duration::from_millis(400);
/// Further proposals wait, which bounds the memory of entries that are not durable yet.
const MAX_PENDING_BYTES: usize = 128 << 20;

#[derive(Debug, Clone)]
pub struct Config {
    /// Holds the segments and the vote, and nothing else.
    pub directory: PathBuf,
    /// Replicas with another one refuse this replica, and so does a directory that another has used.
    pub group_id: NetworkId,
    pub id: u64,
    pub key: SecretKey,
    /// The founders of the group, the same on every replica. A later replica is not among them.
    pub genesis_members: Vec<Member>,
    /// The members of the newest known charter. A replica with an empty disk asks them too.
    pub known_members: Vec<Member>,
    /// URLs to dial instead of the members' own.
    pub url_overrides: BTreeMap<String, String>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Recovering,
    Follower,
    Candidate,
    Leader,
    Stopped,
}

#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Status {
    pub role: Role,
    pub leader_id: Option<u64>,
    pub term: u64,
    /// Completes "waiting for ..." while the replica cannot serve.
    pub waiting_for: Option<String>,
    pub voter_ids: BTreeSet<u64>,
}

pub(crate) struct Shared {
    pub store: Arc<Store>,
    pub transport: Arc<Transport>,
    pub incarnation: u64,
    pub fence: tokio::sync::Mutex<FenceState>,
    /// Held for reading while a peer's append or vote request is handled.
    pub absences: Arc<tokio::sync::RwLock<Absences>>,
    pub comparison: Comparison,
    /// One bit for each recent sample, the newest lowest.
    pub stall_samples: AtomicU32,
    pub activity: Mutex<Activity>,
    /// The bytes of large requests that have arrived from each peer.
    pub received_bytes: Mutex<BTreeMap<u64, u64>>,
    pub election_backoff: Mutex<ElectionBackoff>,
    pub progress: watch::Sender<Progress>,
    /// Present from the end of recovery until shutdown.
    raft: Mutex<Option<Raft>>,
    status: watch::Sender<Status>,
    pub pending_bytes: Semaphore,
    /// The last read index, with the time just before it was requested.
    pub read_index: tokio::sync::Mutex<Option<(Instant, Result<u64, ConsensusError>)>>,
}

/// A cloneable handle. The directory stays locked until [`Self::run`] returns or the last clone is
/// dropped.
#[derive(Clone)]
pub struct Consensus(pub(crate) Arc<Shared>);

fn create_raft_config() -> openraft::Config {
    openraft::Config {
        heartbeat_interval: HEARTBEAT_INTERVAL_MS,
        election_timeout_min: ELECTION_TIMEOUT_MS.start,
        election_timeout_max: ELECTION_TIMEOUT_MS.end,
        // Fences are learned in the pre-vote round.
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A leader must not stop because a follower has lost entries that it acknowledged.
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_payload_entries: 8192,
        backoff: Some("20ms 40ms ...200ms".to_owned()),
        ..openraft::Config::default()
    }
}

impl Consensus {
    /// Locks the directory and verifies every segment that is no archive. It blocks, and contacts no peer.
    pub fn open(config: Config) -> anyhow::Result<Self> {
        let store = Store::open(
            &config.directory,
            config.group_id,
            Membership::from_voters(&config.genesis_members),
        );
        let store =
            Arc::new(store.with_context(|| {
                format!("cannot open the log in {}", config.directory.display())
            })?);
        let last_term = store.lock_state().positions.last.ballot.term;
        let progress = watch::Sender::new(Progress {
            applied_index: 0,
            desired_members: config.known_members.clone(),
            allows_archives: false,
        });
        let status = Status {
            role: Role::Recovering,
            leader_id: None,
            term: 0,
            waiting_for: Some("the first answers from the other replicas".to_owned()),
            voter_ids: store
                .lock_state()
                .get_membership(u64::MAX)
                .1
                .get_voter_ids(),
        };
        let absences = Absences::read(&config.directory, last_term)?;
        let transport = Arc::new(Transport::new(config, store.clone(), progress.subscribe())?);
        store.transport.get_or_init(|| Arc::downgrade(&transport));
        Ok(Self(Arc::new(Shared {
            absences: Arc::new(absences.into()),
            comparison: Comparison::default(),
            stall_samples: 0.into(),
            activity: Mutex::default(),
            received_bytes: Mutex::default(),
            election_backoff: ElectionBackoff::new(0, Instant::now()).into(),
            transport,
            store,
            incarnation: rand::random(),
            fence: FenceState::new().into(),
            progress,
            raft: Mutex::new(None),
            status: watch::Sender::new(status),
            pending_bytes: Semaphore::new(MAX_PENDING_BYTES),
            read_index: None.into(),
        })))
    }

    /// Takes part in the group until `shutdown`, or until the disk or the state machine fails.
    /// To run again, open the directory again.
    pub async fn run(
        &self,
        recovered: Recovered,
        state_machine: impl StateMachine,
        shutdown: CancellationToken,
    ) -> anyhow::Result<()> {
        self.0.transport.later_members.lock().clear();
        self.0.progress.send_replace(Progress {
            applied_index: state_machine.get_applied_index(),
            desired_members: state_machine.get_members(),
            allows_archives: state_machine.allows_archives(),
        });
        let state_machine: SharedStateMachine = Arc::new(Mutex::new(Some(Box::new(state_machine))));
        let result = Box::pin(self.run_raft(&recovered, state_machine.clone(), shutdown)).await;
        self.0.status.send_modify(|status| {
            status.role = Role::Stopped;
            status.leader_id = None;
            status.waiting_for = Some("a restart".to_owned());
        });
        // openraft's tasks can outlive its shutdown while they wait for a peer.
        let store = self.0.store.clone();
        let release_files = move || {
            drop(state_machine.lock().take());
            store.close();
        };
        tokio::task::spawn_blocking(release_files).await?;
        result
    }

    async fn run_raft(
        &self,
        recovered: &Recovered,
        state_machine: SharedStateMachine,
        shutdown: CancellationToken,
    ) -> anyhow::Result<()> {
        let Shared {
            store,
            transport,
            progress,
            ..
        } = &*self.0;
        let previous_epoch = store.lock_state().vote_file.vote.ballot.get_clock_epoch();
        clear_quarantine(
            &transport.config.directory,
            recovered.ballot.get_clock_epoch() > previous_epoch,
        )?;
        self.remove_abandoned_committed()?;
        store
            .save_vote(Vote {
                ballot: recovered.ballot,
                is_elected: false,
            })
            .await?;
        self.0.comparison.state.lock().leader_ballot = recovered.ballot;
        let applier = Applier {
            state_machine,
            store: store.clone(),
            progress: progress.clone(),
        };
        let log = RaftStore {
            store: store.clone(),
            committed_index: recovered.committed_index,
        };
        if recovered.committed_index > self.get_applied_index() {
            self.set_waiting_for(format!(
                "the replay of entries up to {}",
                recovered.committed_index
            ));
        }
        let start = Raft::new(
            transport.config.id,
            Arc::new(create_raft_config().validate()?),
            Network::new(transport.clone()),
            log,
            applier,
        );
        let Some(raft) = shutdown.run_until_cancelled(start).await.transpose()? else {
            return Ok(());
        };
        *self.0.raft.lock() = Some(raft.clone());
        tracing::info!(peer_ids = ?recovered.peer_ids, "recovered");
        let last_contact = Mutex::new(Instant::now());
        let result = tokio::select! {
            biased;
            () = shutdown.cancelled() => Ok(()),
            error = store.wait_for_failure() => Err(error),
            () = self.0.comparison.fork_detected.notified() => Err(RestartReason::ForkDetected.into()),
            error = self.publish_status(&raft, &last_contact) => Err(error),
            never = self.monitor_contact(&last_contact) => match never {},
            never = self.maintain_membership(&raft) => match never {},
            never = self.discover_members(&raft) => match never {},
            never = self.run_comparisons() => match never {},
            never = self.monitor_stalls(&raft) => match never {},
            never = self.campaign_after_start(&raft) => match never {},
            never = self.save_committed_periodically() => match never {},
            never = self.archive_segments() => match never {},
            never = self.scrub_archives() => match never {},
            never = self.restore_suspect_archives() => match never {},
        };
        self.0.raft.lock().take();
        raft.shutdown().await.context("openraft panicked")?;
        self.save_committed().await;
        result
    }

    /// Saves the election timeout when a whole group starts. Peers refuse it while they have a leader.
    async fn campaign_after_start(&self, raft: &Raft) -> Infallible {
        let interval = Duration::from_millis(HEARTBEAT_INTERVAL_MS);
        let initial_vote = self.0.store.lock_state().vote_file.vote;
        if self.get_status().voter_ids.first() == Some(&self.0.transport.config.id) {
            for _ in 0..ELECTION_TIMEOUT_MS.start / HEARTBEAT_INTERVAL_MS {
                tokio::time::sleep(interval).await;
                if self.0.store.lock_state().vote_file.vote != initial_vote
                    || raft.trigger().elect(true).await.is_err()
                {
                    break;
                }
            }
        }
        std::future::pending().await
    }

    /// Records when a leader last confirmed its majority. openraft keeps a role and a leader until
    /// a later election, which a minority never sees.
    async fn monitor_contact(&self, last_contact: &Mutex<Instant>) -> Infallible {
        loop {
            let result =
                tokio::time::timeout(READ_BARRIER_TIMEOUT, self.get_shared_read_index()).await;
            if matches!(result, Ok(Ok(_))) {
                let now = Instant::now();
                let receives_entries = |id| {
                    id == self.0.transport.config.id || self.0.activity.lock().has_recent_append(id)
                };
                if self.get_status().leader_id.is_some_and(receives_entries) {
                    *last_contact.lock() = now;
                }
                *self.0.election_backoff.lock() = ElectionBackoff::new(self.get_status().term, now);
            }
            tokio::time::sleep(CONTACT_CHECK_INTERVAL).await;
        }
    }

    /// Returns once openraft has stopped.
    async fn publish_status(&self, raft: &Raft, last_contact: &Mutex<Instant>) -> anyhow::Error {
        let mut receiver = raft.server_metrics();
        loop {
            let metrics = receiver.borrow_watched().clone();
            if metrics.current_leader != self.get_status().leader_id {
                *last_contact.lock() = Instant::now();
            }
            let status = Status {
                role: match metrics.state {
                    ServerState::Leader => Role::Leader,
                    ServerState::Candidate => Role::Candidate,
                    ServerState::Follower | ServerState::Learner => Role::Follower,
                    ServerState::Shutdown => Role::Stopped,
                },
                leader_id: metrics.current_leader,
                term: metrics.vote.leader_id.term,
                waiting_for: match metrics.current_leader {
                    None => Some("a majority to elect a leader".to_owned()),
                    Some(id) => (last_contact.lock().elapsed() > CONTACT_TIMEOUT)
                        .then(|| format!("leader {id} to reach a majority, or a new election")),
                },
                voter_ids: metrics.membership_config.voter_ids().collect(),
            };
            if status != self.get_status() {
                tracing::info!(role = ?status.role, leader_id = status.leader_id, term = status.term, "consensus status changed");
                self.0.status.send_replace(status);
            }
            let change = tokio::time::timeout(CONTACT_CHECK_INTERVAL, receiver.changed()).await;
            if matches!(change, Ok(Err(_))) {
                let cause = raft.metrics().borrow_watched().running_state.clone().err();
                return cause
                    .map_or_else(|| anyhow!("no cause reported"), Into::into)
                    .context("consensus stopped");
            }
        }
    }

    /// Sets what the status says while the replica recovers.
    pub fn set_waiting_for(&self, description: String) {
        if self.0.status.borrow().waiting_for.as_ref() != Some(&description) {
            tracing::info!("recovery is waiting for {description}");
            self.0
                .status
                .send_modify(|status| status.waiting_for = Some(description));
        }
    }

    pub(crate) fn get_raft(&self) -> Result<Raft, ConsensusError> {
        let raft = self.0.raft.lock().clone();
        raft.ok_or_else(|| self.describe_unavailability())
    }

    pub(crate) fn describe_unavailability(&self) -> ConsensusError {
        to_unavailable(format!(
            "waiting for {}",
            self.0
                .status
                .borrow()
                .waiting_for
                .as_deref()
                .unwrap_or("a leader")
        ))
    }

    pub fn get_status(&self) -> Status {
        self.0.status.borrow().clone()
    }

    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.0.status.subscribe()
    }

    /// The index of the last entry that this replica has applied.
    pub fn get_applied_index(&self) -> u64 {
        self.0.progress.borrow().applied_index
    }

    /// The clock epoch of entry `index`, or of the last entry if the log is shorter.
    pub fn get_entry_clock_epoch(&self, index: u64) -> u64 {
        let positions = &self.0.store.lock_state().positions;
        positions
            .get(index)
            .unwrap_or(positions.last)
            .ballot
            .get_clock_epoch()
    }

    /// Returns `None` if the log has no entry `index`.
    pub fn get_position(&self, index: u64) -> Option<Position> {
        self.0.store.lock_state().positions.get(index)
    }

    pub fn get_last_position(&self) -> Position {
        self.0.store.lock_state().positions.last
    }

    /// The voters of the last membership entry, which may be uncommitted.
    pub fn list_logged_voter_ids(&self) -> BTreeSet<u64> {
        let state = self.0.store.lock_state();
        state.get_membership(u64::MAX).1.get_voter_ids()
    }

    /// The URL under which this replica reaches replica `id`.
    pub fn get_peer_url(&self, id: u64) -> Option<String> {
        self.0.transport.find_peer(id).map(|(url, _)| url)
    }

    /// Adds `members` to the peers that this replica dials and authenticates, in place of those of
    /// the previous call. The caller vouches for their keys. Only the log decides who votes.
    pub fn set_discovered_members(&self, members: Vec<Member>) {
        *self.0.transport.discovered_members.lock() = members;
    }

    pub fn list_peer_ids(&self) -> BTreeSet<u64> {
        self.0.transport.list_peer_ids()
    }

    /// Whether replica `id` gave no authentic response to the last request.
    pub fn has_peer_failed(&self, id: u64) -> bool {
        self.0.transport.has_peer_failed(id)
    }

    /// Returns the commands of one batch of entries from `start`, which may be uncommitted, and the
    /// start of the next batch. Returns `None` at the end of the log.
    pub async fn read_commands(&self, start: u64) -> std::io::Result<Option<(Vec<Command>, u64)>> {
        let entries = self.0.store.read_entries(start, u64::MAX).await?;
        let next_index = entries.last().map(|entry| entry.position.index + 1);
        let commands = entries.into_iter().filter_map(|entry| match entry.payload {
            Payload::Command(bytes) => Some(Command {
                index: entry.position.index,
                bytes,
            }),
            _ => None,
        });
        Ok(next_index.map(|next_index| (commands.collect(), next_index)))
    }

    /// Sends `request` to the handler that replica `id` gave to [`Self::create_router`].
    pub async fn call_peer(
        &self,
        id: u64,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, PeerError> {
        self.0
            .transport
            .call(id, &Request::Application(request), timeout)
            .await
    }
}
