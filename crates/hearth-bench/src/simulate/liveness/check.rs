//! What must hold once only a minority is faulty.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use hearth_core::ActionId;
use hearth_planner::Millis;
use hearth_planner::election::Duty;
use hearth_state::Phase;

use super::Trial;
use super::scenario::HUNG_MS;

const CHECK_INTERVAL_MS: Millis = 500;
const HEALED_SLICE_DELAY_MS: Millis = 20;
/// A planner that cannot do its duties hands over within this time.
const HANDOVER_LIMIT_MS: Millis = 10_000;
/// The part of the bound that covers timeouts and backoffs.
const BASE_BOUND_MS: f64 = 120_000.0;
/// The bound gives the slowest machine this multiple of all remaining work: a package has two draws
/// and two levels, and preemption may waste as much as is finished.
const WORK_FACTOR: f64 = 8.0;

impl Trial<'_> {
    /// Returns the index in the workload of the package that a scheduled action builds.
    pub(super) fn find_package(&self, action: &ActionId) -> Result<usize> {
        let state = &self.world.log.state;
        let origin = state
            .get_action(action)?
            .and_then(|action| action.origin)
            .with_context(|| format!("action {action} is not scheduled"))?;
        self.world
            .workload
            .find_package(state.get_package(&origin.package)?.recipe.name.as_str())
    }

    /// Returns the package and a description of each piece of work that can finish and has not.
    fn list_unfinished_work(&self) -> Result<Vec<(usize, String)>> {
        let state = &self.world.log.state;
        let workload = self.world.workload;
        let mut work = Vec::new();
        for id in state.list_open_actions() {
            let action = state.get_action(id)?.context("an open action has no row")?;
            let description = format!(
                "action {id:.8} is {:?} with {} records, for {} derivations",
                action.status,
                action.records.len(),
                state.list_action_derivations(id).len()
            );
            work.push((self.find_package(id)?, description));
        }
        for (channel, _) in &self.scenario.channels {
            let Some(latest) = state.get_channels().get(channel) else {
                continue;
            };
            let graph = state.load_graph(&latest.release.body)??;
            for (id, package) in graph
                .compute_derivation_ids()
                .iter()
                .zip(graph.get_packages())
            {
                let derivation = state.get_derivation(id)?;
                let index = workload.find_package(package.recipe.name.as_str())?;
                let mut blobs = derivation
                    .outputs
                    .values()
                    .filter_map(|output| output.content.get_blob());
                if derivation.phase != Phase::Final {
                    work.push((
                        index,
                        format!("{channel} has it as {:?}", derivation.status),
                    ));
                } else if !blobs.all(|blob| self.world.mirrors.has_blob(&blob.id)) {
                    work.push((index, format!("no mirror holds its output in {channel}")));
                }
            }
        }
        work.retain(|(index, _)| {
            self.sum_cpu_ms(workload.compute_build_graph(&[*index])) < HUNG_MS
        });
        Ok(work)
    }

    fn sum_cpu_ms(&self, packages: impl IntoIterator<Item = usize>) -> f64 {
        let packages = packages.into_iter();
        packages
            .map(|index| self.world.workload.packages[index].cpu_ms)
            .sum()
    }

    /// Counts each unfinished piece with the local builds that it may need, and one restoration of
    /// each package below any of them.
    fn compute_remaining_work_ms(&self) -> Result<f64> {
        let workload = self.world.workload;
        let packages = Vec::from_iter(
            self.list_unfinished_work()?
                .into_iter()
                .map(|(index, _)| index),
        );
        let mut can_be_local = Vec::from_iter(
            workload
                .packages
                .iter()
                .map(|package| !package.is_deterministic()),
        );
        workload.mark_dependents(&mut can_be_local);
        let builds = packages.iter().flat_map(|&package| {
            let graph = workload.compute_build_graph(&[package]);
            let can_be_local = &can_be_local;
            graph
                .into_iter()
                .filter(move |index| *index == package || can_be_local[*index])
        });
        Ok(self.sum_cpu_ms(builds.chain(workload.compute_build_graph(&packages))))
    }

    fn list_wait_reasons(&self) -> BTreeSet<String> {
        let ids = self.world.log.state.list_open_derivations();
        let planners = self
            .world
            .nodes
            .iter()
            .filter_map(|node| node.planner.as_ref());
        let reasons = planners.flat_map(|active| {
            ids.iter()
                .filter_map(|id| active.planner.get_wait_reason(id))
        });
        reasons.map(|reason| reason.text).collect()
    }

    fn has_working_planner(&self) -> bool {
        self.world.list_running_nodes().into_iter().any(|node| {
            self.world.nodes[usize::from(node)].planner.is_some()
                && self.world.list_possible_duties(node).len() == Duty::ALL.len()
        })
    }

    /// Ends the lag of slices, and applies every pending release.
    pub(super) fn wait_for_releases(&mut self) -> Result<()> {
        self.world.max_slice_delay_ms =
            self.world.max_slice_delay_ms.map(|_| HEALED_SLICE_DELAY_MS);
        let deadline = self.world.now + BASE_BOUND_MS as Millis;
        while self.world.log.state.list_pending_channels().count() > 0 {
            ensure!(
                self.world.now < deadline,
                "a release is pending after {BASE_BOUND_MS} ms"
            );
            self.world.advance_to(self.world.now + CHECK_INTERVAL_MS)?;
        }
        Ok(())
    }

    /// Returns the time until no work remained, over its bound.
    pub(super) fn wait_for_verdicts(&mut self) -> Result<f64> {
        let machines = self.world.workload.fleet.list_machines();
        let slowest_speed = machines.fold(f64::INFINITY, |speed, (_, machine)| {
            speed.min(machine.speed)
        });
        let bound_ms =
            BASE_BOUND_MS + WORK_FACTOR * self.compute_remaining_work_ms()? / slowest_speed;
        let healed_at = self.world.now;
        let mut planned_at = self.world.now;
        loop {
            self.world.advance_to(self.world.now + CHECK_INTERVAL_MS)?;
            if let Some(violation) = self
                .world
                .observer
                .measurements
                .violations
                .violations
                .first()
            {
                anyhow::bail!("{violation}");
            }
            if self.has_working_planner() {
                planned_at = self.world.now;
            }
            ensure!(
                self.world.now < planned_at + HANDOVER_LIMIT_MS,
                "no node that can do every duty has planned since {planned_at} ms"
            );
            let work = self.list_unfinished_work()?;
            let elapsed_ms = (self.world.now - healed_at) as f64;
            let Some((index, description)) = work.first() else {
                return Ok(elapsed_ms / bound_ms);
            };
            ensure!(
                elapsed_ms < bound_ms,
                "P4: after {bound_ms:.0} ms, package-{index} is unfinished, among {}: {description}; the planner says {:?}",
                work.len(),
                self.list_wait_reasons()
            );
        }
    }
}
