//! Feeds committed commands to the application's state machine.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::storage::{ApplyResponder, EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Member;
use crate::store::{BATCH_BYTES, Store};
use crate::types::{RaftLogId, RaftTypes};

const MAX_BATCH_COMMAND_COUNT: usize = 4096;
/// A proposal is answered when its whole batch is applied, so such a batch ends at this size.
const PROPOSAL_BATCH_BYTES: usize = 64 << 10;

/// A committed command. Indexes increase from 1, with gaps where Raft has entries of its own.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Command {
    pub index: u64,
    pub bytes: Bytes,
}

/// Deterministic state derived from the log. It needs no durability of its own.
pub trait StateMachine: Send + 'static {
    /// The index of the last command that the state reflects at start, or 0. Later ones are replayed.
    fn get_applied_index(&self) -> u64;

    /// Applies `commands` in order, on a thread that may block, and returns one output for each.
    /// An error stops the replica.
    fn apply(&mut self, commands: &[Command]) -> anyhow::Result<Vec<Bytes>>;

    /// The replicas that the applied commands call for. The group's membership converges to them.
    fn get_members(&self) -> Vec<Member>;

    /// False while a program that cannot read archives could still run the applied commands.
    fn allows_archives(&self) -> bool {
        true
    }
}

/// How far the state machine has come.
#[derive(Debug, Clone, Default)]
pub(crate) struct Progress {
    pub applied_index: u64,
    pub desired_members: Vec<Member>,
    pub allows_archives: bool,
}

/// Emptied at shutdown, which releases the state machine's files whatever tasks remain.
pub(crate) type SharedStateMachine = Arc<Mutex<Option<Box<dyn StateMachine>>>>;

pub(crate) struct Applier {
    pub state_machine: SharedStateMachine,
    pub store: Arc<Store>,
    pub progress: watch::Sender<Progress>,
}

#[derive(Default)]
struct Batch {
    commands: Vec<Command>,
    responders: Vec<Option<ApplyResponder<RaftTypes>>>,
    byte_count: usize,
}

impl Applier {
    async fn apply_batch(&self, batch: Batch) -> io::Result<()> {
        let Some(last_index) = batch.commands.last().map(|command| command.index) else {
            return Ok(());
        };
        let state_machine = self.state_machine.clone();
        let progress = self.progress.clone();
        let apply = move || {
            let mut guard = state_machine.lock();
            let state_machine = guard
                .as_mut()
                .ok_or_else(|| io::Error::other("the replica has stopped"))?;
            let outputs = state_machine
                .apply(&batch.commands)
                .map_err(|error| io::Error::other(format!("{error:#}")))?;
            if outputs.len() != batch.commands.len() {
                return Err(io::Error::other(format!(
                    "{} outputs for {} commands",
                    outputs.len(),
                    batch.commands.len()
                )));
            }
            progress.send_replace(Progress {
                applied_index: last_index,
                desired_members: state_machine.get_members(),
                allows_archives: state_machine.allows_archives(),
            });
            for (responder, output) in batch.responders.into_iter().zip(outputs) {
                if let Some(responder) = responder {
                    responder.send(output);
                }
            }
            Ok(())
        };
        tokio::task::spawn_blocking(apply).await?
    }
}

pub(crate) fn create_snapshot_error() -> io::Error {
    io::Error::new(
        io::ErrorKind::Unsupported,
        "the log is never purged, so it has no snapshots",
    )
}

impl RaftStateMachine<RaftTypes> for Applier {
    type SnapshotData = ();
    type SnapshotBuilder = NoSnapshots;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<RaftLogId>, StoredMembershipOf<RaftTypes>)> {
        let index = self.progress.borrow().applied_index;
        let state = self.store.lock_state();
        let applied = state.positions.get(index).ok_or_else(|| {
            let last_index = state.positions.last.index;
            io::Error::other(format!(
                "the derived state is at index {index}, but the recovered log ends at {last_index}"
            ))
        })?;
        let (position, membership) = state.get_membership(index).clone();
        Ok((
            Some(applied.into()),
            StoredMembership::new(Some(position.into()), membership.try_into()?),
        ))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<RaftTypes>>> + Unpin + Send,
    {
        let mut batch = Batch::default();
        while let Some((entry, responder)) = entries.try_next().await? {
            let index = entry.log_id.index;
            if let EntryPayload::Normal(command) = entry.payload {
                batch.byte_count += command.0.len();
                batch.commands.push(Command {
                    index,
                    bytes: command.0,
                });
                let max_bytes = match responder {
                    Some(_) => PROPOSAL_BATCH_BYTES,
                    None => BATCH_BYTES,
                };
                batch.responders.push(responder);
                if batch.byte_count >= max_bytes || batch.commands.len() >= MAX_BATCH_COMMAND_COUNT
                {
                    self.apply_batch(std::mem::take(&mut batch)).await?;
                }
            } else {
                self.apply_batch(std::mem::take(&mut batch)).await?;
                self.progress
                    .send_modify(|progress| progress.applied_index = index);
                if let Some(responder) = responder {
                    responder.send(Bytes::new());
                }
            }
        }
        self.apply_batch(batch).await
    }

    async fn get_snapshot_builder(&mut self) -> NoSnapshots {
        NoSnapshots
    }

    async fn install_snapshot(&mut self, _: &SnapshotMetaOf<RaftTypes>, (): ()) -> io::Result<()> {
        Err(create_snapshot_error())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<RaftTypes, ()>>> {
        Ok(None)
    }
}

pub(crate) struct NoSnapshots;

impl RaftSnapshotBuilder<RaftTypes> for NoSnapshots {
    type SnapshotData = ();

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<RaftTypes, ()>> {
        Err(create_snapshot_error())
    }
}
