//! Measures the rollout from the log alone, and checks it against the workload's ground truth.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use anyhow::Result;
use hearth_core::{ActionId, BlobId, ChannelName, DerivationId, Level, OperatorId, OutputName};
use hearth_planner::Millis;
use hearth_planner::protocol::{Class, JobId, Order};
use hearth_state::{ActionStatus, Event, PackageStatus, Phase};
use serde::Serialize;

use super::builder::compute_blob_id;
use super::mirrors::Mirrors;
use super::world::State;
use crate::account::{Account, FleetTrace, LogTrace, Rebuild, RunSample};
use crate::behaviour::OutputVariant;
use crate::ground_truth::GroundTruth;
use crate::installability::OutputBinding;
use crate::propagation::Propagation;
use crate::report::select_quantile;
use crate::rollout::RolloutMeasurements;
use crate::roster::PolicyName;
use crate::workload::Workload;

/// About the time to acceptance of an empty build on an idle network.
const SLOWDOWN_OVERHEAD_MS: f64 = 25.0;

/// Figures that only the simulator reports. All cover the timed interval unless they say otherwise.
#[derive(Debug, Default, Serialize)]
pub struct Details {
    /// Real time in the planner and the dispatchers. It varies between runs.
    pub scheduler_cpu_us_per_run: f64,
    pub fetched_input_bytes: u64,
    pub background_accept_p50_ms: Option<f64>,
    /// A background job's time to acceptance over its `cpu_ms` plus [`SLOWDOWN_OVERHEAD_MS`].
    pub background_slowdown_p50: Option<f64>,
    pub background_slowdown_p99: Option<f64>,
    /// Runs of actions that the final revision does not contain and that are no background jobs.
    pub abandoned_run_count: u64,
    /// Those of them that were queued for idle capacity only.
    pub idle_abandoned_run_count: u64,
    /// Runs that an operator started again after an earlier attempt at the same action.
    pub repeated_run_count: u64,
    /// Indexed by operator.
    #[serde(skip)]
    pub operator_run_counts: Vec<u64>,
    /// Copies of local inputs that machines built after setup.
    pub local_build_count: u64,
    /// The most runs of an action, and at one level of an action, in any phase.
    pub max_action_run_count: u32,
    pub max_level_run_count: u32,
    /// The time from the change until the scheduler had nothing left to run.
    pub settled_ms: Option<Millis>,
    /// It is `None` unless 99% of the invalidated actions became installable.
    pub account: Option<Account>,
}

#[derive(Debug, Default)]
struct RunCount {
    runs: Vec<(OperatorId, Level)>,
    timed: u32,
    /// The timed runs of class [`Class::Idle`].
    timed_idle: u32,
    is_background: bool,
}

/// The final revision.
struct Target {
    /// For each derivation, its package's index in the workload.
    packages: BTreeMap<DerivationId, usize>,
    /// The accepted packages whose output is not stored yet.
    unstored_outputs: HashMap<BlobId, DerivationId>,
    /// The invalidated packages that can still become installable.
    pending_packages: HashSet<usize>,
}

pub(super) struct Observer {
    policy: PolicyName,
    pub measurements: RolloutMeasurements,
    pub details: Details,
    pub fleet_trace: FleetTrace,
    log_trace: LogTrace,
    /// When the change started, and whether any of its actions is still pending.
    pub change_started_at: Millis,
    pub is_timing: bool,
    target: Option<Target>,
    run_counts: HashMap<ActionId, RunCount>,
    /// The runs whose latest ticket has class [`Class::Idle`].
    idle_tickets: HashSet<(JobId, OperatorId)>,
    /// Submission times and `cpu_ms`, by name until the first run starts and by action from then on.
    pub submitted_jobs: HashMap<String, (Millis, f64)>,
    started_jobs: HashMap<ActionId, (Millis, f64)>,
    slowdowns: Vec<f64>,
    scheduler_time: Duration,
}

