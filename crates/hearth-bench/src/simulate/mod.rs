//! `hearth-bench simulate`: the product's election, planner, dispatchers, state and judge in virtual time.
//!
//! The log, the mirrors, the network and the builders are models with fixed latencies, and only
//! links limit throughput. The same workload and options give the same rollout figures.

mod builder;
mod election;
mod false_reports;
pub mod liveness;
mod log;
mod mirrors;
mod network;
mod observer;
mod saved_setup;
mod schedulers;
mod script;
mod transfer;
mod volunteers;
mod world;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use hearth_planner::Limits;
use serde::Serialize;

use crate::bound::compute_lower_bound;
use crate::ground_truth::GroundTruth;
use crate::report::ReportOptions;
use crate::rollout::RolloutReport;
use crate::roster::{FleetRoster, PolicyName};
use crate::workload::Workload;

#[derive(Debug, Clone, clap::Parser)]
pub struct SimulateOptions {
    #[arg(long, value_enum, default_value_t = PolicyName::Default)]
    pub policy: PolicyName,
    /// Seeds the draws and the builders' scripts.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub scheduler_count: u16,
    /// Judge by the latest rules, with this many replicas. Without it, the rules have version 0.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=5))]
    pub replica_count: Option<u8>,
    /// Multiplies build times in the untimed setup phase.
    #[arg(long, default_value_t = 0.1)]
    pub setup_time_factor: f64,
    /// The disk space that each machine has for unpacked inputs, before the size factor.
    #[arg(long, default_value_t = 20)]
    pub input_cache_gib: u32,
    /// Start from the setup phase's result in this file, which is built first if it is absent.
    #[arg(long, value_name = "FILE")]
    pub setup_file: Option<PathBuf>,
    /// The one-way latency between any two nodes.
    #[arg(long, default_value_t = 1)]
    pub network_latency_ms: u64,
    /// The time from an append until followers see it.
    #[arg(long, default_value_t = 5)]
    pub log_latency_ms: u64,
    /// A builder's bandwidth during setup, or if it has no link, in megabytes per second.
    #[arg(long, default_value_t = 100.0)]
    pub bandwidth: f64,
    /// This many honest operators subscribe to every revision. The first is the reference operator.
    #[arg(long, default_value_t = 0)]
    pub subscriber_count: usize,
    /// The share of accepted outputs that every mirror loses once the rebuild has ended.
    #[arg(long, default_value_t = 0.0)]
    pub lost_output_share: f64,
    /// At this time of the rebuild, cut the planner's site off for 45 s. Each scheduler node has
    /// one site, and the machines are spread evenly over the sites.
    #[arg(long, value_name = "MS")]
    pub site_outage_at_ms: Option<u64>,
    /// Every run takes exactly `cpu_ms / speed`, and every package has a history.
    #[arg(long)]
    pub exact_durations: bool,
    /// Forgers take as long as an honest build, instead of answering at once.
    #[arg(long)]
    pub slow_forgers: bool,
    /// A key of the scheduler's `[policy]` table, such as `dispute_budget=8`, or `speculation=false`.
    /// May be repeated.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    /// Print progress and fleet utilization at this interval of virtual time.
    #[arg(long, value_name = "MS")]
    pub trace_interval_ms: Option<u64>,
}

impl Default for SimulateOptions {
    fn default() -> Self {
        clap::Parser::parse_from(["simulate"])
    }
}

#[derive(Debug, clap::Args)]
pub struct SimulateCommand {
    /// A workload from `generate`.
    directory: PathBuf,
    #[command(flatten)]
    options: SimulateOptions,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Serialize)]
pub struct SimulationReport {
    #[serde(flatten)]
    pub rollout: RolloutReport,
    #[serde(flatten)]
    pub details: observer::Details,
}

impl SimulateCommand {
    pub fn run(&self) -> Result<ExitCode> {
        let report = simulate_workload(&Workload::load(&self.directory)?, &self.options)?;
        self.report
            .write_report(&report, report.rollout.violations.violation_count)
    }
}

/// What `--set` selects.
#[derive(Debug, Clone, Copy)]
struct Settings {
    limits: Limits,
    has_speculation: bool,
}

fn parse_settings(lines: &[String]) -> Result<Settings> {
    let mut table: toml::Table = lines.join("\n").parse()?;
    let has_speculation = table
        .remove("speculation")
        .map_or(Ok(true), toml::Value::try_into)?;
    let known_keys = toml::Table::try_from(Limits {
        min_propagation_budget: Some(0),
        ..Limits::default()
    })?;
    for key in table.keys() {
        ensure!(known_keys.contains_key(key), "unknown key {key:?}");
    }
    Ok(Settings {
        limits: table.try_into()?,
        has_speculation,
    })
}

pub fn simulate_workload(
    workload: &Workload,
    options: &SimulateOptions,
) -> Result<SimulationReport> {
    ensure!(
        options.bandwidth > 0.0 && options.setup_time_factor >= 0.0,
        "--bandwidth must be positive and --setup-time-factor must not be negative"
    );
    let settings = parse_settings(&options.settings).context("invalid --set")?;
    let mut ground_truth = GroundTruth::new(workload)?;
    if options.exact_durations {
        for revision in &mut ground_truth.revisions {
            revision.renamed_packages.clear();
        }
    }
    let roster = FleetRoster::new(&workload.fleet, options.policy);
    let lower_bound = compute_lower_bound(workload, &ground_truth, &roster);
    let create_world = || world::World::new(workload, &ground_truth, &roster, options, settings);
    let mut world = create_world()?;
    let bound_ms = lower_bound.p100.bound_ms;
    if let Some(path) = &options.setup_file {
        if !path.exists() {
            script::run_setup(&mut world, bound_ms)?;
            world.save_setup(path)?;
            drop(world);
            world = create_world()?;
        }
        world.restore_setup(path)?;
    }
    script::run_setup(&mut world, bound_ms)?;
    script::run_rebuild(&mut world, bound_ms)?;
    let (measurements, details) = world.finish()?;
    let rollout = RolloutReport::new(
        workload,
        &ground_truth,
        options.policy.as_str(),
        lower_bound,
        measurements,
    );
    Ok(SimulationReport { rollout, details })
}
