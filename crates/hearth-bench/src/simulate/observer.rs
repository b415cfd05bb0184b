//! Measures the rollout from the log alone, and checks it against the workload's ground truth.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hearth_core::{ActionId, BlobId, OperatorId};
use hearth_ledger::{Change, Ledger, PackageStatus, Resolution};
use hearth_scheduler::Millis;
use hearth_scheduler::protocol::{Class, Order};
use hearth_verify::Verdict;
use serde::Serialize;

use super::builder::{compute_output, truncate_id};
use crate::behaviour::OutputVariant;
use crate::ground_truth::GroundTruth;
use crate::report::select_quantile;
use crate::rollout::RolloutMeasurements;
use crate::roster::PolicyName;
use crate::workload::Workload;

/// About the time to acceptance of an empty build on an idle network.
const SLOWDOWN_OVERHEAD_MS: f64 = 25.0;

/// Figures that only the simulator reports. All cover the timed interval unless they say otherwise.
#[derive(Debug, Default, Serialize)]
pub struct Details {
    /// Real time in the ledger, the planner and the dispatchers. It varies between runs.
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
    /// The most runs of one action, in any phase.
    pub max_action_run_count: u32,
    /// The time from the change until the scheduler had nothing left to run.
    pub settled_ms: Option<Millis>,
}

#[derive(Debug, Default)]
struct RunCount {
    operators: Vec<OperatorId>,
    timed: u32,
    /// The timed runs of class [`Class::Idle`].
    timed_idle: u32,
    is_background: bool,
}

/// The final revision.
struct Target {
    resolution: Resolution,
    /// For each package of the graph, its index in the workload and whether it is scored.
    packages: Vec<(usize, bool)>,
    pending_scored_count: usize,
}

pub(super) struct Observer {
    policy: PolicyName,
    pub measurements: RolloutMeasurements,
    pub details: Details,
    /// When the change started, and whether its scored actions are still pending.
    pub change_started_at: Millis,
    pub is_timing: bool,
    target: Option<Target>,
    run_counts: HashMap<ActionId, RunCount>,
    /// The runs whose latest ticket has class [`Class::Idle`].
    idle_tickets: HashSet<(ActionId, OperatorId)>,
    /// Submission times and `cpu_ms`, by name until the first run starts and by action from then on.
    pub submitted_jobs: HashMap<String, (Millis, f64)>,
    started_jobs: HashMap<ActionId, (Millis, f64)>,
    slowdowns: Vec<f64>,
    /// The input that a run of each action last found on no mirror. It may have been uploaded since.
    pub missing_inputs: HashMap<ActionId, BlobId>,
    scheduler_time: Duration,
}

impl Observer {
    pub(super) fn new(workload: &Workload, policy: PolicyName) -> Self {
        let installable_ms = vec![None; workload.packages.len()];
        Self {
            policy,
            measurements: RolloutMeasurements {
                installable_ms,
                ..RolloutMeasurements::default()
            },
            details: Details {
                operator_run_counts: vec![0; workload.fleet.operators.len()],
                ..Details::default()
            },
            change_started_at: 0,
            is_timing: false,
            target: None,
            run_counts: HashMap::new(),
            idle_tickets: HashSet::new(),
            submitted_jobs: HashMap::new(),
            started_jobs: HashMap::new(),
            slowdowns: Vec::new(),
            missing_inputs: HashMap::new(),
            scheduler_time: Duration::ZERO,
        }
    }

    pub(super) fn add_scheduler_time(&mut self, duration: Duration) {
        self.scheduler_time += duration * u32::from(self.is_timing);
    }

    pub(super) fn observe_order(&mut self, order: &Order) {
        if let Order::Enqueue { task, tickets } = order {
            for ticket in tickets {
                match ticket.class {
                    Class::Idle => self.idle_tickets.insert((task.action, ticket.operator)),
                    _ => self.idle_tickets.remove(&(task.action, ticket.operator)),
                };
            }
        }
    }

