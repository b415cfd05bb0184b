//! Priority by demand and critical path.
//!
//! A forecast says when each action is due: after its own chain of inputs, or after its release's
//! work at a fair share of the fleet. From that follow each action's latest start, and the demand that
//! waits for it. Admission orders jobs by both, and selection pays for meeting the due time.

use std::collections::BTreeMap;

use hearth_core::Level;

use super::admission::Flow;
use super::constants::{
    GRACE_MS, HALF_SLACK_DEMAND_SHARE, LATENESS_COST, MIN_DEMAND_RATE_SHARE, REVIEW_INTERVAL_MS,
    URGENCY_FACTOR, VERTICES_PER_FORECAST_MS,
};
use super::estimates::{Agreement, Estimates};
use super::fleet::Fleet;
use super::graph::{Graph, OpenRelease, ReleaseIndex, Vertex};
use super::job::{Job, Stage};
use super::job_table::JobTable;
use super::speculation::Speculation;
use crate::Millis;
use crate::protocol::{Class, JobId};

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct VertexForecast {
    /// The remaining duration of its own build, and of the longest chain that waits for it.
    duration_ms: f32,
    chain_ms: f32,
    /// The due time of the last action of that chain.
    pub due_at: Millis,
    /// The time until it can finish, after the builds of its inputs.
    finish_ms: f32,
    /// The longest chain of local builds that its runs are expected to need, by the recipes' histories.
    local_work_ms: f32,
    /// The part of `duration_ms` that follows its current runs, because they are likely to differ.
    dispute_ms: f32,
    /// Its own demand, and an equal part of each dependent's.
    pub demand: f32,
    /// Whether it is in the build graph of an expedited vertex, which counts as a small release.
    is_expedited: bool,
}

#[derive(Debug, Clone, Default)]
pub(super) struct Priority {
    /// The flows that may admit the job. There is at least one.
    pub flows: Vec<Flow>,
    pub is_small: bool,
    pub is_expedited: bool,
    pub is_urgent: bool,
    /// Whether no open derivation resolves to the job's action.
    pub is_superseded: bool,
    /// When it becomes urgent.
    pub latest_start_at: Millis,
    /// The demand that waits for it over its work. It is 0 below [`MIN_DEMAND_RATE_SHARE`].
    pub demand_per_ms: f32,
    /// The time until the action should be accepted.
    pub due_ms: f32,
    /// The time until its dependents should start, if speculation can start them.
    pub output_due_ms: Option<f32>,
    /// What one millisecond of lateness costs, in builds.
    pub lateness_cost: f32,
    /// The time from the start of its release until it is due.
    pub release_ms: f32,
}

/// What remains of an action or of a release.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Remainder {
    pub path_ms: f32,
    /// See [`VertexForecast::dispute_ms`].
    dispute_ms: f32,
    /// How long it would occupy the whole fleet.
    pub load_ms: f32,
}

impl Remainder {
    pub(super) fn estimate(
        now: Millis,
        vertex: &Vertex,
        jobs: &JobTable,
        fleet: &Fleet,
        estimates: &Estimates,
    ) -> Self {
        let fleet = &fleet.platforms[vertex.platform];
        let mut work_ms = estimates.get_expected_work(vertex.prior);
        let mut local_work_ms = vertex.forecast.local_work_ms;
        let job = jobs.find_job(vertex);
        let round_work_ms = job
            .filter(|job| !job.runs.is_empty())
            .map_or(work_ms + local_work_ms, Job::get_total_work);
        let mut dispute_ms =
            vertex.prior.estimate_dispute_rounds() * round_work_ms / fleet.quorum_speed;
        let has_serial_job = |job: &Job| {
            jobs.get_job(&JobId::new(job.id.action, Level::Serial))
                .is_some()
        };
        if dispute_ms > 0.0 && job.is_some_and(has_serial_job) {
            dispute_ms = 0.0;
        }
        if let Some(job) = job
            && let (Stage::Admitted, Some(time)) = (job.stage, job.expected_finish_at)
        {
            work_ms =
                (time.saturating_sub(now) as f32 * fleet.quorum_speed).min(job.get_total_work());
            local_work_ms = 0.0;
        }
        Remainder {
            path_ms: (work_ms + local_work_ms) / fleet.quorum_speed
                + estimates.get_overhead_ms()
                + dispute_ms,
            dispute_ms,
            load_ms: work_ms * fleet.threshold as f32 / fleet.total_speed.max(1.0),
        }
    }
}

/// What a vertex passes on to its dependents. It is small, because every edge reads one.
#[derive(Debug, Clone, Copy, Default)]
struct OutputForecast {
    is_open: bool,
    /// The time until the dependents can start.
    start_ms: f32,
    /// See [`VertexForecast::local_work_ms`].
    local_work_ms: f32,
}

/// Keeps the due times of the releases and the forecasts of the vertices current.
#[derive(Debug, Default)]
pub(super) struct Forecaster {
    pub next_update_at: Millis,
}

