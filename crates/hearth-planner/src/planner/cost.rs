//! The cost function: what each operator's run of a job would cost, in builds.

use std::cell::RefCell;

use hearth_core::OperatorId;
use hearth_state::Draw;

use super::constants::{
    ABSENT_RUN_COST, CONGESTION_COST, CONGESTION_SMOOTHING, DRAW_WINDOW_FACTOR,
    HEDGES_PER_DOUBLING, OVERDUE_FACTOR, PROBE_SPARE_COUNT, QUEUE_DELAY_PER_FAILURE_MS,
    QUEUED_RUNS_PER_SLOT, SPARE_DELAY_WEIGHT, URGENCY_FACTOR, VOTES_PER_LOST_RUN,
};
use super::demand::Purpose;
use super::estimates::Estimates;
use super::fleet::Fleet;
use super::hedging::choose_spare_count;
use super::job::Job;
use super::pool::{Request, Timing};
use super::priority::Priority;
use super::run::{Run, RunState};
use super::selection::{Candidate, Goal, Quorum, select_quorum};
use super::tally::{Tally, list_operators};
use crate::Millis;
use crate::protocol::Class;

/// Selection keeps no state of its own, and only reads these.
#[derive(Clone, Copy)]
pub(super) struct Selector<'a> {
    pub fleet: &'a Fleet,
    pub estimates: &'a Estimates,
}

impl Selector<'_> {
    /// Whether the operator is offline, or has a capable machine that is online or may return.
    pub(super) fn may_be_capable(&self, now: Millis, job: &Job, operator: OperatorId) -> bool {
        !self.is_incapable(job, operator)
            || job
                .get_requirements(self.fleet, operator)
                .is_some_and(|needs| {
                    self.fleet
                        .list_offline_offers(now, operator)
                        .any(|offer| offer.platform == needs.platform && offer.meets(&needs))
                })
    }

    /// Whether the operator is online, and none of its machines can run the job.
    pub(super) fn is_incapable(&self, job: &Job, operator: OperatorId) -> bool {
        let Some(needs) = job.get_requirements(self.fleet, operator) else {
            return false;
        };
        let mut machines = self.fleet.list_machines(operator);
        self.fleet.is_online(operator)
            && !machines.any(|each| each.offer.platform == needs.platform && each.meets(&needs))
    }

    /// Estimates the operator's run as it is, or else a new one of `class`.
    pub(super) fn estimate_run(
        &self,
        now: Millis,
        job: &Job,
        operator: OperatorId,
        mut class: Class,
    ) -> Option<Timing> {
        let mut max_queue_ms = f32::INFINITY;
        match job.find_run(operator).map(|run| (run, run.get_state())) {
            Some((run, RunState::Running)) => {
                let finish_ms = run
                    .times
                    .estimate_remaining_ms(now, job.work_ms / run.speed);
                return Some(Timing::new(0.0, finish_ms));
            }
            Some((run, _)) if run.is_started() => return Some(Timing::new(0.0, 0.0)),
            // What was queued after it does not delay it. Once it is late, that is trusted less.
            Some((_, RunState::Queued(entry))) if entry.class <= class => {
                class = entry.class;
                max_queue_ms = entry.expected_start_at.abs_diff(now) as f32;
            }
            _ => {}
        }
        let local = job.estimate_local_work(now, self.fleet, operator);
        let pool = self.fleet.get_pool(job.platform, operator)?;
        let requirements = &*job.get_requirements(self.fleet, operator)?;
        let request = Request {
            now,
            class,
            work_ms: job.work_ms + local.work_ms,
            requirements,
            failed_machines: &job.failures.failed_machines,
            max_queue_ms,
            victim: self.find_victim(now, job, (operator, requirements), class, now),
        };
        let mut timing = pool.estimate_timing(&self.fleet.machines, &request)?;
        timing.finish_ms += (local.wait_ms - timing.wait_ms).max(0.0);
        Some(timing)
    }
}

/// Prices the runs of one job at one time.
pub(super) struct CostModel<'a> {
    selector: Selector<'a>,
    now: Millis,
    job: &'a Job,
    priority: &'a Priority,
    class: Class,
    /// The class whose queue sets the price. An urgent run delays the bulk runs behind it.
    queue_class: Class,
    typical_wait_ms: f32,
    /// What a run costs more behind a queue of `typical_wait_ms`.
    congestion_cost: f32,
    /// Whether the job may count on operators that left in an outage.
    can_wait: bool,
}

