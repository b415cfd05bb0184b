//! `hearth-bench run`: a workload on real node processes, sockets, signatures and disks.
//!
//! This process is the driver. It plays the events, watches the log and the mirrors from outside,
//! and checks every result. The builders run in [`crate::host`] processes.

mod adversary;
mod check;
mod clock;
mod driver;
mod fault_cost;
mod fleet;
mod honest_build;
mod installs;
mod network;
mod observer;
mod phases;
mod replacement;
mod saved_setup;
mod submitter;
mod timings;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use hearth_core::{OperatorId, PublicKey};
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::{ClientOptions, build_client};
use hearth_transfer::Uploader;
use serde::Serialize;
use tokio::task::JoinSet;

use self::adversary::Adversary;
use self::check::Checker;
use self::driver::Driver;
use self::fault_cost::FaultCost;
use self::fleet::FleetDriver;
use self::installs::{InstallFigures, Installer};
use self::network::{DRIVER_ROLE, Network, Usage};
use self::observer::Observer;
use self::saved_setup::{
    INPUTS_DIRECTORY_NAME, NETWORK_DIRECTORY_NAME, complete_setup, restore_setup,
};
pub(crate) use self::submitter::BASE_CHANNEL;
use self::submitter::{Submitter, assign_channels};
use crate::account::Account;
use crate::bound::compute_lower_bound;
use crate::ground_truth::GroundTruth;
use crate::network::{create_devnet_options, create_publisher};
use crate::recipes::create_base_recipes;
use crate::remote::RemoteOptions;
use crate::report::{ReportOptions, select_quantile};
use crate::rollout::RolloutReport;
use crate::roster::{FleetRoster, PolicyName};
use crate::workload::{Fleet, Workload};

const MACHINES_PER_HOST: usize = 80;
/// The connections between builders and caches that one host holds. Some pairs have several, and a
/// process may be limited to 20,000 descriptors.
const MAX_CACHE_SOCKETS_PER_HOST: usize = 10_000;
/// A cache's connections on average. At most a quarter of the descriptor limit stay open.
const MAX_SOCKETS_PER_CACHE: usize = 2_000;

/// Each builder has three sockets for each cache, with its proxy's, and each cache one for each reader.
fn choose_host_count(fleet: &Fleet) -> usize {
    let serves_caches = Vec::from_iter(
        fleet
            .list_machines()
            .map(|(_, machine)| machine.serves_cache),
    );
    let machine_count = serves_caches.len();
    let cache_count = serves_caches.iter().filter(|&&serves| serves).count();
    let reader_count = machine_count.min(MAX_SOCKETS_PER_CACHE);
    let is_sufficient = |&host_count: &usize| {
        (0..host_count).all(|host_index| {
            let machines = serves_caches.iter().skip(host_index).step_by(host_count);
            let socket_counts =
                machines.map(|&serves| 3 * cache_count + usize::from(serves) * reader_count);
            socket_counts.sum::<usize>() <= MAX_CACHE_SOCKETS_PER_HOST
        })
    };
    let mut host_counts = machine_count.div_ceil(MACHINES_PER_HOST)..machine_count;
    host_counts.find(is_sufficient).unwrap_or(machine_count)
}

#[derive(Debug, clap::Args)]
pub struct RunCommand {
    /// The workload's directory.
    #[arg(value_name = "DIR")]
    workload_directory: PathBuf,
    #[arg(long, default_value = "default")]
    policy: PolicyName,
    /// Multiplies every duration of the untimed setup phase.
    #[arg(long, default_value_t = 0.1)]
    setup_time_factor: f64,
    /// The disk space that each machine has for unpacked inputs, before the size factor.
    #[arg(long, default_value_t = 20)]
    input_cache_gib: u32,
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(1..))]
    replica_count: u16,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    scheduler_count: u16,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    mirror_count: u16,
    /// The number of builder host processes. The default is one for 80 machines, or as many as the
    /// connections to caches need.
    #[arg(long)]
    host_count: Option<usize>,
    /// Afterwards, repeat background jobs on the idle network, and report how much slower they were.
    #[arg(long)]
    compare_idle_jobs: bool,
    /// Keep the nodes' data and logs in this new directory, instead of a temporary one.
    #[arg(long, value_name = "DIR")]
    work_directory: Option<PathBuf>,
    /// Run only the setup phase, and leave its result in this new directory.
    #[arg(long, value_name = "DIR", conflicts_with_all = ["work_directory", "restore_setup"])]
    save_setup: Option<PathBuf>,
    /// Start from a copy of a saved setup.
    #[arg(long, value_name = "DIR")]
    restore_setup: Option<PathBuf>,
    #[command(flatten)]
    report: ReportOptions,
    /// Start no builder hosts, and wait for `--host-count` of `hearth-bench host` to dial in.
    #[arg(long, requires = "host_count")]
    remote_hosts: bool,
    #[command(flatten)]
    remote: RemoteOptions,
}