impl Observer {
    pub(super) fn new(workload: &Workload, policy: PolicyName) -> Self {
        let installable_ms = vec![None; workload.packages.len()];
        Self {
            policy,
            measurements: RolloutMeasurements {
                installable_ms,
                bindings: vec![OutputBinding::Unbound; workload.packages.len()],
                ..RolloutMeasurements::default()
            },
            details: Details {
                operator_run_counts: vec![0; workload.fleet.operators.len()],
                ..Details::default()
            },
            fleet_trace: FleetTrace::default(),
            log_trace: LogTrace::default(),
            change_started_at: 0,
            is_timing: false,
            target: None,
            run_counts: HashMap::new(),
            idle_tickets: HashSet::new(),
            submitted_jobs: HashMap::new(),
            started_jobs: HashMap::new(),
            slowdowns: Vec::new(),

            scheduler_time: Duration::ZERO,
        }
    }

    pub(super) fn add_scheduler_time(&mut self, duration: Duration) {
        self.scheduler_time += duration * u32::from(self.is_timing);
    }

    pub(super) fn observe_order(&mut self, order: &Order) {
        if let Order::Enqueue { job, tickets, .. } = order {
            for ticket in tickets {
                match ticket.class {
                    Class::Idle => self.idle_tickets.insert((*job, ticket.operator)),
                    _ => self.idle_tickets.remove(&(*job, ticket.operator)),
                };
            }
        }
    }

    /// Returns the number of runs of the job so far.
    pub(super) fn count_run(
        &mut self,
        now: Millis,
        operator: OperatorId,
        job: JobId,
        package_name: &str,
    ) -> u32 {
        let JobId { action, level } = job;
        let count = self.run_counts.entry(action).or_default();
        if count.runs.is_empty()
            && let Some((submitted_at, cpu_ms)) = self.submitted_jobs.remove(package_name)
        {
            count.is_background = true;
            self.measurements
                .background_start_ms
                .push((now - submitted_at) as f64);
            self.started_jobs.insert(action, (submitted_at, cpu_ms));
        }
        let is_repeated = count.runs.contains(&(operator, level));
        count.runs.push((operator, level));
        let total = count.runs.iter().filter(|run| run.1 == level).count() as u32;
        let details = &mut self.details;
        details.max_level_run_count = details.max_level_run_count.max(total);
        details.max_action_run_count = details.max_action_run_count.max(count.runs.len() as u32);
        if self.is_timing {
            self.details.repeated_run_count += u64::from(is_repeated);
            self.details.operator_run_counts[operator.0 as usize] += 1;
            count.timed += 1;
            count.timed_idle += u32::from(self.idle_tickets.contains(&(job, operator)));
            self.measurements.run_count += 1;
        }
        total
    }

    pub(super) fn add_run_sample(&mut self, run: RunSample) {
        self.fleet_trace.runs.extend(self.is_timing.then_some(run));
    }

    pub(super) fn count_work(&mut self, work_ms: f64, is_local_input: bool) {
        if self.is_timing {
            self.measurements.fleet_work_ms += work_ms;
            self.measurements.local_work_ms += f64::from(is_local_input) * work_ms;
        }
    }

    pub(super) fn count_fetched_bytes(&mut self, byte_count: u64, is_from_cache: bool) {
        if self.is_timing {
            self.details.fetched_input_bytes += byte_count;
            if is_from_cache {
                self.measurements.cache_egress_bytes += byte_count
            } else {
                self.measurements.mirror_egress_bytes += byte_count
            }
        }
    }

    /// Follows the latest release of `channel`, which is the final revision.
    pub(super) fn set_target(
        &mut self,
        now: Millis,
        workload: &Workload,
        ground_truth: &GroundTruth,
        state: &State,
        channel: &ChannelName,
        mirrors: &Mirrors,
    ) -> Result<()> {
        let graph = state.load_graph(&state.get_channels()[channel].release.body)??;
        let ids = graph.compute_derivation_ids();
        let packages = ids
            .iter()
            .zip(graph.get_packages())
            .map(|(id, package)| Ok((*id, workload.find_package(package.recipe.name.as_str())?)));
        self.target = Some(Target {
            packages: packages.collect::<Result<_>>()?,
            unstored_outputs: HashMap::new(),
            pending_packages: ground_truth.list_invalidated().collect(),
        });
        ids.into_iter()
            .try_for_each(|id| self.observe_derivation(now, state, mirrors, id))
    }

