//! Builders that break their runs or misstate them in their polls.

use hearth_api::scheduler::{ActiveRun, FinishedRun, LeaseId, Poll, RunPhase, RunResult};
use hearth_core::{ActionId, Level, Resources};

/// The most runs that a poll invents.
const MAX_FALSE_RUN_COUNT: usize = 64;

/// What a machine does with each new run instead of building it.
#[derive(Debug, Clone)]
pub(super) enum RunFault {
    /// The run ends at once with this result, and without a record.
    End(RunResult),
    Hang,
}

#[derive(Debug, Clone)]
pub(super) enum FalseReport {
    /// Lists a run of each open action with this result, under a new lease in each poll.
    FinishedRuns(RunResult),
    /// Lists a run of each open action in `phase`, and ignores its cancellation.
    ActiveRuns {
        phase: RunPhase,
        has_new_leases: bool,
    },
    /// Lists no run in every other poll.
    OmittedRuns,
    BuildTime {
        build_ms: u64,
    },
    /// Also offers the largest capacity.
    Offer {
        slot_count: u32,
    },
}

impl FalseReport {
    pub(super) fn edit_poll<'a>(
        &self,
        poll: &mut Poll,
        open_actions: impl Iterator<Item = &'a ActionId>,
    ) {
        let jobs = open_actions
            .flat_map(|&action| [Level::Base, Level::Serial].map(|level| (action, level)))
            .take(MAX_FALSE_RUN_COUNT);
        let create_lease = |action: ActionId, level: Level, sequence: u64| {
            let prefix = u64::from_le_bytes(std::array::from_fn(|index| action.0[index]));
            LeaseId(prefix ^ (2 * sequence + level as u64))
        };
        match *self {
            Self::FinishedRuns(ref result) => {
                poll.finished_runs
                    .extend(jobs.map(|(action, level)| FinishedRun {
                        lease: create_lease(action, level, poll.sequence),
                        action,
                        level,
                        build_ms: 0,
                        result: result.clone(),
                    }));
            }
            Self::ActiveRuns {
                phase,
                has_new_leases,
            } => {
                poll.active_runs
                    .extend(jobs.map(|(action, level)| ActiveRun {
                        lease: create_lease(
                            action,
                            level,
                            poll.sequence * u64::from(has_new_leases),
                        ),
                        action,
                        level,
                        phase,
                        build_ms: 0,
                    }));
            }
            Self::OmittedRuns if poll.sequence.is_multiple_of(2) => {
                poll.active_runs.clear();
                poll.finished_runs.clear();
            }
            Self::OmittedRuns => {}
            Self::BuildTime { build_ms } => {
                poll.active_runs
                    .iter_mut()
                    .for_each(|run| run.build_ms = build_ms);
                poll.finished_runs
                    .iter_mut()
                    .for_each(|run| run.build_ms = build_ms);
            }
            Self::Offer { slot_count } => {
                poll.slot_count = slot_count;
                poll.capacity = Resources {
                    memory_bytes: u64::MAX,
                    disk_bytes: u64::MAX,
                    cpu_count: u32::MAX,
                };
            }
        }
    }
}