#[derive(Serialize)]
struct RunReport {
    #[serde(flatten)]
    rollout: RolloutReport,
    #[serde(flatten)]
    installs: InstallFigures,
    /// How a synthetic build passes its time.
    build_mode: &'static str,
    setup_time_factor: f64,
    setup_ms: f64,
    /// The time until the log acknowledged the release of `base`, with all its recipes.
    base_publish_ms: Option<f64>,
    /// The same for the final revision.
    publish_ms: Option<f64>,
    level_p50_ms: Option<f64>,
    background_slowdown_p50: Option<f64>,
    background_slowdown_p99: Option<f64>,
    /// The time of the latest fix's libraries and check on the idle network.
    #[serde(skip_serializing_if = "Option::is_none")]
    fix_idle_ms: Option<f64>,
    node_faults: Vec<FaultCost>,
    replica_count: usize,
    scheduler_count: usize,
    mirror_count: usize,
    host_count: usize,
    log_size: u64,
    /// The CPU time of all roles during `rebuild`, over `run_count`, if they run on this machine.
    cpu_us_per_run: Option<f64>,
    /// What volunteers' caches received during `rebuild`, also from each other.
    cache_request_count: u64,
    /// By role. CPU time covers the `rebuild` phase, and memory the whole run until its end.
    usage: BTreeMap<&'static str, Usage>,
    account: Option<Account>,
}

/// A running network, and the tasks that watch it.
struct Session {
    driver: Arc<Driver>,
    key_owners: HashMap<PublicKey, OperatorId>,
    /// These end only on an error.
    watchers: JoinSet<Result<()>>,
}

impl RunCommand {
    pub fn run(&self) -> Result<ExitCode> {
        ensure!(
            self.setup_time_factor >= 0.0,
            "--setup-time-factor must not be negative"
        );
        let workload = Arc::new(Workload::load(&self.workload_directory)?);
        let temporary_directory = tempfile::Builder::new().prefix("hearth-bench-").tempdir()?;
        let directory = self
            .save_setup
            .as_deref()
            .or(self.work_directory.as_deref())
            .unwrap_or(temporary_directory.path());
        let result = tokio::runtime::Runtime::new()?.block_on(async {
            tokio::select! {
                result = self.run_workload(workload, directory) => result,
                _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
            }
        });
        // Client stores are read-only trees, which a plain recursive removal cannot delete.
        hearth_io::remove_tree(temporary_directory.path())?;
        let Some(report) = result? else {
            return Ok(ExitCode::SUCCESS);
        };
        self.report
            .write_report(&report, report.rollout.violations.violation_count)
    }

    fn get_node_count(&self, role: Role) -> usize {
        let local_count = match role {
            Role::Log => self.replica_count,
            Role::Scheduler => self.scheduler_count,
            Role::Mirror => self.mirror_count,
            Role::Builder => 0,
        };
        self.remote.count_nodes(role, local_count.into())
    }

    fn get_host_count(&self, workload: &Workload) -> usize {
        let machine_count = workload.fleet.list_machines().count();
        let choose_count = || choose_host_count(&workload.fleet);
        self.host_count
            .unwrap_or_else(choose_count)
            .clamp(1, machine_count)
    }

    fn compute_setup_hash(&self, workload: &Workload) -> [u8; 32] {
        let node_counts =
            [Role::Log, Role::Scheduler, Role::Mirror].map(|role| self.get_node_count(role));
        workload.compute_setup_hash(&(
            (
                self.policy.as_str(),
                self.setup_time_factor,
                self.input_cache_gib,
            ),
            (node_counts, self.get_host_count(workload)),
        ))
    }

