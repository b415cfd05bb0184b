//! Plays the workload's phases and events.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hearth_core::{Entry, KeyIndex, Subscription};
use hearth_planner::Millis;
use hearth_state::fixture::wrap_unsigned;

use super::world::{Event, World};
use crate::recipes::{apply_revision, create_base_recipes, create_recipe};
use crate::workload::{EventKind, FaultRole, Package, Phase};

/// Builders connect during this time before the first event.
const START_UP_MS: Millis = 3_000;
/// How often the end of a phase is checked.
const CHECK_INTERVAL_MS: Millis = 500;
/// The planner knows every machine this long after the last run.
const CONVERGENCE_MS: Millis = 40_000;
/// A phase is given up after this multiple of the lower bound, plus [`MIN_PHASE_TIMEOUT_MS`].
const PHASE_TIMEOUT_FACTOR: f64 = 40.0;
const MIN_PHASE_TIMEOUT_MS: Millis = 3_600_000;

struct Script<'w, 'a> {
    world: &'w mut World<'a>,
    base_recipes: Vec<Arc<hearth_core::Package>>,
    /// The machines that each machine name or operator name stands for.
    machines: HashMap<(bool, &'a str), Vec<KeyIndex>>,
    phase_timeout_ms: Millis,
    next_trace_at: Millis,
}

pub(super) fn run_setup(world: &mut World, bound_ms: f64) -> Result<()> {
    let channels = world
        .ground_truth
        .revisions
        .iter()
        .map(|revision| revision.channel.parse())
        .collect::<Result<BTreeSet<_>, _>>()?;
    for operator in world.subscribers.clone() {
        let subscription = Subscription {
            operator,
            sequence: 1,
            channels: channels.clone(),
        };
        let events = world
            .log
            .append(Entry::Subscription(wrap_unsigned(subscription)))?;
        world.deliver_log_events(&events)?;
    }
    world.advance_to(START_UP_MS)?;
    let mut script = Script::new(world, bound_ms)?;
    let is_built = script.run_phase(Phase::Setup, |world, has_events| {
        !has_events && is_settled(world)
    })?;
    ensure!(is_built, "the scheduler did not finish the base revision");
    Ok(())
}

/// Plays the phases after setup.
pub(super) fn run_rebuild(world: &mut World, bound_ms: f64) -> Result<()> {
    let mut script = Script::new(world, bound_ms)?;
    let world = &mut *script.world;
    world.is_setup = false;
    world.limit_links();
    world.start_volunteers();
    world.observer.is_timing = true;
    world.observer.change_started_at =
        world.now + world.ground_truth.get_change_start_ms() as Millis;
    if let Some(at_ms) = world.options.site_outage_at_ms {
        world.push_event(at_ms, Event::DisconnectSite);
    }
    script.run_phase(Phase::Rebuild, |world, _| {
        // The planner is idle with pending packages if the budget of the third stage defers them.
        world
            .observer
            .count_pending_packages()
            .is_some_and(|count| {
                count == 0 || (world.observer.measurements.run_count > 0 && is_settled(world))
            })
    })?;
    script.world.observer.is_timing = false;
    script.world.lose_outputs()?;
    // The remaining churn is not played, so every machine returns.
    (0..script.world.builders.len() as u32)
        .for_each(|index| script.world.set_online(KeyIndex(index), true));
    if script.run_phase(Phase::AfterRebuild, |world, has_events| {
        !has_events && is_settled(world)
    })? {
        let observer = &mut script.world.observer;
        observer.details.settled_ms =
            Some(script.world.now.saturating_sub(observer.change_started_at));
    }
    let world = script.world;
    world.advance_to(world.now + CONVERGENCE_MS)?;
    let known_count = world
        .find_planner()
        .map(|(planner, state)| planner.count_work(state).machine_count);
    if let Some(known_count) = known_count.filter(|count| *count != world.builders.len() as u64) {
        world.observer.measurements.violations.add(format!(
            "the planner knows {known_count} of {} machines",
            world.builders.len()
        ));
    }
    Ok(())
}

fn is_settled(world: &World) -> bool {
    world.mirrors.has_every_output()
        && world
            .find_planner()
            .is_some_and(|(planner, state)| planner.count_work(state).open_action_count == 0)
}

impl<'w, 'a> Script<'w, 'a> {
    fn new(world: &'w mut World<'a>, bound_ms: f64) -> Result<Self> {
        let fleet = &world.workload.fleet;
        let mut machines = HashMap::<_, Vec<_>>::new();
        for (index, (operator, machine)) in (0..).zip(fleet.list_machines()) {
            for name in [
                (false, machine.name.as_str()),
                (true, fleet.operators[operator].name.as_str()),
            ] {
                machines.entry(name).or_default().push(KeyIndex(index));
            }
        }
        Ok(Self {
            base_recipes: create_base_recipes(world.workload)?,
            world,
            machines,
            phase_timeout_ms: ((PHASE_TIMEOUT_FACTOR * bound_ms) as Millis)
                .saturating_add(MIN_PHASE_TIMEOUT_MS),
            next_trace_at: 0,
        })
    }

