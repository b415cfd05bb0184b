//! Limits the responses that a volunteer's cache sends at once.
//!
//! A request waits for a slot in the order of arrival. An immediate 429 would bring its retry within
//! a round trip, and leave the link idle between bursts.

use std::collections::HashMap;
use std::sync::Arc;

use hearth_core::OperatorId;
use hearth_io::HttpError;
use hearth_transfer::{MAX_CACHE_REQUEST_COUNT, ReaderRole};
use parking_lot::Mutex;
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// One operator that does not read its responses leaves the remaining slots to the others.
const MAX_OPERATOR_RESPONSE_COUNT: usize = MAX_CACHE_REQUEST_COUNT * 3 / 4;
/// Further slots that only other caches' fills take.
const FILL_SLOT_COUNT: usize = 8;

/// A link with this many responses at once is taken to be full.
const FULL_LINK_RESPONSE_COUNT: usize = 8;

/// The operator's permit, and the cache's.
pub(super) type ResponseSlot = [OwnedSemaphorePermit; 2];

pub(super) struct ResponseSlots {
    shared_slots: Arc<Semaphore>,
    fill_slots: Arc<Semaphore>,
    /// Only the roster's operators have keys, which bounds the length.
    operator_slots: Mutex<HashMap<OperatorId, Arc<Semaphore>>>,
}

impl ResponseSlots {
    pub(super) fn new() -> Self {
        Self {
            shared_slots: Arc::new(Semaphore::new(MAX_CACHE_REQUEST_COUNT)),
            fill_slots: Arc::new(Semaphore::new(FILL_SLOT_COUNT)),
            operator_slots: Mutex::default(),
        }
    }

    pub(super) fn is_link_full(&self) -> bool {
        MAX_CACHE_REQUEST_COUNT - self.shared_slots.available_permits() >= FULL_LINK_RESPONSE_COUNT
    }

    /// Fails with 429 at `deadline`.
    pub(super) async fn acquire_slot(
        &self,
        operator: OperatorId,
        role: ReaderRole,
        deadline: Instant,
    ) -> Result<ResponseSlot, HttpError> {
        let operator_slots = self
            .operator_slots
            .lock()
            .entry(operator)
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_OPERATOR_RESPONSE_COUNT)))
            .clone();
        let acquire_permits = async {
            let operator_permit = operator_slots.acquire_owned().await?;
            let permit = tokio::select! {
                biased;
                permit = self.shared_slots.clone().acquire_owned() => permit?,
                permit = self.fill_slots.clone().acquire_owned(), if role == ReaderRole::Cache => permit?,
            };
            Ok::<_, AcquireError>([operator_permit, permit])
        };
        match timeout_at(deadline, acquire_permits).await {
            Ok(Ok(slot)) => Ok(slot),
            _ => Err(HttpError::overloaded(format!(
                "{MAX_CACHE_REQUEST_COUNT} responses are being sent, or {MAX_OPERATOR_RESPONSE_COUNT} to this operator"
            ))),
        }
    }
}
