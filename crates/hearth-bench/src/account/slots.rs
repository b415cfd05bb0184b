//! Accounts for every run, and for the time of every slot.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use hearth_core::{ActionId, Content, Level, OperatorId};
use hearth_planner::Millis;
use hearth_state::{Action, MemoryStore, State};
use hearth_verify::Passage;
use serde::Serialize;

use super::{FleetTrace, Quantiles, Rebuild, RunSample};
use crate::workload::{Fleet, Machine};

/// Operators are sorted by capacity, and split into this many groups of about equal capacity.
const SIZE_GROUP_COUNT: usize = 5;
const PERIOD_COUNT: u64 = 10;
/// A gap between two runs of a slot counts as [`Purpose::IdleBetweenRuns`] up to this length.
const MAX_TURNOVER_MS: Millis = 500;

/// What a run or a part of a slot's time was used for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// As many votes as the draw needs if no operator is skipped.
    NeededVote,
    /// A further vote that the binding needs because an operator was skipped or dissented.
    CompensatingVote,
    /// A vote for the bound outputs that the binding does not need.
    SurplusVote,
    /// A vote for other outputs than those that were accepted at the base level.
    DissentingVote,
    DisputeAtBase,
    DisputeAtSerial,
    /// A run that was cancelled, or lost with its machine.
    UnfinishedRun,
    /// A run of a small release, or on a refuted speculative input.
    OtherAction,
    /// Downloading, verifying and unpacking inputs, which overlap.
    Fetch,
    /// Evicting inputs from the cache.
    Disk,
    /// Building local inputs, or waiting for another run that does.
    LocalInputs,
    Offline,
    /// A short gap between two runs, in which the slot waits for the answer to a poll.
    IdleBetweenRuns,
    /// The action that the slot runs next has no draw yet, so it waits for inputs.
    IdleBeforeDraw,
    /// That action has its draw, so the slot waits for the planner, which waits for other operators.
    IdleAfterDraw,
    /// The slot gets no further run before its machine goes offline or the rebuild ends.
    IdleWithoutRun,
}

impl Purpose {
    fn is_idle(self) -> bool {
        self >= Self::IdleBetweenRuns
    }
}

/// Slot time is weighted by the machines' speeds.
#[derive(Debug, Serialize)]
pub struct SlotAccount {
    /// When that share of the machines had ended their last run of the final revision.
    pub last_run_end_ms: Quantiles,
    /// Runs for each action of the final revision that had one.
    pub runs_per_action: BTreeMap<Purpose, f64>,
    /// The shares of the online slot time until 90% of the actions were installable.
    pub shares_until_p90: BTreeMap<Purpose, f64>,
    /// The time from the end of a build until the log has its record, on the same scale. It holds no slot.
    pub submit_share_until_p90: f64,
    /// The part of each size group's online slot time that was idle, the smallest operators first.
    pub idle_shares_until_p90: [f64; SIZE_GROUP_COUNT],
    /// Slot time over the fleet's capacity. The values add up to `all_p99_ms`.
    pub fleet_ms: BTreeMap<Purpose, f64>,
    /// The idle part of the online slot time in each tenth of `all_p99_ms`.
    pub idle_shares_by_period: Vec<f64>,
}

/// The slot time within one interval.
struct Window {
    start: Millis,
    end: Millis,
    /// Indexed by size group.
    work_ms: [BTreeMap<Purpose, f64>; SIZE_GROUP_COUNT],
}

impl Window {
    fn new(start: Millis, end: Millis) -> Self {
        Self {
            start,
            end,
            work_ms: Default::default(),
        }
    }

    fn measure_overlap_ms(&self, from: Millis, to: Millis) -> f64 {
        self.end.min(to).saturating_sub(self.start.max(from)) as f64
    }

    fn sum_groups(&self) -> BTreeMap<Purpose, f64> {
        let mut totals = BTreeMap::new();
        for (&purpose, work_ms) in self.work_ms.iter().flatten() {
            *totals.entry(purpose).or_default() += work_ms;
        }
        totals
    }
}

