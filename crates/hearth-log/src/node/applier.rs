//! Applies committed Raft commands to the state machine.

use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use futures::executor::block_on;
use hearth_api::log::{AppendResult, Rejection};
use hearth_consensus::{Command, Member, StateMachine};
use hearth_core::NetworkId;

use super::{Node, NodeError};
use crate::{LogMachine, LogStore, Operation, StoreError, verify_operations};

/// Every program that implements this version of the rules reads archives and stubs.
const FIRST_ARCHIVE_RULES_VERSION: u32 = 4;
/// Consecutive commands of this size are verified together: about 256 records.
const CHUNK_BYTES: usize = 40 << 10;

/// Decodes the operations of one command.
pub(crate) fn decode_command(command: &Command) -> anyhow::Result<Vec<Operation>> {
    hearth_core::decode(&command.bytes).with_context(|| {
        format!(
            "cannot decode command {}, which a later release may have written",
            command.index
        )
    })
}

/// Returns whether the signature of each operation of `commands` is valid.
fn verify_chunk(network: &NetworkId, commands: &[Command]) -> anyhow::Result<Vec<bool>> {
    let mut operations = Vec::new();
    for command in commands {
        operations.append(&mut decode_command(command)?);
    }
    Ok(verify_operations(network, &operations))
}

/// Passes consecutive chunks of `commands` to `apply`, each with the validity of its operations.
/// Meanwhile the thread pool verifies the later chunks.
pub(crate) fn verify_commands(
    network: &NetworkId,
    commands: &[Command],
    mut apply: impl FnMut(&[Command], Vec<bool>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut byte_count = 0;
    let mut chunks = commands.split_inclusive(|command| {
        byte_count += command.bytes.len();
        let is_full = byte_count >= CHUNK_BYTES;
        if is_full {
            byte_count = 0;
        }
        is_full
    });
    let first_chunk = chunks.next().unwrap_or_default();
    rayon::in_place_scope(|scope| {
        let later_chunks = Vec::from_iter(chunks.map(|chunk| {
            let (sender, receiver) = mpsc::channel();
            scope.spawn(move |_| drop(sender.send(verify_chunk(network, chunk))));
            (chunk, receiver)
        }));
        apply(first_chunk, verify_chunk(network, first_chunk)?)?;
        later_chunks
            .into_iter()
            .try_for_each(|(chunk, receiver)| apply(chunk, receiver.recv()??))
    })
}

/// Takes one item of `validity` for each operation.
pub(crate) fn apply_command(
    machine: &mut LogMachine<impl LogStore>,
    operations: &[Operation],
    validity: &mut impl Iterator<Item = bool>,
) -> Result<Vec<AppendResult>, StoreError> {
    let apply = |(operation, is_valid)| {
        if is_valid {
            machine.apply_operation(operation)
        } else {
            Ok(Err(Rejection::InvalidSignature))
        }
    };
    operations.iter().zip(validity).map(apply).collect()
}

pub(super) struct Applier(pub Arc<Node>);

impl Applier {
    /// Applies `commands` on the state thread, which decodes them into its own heap.
    fn apply_chunk(
        &self,
        commands: &[Command],
        mut validity: impl Iterator<Item = bool> + Send + 'static,
    ) -> anyhow::Result<Vec<Bytes>> {
        let node = self.0.clone();
        let commands = commands.to_vec();
        block_on(self.0.state_thread.run_job(move || {
            let apply = |command: &Command| {
                let operations = decode_command(command)?;
                let results = node.apply_verified(command.index, &operations, &mut validity)?;
                if operations.is_empty() {
                    node.start_snapshot(command.index);
                }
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

    fn apply(&mut self, commands: &[Command]) -> anyhow::Result<Vec<Bytes>> {
        let node = &self.0;
        let is_own = |command: &Command| {
            let hash = blake3::hash(&command.bytes);
            node.verified_commands.lock().contains(&hash)
        };
        if commands.iter().all(is_own) {
            return self.apply_chunk(commands, std::iter::repeat(true));
        }
        let mut outputs = Vec::with_capacity(commands.len());
        verify_commands(&node.network, commands, |chunk, validity| {
            outputs.append(&mut self.apply_chunk(chunk, validity.into_iter())?);
            Ok(())
        })?;
        Ok(outputs)
    }

    fn allows_archives(&self) -> bool {
        self.0.allows_new_storage()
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
    /// Whether archives and stubs may replace files. Until that `Rules` leaf, the previous release can
    /// take over the directory again.
    pub(super) fn allows_new_storage(&self) -> bool {
        self.rules_version.load(Relaxed) >= FIRST_ARCHIVE_RULES_VERSION
    }

    fn apply_verified(
        &self,
        applied_index: u64,
        operations: &[Operation],
        validity: &mut impl Iterator<Item = bool>,
    ) -> Result<Vec<AppendResult>, NodeError> {
        let mut machine = self.machine.write();
        let start_time = Instant::now();
        // A failure is reported under the lock, so no reader answers from a half-applied command.
        let results = apply_command(&mut machine, operations, validity)
            .map_err(|error| self.report_failure(error))?;
        if let Some(epoch) = self.epoch.get_epoch()
            && applied_index == epoch.base.command_count
        {
            let result = epoch.base.confirm_replay(machine.get_store());
            result.map_err(|error| self.report_failure(error.into()))?;
        }
        let mut expected_root = self.expected_root.lock();
        if let Some(expected) = &*expected_root
            && applied_index >= expected.get_applied_index()
        {
            expected
                .confirm_replay(machine.get_store())
                .map_err(|error| self.report_failure(error.into()))?;
            *expected_root = None;
        }
        drop(expected_root);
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
        self.pending_work.send_if_modified(|pending| {
            pending.update_progress(machine.get_state(), start_time.elapsed())
        });
        // After the inputs, so that `prove_shares` never pairs this version with those of an earlier one.
        let (_, rules_version) = machine.get_registry().get_rules_version_at(u64::MAX);
        self.rules_version.store(rules_version, Release);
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

#[cfg(test)]
mod tests {
    use hearth_core::{OperatorId, Revocation, SecretKey, Signed, Submission, encode};

    use super::*;

    #[test]
    fn every_chunk_gets_the_validity_of_its_own_operations() {
        let network = NetworkId([1; 32]);
        let key = SecretKey::from_seed([2; 32]);
        let revocation = Revocation {
            operator: OperatorId(0),
            key: key.public_key(),
        };
        let [forged, valid] = [NetworkId([0; 32]), network].map(|network| {
            let signed = Signed::new(&network, &key, revocation.clone());
            Operation::Submit(Submission::Revocation(signed))
        });
        let expected = Vec::from_iter((0..1_000).map(|index| ![0, 399, 400, 999].contains(&index)));
        let operations = expected.iter().map(|is_valid| match is_valid {
            true => &valid,
            false => &forged,
        });
        let operations = Vec::from_iter(operations);
        let commands = (1..)
            .zip(operations.chunks(100))
            .map(|(index, operations)| Command {
                index,
                bytes: encode(operations).into(),
            });
        let commands = Vec::from_iter(commands);
        let mut chunks = Vec::new();
        verify_commands(&network, &commands, |chunk, validity| {
            assert_eq!(validity.len(), 100 * chunk.len());
            chunks.push((chunk.to_vec(), validity));
            Ok(())
        })
        .unwrap();
        assert!(chunks.len() > 2);
        let (chunks, validity): (Vec<_>, Vec<_>) = chunks.into_iter().unzip();
        assert_eq!((chunks.concat(), validity.concat()), (commands, expected));
    }
}
