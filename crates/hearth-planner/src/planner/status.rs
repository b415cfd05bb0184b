//! What the planner tells people about its state.

use std::collections::HashMap;
use std::fmt;

use hearth_core::{DerivationId, Level, Platform, Resources};
use hearth_state::{State, Store};

use super::Planner;
use super::graph::Vertex;
use super::job::{Job, Run, Stage};
use crate::Millis;

/// The most characters of a builder's error that are shown.
const MAX_ERROR_LENGTH: usize = 300;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PlannerCounts {
    pub operator_count: u64,
    pub machine_count: u64,
    pub slot_count: u64,
    /// Actions that need a draw or a run, at any priority.
    pub open_action_count: u64,
    pub queued_run_count: u64,
    pub running_run_count: u64,
}

/// Why an open derivation has no verdict yet. Texts come from builders: escape them before display.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum WaitReason {
    Dependencies,
    MissingInput,
    Draw,
    Capacity,
    Building {
        level: Level,
        started_count: usize,
        queued_count: usize,
        is_overdue: bool,
    },
    /// No online machine has the resources or the sandbox profile, or too few operators have one.
    NoCapableMachine {
        resources: Resources,
        profiles: Vec<&'static str>,
    },
    OverLimit {
        operator_count: usize,
        error: String,
    },
    Retrying {
        error: String,
    },
    TooFewOperators {
        platform: Platform,
        started_count: usize,
    },
}

impl WaitReason {
    /// Whether no machine of the current fleet can finish the action.
    pub fn is_unbuildable(&self) -> bool {
        matches!(self, Self::NoCapableMachine { .. } | Self::OverLimit { .. })
    }
}

impl fmt::Display for WaitReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Dependencies => write!(formatter, "waiting for its dependencies"),
            Self::MissingInput => write!(formatter, "waiting until a mirror stores its inputs"),
            Self::Draw => write!(formatter, "waiting for the log to draw its operators"),
            Self::Capacity => write!(formatter, "waiting for free slots"),
            Self::Building {
                level,
                started_count,
                queued_count,
                is_overdue,
            } => {
                let prefix = if *level == Level::Serial {
                    "escalated to the serial profile; "
                } else {
                    ""
                };
                let suffix = if *is_overdue {
                    "; the build takes longer than expected"
                } else {
                    ""
                };
                write!(
                    formatter,
                    "{prefix}{started_count} runs in progress, {queued_count} queued{suffix}"
                )
            }
            Self::NoCapableMachine {
                resources,
                profiles,
            } => {
                let needs = [
                    (resources.memory_bytes.div_ceil(1 << 20), "MiB of memory"),
                    (resources.disk_bytes.div_ceil(1 << 20), "MiB of disk"),
                    (resources.cpu_count.into(), "CPUs"),
                ];
                let needs = needs
                    .iter()
                    .filter(|need| need.0 > 0)
                    .map(|(count, unit)| format!("{count} {unit}"));
                let needs: Vec<_> = needs
                    .chain(profiles.iter().map(|name| format!("the {name} profile")))
                    .collect();
                write!(
                    formatter,
                    "too few operators have a machine with {}",
                    needs.join(" and ")
                )
            }
            Self::OverLimit {
                operator_count,
                error,
            } => write!(
                formatter,
                "the build exceeds the limits of {operator_count} operators, and waits for larger machines: {error}"
            ),
            Self::Retrying { error } => write!(formatter, "retrying after an error: {error}"),
            Self::TooFewOperators {
                platform,
                started_count,
            } => write!(
                formatter,
                "too few operators with a builder for {platform} are available; {started_count} runs in progress"
            ),
        }
    }
}

impl Planner {
    /// Takes time linear in the number of machines and jobs.
    pub fn count_work(&self, state: &State<impl Store>) -> PlannerCounts {
        let mut counts = PlannerCounts {
            operator_count: self.fleet.list_operators().count() as u64,
            open_action_count: self.subscriptions.count_busy(state) as u64,
            ..PlannerCounts::default()
        };
        for machine in self.fleet.machines.iter().flatten() {
            counts.machine_count += 1;
            counts.slot_count += u64::from(machine.offer.slot_count);
            counts.running_run_count += machine.occupants.len() as u64;
        }
        for job in self.jobs.list_jobs() {
            counts.open_action_count += 1;
            counts.queued_run_count += job.count_runs(Run::is_queued) as u64;
        }
        // An open graph without a job has an action that waits for an input or for the log.
        counts.open_action_count = counts
            .open_action_count
            .max((self.graph.count_vertices() > 0).into());
        counts
    }

    /// Returns `None` for a derivation that is not open.
    pub fn get_wait_reason(&self, id: &DerivationId) -> Option<WaitReason> {
        self.graph
            .get_vertex(id)
            .map(|vertex| self.explain_vertex(vertex))
    }