    /// Returns the number of runs of the action so far.
    pub(super) fn count_run(
        &mut self,
        now: Millis,
        operator: OperatorId,
        action: ActionId,
        package_name: &str,
    ) -> u32 {
        let count = self.run_counts.entry(action).or_default();
        if count.operators.is_empty()
            && let Some((submitted_at, cpu_ms)) = self.submitted_jobs.remove(package_name)
        {
            count.is_background = true;
            self.measurements
                .background_start_ms
                .push((now - submitted_at) as f64);
            self.started_jobs.insert(action, (submitted_at, cpu_ms));
        }
        let is_repeated = count.operators.contains(&operator);
        count.operators.push(operator);
        let total = count.operators.len() as u32;
        self.details.max_action_run_count = self.details.max_action_run_count.max(total);
        if self.is_timing {
            self.details.repeated_run_count += u64::from(is_repeated);
            self.details.operator_run_counts[operator.0 as usize] += 1;
            count.timed += 1;
            count.timed_idle += u32::from(self.idle_tickets.contains(&(action, operator)));
            self.measurements.run_count += 1;
        }
        total
    }

    pub(super) fn count_fetched_bytes(&mut self, byte_count: u64) {
        if self.is_timing {
            self.details.fetched_input_bytes += byte_count;
            self.measurements.mirror_egress_bytes += byte_count;
        }
    }

    /// Follows the latest release of `ledger`, which is the final revision.
    pub(super) fn set_target(
        &mut self,
        now: Millis,
        workload: &Workload,
        ground_truth: &GroundTruth,
        ledger: &Ledger,
    ) -> Result<()> {
        let Some(logged) = ledger.get_releases().last() else {
            return Ok(());
        };
        let graph = Arc::new(ledger.build_graph(&logged.release)?);
        let packages = graph.get_packages().iter().map(|package| {
            let index = workload.find_package(package.recipe.name.as_str())?;
            Ok((index, ground_truth.is_scored[index]))
        });
        self.target = Some(Target {
            packages: packages.collect::<Result<_>>()?,
            resolution: Resolution::new(graph.clone(), ledger),
            pending_scored_count: ground_truth.list_scored().count(),
        });
        self.note_installable(now, graph.list_indexes());
        Ok(())
    }

    fn note_installable(&mut self, now: Millis, candidates: impl Iterator<Item = u32>) {
        let Some(target) = &mut self.target else {
            return;
        };
        for package in candidates.filter(|&package| target.resolution.is_installable(package)) {
            let (index, is_scored) = target.packages[package as usize];
            if self.measurements.installable_ms[index].is_none() {
                self.measurements.installable_ms[index] =
                    Some(now.saturating_sub(self.change_started_at) as f64);
                target.pending_scored_count -= usize::from(is_scored);
            }
        }
        self.is_timing &= target.pending_scored_count > 0;
    }

    pub(super) fn is_in_target(&self, action: &ActionId) -> bool {
        self.target
            .as_ref()
            .is_some_and(|target| target.resolution.find_package(action).is_some())
    }

    /// Returns `None` until the final revision is submitted.
    pub(super) fn count_pending_scored(&self) -> Option<usize> {
        self.target
            .as_ref()
            .map(|target| target.pending_scored_count)
    }

