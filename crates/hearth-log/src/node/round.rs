//! One round of a group of append requests: they are screened against the applied state, verified
//! as one signature batch and proposed as one Raft command.
//!
//! Screening keeps duplicates and invalid submissions out of the Raft log, where they would use
//! disk for ever. It never admits a submission: the state machine does.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use hearth_api::log::{AppendResult, Rejection};
use hearth_core::{ObjectId, Submission};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::quota::find_charge;
use super::{Node, NodeError};
use crate::operation::verify_signatures_urgently;
use crate::{LogMachine, LogStore, Operation, StoreError};

/// A group closes at this size, and a command takes no submission past it.
pub(super) const MAX_GROUP_BYTES: usize = 2 << 20;

/// A group's share of the limits on concurrent groups and on their submissions.
pub(super) type GroupPermits = [OwnedSemaphorePermit; 2];

type Reply = Result<Vec<AppendResult>, NodeError>;

pub(super) struct Request {
    /// A submission is taken from its slot while it is being proposed.
    slots: Vec<Slot>,
    /// The first slot that has not been screened.
    next_index: usize,
    pub received_at: Instant,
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
        let slots = operations.into_iter().map(Slot::Waiting).collect();
        let (reply, receiver) = oneshot::channel();
        (
            Self {
                slots,
                next_index: 0,
                received_at: Instant::now(),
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

    pub(super) fn is_schedule(&self) -> bool {
        matches!(
            self.slots[..],
            [Slot::Waiting(Operation::Submit(Submission::Schedule(_)))]
        )
    }

    pub(super) fn is_screened(&self) -> bool {
        self.next_index == self.slots.len()
    }

    pub(super) fn send_results(self) {
        let results = self.slots.into_iter().filter_map(|slot| match slot {
            Slot::Finished(result) => Some(result),
            _ => None,
        });
        let _ = self.reply.send(Ok(results.collect()));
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
}

impl Round {
    /// Adds as much of `request` as can be decided now. For each added operation, `duplicates`
    /// receives the result that it gets if it repeats a leaf and its signature is valid.
    ///
    /// A rejection is final only if the state `is_current`: it reflects every command that was
    /// committed before the request arrived, and the request's own earlier submissions. Otherwise
    /// the request continues in the next round.
    fn screen_request(
        &mut self,
        machine: &LogMachine<impl LogStore>,
        request_index: usize,
        request: &mut Request,
        mut is_current: bool,
        duplicates: &mut Vec<Option<AppendResult>>,
    ) -> Result<(), StoreError> {
        let mut slot_indexes_by_object = HashMap::new();
        while self.byte_count < MAX_GROUP_BYTES
            && let Some(slot) = request.slots.get_mut(request.next_index)
            && let Slot::Waiting(operation) = slot
        {
            let slot_index = request.next_index;
            let screened = machine.screen_operation(operation)?;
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
            self.byte_count += borsh::object_length(operation).unwrap_or(0);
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

/// Screens, verifies and charges as much of each request as can be decided now.
pub(super) fn prepare_round(
    node: &Node,
    requests: &mut [Request],
    is_current: bool,
) -> Result<Round, StoreError> {
    let (mut round, mut duplicates) = (Round::default(), Vec::new());
    // A busy applier lets readers in only between two commands, so one guard covers the round.
    let machine = node.machine.read();
    for (request_index, request) in requests.iter_mut().enumerate() {
        round.screen_request(
            &machine,
            request_index,
            request,
            is_current,
            &mut duplicates,
        )?;
    }
    drop(machine);
    // A seed comes only from this replica, which has verified its shares.
    let validity = verify_signatures_urgently(&node.network, &round.operations);
    let (machine, mut buckets, now) = (node.machine.read(), node.buckets.lock(), Instant::now());
    round.finish_operations(requests, |index, operation| {
        if !validity[index] {
            return Some(Err(Rejection::InvalidSignature));
        }
        duplicates[index].take().or_else(|| {
            let Operation::Submit(submission) = operation else {
                return None;
            };
            let (account, cost) = find_charge(machine.get_state(), &node.options, submission)?;
            (!buckets.try_charge(&node.options, account, cost, now))
                .then_some(Err(Rejection::RateLimited))
        })
    });
    Ok(round)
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
        let missing = super::blobs::find_missing_blobs(node, required_blobs.concat()).await?;
        round.finish_operations(requests, |index, _| {
            let blob = required_blobs[index]
                .iter()
                .find(|blob| missing.contains(blob))?;
            Some(Err(Rejection::MissingBlob(blob.id)))
        });
    }
    if !round.operations.is_empty() {
        let results = node.propose_operations(&round.operations).await?;
        for (origin, result) in round.origins.iter().zip(results) {
            requests[origin.request_index].slots[origin.slot_index] = Slot::Finished(result);
        }
    } else if requests.iter().any(|request| !request.is_screened()) {
        *permit = None;
        node.consensus.wait_for_read_barrier().await?;
    }
    Ok(())
}
