//! An encoded answer, and its charge to the memory for unsent responses.

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use hearth_io::{HttpError, ResponseBudget};
use tokio::sync::OwnedSemaphorePermit;

/// An answer of this size fits a connection's own buffer.
const MAX_UNCHARGED_BYTES: usize = 64 << 10;

/// Clones share the bytes and their charge.
#[derive(Clone)]
pub(crate) struct Answer {
    bytes: Bytes,
    needs_charge: bool,
}

struct ChargedBytes {
    bytes: Bytes,
    _permit: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl From<Bytes> for Answer {
    fn from(bytes: Bytes) -> Self {
        Self {
            needs_charge: bytes.len() > MAX_UNCHARGED_BYTES,
            bytes,
        }
    }
}

impl Answer {
    pub(crate) fn get_size(&self) -> usize {
        self.bytes.len()
    }

    /// Charges the answer to `budget` until its last clone is dropped, if that has space for a slow reader.
    pub(crate) fn charge_memory(mut self, budget: &ResponseBudget) -> Self {
        if self.needs_charge
            && let Some(_permit) = budget.reserve_bytes(self.bytes.len() as u64, true)
        {
            let bytes = self.bytes;
            self.bytes = Bytes::from_owner(ChargedBytes { bytes, _permit });
            self.needs_charge = false;
        }
        self
    }

    pub(crate) fn create_response(self, budget: &ResponseBudget) -> Result<Response, HttpError> {
        let answer = self.charge_memory(budget);
        if !answer.needs_charge {
            return Ok(answer.bytes.into_response());
        }
        // Clients ask again after 503.
        budget
            .create_evictable_response(answer.bytes)
            .ok_or_else(|| {
                let max_bytes = budget.get_max_bytes();
                HttpError::unavailable(format!("unsent answers hold {max_bytes} bytes"))
            })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unread_answers_stay_within_the_budget_and_block_no_later_one() {
        let size = 2 * MAX_UNCHARGED_BYTES;
        let budget = ResponseBudget::new(16 * size as u64);
        let create_answer = || Answer::from(Bytes::from(vec![0; size]));
        let shared = create_answer().charge_memory(&budget);
        let answers = std::iter::repeat_n(shared, 100).chain((0..100).map(|_| create_answer()));
        let mut responses = Vec::new();
        for answer in answers {
            responses.push(answer.create_response(&budget).unwrap());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        let mut complete_count = 0;
        for (index, response) in responses.into_iter().enumerate() {
            let result = axum::body::to_bytes(response.into_body(), size).await;
            assert!(result.is_ok() || index >= 100 + 13, "response {index}");
            complete_count += usize::from(result.is_ok());
        }
        assert_eq!(complete_count, 100 + 15);
    }
}
