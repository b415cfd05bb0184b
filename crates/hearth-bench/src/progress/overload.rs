//! `hearth-bench overload`: a rebuild and small releases beside watchers and floods of requests.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use hearth_api::status::StatusClient;
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::{ClientOptions, build_client};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::loads::{Clients, Load, Targets, format_name};
use super::{SmallReleases, list_nodes, publish_packages, write_package};
use crate::network::{create_devnet_options, create_publisher};
use crate::process::{read_cpu_seconds, read_peak_memory_bytes};
use crate::report::{ReportOptions, Violations};

const REBUILD_CHANNEL: &str = "staging";
const LEVEL_WIDTH: usize = 1_000;
/// The size of the blob that the downloads request.
const SOURCE_BYTES: usize = 2 << 20;
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// The clients that measure a node's capacity.
const CAPACITY_CLIENT_COUNT: u32 = 16;
const MAX_RECOVERY_DURATION: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct OverloadCommand {
    /// The load of each phase [default: each kind, with a phase without load before and after it].
    #[arg(long = "load", value_name = "KIND", value_delimiter = ',')]
    loads: Vec<Load>,
    #[arg(long, default_value_t = 40_000, value_parser = clap::value_parser!(u32).range(1..))]
    packages: u32,
    /// The CPU time of each build. With 0, the log and the planner limit the rebuild.
    #[arg(long, default_value_t = 20)]
    build_ms: u64,
    #[arg(long, default_value_t = 10_000)]
    watchers: u32,
    /// The clients of a flood. Each sends its next request at once, whatever the answer.
    #[arg(long, default_value_t = 512)]
    connections: u32,
    /// Replaces a flood's clients: its node is confined to one core, and is then offered this many
    /// times the requests that it answered there.
    #[arg(long)]
    capacity_factor: Option<f64>,
    /// Each load is offered for this long before its phase is measured.
    #[arg(long, default_value_t = 10)]
    warm_up_seconds: u32,
    #[arg(long, default_value_t = 20)]
    phase_seconds: u64,
    /// Holds the temporary data.
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    directory: PathBuf,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Serialize)]
struct PhaseReport {
    load: Load,
    capacity_per_second: Option<f64>,
    answers_per_second: f64,
    errors_per_second: f64,
    /// The pace of the rebuild.
    entries_per_second: f64,
    /// Of all replicas together.
    log_cores: f64,
    planner_cores: f64,
    /// Of the node that gets the load, during the phase.
    peak_bytes: u64,
    /// `None` if a release stalled.
    max_release_seconds: Option<f64>,
    /// From the end of a flood until its node answers promptly. `None` if it does not.
    recovery_seconds: Option<f64>,
}

#[derive(Debug, Default, Serialize)]
struct OverloadReport {
    phases: Vec<PhaseReport>,
    #[serde(flatten)]
    violations: Violations,
}

