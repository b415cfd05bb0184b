//! The leader's rate limits. They are soft state outside the state machine: a new leader starts
//! with full buckets. Only new, validly signed submissions are charged, so replaying someone's
//! entries cannot use up their quota.

use std::collections::HashMap;
use std::time::Instant;

use hearth_core::{ChannelName, CharterChange, CharterHash, OperatorId, Submission};
use hearth_state::{State, Store};

use crate::{Options, Quota};

/// About what the state stores for each derivation that a release adds.
const DERIVATION_BYTES: u64 = 256;
/// Every bundle of every channel holds a channel's amendments, so it gets 16 at once and one a day.
const AMENDMENT_COST: u64 = 24 * 60 * 60;
const CHANNEL_AMENDMENT_QUOTA: Quota = Quota {
    per_second: 1,
    burst: 16 * AMENDMENT_COST,
};

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(super) enum Account {
    Records(OperatorId),
    /// Separate, so that a stolen and revoked key cannot starve its operator.
    RevokedKeyRecords(OperatorId),
    OperatorBytes(OperatorId),
    Schedules,
    ChannelBytes(ChannelName),
    ChannelAmendments(ChannelName),
}

pub(super) struct Charge {
    account: Account,
    cost: u64,
    /// The charter that an amendment changes. The log admits one amendment of it, so an account pays once.
    amended_charter: Option<CharterHash>,
}

/// Returns who pays for an admissible submission, and how much. Revocations
/// are bounded by the entries that they refer to; curators and replicas are not limited.
pub(super) fn find_charge(
    state: &State<impl Store>,
    options: &Options,
    submission: &Submission,
) -> Option<Charge> {
    let count_bytes = || borsh::object_length(submission).unwrap_or(0) as u64;
    let mut amended_charter = None;
    let (account, cost) = match submission {
        Submission::Record(record) => {
            let key = state.get_registry().find_key(&record.signer)?;
            match key.revocation_index {
                None => (Account::Records(key.operator), 1),
                Some(_) => (Account::RevokedKeyRecords(key.operator), 1),
            }
        }
        Submission::Delegation(signed) => {
            (Account::OperatorBytes(signed.body.operator), count_bytes())
        }
        Submission::Subscription(signed) => {
            (Account::OperatorBytes(signed.body.operator), count_bytes())
        }
        Submission::Schedule(signed) => {
            (Account::Schedules, signed.body.actions.len().max(1) as u64)
        }
        Submission::Advisory(signed) => (
            Account::ChannelBytes(signed.body.channel.clone()),
            count_bytes(),
        ),
        Submission::Objects(signed) => (
            Account::ChannelBytes(signed.body.channel.clone()),
            count_bytes(),
        ),
        // A small entry can invalidate every package, so a release also pays for its parent's work.
        // That of a pending parent is not known yet, and counts as its upper bound.
        Submission::Release(signed) => {
            let parent = state.get_release(&signed.body.channel, None).ok().flatten();
            let added_count = parent.map_or(0, |parent| {
                u64::from(if parent.is_applied {
                    parent.added_count
                } else {
                    parent.package_count
                })
            });
            let cost = (count_bytes() + added_count * DERIVATION_BYTES)
                .min(options.channel_byte_quota.burst);
            (
                Account::ChannelBytes(signed.body.channel.clone()),
                cost.max(count_bytes()),
            )
        }
        Submission::Amendment(signed) => match &signed.body.change {
            CharterChange::Publishers { channel, .. } | CharterChange::Domain { channel, .. } => {
                amended_charter = Some(signed.body.previous);
                (Account::ChannelAmendments(channel.clone()), AMENDMENT_COST)
            }
            _ => return None,
        },
        Submission::Roster(_)
        | Submission::RosterChange(_)
        | Submission::Revocation(_)
        | Submission::ScheduleV1(_)
        | Submission::ProvisionalV1(_) => {
            return None;
        }
    };
    Some(Charge {
        account,
        cost,
        amended_charter,
    })
}

/// Each account's tokens at an instant, and the charter that it last paid to amend. Accounts exist
/// only for parties in the charter or roster.
#[derive(Default)]
pub(super) struct Buckets(HashMap<Account, (f64, Instant, Option<CharterHash>)>);

impl Buckets {
    pub(super) fn try_charge(
        &mut self,
        options: &Options,
        Charge {
            account,
            cost,
            amended_charter,
        }: Charge,
        now: Instant,
    ) -> bool {
        let Quota { per_second, burst } = match account {
            Account::Records(_) | Account::RevokedKeyRecords(_) => options.record_quota,
            Account::OperatorBytes(_) => options.operator_byte_quota,
            Account::Schedules => options.schedule_quota,
            Account::ChannelBytes(_) => options.channel_byte_quota,
            Account::ChannelAmendments(_) => CHANNEL_AMENDMENT_QUOTA,
        };
        let (tokens, update_time, paid_charter) =
            self.0.entry(account).or_insert((burst as f64, now, None));
        if amended_charter.is_some() && amended_charter == *paid_charter {
            return true;
        }
        let refill = now.saturating_duration_since(*update_time).as_secs_f64() * per_second as f64;
        *tokens = (*tokens + refill).min(burst as f64);
        *update_time = now.max(*update_time);
        let is_affordable = *tokens >= cost as f64;
        if is_affordable {
            *tokens -= cost as f64;
            *paid_charter = amended_charter;
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn buckets_refill_up_to_the_burst_and_are_per_account() {
        let options = Options {
            record_quota: Quota {
                per_second: 2,
                burst: 5,
            },
            ..Options::default()
        };
        let mut buckets = Buckets::default();
        let start = Instant::now();
        let mut charge = |operator, cost, seconds| {
            buckets.try_charge(
                &options,
                Charge {
                    account: Account::Records(OperatorId(operator)),
                    cost,
                    amended_charter: None,
                },
                start + Duration::from_secs(seconds),
            )
        };
        assert!(charge(0, 5, 0) && !charge(0, 1, 0) && charge(1, 5, 0));
        assert!(!charge(0, 3, 1) && charge(0, 2, 1));
        assert!(!charge(0, 6, 100) && charge(0, 5, 100));
    }
}