    pub(super) fn list_target_derivations(&self) -> Vec<DerivationId> {
        self.target
            .iter()
            .flat_map(|target| target.packages.keys().copied())
            .collect()
    }

    /// Returns `None` until the final revision is submitted.
    pub(super) fn count_pending_packages(&self) -> Option<usize> {
        self.target
            .as_ref()
            .map(|target| target.pending_packages.len())
    }

    fn observe_derivation(
        &mut self,
        now: Millis,
        state: &State,
        mirrors: &Mirrors,
        id: DerivationId,
    ) -> Result<()> {
        let Some(target) = self
            .target
            .as_mut()
            .filter(|target| target.packages.contains_key(&id))
        else {
            return Ok(());
        };
        let derivation = state.get_derivation(&id)?;
        if let Some(output) = derivation.outputs.get(OutputName::get_default()) {
            match output
                .content
                .get_blob()
                .filter(|blob| !mirrors.has_blob(&blob.id))
            {
                Some(blob) => drop(target.unstored_outputs.insert(blob.id, id)),
                None => self.finish_package(id, Some(now)),
            }
        } else if derivation.status.is_blocker() || derivation.status == PackageStatus::Blocked {
            self.finish_package(id, None);
        }
        Ok(())
    }

    pub(super) fn observe_stored_blob(&mut self, now: Millis, blob: &BlobId) {
        if let Some(id) = self
            .target
            .as_mut()
            .and_then(|target| target.unstored_outputs.remove(blob))
        {
            self.finish_package(id, Some(now));
        }
    }

    fn finish_package(&mut self, id: DerivationId, installable_at: Option<Millis>) {
        let Some(target) = &mut self.target else {
            return;
        };
        let index = target.packages[&id];
        let time = installable_at.map(|time| time.saturating_sub(self.change_started_at) as f64);
        let first_time = &mut self.measurements.installable_ms[index];
        *first_time = first_time.or(time);
        target.pending_packages.remove(&index);
        self.is_timing &= !target.pending_packages.is_empty();
    }

    pub(super) fn observe_event(
        &mut self,
        now: Millis,
        state: &State,
        mirrors: &Mirrors,
        event: &Event,
    ) -> Result<()> {
        if self.is_timing {
            self.log_trace.observe_event(now, event);
        }
        let id = match *event {
            Event::DerivationChanged(id) => {
                return self.observe_derivation(now, state, mirrors, id);
            }
            Event::StatusChanged(id, ActionStatus::Bound) => id,
            _ => return Ok(()),
        };
        let action = state.get_action(&id)?;
        let Some(output) =
            action.and_then(|action| action.bound_outputs[OutputName::get_default()].get_blob())
        else {
            return Ok(());
        };
        if output.id == compute_blob_id(&id, 0, OutputVariant::Forged) {
            self.measurements.forged_accepted_count += 1;
            if self.policy == PolicyName::Default {
                self.measurements
                    .violations
                    .add(format!("P1: a forged output of {id} is accepted"));
            }
        }
        if self.is_timing {
            self.measurements.accepted_count += 1;
            let run_count = self.run_counts.get(&id).map_or(0, |count| count.timed);
            self.measurements.accepted_action_run_count += u64::from(run_count);
        }
        if let Some((submitted_at, cpu_ms)) = self.started_jobs.remove(&id) {
            let accept_ms = (now - submitted_at) as f64;
            self.measurements.background_accept_ms.push(accept_ms);
            self.slowdowns
                .push(accept_ms / (cpu_ms + SLOWDOWN_OVERHEAD_MS));
        }
        Ok(())
    }