impl OverloadCommand {
    pub fn run(&self) -> Result<ExitCode> {
        fs_err::create_dir_all(&self.directory)?;
        let directory = tempfile::tempdir_in(&self.directory)?;
        let report = tokio::runtime::Runtime::new()?.block_on(self.measure(directory.path()))?;
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    async fn measure(&self, directory: &std::path::Path) -> Result<OverloadReport> {
        let options = DevnetOptions {
            scheduler_count: 2,
            operator_count: 4,
            slot_count: 1,
            ..create_devnet_options(directory)?
        };
        let mut devnet = Devnet::create(options)?;
        let cache_index = devnet.list_indexes(Role::Builder)[0];
        let cache_config = toml::toml! { serve_cache.listen = "127.0.0.1:0" };
        devnet.nodes[cache_index].config.extend(cache_config);
        devnet.start().await?;
        let http = build_client(&ClientOptions::default())?;
        let mut text =
            "[[package]]\nname = \"source\"\nversion = \"1\"\nimport = { path = \"source\" }\n"
                .to_owned();
        for index in 0..self.packages as usize {
            let dependency = index.checked_sub(LEVEL_WIDTH).map(format_name);
            write_package(&mut text, &format_name(index), dependency, self.build_ms);
        }
        let publisher = create_publisher(&devnet, &http);
        let collection = tempfile::tempdir_in(directory)?;
        let source_path = collection.path().join("source");
        fs_err::write(
            &source_path,
            Vec::from_iter(rand::random_iter::<u8>().take(SOURCE_BYTES)),
        )?;
        let rebuild =
            publish_packages(&publisher, collection.path(), &text, REBUILD_CHANNEL).await?;
        let mut releases = SmallReleases::new(publisher, &devnet)?;
        let blob = hearth_blob::hash_path(&source_path)?;
        let targets = Arc::new(Targets::new(&devnet, &http, rebuild, self.packages, blob).await?);
        let mut loads = self.loads.clone();
        if loads.is_empty() {
            loads.push(Load::None);
            loads.extend(
                Load::value_variants()[1..]
                    .iter()
                    .flat_map(|load| [*load, Load::None]),
            );
        }
        let find_roles = async || {
            let [leader, planner] =
                [Role::Log, Role::Scheduler].map(|role| list_nodes(&devnet, &http, role));
            anyhow::Ok([leader.await?[0], planner.await?[0]])
        };
        let mut report = OverloadReport::default();
        for load in loads {
            let roles = find_roles().await?;
            let target = match load {
                Load::Reports | Load::Polls => roles[1],
                Load::Downloads | Load::Bundles => devnet.list_indexes(Role::Mirror)[0],
                Load::CacheDownloads => cache_index,
                _ => roles[0],
            };
            let clients = Clients::new(targets.clone(), load, devnet.nodes[target].url.clone())?;
            let phase = self
                .measure_phase(&devnet, clients, [roles[1], target], &mut releases)
                .await?;
            tracing::info!("{phase:.2?}");
            if phase.max_release_seconds.is_none() {
                report
                    .violations
                    .add(format!("a release stalled under the load {load:?}"));
            }
            if phase.recovery_seconds.is_none() {
                report.violations.add(format!(
                    "the load {load:?} left its node slow for {MAX_RECOVERY_DURATION:?}"
                ));
            }
            if find_roles().await? != roles {
                report.violations.add(format!(
                    "the load {load:?} deposed the leader or the planner"
                ));
            }
            report.phases.push(phase);
        }
        Ok(report)
    }

    async fn measure_phase(
        &self,
        devnet: &Devnet,
        clients: Arc<Clients>,
        [planner, target]: [usize; 2],
        releases: &mut SmallReleases,
    ) -> Result<PhaseReport> {
        let get_pid = |index: usize| devnet.nodes[index].get_pid().unwrap_or_default();
        let load = clients.load;
        let warm_up = Duration::from_secs(self.warm_up_seconds.into());
        let start_clients = |client_count| {
            JoinSet::from_iter((0..client_count).map(|index| {
                clients
                    .clone()
                    .run_client(warm_up / 2 * index / client_count)
            }))
        };
        let factor = self
            .capacity_factor
            .filter(|_| ![Load::None, Load::Watchers].contains(&load));
        let mut capacity_per_second = None;
        let mut tasks = match (load, factor) {
            (Load::None, _) => JoinSet::new(),
            (Load::Watchers, _) => start_clients(self.watchers),
            (_, None) => start_clients(self.connections),
            (_, Some(factor)) => {
                let mut first_core = CpuSet::new();
                first_core.set(0);
                set_affinity(get_pid(target), &first_core)?;
                let _tasks = start_clients(CAPACITY_CLIENT_COUNT);
                sleep(warm_up).await;
                let earlier_count = clients.get_counts()[0];
                sleep(warm_up).await;
                let rate = (clients.get_counts()[0] - earlier_count) / warm_up.as_secs_f64();
                capacity_per_second = Some(rate);
                JoinSet::from_iter([clients.clone().offer_requests(factor * rate)])
            }
        };
        sleep(warm_up).await;
        let read_counters = async || {
            let replicas = devnet.list_indexes(Role::Log).into_iter();
            let [answer_count, error_count] = clients.get_counts();
            anyhow::Ok([
                answer_count,
                error_count,
                devnet.log.fetch_size().await? as f64,
                replicas
                    .map(|index| read_cpu_seconds(get_pid(index)))
                    .sum::<Result<_>>()?,
                read_cpu_seconds(get_pid(planner))?,
            ])
        };
        let http = build_client(&ClientOptions::default())?;
        let observers = [StatusClient::new(http, &devnet.genesis, &devnet.genesis)];
        // This resets the peak: see proc_pid_clear_refs(5).
        fs_err::write(format!("/proc/{}/clear_refs", get_pid(target)), "5")?;
        let earlier = read_counters().await?;
        let started_at = Instant::now();
        let mut max_release_seconds = Some(0.0);
        while started_at.elapsed().as_secs() < self.phase_seconds {
            let seconds = releases.time_release(&observers).await?;
            max_release_seconds = seconds
                .zip(max_release_seconds)
                .map(|(new, max)| new.max(max));
            sleep(RELEASE_INTERVAL).await;
        }
        let later = read_counters().await?;
        let seconds = started_at.elapsed().as_secs_f64();
        tasks.try_join_next().transpose()?.transpose()?;
        drop(tasks);
        let recovery = tokio::time::timeout(MAX_RECOVERY_DURATION, clients.measure_recovery());
        let recovery_seconds = recovery.await.ok().transpose()?;
        set_affinity(get_pid(target), &sched_getaffinity(None)?)?;
        let get_rate = |index: usize| (later[index] - earlier[index]) / seconds;
        Ok(PhaseReport {
            load,
            capacity_per_second,
            answers_per_second: get_rate(0),
            errors_per_second: get_rate(1),
            entries_per_second: get_rate(2),
            log_cores: get_rate(3),
            planner_cores: get_rate(4),
            peak_bytes: read_peak_memory_bytes(get_pid(target))?,
            max_release_seconds,
            recovery_seconds,
        })
    }
}

/// Sets the cores of every thread of the process `pid`.
fn set_affinity(pid: u32, cores: &CpuSet) -> Result<()> {
    for entry in fs_err::read_dir(format!("/proc/{pid}/task"))? {
        let id = entry?.file_name().to_string_lossy().parse()?;
        match sched_setaffinity(Pid::from_raw(id), cores) {
            Err(rustix::io::Errno::SRCH) => {}
            result => result.with_context(|| format!("cannot set the cores of thread {id}"))?,
        }
    }
    Ok(())
}
