//! Bounds the action rows that one round screens and applies.
//!
//! A record can cost a read and a write of its action's row, which holds every distinct outcome. So
//! each record is charged the size of that row (journal/bounded-state-work.md).

use hearth_state::LARGE_ACTION_BYTES;

use super::{LogMachine, LogStore, StoreError};
use crate::Operation;

/// The rows of one request in one round. They take about 20 ms.
const MAX_ROW_BYTES: usize = 16 << 20;
/// What each operation adds to its request's budget in a shared round: a few typical rows.
const ROW_BYTES_PER_OPERATION: usize = 8 << 10;
/// A large row stays cached between consecutive records, which then cost at most this fraction of it.
const CACHED_ROW_DIVISOR: usize = 32;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RoundKind {
    /// It has many requests, each with a budget in proportion to its length, and no large row.
    Shared,
    /// It has only records of one request that exceeded that budget, and at least one. The leader
    /// runs one such round at a time.
    Exclusive,
}

impl<S: LogStore> LogMachine<S> {
    /// Returns how many of the first `operations` of a request fit in a round of `kind`, and loads
    /// the actions of their records.
    pub fn prefetch_records<'a>(
        &mut self,
        operations: impl ExactSizeIterator<Item = &'a Operation>,
        kind: RoundKind,
    ) -> Result<usize, StoreError> {
        let operation_count = operations.len();
        let mut budget = match kind {
            RoundKind::Shared => {
                MAX_ROW_BYTES.min(LARGE_ACTION_BYTES + operation_count * ROW_BYTES_PER_OPERATION)
            }
            RoundKind::Exclusive => MAX_ROW_BYTES,
        };
        let mut large_id = None;
        for (index, operation) in operations.enumerate() {
            let id = match (operation.get_record(), kind) {
                (Some(record), _) => record.action,
                (None, RoundKind::Shared) => continue,
                (None, RoundKind::Exclusive) => return Ok(index),
            };
            if self.state.get_action_bytes(&id).is_none() {
                self.state.prefetch_action(id)?;
            }
            let row_bytes = self.state.get_action_bytes(&id).unwrap_or(0);
            let is_large = row_bytes > LARGE_ACTION_BYTES;
            let cost = if kind == RoundKind::Exclusive && index == 0 {
                self.state.prefetch_action(id)?;
                large_id = is_large.then_some(id);
                0
            } else if large_id == Some(id) {
                row_bytes / CACHED_ROW_DIVISOR
            } else if is_large || large_id.is_some() {
                // Any other row could evict a large one.
                return Ok(index);
            } else {
                row_bytes
            };
            if cost > budget {
                return Ok(index);
            }
            budget -= cost;
        }
        Ok(operation_count)
    }
}
