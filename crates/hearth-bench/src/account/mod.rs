//! The time account of a rebuild, for `run` and `simulate`: what the slots did, how long each step
//! of an action took, and why the last actions were last.

mod slots;
mod steps;

use std::collections::BTreeMap;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use hearth_core::{ActionId, Level, OperatorId};
use hearth_planner::Millis;
use hearth_state::{ActionStatus, Event, MemoryStore, State};
use serde::Serialize;

pub use self::slots::{Purpose, SlotAccount};
pub use self::steps::{Step, StepAccount};
use crate::report::select_quantile;
use crate::workload::Workload;

/// One run's use of a slot.
#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunSample<Time = Millis> {
    pub action: ActionId,
    pub level: Level,
    /// The machine's index in the fleet.
    pub machine: u32,
    /// The start of its fetch, of its disk work, of its local inputs and of its build, and its end.
    pub times: [Time; 5],
    pub is_finished: bool,
}

impl<Time> RunSample<Time> {
    pub(crate) fn convert_times<U>(self, convert: impl FnMut(Time) -> U) -> RunSample<U> {
        RunSample {
            action: self.action,
            level: self.level,
            machine: self.machine,
            times: self.times.map(convert),
            is_finished: self.is_finished,
        }
    }
}

/// What the machines did.
#[derive(Debug, Default)]
pub(crate) struct FleetTrace {
    pub runs: Vec<RunSample>,
    /// Each machine's offline intervals. An open one ends at `Millis::MAX`.
    offline_intervals: BTreeMap<u32, Vec<(Millis, Millis)>>,
}

impl FleetTrace {
    pub(crate) fn set_online(&mut self, now: Millis, machine: u32, is_online: bool) {
        let intervals = self.offline_intervals.entry(machine).or_default();
        match intervals.last_mut().filter(|last| last.1 == Millis::MAX) {
            Some(interval) if is_online => interval.1 = now,
            None if !is_online => intervals.push((now, Millis::MAX)),
            _ => {}
        }
    }
}

/// When the log reached each state of one action. A time is 0 if it was not observed.
#[derive(Debug, Default)]
struct ActionTimes {
    scheduled_at: Millis,
    drawn_at: Millis,
    escalated_at: Millis,
    bound_at: Millis,
    records: Vec<(OperatorId, Level, Millis)>,
}

/// What the log did.
#[derive(Debug, Default)]
pub(crate) struct LogTrace(HashMap<ActionId, ActionTimes>);

impl LogTrace {
    pub(crate) fn observe_event(&mut self, now: Millis, event: &Event) {
        match *event {
            Event::Scheduled(id) => self.get_times(id).scheduled_at = now,
            Event::Drawn(id) => self.get_times(id).drawn_at = now,
            Event::StatusChanged(id, ActionStatus::Building(Level::Serial)) => {
                self.get_times(id).escalated_at = now;
            }
            Event::Bound(id) => self.get_times(id).bound_at = now,
            Event::Record(ref logged) => {
                let record = (logged.operator, logged.record.level, now);
                self.get_times(logged.record.action).records.push(record);
            }
            _ => {}
        }
    }

    fn get_times(&mut self, id: ActionId) -> &mut ActionTimes {
        self.0.entry(id).or_default()
    }
}

/// The outcome of a rebuild. The lists are indexed like the workload's packages.
pub(crate) struct Rebuild<'a> {
    pub workload: &'a Workload,
    pub state: &'a State<MemoryStore>,
    pub log_trace: &'a LogTrace,
    pub start: Millis,
    pub invalidated_packages: Vec<usize>,
    pub final_actions: Vec<Option<ActionId>>,
    /// The time from `start` until each package was installable, with local builds where needed.
    pub installable_ms: &'a [Option<f64>],
}

#[derive(Debug, Clone, Copy, Serialize)]
pub struct Quantiles {
    pub p50: f64,
    pub p90: f64,
    pub p99: f64,
    pub p100: f64,
}

impl Quantiles {
    /// Returns zeros if `values` is empty.
    fn new(values: impl Iterator<Item = f64>) -> Self {
        let mut values = Vec::from_iter(values);
        let [p50, p90, p99, p100] =
            [0.5, 0.9, 0.99, 1.0].map(|rank| select_quantile(&mut values, rank).unwrap_or(0.0));
        Self {
            p50,
            p90,
            p99,
            p100,
        }
    }
}

#[derive(Debug, Serialize)]
pub struct Account {
    /// When that share of the invalidated actions was installable.
    pub installable_ms: Quantiles,
    #[serde(flatten)]
    pub slots: SlotAccount,
    #[serde(flatten)]
    pub steps: StepAccount,
}

impl Account {
    /// Returns `None` unless 99% of the invalidated actions became installable.
    pub(crate) fn new(rebuild: &Rebuild, mut fleet_trace: FleetTrace) -> Result<Option<Self>> {
        let packages = rebuild.invalidated_packages.iter();
        let installable_ms = Quantiles::new(
            packages.map(|&package| rebuild.installable_ms[package].unwrap_or(f64::INFINITY)),
        );
        if rebuild.invalidated_packages.is_empty() || !installable_ms.p99.is_finite() {
            return Ok(None);
        }
        fleet_trace
            .runs
            .sort_unstable_by_key(|run| (run.action, run.times));
        Ok(Some(Self {
            installable_ms,
            slots: SlotAccount::new(rebuild, &fleet_trace, installable_ms)?,
            steps: StepAccount::new(rebuild, &fleet_trace.runs, installable_ms),
        }))
    }
}