    pub(super) fn observe_change(
        &mut self,
        now: Millis,
        ledger: &Ledger,
        change: &Change,
    ) -> Result<()> {
        let (Change::Bound(index) | Change::Provisional(index)) = change else {
            return Ok(());
        };
        let action = &ledger.get_actions()[*index as usize];
        if let Some(binding) = action.binding {
            if binding.output
                == compute_output(&action.id, OutputVariant::Forged, binding.output.size)
            {
                self.measurements.forged_accepted_count += 1;
                if self.policy == PolicyName::Default {
                    self.measurements
                        .violations
                        .add(format!("P1: a forged output of {} is accepted", action.id));
                }
            }
            if self.is_timing {
                self.measurements.accepted_count += 1;
                let run_count = self
                    .run_counts
                    .get(&action.id)
                    .map_or(0, |count| count.timed);
                self.measurements.accepted_action_run_count += u64::from(run_count);
            }
            if let Some((submitted_at, cpu_ms)) = self.started_jobs.remove(&action.id) {
                let accept_ms = (now - submitted_at) as f64;
                self.measurements.background_accept_ms.push(accept_ms);
                self.slowdowns
                    .push(accept_ms / (cpu_ms + SLOWDOWN_OVERHEAD_MS));
            }
        }
        if let Some(target) = &mut self.target {
            let package = target.resolution.find_package(&action.id);
            let transitions = target.resolution.update_actions([action.id], ledger);
            self.note_installable(
                now,
                package
                    .into_iter()
                    .chain(transitions.iter().map(|each| each.package)),
            );
        }
        Ok(())
    }

    pub(super) fn finish(
        mut self,
        workload: &Workload,
        ground_truth: &GroundTruth,
        ledger: &Ledger,
        mirrored_blobs: &HashSet<u64>,
    ) -> (RolloutMeasurements, Details) {
        let violations = &mut self.measurements.violations;
        if let Some(Target {
            resolution,
            packages,
            ..
        }) = &self.target
        {
            let statuses = resolution.list_statuses(ledger);
            for (package, (&(index, is_scored), status)) in (0..).zip(packages.iter().zip(statuses))
            {
                let name = &workload.packages[index].name;
                let action = resolution
                    .get_action(package)
                    .and_then(|id| ledger.find_action(&id));
                let binding = action.and_then(|action| action.binding);
                if binding.is_none() && !status.is_blocker() {
                    violations.add(format!("P4: package {name} has no verdict"));
                } else if is_scored && status != PackageStatus::Installable {
                    violations.add(format!("P4: scored package {name} is {status:?}"));
                } else if binding.is_some_and(|binding| {
                    !mirrored_blobs.contains(&truncate_id(&binding.output.id))
                }) {
                    violations.add(format!("P4: no mirror holds the output of package {name}"));
                }
                if let Some(action) = action {
                    let get_vote =
                        |operator| action.list_votes().find(|vote| vote.operator == operator);
                    if ledger
                        .get_subscriptions()
                        .keys()
                        .any(|&operator| get_vote(operator).is_none())
                    {
                        violations.add(format!("a subscriber never built package {name}"));
                    }
                    let reference_vote = ledger
                        .get_subscriptions()
                        .keys()
                        .next()
                        .and_then(|&operator| get_vote(operator));
                    if action
                        .get_provisional()
                        .zip(reference_vote)
                        .is_some_and(|(provisional, vote)| vote.output != Some(provisional.output))
                    {
                        violations.add(format!("the provisional output of package {name} is not the reference operator's"));
                    }
                }
                self.measurements.disputed_count +=
                    u64::from(status.is_blocker() && ground_truth.is_invalidated[index]);
            }
            let is_abandoned = |(id, count): &(_, &RunCount)| {
                !count.is_background && resolution.find_package(id).is_none()
            };
            let abandoned_counts = self
                .run_counts
                .iter()
                .map(|(id, count)| (*id, count))
                .filter(is_abandoned);
            for (_, count) in abandoned_counts {
                self.details.abandoned_run_count += u64::from(count.timed);
                self.details.idle_abandoned_run_count += u64::from(count.timed_idle);
            }
        }
        for action in ledger
            .get_actions()
            .iter()
            .filter(|action| action.binding.is_none())
        {
            let is_unbuildable = (self.missing_inputs.get(&action.id))
                .is_some_and(|blob| !mirrored_blobs.contains(&truncate_id(blob)));
            if ledger.judge_action(action) == Verdict::Pending && !is_unbuildable {
                violations.add(format!("P4: scheduled action {} has no verdict", action.id));
            }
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
        (self.measurements, self.details)
    }
}
