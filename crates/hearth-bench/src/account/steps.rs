//! Splits the time of each action into steps, and adds them up along its critical chain.

use std::collections::BTreeMap;

use hearth_core::OperatorId;
use hearth_planner::Millis;
use serde::Serialize;

use super::{Quantiles, Rebuild, RunSample};
use crate::workload::Machine;

const DESCRIBED_CHAIN_COUNT: usize = 3;
const DESCRIBED_LINK_COUNT: usize = 3;

/// A step of an action, named after what ends it. The first begins when its last input is bound.
/// The *deciding run* gave the last record before the binding.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    Schedule,
    Draw,
    FirstStart,
    /// The base level of an action that went on to `serial`.
    Escalation,
    DecidingStart,
    Fetch,
    LocalInputs,
    Build,
    Record,
    Binding,
    Installable,
}

const STEPS: [Step; 11] = [
    Step::Schedule,
    Step::Draw,
    Step::FirstStart,
    Step::Escalation,
    Step::DecidingStart,
    Step::Fetch,
    Step::LocalInputs,
    Step::Build,
    Step::Record,
    Step::Binding,
    Step::Installable,
];

/// Indexed by [`Step`].
type StepDurations = [Millis; STEPS.len()];

#[derive(Debug, Serialize)]
pub struct StepAccount {
    pub step_ms: BTreeMap<Step, Quantiles>,
    /// The mean of the critical chains of the actions between p90 and p99, and of the later ones.
    pub chain_ms_after_p90: BTreeMap<Step, Millis>,
    pub chain_ms_after_p99: BTreeMap<Step, Millis>,
    /// The chains of the last actions, one for each longest link.
    pub last_chains: Vec<Chain>,
}

#[derive(Debug, Serialize)]
pub struct Chain {
    pub installable_ms: f64,
    pub length: usize,
    pub step_ms: BTreeMap<Step, Millis>,
    pub longest_links: Vec<Link>,
}

#[derive(Debug, Serialize)]
pub struct Link {
    pub package: String,
    pub cpu_ms: f64,
    pub run_count: usize,
    pub unfinished_run_count: usize,
    /// The speed of the deciding run's machine.
    pub machine_speed: Option<f64>,
    pub step_ms: BTreeMap<Step, Millis>,
}

/// The steps of one package's action.
struct Timeline<'a> {
    /// The input that was bound last, if the rebuild bound any.
    critical_input: Option<usize>,
    bound_at: Millis,
    durations: StepDurations,
    /// `durations` plus those of the critical chain below, up to each link's binding.
    chain_durations: StepDurations,
    runs: &'a [RunSample],
    machine_speed: Option<f64>,
}

/// Omits the steps that took no time.
fn label_steps(durations: StepDurations) -> BTreeMap<Step, Millis> {
    let steps = STEPS.into_iter().zip(durations);
    steps.filter(|(_, duration)| *duration > 0).collect()
}

/// `runs` is sorted by action and start. `timelines` has those of the packages before `package`.
fn create_timeline<'a>(
    rebuild: &Rebuild,
    machines: &[(usize, &Machine)],
    runs: &'a [RunSample],
    timelines: &[Option<Timeline>],
    package: usize,
) -> Option<Timeline<'a>> {
    let action = rebuild.final_actions[package]?;
    let times = rebuild.log_trace.0.get(&action)?;
    let installable_at = rebuild.start + rebuild.installable_ms[package]? as Millis;
    let runs = &runs[runs.partition_point(|run| run.action < action)..];
    let runs = &runs[..runs.partition_point(|run| run.action == action)];
    let get_machine = |run: &RunSample| machines[run.machine as usize];
    let mut records = times.records.iter().rev();
    let deciding_run = records.find_map(|&(operator, level, logged_at)| {
        let is_source = |run: &&RunSample| {
            let run_operator = OperatorId(get_machine(run).0 as u32);
            run.is_finished && run.level == level && run_operator == operator
        };
        let run = runs.iter().find(is_source)?;
        (logged_at <= times.bound_at).then_some((run, logged_at))
    });
    let [start, _, fetched_at, prepared_at, built_at] =
        deciding_run.map_or([0; 5], |(run, _)| run.times);
    let end_times = [
        times.scheduled_at,
        times.drawn_at,
        runs.first().map_or(0, |run| run.times[0]),
        times.escalated_at,
        start,
        fetched_at,
        prepared_at,
        built_at,
        deciding_run.map_or(0, |(_, logged_at)| logged_at),
        times.bound_at,
        installable_at,
    ];
    let critical_input = rebuild.workload.dependencies[package]
        .iter()
        .filter_map(|&index| Some((index, timelines[index].as_ref()?)))
        .max_by_key(|(_, input)| input.bound_at);
    let ready_at = critical_input.map_or(rebuild.start, |(_, input)| input.bound_at);
    // A step that speculation finished before `ready_at` takes no time.
    let mut latest_time = ready_at;
    let durations = end_times.map(|time| {
        let duration = time.saturating_sub(latest_time);
        latest_time += duration;
        duration
    });
    let mut chain_durations = durations;
    if let Some((_, input)) = critical_input {
        let input_durations = &input.chain_durations[..Step::Installable as usize];
        for (total, duration) in chain_durations.iter_mut().zip(input_durations) {
            *total += duration;
        }
    }
    Some(Timeline {
        critical_input: critical_input.map(|(index, _)| index),
        bound_at: latest_time - durations[Step::Installable as usize],
        durations,
        chain_durations,
        runs,
        machine_speed: deciding_run.map(|(run, _)| get_machine(run).1.speed),
    })
}

