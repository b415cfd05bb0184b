//! `hearth-bench overload`: a rebuild and small releases beside watchers and floods of requests.

use std::convert::Infallible;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use clap::ValueEnum;
use hearth_api::log::{CONFIRM_PATH, ENTRIES_PATH, MAX_BODY_BYTES, RELEASE_STATUS_PATH};
use hearth_api::scheduler::{POLL_PATH, Poll};
use hearth_api::status::{RELEASES_PATH, StatusClient, StatusRequest};
use hearth_core::{
    Charter, Delegation, OperatorId, Platform, Release, SecretKey, Signed, Submission,
};
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::wire::{encode, fetch_bytes};
use hearth_io::{ClientOptions, build_client};
use hearth_verify::ConfirmationRequest;
use reqwest::RequestBuilder;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{SmallReleases, create_query, list_nodes, publish_packages, write_package};
use crate::network::{create_devnet_options, create_publisher};
use crate::process::{read_cpu_seconds, read_peak_memory_bytes};
use crate::report::{ReportOptions, Violations};

const REBUILD_CHANNEL: &str = "staging";
const LEVEL_WIDTH: usize = 1_000;
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Load {
    None,
    /// The polls of `status --wait`.
    Watchers,
    /// Signed reports from the leader, each on another package.
    Status,
    /// Confirmations from the leader, each of 16 packages.
    Confirmations,
    /// The leader's first page of entries.
    Entries,
    /// Reports from the planner, each on another package.
    Reports,
    /// Polls of the planner's node by one machine, which accepts no run.
    Polls,
}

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
    answers_per_second: f64,
    errors_per_second: f64,
    /// The pace of the rebuild.
    entries_per_second: f64,
    /// Of all replicas together.
    log_cores: f64,
    planner_cores: f64,
    leader_peak_bytes: u64,
    planner_peak_bytes: u64,
    /// `None` if a release stalled.
    max_release_seconds: Option<f64>,
}

#[derive(Debug, Default, Serialize)]
struct OverloadReport {
    phases: Vec<PhaseReport>,
    #[serde(flatten)]
    violations: Violations,
}

/// What the clients of one phase share.
struct Clients {
    genesis: Charter,
    rebuild: Release,
    package_count: u32,
    machine_key: SecretKey,
    leader_url: String,
    planner_url: String,
    answer_count: AtomicU64,
    error_count: AtomicU64,
}

impl Clients {
    fn count_result(&self, is_answered: bool) {
        (if is_answered {
            &self.answer_count
        } else {
            &self.error_count
        })
        .fetch_add(1, Relaxed);
    }

    async fn watch_rebuild(&self, http: reqwest::Client) -> Infallible {
        let client = StatusClient::new(http, &self.genesis, &self.genesis);
        let (channel, query) = (&self.rebuild.channel, create_query(&self.rebuild));
        loop {
            let result = client.poll_logged_status(channel, &query).await;
            self.count_result(result.is_ok());
            let delay = result.map_or(RELEASE_INTERVAL, |(_, delay)| delay);
            tokio::join!(sleep(delay), client.poll_planner_status(channel, &query));
        }
    }

    fn create_request(&self, http: &reqwest::Client, load: Load) -> Result<RequestBuilder> {
        let draw_name = || format_name(rand::random_range(0..self.package_count) as usize).parse();
        let (channel, mut query) = (self.rebuild.channel.clone(), create_query(&self.rebuild));
        let post_to_leader =
            |path: &str, body| http.post(self.leader_url.clone() + path).body(body);
        Ok(match load {
            Load::Status => {
                query.package = Some(draw_name()?);
                let request = StatusRequest {
                    nonce: rand::random(),
                    channel,
                    query,
                    baseline: None,
                };
                post_to_leader(RELEASE_STATUS_PATH, encode(&request))
            }
            Load::Confirmations => {
                let names = std::iter::repeat_with(draw_name)
                    .take(hearth_verify::MAX_CONFIRMED_PACKAGE_COUNT);
                let request = ConfirmationRequest {
                    nonce: rand::random(),
                    checkpoint: None,
                    channel,
                    release_sequence: None,
                    platform: Platform::get_host(),
                    packages: names.collect::<Result<_, _>>()?,
                    actions: Default::default(),
                    is_as_of_checkpoint: false,
                };
                post_to_leader(CONFIRM_PATH, encode(&request))
            }
            Load::Polls => {
                let poll = Poll {
                    sequence: SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64,
                    platform: Platform::get_host(),
                    profiles: Vec::new(),
                    slot_count: 0,
                    capacity: Default::default(),
                    is_accepting_runs: false,
                    closure_decoder_id: 0,
                    active_runs: Vec::new(),
                    finished_runs: Vec::new(),
                };
                let poll = Signed::new(&self.genesis.compute_network_id(), &self.machine_key, poll);
                http.post(self.planner_url.clone() + POLL_PATH)
                    .body(encode(&poll))
            }
            Load::Entries => http.get(format!("{}{ENTRIES_PATH}?start=0", self.leader_url)),
            _ => http.get(format!(
                "{}{RELEASES_PATH}/{channel}?skip_mirrors=true&package={}",
                self.planner_url,
                draw_name()?
            )),
        })
    }

