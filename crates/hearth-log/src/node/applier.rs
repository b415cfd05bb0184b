//! Applies committed Raft commands to the state machine.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};

use anyhow::Context;
use bytes::Bytes;
use futures::executor::block_on;
use hearth_api::log::{AppendResult, Rejection};
use hearth_consensus::{Command, Member, StateMachine};
use hearth_core::NetworkId;

use super::{Node, NodeError};
use crate::{LogMachine, LogStore, Operation, StoreError, verify_operations};

/// Consecutive commands of this size are verified together: about 256 records.
const CHUNK_BYTES: usize = 40 << 10;

/// Decodes the operations of one command.
pub(crate) fn decode_command(command: &Command) -> anyhow::Result<Vec<Operation>> {
    hearth_core::decode(&command.bytes)
        .with_context(|| format!("cannot decode command {}", command.index))
}

/// Returns whether the signature of each operation of `commands` is valid.
pub(crate) fn verify_commands(
    network: &NetworkId,
    commands: &[Command],
) -> anyhow::Result<Vec<bool>> {
    let mut operations = Vec::new();
    for command in commands {
        operations.append(&mut decode_command(command)?);
    }
    Ok(verify_operations(network, &operations))
}

/// Takes one item of `validity` for each operation.
pub(crate) fn apply_command(
    machine: &mut LogMachine<impl LogStore>,
    operations: &[Operation],
    validity: &mut impl Iterator<Item = bool>,
) -> Result<Vec<AppendResult>, StoreError> {
    let apply = |(operation, is_valid)| match is_valid {
        true => machine.apply_operation(operation),
        false => Ok(Err(Rejection::InvalidSignature)),
    };
    operations.iter().zip(validity).map(apply).collect()
}

fn split_commands(commands: &[Command]) -> impl Iterator<Item = &[Command]> {
    let mut byte_count = 0;
    commands.split_inclusive(move |command| {
        byte_count += command.bytes.len();
        let is_full = byte_count >= CHUNK_BYTES;
        byte_count *= usize::from(!is_full);
        is_full
    })
}

pub(super) struct Applier(pub Arc<Node>);

impl Applier {
    /// Applies `commands` on the state thread, which decodes them into its own heap.
    fn apply_chunk(
        &self,
        commands: &[Command],
        mut validity: impl Iterator<Item = bool> + Send + 'static,
    ) -> anyhow::Result<Vec<Bytes>> {
        let (node, commands) = (self.0.clone(), commands.to_vec());
        block_on(self.0.state_thread.run_job(move || {
            let apply = |command: &Command| {
                let operations = decode_command(command)?;
                let results = node.apply_verified(command.index, &operations, &mut validity)?;
                Ok(hearth_io::wire::encode(&results).into())
            };
            commands.iter().map(apply).collect()
        }))
    }
}

impl StateMachine for Applier {
    fn get_applied_index(&self) -> u64 {
        self.0.applied_index.load(Relaxed)
    }

    /// Later chunks are verified on the thread pool while earlier ones are applied.
    fn apply(&mut self, commands: &[Command]) -> anyhow::Result<Vec<Bytes>> {
        let (node, network) = (&self.0, self.0.network);
        let is_own = |command: &Command| {
            let hash = blake3::hash(&command.bytes);
            node.verified_commands.lock().contains(&hash)
        };
        if commands.iter().all(is_own) {
            return self.apply_chunk(commands, std::iter::repeat(true));
        }
        let mut chunks = split_commands(commands);
        let first_chunk = chunks.next().unwrap_or_default();
        rayon::in_place_scope(|scope| {
            let later_chunks = Vec::from_iter(chunks.map(|chunk| {
                let (sender, receiver) = mpsc::channel();
                scope.spawn(move |_| drop(sender.send(verify_commands(&network, chunk))));
                (chunk, receiver)
            }));
            let validity = verify_commands(&network, first_chunk)?;
            let mut outputs = self.apply_chunk(first_chunk, validity.into_iter())?;
            for (chunk, receiver) in later_chunks {
                outputs.append(&mut self.apply_chunk(chunk, receiver.recv()??.into_iter())?);
            }
            Ok(outputs)
        })
    }

    fn get_members(&self) -> Vec<Member> {
        self.0
            .get_charter()
            .replicas
            .iter()
            .map(Member::from)
            .collect()
    }
}

impl Node {
    fn apply_verified(
        &self,
        applied_index: u64,
        operations: &[Operation],
        validity: &mut impl Iterator<Item = bool>,
    ) -> Result<Vec<AppendResult>, NodeError> {
        let mut machine = self.machine.write();
        // A failure is reported under the lock, so no reader answers from a half-applied command.
        let results = apply_command(&mut machine, operations, validity)
            .map_err(|error| self.report_failure(error))?;
        let size = machine
            .flush(applied_index)
            .map_err(|error| self.report_failure(error))?;
        self.applied_index.store(applied_index, Relaxed);
        self.open_action_count
            .store(machine.get_state().list_open_actions().len(), Relaxed);
        let charter = machine.get_registry().get_charter();
        self.charter.send_if_modified(|current| {
            !Arc::ptr_eq(&std::mem::replace(current, charter.clone()), charter)
        });
        self.pending_seeds.send_if_modified(|current| {
            let is_changed = current != machine.get_pending_seeds();
            if is_changed {
                current.clone_from(machine.get_pending_seeds());
            }
            is_changed
        });
        self.size
            .send_if_modified(|current| std::mem::replace(current, size) != size);
        self.metrics.log_size.set(size as i64);
        Ok(results)
    }

    /// Commits and applies `operations`, whose signatures this replica has verified.
    pub(super) async fn propose_operations(
        &self,
        operations: &[Operation],
    ) -> Result<Vec<AppendResult>, NodeError> {
        struct Registration<'a>(&'a Node, blake3::Hash);

        impl Drop for Registration<'_> {
            fn drop(&mut self) {
                self.0.verified_commands.lock().remove(&self.1);
            }
        }

        // The Raft log caches the command, and does not count spare capacity.
        let command = hearth_core::encode(operations).into_boxed_slice();
        let registration = Registration(self, blake3::hash(&command));
        self.verified_commands.lock().insert(registration.1);
        self.metrics.command_length.observe(operations.len() as f64);
        let applied = self.consensus.propose(command.into()).await?;
        borsh::from_slice(&applied.output).map_err(NodeError::unavailable)
    }
}
