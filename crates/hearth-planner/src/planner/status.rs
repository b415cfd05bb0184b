//! What the planner tells people about its state.

use std::collections::HashMap;

use hearth_core::{BlobId, DerivationId, Level};
use hearth_state::{State, Store};

use super::Planner;
use super::constants::RECOVERY_MARGIN_MS;
use super::graph::Vertex;
use super::job::{Job, Stage};
use super::priority::Remainder;
use super::run::{Run, RunState};
use super::storage::Waiter;
use crate::Millis;
use crate::protocol::{JobId, MAX_TASK_BYTES, Requirements};

/// The most characters of a builder's error that are shown.
const MAX_ERROR_LENGTH: usize = 300;
const LOSS_ADVICE: &str = "Change that package's recipe to build a new output, or start a builder or a mirror that still has this one";
const BUDGET_ADVICE: &str = "deferred for up to a day, because it has a local input and too many such packages of its release do not reproduce either. Fix the first packages that `hearth disputes` lists";

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PlannerCounts {
    pub operator_count: u64,
    pub machine_count: u64,
    pub slot_count: u64,
    /// Actions that need a draw or a run, at any priority, except those over their budget.
    pub open_action_count: u64,
    /// Those of them that lack an input or a capable operator.
    pub unrunnable_action_count: u64,
    /// Whether one of them lacks only online operators for its base level. One that needs a certain
    /// machine says nothing about the quorums of the others.
    pub lacks_quorum: bool,
    pub queued_run_count: u64,
    pub running_run_count: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum WaitKind {
    Dependencies,
    MissingInput,
    Draw,
    Capacity,
    Building,
    Overdue,
    /// Too few operators have a machine with the resources and the sandbox profiles.
    NoCapableMachine,
    OverLimit,
    Retrying,
    /// The runs keep ending with errors of their hosts.
    HostErrors,
    /// No mirror has an input, and its rebuilds do not reproduce it.
    LostInput,
    /// It has a local input, and its release has spent the budget of the third stage.
    OverBudget,
    TooFewOperators,
}

impl WaitKind {
    /// Whether the machines of the current fleet cannot finish the action.
    pub fn is_unbuildable(self) -> bool {
        matches!(
            self,
            Self::NoCapableMachine
                | Self::OverLimit
                | Self::HostErrors
                | Self::LostInput
                | Self::OverBudget
        )
    }
}

/// Why an open derivation has no verdict yet.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WaitReason {
    pub kind: WaitKind,
    /// It can hold a builder's error. Escape it before display.
    pub text: String,
}

fn describe_requirements(requirements: &Requirements) -> String {
    let resources = requirements.resources;
    let amounts = [
        (resources.memory_bytes.div_ceil(1 << 20), "MiB of memory"),
        (resources.disk_bytes.div_ceil(1 << 20), "MiB of disk"),
        (resources.cpu_count.into(), "CPUs"),
    ];
    let amounts = amounts.iter().filter(|amount| amount.0 > 0);
    let mut needs = Vec::from_iter(amounts.map(|(count, unit)| format!("{count} {unit}")));
    let profiles = requirements.profiles.iter();
    needs.extend(profiles.map(|profile| {
        format!(
            "version {} of the {} profile",
            profile.get_version(),
            profile.get_name()
        )
    }));
    needs.join(" and ")
}

fn describe_job(kind: WaitKind, job: &Job) -> String {
    if let (WaitKind::OverLimit, Some(bytes)) = (kind, job.payload.oversized_bytes) {
        return format!(
            "its closure and the recipes of its local inputs take {bytes} bytes, and a builder accepts {MAX_TASK_BYTES}"
        );
    }
    let [started_count, queued_count] =
        [Run::is_started, Run::is_queued].map(|predicate| job.count_runs(predicate));
    let runs = format!("{started_count} runs in progress, {queued_count} queued");
    let characters = job.failures.last_error.iter().flat_map(|text| text.chars());
    let error = String::from_iter(characters.take(MAX_ERROR_LENGTH));
    let text = match (kind, &job.payload.requirements) {
        (WaitKind::Overdue, _) => format!("{runs}; the build takes longer than expected"),
        (WaitKind::NoCapableMachine, Some(requirements)) => format!(
            "too few operators have a machine with {}",
            describe_requirements(requirements)
        ),
        (WaitKind::OverLimit, _) => format!(
            "the build exceeds the limits of {} operators, and waits for larger machines: {error}",
            job.count_runs(|run| job.is_over_limit(run))
        ),
        (WaitKind::HostErrors, _) => format!(
            "{} runs ended with host errors, and it is tried again: {error}",
            job.failures.host_error_count
        ),
        (WaitKind::Retrying, _) => format!("retrying after an error: {error}"),
        (WaitKind::TooFewOperators, _) => format!(
            "too few operators with a builder for {} are available; {runs}",
            job.recipe.platform
        ),
        _ => runs,
    };
    match job.id.level {
        Level::Base => text,
        Level::Serial => format!("escalated to the serial profile; {text}"),
    }
}

