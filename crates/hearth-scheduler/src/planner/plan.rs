//! Brings one job's runs in line with its votes.

use std::cmp::Reverse;
use std::sync::Arc;

use hearth_core::{ActionId, OperatorId, Provisional};
use hearth_ledger::{ActionState, Basis, Ledger};
use hearth_verify::Verdict;

use super::job::{Job, RunState, Stage};
use super::selection::{Goal, Seat, Selection, select_in_draw_order};
use super::tally::Tally;
use super::timeouts::review_runs;
use super::{Effect, Planner};
use crate::Millis;
use crate::protocol::{Class, Ticket};

/// Votes have support within this multiple of the threshold from the start of the draw.
const SUPPORT_WINDOW_FACTOR: usize = 3;
/// How long a provisional output waits for the record of an online reference operator.
const REFERENCE_TIMEOUT_MS: Millis = 60_000;
const PROVISIONAL_RETRY_MS: Millis = 15_000;
/// The number of vouchers that are proposed, in case the bytes of the first cannot be fetched.
const PROVISIONAL_CANDIDATE_COUNT: usize = 8;

/// Returns the draw, followed by the operators that joined the roster after it.
fn list_candidates<'a>(
    ledger: &'a Ledger,
    action: &'a ActionState,
) -> impl Iterator<Item = OperatorId> + 'a {
    let (draw, rule) = (ledger.get_draw(action), ledger.get_rule(action));
    let latest_rule = ledger.get_latest_rule(&draw.platform).unwrap_or(rule);
    let later_operators = (0..latest_rule.table().weights().len() as u32)
        .map(OperatorId)
        .filter(|operator| {
            latest_rule.table().contains(*operator) && !rule.table().contains(*operator)
        });
    draw.seed
        .into_iter()
        .flat_map(|seed| rule.draw(&seed, &action.id))
        .chain(later_operators)
}

impl Planner {
    pub(super) fn plan_job(&mut self, now: Millis, ledger: &Ledger, id: ActionId) {
        let Some(mut job) = self.jobs.remove(&id) else {
            return;
        };
        job.is_dirty = false;
        job.index = job.index.or_else(|| ledger.find_action_index(&id));
        let action = job.index.map(|index| &ledger.get_actions()[index as usize]);
        let is_open = match action {
            _ if job.owners.is_empty() => false,
            None if job.stage == Stage::Unscheduled => self.request_draw(&mut job),
            Some(action) if ledger.get_draw(action).seed.is_some() => {
                self.plan_runs(now, ledger, &mut job, action)
            }
            _ => {
                job.stage = Stage::Drawing;
                true
            }
        };
        if is_open {
            self.jobs.insert(id, job);
            return;
        }
        for run in &mut job.runs {
            run.stop(id, &mut self.fleet, RunState::Retryable);
        }
        for owner in &job.owners {
            self.releases
                .entry(owner.release)
                .and_modify(|state| state.job_count -= 1);
        }
    }

    /// Returns false if only superseded releases need the action.
    fn request_draw(&mut self, job: &mut Job) -> bool {
        let digest = job.owners.iter().find_map(|owner| {
            let state = self
                .releases
                .get(&owner.release)
                .filter(|state| !state.is_superseded)?;
            state.resolution.compute_digest(owner.package)
        });
        job.stage = Stage::Drawing;
        digest
            .map(|digest| {
                self.digests
                    .entry(job.recipe.platform.clone())
                    .or_default()
                    .push(digest)
            })
            .is_some()
    }

    /// Returns whether the job stays open.
    fn plan_runs(
        &mut self,
        now: Millis,
        ledger: &Ledger,
        job: &mut Job,
        action: &ActionState,
    ) -> bool {
        if action.binding.is_some() && job.extra_operators.is_empty() {
            return false;
        }
        let vote_count = action.list_records().len();
        let mut review_at = review_runs(now, job, vote_count, &mut self.fleet, &self.policy);
        if std::mem::take(&mut job.needs_selection) || !job.runs.iter().any(|run| run.is_pending())
        {
            self.select_runs(now, ledger, job, action);
        }
        if job.disputed_at.is_some()
            && action.binding.is_none()
            && action.get_provisional().is_none()
        {
            let retry_at = self.request_provisional(now, ledger, job, action);
            review_at = Some(review_at.map_or(retry_at, |time| time.min(retry_at)));
        }
        if let Some(time) = review_at
            && job.review_at.is_none_or(|other| time < other)
        {
            job.review_at = Some(time);
            self.timers.push(Reverse((time, job.id)));
        }
        action.binding.is_none() || !job.extra_operators.is_empty()
    }