    /// Returns `None` if it only saves the setup.
    async fn run_workload(
        &self,
        workload: Arc<Workload>,
        directory: &Path,
    ) -> Result<Option<RunReport>> {
        let roster = FleetRoster::new(&workload.fleet, self.policy);
        let Session {
            driver,
            key_owners,
            mut watchers,
        } = self
            .start_session(workload.clone(), &roster, directory)
            .await?;
        let run_phases = async {
            let setup_start = Instant::now();
            driver.run_setup().await?;
            if self.save_setup.is_some() {
                driver.save_caches().await?;
                return Ok(None);
            }
            driver.prepare_rebuild().await?;
            let setup_times = driver.network.read_cpu_times();
            let start = Instant::now();
            driver.run_rebuild(start).await?;
            let usage = driver.network.read_usage(&setup_times);
            driver.fleet.synchronize_hosts().await?;
            let totals = driver.fleet.list_totals();
            driver.run_after_rebuild().await?;
            let mut slowdowns = Vec::new();
            if self.compare_idle_jobs {
                slowdowns = driver.compute_job_slowdowns(&driver.repeat_jobs_when_idle().await?);
            }
            driver.finish_work().await?;
            let fix_idle_ms = driver.measure_idle_fix_ms().await?;
            anyhow::Ok(Some((
                start - setup_start,
                start,
                usage,
                totals,
                slowdowns,
                fix_idle_ms,
            )))
        };
        let result = tokio::select! {
            result = run_phases => result,
            Some(result) = watchers.join_next() => result?.and(Err(anyhow::anyhow!("a watcher ended"))),
        };
        watchers.shutdown().await;
        driver.network.stop_processes();
        let Some((setup_duration, start, usage, totals, mut slowdowns, fix_idle_ms)) = result?
        else {
            complete_setup(directory, self.compute_setup_hash(&workload))?;
            return Ok(None);
        };

        let ground_truth = &driver.ground_truth;
        let (mut measurements, node_faults, account) = driver.collect_measurements(start)?;
        for host in &totals {
            measurements.mirror_egress_bytes += host.mirror_egress_bytes;
            measurements.cache_egress_bytes += host.cache_egress_bytes;
            measurements.fleet_work_ms += host.fleet_work_us as f64 / 1000.0;
            measurements.local_work_ms += host.local_work_us as f64 / 1000.0;
        }
        if let Some(stalled_at) = *driver.stalled_at.lock() {
            let seconds = (stalled_at - start).as_secs();
            measurements.violations.add(format!(
                "P4: the rebuild had stalled after {seconds} s, so its remaining events were dropped"
            ));
        }
        let level_p50_ms = driver.compute_level_p50_ms();
        let observations = &driver.observer.observations.lock();
        let policy = self.policy;
        Checker {
            workload: &workload,
            ground_truth,
            roster: &roster,
            policy,
            key_owners,
            observations,
            final_packages: driver.submitter.list_recipes(ground_truth.final_revision)?,
        }
        .check_run(&mut measurements)?;
        let installs = driver
            .installer
            .summarize_installs(&mut measurements.violations);
        let lower_bound = compute_lower_bound(&workload, ground_truth, &roster);
        let get_publish_ms = |revision| driver.publish_times_ms.lock().get(&revision).copied();
        let role_usages = usage.iter().filter(|(role, _)| **role != DRIVER_ROLE);
        let cpu_seconds: f64 = role_usages.map(|(_, usage)| usage.cpu_seconds).sum();
        let is_local = !self.remote_hosts && !self.remote.has_remote_nodes();
        Ok(Some(RunReport {
            cpu_us_per_run: (is_local && measurements.run_count > 0)
                .then(|| cpu_seconds * 1e6 / measurements.run_count as f64),
            rollout: RolloutReport::new(
                &workload,
                ground_truth,
                policy.as_str(),
                lower_bound,
                measurements,
            ),
            installs,
            level_p50_ms,
            fix_idle_ms,
            node_faults,
            background_slowdown_p50: select_quantile(&mut slowdowns, 0.5),
            background_slowdown_p99: select_quantile(&mut slowdowns, 0.99),
            build_mode: "sleep",
            setup_time_factor: self.setup_time_factor,
            setup_ms: setup_duration.as_secs_f64() * 1000.0,
            base_publish_ms: get_publish_ms(0),
            publish_ms: get_publish_ms(ground_truth.final_revision),
            replica_count: self.get_node_count(Role::Log),
            scheduler_count: self.get_node_count(Role::Scheduler),
            mirror_count: self.get_node_count(Role::Mirror),
            host_count: self.get_host_count(&workload),
            log_size: observations.state.get_size(),
            cache_request_count: totals.iter().map(|host| host.cache_request_count).sum(),
            usage,
            account,
        }))
    }