impl Planner {
    /// Takes time linear in the number of machines and jobs.
    pub fn count_work(&self, state: &State<impl Store>) -> PlannerCounts {
        let mut counts = PlannerCounts {
            operator_count: self.fleet.list_operators().count() as u64,
            open_action_count: (self.subscriptions.count_busy(state) + self.inherited_actions.len())
                as u64,
            ..PlannerCounts::default()
        };
        for machine in self.fleet.machines.iter().flatten() {
            counts.machine_count += 1;
            counts.slot_count += u64::from(machine.offer.slot_count);
            counts.running_run_count += machine.occupants.len() as u64;
        }
        for job in self
            .jobs
            .list_jobs()
            .filter(|job| !(self.budget.is_hard && job.budget.is_over_budget))
        {
            counts.open_action_count += 1;
            counts.unrunnable_action_count +=
                u64::from(matches!(job.stage, Stage::MissingInput | Stage::Starved));
            counts.lacks_quorum = counts.lacks_quorum
                || job.is_short_of_operators
                    && job.stage != Stage::Decided
                    && job.id.level == Level::Base
                    && self.classify_job(job) == WaitKind::TooFewOperators;
            counts.queued_run_count += job.count_runs(Run::is_queued) as u64;
        }
        // An open graph without a job has an action that waits for an input or for the log.
        let is_waiting = |vertex: &Vertex| {
            self.graph
                .list_vertices(&vertex.dependencies)
                .next()
                .is_none()
                && !self.budget.is_exhausted(&self.graph, vertex)
        };
        if counts.open_action_count == 0 {
            counts.open_action_count = self.graph.vertices.iter().flatten().any(is_waiting).into();
        }
        counts
    }

    /// Returns `None` for a derivation that is not open.
    pub fn get_wait_reason(&self, id: &DerivationId) -> Option<WaitReason> {
        let (kind, job) = self.classify_vertex(self.graph.get_vertex(id)?);
        let waiter = job.map_or(Waiter::Derivation(*id), |job| Waiter::Job(job.id));
        if kind == WaitKind::MissingInput
            && let Some(cause) = self.restoration.find_lost_input(&self.storage, waiter)
        {
            let kind = WaitKind::LostInput;
            let text = format!("blocked because {cause}. {LOSS_ADVICE}");
            return Some(WaitReason { kind, text });
        }
        let text = match (kind, job) {
            (WaitKind::MissingInput, _) => "waiting until a mirror stores its inputs".into(),
            (WaitKind::Draw, _) => "waiting for the log to draw its operators".into(),
            (WaitKind::Capacity, _) => "waiting for free slots".into(),
            (WaitKind::OverBudget, _) => BUDGET_ADVICE.into(),
            (_, None) => "waiting for its dependencies".into(),
            (_, Some(job)) => describe_job(kind, job),
        };
        Some(WaitReason { kind, text })
    }

    /// Returns the blobs that have a [`Self::get_lost_reason`].
    pub fn list_lost_blobs(&self) -> impl Iterator<Item = &BlobId> {
        self.restoration.list_lost_blobs()
    }

    /// Returns why `blob`, which no mirror has, cannot be restored now.
    pub fn get_lost_reason(&self, blob: &BlobId) -> Option<String> {
        Some(format!(
            "{}. {LOSS_ADVICE}",
            self.restoration.get_cause(blob)?
        ))
    }

    /// Returns the job's package, and why no machine can build it, if none can.
    pub(super) fn describe_producer(&self, id: &JobId) -> Option<(String, Option<String>)> {
        let job = self.jobs.get_job(id)?;
        let kind = Some(self.classify_job(job)).filter(|kind| kind.is_unbuildable());
        Some((
            job.recipe.name.to_string(),
            kind.map(|kind| describe_job(kind, job)),
        ))
    }

    fn classify_vertex(&self, vertex: &Vertex) -> (WaitKind, Option<&Job>) {
        match (self.jobs.find_job(vertex), vertex.action) {
            (Some(job), _) if job.stage != Stage::Starved => (self.classify_job(job), Some(job)),
            _ if self.budget.is_exhausted(&self.graph, vertex) => (WaitKind::OverBudget, None),
            (Some(job), _) => (self.classify_job(job), Some(job)),
            _ if self.budget.is_deferred(vertex) => (WaitKind::Capacity, None),
            (None, None) => (WaitKind::Dependencies, None),
            (None, action) if action == vertex.requested_action => (WaitKind::Draw, None),
            (None, Some(_)) => (WaitKind::MissingInput, None),
        }
    }

