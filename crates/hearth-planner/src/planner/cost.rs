//! The cost function: what each operator's run of a job would cost, in builds.

use std::sync::Arc;

use hearth_core::OperatorId;
use hearth_state::Draw;

use super::Planner;
use super::admission::can_preempt;
use super::constants::{
    CONGESTION_COST, OVERDUE_FACTOR, QUEUED_COST_FACTOR, QUEUED_RUNS_PER_SLOT, URGENCY_FACTOR,
};
use super::hedging::compute_loss_margin;
use super::job::{Job, RunState};
use super::pool::{Request, Timing};
use super::priority::Priority;
use super::selection::{Candidate, Goal, Quorum, select_quorum};
use super::tally::{Tally, list_operators};
use crate::Millis;
use crate::protocol::{Class, Requirements, estimate_remaining_ms};

impl Planner {
    /// Whether so many operators' limits were exceeded that the build is the cause.
    pub(super) fn is_over_limit(&self, job: &Job) -> bool {
        let exceeded_count = job.count_runs(|run| run.exceeded_limit.is_some());
        exceeded_count >= self.fleet.platforms[job.platform].threshold as usize
            && exceeded_count > job.hedging.answer_count
    }

    /// Returns what a machine of `operator` must offer, given the limits that the build exceeded.
    pub(super) fn get_requirements(
        &self,
        job: &Job,
        operator: OperatorId,
    ) -> Option<Arc<Requirements>> {
        let mut requirements = job.requirements.clone()?;
        if job.last_error.is_none() {
            return Some(requirements);
        }
        let own_limit = job.find_run(operator).and_then(|run| run.exceeded_limit);
        // An operator that restarted a builder since then may have raised a limit that no offer states.
        if own_limit.is_none_or(|(_, time)| {
            self.fleet
                .get_pool(job.platform, operator)
                .is_none_or(|pool| pool.joined_at <= time)
        }) {
            let is_over_limit = self.is_over_limit(job);
            for run in job
                .runs
                .iter()
                .filter(|run| is_over_limit || run.operator == operator)
            {
                if let Some((capacity, _)) = run.exceeded_limit {
                    Arc::make_mut(&mut requirements)
                        .exceeded_capacities
                        .push(capacity);
                }
            }
        }
        Some(requirements)
    }

    /// Whether the operator is online, and none of its machines can run the job.
    pub(super) fn is_incapable(&self, job: &Job, operator: OperatorId) -> bool {
        self.fleet.is_online(operator)
            && self
                .get_requirements(job, operator)
                .is_some_and(|requirements| {
                    !self.fleet.list_machines(operator).any(|machine| {
                        machine.offer.platform == requirements.platform
                            && machine.offer.meets(&requirements)
                    })
                })
    }

    /// Estimates the operator's run as it is, or else a new one of `class`.
    pub(super) fn estimate_run(
        &self,
        now: Millis,
        job: &Job,
        operator: OperatorId,
        class: Class,
    ) -> Option<Timing> {
        let (class, max_queue_ms) = match job.find_run(operator).map(|run| (run, run.state)) {
            Some((run, RunState::Running)) => {
                let expected_ms = job.work_ms / self.estimates.get_speed(run.machine?);
                let finish_ms = run.times.estimate_remaining_ms(now, expected_ms);
                return Some(Timing {
                    finish_ms,
                    ..Timing::default()
                });
            }
            Some((_, RunState::Completed { .. })) => return Some(Timing::default()),
            // What was queued after it does not delay it.
            Some((
                _,
                RunState::Queued {
                    entry,
                    queued_at,
                    expected_start_at,
                },
            )) if entry.class <= class => (
                entry.class,
                estimate_remaining_ms(
                    (now - queued_at) as f32,
                    (expected_start_at - queued_at) as f32,
                ),
            ),
            _ => (class, f32::INFINITY),
        };
        let (pool, mean_work_ms) = (
            self.fleet.get_pool(job.platform, operator)?,
            self.estimates.get_mean_work(),
        );
        let request = Request {
            class,
            work_ms: job.work_ms,
            requirements: &*self.get_requirements(job, operator)?,
            max_queue_ms,
        };
        pool.estimate_timing(
            now,
            &self.fleet.machines,
            &request,
            |occupant, has_free_slot| {
                max_queue_ms.is_infinite()
                    && can_preempt(now, class, occupant, has_free_slot, mean_work_ms)
            },
        )
    }