    /// Plays events until `is_finished`, which is told whether any remain. Returns false on a timeout.
    fn run_phase(
        &mut self,
        phase: Phase,
        is_finished: impl Fn(&World, bool) -> bool,
    ) -> Result<bool> {
        let started_at = self.world.now;
        let mut events = self.world.workload.get_phase_events(phase).peekable();
        while self.world.now - started_at < self.phase_timeout_ms {
            let check_at = self.world.now + CHECK_INTERVAL_MS;
            while let Some(event) =
                events.next_if(|event| started_at + (event.at_ms as Millis) < check_at)
            {
                self.world.advance_to(started_at + event.at_ms as Millis)?;
                self.play_event(&event.kind)?;
            }
            self.world.advance_to(check_at)?;
            self.trace_progress(phase, started_at);
            if is_finished(self.world, events.peek().is_some()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn play_event(&mut self, event: &EventKind) -> Result<()> {
        let ground_truth = self.world.ground_truth;
        let world = &mut *self.world;
        match event {
            _ if world.is_setup && world.is_restored && !event.is_setting() => {}
            EventKind::Submit { revision: name, .. }
            | EventKind::Resubmit { revision: name, .. } => {
                let index = ground_truth.find_revision(name)?;
                let revision = &ground_truth.revisions[index];
                let recipes = apply_revision(&self.base_recipes, revision)?;
                let channel = revision.channel.parse()?;
                world.append_release(&channel, &recipes, true)?;
                if index == ground_truth.final_revision
                    && world.observer.count_pending_packages().is_none()
                {
                    world.observer.set_target(
                        world.now,
                        world.workload,
                        ground_truth,
                        &world.log.state,
                        &channel,
                        &world.mirrors,
                    )?;
                }
            }
            EventKind::BackgroundJob {
                name,
                submitter,
                cpu_ms,
                output_bytes,
            } => {
                let package = Package::new(name.clone(), *cpu_ms, *output_bytes);
                world.packages.insert(name.clone(), package);
                world
                    .observer
                    .submitted_jobs
                    .insert(name.clone(), (world.now, *cpu_ms));
                let recipes = [Arc::new(create_recipe(name, *output_bytes)?.into())];
                world.append_release(&submitter.parse()?, &recipes, false)?;
            }
            EventKind::MachineOffline { machine } => self.set_online(false, machine, false)?,
            EventKind::MachineOnline { machine } => self.set_online(false, machine, true)?,
            EventKind::OperatorOffline { operator } => self.set_online(true, operator, false)?,
            EventKind::OperatorOnline { operator } => self.set_online(true, operator, true)?,
            EventKind::CollusionStart => world.has_collusion_started = true,
            EventKind::NodeFault {
                role: FaultRole::Storage,
                duration_ms,
                ..
            } => world.fail_log_leader(*duration_ms as Millis),
            EventKind::NodeFault {
                role: FaultRole::Scheduler,
                kind,
                duration_ms,
            } => {
                world.fail_planner(*kind, *duration_ms as Millis);
            }
            EventKind::DefineProfiles { .. } | EventKind::Install { .. } => {}
        }
        Ok(())
    }

    fn set_online(&mut self, is_operator: bool, name: &str, is_online: bool) -> Result<()> {
        let keys = self.machines.get(&(is_operator, name)).cloned();
        for key in
            keys.with_context(|| format!("an event names {name:?}, which is not in the fleet"))?
        {
            self.world.set_online(key, is_online);
        }
        Ok(())
    }

    fn trace_progress(&mut self, phase: Phase, started_at: Millis) {
        let world = &*self.world;
        let Some(interval_ms) = world
            .options
            .trace_interval_ms
            .filter(|_| world.now >= self.next_trace_at)
        else {
            return;
        };
        self.next_trace_at = world.now + interval_ms;
        let status = world
            .find_planner()
            .map(|(planner, state)| planner.count_work(state))
            .unwrap_or_default();
        let run_count: usize = world
            .builders
            .iter()
            .map(|builder| builder.count_runs())
            .sum();
        eprintln!(
            "{phase:?} {:>7.1} s: {:>6} pending, {:>6} open, {:>6} queued, {run_count:>5} of {} slots busy, {} runs",
            (world.now - started_at) as f64 / 1e3,
            world.observer.count_pending_packages().unwrap_or(0),
            status.open_action_count,
            status.queued_run_count,
            status.slot_count,
            world.observer.measurements.run_count,
        );
    }
}