    async fn start_session(
        &self,
        workload: Arc<Workload>,
        roster: &FleetRoster,
        directory: &Path,
    ) -> Result<Session> {
        let ground_truth = Arc::new(GroundTruth::new(&workload)?);
        let base_recipes = create_base_recipes(&workload)?;
        let channels = assign_channels(&workload, &ground_truth)?;
        let mut channel_names: BTreeSet<_> = channels.values().cloned().collect();
        channel_names.insert(BASE_CHANNEL.parse()?);
        let options = DevnetOptions {
            replica_count: self.get_node_count(Role::Log),
            scheduler_count: self.get_node_count(Role::Scheduler),
            mirror_count: self.get_node_count(Role::Mirror),
            target_policy: self.policy.to_draw_policy(),
            channels: channel_names.into_iter().collect(),
            ..create_devnet_options(directory.join(NETWORK_DIRECTORY_NAME))?
        };
        let http = build_client(&ClientOptions::default())?;
        let mut devnet = Devnet::create(options)?;
        if let Some(setup_directory) = &self.restore_setup {
            let setup_hash = self.compute_setup_hash(&workload);
            restore_setup(setup_directory, setup_hash, directory, &mut devnet, &http)?;
        }
        let host_count = self.get_host_count(&workload);
        let is_restored = self.restore_setup.is_some();
        let fleet = Arc::new(FleetDriver::new(
            &workload,
            host_count,
            self.get_node_count(Role::Mirror),
            self.setup_time_factor,
            self.input_cache_gib,
            &devnet.curator_key,
            is_restored,
        ));
        // The mirrors of a large setup check their files while the observer replays the log.
        let awaited_roles = [Role::Log, Role::Scheduler];
        let driver_url = self
            .remote
            .start_nodes(&mut devnet, &http, fleet.create_router(), &awaited_roles)
            .await?;
        let genesis = devnet.genesis.clone();
        let log = devnet.log.clone();
        let operators = fleet.describe_operators(&workload, roster)?;
        if !is_restored {
            devnet.admit_operators(&operators).await?;
        }
        fleet.genesis.set(genesis.clone())?;
        let key_owners = operators
            .iter()
            .zip(0..)
            .flat_map(|(operator, id)| {
                operator
                    .builder_keys
                    .iter()
                    .map(move |&key| (key, OperatorId(id)))
            })
            .collect();

        let observer = Arc::new(Observer::new(http.clone(), &genesis)?);
        let uploader = Uploader::new(http.clone(), &genesis, str::to_owned);
        let adversary = Adversary::new(
            workload.clone(),
            fleet.clone(),
            devnet.network,
            log.clone(),
            uploader,
        );
        let (event_sender, event_receiver) = tokio::sync::mpsc::unbounded_channel();
        let mut watchers = JoinSet::new();
        let (_, restored_size) = log.fetch_entries(0, Duration::ZERO).await?;
        watchers.spawn(
            observer
                .clone()
                .follow_log(log, restored_size, event_sender),
        );
        watchers.spawn(Arc::new(adversary).react_to_log(event_receiver));
        for url in &genesis.services.mirror_urls {
            watchers.spawn(observer.clone().follow_mirror(url.clone()));
        }
        let publisher = create_publisher(&devnet, &http);
        let network = Network::new(http, devnet);
        if !self.remote_hosts {
            network.start_hosts(
                &driver_url,
                host_count,
                &directory.join(INPUTS_DIRECTORY_NAME),
            )?;
        }
        let driver = Arc::new(Driver {
            installer: Installer::new(&workload, &genesis, self.policy, directory.join("clients"))?,
            submitter: Submitter::new(publisher, ground_truth.clone(), base_recipes),
            workload,
            ground_truth,
            network,
            fleet,
            observer,
            channels,
            restored_size: is_restored.then_some(restored_size),
            event_tasks: Default::default(),
            background_jobs: Default::default(),
            faults: Default::default(),
            stalled_at: Default::default(),
            publish_times_ms: Default::default(),
        });
        Ok(Session {
            driver,
            key_owners,
            watchers,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::{GenerateOptions, Shape, generate_workload};

    #[test]
    fn the_whole_fleet_of_large_shares_a_few_hundred_hosts() {
        let options = GenerateOptions {
            operator_count: Some(1_000),
            ..GenerateOptions::new(Shape::Large, 0.002)
        };
        let host_count = choose_host_count(&generate_workload(&options).unwrap().fleet);
        assert!((125..500).contains(&host_count), "{host_count}");
    }
}