impl<'a> CostModel<'a> {
    pub(super) fn new(
        selector: Selector<'a>,
        now: Millis,
        job: &'a Job,
        priority: &'a Priority,
    ) -> Self {
        let Selector { fleet, estimates } = selector;
        let class = job.choose_run_class(priority);
        let fleet = &fleet.platforms[job.platform];
        let mean_work_ms = estimates.get_mean_work() + estimates.get_overhead_ms();
        let queue_class = match class {
            Class::Urgent => Class::Bulk,
            _ => class,
        };
        let typical_wait_ms = fleet.backlog.sum_through(queue_class).1 / fleet.slot_count.max(1.0)
            + mean_work_ms / QUEUED_RUNS_PER_SLOT;
        let congestion_cost = CONGESTION_COST * (job.get_total_work() / mean_work_ms).sqrt();
        Self {
            selector,
            now,
            job,
            priority,
            class,
            queue_class,
            typical_wait_ms,
            congestion_cost,
            // Skipping an absent operator takes further builds, which a saturated fleet cannot spare.
            can_wait: class == Class::Bulk
                && !priority.is_small
                && !priority.is_urgent
                && fleet.get_queue_fill(class) > 0.5,
        }
    }

    /// Returns the cost of the run of an operator that has not voted, unless it can have none.
    fn price_run(&self, operator: OperatorId) -> Option<Candidate> {
        let Self { now, job, .. } = *self;
        let Selector { fleet, estimates } = self.selector;
        let run = job.find_run(operator);
        if run.is_some_and(|run| !run.is_pending() && run.get_state() != RunState::Unassigned) {
            return None;
        }
        if self.can_wait
            && fleet.get_pool(job.platform, operator).is_none()
            && let Some(wait_ms) = fleet.get_outage_wait_ms(now, operator)
        {
            return Some(Candidate::Available {
                cost: ABSENT_RUN_COST,
                // The action is not urgent, so the wait delays only itself and not its release.
                finish_ms: (wait_ms as f32 + job.work_ms).min(self.priority.due_ms),
            });
        }
        let estimate_run = |class| self.selector.estimate_run(now, job, operator, class);
        let Timing {
            mut wait_ms,
            finish_ms,
            ..
        } = estimate_run(self.class)?;
        if run.is_some_and(Run::is_started) {
            return Some(Candidate::Available {
                cost: 0.0,
                finish_ms,
            });
        }
        if self.queue_class != self.class {
            wait_ms = estimate_run(self.queue_class)?.wait_ms;
        }
        if self.queue_class == Class::Bulk {
            let mean_ms = fleet.get_pool(job.platform, operator)?.mean_queue_ms;
            wait_ms += CONGESTION_SMOOTHING * (mean_ms - wait_ms);
        }
        // A failed run is noticed when it is overdue. It takes one typical run to replace, and
        // about one more build to make up for the skipped operator.
        let failure_count = estimates.get_failure_odds(operator)
            + run.map_or(0.0, |run| {
                run.failure_count as f32 + (run.queue_delay_ms / QUEUE_DELAY_PER_FAILURE_MS) as f32
            });
        Some(Candidate::Available {
            cost: 1.0
                + self.congestion_cost * wait_ms / self.typical_wait_ms
                + failure_count * (2.0 + self.congestion_cost),
            finish_ms: finish_ms
                + OVERDUE_FACTOR * job.work_ms * failure_count / (1.0 + failure_count),
        })
    }

    fn get_lateness_cost(&self) -> f32 {
        f32::from(!self.job.is_stalled()) * self.priority.lateness_cost
    }

    /// Returns the cheapest `run_count` of the first trusted operators that have no vote in `tally`.
    /// Only [`PROBE_SPARE_COUNT`] are passed over, so colluders gain little by idle machines.
    pub(super) fn choose_probes(
        &self,
        draw: &Draw,
        tally: &Tally,
        run_count: usize,
    ) -> Option<Quorum> {
        let operators = list_operators(draw).filter(|&operator| {
            self.selector.estimates.is_trusted(operator) && tally.classify_vote(operator).is_none()
        });
        let probes = operators.filter_map(|operator| match self.price_run(operator)? {
            Candidate::Available { cost, finish_ms } => {
                let lateness_ms = (finish_ms - self.priority.due_ms).max(0.0);
                let cost = cost + self.get_lateness_cost() * lateness_ms;
                Some((cost, (operator, finish_ms)))
            }
            _ => None,
        });
        let mut probes = Vec::from_iter(probes.take(run_count + PROBE_SPARE_COUNT));
        probes.sort_by(|left, right| left.0.total_cmp(&right.0));
        let members = probes.get(..run_count)?.iter().map(|(_, member)| *member);
        Some(Quorum::from_members(members.collect()))
    }

    /// Returns how many votes to add to `quorum` for its runs that will be lost with their machines. `build_ms`
    /// is the duration of a new run.
    fn count_spare_votes(&self, quorum: &Quorum, build_ms: f32) -> usize {
        if self.class == Class::Idle || !quorum.is_sufficient {
            return 0;
        }
        let Selector { fleet, estimates } = self.selector;
        let exposures = quorum.members.iter().map(|member| member.1.min(build_ms));
        let loss_count: f32 = exposures
            .map(|time| estimates.get_loss_probability(time))
            .sum();
        // A replacement starts halfway, on average.
        let delay_ms =
            (quorum.finish_ms / 2.0 + build_ms - self.priority.due_ms).clamp(0.0, build_ms);
        // The longer the delay, the likelier the action is the last of its release.
        let last_probability = (delay_ms / self.priority.release_ms).min(1.0);
        let delay_cost =
            SPARE_DELAY_WEIGHT * self.get_lateness_cost() * delay_ms * last_probability;
        let fill = fleet.platforms[self.job.platform].get_queue_fill(Class::Bulk);
        // Even without a queue, a spare can take the slot that another action needs next.
        let run_cost = 1.0 + CONGESTION_COST.max(self.congestion_cost * fill);
        choose_spare_count(VOTES_PER_LOST_RUN * loss_count, delay_cost / run_cost)
    }

