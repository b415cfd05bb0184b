//! One round of a group of append requests: they are screened against the applied state, verified
//! as one signature batch and proposed as one Raft command.
//!
//! Screening keeps duplicates and invalid submissions out of the Raft log, where they would use
//! disk for ever. It never admits a submission: the state machine does.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Instant;

use hearth_api::log::{AppendResult, Rejection};
use hearth_api::receipt_proof::ReceiptProof;
use hearth_core::{CharterChange, MIN_APPEND_RULES_VERSION, ObjectId, Replica, Submission};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::quota::{Charge, find_charge};
use super::{Node, NodeError};
use crate::operation::verify_signatures;
use crate::state::check_remaining_majority;
use crate::{LogMachine, LogStore, Operation, RoundKind, StoreError};

/// A group closes at this size, and a command takes no submission past it.
pub(super) const MAX_GROUP_BYTES: usize = 2 << 20;
/// Every request waits while a command is applied, and 512 KiB of objects take about 20 ms.
const OBJECT_BYTE_WEIGHT: usize = 4;

/// A group's share of the limits on concurrent groups and on their submissions.
pub(super) type GroupPermits = [OwnedSemaphorePermit; 2];

type Reply = Result<(Vec<AppendResult>, Option<ReceiptProof>), NodeError>;

pub(super) struct Request {
    /// A submission is taken from its slot while it is being proposed.
    slots: Vec<Slot>,
    /// The first slot that has not been screened.
    next_index: usize,
    /// The first slot that exceeds the current round's budget for action rows.
    end_index: usize,
    pub received_at: Instant,
    /// Whether the client accepts a [`ReceiptProof`], and has sent only records.
    pub accepts_proof: bool,
    pub reply: oneshot::Sender<Reply>,
    queued_bytes: OwnedSemaphorePermit,
    /// Kept here, so that disconnecting does not free the client's share of the queue.
    _address_permit: Option<OwnedSemaphorePermit>,
}

enum Slot {
    Waiting(Operation),
    Proposed,
    Finished(AppendResult),
}

impl Request {
    pub(super) fn new(
        operations: impl IntoIterator<Item = Operation>,
        queued_bytes: OwnedSemaphorePermit,
        address_permit: Option<OwnedSemaphorePermit>,
    ) -> (Self, oneshot::Receiver<Reply>) {
        let slots = Vec::from_iter(operations.into_iter().map(Slot::Waiting));
        let (reply, receiver) = oneshot::channel();
        (
            Self {
                end_index: slots.len(),
                slots,
                next_index: 0,
                received_at: Instant::now(),
                accepts_proof: false,
                reply,
                queued_bytes,
                _address_permit: address_permit,
            },
            receiver,
        )
    }

    pub(super) fn get_length(&self) -> usize {
        self.slots.len()
    }

    pub(super) fn get_bytes(&self) -> usize {
        self.queued_bytes.num_permits()
    }

    fn list_waiting_operations(&self) -> impl Iterator<Item = &Operation> {
        let slots = self.slots[self.next_index..].iter();
        slots.filter_map(|slot| match slot {
            Slot::Waiting(operation) => Some(operation),
            _ => None,
        })
    }

    fn prefetch_records(
        &mut self,
        machine: &mut LogMachine<impl LogStore>,
        kind: RoundKind,
    ) -> Result<(), StoreError> {
        let operations = Vec::from_iter(self.list_waiting_operations());
        self.end_index =
            self.next_index + machine.prefetch_records(operations.into_iter(), kind)?;
        Ok(())
    }

    /// Whether the last round has stopped at a record that exceeded its budget for action rows.
    pub(super) fn needs_exclusive_round(&self) -> bool {
        let next_operation = self.list_waiting_operations().next();
        self.next_index == self.end_index
            && next_operation.is_some_and(|operation| operation.get_record().is_some())
    }