    pub(super) fn finish(
        mut self,
        workload: &Workload,
        ground_truth: &GroundTruth,
        state: &State,
        mirrors: &Mirrors,
        min_propagation_budget: Option<u32>,
    ) -> Result<(RolloutMeasurements, Details)> {
        let mut is_unscheduled = vec![false; workload.packages.len()];
        let mut final_actions = vec![None; workload.packages.len()];
        for (id, &index) in self.target.iter().flat_map(|target| &target.packages) {
            let derivation = state.get_derivation(id)?;
            self.measurements.bindings[index] = OutputBinding::from_derivation(&derivation);
            if let Some(action) = derivation.action {
                is_unscheduled[index] = state.get_action(&action)?.is_none();
                final_actions[index] = Some(action);
            }
        }
        let rebuild = Rebuild {
            workload,
            state,
            log_trace: &self.log_trace,
            start: self.change_started_at,
            invalidated_packages: ground_truth.list_invalidated().collect(),
            final_actions,
            installable_ms: &self.measurements.installable_ms,
        };
        self.details.account = Account::new(&rebuild, self.fleet_trace)?;
        self.measurements.propagation = Propagation::new(
            workload,
            ground_truth,
            state,
            min_propagation_budget,
            &self.measurements.bindings,
            |index| is_unscheduled[index],
        )?;
        self.measurements.installable_with_local_builds_ms =
            self.measurements.installable_ms.clone();
        let violations = &mut self.measurements.violations;
        for (id, &index) in self.target.iter().flat_map(|target| &target.packages) {
            let name = &workload.packages[index].name;
            let derivation = state.get_derivation(id)?;
            if self.measurements.propagation.is_deferred[index] {
                continue;
            }
            let mut contents = derivation.outputs.values().map(|output| output.content);
            let is_disputed = derivation.status.is_blocker()
                || contents.clone().any(|content| content.is_local());
            self.measurements.disputed_count +=
                u64::from(is_disputed && ground_truth.is_invalidated[index]);
            if derivation.phase == Phase::Open {
                violations.add(format!("P4: package {name} has no verdict"));
            } else if ground_truth.is_scored[index]
                && !ground_truth.is_blocked[index]
                && derivation.status != PackageStatus::Installable
            {
                violations.add(format!(
                    "P4: scored package {name} is {:?}",
                    derivation.status
                ));
            } else if contents.any(|content| {
                content
                    .get_blob()
                    .is_some_and(|blob| !mirrors.has_blob(&blob.id))
            }) {
                violations.add(format!("P4: no mirror holds an output of package {name}"));
            }
            let Some(action) = derivation.action else {
                continue;
            };
            self.run_counts.remove(&action);
            let votes = state
                .get_action(&action)?
                .map_or_else(Vec::new, |action| action.list_votes());
            for operator in state.get_registry().get_subscriptions().keys() {
                let has_built = |level| {
                    votes
                        .iter()
                        .any(|vote| (vote.operator, vote.level) == (*operator, level))
                };
                if !votes.iter().all(|vote| has_built(vote.level)) {
                    violations.add(format!(
                        "a subscriber never built a level of package {name}"
                    ));
                }
            }
        }
        for count in self
            .run_counts
            .values()
            .filter(|count| !count.is_background)
        {
            self.details.abandoned_run_count += u64::from(count.timed);
            self.details.idle_abandoned_run_count += u64::from(count.timed_idle);
        }
        for action in state.list_open_actions() {
            violations.add(format!("P4: scheduled action {action} has no verdict"));
        }
        let pending_job_count = self.submitted_jobs.len() + self.started_jobs.len();
        if pending_job_count > 0 {
            violations.add(format!(
                "P4: {pending_job_count} background jobs were never accepted"
            ));
        }
        self.details.background_accept_p50_ms =
            select_quantile(&mut self.measurements.background_accept_ms, 0.5);
        [
            self.details.background_slowdown_p50,
            self.details.background_slowdown_p99,
        ] = [0.5, 0.99].map(|quantile| select_quantile(&mut self.slowdowns, quantile));
        let run_count = self.measurements.run_count.max(1);
        self.details.scheduler_cpu_us_per_run =
            self.scheduler_time.as_secs_f64() * 1e6 / run_count as f64;
        Ok((self.measurements, self.details))
    }
}