impl Forecaster {
    /// A new release has no priorities yet. It waits for them only if the graph is much larger.
    /// While `is_growing` by the slices of a release, the graph must double, which keeps the total linear.
    pub(super) fn is_due(&self, now: Millis, graph: &Graph, is_growing: bool) -> bool {
        let size_ratio = if is_growing {
            2
        } else {
            VERTICES_PER_FORECAST_MS
        };
        now >= self.next_update_at || graph.added_count * size_ratio > graph.count_vertices()
    }

    pub(super) fn update_forecast(
        &mut self,
        now: Millis,
        graph: &mut Graph,
        jobs: &mut JobTable,
        fleet: &Fleet,
        estimates: &Estimates,
    ) {
        let interval_ms =
            ((graph.count_vertices() + jobs.count_jobs()) / VERTICES_PER_FORECAST_MS) as Millis;
        self.next_update_at = now + REVIEW_INTERVAL_MS.max(interval_ms);
        graph.compact();
        graph.added_count = 0;
        // The platforms have separate fleets, which work in parallel.
        let mut platform_remainders =
            vec![BTreeMap::<ReleaseIndex, Remainder>::new(); fleet.platforms.len()];
        let mut forecasts = vec![VertexForecast::default(); graph.vertices.len()];
        let mut outputs = vec![OutputForecast::default(); forecasts.len()];
        for (index, vertex) in graph.vertices.iter_mut().enumerate() {
            let Some(vertex) = vertex else { continue };
            if let Some(index) = vertex.releases.first() {
                vertex.prior.apply_slowdown(graph.releases[index].slowdown);
            }
            let mut start_ms = 0.0f32;
            // The vertex keeps this once its dependencies close.
            let mut local_work_ms = vertex.forecast.local_work_ms;
            for &dependency in &vertex.dependencies {
                start_ms = start_ms.max(outputs[dependency as usize].start_ms);
                local_work_ms = local_work_ms.max(outputs[dependency as usize].local_work_ms);
            }
            vertex.forecast.local_work_ms = local_work_ms;
            if vertex.prior.likely_agreement == Agreement::Unreproducible {
                local_work_ms += estimates.get_expected_work(vertex.prior);
            }
            let own = Remainder::estimate(now, vertex, jobs, fleet, estimates);
            let finish_ms = start_ms + own.path_ms;
            outputs[index] = OutputForecast {
                is_open: true,
                start_ms: if vertex.has_output { 0.0 } else { finish_ms },
                local_work_ms,
            };
            for &release in &vertex.releases {
                let remainder = platform_remainders[vertex.platform]
                    .entry(release)
                    .or_default();
                remainder.path_ms = remainder.path_ms.max(finish_ms);
                remainder.load_ms += own.load_ms / vertex.releases.len() as f32;
            }
            forecasts[index] = VertexForecast {
                duration_ms: own.path_ms,
                chain_ms: 0.0,
                finish_ms,
                local_work_ms: vertex.forecast.local_work_ms,
                due_at: Millis::MAX,
                dispute_ms: own.dispute_ms,
                demand: vertex.demand,
                is_expedited: vertex.is_expedited,
            };
        }
        graph.releases.retain(|index, release| {
            release.due_at = now;
            platform_remainders
                .iter()
                .any(|each| each.contains_key(index))
        });
        for remainders in platform_remainders {
            // With equal shares, each release finishes when every smaller one has.
            let mut remainders = Vec::from_iter(remainders);
            remainders.sort_by(|left, right| left.1.load_ms.total_cmp(&right.1.load_ms));
            let mut finished_load_ms = 0.0;
            for (position, (index, own)) in remainders.iter().enumerate() {
                let load_ms = finished_load_ms + (remainders.len() - position) as f32 * own.load_ms;
                finished_load_ms += own.load_ms;
                graph.releases.entry(*index).and_modify(|release| {
                    // In a large release, one long chain must not let every shorter one be late too.
                    let path_ms = f32::from(release.is_small()) * own.path_ms;
                    let due_at = now.saturating_add(load_ms.max(path_ms) as Millis);
                    release.due_at = release.due_at.max(due_at);
                });
            }
        }
        let get_start = |due_at: Millis, chain_ms: f32| due_at.saturating_sub(chain_ms as Millis);
        for index in (0..forecasts.len()).rev() {
            let Some(vertex) = &graph.vertices[index] else {
                continue;
            };
            let own = &mut forecasts[index];
            let releases = graph.list_releases(&vertex.releases);
            let due_times = releases
                .filter(|_| !vertex.is_expedited)
                .map(|each| each.due_at);
            let release_due_at = due_times.min().unwrap_or(now);
            let own_due_at = release_due_at.max(now.saturating_add(own.finish_ms as Millis));
            if own_due_at < get_start(own.due_at, own.chain_ms) {
                own.due_at = own_due_at;
                own.chain_ms = 0.0;
            }
            let due_at = own.due_at;
            let is_expedited = own.is_expedited;
            let chain_ms = own.chain_ms + own.duration_ms;
            let dependencies = vertex.dependencies.iter();
            let dependencies = dependencies.filter(|&&each| outputs[each as usize].is_open);
            let demand = own.demand / dependencies.clone().count() as f32;
            for &dependency in dependencies {
                let other = &mut forecasts[dependency as usize];
                other.demand += demand;
                other.is_expedited |= is_expedited;
                if get_start(due_at, chain_ms) < get_start(other.due_at, other.chain_ms) {
                    other.due_at = due_at;
                    other.chain_ms = chain_ms;
                }
            }
        }
        for (vertex, forecast) in graph.vertices.iter_mut().zip(forecasts) {
            if let Some(vertex) = vertex {
                if forecast.is_expedited != vertex.forecast.is_expedited
                    && let Some(action) = vertex.action
                {
                    jobs.reselect_action(action);
                }
                vertex.forecast = forecast;
            }
        }
    }
}