    pub(super) fn is_schedule(&self) -> bool {
        matches!(
            self.slots[..],
            [Slot::Waiting(Operation::Submit(Submission::Schedule(_)))]
        )
    }

    pub(super) fn is_screened(&self) -> bool {
        self.next_index == self.slots.len()
    }

    pub(super) fn list_results(&self) -> Vec<AppendResult> {
        let results = self.slots.iter().filter_map(|slot| match slot {
            Slot::Finished(result) => Some(result.clone()),
            _ => None,
        });
        results.collect()
    }
}

struct Origin {
    request_index: usize,
    slot_index: usize,
    /// An object that the submission needs and the state lacks, and the earlier slot that adds it.
    dependency: Option<(ObjectId, usize)>,
}

/// The operations of one command, each with its origin.
#[derive(Default)]
pub(super) struct Round {
    operations: Vec<Operation>,
    origins: Vec<Origin>,
    byte_count: usize,
    /// Whether the state that screened the operations has an older version of the rules.
    has_old_rules: bool,
}

impl Round {
    pub(super) fn is_empty(&self) -> bool {
        self.operations.is_empty()
    }

    /// Adds as much of `request` as can be decided now. For each added operation, `duplicates`
    /// receives the result that it gets if it repeats a leaf and its signature is valid.
    ///
    /// A rejection is final only if the state `is_current`: it reflects every command that was
    /// committed before the request arrived, and the request's own earlier submissions. Otherwise
    /// the request continues in the next round.
    fn screen_request(
        &mut self,
        node: &Node,
        machine: &LogMachine<impl LogStore>,
        request_index: usize,
        request: &mut Request,
        mut is_current: bool,
        duplicates: &mut Vec<Option<AppendResult>>,
    ) -> Result<(), StoreError> {
        let mut slot_indexes_by_object = HashMap::new();
        while self.byte_count < MAX_GROUP_BYTES
            && let Some(slot) = request.slots[..request.end_index].get_mut(request.next_index)
            && let Slot::Waiting(operation) = slot
        {
            let slot_index = request.next_index;
            let screened = machine.screen_operation(operation)?.or_else(|| {
                let replicas = get_amended_replicas(operation)?;
                check_voters(node, replicas, &BTreeSet::new())
                    .inspect_err(|_| node.refused_amendments.insert(operation))
                    .err()
                    .map(Err)
            });
            let (duplicate, dependency) = match screened {
                // Waiting for the earlier batch would cost one commit for each batch of a trie.
                // The publisher's quota pays if the submission has a further defect.
                Some(Err(Rejection::MissingObject(id)))
                    if slot_indexes_by_object.contains_key(&id) =>
                {
                    (None, Some((id, slot_indexes_by_object[&id])))
                }
                Some(Err(_)) if !is_current => break,
                Some(Err(rejection)) => {
                    *slot = Slot::Finished(Err(rejection));
                    request.next_index += 1;
                    continue;
                }
                duplicate => (duplicate, None),
            };
            if let (Operation::Submit(Submission::Objects(batch)), None) = (&*operation, &duplicate)
            {
                let objects = batch.body.objects.iter();
                slot_indexes_by_object
                    .extend(objects.map(|object| (object.compute_id(), slot_index)));
            }
            // A record makes no later submission admissible.
            is_current &= duplicate.is_some()
                || matches!(operation, Operation::Submit(Submission::Record(_)));
            let is_objects = matches!(operation, Operation::Submit(Submission::Objects(_)));
            let weight = if is_objects { OBJECT_BYTE_WEIGHT } else { 1 };
            self.byte_count += weight * borsh::object_length(operation).unwrap_or(0);
            if let Slot::Waiting(operation) = std::mem::replace(slot, Slot::Proposed) {
                self.operations.push(operation);
            }
            self.origins.push(Origin {
                request_index,
                slot_index,
                dependency,
            });
            duplicates.push(duplicate);
            request.next_index += 1;
        }
        Ok(())
    }

