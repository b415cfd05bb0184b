//! Runs for operators that build every action of a channel. They come after the verdict and use only
//! idle slots, so a subscriber of any size delays nothing.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use hearth_core::{ChannelName, DerivationId, OperatorId};
use hearth_state::{State, Store};

use super::constants::{MAX_BATCH_LENGTH, QUEUED_RUNS_PER_SLOT};
use super::fleet::Fleet;
use super::job_table::JobTable;
use super::tally::list_votes;
use super::{LEVELS, Result};
use crate::protocol::JobId;

/// What one operator has yet to build of one channel's latest release.
#[derive(Debug, Default)]
struct Subscription {
    derivations: BTreeSet<DerivationId>,
    /// Where the next scan starts.
    cursor: Option<DerivationId>,
    requested_jobs: Vec<JobId>,
}

/// It has only the subscribers that are online.
#[derive(Debug, Default)]
pub(super) struct Subscriptions(BTreeMap<(OperatorId, ChannelName), Subscription>);

impl Subscriptions {
    pub(super) fn remove_operator(&mut self, operator: OperatorId) {
        self.0.retain(|key, _| key.0 != operator);
    }

    pub(super) fn apply_release(
        &mut self,
        channel: &ChannelName,
        added: &[DerivationId],
        removed: &[DerivationId],
    ) {
        for (_, subscription) in self.0.iter_mut().filter(|(key, _)| key.1 == *channel) {
            for id in removed {
                subscription.derivations.remove(id);
            }
            subscription.derivations.extend(added);
        }
    }

    /// Counts the subscriptions that have a finished derivation left.
    pub(super) fn count_busy(&self, state: &State<impl Store>) -> usize {
        let is_busy = |each: &&Subscription| {
            each.derivations
                .iter()
                .any(|id| state.get_uses(id).is_empty())
        };
        self.0.values().filter(is_busy).count()
    }

    /// Returns the jobs that each subscriber should build next.
    pub(super) fn list_requests(
        &mut self,
        state: &State<impl Store>,
        fleet: &Fleet,
        jobs: &JobTable,
    ) -> Result<Vec<(JobId, OperatorId)>> {
        self.0.retain(|key, _| fleet.is_online(key.0));
        let mut requests = Vec::new();
        let mut has_loaded_release = false;
        for (&operator, subscription) in state.get_registry().get_subscriptions() {
            for name in &subscription.channels {
                match (
                    self.0.entry((operator, name.clone())),
                    state.get_channels().get(name),
                ) {
                    (Entry::Occupied(entry), _) => {
                        let ids = entry
                            .into_mut()
                            .request_jobs(state, operator, fleet, jobs)?;
                        requests.extend(ids.iter().map(|id| (*id, operator)));
                    }
                    (Entry::Vacant(entry), Some(channel))
                        if fleet.is_online(operator) && !has_loaded_release =>
                    {
                        let graph = state.load_graph(&channel.release.body)?;
                        let derivations = graph
                            .iter()
                            .flat_map(|graph| graph.compute_derivation_ids())
                            .collect();
                        entry.insert(Subscription {
                            derivations,
                            ..Subscription::default()
                        });
                        has_loaded_release = true;
                    }
                    _ => {}
                }
            }
        }
        Ok(requests)
    }
}

impl Subscription {
    /// Returns the jobs that it adds to `requested_jobs`.
    fn request_jobs(
        &mut self,
        state: &State<impl Store>,
        operator: OperatorId,
        fleet: &Fleet,
        jobs: &JobTable,
    ) -> Result<&[JobId]> {
        let Subscription {
            derivations,
            cursor,
            requested_jobs,
        } = self;
        requested_jobs.retain(|id| {
            jobs.get_job(id)
                .is_some_and(|job| job.extra_operators.contains(&operator))
        });
        let previous_count = requested_jobs.len();
        let pools =
            (0..fleet.platforms.len()).filter_map(|platform| fleet.get_pool(platform, operator));
        let max_job_count =
            (1.0 + QUEUED_RUNS_PER_SLOT) * pools.map(|pool| pool.slot_count as f32).sum::<f32>();
        let start = cursor.take().unwrap_or(DerivationId([0; 32]));
        let ids: Vec<_> = derivations
            .range(start..)
            .take(MAX_BATCH_LENGTH + 1)
            .copied()
            .collect();
        for (index, id) in ids.into_iter().enumerate() {
            if index == MAX_BATCH_LENGTH || requested_jobs.len() as f32 >= max_job_count {
                *cursor = Some(id);
                break;
            }
            if state.get_open_derivation(&id).is_some() {
                continue;
            }
            let Some(action) = state.get_derivation(&id)?.action else {
                continue;
            };
            derivations.remove(&id);
            for (row, level) in state.get_action(&action)?.iter().cycle().zip(LEVELS) {
                let mut votes = list_votes(row, level).peekable();
                if votes.peek().is_some() && votes.all(|vote| vote.operator != operator) {
                    requested_jobs.push(JobId { action, level });
                }
            }
        }
        Ok(&requested_jobs[previous_count..])
    }
}
