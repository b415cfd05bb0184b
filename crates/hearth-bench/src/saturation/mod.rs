//! `hearth-bench saturation`: what one kind of client achieves above its servers' capacity, and afterward.
//!
//! Operations arrive at a fixed rate that does not slow down with the system, and each retries as the
//! product does. Its latency counts from its arrival.

mod limits;
mod loads;
mod machine;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::limits::enter_network_namespace;
use self::loads::{Clients, LoadOptions, Servers};
use crate::report::{ReportOptions, Violations, select_quantile};

/// The offered share of the capacity outside an overload.
const BASE_FACTOR: f64 = 0.6;
const WARM_UP_DURATION: Duration = Duration::from_secs(5);
const PAUSE_DURATION: Duration = Duration::from_secs(10);
/// A backlog has this multiple of the time in which it would drain at the capacity.
const DRAIN_TIMEOUT_FACTOR: f64 = 2.0;
const MIN_THROUGHPUT_SHARE: f64 = 0.85;
const MAX_LATENCY_RATIO: f64 = 2.0;

#[derive(Debug, clap::Args)]
pub struct SaturationCommand {
    #[command(flatten)]
    load: LoadOptions,
    /// Each is a multiple of the capacity to offer, or `pause`. They run in this order.
    #[arg(
        long = "disturbance",
        value_name = "FACTOR",
        value_delimiter = ',',
        default_value = "2,4,pause",
        value_parser = parse_disturbance
    )]
    disturbances: Vec<Disturbance>,
    #[arg(long, default_value_t = 60)]
    overload_seconds: u32,
    /// The length of the phases that measure the capacity and the latency.
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    sample_seconds: u32,
    /// Holds the temporary data.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Clone, Copy)]
enum Disturbance {
    Overload(f64),
    Pause,
}

fn parse_disturbance(text: &str) -> Result<Disturbance, &'static str> {
    match text.parse() {
        Ok(factor) if (1.0..=100.0).contains(&factor) => Ok(Disturbance::Overload(factor)),
        _ if text == "pause" => Ok(Disturbance::Pause),
        _ => Err("expected a number from 1 to 100, or `pause`"),
    }
}

/// The operations that ended in one phase.
#[derive(Debug, Default, Serialize)]
struct PhaseReport {
    name: String,
    seconds: f64,
    /// The successful operations a second, over the capacity.
    throughput_share: f64,
    success_count: usize,
    failure_count: usize,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
    /// The operations that were unfinished at its end.
    backlog_count: usize,
    election_count: usize,
    last_error: Option<String>,
}

#[derive(Debug, Default, Serialize)]
struct SaturationReport {
    capacity_per_second: f64,
    phases: Vec<PhaseReport>,
    missed_targets: Vec<String>,
    #[serde(flatten)]
    violations: Violations,
}

#[derive(Clone, Copy)]
enum Arrivals {
    /// An operation starts when another ends.
    Concurrency(usize),
    /// This multiple of the capacity.
    Factor(f64),
}

struct Driver {
    servers: Servers,
    clients: Arc<Clients>,
    /// Each returns its index, its arrival, and whether its answer was right.
    operations: JoinSet<(usize, Instant, Result<bool>)>,
    unfinished_indexes: BTreeSet<usize>,
    operation_count: usize,
    report: SaturationReport,
}

impl Driver {
    fn start_operation(&mut self, arrival: Instant) {
        let clients = self.clients.clone();
        let index = self.operation_count;
        self.operation_count += 1;
        self.unfinished_indexes.insert(index);
        self.operations
            .spawn(async move { (index, arrival, clients.run_operation(index).await) });
    }

    /// Ends after `duration`, or once `is_finished` holds for the indexes of the unfinished operations.
    async fn run_phase(
        &mut self,
        name: String,
        arrivals: Arrivals,
        duration: Duration,
        mut is_finished: impl FnMut(&BTreeSet<usize>) -> bool,
    ) -> Result<&PhaseReport> {
        let started_at = Instant::now();
        let deadline = started_at + duration;
        let capacity = self.report.capacity_per_second;
        let mut phase = PhaseReport {
            name,
            ..PhaseReport::default()
        };
        let mut latencies_ms = Vec::new();
        let mut next_arrival = started_at;
        while Instant::now() < deadline && !is_finished(&self.unfinished_indexes) {
            let wake_time = match arrivals {
                Arrivals::Concurrency(count) => {
                    (self.operations.len()..count)
                        .for_each(|_| self.start_operation(Instant::now()));
                    deadline
                }
                Arrivals::Factor(factor) => {
                    while next_arrival <= Instant::now().min(deadline) {
                        self.start_operation(next_arrival);
                        next_arrival += Duration::from_secs_f64(1.0 / (factor * capacity));
                    }
                    next_arrival.min(deadline)
                }
            };
            let (index, arrival, result) = tokio::select! {
                Some(ended) = self.operations.join_next() => ended?,
                () = sleep_until(wake_time) => continue,
            };
            self.unfinished_indexes.remove(&index);
            match result {
                Ok(true) => latencies_ms.push(arrival.elapsed().as_secs_f64() * 1e3),
                Ok(false) => self.report.violations.add("P1: an install is wrong"),
                Err(error) => {
                    phase.failure_count += 1;
                    phase.last_error = Some(format!("{error:#}"));
                }
            }
        }
        phase.seconds = started_at.elapsed().as_secs_f64();
        phase.success_count = latencies_ms.len();
        phase.throughput_share = latencies_ms.len() as f64 / phase.seconds / capacity;
        phase.p50_ms = select_quantile(&mut latencies_ms, 0.5);
        phase.p99_ms = select_quantile(&mut latencies_ms, 0.99);
        phase.backlog_count = self.operations.len();
        phase.election_count = self.servers.take_election_count();
        tracing::info!("{phase:.2?}");
        self.servers.check_running()?;
        Ok(self.report.phases.push_mut(phase))
    }