    /// Removes each operation whose dependency was rejected or for which `find_result` has a
    /// result, and records its result.
    fn finish_operations(
        &mut self,
        requests: &mut [Request],
        mut find_result: impl FnMut(usize, &Operation) -> Option<AppendResult>,
    ) {
        let all = std::mem::take(self);
        self.has_old_rules = all.has_old_rules;
        for (index, (operation, origin)) in all.operations.into_iter().zip(all.origins).enumerate()
        {
            let slots = &mut requests[origin.request_index].slots;
            let result = match origin.dependency {
                Some((id, slot_index)) if matches!(slots[slot_index], Slot::Finished(Err(_))) => {
                    Some(Err(Rejection::MissingObject(id)))
                }
                _ => find_result(index, &operation),
            };
            match result {
                Some(result) => slots[origin.slot_index] = Slot::Finished(result),
                None => {
                    self.operations.push(operation);
                    self.origins.push(origin);
                }
            }
        }
    }
}

/// Returns the new replicas if `operation` amends them.
pub(super) fn get_amended_replicas(operation: &Operation) -> Option<&[Replica]> {
    if let Operation::Submit(Submission::Amendment(amendment)) = operation
        && let CharterChange::Replicas(replicas) = &amendment.body.change
    {
        return Some(replicas);
    }
    None
}

/// The state does not know which replicas of the charter have become voters, nor which are live.
/// `unreachable_ids` have failed a probe, which Raft's own requests may not have noticed yet.
fn check_voters(
    node: &Node,
    replicas: &[Replica],
    unreachable_ids: &BTreeSet<u64>,
) -> Result<(), Rejection> {
    let voter_ids = node.consensus.get_status().voter_ids;
    check_remaining_majority(replicas, &voter_ids)?;
    let live_ids = &node.consensus.list_live_voter_ids() - unreachable_ids;
    let target_ids = BTreeSet::from_iter(replicas.iter().map(|replica| replica.id));
    let required_ids = match check_remaining_majority(replicas, &live_ids) {
        Ok(()) => node
            .consensus
            .list_growth_blockers(&target_ids, |id, _| live_ids.contains(&id)),
        Err(_) => &(&voter_ids - &live_ids) & &target_ids,
    };
    if !required_ids.is_empty() {
        return Err(Rejection::Invalid(format!(
            "this change is unsafe while replicas {required_ids:?} are down; start or replace them first"
        )));
    }
    Ok(())
}

/// A round whose signatures are not verified yet, with one item of each list for each operation.
struct ScreenedRound {
    round: Round,
    duplicates: Vec<Option<AppendResult>>,
    charges: Vec<Option<Charge>>,
}

fn screen_round(
    node: &Node,
    machine: &LogMachine<impl LogStore>,
    requests: &mut [Request],
    is_current: bool,
) -> Result<ScreenedRound, StoreError> {
    let mut round = Round::default();
    let mut duplicates = Vec::new();
    for (request_index, request) in requests.iter_mut().enumerate() {
        round.screen_request(
            node,
            machine,
            request_index,
            request,
            is_current,
            &mut duplicates,
        )?;
    }
    let (_, rules_version) = machine.get_registry().get_rules_version_at(u64::MAX);
    round.has_old_rules = rules_version < MIN_APPEND_RULES_VERSION;
    let charges = round.operations.iter().map(|operation| match operation {
        Operation::Submit(submission) => {
            find_charge(machine.get_state(), &node.options, submission)
        }
        _ => None,
    });
    Ok(ScreenedRound {
        charges: charges.collect(),
        round,
        duplicates,
    })
}

impl ScreenedRound {
    fn verify_and_charge(mut self, node: &Node, requests: &mut [Request]) -> Round {
        // A seed comes only from this replica, which has verified its shares.
        let validity = verify_signatures(&node.network, &self.round.operations);
        let (mut buckets, now) = (node.buckets.lock(), Instant::now());
        self.round.finish_operations(requests, |index, _| {
            if !validity[index] {
                return Some(Err(Rejection::InvalidSignature));
            }
            self.duplicates[index].take().or_else(|| {
                let charge = self.charges[index].take()?;
                (!buckets.try_charge(&node.options, charge, now))
                    .then_some(Err(Rejection::RateLimited))
            })
        });
        self.round
    }
}

