//! One run: draws a network and its scenarios from the seed, and checks the recorded history.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::ValueEnum;
use hearth_bench::faults::history::{Event, FinalState, Recorder, write_history};
use hearth_bench::faults::load::Load;
use hearth_bench::faults::report::{Report, create_report};
use hearth_bench::faults::truth::Truth;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use tracing_subscriber::EnvFilter;

use crate::cluster::Cluster;
use crate::faults::is_damaged_page_panic;
use crate::scenario::{Scenario, ScenarioKind};
use crate::{LOG_VARIABLE, kernel};

/// The clients of `hearth-bench faults` run this many times slower, so that faults can last longer.
const INTERVAL_FACTOR: u32 = 10;
const MAX_RELEASE_COUNT_PER_SCENARIO: usize = 6;
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(120);
const MIN_NETWORK_LATENCY: Duration = Duration::from_micros(50);
const MAX_NETWORK_LATENCIES_MS: [u64; 4] = [1, 1, 5, 30];

/// Runs a whole network in virtual time under random faults, and checks the five promises.
#[derive(clap::Parser)]
#[command(name = "hearth-simulation", version)]
pub(crate) struct Arguments {
    /// With the same binary and options, a seed repeats its run exactly.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Draw the latencies, the order of threads and the keys from another seed than the faults.
    #[arg(long, value_name = "SEED")]
    timing_seed: Option<u64>,
    /// How many scenarios follow each other.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=100))]
    scenario_count: u8,
    /// Draw only these kinds of scenario [default: all].
    #[arg(long = "scenario", value_name = "KIND", value_delimiter = ',')]
    scenario_kinds: Vec<ScenarioKind>,
    /// Where to create the run's directory, which is kept after a violation.
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    directory: PathBuf,
    /// Keep the run's directory without a violation too.
    #[arg(long)]
    keep: bool,
}

#[derive(Serialize)]
struct SimulationReport {
    /// The hash of the time and the bytes of everything that was sent.
    trace_hash: String,
    virtual_seconds: u64,
    scenarios: Vec<ScenarioKind>,
    #[serde(flatten)]
    promises: Report,
}

/// Sends all output to `simulation.log`, and records each panic as a crash.
fn initialize_logging(directory: &Path, recorder: Arc<Recorder>) -> Result<()> {
    kernel::set_log_file(fs_err::File::create(directory.join("simulation.log"))?.into_file());
    let filter = EnvFilter::try_from_env(LOG_VARIABLE)
        .unwrap_or_else(|_| EnvFilter::new("info,openraft=off"));
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(false)
        .without_time()
        .init();
    std::panic::set_hook(Box::new(move |panic| {
        let description = format!("{} {panic}", kernel::get_process_name());
        tracing::error!("{description}");
        if !is_damaged_page_panic(panic) {
            recorder.record_event(Instant::now(), Event::NodeExited { description });
        }
    }));
    Ok(())
}

impl Arguments {
    pub(crate) fn run(&self) -> Result<ExitCode> {
        let start = Instant::now();
        let directory = fs_err::canonicalize(&self.directory)?.join(format!(
            "hearth-simulation-{}-{:07}",
            self.seed,
            std::process::id()
        ));
        fs_err::create_dir(&directory)?;
        kernel::set_seed(self.timing_seed.unwrap_or(self.seed));
        let mut rng = StdRng::seed_from_u64(self.seed);
        let kinds = match &self.scenario_kinds[..] {
            [] => ScenarioKind::value_variants(),
            kinds => kinds,
        };
        let scenarios = (0..self.scenario_count)
            .map(|_| {
                kinds
                    .choose_weighted(&mut rng, |kind| kind.get_weight())
                    .copied()
            })
            .collect::<Result<Vec<_>, _>>()?;
        let release_count = 1 + scenarios.len() * MAX_RELEASE_COUNT_PER_SCENARIO;
        let truth = Arc::new(Truth::generate(release_count, &mut rng)?);
        let recorder = Arc::new(Recorder::default());
        initialize_logging(&directory, recorder.clone())?;
        // The pool's threads belong to the driver, so no fault stops them.
        rayon::ThreadPoolBuilder::new().build_global()?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let (state, failure) = runtime
            .block_on(run_network(&directory, &truth, &recorder, &scenarios, rng))
            .unwrap_or_else(|error| (FinalState::default(), Some(error)));
        let operations = recorder.take_operations();
        let mut promises = create_report(self.seed, &truth, &operations, &state)?;
        if let Some(error) = failure {
            promises.violations.add(format!("scenario: {error:#}"));
        }
        let has_violation = promises.violations.violation_count > 0;
        if has_violation || self.keep {
            write_history(&directory, &operations, &state)?;
            promises.kept_directory = Some(directory);
        } else {
            hearth_io::remove_tree(&directory)?;
        }
        let report = SimulationReport {
            trace_hash: kernel::compute_trace_hash().to_string(),
            virtual_seconds: start.elapsed().as_secs(),
            scenarios,
            promises,
        };
        println!("{}", serde_json::to_string(&report)?);
        // Dropping the runtime would let the nodes run on.
        std::process::exit(has_violation.into())
    }
}

/// Returns the final state, and the error of the scenario that failed. No later one runs.
async fn run_network(
    directory: &Path,
    truth: &Arc<Truth>,
    recorder: &Arc<Recorder>,
    scenarios: &[ScenarioKind],
    mut rng: StdRng,
) -> Result<(FinalState, Option<anyhow::Error>)> {
    let max_latency_ms =
        MAX_NETWORK_LATENCIES_MS[rng.random_range(0..MAX_NETWORK_LATENCIES_MS.len())];
    kernel::set_network_latency(MIN_NETWORK_LATENCY..Duration::from_millis(max_latency_ms));
    let cluster = Cluster::start(directory, truth, recorder, &mut rng)
        .await
        .context("the network does not start")?;
    let mut load = Load::new(
        &cluster.devnet,
        &cluster.fleet,
        truth.clone(),
        recorder.clone(),
    )?;
    load.interval_factor = INTERVAL_FACTOR;
    let bad_sources = load.start_bad_sources()?;
    let mut scenario = Scenario {
        cluster: &cluster,
        load: &load,
        rng,
    };
    let run_phases = async {
        let failure = scenario.run_all(scenarios).await.err();
        cluster.resume_machines();
        let healed_at = Instant::now();
        let catch_ups = load.measure_catch_up().await;
        let state = load
            .wait_for_completion(&bad_sources, healed_at + COMPLETION_TIMEOUT)
            .await;
        let completion_time = healed_at.elapsed();
        let failure = match failure {
            None => scenario.wait_for_copies().await.err(),
            failure => failure,
        };
        (
            FinalState {
                catch_ups,
                completion_time,
                ..state
            },
            failure,
        )
    };
    let (state, failure) = tokio::select! {
        result = run_phases => result,
        () = load.run_clients(&bad_sources) => bail!("the clients stopped"),
    };
    let replicas = load.read_replicas().await;
    Ok((FinalState { replicas, ..state }, failure))
}