    fn select_runs(&mut self, now: Millis, ledger: &Ledger, job: &mut Job, action: &ActionState) {
        let rule = ledger.get_rule(action);
        let window_length = SUPPORT_WINDOW_FACTOR * rule.threshold() as usize;
        let window: Vec<_> = list_candidates(ledger, action)
            .take(window_length)
            .collect();
        let mut tally = Tally::new(action, |operator| {
            f32::from(window.contains(&operator) || job.find_run(operator).is_some())
        });
        let verdict = action
            .binding
            .is_none()
            .then(|| ledger.judge_action(action));
        if matches!(verdict, Some(Verdict::Disputed | Verdict::Inconclusive))
            && tally.groups.iter().any(|group| group.output.is_some())
        {
            job.disputed_at.get_or_insert(now);
        }
        let is_promising = tally.is_promising(self.policy.dispute_budget);
        tally.seeks_dispute = verdict == Some(Verdict::Pending) && tally.is_scattered();
        let (selection, class) = match verdict {
            Some(Verdict::Pending) => (
                self.select_operators(ledger, job, action, &tally),
                self.get_class(job),
            ),
            Some(Verdict::Disputed) if is_promising => (
                self.select_operators(ledger, job, action, &tally),
                Class::Idle,
            ),
            _ => (Selection::default(), Class::Idle),
        };
        job.stage = match verdict {
            Some(Verdict::Pending) if !selection.is_sufficient => Stage::Starved,
            _ if selection.operators.is_empty() => Stage::Dormant,
            _ => Stage::Building,
        };
        job.extra_operators
            .retain(|operator| self.fleet.can_run(*operator, &job.recipe));
        for run in &mut job.runs {
            let is_needed = selection.operators.contains(&run.operator)
                || job.extra_operators.contains(&run.operator);
            let is_useless = job.stage == Stage::Dormant && run.is_started();
            if !is_needed && (run.is_queued() || is_useless) {
                run.stop(job.id, &mut self.fleet, RunState::Retryable);
            }
        }
        let operators = [selection.operators, job.extra_operators.clone()].concat();
        self.enqueue_runs(now, job, &operators, class);
    }

    fn select_operators(
        &self,
        ledger: &Ledger,
        job: &Job,
        action: &ActionState,
        tally: &Tally,
    ) -> Selection {
        let get_seat = |operator| match (tally.classify_vote(operator), job.find_run(operator)) {
            (Some(true), _) => Seat::Agreed,
            (None, Some(run)) if run.is_pending() => Seat::Pending,
            (None, Some(run)) if run.state != RunState::Retryable => Seat::Unusable,
            (None, _) if self.fleet.can_run(operator, &job.recipe) => Seat::Available,
            _ => Seat::Unusable,
        };
        let seats =
            || list_candidates(ledger, action).map(|operator| (operator, get_seat(operator)));
        let rule = ledger.get_rule(action);
        let goal = Goal {
            threshold: rule.threshold(),
            count_threshold: rule.count_threshold(),
        };
        let mut selection = select_in_draw_order(seats(), goal);
        // The walk only approximates disputes and later rosters. While the judge disagrees with
        // it, operators are added one at a time.
        if selection.operators.is_empty() {
            let next_seat =
                seats().find(|(_, seat)| matches!(seat, Seat::Pending | Seat::Available));
            selection
                .operators
                .extend(next_seat.map(|(operator, _)| operator));
            selection.is_sufficient = next_seat.is_some();
        }
        selection
    }

    fn get_class(&self, job: &Job) -> Class {
        let is_live = job.owners.iter().any(|owner| {
            let state = &self.releases[&owner.release];
            !state.is_superseded
                && state.resolution.get_input_basis(owner.package) != Some(Basis::Provisional)
        });
        if is_live { Class::Bulk } else { Class::Idle }
    }

    /// Queues a run for each of `operators` that has none, and moves queued runs to `class`.
    fn enqueue_runs(&mut self, now: Millis, job: &mut Job, operators: &[OperatorId], class: Class) {
        let (mut tickets, is_paused, rank) = (Vec::new(), job.paused_until > now, job.sequence);
        for &operator in operators {
            let Some(node) = self.fleet.get_node(operator) else {
                continue;
            };
            let run = job.get_or_add_run(operator);
            let state = RunState::Queued { node, class };
            if (run.state == RunState::Retryable && !is_paused)
                || (run.is_queued() && run.state != state)
            {
                run.state = state;
                tickets.push((
                    node,
                    Ticket {
                        operator,
                        class,
                        rank,
                        timeout_ms: self.policy.max_lease_ms,
                    },
                ));
            }
        }
        if !tickets.is_empty() && job.task.is_none() {
            let owner = job.owners[0];
            job.task = self.releases[&owner.release]
                .create_task(owner.package)
                .map(Arc::new);
        }
        if let Some(task) = &job.task {
            self.fleet.send_tickets(task, tickets);
        }
        job.task.take_if(|_| job.stage == Stage::Dormant);
    }

    /// Proposes a provisional output once the reference operator has answered or is given up on.
    /// Returns when to try again.
    fn request_provisional(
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
            && self.fleet.can_run(operator, &job.recipe)
        {
            let longest_run_ms = job
                .runs
                .iter()
                .filter_map(|run| run.duration_ms)
                .max()
                .unwrap_or(0);
            let deadline =
                job.disputed_at.unwrap_or(now) + REFERENCE_TIMEOUT_MS + 4 * longest_run_ms;
            if deadline > now {
                if !job.extra_operators.contains(&operator) {
                    job.extra_operators.push(operator);
                }
                self.enqueue_runs(now, job, &[operator], Class::Bulk);
                return deadline;
            }
        }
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
