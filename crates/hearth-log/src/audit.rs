//! The monitor: replays a whole log through the replicas' own state machine, and so rechecks every
//! signature, seed, admission rule and binding without trusting any replica.
//!
//! Two rules are outside the state machine and cannot be replayed: the rate limits, and that a
//! majority held a blob.

use std::collections::BTreeMap;
use std::path::Path;

use hearth_api::{LogClient, LogError, LogFollower};
use hearth_core::{
    ActionId, Charter, Entry, OperatorId, OperatorName, Signed, Submission, UnknownRules,
};
use hearth_tlog::{SignedCheckpoint, prove_consistency};
use hearth_verify::{Consistency, ForkProof};
use rayon::prelude::*;
use serde::Serialize;

use crate::storage::LeafFiles;
use crate::{DiskLogStore, LogMachine, LogStore, Operation, StoreError, verify_operations};

/// Pages that are fetched ahead of the replay.
const PREFETCH_PAGE_COUNT: usize = 4;
/// Consecutive empty pages after which the replicas count as withholding leaves.
const MAX_EMPTY_PAGE_COUNT: u32 = 30;

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error("leaf {index} breaks the log's rules: {cause}")]
    InvalidLeaf { index: u64, cause: String },
    #[error("the log's checkpoint is invalid: {0}")]
    InvalidCheckpoint(String),
    #[error("the log does not extend the checkpoint of size {} that was verified earlier", .0.known.checkpoint.size)]
    Fork(Box<ForkProof>),
    #[error("the log has size {size}, but a checkpoint of size {known_size} was verified earlier")]
    RolledBack { size: u64, known_size: u64 },
    #[error(transparent)]
    UnknownRules(#[from] UnknownRules),
    #[error("no replica serves leaf {0}, which the checkpoint covers")]
    MissingLeaf(u64),
    #[error(transparent)]
    Log(#[from] LogError),
    #[error("cannot use the audit's scratch directory")]
    Store(#[from] StoreError),
}

/// The summary of a valid log.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct LogAudit {
    pub leaf_count: u64,
    pub record_count: u64,
    pub seed_count: u64,
    /// The number of bindings.
    pub evidence_count: u64,
    /// The operators that contradict an accepted result, most contradictions first.
    pub dissenters: Vec<Dissenter>,
    /// The packages with far more builds than versions and rebuilds.
    pub inflated_packages: Vec<hearth_state::BuildCounts>,
}

/// A nondeterministic build contradicts an accepted result as a forgery does, so compare an
/// operator's share of contradictions with the others'.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Dissenter {
    pub operator: OperatorName,
    pub record_count: u64,
    /// Records by valid keys that name an output other than the accepted one.
    pub other_output_count: u64,
    /// Records by valid keys that report a failure of an accepted action.
    pub failure_count: u64,
    pub first_action: ActionId,
}

/// Replays leaves in order. Signatures are checked separately, so that the checks run in parallel.
pub struct Auditor<S> {
    machine: LogMachine<S>,
    audit: LogAudit,
    record_counts: BTreeMap<OperatorId, u64>,
    dissenters: BTreeMap<OperatorId, Dissenter>,
    /// The last page's operations and their leaf indexes.
    unverified: (Vec<Operation>, Vec<u64>),
    network: hearth_core::NetworkId,
}

impl<S: LogStore + Send> Auditor<S> {
    /// `store` must be empty.
    pub fn new(genesis: &Charter, store: S) -> Result<Self, AuditError> {
        Ok(Self {
            machine: LogMachine::open(genesis, store)?,
            audit: LogAudit::default(),
            record_counts: BTreeMap::new(),
            dissenters: BTreeMap::new(),
            unverified: Default::default(),
            network: genesis.compute_network_id(),
        })
    }

    /// Replays the next leaves while it verifies the signatures of the previous call. Returns the
    /// entries, which are proved valid only by [`Self::finish`].
    pub fn replay_leaves(&mut self, leaves: &[Vec<u8>]) -> Result<Vec<Entry>, AuditError> {
        let (operations, indexes) = std::mem::take(&mut self.unverified);
        let network = self.network;
        let replay = || {
            let entries: Vec<_> = leaves
                .par_iter()
                .with_min_len(1024)
                .map(|leaf| hearth_core::decode(leaf))
                .collect();
            let replay_one = |(leaf, entry): (&Vec<u8>, Result<Entry, _>)| {
                let entry = entry.map_err(|error| self.refuse_leaf(error))?;
                self.replay_entry(leaf, &entry).map(|()| entry)
            };
            leaves.iter().zip(entries).map(replay_one).collect()
        };
        let (entries, validity) = rayon::join(replay, || verify_operations(&network, &operations));
        match validity.iter().position(|is_valid| !is_valid) {
            Some(position) => Err(AuditError::InvalidLeaf {
                index: indexes[position],
                cause: "a signature or a VRF proof is invalid".into(),
            }),
            None => entries,
        }
    }

