//! Applies committed Raft commands to the state machine.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use bytes::Bytes;
use hearth_api::log::{AppendResult, Rejection};
use hearth_consensus::{Command, Member, StateMachine};
use hearth_core::NetworkId;
use rayon::prelude::*;

use super::{Node, NodeError};
use crate::{LogMachine, LogStore, Operation, StoreError, verify_operations};

/// A command's operations, each with whether its signature is valid.
pub(crate) type VerifiedCommand = Vec<(Operation, bool)>;

/// Decodes `commands` and verifies all of their signatures together, except in those for which
/// `is_verified` holds.
pub(crate) fn verify_commands(
    network: &NetworkId,
    commands: &[Command],
    is_verified: impl Fn(&Command) -> bool + Sync,
) -> anyhow::Result<Vec<VerifiedCommand>> {
    let decode = |command: &Command| {
        let operations: Vec<Operation> = hearth_core::decode(&command.bytes)
            .with_context(|| format!("cannot decode command {}", command.index))?;
        anyhow::Ok((operations, is_verified(command)))
    };
    let mut decoded: Vec<_> = commands
        .par_iter()
        .with_min_len(16)
        .map(decode)
        .collect::<Result<_, _>>()?;
    let mut unverified = Vec::new();
    let lengths: Vec<usize> = decoded
        .iter()
        .map(|(operations, _)| operations.len())
        .collect();
    decoded
        .iter_mut()
        .filter(|(_, is_verified)| !is_verified)
        .for_each(|(operations, _)| unverified.append(operations));
    let validity = verify_operations(network, &unverified);
    let mut checked = unverified.into_iter().zip(validity);
    let regroup =
        |((operations, is_verified), length): ((Vec<Operation>, bool), usize)| match is_verified {
            true => operations
                .into_iter()
                .map(|operation| (operation, true))
                .collect(),
            false => checked.by_ref().take(length).collect(),
        };
    Ok(decoded.into_iter().zip(lengths).map(regroup).collect())
}

pub(crate) fn apply_command(
    machine: &mut LogMachine<impl LogStore>,
    command: &VerifiedCommand,
) -> Result<Vec<AppendResult>, StoreError> {
    let apply = |(operation, is_valid): &(Operation, bool)| match is_valid {
        true => machine.apply_operation(operation),
        false => Ok(Err(Rejection::InvalidSignature)),
    };
    command.iter().map(apply).collect()
}

pub(super) struct Applier(pub Arc<Node>);

impl StateMachine for Applier {
    fn get_applied_index(&self) -> u64 {
        self.0.applied_index.load(Relaxed)
    }

    fn apply(&mut self, commands: &[Command]) -> anyhow::Result<Vec<Bytes>> {
        let node = &self.0;
        let is_own = |command: &Command| {
            let hash = blake3::hash(&command.bytes);
            node.verified_commands.lock().contains(&hash)
        };
        let verified = verify_commands(&node.network, commands, is_own)?;
        let operations = verified.iter().flatten().map(|(operation, _)| operation);
        (node.machine.write().prefetch_records(operations))
            .map_err(|error| node.report_failure(error))?;
        let outputs = commands.iter().zip(&verified).map(|(command, operations)| {
            let results = node.apply_verified(command.index, operations)?;
            Ok(hearth_io::wire::encode(&results).into())
        });
        outputs.collect()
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
        command: &VerifiedCommand,
    ) -> Result<Vec<AppendResult>, NodeError> {
        let mut machine = self.machine.write();
        // A failure is reported under the lock, so no reader answers from a half-applied command.
        let results =
            apply_command(&mut machine, command).map_err(|error| self.report_failure(error))?;
        let size = machine
            .save()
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