fn sum_work(work_ms: &BTreeMap<Purpose, f64>, is_included: fn(Purpose) -> bool) -> f64 {
    let included = work_ms.iter().filter(|(purpose, _)| is_included(**purpose));
    included.fold(0.0, |total, (_, work_ms)| total + work_ms)
}

fn sum_online_work(work_ms: &BTreeMap<Purpose, f64>) -> f64 {
    sum_work(work_ms, |purpose| purpose != Purpose::Offline).max(f64::MIN_POSITIVE)
}

fn compute_idle_share(work_ms: &BTreeMap<Purpose, f64>) -> f64 {
    sum_work(work_ms, Purpose::is_idle) / sum_online_work(work_ms)
}

fn divide_values(mut values: BTreeMap<Purpose, f64>, divisor: f64) -> BTreeMap<Purpose, f64> {
    values.values_mut().for_each(|value| *value /= divisor);
    values
}

/// Returns the purpose of each vote for the outputs of `action`, if they were accepted at the base level.
fn classify_vouchers(
    state: &State<MemoryStore>,
    id: &ActionId,
    action: &Action,
) -> Option<BTreeMap<OperatorId, Purpose>> {
    if action.get_bound_level()? != Level::Base
        || action.bound_outputs.values().any(Content::is_local)
    {
        return None;
    }
    let draw = state.get_draw(id, action)?;
    let vouchers = action.list_vouchers(Level::Base, &action.bound_outputs);
    let mut purposes = BTreeMap::from_iter(
        vouchers
            .iter()
            .map(|vote| (vote.operator, Purpose::SurplusVote)),
    );
    let list_order = || draw.rule.draw(&draw.seed, id);
    let witnesses: Vec<_> = match draw
        .create_judge()
        .check_vouchers(purposes.keys().copied())?
    {
        Passage::Draw { prefix_length } => list_order()
            .take(prefix_length)
            .filter(|operator| purposes.contains_key(operator))
            .collect(),
        Passage::Count | Passage::LaterCount => purposes
            .keys()
            .copied()
            .take(draw.rule.count_threshold())
            .collect(),
    };
    let needed_count = draw.rule.count_passing_vouchers(list_order());
    for (index, operator) in witnesses.into_iter().enumerate() {
        let purpose = if index < needed_count {
            Purpose::NeededVote
        } else {
            Purpose::CompensatingVote
        };
        purposes.insert(operator, purpose);
    }
    Some(purposes)
}

/// Returns the size group of each operator, and the fleet's capacity.
fn assign_size_groups(fleet: &Fleet) -> (Vec<usize>, f64) {
    let mut capacities = vec![0.0; fleet.operators.len()];
    for (operator, machine) in fleet.list_machines() {
        capacities[operator] += f64::from(machine.slots) * machine.speed;
    }
    let total_capacity: f64 = capacities.iter().sum();
    let mut operators = Vec::from_iter(0..capacities.len());
    operators.sort_by(|left, right| capacities[*left].total_cmp(&capacities[*right]));
    let mut groups = vec![0; capacities.len()];
    let mut group_capacities = [0.0; SIZE_GROUP_COUNT];
    for operator in operators {
        let smaller_share = group_capacities.iter().sum::<f64>() / total_capacity;
        let group = ((smaller_share * SIZE_GROUP_COUNT as f64) as usize).min(SIZE_GROUP_COUNT - 1);
        groups[operator] = group;
        group_capacities[group] += capacities[operator];
    }
    (groups, total_capacity)
}

/// An interval in which a run holds a slot, or in which the slot is offline.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Occupancy {
    start: Millis,
    end: Millis,
    /// When the run's action was drawn. It is `None` if the slot is offline.
    drawn_at: Option<Millis>,
}