    /// As [`Self::replay_leaves`], but returns the operations that give `leaves`.
    pub(crate) fn recover_operations(
        &mut self,
        leaves: &[Vec<u8>],
    ) -> Result<&[Operation], AuditError> {
        self.replay_leaves(leaves)?;
        Ok(&self.unverified.0)
    }

    pub(crate) fn get_machine_mut(&mut self) -> &mut LogMachine<S> {
        &mut self.machine
    }

    pub(crate) fn into_machine(self) -> LogMachine<S> {
        self.machine
    }

    /// Completes the checks of the leaves replayed so far.
    pub fn finish(&mut self) -> Result<LogAudit, AuditError> {
        self.replay_leaves(&[])?;
        if self.audit.leaf_count < self.machine.get_store().count_leaves() {
            return Err(self.refuse_leaf("the log ends before an entry that the rules derive"));
        }
        let add_total = |(operator, dissenter): (&OperatorId, &Dissenter)| Dissenter {
            record_count: self.record_counts[operator],
            ..dissenter.clone()
        };
        let mut dissenters: Vec<_> = self.dissenters.iter().map(add_total).collect();
        dissenters.sort_by_key(|dissenter| {
            std::cmp::Reverse(dissenter.other_output_count + dissenter.failure_count)
        });
        Ok(LogAudit {
            dissenters,
            inflated_packages: self.machine.get_state().list_inflated_packages()?,
            ..self.audit.clone()
        })
    }

    fn refuse_leaf(&self, cause: impl std::fmt::Display) -> AuditError {
        AuditError::InvalidLeaf {
            index: self.audit.leaf_count,
            cause: cause.to_string(),
        }
    }

    fn replay_entry(&mut self, leaf: &[u8], entry: &Entry) -> Result<(), AuditError> {
        let index = self.audit.leaf_count;
        entry.check_rules(index)?;
        // Otherwise the state machine has already derived this leaf.
        if index == self.machine.get_store().count_leaves() {
            let operation = self
                .reconstruct_operation(entry)
                .map_err(|cause| self.refuse_leaf(cause))?;
            let receipt = self
                .machine
                .apply_operation(&operation)?
                .map_err(|rejection| self.refuse_leaf(rejection))?;
            if receipt.is_duplicate {
                return Err(self.refuse_leaf(format!("it repeats leaf {}", receipt.index)));
            }
            self.unverified.0.push(operation);
            self.unverified.1.push(index);
        }
        if self.machine.get_store().read_leaf(index)? != leaf {
            return Err(self.refuse_leaf("it differs from the leaf that the rules derive"));
        }
        match entry {
            Entry::Seed(_) => self.audit.seed_count += 1,
            Entry::Record(logged) => {
                self.audit.record_count += 1;
                *self.record_counts.entry(logged.operator).or_default() += 1;
                self.count_dissent(logged.record.action, index)?;
            }
            _ => {}
        }
        if let Some(binding) = entry.to_binding() {
            self.audit.evidence_count += 1;
            self.count_dissent(binding.action, index)?;
        }
        self.audit.leaf_count += 1;
        Ok(())
    }

    fn count_dissent(&mut self, action: ActionId, leaf_index: u64) -> Result<(), StoreError> {
        for vote in self.machine.list_dissent(action, leaf_index)? {
            let operators = &self.machine.get_registry().get_roster().operators;
            let dissenter = self
                .dissenters
                .entry(vote.operator)
                .or_insert_with(|| Dissenter {
                    operator: operators[vote.operator.0 as usize].name.clone(),
                    record_count: 0,
                    other_output_count: 0,
                    failure_count: 0,
                    first_action: action,
                });
            match vote.outcome.get_outputs() {
                Some(_) => dissenter.other_output_count += 1,
                None => dissenter.failure_count += 1,
            }
        }
        Ok(())
    }