/// `links` has each package of the chain, the last action's first.
fn describe_chain(rebuild: &Rebuild, mut links: Vec<(usize, &Timeline)>) -> Chain {
    let (last_package, last_timeline) = links[0];
    links.sort_by_key(|(_, timeline)| timeline.durations.iter().sum::<Millis>());
    let describe_link = |&(package, timeline): &(usize, &Timeline)| Link {
        package: rebuild.workload.packages[package].name.clone(),
        cpu_ms: rebuild.workload.packages[package].cpu_ms,
        run_count: timeline.runs.len(),
        unfinished_run_count: timeline.runs.iter().filter(|run| !run.is_finished).count(),
        machine_speed: timeline.machine_speed,
        step_ms: label_steps(timeline.durations),
    };
    let longest_links = links.iter().rev().take(DESCRIBED_LINK_COUNT);
    Chain {
        installable_ms: rebuild.installable_ms[last_package].unwrap_or_default(),
        length: links.len(),
        step_ms: label_steps(last_timeline.chain_durations),
        longest_links: longest_links.map(describe_link).collect(),
    }
}

impl StepAccount {
    /// `runs` is sorted by action and start.
    pub(super) fn new(rebuild: &Rebuild, runs: &[RunSample], installable_ms: Quantiles) -> Self {
        let machines = Vec::from_iter(rebuild.workload.fleet.list_machines());
        let mut timelines = Vec::from_iter(rebuild.final_actions.iter().map(|_| None));
        for &package in &rebuild.invalidated_packages {
            timelines[package] = create_timeline(rebuild, &machines, runs, &timelines, package);
        }
        let get_link = |package: usize| Some((package, timelines[package].as_ref()?));
        let get_time = |package: usize| rebuild.installable_ms[package].unwrap_or_default();
        let mut actions = Vec::from_iter((0..timelines.len()).filter_map(get_link));
        actions.sort_by(|left, right| get_time(left.0).total_cmp(&get_time(right.0)));
        let average_chains = |from_ms: f64, to_ms: f64| {
            let find_index = |time| actions.partition_point(|action| get_time(action.0) <= time);
            let actions = &actions[find_index(from_ms)..find_index(to_ms)];
            label_steps(std::array::from_fn(|index| {
                let durations = actions.iter().map(|action| action.1.chain_durations[index]);
                durations.sum::<Millis>() / actions.len().max(1) as Millis
            }))
        };
        let mut described_packages = Vec::new();
        let describe_new_chain = |&action: &(usize, &Timeline)| {
            let links =
                std::iter::successors(Some(action), |link| get_link(link.1.critical_input?));
            let links = Vec::from_iter(links);
            let longest_link = links
                .iter()
                .max_by_key(|link| link.1.durations.iter().sum::<Millis>())?;
            (!described_packages.contains(&longest_link.0)).then_some(())?;
            described_packages.push(longest_link.0);
            Some(describe_chain(rebuild, links))
        };
        let last_chains = actions.iter().rev().filter_map(describe_new_chain);
        Self {
            step_ms: BTreeMap::from(STEPS.map(|step| {
                let durations = actions
                    .iter()
                    .map(|action| action.1.durations[step as usize]);
                (step, Quantiles::new(durations.map(|time| time as f64)))
            })),
            chain_ms_after_p90: average_chains(installable_ms.p90, installable_ms.p99),
            chain_ms_after_p99: average_chains(installable_ms.p99, installable_ms.p100),
            last_chains: last_chains.take(DESCRIBED_CHAIN_COUNT).collect(),
        }
    }
}