    async fn flood_node(&self, http: reqwest::Client, load: Load) -> Result<Infallible> {
        loop {
            let request = self.create_request(&http, load)?.timeout(REQUEST_TIMEOUT);
            self.count_result(fetch_bytes(request, MAX_BODY_BYTES).await.is_ok());
        }
    }
}

fn format_name(index: usize) -> String {
    format!("package-{index}")
}

impl OverloadCommand {
    pub fn run(&self) -> Result<ExitCode> {
        fs_err::create_dir_all(&self.directory)?;
        let directory = tempfile::tempdir_in(&self.directory)?;
        let report = tokio::runtime::Runtime::new()?.block_on(self.measure(directory.path()))?;
        (self.report).write_report(&report, report.violations.violation_count)
    }

    async fn measure(&self, directory: &std::path::Path) -> Result<OverloadReport> {
        let options = DevnetOptions {
            scheduler_count: 2,
            operator_count: 4,
            slot_count: 1,
            ..create_devnet_options(directory)?
        };
        let (devnet, http) = (
            Devnet::launch(options).await?,
            build_client(&ClientOptions::default())?,
        );
        let mut text = String::new();
        for index in 0..self.packages as usize {
            let dependency = index.checked_sub(LEVEL_WIDTH).map(format_name);
            write_package(&mut text, &format_name(index), dependency, self.build_ms);
        }
        let (publisher, collection) = (
            create_publisher(&devnet, &http),
            tempfile::tempdir_in(directory)?,
        );
        let rebuild =
            publish_packages(&publisher, collection.path(), &text, REBUILD_CHANNEL).await?;
        let mut releases = SmallReleases::new(publisher, &devnet)?;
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
            let phase = self
                .measure_phase(&devnet, roles, &rebuild, &mut releases, load)
                .await?;
            tracing::info!("{phase:.2?}");
            if phase.max_release_seconds.is_none() {
                report
                    .violations
                    .add(format!("a release stalled under the load {load:?}"));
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
        [leader, planner]: [usize; 2],
        rebuild: &Release,
        releases: &mut SmallReleases,
        load: Load,
    ) -> Result<PhaseReport> {
        let get_url = |index: usize| devnet.nodes[index].url.clone().unwrap_or_default();
        let get_pid = |index: usize| devnet.nodes[index].get_pid().unwrap_or_default();
        let machine_key = SecretKey::generate();
        let delegation = Delegation {
            operator: OperatorId(0),
            key: machine_key.public_key(),
        };
        let delegation = Signed::new(&devnet.network, &devnet.operators[0].root_key, delegation);
        devnet
            .log
            .append(Submission::Delegation(delegation))
            .await?;
        let clients = Arc::new(Clients {
            machine_key,
            genesis: devnet.genesis.clone(),
            rebuild: rebuild.clone(),
            package_count: self.packages,
            leader_url: get_url(leader),
            planner_url: get_url(planner),
            answer_count: AtomicU64::new(0),
            error_count: AtomicU64::new(0),
        });
        let client_count = match load {
            Load::None => 0,
            Load::Watchers => self.watchers,
            _ => self.connections,
        };
        let (http, mut tasks) = (build_client(&ClientOptions::default())?, JoinSet::new());
        let warm_up = Duration::from_secs(self.warm_up_seconds.into());
        for index in 0..client_count {
            let (clients, http) = (clients.clone(), http.clone());
            tasks.spawn(async move {
                sleep(warm_up / 2 * index / client_count).await;
                match load {
                    Load::Watchers => Ok(clients.watch_rebuild(http).await),
                    _ => clients.flood_node(http, load).await,
                }
            });
        }
        sleep(warm_up).await;
        let read_counters = async || {
            let replicas = devnet.list_indexes(Role::Log).into_iter();
            anyhow::Ok([
                clients.answer_count.load(Relaxed) as f64,
                clients.error_count.load(Relaxed) as f64,
                devnet.log.fetch_size().await? as f64,
                replicas
                    .map(|index| read_cpu_seconds(get_pid(index)))
                    .sum::<Result<_>>()?,
                read_cpu_seconds(get_pid(planner))?,
            ])
        };
        let observers = [StatusClient::new(http, &devnet.genesis, &devnet.genesis)];
        let (earlier, started_at, mut max_release_seconds) =
            (read_counters().await?, Instant::now(), Some(0.0));
        while started_at.elapsed().as_secs() < self.phase_seconds {
            let seconds = releases.time_release(&observers).await?;
            max_release_seconds = seconds
                .zip(max_release_seconds)
                .map(|(new, max)| new.max(max));
            sleep(RELEASE_INTERVAL).await;
        }
        let (later, seconds) = (read_counters().await?, started_at.elapsed().as_secs_f64());
        tasks.try_join_next().transpose()?.transpose()?;
        let get_rate = |index: usize| (later[index] - earlier[index]) / seconds;
        Ok(PhaseReport {
            load,
            answers_per_second: get_rate(0),
            errors_per_second: get_rate(1),
            entries_per_second: get_rate(2),
            log_cores: get_rate(3),
            planner_cores: get_rate(4),
            leader_peak_bytes: read_peak_memory_bytes(get_pid(leader))?,
            planner_peak_bytes: read_peak_memory_bytes(get_pid(planner))?,
            max_release_seconds,
        })
    }
}
