//! What a volunteer's cache has sent and received: in all, against its owner's monthly limit, and for
//! each operator.
//!
//! A request of a hundred bytes can start a fill of gigabytes. So a fill is paid with its operator's
//! credit, which is earned by receiving bytes. An operator then takes no more from the mirrors through
//! the cache than it could take directly, apart from a daily allowance, one blob and a shared overdraft.

use std::collections::HashMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use hearth_core::OperatorId;
use hearth_io::HttpError;
use parking_lot::Mutex;

use super::VolunteerLimits;
use super::usage::{UsageFile, get_current_day};

/// An operator's daily allowance is one part in this many of the cache's disk space.
const ALLOWANCE_DIVISOR: u64 = 64;
/// Its credit is at most one part in this many, which bounds a burst of fills.
const MAX_CREDIT_DIVISOR: u64 = 4;
/// The cost of a fill that stores nothing. It has sent requests upstream.
const FAILED_FILL_BYTES: u64 = 4096;

tokio::task_local! {
    /// The operator whose request is being handled, if that may start a fill.
    pub(super) static READER: OperatorId;
}

#[derive(Debug, Default)]
struct Credit {
    bytes: i128,
    /// The day of the latest allowance.
    day: u64,
}

impl Credit {
    /// Adds `byte_count` and the allowances up to `day`. Those do not accumulate beyond one.
    fn add_bytes(&mut self, max_disk_bytes: u64, day: u64, byte_count: i128) {
        let allowance = i128::from(max_disk_bytes / ALLOWANCE_DIVISOR);
        let day_count = day.saturating_sub(std::mem::replace(&mut self.day, day));
        let refilled = allowance.min(self.bytes + allowance * i128::from(day_count));
        let max_bytes = i128::from(max_disk_bytes / MAX_CREDIT_DIVISOR);
        self.bytes = max_bytes.min(self.bytes.max(refilled) + byte_count);
    }
}

pub(super) struct Accounts {
    limits: VolunteerLimits,
    usage: UsageFile,
    /// Only the roster's operators have keys, which bounds the length.
    credits: Mutex<HashMap<OperatorId, Credit>>,
}

/// The credit, and the part of the monthly limit, that a fill in progress holds.
pub(super) struct FillReservation {
    accounts: Arc<Accounts>,
    operator: OperatorId,
    byte_count: u64,
    day: u64,
}

impl FillReservation {
    /// Charges `stored_bytes`, which is `None` if the fill failed, to the operator. `received_bytes` are
    /// those of all fills since the last call, and count against the monthly limit.
    pub(super) fn settle_fill(self, stored_bytes: Option<u64>, received_bytes: u64) {
        let byte_count = stored_bytes.unwrap_or(FAILED_FILL_BYTES);
        let refund = i128::from(self.byte_count) - i128::from(byte_count);
        self.accounts.add_credit(self.operator, refund);
        let mut usage = self.accounts.usage.lock_usage();
        usage.refund_bytes(self.day, self.byte_count);
        let request_bytes = stored_bytes.map_or(FAILED_FILL_BYTES, |_| 0);
        usage.add_bytes(get_current_day(), received_bytes + request_bytes);
    }
}

impl Accounts {
    pub(super) fn open(usage_path: PathBuf, limits: VolunteerLimits) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            limits,
            usage: UsageFile::open(usage_path)?,
            credits: Mutex::default(),
        }))
    }

    /// Writes the usage if it has changed. This blocks.
    pub(super) fn save_usage(&self) -> io::Result<()> {
        self.usage.save_usage()
    }

    /// Returns the new credit of `operator`.
    fn add_credit(&self, operator: OperatorId, byte_count: i128) -> i128 {
        let mut credits = self.credits.lock();
        let credit = credits.entry(operator).or_default();
        credit.add_bytes(self.limits.max_bytes, get_current_day(), byte_count);
        credit.bytes
    }

    /// Adds `byte_count` to the usage, and fails if that exceeds the monthly limit.
    pub(super) fn charge_bytes(&self, byte_count: usize) -> Result<(), HttpError> {
        let mut usage = self.usage.lock_usage();
        let day = get_current_day();
        let limit = self.limits.max_monthly_bytes;
        if usage.add_bytes(day, 0) < limit && usage.add_bytes(day, byte_count as u64) <= limit {
            return Ok(());
        }
        Err(HttpError::unavailable(format!(
            "this cache has reached its monthly limit of {limit} bytes"
        )))
    }

    /// As [`Self::charge_bytes`], for bytes of a blob that are sent to `operator`.
    pub(super) fn charge_blob_bytes(
        &self,
        operator: OperatorId,
        byte_count: usize,
    ) -> Result<(), HttpError> {
        self.charge_bytes(byte_count)?;
        self.add_credit(operator, byte_count as i128);
        Ok(())
    }

    /// An honest operator is in debt while a large fill runs, and after a cancelled run. Together
    /// the operators may owe as much as the cache's disk space.
    fn has_overdraft(&self) -> bool {
        let (mut credits, day) = (self.credits.lock(), get_current_day());
        let read_debt = |credit: &mut Credit| {
            credit.add_bytes(self.limits.max_bytes, day, 0);
            -credit.bytes.min(0)
        };
        credits.values_mut().map(read_debt).sum::<i128>() < self.limits.max_bytes.into()
    }

    /// Takes up to `max_bytes` from the credit of [`READER`]. Returns `None` if it has none, and the
    /// overdraft is used up, or if `max_bytes` would exceed the monthly limit.
    pub(super) fn reserve_fill(self: &Arc<Self>, max_bytes: u64) -> Option<FillReservation> {
        let operator = READER.try_get().ok()?;
        if self.add_credit(operator, 0) <= 0 && !self.has_overdraft() {
            tracing::debug!(
                operator = operator.0,
                max_bytes,
                "refusing a fill without credit"
            );
            return None;
        }
        let byte_count = max_bytes.max(FAILED_FILL_BYTES);
        let mut usage = self.usage.lock_usage();
        let day = get_current_day();
        if usage.add_bytes(day, 0).saturating_add(byte_count) > self.limits.max_monthly_bytes {
            return None;
        }
        usage.add_bytes(day, byte_count);
        drop(usage);
        self.add_credit(operator, -i128::from(byte_count));
        Some(FillReservation {
            accounts: self.clone(),
            operator,
            byte_count,
            day,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allowances_repay_a_debt_and_only_received_bytes_accumulate() {
        let mut credit = Credit::default();
        for (day, byte_count, expected) in [
            (100, 0, 10),
            (100, -45, -35),
            (102, 0, -15),
            (200, 0, 10),
            (200, 20, 30),
            (201, 0, 30),
            (201, 1_000, 160),
        ] {
            credit.add_bytes(640, day, byte_count);
            assert_eq!(credit.bytes, expected, "day {day}");
        }
    }
}