/// Calls `add_interval` for each interval in which one of a machine's `slot_count` slots is idle.
fn classify_idle_time(
    slot_count: u32,
    mut occupancies: Vec<Occupancy>,
    mut add_interval: impl FnMut(Purpose, Millis, Millis),
) {
    occupancies.sort_unstable();
    let mut free_times = vec![0; slot_count as usize];
    for occupancy in occupancies {
        // It takes the slot that became free last. A run that exceeds the slots extends the first to end.
        let start = occupancy.start;
        let rank_slot = |time: &&mut Millis| (**time > start, time.abs_diff(start));
        let Some(free_at) = free_times.iter_mut().min_by_key(rank_slot) else {
            return;
        };
        match occupancy.drawn_at {
            None => add_interval(Purpose::IdleWithoutRun, *free_at, start),
            Some(_) if start.saturating_sub(*free_at) <= MAX_TURNOVER_MS => {
                add_interval(Purpose::IdleBetweenRuns, *free_at, start);
            }
            Some(drawn_at) => {
                let drawn_at = drawn_at.clamp(*free_at, start);
                add_interval(Purpose::IdleBeforeDraw, *free_at, drawn_at);
                add_interval(Purpose::IdleAfterDraw, drawn_at, start);
            }
        }
        *free_at = occupancy.end.max(*free_at);
    }
    for free_at in free_times {
        add_interval(Purpose::IdleWithoutRun, free_at, Millis::MAX);
    }
}

/// Returns the purpose of each run of `runs`, which is sorted by action, and the number of final actions.
fn classify_runs(
    rebuild: &Rebuild,
    machines: &[(usize, &Machine)],
    runs: &[RunSample],
) -> Result<(Vec<Purpose>, usize)> {
    let final_actions = HashSet::<_>::from_iter(rebuild.final_actions.iter().flatten());
    let mut purposes = Vec::new();
    let mut action_count = 0;
    for runs in runs.chunk_by(|left, right| left.action == right.action) {
        let id = runs[0].action;
        if !final_actions.contains(&id) {
            purposes.extend(runs.iter().map(|_| Purpose::OtherAction));
            continue;
        }
        action_count += 1;
        let action = rebuild.state.get_action(&id)?;
        let action = action.context("a run has no action")?;
        let vouchers = classify_vouchers(rebuild.state, &id, &action);
        purposes.extend(runs.iter().map(|run| {
            match (&vouchers, run.level) {
                _ if !run.is_finished => Purpose::UnfinishedRun,
                (_, Level::Serial) => Purpose::DisputeAtSerial,
                (None, _) => Purpose::DisputeAtBase,
                (Some(vouchers), _) => *vouchers
                    .get(&OperatorId(machines[run.machine as usize].0 as u32))
                    .unwrap_or(&Purpose::DissentingVote),
            }
        }));
    }
    Ok((purposes, action_count))
}