    pub(super) fn classify_job(&self, job: &Job) -> WaitKind {
        let fleet = &self.fleet.platforms[job.platform];
        let has_quorum = !job.is_short_of_operators;
        let run_count = job.count_runs(Run::is_active);
        let lacks_only_overdue_runs = job.has_run(|run| run.is_started() && run.is_overdue)
            && run_count + job.hedging.answer_count >= fleet.threshold as usize;
        let is_incapable = |id| {
            self.fleet.get_pool(job.platform, id).is_some()
                && self.get_selector().is_incapable(job, id)
        };
        // After a quota error, its operator may have another machine.
        let blocks_by_limit = |run: &Run| {
            run.exceeded_limit.is_some() || (job.is_over_limit(run) && is_incapable(run.operator))
        };
        let recovery_ms = job.failures.max_host_error_ms + RECOVERY_MARGIN_MS;
        let is_recovering = job.has_run(|run| {
            run.is_started() && run.times.leased_at + recovery_ms < self.next_review_at
        });
        // Without a slot no job is admitted, so its last selection may be outdated.
        let lacks_machines = fleet.slot_count == 0.0
            && fleet.paused_operator_count < fleet.threshold.max(1)
            && !job.has_run(Run::is_running);
        match job.stage {
            Stage::Drawing => WaitKind::Draw,
            _ if job.payload.oversized_bytes.is_some() => WaitKind::OverLimit,
            Stage::MissingInput => WaitKind::MissingInput,
            _ if lacks_machines => WaitKind::TooFewOperators,
            _ if job.failures.is_failing && !is_recovering => WaitKind::HostErrors,
            Stage::Waiting if has_quorum => WaitKind::Capacity,
            _ if has_quorum && job.is_stalled() => WaitKind::Overdue,
            _ if has_quorum && run_count > 0 => WaitKind::Building,
            _ if has_quorum && job.failures.last_error.is_none() => WaitKind::Capacity,
            _ if has_quorum => WaitKind::Retrying,
            _ if lacks_only_overdue_runs => WaitKind::Overdue,
            _ if job.is_blocked_by_pause && run_count > 0 => WaitKind::Building,
            _ if job.is_blocked_by_pause => WaitKind::Capacity,
            // A serial level that lacks capable machines is abandoned, which gives a verdict.
            _ if job.id.level == Level::Serial && run_count > 0 => WaitKind::Building,
            _ if job.escalation.abandon_at.is_some() => WaitKind::TooFewOperators,
            _ if job.has_run(blocks_by_limit) => WaitKind::OverLimit,
            _ if job.has_run(|run| matches!(run.get_state(), RunState::Backoff(_))) => {
                WaitKind::Retrying
            }
            _ if self.fleet.list_operators().any(is_incapable) => WaitKind::NoCapableMachine,
            _ => WaitKind::TooFewOperators,
        }
    }

    /// Predicts the time until each of `ids`, which include their open dependencies, has a verdict.
    /// Returns `None` if the fleet cannot build one of them, or if none is being built on schedule.
    pub fn estimate_remaining_ms(&self, now: Millis, ids: &[DerivationId]) -> Option<Millis> {
        let mut indexes = Vec::from_iter(ids.iter().filter_map(|id| self.graph.get_index(id)));
        indexes.sort_unstable();
        let mut output_times = HashMap::with_capacity(indexes.len());
        let mut path_ms = 0.0f32;
        let mut load_ms = 0.0;
        let mut is_advancing = indexes.is_empty();
        for (index, vertex) in indexes.iter().zip(self.graph.list_vertices(&indexes)) {
            match self.classify_vertex(vertex) {
                (WaitKind::Building, Some(job)) if job.has_known_duration(&self.estimates) => {
                    is_advancing |= job.has_run(|run| {
                        let is_listed = !matches!(run.get_state(), RunState::Unlisted(_));
                        run.is_started()
                            && is_listed
                            && !run.is_overdue
                            && run.times.build_started_at.is_some()
                    });
                    path_ms = path_ms.max(job.expected_finish_at?.abs_diff(now) as f32);
                }
                (WaitKind::TooFewOperators, _) => return None,
                (kind, _) if kind.is_unbuildable() => return None,
                _ => {}
            }
            let own = Remainder::estimate(now, vertex, &self.jobs, &self.fleet, &self.estimates);
            let input_times = vertex
                .dependencies
                .iter()
                .filter_map(|each| output_times.get(each));
            let finish_ms = input_times.copied().fold(0.0, f32::max) + own.path_ms;
            output_times.insert(*index, if vertex.has_output { 0.0 } else { finish_ms });
            path_ms = path_ms.max(finish_ms);
            load_ms += own.load_ms;
        }
        is_advancing.then_some(path_ms.max(load_ms) as Millis)
    }
}