impl Priority {
    pub(super) fn compute(
        now: Millis,
        job: &Job,
        graph: &Graph,
        fleet: &Fleet,
        estimates: &Estimates,
    ) -> Self {
        let fleet = &fleet.platforms[job.platform];
        let owner = graph.find_owner(job);
        let work_ms = if job.runs.is_empty() {
            let forecast_ms = owner.map_or(0.0, |vertex| vertex.forecast.local_work_ms);
            let local_work_ms = job
                .payload
                .task
                .as_ref()
                .map_or(forecast_ms, |_| job.payload.local_work_ms);
            estimates.get_expected_work(job.prior) + local_work_ms
        } else {
            job.get_total_work()
        };
        let build_ms = work_ms / fleet.quorum_speed;
        let releases = graph.list_releases(&job.releases);
        let is_superseded = owner.is_none();
        let owner = owner.zip(releases.clone().min_by_key(|each| each.due_at));
        let Some((vertex, release)) = owner.filter(|_| job.stage != Stage::Decided) else {
            // Mirrors list the outputs that readers wait for first.
            return Priority {
                flows: vec![job.rebuild_index.map_or(Flow::Background, |_| Flow::Repair)],
                latest_start_at: job
                    .rebuild_index
                    .map_or(Millis::MAX, |index| index as Millis),
                due_ms: URGENCY_FACTOR * build_ms,
                is_superseded,
                ..Priority::default()
            };
        };
        let forecast = vertex.forecast;
        let height_ms = build_ms + forecast.chain_ms;
        let due_at = forecast
            .due_at
            .saturating_sub(forecast.dispute_ms as Millis);
        let available_ms = due_at.saturating_sub(now) as f32;
        // While machines are idle, any delay wastes capacity, so nothing has slack.
        let fill = fleet.get_queue_fill(Class::Bulk);
        let demand_share = forecast.demand / release.demand.max(1.0);
        let slack_ms =
            (available_ms - build_ms).max(0.0) / (1.0 + demand_share / HALF_SLACK_DEMAND_SHARE);
        let due_ms = build_ms + fill * slack_ms;
        // Each build of a chain gets a part of the chain's slack, in proportion to its length.
        let output_due_ms = build_ms
            + fill * ((available_ms - height_ms) * build_ms / height_ms).clamp(0.0, slack_ms);
        let demand_per_ms = forecast.demand / (work_ms + estimates.get_overhead_ms());
        let mean_demand_per_ms = release.demand
            / release.package_count as f32
            / (estimates.get_mean_work() + estimates.get_overhead_ms());
        let has_dependents = !vertex.dependents.is_empty() && !vertex.has_output;
        let is_overhead_bound = estimates.is_overhead_bound(work_ms);
        let can_speculate = job.speculation != Speculation::Useless && !is_overhead_bound;
        let latest_start_at = due_at
            .max(now)
            .saturating_sub((URGENCY_FACTOR * height_ms) as Millis);
        let release_ms = (now - release.opened_at + GRACE_MS) as f32 + due_ms;
        let channels = releases.clone().map(|each| {
            if each.is_small() || forecast.is_expedited {
                Flow::Express(each.channel.clone())
            } else {
                Flow::Channel(each.channel.clone())
            }
        });
        Priority {
            flows: if job.budget.is_over_budget {
                vec![Flow::Background]
            } else {
                channels.collect()
            },
            is_small: forecast.is_expedited || releases.clone().any(OpenRelease::is_small),
            is_expedited: forecast.is_expedited,
            is_urgent: latest_start_at <= now,
            is_superseded,
            latest_start_at,
            demand_per_ms: demand_per_ms
                * f32::from(demand_per_ms >= MIN_DEMAND_RATE_SHARE * mean_demand_per_ms),
            due_ms: if has_dependents && !can_speculate {
                output_due_ms
            } else {
                due_ms
            },
            output_due_ms: (has_dependents && can_speculate).then_some(output_due_ms),
            release_ms,
            lateness_cost: f32::from(!is_overhead_bound && !job.budget.is_over_budget)
                * LATENESS_COST
                * (release.package_count as f32).cbrt()
                / release_ms,
        }
    }
}

#[cfg(test)]
#[path = "priority_tests.rs"]
mod tests;
