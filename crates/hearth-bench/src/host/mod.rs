//! `hearth-bench host`: a process that runs some of a workload's machines as real builders, each
//! with its own key, connections and state.

mod cache;
mod executor;
mod links;
pub(crate) mod packages;
pub(crate) mod script;

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use hearth_builder::{Builder, InputCache};
use hearth_io::wire::{encode, fetch_borsh, fetch_bytes};
use hearth_io::{CancellationToken, ClientOptions, build_client};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

use cache::ScriptedCache;
use executor::{HostContext, ScriptedExecutor};
use links::{MirrorLinks, TrafficShaper, forward_reservations};
use script::*;

use crate::network::create_builder;
use crate::workload::Behaviour;

/// A host exits when the driver is unreachable for this long. It outlasts an injected partition.
const DRIVER_TIMEOUT: Duration = Duration::from_secs(120);
/// Spreads the downloads of the package table, which is megabytes for each of thousands of hosts.
const START_INTERVAL: Duration = Duration::from_millis(10);
/// The outputs that a machine keeps after their upload. They are in its host's memory.
const MAX_KEPT_OUTPUT_BYTES: u64 = 1 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug, clap::Args)]
pub struct HostCommand {
    /// The URL of the `hearth-bench run` process.
    #[arg(long)]
    driver_url: String,
    /// From 0 to the driver's `--host-count` minus 1.
    #[arg(long)]
    host_index: u32,
    #[arg(long, default_value_t = 1)]
    thread_count: usize,
    /// Holds the builders' unpacked inputs and their caches. Hosts may share it. The default is a temporary one.
    #[arg(long, value_name = "DIR")]
    cache_directory: Option<PathBuf>,
    /// During the untimed setup, download no input that another builder has stored in `--cache-directory`.
    // `large` needs it: its setup's downloads otherwise saturate the hosts. It is off by default because
    // hosts that all share one directory would leave each blob in only one volunteer's cache, and so
    // lose deltas. See journal/where-time-goes.md.
    #[arg(long, requires = "cache_directory")]
    share_setup_inputs: bool,
}

impl HostCommand {
    pub fn run(&self) -> Result<()> {
        hearth_io::fs::raise_open_file_limit();
        let mut builder = tokio::runtime::Builder::new_current_thread();
        if self.thread_count > 1 {
            builder = tokio::runtime::Builder::new_multi_thread();
            builder.worker_threads(self.thread_count);
        }
        builder.enable_all().build()?.block_on(self.run_machines())
    }

