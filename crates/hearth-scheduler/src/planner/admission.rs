//! The order in which ready actions get their runs.
//!
//! Runs are queued only a short way ahead of the machines, so operators are chosen on fresh
//! estimates. The channel that has had the least work goes next.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use hearth_core::{ActionId, ChannelName};

use super::tuning;
use crate::Millis;

/// Deferred work is charged this multiple of its size, so it advances under any load.
const DEFERRED_COST_FACTOR: f64 = 128.0;

/// Who is charged for a job. `None` is deferred work of any channel.
pub(super) type Account = Option<ChannelName>;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct AdmissionKey {
    pub is_tail: bool,
    pub height_ms: Reverse<Millis>,
    pub sequence: u64,
}

#[derive(Debug, Default)]
struct AccountQueue {
    /// The work admitted so far. It is raised to the virtual time when the account returns.
    service_ms: f64,
    /// An entry is outdated unless its job still waits under that key.
    jobs: BTreeMap<AdmissionKey, ActionId>,
    short_credit: f32,
}

impl AccountQueue {
    /// Alternates between the longest chain, which decides when the release ends, and the shortest
    /// build, which costs little capacity. That also keeps the rate of records even.
    fn pop_job(&mut self) -> Option<(AdmissionKey, ActionId)> {
        self.short_credit += tuning::SHORTEST_FIRST_SHARE;
        let first_tail_key = AdmissionKey {
            is_tail: true,
            height_ms: Reverse(Millis::MAX),
            sequence: 0,
        };
        if self.short_credit >= 1.0 {
            self.short_credit -= 1.0;
            if let Some((&key, _)) = self.jobs.range(..first_tail_key).next_back() {
                return self.jobs.remove_entry(&key);
            }
        }
        self.jobs.pop_first()
    }
}

/// One platform's waiting jobs.
#[derive(Debug, Default)]
pub(super) struct AdmissionQueue {
    accounts: BTreeMap<Account, AccountQueue>,
    /// The service of the channel that was last served in turn.
    virtual_time_ms: f64,
}

impl AdmissionQueue {
    fn get_account(&mut self, account: &Account) -> &mut AccountQueue {
        let queue = self.accounts.entry(account.clone()).or_default();
        if queue.jobs.is_empty() {
            queue.service_ms = queue.service_ms.max(self.virtual_time_ms);
        }
        queue
    }

    pub(super) fn push_job(&mut self, account: &Account, key: AdmissionKey, id: ActionId) {
        self.get_account(account).jobs.insert(key, id);
    }

    fn list_waiting(&self) -> impl Iterator<Item = (&Account, &AccountQueue)> {
        self.accounts
            .iter()
            .filter(|(_, queue)| !queue.jobs.is_empty())
    }

    pub(super) fn count_waiting_channels(&self) -> usize {
        self.list_waiting()
            .filter(|(account, _)| account.is_some())
            .count()
    }

    /// Whether the account is at most `credit_ms` ahead of every other channel that waits.
    pub(super) fn is_within_share(&mut self, account: &Account, credit_ms: f64) -> bool {
        let service_ms = self.get_account(account).service_ms;
        (self.list_waiting()).all(|(other, queue)| {
            other.is_none() || other == account || service_ms <= queue.service_ms + credit_ms
        })
    }

    /// Removes the next job. Deferred work goes in its turn, which the returned flag tells, or with
    /// `has_idle_capacity` if nothing else waits.
    pub(super) fn pop_job(
        &mut self,
        has_idle_capacity: bool,
    ) -> Option<(AdmissionKey, ActionId, bool)> {
        let least_served = (self.list_waiting().filter(|(account, _)| account.is_some()))
            .min_by(|left, right| left.1.service_ms.total_cmp(&right.1.service_ms))
            .map(|(account, queue)| (account.clone(), queue.service_ms));
        if let Some((_, service_ms)) = least_served {
            self.virtual_time_ms = self.virtual_time_ms.max(service_ms);
        }
        let deferred = self
            .accounts
            .get(&None)
            .filter(|queue| !queue.jobs.is_empty());
        let is_deferred_turn =
            deferred.is_some_and(|queue| queue.service_ms < self.virtual_time_ms);
        let account = match least_served {
            Some((account, _)) if !is_deferred_turn => account,
            None if !is_deferred_turn && !has_idle_capacity => return None,
            _ => None,
        };
        let (key, id) = self.accounts.get_mut(&account)?.pop_job()?;
        Some((key, id, account.is_some() || is_deferred_turn))
    }

    pub(super) fn charge_account(&mut self, account: &Account, work_ms: f32) {
        let factor = if account.is_some() {
            1.0
        } else {
            DEFERRED_COST_FACTOR
        };
        let has_competitor = self.count_waiting_channels() > 0;
        let queue = self.accounts.entry(account.clone()).or_default();
        queue.service_ms += factor * f64::from(work_ms.max(1.0));
        if account.is_some() && !has_competitor {
            self.virtual_time_ms = self.virtual_time_ms.max(queue.service_ms);
        }
    }
}