/// Screens, verifies and charges as much of each request as can be decided now.
pub(super) async fn prepare_round(
    node: &Arc<Node>,
    mut requests: Vec<Request>,
    is_current: bool,
    kind: RoundKind,
) -> Result<(Vec<Request>, Round), NodeError> {
    let list_operations = || requests.iter().flat_map(Request::list_waiting_operations);
    let is_record = |operation: &Operation| operation.get_record().is_some();
    let has_only_records = kind == RoundKind::Exclusive || list_operations().all(is_record);
    let has_records = list_operations().any(is_record);
    let mut screened = None;
    for request in &mut requests {
        request.end_index = request.slots.len();
    }
    if has_records {
        let job_node = node.clone();
        let screen = move || {
            let mut machine = job_node.machine.write();
            let prefetch = |request: &mut Request| request.prefetch_records(&mut machine, kind);
            let result = match requests.iter_mut().try_for_each(prefetch) {
                // Other submissions can take long to screen, which must not occupy the state thread.
                Ok(()) => has_only_records
                    .then(|| screen_round(&job_node, &machine, &mut requests, is_current)),
                Err(error) => Some(Err(error)),
            };
            (requests, result)
        };
        (requests, screened) = node.state_thread.run_job(screen).await;
    }
    let verify = move |node: &Node| {
        let screened = screened.unwrap_or_else(|| {
            screen_round(node, &node.machine.read(), &mut requests, is_current)
        })?;
        let round = screened.verify_and_charge(node, &mut requests);
        Ok((requests, round))
    };
    node.run_blocking(verify).await
}

/// Afterwards the applied state is current for every request of the group.
pub(super) async fn commit_round(
    node: &Arc<Node>,
    requests: &mut [Request],
    mut round: Round,
    permit: &mut Option<GroupPermits>,
) -> Result<(), NodeError> {
    let required_blobs: Vec<_> = round
        .operations
        .iter()
        .map(super::blobs::list_required_blobs)
        .collect();
    if required_blobs.iter().any(|blobs| !blobs.is_empty()) {
        *permit = None;
        let missing = super::blob_quorum::find_missing_blobs(node, required_blobs.concat()).await?;
        round.finish_operations(requests, |index, _| {
            let blob = required_blobs[index]
                .iter()
                .find(|blob| missing.contains(blob))?;
            Some(Err(Rejection::MissingBlob(blob.id)))
        });
    }
    let mut rejections = HashMap::new();
    for (index, operation) in round.operations.iter().enumerate() {
        if let Some(replicas) = get_amended_replicas(operation) {
            *permit = None;
            let result = node
                .check_identities(replicas)
                .await
                .and_then(|unreachable_ids| check_voters(node, replicas, &unreachable_ids))
                .inspect_err(|_| node.refused_amendments.insert(operation));
            rejections.extend(result.err().map(|error| (index, error)));
        }
    }
    if !rejections.is_empty() {
        round.finish_operations(requests, |index, _| rejections.remove(&index).map(Err));
    }
    if !round.operations.is_empty() {
        if round.has_old_rules {
            round
                .operations
                .insert(0, Operation::Rules(MIN_APPEND_RULES_VERSION));
        }
        let results = node.propose_operations(&round.operations).await?;
        let results = results.into_iter().skip(round.has_old_rules.into());
        for (origin, result) in round.origins.iter().zip(results) {
            requests[origin.request_index].slots[origin.slot_index] = Slot::Finished(result);
        }
    } else if requests.iter().any(|request| !request.is_screened()) {
        *permit = None;
        node.consensus.wait_for_read_barrier().await?;
    }
    Ok(())
}
