//! The provisional output of a disputed action.

use hearth_core::Provisional;
use hearth_ledger::{ActionState, Ledger};

use super::job::Job;
use super::plan::list_candidates;
use super::{Effect, Planner};
use crate::Millis;

/// How long a provisional output waits for an online reference operator, beyond the build time.
const REFERENCE_TIMEOUT_MS: Millis = 60_000;
const PROVISIONAL_RETRY_MS: Millis = 15_000;
/// The number of vouchers that are proposed, in case the bytes of the first cannot be fetched.
const PROVISIONAL_CANDIDATE_COUNT: usize = 8;

impl Planner {
    /// Proposes a provisional output once the reference operator has answered or is given up on.
    /// Returns when to try again.
    pub(super) fn request_provisional(
        &mut self,
        now: Millis,
        ledger: &Ledger,
        job: &mut Job,
        action: &ActionState,
    ) -> Millis {
        if let Some(retry_at) = job
            .provisional_requested_at
            .map(|time| time + PROVISIONAL_RETRY_MS)
            && retry_at > now
        {
            return retry_at;
        }
        let release = job
            .owners
            .iter()
            .map(|owner| owner.release)
            .max()
            .unwrap_or_default();
        let release = &ledger.get_releases()[release];
        let reference = release.release.reference_operator;
        if let Some(operator) = reference
            && !action.list_votes().any(|vote| vote.operator == operator)
            && self
                .fleet
                .find_pool(operator, job.platform, &job.recipe)
                .is_some()
        {
            // Its queue can hold every other dispute of a rebuild.
            let timing = self
                .estimate_run(now, job, operator, crate::protocol::Class::Bulk)
                .unwrap_or_default();
            let deadline = *job
                .reference_deadline
                .get_or_insert(now + REFERENCE_TIMEOUT_MS + 4 * timing.finish_ms as Millis);
            if deadline > now {
                if !job.extra_operators.contains(&operator) {
                    job.extra_operators.push(operator);
                    job.needs_selection = true;
                    self.dirty_jobs.mark(job);
                }
                return deadline;
            }
        }
        job.extra_operators
            .retain(|operator| Some(*operator) != reference);
        let candidates = reference
            .into_iter()
            .chain(list_candidates(ledger, action))
            .filter_map(|operator| {
                let output = action
                    .list_votes()
                    .find_map(|vote| vote.output.filter(|_| vote.operator == operator))?;
                Some(Provisional {
                    action: job.id,
                    output,
                    operator,
                    release_index: release.entry_index,
                })
            });
        self.effects.push(Effect::Provisional(
            candidates.take(PROVISIONAL_CANDIDATE_COUNT).collect(),
        ));
        job.provisional_requested_at = Some(now);
        now + PROVISIONAL_RETRY_MS
    }
}