impl SlotAccount {
    /// The runs of `trace` are sorted by action.
    pub(super) fn new(
        rebuild: &Rebuild,
        trace: &FleetTrace,
        installable_ms: Quantiles,
    ) -> Result<Self> {
        let fleet = &rebuild.workload.fleet;
        let machines = Vec::from_iter(fleet.list_machines());
        let (groups, total_capacity) = assign_size_groups(fleet);
        let start = rebuild.start;
        let p99_ms = installable_ms.p99 as Millis;
        let get_boundary = |index| start + p99_ms * index / PERIOD_COUNT;
        let p90_end = start + installable_ms.p90 as Millis;
        let mut windows = vec![
            Window::new(start, p90_end),
            Window::new(start, start + p99_ms),
        ];
        windows.extend(
            (0..PERIOD_COUNT)
                .map(|index| Window::new(get_boundary(index), get_boundary(index + 1))),
        );
        let mut add_interval = |index: usize, purpose, from, to| {
            let (operator, machine) = machines[index];
            for window in &mut windows {
                let work_ms = window.measure_overlap_ms(from, to) * machine.speed;
                if work_ms > 0.0 {
                    *window.work_ms[groups[operator]].entry(purpose).or_default() += work_ms;
                }
            }
        };

        let mut occupancies = vec![Vec::new(); machines.len()];
        let mut last_run_ends = BTreeMap::new();
        let mut run_counts = BTreeMap::new();
        let mut submit_work_ms = 0.0;
        let p90_window = Window::new(start, p90_end);
        let (purposes, action_count) = classify_runs(rebuild, &machines, &trace.runs)?;
        for (run, purpose) in trace.runs.iter().zip(purposes) {
            let index = run.machine as usize;
            let [run_start, .., run_end] = run.times;
            *run_counts.entry(purpose).or_default() += 1.0;
            let phases = [Purpose::Fetch, Purpose::Disk, Purpose::LocalInputs, purpose];
            for (phase, times) in phases.into_iter().zip(run.times.windows(2)) {
                add_interval(index, phase, times[0], times[1]);
            }
            if purpose != Purpose::OtherAction {
                let last_end = last_run_ends.entry(index).or_default();
                *last_end = run_end.saturating_sub(start).max(*last_end);
            }
            let times = rebuild.log_trace.0.get(&run.action);
            occupancies[index].push(Occupancy {
                start: run_start,
                end: run_end,
                drawn_at: Some(times.map_or(0, |times| times.drawn_at)),
            });
            let (operator, machine) = machines[index];
            let mut records = times.iter().flat_map(|times| &times.records);
            let source = (OperatorId(operator as u32), run.level);
            if run.is_finished
                && let Some(record) = records.find(|record| (record.0, record.1) == source)
            {
                submit_work_ms += p90_window.measure_overlap_ms(run_end, record.2) * machine.speed;
            }
        }
        for (index, mut occupancies) in occupancies.into_iter().enumerate() {
            let slot_count = machines[index].1.slots;
            let intervals = trace.offline_intervals.get(&(index as u32));
            for &(start, end) in intervals.into_iter().flatten() {
                for _ in 0..slot_count {
                    add_interval(index, Purpose::Offline, start, end);
                    occupancies.push(Occupancy {
                        start,
                        end,
                        drawn_at: None,
                    });
                }
            }
            classify_idle_time(slot_count, occupancies, |purpose, from, to| {
                add_interval(index, purpose, from, to);
            });
        }

        let mut p90_work_ms = windows[0].sum_groups();
        p90_work_ms.remove(&Purpose::Offline);
        let online_work_ms = sum_online_work(&p90_work_ms);
        let periods = windows[2..].iter().map(Window::sum_groups);
        Ok(Self {
            last_run_end_ms: Quantiles::new(last_run_ends.into_values().map(|time| time as f64)),
            runs_per_action: divide_values(run_counts, action_count as f64),
            shares_until_p90: divide_values(p90_work_ms, online_work_ms),
            submit_share_until_p90: submit_work_ms / online_work_ms,
            idle_shares_until_p90: windows[0].work_ms.each_ref().map(compute_idle_share),
            fleet_ms: divide_values(windows[1].sum_groups(), total_capacity),
            idle_shares_by_period: periods.map(|work| compute_idle_share(&work)).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_is_split_by_what_the_slot_waits_for() {
        let occupancies = [
            (1_000, 2_000, Some(400)),
            (2_100, 5_000, Some(0)),
            (6_000, 9_000, None),
            (6_000, 9_000, None),
        ];
        let occupancies = occupancies.map(|(start, end, drawn_at)| Occupancy {
            start,
            end,
            drawn_at,
        });
        let mut totals = BTreeMap::new();
        classify_idle_time(2, occupancies.into(), |purpose, from, to| {
            *totals.entry(purpose).or_default() += to.min(10_000) - from;
        });
        let expected = [
            (Purpose::IdleBetweenRuns, 100),
            (Purpose::IdleBeforeDraw, 400),
            (Purpose::IdleAfterDraw, 600),
            (Purpose::IdleWithoutRun, 1_000 + 6_000 + 2 * 1_000),
        ];
        assert_eq!(totals, BTreeMap::from(expected));
    }
}