    /// Returns the cheapest quorum, or without `tally` the cheapest few operators. With
    /// `keeps_queued_runs`, a run that is in time does not move to a shorter queue.
    pub(super) fn choose_quorum(
        &self,
        draw: &Draw,
        tally: Option<&Tally>,
        keeps_queued_runs: bool,
    ) -> Quorum {
        let Self { job, priority, .. } = *self;
        let get_candidate = |operator| {
            let candidate = match tally.and_then(|tally| tally.classify_vote(operator)) {
                Some(is_helpful) => is_helpful.then_some(Candidate::Agreed),
                None => self.price_run(operator),
            };
            (operator, candidate.unwrap_or(Candidate::Unusable))
        };
        // A further selection reads the same prefix of the draw, and each price is computed once.
        let source = RefCell::new((Vec::new(), list_operators(draw).map(get_candidate)));
        let list_candidates = || {
            (0..).map_while(|index| {
                let (priced, unpriced) = &mut *source.borrow_mut();
                if index == priced.len() {
                    priced.extend(unpriced.next());
                }
                priced.get(index).copied()
            })
        };
        let quorum_size = draw.rule.quorum_size() as usize;
        let build_ms =
            job.get_total_work() / self.selector.fleet.platforms[job.platform].quorum_speed;
        let is_critical = self.class != Class::Idle && priority.due_ms < URGENCY_FACTOR * build_ms;
        let mut goal = Goal {
            rule: &draw.rule,
            margin: 0,
            count_threshold: tally.map_or(HEDGES_PER_DOUBLING as usize, |_| {
                draw.rule.count_threshold()
            }),
            due_ms: priority.due_ms,
            lateness_cost: self.get_lateness_cost(),
        };
        // Most selections confirm the last one. If the job's own runs suffice in time, no other
        // operator is priced.
        let is_kept = |run: &Run| run.is_started() || (keeps_queued_runs && run.is_queued());
        let select_own_quorum = || {
            let candidates = list_operators(draw).map(|operator| {
                let has_voted = tally.is_some_and(|tally| tally.classify_vote(operator).is_some());
                if has_voted || job.find_run(operator).is_some_and(is_kept) {
                    get_candidate(operator)
                } else {
                    (operator, Candidate::Unusable)
                }
            });
            select_quorum(
                candidates.take((DRAW_WINDOW_FACTOR + 1) * quorum_size),
                &goal,
            )
        };
        let mut quorum = job
            .has_run(is_kept)
            .then(select_own_quorum)
            .filter(|quorum| quorum.is_sufficient && goal.compute_lateness_cost(quorum) == 0.0)
            .unwrap_or_else(|| select_quorum(list_candidates(), &goal));
        let spare_count = self.count_spare_votes(&quorum, build_ms).min(quorum_size);
        // Without time for another round, the expected dissenters are replaced in advance.
        let dissent_share = tally.filter(|_| is_critical).map_or(0.0, |tally| {
            tally.estimate_dissent_share(job.id.level, job.prior.agreement)
        });
        let missing_count = quorum.members.len().min(2 * quorum_size);
        let mut extra_count = (dissent_share * missing_count as f32).ceil() as usize;
        // Where replacements become overdue too, several operators are tried at once.
        let overdue_count = job.count_runs(|run| run.is_started() && run.is_overdue);
        extra_count += usize::from(
            job.hedging.answer_count > 0 && overdue_count >= HEDGES_PER_DOUBLING as usize,
        );
        // A dispute proof takes one vote more than a quorum, and a second round would take several builds.
        if job.purpose == Purpose::ConfirmedVote && job.hedging.answer_count == 0 {
            extra_count = extra_count.max(1);
        }
        if spare_count + extra_count > 0 {
            goal.margin = spare_count + extra_count;
            goal.count_threshold += extra_count;
            quorum.members = select_quorum(list_candidates(), &goal).members;
        }
        // The goal only approximates disputes and later rosters. While the judge disagrees with it,
        // operators are added one at a time.
        if quorum.members.is_empty() {
            let is_open = |(_, candidate): &(_, Candidate)| *candidate != Candidate::Agreed;
            goal.count_threshold = 1;
            quorum = select_quorum(list_candidates().filter(is_open), &goal);
        }
        quorum.is_sufficient |= tally.is_none() && !quorum.members.is_empty();
        quorum
    }
}