    /// Returns the cheapest quorum, or without `tally` the cheapest single operator.
    pub(super) fn choose_quorum(
        &self,
        now: Millis,
        job: &Job,
        draw: &Draw,
        tally: Option<&Tally>,
        class: Class,
        priority: &Priority,
    ) -> Quorum {
        // A run delays what is queued behind it, which matters where the queue is long.
        let (fleet, mean_work_ms) = (
            &self.fleet.platforms[job.platform],
            self.estimates.get_mean_work(),
        );
        let queue_class = if class == Class::Urgent {
            Class::Bulk
        } else {
            class
        };
        let typical_wait_ms = fleet.backlog.sum_through(queue_class).1 / fleet.slot_count.max(1.0)
            + mean_work_ms / QUEUED_RUNS_PER_SLOT;
        let congestion_cost = match self.estimates.is_overhead_bound(job.work_ms) {
            true => 0.0,
            false => CONGESTION_COST * (job.work_ms / mean_work_ms).sqrt(),
        };
        let evaluate_operator = |operator| {
            let run = job.find_run(operator);
            match tally.and_then(|tally| tally.classify_vote(operator)) {
                Some(true) => return Some(Candidate::Agreed),
                None if run
                    .is_none_or(|run| run.is_pending() || run.state == RunState::Unassigned) => {}
                _ => return None,
            }
            let Timing {
                mut wait_ms,
                finish_ms,
                ..
            } = self.estimate_run(now, job, operator, class)?;
            if run.is_some_and(|run| run.is_started()) {
                return Some(Candidate::Available {
                    cost: 0.0,
                    finish_ms,
                });
            }
            if queue_class != class {
                wait_ms = self.estimate_run(now, job, operator, queue_class)?.wait_ms;
            }
            // A failed run is noticed when it is overdue. It takes one typical run to replace, and
            // about one more build to make up for the skipped operator.
            let failure_count = self.estimates.get_failure_odds(operator)
                + run.map_or(0.0, |run| run.failure_count as f32);
            let cost = 1.0
                + congestion_cost * wait_ms / typical_wait_ms
                + failure_count * (2.0 + congestion_cost);
            Some(Candidate::Available {
                cost: if run.is_some_and(|run| run.is_queued()) {
                    QUEUED_COST_FACTOR * cost
                } else {
                    cost
                },
                finish_ms: finish_ms
                    + OVERDUE_FACTOR * job.work_ms * failure_count / (1.0 + failure_count),
            })
        };
        let list_candidates = || {
            list_operators(draw).map(|operator| {
                (
                    operator,
                    evaluate_operator(operator).unwrap_or(Candidate::Unusable),
                )
            })
        };
        let (threshold, build_ms) = (
            draw.rule.threshold() as usize,
            job.work_ms / fleet.quorum_speed,
        );
        let margin = match class != Class::Idle && priority.due_ms < URGENCY_FACTOR * build_ms {
            true => compute_loss_margin(
                threshold,
                self.estimates
                    .get_loss_probability(build_ms - job.get_build_age_ms(now)),
            ),
            false => 0,
        };
        let goal = Goal {
            threshold: threshold + margin,
            count_threshold: tally.map_or(1, |_| draw.rule.count_threshold()),
            due_ms: priority.due_ms,
            lateness_cost: if job.is_stalled() {
                0.0
            } else {
                priority.lateness_cost
            },
        };
        let mut quorum = select_quorum(list_candidates(), &goal);
        // The goal only approximates disputes and later rosters. While the judge disagrees with it,
        // operators are added one at a time.
        if quorum.members.is_empty() {
            let is_open = |(_, candidate): &(_, Candidate)| *candidate != Candidate::Agreed;
            quorum = select_quorum(
                list_candidates().filter(is_open),
                &Goal {
                    threshold: 1,
                    count_threshold: 1,
                    ..goal
                },
            );
        }
        quorum
    }
}