    async fn run_fixed_phase(
        &mut self,
        name: impl Into<String>,
        arrivals: Arrivals,
        duration: Duration,
    ) -> Result<&PhaseReport> {
        self.run_phase(name.into(), arrivals, duration, |_| false)
            .await
    }

    /// Measures the throughput with `concurrency` operations at a time, and lets them finish.
    async fn measure_capacity(&mut self, concurrency: usize, duration: Duration) -> Result<()> {
        let arrivals = Arrivals::Concurrency(concurrency);
        self.run_fixed_phase("warm-up", arrivals, WARM_UP_DURATION)
            .await?;
        let phase = self.run_fixed_phase("capacity", arrivals, duration).await?;
        ensure!(phase.success_count > 0, "no operation succeeded: {phase:?}");
        self.report.capacity_per_second = phase.success_count as f64 / phase.seconds;
        self.report.phases.clear();
        while self.operations.join_next().await.is_some() {}
        self.unfinished_indexes.clear();
        Ok(())
    }

    fn check_target(&mut self, is_met: bool, target: &str) {
        if let Some(phase) = self.report.phases.last().filter(|_| !is_met) {
            let description = format!("{}: {target}", phase.name);
            self.report.missed_targets.push(description);
        }
    }
}

impl SaturationCommand {
    pub fn run(&self) -> Result<ExitCode> {
        enter_network_namespace()?;
        fs_err::create_dir_all(&self.directory)?;
        let directory = tempfile::tempdir_in(&self.directory)?;
        let report = tokio::runtime::Runtime::new()?.block_on(self.measure(directory.path()))?;
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    /// Returns the offered factor and the duration of `disturbance`, and the timeout of its backlog.
    fn describe_disturbance(&self, disturbance: Disturbance) -> (f64, Duration, Duration) {
        let (factor, duration, served_factor) = match disturbance {
            Disturbance::Overload(factor) => {
                let duration = Duration::from_secs(self.overload_seconds.into());
                (factor, duration, 1.0)
            }
            Disturbance::Pause => (BASE_FACTOR, PAUSE_DURATION, 0.0),
        };
        let drain_duration = duration.mul_f64((factor - served_factor) / (1.0 - BASE_FACTOR));
        let drain_timeout = drain_duration.mul_f64(DRAIN_TIMEOUT_FACTOR) + duration;
        (factor, duration, drain_timeout)
    }

    async fn measure(&self, directory: &Path) -> Result<SaturationReport> {
        let (servers, clients) = self.load.start_network(directory).await?;
        let mut driver = Driver {
            servers,
            clients: Arc::new(clients),
            operations: JoinSet::new(),
            unfinished_indexes: BTreeSet::new(),
            operation_count: 0,
            report: SaturationReport::default(),
        };
        let sample_duration = Duration::from_secs(self.sample_seconds.into());
        driver
            .measure_capacity(self.load.get_concurrency(), sample_duration)
            .await?;
        let capacity = driver.report.capacity_per_second;
        let base_load = Arrivals::Factor(BASE_FACTOR);
        let phase = driver
            .run_fixed_phase("undisturbed", base_load, sample_duration)
            .await?;
        let max_latencies_ms = [phase.p50_ms, phase.p99_ms].map(|ms| Some(ms? * MAX_LATENCY_RATIO));
        let max_drained_count =
            (max_latencies_ms[0].unwrap_or(0.0) / 1e3 * BASE_FACTOR * capacity) as usize + 1;
        for &disturbance in &self.disturbances {
            let (factor, duration, drain_timeout) = self.describe_disturbance(disturbance);
            let is_pause = matches!(disturbance, Disturbance::Pause);
            let name = if is_pause {
                "pause".to_owned()
            } else {
                format!("{factor}x")
            };
            driver.servers.set_paused(is_pause);
            let phase = driver
                .run_fixed_phase(&name, Arrivals::Factor(factor), duration)
                .await?;
            let has_throughput = phase.throughput_share >= MIN_THROUGHPUT_SHARE;
            let has_election = phase.election_count > 0;
            driver.servers.set_paused(false);
            driver.check_target(is_pause || has_throughput, "throughput");
            driver.check_target(is_pause || !has_election, "no election");

            // The last operations that arrived during the backlog must finish too.
            let mut end_index = None;
            let is_drained = |indexes: &BTreeSet<usize>| {
                if indexes.len() <= max_drained_count {
                    end_index.get_or_insert(indexes.last().map_or(0, |index| index + 1));
                }
                end_index.is_some_and(|index| indexes.range(..index).next().is_none())
            };
            let phase = driver
                .run_phase(
                    format!("{name}, drain"),
                    base_load,
                    drain_timeout,
                    is_drained,
                )
                .await?;
            let has_drained = phase.seconds < drain_timeout.as_secs_f64();
            let has_election = phase.election_count > 0;
            driver.check_target(has_drained, "the backlog drains");
            driver.check_target(is_pause || !has_election, "no election");
            let phase = driver
                .run_fixed_phase(format!("{name}, after"), base_load, sample_duration)
                .await?;
            let has_latency = [phase.p50_ms, phase.p99_ms]
                .into_iter()
                .zip(max_latencies_ms)
                .all(|(ms, max_ms)| ms.is_some() && ms <= max_ms);
            driver.check_target(has_latency, "latency");
        }
        Ok(driver.report)
    }
}