    fn reconstruct_operation(&self, entry: &Entry) -> Result<Operation, &'static str> {
        Ok(Operation::Submit(match entry.clone() {
            Entry::Genesis(_)
            | Entry::EvidenceV1(_)
            | Entry::Binding(_)
            | Entry::RosterSnapshot(_) => {
                return Err("the rules derive no such entry here");
            }
            Entry::Seed(seed) => {
                let proposal = self.machine.describe_seed(&seed);
                return proposal
                    .map(Operation::Seed)
                    .ok_or("it names no unseeded schedule, or an unknown replica");
            }
            Entry::Rules(version) => return Ok(Operation::Rules(version)),
            Entry::DerivationSlice => return Ok(Operation::DerivationSlice),
            Entry::ReleaseSlice(channel) => return Ok(Operation::ReleaseSlice(channel)),
            Entry::Amendment(amendment) => Submission::Amendment(amendment),
            Entry::Roster(update) => Submission::Roster(update),
            Entry::RosterChange { change, .. } => Submission::RosterChange(change),
            Entry::Delegation { delegation, .. } => Submission::Delegation(delegation),
            Entry::Revocation(revocation) => Submission::Revocation(revocation),
            Entry::Subscription(subscription) => Submission::Subscription(subscription),
            Entry::Objects(batch) => Submission::Objects(batch),
            Entry::Release(release) => Submission::Release(release),
            Entry::Schedule { schedule, .. } => Submission::Schedule(schedule),
            Entry::Advisory(advisory) => Submission::Advisory(advisory),
            Entry::ScheduleV1 { schedule, .. } => Submission::ScheduleV1(schedule),
            Entry::ProvisionalV1(provisional) => Submission::ProvisionalV1(provisional),
            Entry::Record(logged) => {
                let keys = self.machine.get_registry().get_keys();
                let signer = keys
                    .get(logged.key_index.0 as usize)
                    .ok_or("its key is not delegated")?
                    .key;
                Submission::Record(Signed {
                    body: logged.record,
                    signer,
                    signature: logged.signature,
                })
            }
        }))
    }
}

/// Audits every leaf under the log's current checkpoint, and returns that checkpoint too.
///
/// The log must extend `known`, a checkpoint that the caller verified earlier.
/// The empty `scratch_directory` receives a copy of the index. `visit` gets each page of entries
/// and the checkpoint's size, on a blocking thread.
pub async fn audit_log(
    log: &LogClient,
    genesis: &Charter,
    known: Option<SignedCheckpoint>,
    scratch_directory: &Path,
    mut visit: impl FnMut(Vec<Entry>, u64) + Send + 'static,
) -> Result<(LogAudit, SignedCheckpoint), AuditError> {
    let refuse = |cause: &dyn std::fmt::Display| AuditError::InvalidCheckpoint(cause.to_string());
    let (charter, _) = log.fetch_charter_and_state().await?;
    let signed = log.fetch_current_checkpoint().await?;
    let size = signed.checkpoint.size;
    let mut auditor = Auditor::new(genesis, DiskLogStore::open(scratch_directory)?)?;
    let (sender, mut pages) = tokio::sync::mpsc::channel::<Vec<Vec<u8>>>(PREFETCH_PAGE_COUNT);
    let replay = hearth_transfer::run_blocking(move || {
        while let Some(leaves) = pages.blocking_recv() {
            visit(auditor.replay_leaves(&leaves)?, size);
            auditor.machine.flush(0)?;
        }
        let audit = auditor.finish()?;
        if auditor.machine.get_store().compute_root() != signed.checkpoint.root {
            return Err(refuse(&"its root is not the root of the leaves"));
        }
        let charter = auditor.machine.get_registry().get_charter();
        hearth_verify::verify_checkpoint(&signed, charter, &Default::default())
            .map_err(|error| refuse(&error))?;
        if let Some(known) = known {
            check_extension(auditor.machine.get_store().get_files(), known, &signed)?;
        }
        Ok((audit, signed))
    });
    let fetch = async move {
        let mut follower = LogFollower::new(log.clone(), &charter, 0);
        let mut start = 0;
        let mut empty_page_count = 0;
        while start < size && !sender.is_closed() {
            let mut leaves = follower.try_fetch_page().await?.leaves;
            leaves.truncate((size - start) as usize);
            empty_page_count = if leaves.is_empty() {
                empty_page_count + 1
            } else {
                0
            };
            if empty_page_count > MAX_EMPTY_PAGE_COUNT {
                return Err(AuditError::MissingLeaf(start));
            }
            start += leaves.len() as u64;
            let _ = sender.send(leaves).await;
        }
        Ok(())
    };
    let (fetched, replayed) = tokio::join!(fetch, replay);
    fetched.and(replayed)
}

/// `received` was read linearizably after `known`, so it cannot be merely stale.
fn check_extension(
    files: &LeafFiles,
    known: SignedCheckpoint,
    received: &SignedCheckpoint,
) -> Result<(), AuditError> {
    let known_size = known.checkpoint.size;
    let size = received.checkpoint.size;
    if size < known_size {
        return Err(AuditError::RolledBack { size, known_size });
    }
    let prefix_root = files.compute_root(known_size)?;
    if prefix_root == known.checkpoint.root {
        return Ok(());
    }
    let proof = files.read_tree(size, |reader| prove_consistency(reader, known_size, size))?;
    let consistency = Consistency { prefix_root, proof };
    Err(AuditError::Fork(Box::new(ForkProof {
        known,
        received: received.clone(),
        consistency,
    })))
}
