//! Turns what the driver observed into the report's timings.

use std::collections::HashSet;
use std::ops::Range;
use std::time::Instant;

use anyhow::Result;

use super::clock::{convert_to_instant, convert_to_millis};
use super::driver::{Driver, SubmittedJob, convert_milliseconds, measure_ms};
use super::fault_cost::{Activity, FaultCost};
use super::observer::{Observations, ObservedRevision};
use crate::account::{Account, Rebuild, RunSample};
use crate::report::select_quantile;
use crate::rollout::RolloutMeasurements;

impl Driver {
    /// Returns the median time from the acceptance of an action's last input to its own.
    pub(super) fn compute_level_p50_ms(&self) -> Option<f64> {
        let observations = self.observer.observations.lock();
        let revision = &observations.revisions[&self.ground_truth.final_revision];
        let get_time = |package: usize| {
            Some(
                observations
                    .acceptances
                    .get(&revision.get_action(package)?)?
                    .observed_at,
            )
        };
        let measure_level = |package: usize| {
            let input_times = self.workload.dependencies[package]
                .iter()
                .map(|&input| get_time(input));
            Some(measure_ms(input_times.max()??, get_time(package)?))
        };
        let mut levels: Vec<_> = self
            .ground_truth
            .list_scored()
            .filter_map(measure_level)
            .collect();
        select_quantile(&mut levels, 0.5)
    }

    /// Returns, for each pair of a job and its repetition, the ratio of their times to acceptance.
    pub(super) fn compute_job_slowdowns(&self, pairs: &[(SubmittedJob, SubmittedJob)]) -> Vec<f64> {
        let observations = self.observer.observations.lock();
        let measure_job = |job: &SubmittedJob| {
            Some(measure_ms(
                job.submitted_at,
                observations.acceptances.get(&job.action)?.observed_at,
            ))
        };
        pairs
            .iter()
            .filter_map(|(job, repetition)| Some(measure_job(job)? / measure_job(repetition)?))
            .collect()
    }

    /// Derives the timings of a `rebuild` phase that began at `start`.
    pub(super) fn collect_measurements(
        &self,
        start: Instant,
    ) -> Result<(RolloutMeasurements, Vec<FaultCost>, Option<Account>)> {
        let observations = self.observer.observations.lock();
        let revision = &observations.revisions[&self.ground_truth.final_revision];
        let change_start = start + convert_milliseconds(self.ground_truth.get_change_start_ms());

        let mut installable_times = Vec::<Option<Instant>>::new();
        for (package, dependencies) in self.workload.dependencies.iter().enumerate() {
            let own_time = revision
                .get_action(package)
                .and_then(|action| observations.get_fetchable_time(&action));
            let mut input_times = dependencies
                .iter()
                .map(|&dependency| installable_times[dependency]);
            let time = own_time
                .and_then(|own| input_times.try_fold(own, |latest, time| Some(latest.max(time?))));
            installable_times.push(time);
        }
        let list_times = |is_installable: fn(&ObservedRevision, usize) -> bool| {
            let times = installable_times.iter().enumerate();
            Vec::from_iter(times.map(|(package, time)| {
                let time = time.filter(|_| is_installable(revision, package))?;
                Some(measure_ms(change_start, time))
            }))
        };
        let mut measurements = RolloutMeasurements {
            installable_ms: list_times(ObservedRevision::is_installable),
            installable_with_local_builds_ms: list_times(
                ObservedRevision::is_installable_with_local_builds,
            ),
            ..RolloutMeasurements::default()
        };
        let end = self
            .ground_truth
            .list_invalidated()
            .filter_map(|package| installable_times[package])
            .fold(start, Instant::max);

        let run_starts = self.fleet.take_run_starts();
        let count_runs =
            |starts: &Vec<Instant>| starts.iter().filter(|&&time| time <= end).count() as u64;
        measurements.run_count = run_starts.values().map(count_runs).sum();
        for (action, acceptance) in &observations.acceptances {
            if (start..=end).contains(&acceptance.observed_at) && !acceptance.content.is_local() {
                measurements.accepted_count += 1;
                measurements.accepted_action_run_count +=
                    run_starts.get(action).map_or(0, count_runs);
            }
        }
        for SubmittedJob {
            action,
            submitted_at,
            ..
        } in self.background_jobs.lock().iter()
        {
            let first_start = run_starts
                .get(action)
                .and_then(|starts| starts.iter().min());
            measurements
                .background_start_ms
                .extend(first_start.map(|time| measure_ms(*submitted_at, *time)));
            match observations.acceptances.get(action) {
                Some(acceptance) => measurements
                    .background_accept_ms
                    .push(measure_ms(*submitted_at, acceptance.observed_at)),
                None => measurements
                    .violations
                    .add(format!("P4: background job {action} was never accepted")),
            }
        }
        let fleet_trace = self.fleet.take_trace();
        let activity = Activity {
            phase: start..end,
            run_starts: run_starts.into_values().flatten().collect(),
            acceptances: observations
                .acceptances
                .values()
                .map(|acceptance| acceptance.observed_at)
                .collect(),
            witness_builds: self.list_witness_builds(&observations, &fleet_trace.runs),
        };
        let faults = self.faults.lock();
        let fault_costs = faults
            .iter()
            .map(|fault| activity.compute_fault_cost(fault));
        let rebuild = Rebuild {
            workload: &self.workload,
            state: &observations.state,
            log_trace: &observations.log_trace,
            start: convert_to_millis(change_start),
            invalidated_packages: self.ground_truth.list_invalidated().collect(),
            final_actions: Vec::from_iter(
                (0..self.workload.packages.len()).map(|package| revision.get_action(package)),
            ),
            installable_ms: &measurements.installable_with_local_builds_ms,
        };
        let account = Account::new(&rebuild, fleet_trace)?;
        Ok((measurements, fault_costs.collect(), account))
    }

    /// Returns the first finished build of each witness's operator.
    fn list_witness_builds(
        &self,
        observations: &Observations,
        runs: &[RunSample],
    ) -> Vec<Range<Instant>> {
        let keys = observations.state.get_registry().get_keys();
        let mut counted_builds = HashSet::new();
        let is_witness_build = |run: &&RunSample| {
            let operator = self.fleet.machines[run.machine as usize].0;
            let acceptance = observations.acceptances.get(&run.action);
            let mut witness_keys = acceptance
                .iter()
                .flat_map(|acceptance| &acceptance.binding.witnesses)
                .filter_map(|witness| keys.get(witness.key_index.0 as usize));
            run.is_finished
                && witness_keys.any(|key| key.operator.0 as usize == operator)
                && counted_builds.insert((run.action, operator))
        };
        runs.iter()
            .filter(is_witness_build)
            .map(|run| {
                let [.., start, end] = run.times.map(convert_to_instant);
                start..end
            })
            .collect()
    }
}