    async fn run_machines(&self) -> Result<()> {
        let http = build_client(&ClientOptions::default())?;
        let script_url = format!("{}{SCRIPT_PATH}/{}", self.driver_url, self.host_index);
        let script =
            retry_request(|| fetch_bytes(http.get(&script_url), MAX_MESSAGE_BYTES)).await?;
        let script: HostScript = serde_json::from_slice(&script)?;
        tokio::time::sleep(START_INTERVAL * self.host_index).await;
        let packages_url = format!("{}{PACKAGES_PATH}", self.driver_url);
        let packages =
            retry_request(|| fetch_borsh(http.get(&packages_url), MAX_MESSAGE_BYTES)).await?;
        let (state_sender, state) = watch::channel(DriverState::default());
        let host = Arc::new(HostContext {
            packages,
            node_pool: Default::default(),
            setup_time_factor: script.setup_time_factor,
            shares_setup_inputs: self.share_setup_inputs,
            state,
            started_runs: Default::default(),
            ended_runs: Default::default(),
            run_work_us: Default::default(),
            local_work_us: Default::default(),
        });
        let genesis = Arc::new(script.genesis.clone());
        let temporary_directory;
        let cache_directory = match &self.cache_directory {
            Some(directory) => directory.as_path(),
            None => {
                temporary_directory = tempfile::tempdir()?;
                temporary_directory.path()
            }
        };
        let mut tasks = JoinSet::new();
        let (mirrors, reservations) = MirrorLinks::new();
        let reservations_url = format!("{}{RESERVATIONS_PATH}", self.driver_url);
        tasks.spawn(forward_reservations(
            http.clone(),
            reservations_url,
            reservations,
        ));
        let mut machines = Vec::new();
        for machine in &script.machines {
            let shaper = TrafficShaper::new(
                &machine.machine,
                script.size_factor,
                script.are_mirrors_limited,
                mirrors.clone(),
                host.state.clone(),
            );
            let (url_overrides, cache_proxy) = shaper.start_proxies(&genesis, &mut tasks)?;
            let slot_multiplier = match machine.behaviour {
                Behaviour::Hoard { slot_multiplier } => slot_multiplier,
                _ => 1,
            };
            let builder = create_builder(
                genesis.clone(),
                machine
                    .list_keys()
                    .next()
                    .context("the machine has no key")?,
                machine.machine.get_platform(),
                machine.machine.slots * slot_multiplier,
                url_overrides,
                Some(cache_proxy),
                MAX_KEPT_OUTPUT_BYTES,
            )?;
            let mut served_cache = None;
            if machine.machine.serves_cache {
                let state = host.state.clone();
                let start = ScriptedCache::start(
                    &script,
                    machine,
                    &builder,
                    cache_directory,
                    shaper,
                    state,
                );
                served_cache = Some(start.await?);
            }
            let cache = InputCache::open_deduplicated(cache_directory, script.max_cache_bytes)?;
            let executor = Arc::new(ScriptedExecutor {
                host: host.clone(),
                machine_index: machine.index,
                behaviour: machine.behaviour,
                speed: machine.machine.speed,
                cache: Arc::new(cache),
                local_copies: Default::default(),
            });
            if script.is_restored {
                executor.restore_cache(cache_directory)?;
            }
            let machine = RunningMachine {
                builder,
                executor,
                served_cache,
            };
            machines.push(machine.clone());
            tasks.spawn(machine.run());
        }

        let measure_age = |time: &std::time::Instant| time.elapsed().as_micros() as u64;
        let report_url = format!("{}{REPORT_PATH}", self.driver_url);
        loop {
            if let Some(result) = tasks.try_join_next() {
                result??;
            }
            let started_runs = std::mem::take(&mut *host.started_runs.lock());
            let ended_runs = std::mem::take(&mut *host.ended_runs.lock());
            let state_version = state_sender.borrow().version;
            let listed_cache_count = machines
                .iter()
                .filter(|machine| !machine.is_offline(&state_sender.borrow()))
                .map(|machine| machine.builder.count_listed_caches() as u32)
                .fold(u32::MAX, u32::min);
            let send_report = || {
                let report = HostReport {
                    host_index: self.host_index,
                    state_version,
                    totals: HostTotals {
                        mirror_egress_bytes: mirrors.egress_bytes.load(Relaxed),
                        cache_egress_bytes: mirrors.cache_egress_bytes.load(Relaxed),
                        cache_request_count: mirrors.cache_request_count.load(Relaxed),
                        fleet_work_us: host.run_work_us.load(Relaxed)
                            + host.local_work_us.load(Relaxed),
                        local_work_us: host.local_work_us.load(Relaxed),
                    },
                    listed_cache_count,
                    started_runs: started_runs
                        .iter()
                        .map(|(action, start)| (*action, measure_age(start)))
                        .collect(),
                    ended_runs: ended_runs
                        .iter()
                        .map(|run| run.convert_times(|time| measure_age(&time)))
                        .collect(),
                };
                fetch_borsh(
                    http.post(&report_url).body(encode(&report)),
                    MAX_MESSAGE_BYTES,
                )
            };
            let state: DriverState = retry_request(send_report).await?;
            if state.version == state_version {
                tokio::time::sleep(Duration::from_millis(script.report_interval_ms)).await;
            } else {
                for machine in machines.iter().filter(|_| state.is_setup_saved) {
                    machine.executor.save_cache(cache_directory)?;
                    if let Some(cache) = &machine.served_cache {
                        cache.save_blob_ids()?;
                    }
                }
                state_sender.send_replace(state);
            }
        }
    }
}

pub(crate) async fn retry_request<T, F>(send: impl Fn() -> F) -> Result<T>
where
    F: Future<Output = Result<T, hearth_io::RequestError>>,
{
    let mut first_failure = None;
    loop {
        match send().await {
            Err(_) if first_failure.get_or_insert_with(Instant::now).elapsed() < DRIVER_TIMEOUT => {
                tokio::time::sleep(RETRY_DELAY).await
            }
            result => return result.context("cannot reach the driver"),
        }
    }
}

#[derive(Clone)]
struct RunningMachine {
    builder: Builder,
    executor: Arc<ScriptedExecutor>,
    served_cache: Option<Arc<ScriptedCache>>,
}

impl RunningMachine {
    fn is_offline(&self, state: &DriverState) -> bool {
        state
            .offline_machines
            .contains(&self.executor.machine_index)
    }

    /// Runs the builder whenever the machine is online. Going offline loses the runs in progress.
    async fn run(self) -> Result<()> {
        let mut state = self.executor.host.state.clone();
        let announce_cache = async || match &self.served_cache {
            Some(served) => {
                self.builder
                    .announce_cache(&served.cache, served.port)
                    .await
            }
            None => std::future::pending().await,
        };
        loop {
            state.wait_for(|state| !self.is_offline(state)).await?;
            tokio::select! {
                _ = self.builder.run(self.executor.clone(), CancellationToken::new()) => anyhow::bail!("a builder stopped"),
                () = announce_cache() => {}
                _ = state.wait_for(|state| self.is_offline(state)) => {}
            }
        }
    }
}