    fn explain_vertex(&self, vertex: &Vertex) -> WaitReason {
        match (self.find_job(vertex), vertex.action) {
            (Some(job), _) => self.explain_job(job),
            (None, None) => WaitReason::Dependencies,
            (None, action) if action == vertex.requested_action => WaitReason::Draw,
            (None, Some(_)) => WaitReason::MissingInput,
        }
    }

    fn explain_job(&self, job: &Job) -> WaitReason {
        let fleet = &self.fleet.platforms[job.platform];
        let (started_count, queued_count) = (
            job.count_runs(Run::is_started),
            job.count_runs(Run::is_queued),
        );
        let building = WaitReason::Building {
            level: job.id.level,
            started_count,
            queued_count,
            is_overdue: job.is_stalled() || job.is_short_of_operators,
        };
        let too_few = || WaitReason::TooFewOperators {
            platform: job.recipe.platform.clone(),
            started_count,
        };
        let get_error = || {
            job.last_error
                .iter()
                .flat_map(|text| text.chars().take(MAX_ERROR_LENGTH))
                .collect()
        };
        let operator_count = job.count_runs(|run| run.exceeded_limit.is_some());
        let has_run = |predicate: fn(&Run) -> bool| job.runs.iter().any(predicate);
        match (job.stage, &job.requirements) {
            (Stage::Drawing, _) => WaitReason::Draw,
            (Stage::MissingInput, _) => WaitReason::MissingInput,
            _ if fleet.slot_count == 0.0 => too_few(),
            (Stage::Waiting, _) if !job.is_short_of_operators => WaitReason::Capacity,
            _ if !job.is_short_of_operators && started_count + queued_count > 0 => building,
            // The quorum may lack only runs that are overdue.
            _ if has_run(|run| run.is_started() && run.is_overdue)
                && started_count + queued_count + job.hedging.answer_count
                    >= fleet.threshold as usize =>
            {
                building
            }
            _ if operator_count > 0 && job.is_short_of_operators => WaitReason::OverLimit {
                operator_count,
                error: get_error(),
            },
            _ if job.last_error.is_some() => WaitReason::Retrying { error: get_error() },
            (_, Some(requirements))
                if self.fleet.list_operators().any(|operator| {
                    self.fleet.get_pool(job.platform, operator).is_some()
                        && self.is_incapable(job, operator)
                }) =>
            {
                WaitReason::NoCapableMachine {
                    resources: requirements.resources,
                    profiles: requirements
                        .profiles
                        .iter()
                        .map(|profile| profile.get_name())
                        .collect(),
                }
            }
            _ => too_few(),
        }
    }

    /// Predicts the time until each of `ids`, which include their open dependencies, has a verdict.
    /// Returns `None` if the fleet cannot build one of them, or if none is running within a known duration.
    pub fn estimate_remaining_ms(
        &self,
        now: Millis,
        ids: impl IntoIterator<Item = DerivationId>,
    ) -> Option<Millis> {
        let mut indexes: Vec<_> = ids
            .into_iter()
            .filter_map(|id| self.graph.get_index(&id))
            .collect();
        indexes.sort_unstable();
        let mut finish_times = HashMap::with_capacity(indexes.len());
        let (mut path_ms, mut load_ms, mut is_advancing) = (0.0f32, 0.0, indexes.is_empty());
        for (index, vertex) in indexes.iter().zip(self.graph.list_vertices(&indexes)) {
            match self.explain_vertex(vertex) {
                // In a large release some action always waits for an upload or outlasts its history.
                WaitReason::MissingInput
                | WaitReason::Building {
                    is_overdue: true, ..
                }
                | WaitReason::Dependencies
                | WaitReason::Draw
                | WaitReason::Capacity
                | WaitReason::Retrying { .. } => {}
                WaitReason::OverLimit { .. }
                | WaitReason::NoCapableMachine { .. }
                | WaitReason::TooFewOperators { .. } => return None,
                WaitReason::Building { .. } => {
                    is_advancing |= self.find_job(vertex).is_some_and(|job| {
                        job.has_known_duration(&self.estimates)
                            && job.runs.iter().any(Run::is_started)
                    })
                }
            }
            let own = self.estimate_remainder(now, vertex);
            let start_times = vertex
                .dependencies
                .iter()
                .filter_map(|each| finish_times.get(each));
            let planned_ms = self
                .find_job(vertex)
                .and_then(|job| job.expected_finish_at)
                .map_or(0, |time| time.abs_diff(now));
            let finish_ms =
                (start_times.copied().fold(0.0, f32::max) + own.path_ms).max(planned_ms as f32);
            finish_times.insert(*index, if vertex.has_output { 0.0 } else { finish_ms });
            (path_ms, load_ms) = (path_ms.max(finish_ms), load_ms + own.load_ms);
        }
        is_advancing.then_some(path_ms.max(load_ms) as Millis)
    }
}
