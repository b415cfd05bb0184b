//! Accounts for every run, and for the time of every slot until the 99th percentile of all actions.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Context, Result};
use hearth_core::{ActionId, Content, KeyIndex, Level, OperatorId};
use hearth_planner::Millis;
use hearth_state::Action;
use hearth_verify::Passage;
use serde::Serialize;

use super::world::State;
use crate::workload::Fleet;

/// Operators are sorted by capacity, and split into this many groups of about equal capacity.
const SIZE_GROUP_COUNT: usize = 5;

/// One run's use of a slot.
#[derive(Debug, Clone, Copy)]
pub(super) struct RunSample {
    pub action: ActionId,
    pub level: Level,
    pub machine: KeyIndex,
    pub operator: OperatorId,
    /// The start of its fetch, of its local inputs and of its build, and its end.
    pub times: [Millis; 4],
    pub is_finished: bool,
}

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
    Fetch,
    /// Building local inputs, or waiting for another run that does.
    LocalInputs,
    Offline,
    Idle,
}

#[derive(Debug, Default, Serialize)]
pub struct Account {
    /// Runs for each action of the final revision that had one.
    pub runs_per_action: BTreeMap<Purpose, f64>,
    /// Slot time, weighted by speed, over the fleet's capacity. The values add up to `all_p99_ms`.
    pub fleet_ms: BTreeMap<Purpose, f64>,
    /// The part of each size group's capacity that was idle, the smallest operators first.
    pub idle_shares: [f64; SIZE_GROUP_COUNT],
}

#[derive(Debug, Default)]
pub(super) struct Ledger {
    pub runs: Vec<RunSample>,
    /// Each machine's offline intervals. An open one ends at `Millis::MAX`.
    offline_intervals: BTreeMap<KeyIndex, Vec<(Millis, Millis)>>,
}

/// Returns the purpose of each vote for the outputs of `action`, if they were accepted at the base level.
fn classify_vouchers(
    state: &State,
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

/// Returns the size group of each operator, and the capacity of each group.
fn assign_size_groups(fleet: &Fleet) -> (Vec<usize>, [f64; SIZE_GROUP_COUNT]) {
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
    (groups, group_capacities)
}

impl Ledger {
    pub(super) fn set_online(&mut self, now: Millis, machine: KeyIndex, is_online: bool) {
        let intervals = self.offline_intervals.entry(machine).or_default();
        if !is_online {
            intervals.push((now, Millis::MAX));
        } else if let Some(interval) = intervals.last_mut() {
            interval.1 = now;
        }
    }

    /// `final_actions` are those of the final revision. Slot time counts from `start` to `end`.
    pub(super) fn create_account(
        mut self,
        fleet: &Fleet,
        state: &State,
        final_actions: &HashSet<ActionId>,
        (start, end): (Millis, Millis),
    ) -> Result<Account> {
        let machines = Vec::from_iter(fleet.list_machines());
        let (groups, group_capacities) = assign_size_groups(fleet);
        let total_capacity: f64 = group_capacities.iter().sum();
        let mut idle_work = group_capacities.map(|capacity| capacity * (end - start) as f64);
        let mut account = Account::default();
        let mut add_interval = |purpose, key: KeyIndex, slot_count: u32, from: Millis, to| {
            let (operator, machine) = machines[key.0 as usize];
            let duration_ms = end.min(to).saturating_sub(from.max(start));
            let work_ms = duration_ms as f64 * f64::from(slot_count) * machine.speed;
            idle_work[groups[operator]] -= work_ms;
            *account.fleet_ms.entry(purpose).or_default() += work_ms / total_capacity;
        };
        for (&key, intervals) in &self.offline_intervals {
            let slot_count = machines[key.0 as usize].1.slots;
            for &(from, to) in intervals {
                add_interval(Purpose::Offline, key, slot_count, from, to);
            }
        }
        self.runs.sort_by_key(|run| run.action);
        let mut action_count = 0.0;
        for runs in self
            .runs
            .chunk_by(|left, right| left.action == right.action)
        {
            let id = runs[0].action;
            let action = state.get_action(&id)?.context("a run has no action")?;
            let vouchers = classify_vouchers(state, &id, &action);
            let is_final = final_actions.contains(&id);
            action_count += f64::from(is_final);
            for run in runs {
                let purpose = match (&vouchers, run.level) {
                    _ if !is_final => Purpose::OtherAction,
                    _ if !run.is_finished => Purpose::UnfinishedRun,
                    (_, Level::Serial) => Purpose::DisputeAtSerial,
                    (None, _) => Purpose::DisputeAtBase,
                    (Some(vouchers), _) => *vouchers
                        .get(&run.operator)
                        .unwrap_or(&Purpose::DissentingVote),
                };
                *account.runs_per_action.entry(purpose).or_default() += 1.0;
                let purposes = [Purpose::Fetch, Purpose::LocalInputs, purpose];
                for (purpose, times) in purposes.into_iter().zip(run.times.windows(2)) {
                    add_interval(purpose, run.machine, 1, times[0], times[1]);
                }
            }
        }
        for count in account.runs_per_action.values_mut() {
            *count /= action_count;
        }
        account.idle_shares = std::array::from_fn(|group| {
            idle_work[group] / (group_capacities[group] * (end - start) as f64).max(1.0)
        });
        let idle_ms = idle_work.iter().sum::<f64>() / total_capacity;
        account.fleet_ms.insert(Purpose::Idle, idle_ms);
        Ok(account)
    }
}
