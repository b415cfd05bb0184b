//! `hearth-bench liveness`: small random networks under random faults, in virtual time.
//!
//! Each seed draws a network, publishes releases while it injects faults, and then heals all but a
//! minority. Every scheduled action must then get its verdict within a bound that follows from the
//! remaining work.

mod check;
mod extended_faults;
mod faults;
mod scenario;

use std::process::ExitCode;

use anyhow::Result;
use hearth_planner::Millis;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde::Serialize;

use self::scenario::Scenario;
use super::world::World;
use super::{SimulateOptions, parse_settings};
use crate::ground_truth::GroundTruth;
use crate::report::{ReportOptions, Violations, select_quantile};
use crate::roster::FleetRoster;

const FAULT_PHASE_MS: Millis = 120_000;
const MAX_STEP_INTERVAL_MS: Millis = 6_000;

#[derive(Debug, clap::Args)]
pub struct LivenessCommand {
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    #[arg(long, default_value_t = 200)]
    seed_count: u64,
    /// Add false reports by builders, broken machines, and cuts by the direction of the connection.
    #[arg(long)]
    extended_faults: bool,
    /// Cut a quarter of the permanently faulty machines from the log or the mirrors instead of breaking them.
    #[arg(long, requires = "extended_faults")]
    machine_cuts: bool,
    /// Judge by the latest rules, with this many replicas. Without it, the rules have version 0.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=5))]
    replica_count: Option<u8>,
    /// Apply releases in small slices that lag by up to 2 s.
    #[arg(long, requires = "replica_count")]
    lagging_slices: bool,
    /// Print each seed's network, releases and faults.
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Serialize)]
pub struct LivenessReport {
    pub seed_count: u64,
    /// The time from healing until the last verdict, over its bound.
    pub bound_ratio_p50: Option<f64>,
    pub bound_ratio_p100: Option<f64>,
    #[serde(flatten)]
    pub violations: Violations,
}

impl LivenessCommand {
    pub fn run(&self) -> Result<ExitCode> {
        let report = check_liveness(self);
        self.report
            .write_report(&report, report.violations.violation_count)
    }
}

fn check_liveness(command: &LivenessCommand) -> LivenessReport {
    let first_seed = command.first_seed;
    let seed_count = command.seed_count;
    let seeds = (first_seed..first_seed.saturating_add(seed_count)).into_par_iter();
    let results: Vec<_> = seeds.map(|seed| (seed, run_seed(seed, command))).collect();
    let mut ratios = Vec::new();
    let mut violations = Violations::default();
    for (seed, result) in results {
        match result {
            Ok(ratio) => ratios.push(ratio),
            Err(error) => violations.add(format!("seed {seed}: {error:#}")),
        }
    }
    LivenessReport {
        seed_count,
        bound_ratio_p50: select_quantile(&mut ratios, 0.5),
        bound_ratio_p100: select_quantile(&mut ratios, 1.0),
        violations,
    }
}

/// One seed's run. Its generator is apart from the world's, so a change to the planner leaves the
/// faults as they are.
struct Trial<'a> {
    world: World<'a>,
    scenario: Scenario,
    rng: Xoshiro256PlusPlus,
    is_traced: bool,
    has_extended_faults: bool,
    has_machine_cuts: bool,
}

/// Returns the time that the verdicts took after healing, over its bound.
fn run_seed(seed: u64, command: &LivenessCommand) -> Result<f64> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let workload = scenario::draw_workload(&mut rng)?;
    let options = SimulateOptions {
        seed,
        scheduler_count: rng.random_range(1..=3),
        slow_forgers: rng.random(),
        replica_count: command.replica_count,
        ..SimulateOptions::default()
    };
    let ground_truth = GroundTruth::new(&workload)?;
    let roster = FleetRoster::new(&workload.fleet, options.policy);
    let mut trial = Trial {
        world: World::new(
            &workload,
            &ground_truth,
            &roster,
            &options,
            parse_settings(&[])?,
        )?,
        scenario: Scenario::draw(&workload, &mut rng)?,
        rng,
        is_traced: command.trace,
        has_extended_faults: command.extended_faults,
        has_machine_cuts: command.machine_cuts,
    };
    trial.start_network()?;
    if command.lagging_slices {
        trial.delay_slices();
    }
    if command.extended_faults {
        trial.start_false_reports();
    }
    while trial.world.now < FAULT_PHASE_MS {
        match trial.rng.random_ratio(1, 4) {
            true => trial.publish_release()?,
            false if command.extended_faults && trial.rng.random_ratio(1, 3) => {
                trial.inject_extended_fault()
            }
            false => trial.inject_fault()?,
        }
        let interval_ms = trial.rng.random_range(0..MAX_STEP_INTERVAL_MS);
        trial.world.advance_to(trial.world.now + interval_ms)?;
    }
    trial.inject_permanent_faults()?;
    trial.publish_release()?;
    trial.wait_for_releases()?;
    trial.wait_for_verdicts()
}

impl Trial<'_> {
    fn trace_step(&self, description: impl std::fmt::Display) {
        if self.is_traced {
            eprintln!("{:>9} ms: {description}", self.world.now);
        }
    }
}
