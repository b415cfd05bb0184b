//! `hearth-bench crowd`: many cold installs a second, from honest sources, bad ones and peers.
//!
//! Arrivals are a Poisson process that does not slow down with the system, and an install's time
//! counts from its scheduled arrival.

mod collection;
mod install;
mod live;
mod report;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hearth_blob::{BlobDirectory, Durability};
use hearth_core::Charter;
use hearth_io::CancellationToken;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::{Exp, Zipf};
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::Instant;

pub(crate) use self::collection::{CollectionShape, Manifest};
use self::collection::{MANIFEST_FILE_NAME, extend_workload, prepare_directory};
use self::install::{InstallPlan, Installation, install_profile, start_sharing};
use self::live::Changes;
pub(crate) use self::live::LiveNetwork;
use self::report::{Sample, ScenarioReport, summarize_results};
use crate::network::draw_client_address;
use crate::process::read_cpu_seconds;
use crate::report::{ReportOptions, Violations};
use crate::source::ScriptedSource;
use crate::static_mirror::{ServerProcess, TRUST_FILE_NAME};
use crate::workload::{Source, SourceBehaviour};

/// A client lists one bad source first for this many mirrors, which makes 20% of its sources bad.
const MIRRORS_PER_BAD_SOURCE: usize = 4;
const BAD_BEHAVIOURS: [SourceBehaviour; 7] = [
    SourceBehaviour::Corrupt,
    SourceBehaviour::CorruptLastByte,
    SourceBehaviour::Stale,
    SourceBehaviour::Oversize,
    SourceBehaviour::Stall,
    SourceBehaviour::StallMidstream,
    SourceBehaviour::Slow,
];
/// In the sharing scenario one client in this many shares, until there are `peer_count`.
const CLIENTS_PER_PEER: u64 = 4;
/// Arrivals beyond this backlog count as failed, which bounds memory when the machine is too small.
const MAX_ACTIVE_INSTALL_COUNT: usize = 1000;

#[derive(Debug, clap::Args)]
pub struct CrowdCommand {
    /// Holds the collection. If it has none, one of the given shape is prepared first.
    directory: PathBuf,
    #[command(flatten)]
    shape: CollectionShape,
    /// Only prepare the directory, to copy it to other machines.
    #[arg(long)]
    prepare_only: bool,
    /// Only add the collection to this workload, so that clients can install it from the mirrors
    /// of `hearth-bench run` during its rebuild. They also need that network's `trust.toml`.
    #[arg(long, value_name = "DIR")]
    extend_workload: Option<PathBuf>,
    /// The scenarios, which run in this order.
    #[arg(
        long = "scenario",
        value_delimiter = ',',
        default_value = "honest,faulty,sharing"
    )]
    scenarios: Vec<Scenario>,
    /// The URL of a mirror that serves the collection. Without any, four start on
    /// this machine, and the `faulty` scenario kills one halfway.
    #[arg(long = "mirror", value_delimiter = ',', value_name = "URL")]
    mirror_urls: Vec<String>,
    #[arg(long, default_value_t = 56.0)]
    installs_per_second: f64,
    /// Keep this many installs running instead, to find the highest throughput.
    #[arg(long, conflicts_with = "installs_per_second")]
    concurrency: Option<NonZeroUsize>,
    /// The length of each scenario.
    #[arg(long, default_value_t = 60)]
    duration_seconds: u64,
    /// How many of this process's clients share.
    #[arg(long, default_value_t = 32)]
    peer_count: u16,
    /// Where they listen. Unless the port is 0, each takes the next port.
    #[arg(long, default_value = "127.0.0.1:0")]
    peer_listen: SocketAddr,
    #[command(flatten)]
    report: ReportOptions,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
enum Scenario {
    Honest,
    /// A fifth of each client's sources lie or stall, and are listed first.
    Faulty,
    /// Clients ask for peer hints, and some share what they installed.
    Sharing,
    /// As `faulty`, on a new network whose log confirms each install. A release and a yank precede
    /// the loss of a mirror. It ignores `--mirror` and a prepared collection.
    Live,
}

#[derive(Serialize)]
struct CrowdReport {
    shape: CollectionShape,
    duration_seconds: u64,
    scenarios: BTreeMap<Scenario, ScenarioReport>,
    #[serde(flatten)]
    violations: Violations,
}

/// What the clients of one scenario share.
pub(crate) struct Crowd {
    genesis: Charter,
    manifest: Arc<Manifest>,
    changes: Arc<Changes>,
    scenario: Scenario,
    mirror_urls: Vec<String>,
    bad_sources: Vec<ScriptedSource>,
    /// Whether each client has its own loopback address.
    has_distinct_addresses: bool,
    shutdown: CancellationToken,
}

pub(crate) struct InstallResult {
    installation: Installation,
    pub(crate) violation: Option<&'static str>,
}

impl Crowd {
    /// Returns clients of `network` whose only sources are `mirror_urls`.
    pub(crate) fn from_network(
        network: &LiveNetwork,
        mirror_urls: Vec<String>,
        has_distinct_addresses: bool,
    ) -> Self {
        Self {
            genesis: network.get_devnet().genesis.clone(),
            manifest: network.manifest.clone(),
            changes: network.changes.clone(),
            scenario: Scenario::Live,
            mirror_urls,
            bad_sources: Vec::new(),
            has_distinct_addresses,
            shutdown: CancellationToken::new(),
        }
    }

    /// A client with a `peer` directory and address shares after its install.
    pub(crate) async fn run_client(
        &self,
        peer: Option<(BlobDirectory, SocketAddr)>,
    ) -> Result<InstallResult> {
        let started_at = Instant::now();
        let profiles = &self.manifest.profiles;
        let index = rand::rng().sample(Zipf::new(profiles.len() as f64, 1.0)?) as usize - 1;
        let plan = {
            let mut random = rand::rng();
            let bad_count = self.mirror_urls.len().div_ceil(MIRRORS_PER_BAD_SOURCE);
            let bad_urls = self
                .bad_sources
                .sample(&mut random, bad_count)
                .map(|source| source.url.clone());
            let mut mirror_urls = self.mirror_urls.clone();
            mirror_urls.shuffle(&mut rand::rng());
            InstallPlan {
                genesis: &self.genesis,
                channel: &self.manifest.channel,
                root: &profiles[index].root,
                local_address: self.has_distinct_addresses.then(draw_client_address),
                has_log: self.scenario == Scenario::Live,
                source_urls: bad_urls.chain(mirror_urls).collect(),
                uses_hints: self.scenario == Scenario::Sharing,
                directory: peer.as_ref().map(|(directory, _)| directory.clone()),
            }
        };
        let installation = install_profile(plan).await?;
        if let Some((directory, address)) = peer {
            start_sharing(
                directory,
                address,
                self.mirror_urls.clone(),
                self.shutdown.clone(),
            )?;
        }
        let violation =
            self.changes
                .find_violation(&self.manifest, index, started_at, &installation);
        Ok(InstallResult {
            installation,
            violation,
        })
    }
}

impl CrowdCommand {
    #[tokio::main]
    pub async fn run(self) -> Result<ExitCode> {
        if let Some(workload_directory) = &self.extend_workload {
            extend_workload(&self.directory, &self.shape, workload_directory)?;
            return Ok(ExitCode::SUCCESS);
        }
        let manifest_path = self.directory.join(MANIFEST_FILE_NAME);
        let needs_files = self
            .scenarios
            .iter()
            .any(|scenario| *scenario != Scenario::Live);
        if needs_files && !manifest_path.exists() {
            tracing::info!("publishing the collection");
            prepare_directory(&self.directory, &self.shape).await?;
        }
        if self.prepare_only {
            return Ok(ExitCode::SUCCESS);
        }
        let mut report = CrowdReport {
            shape: self.shape.clone(),
            duration_seconds: self.duration_seconds,
            scenarios: BTreeMap::new(),
            violations: Violations::default(),
        };
        for &scenario in &self.scenarios {
            tracing::info!(?scenario, "starting");
            let figures = if scenario == Scenario::Live {
                self.run_live_scenario(&mut report.violations).await?
            } else {
                let manifest: Arc<Manifest> =
                    serde_json::from_slice(&fs_err::read(&manifest_path)?)?;
                report.shape = manifest.shape.clone();
                self.run_scenario(scenario, manifest, &mut report.violations)
                    .await?
            };
            report.scenarios.insert(scenario, figures);
        }
        self.report
            .write_report(&report, report.violations.violation_count)
    }

    async fn run_live_scenario(&self, violations: &mut Violations) -> Result<ScenarioReport> {
        fs_err::create_dir_all(&self.directory)?;
        let directory = tempfile::tempdir_in(&self.directory)?;
        let mut network =
            LiveNetwork::start(directory.path(), &self.shape, MIRRORS_PER_BAD_SOURCE).await?;
        let mirror_urls = network.get_devnet().genesis.services.mirror_urls.clone();
        let crowd = Crowd {
            bad_sources: start_bad_sources(Scenario::Faulty, &mirror_urls)?,
            ..Crowd::from_network(&network, mirror_urls, true)
        };
        let changes = network.make_changes(Duration::from_secs(self.duration_seconds));
        self.measure_crowd(crowd, changes, violations).await
    }

    async fn run_scenario(
        &self,
        scenario: Scenario,
        manifest: Arc<Manifest>,
        violations: &mut Violations,
    ) -> Result<ScenarioReport> {
        let local_count = if self.mirror_urls.is_empty() {
            MIRRORS_PER_BAD_SOURCE
        } else {
            0
        };
        let mut local_mirrors = (0..local_count)
            .map(|_| ServerProcess::start_mirror(&[], &self.directory, &[]))
            .collect::<Result<Vec<_>>>()?;
        let mut mirror_urls = self.mirror_urls.clone();
        mirror_urls.extend(local_mirrors.iter().map(|mirror| mirror.url.clone()));
        let crowd = Crowd {
            genesis: hearth_api::read_trust_file(&self.directory.join(TRUST_FILE_NAME))?,
            manifest,
            changes: Arc::default(),
            has_distinct_addresses: local_count > 0,
            scenario,
            bad_sources: start_bad_sources(scenario, &mirror_urls)?,
            mirror_urls,
            shutdown: CancellationToken::new(),
        };
        let kill_mirror = async {
            tokio::time::sleep(Duration::from_secs(self.duration_seconds) / 2).await;
            match local_mirrors.last_mut() {
                Some(mirror) if scenario == Scenario::Faulty => Ok(mirror.child.kill()?),
                _ => Ok(()),
            }
        };
        let report = self.measure_crowd(crowd, kill_mirror, violations).await?;
        Ok(ScenarioReport {
            mirror_cpu_seconds: (local_count > 0).then(|| {
                local_mirrors
                    .iter()
                    .map(|mirror| read_cpu_seconds(mirror.child.id()).unwrap_or(0.0))
                    .sum()
            }),
            ..report
        })
    }

    /// Runs the clients of `crowd` beside `events`.
    async fn measure_crowd(
        &self,
        crowd: Crowd,
        events: impl Future<Output = Result<()>>,
        violations: &mut Violations,
    ) -> Result<ScenarioReport> {
        let crowd = Arc::new(crowd);
        let _guard = crowd.shutdown.clone().drop_guard();
        let start_cpu_seconds = read_cpu_seconds(std::process::id())?;
        let peers_directory = tempfile::tempdir()?;
        let started_at = Instant::now();
        let clients = self.run_clients(&crowd, peers_directory.path());
        let (results, ()) = tokio::try_join!(clients, events)?;
        Ok(ScenarioReport {
            fault_count: crowd
                .bad_sources
                .iter()
                .map(ScriptedSource::get_fault_count)
                .sum(),
            cpu_seconds: read_cpu_seconds(std::process::id())? - start_cpu_seconds,
            ..summarize_results(results, started_at, violations)
        })
    }

    async fn run_clients(&self, crowd: &Arc<Crowd>, peers_directory: &Path) -> Result<Vec<Sample>> {
        let mut clients = JoinSet::new();
        let mut results = Vec::new();
        let gaps = Exp::new(self.installs_per_second)?;
        let mut arrival = Instant::now();
        let end = arrival + Duration::from_secs(self.duration_seconds);
        for client_index in 0u64.. {
            match self.concurrency {
                None => arrival += Duration::from_secs_f64(rand::rng().sample(gaps)),
                Some(limit) if clients.len() < limit.get() => {}
                Some(_) => {
                    results.extend(clients.join_next().await.transpose()?);
                    arrival = Instant::now();
                }
            }
            if arrival >= end {
                break;
            }
            tokio::time::sleep_until(arrival).await;
            while let Some(result) = clients.try_join_next() {
                results.push(result?);
            }
            if clients.len() >= MAX_ACTIVE_INSTALL_COUNT {
                let error =
                    anyhow::anyhow!("{MAX_ACTIVE_INSTALL_COUNT} earlier installs are unfinished");
                results.push(Sample {
                    result: Err(error),
                    arrival,
                    end: arrival,
                });
                continue;
            }
            let peer_index = client_index / CLIENTS_PER_PEER;
            let mut peer = None;
            if crowd.scenario == Scenario::Sharing
                && client_index % CLIENTS_PER_PEER == 0
                && peer_index < self.peer_count.into()
            {
                let mut address = self.peer_listen;
                if address.port() != 0 {
                    address.set_port(address.port().saturating_add(peer_index as u16));
                }
                let root = peers_directory.join(peer_index.to_string());
                peer = Some((BlobDirectory::open(root, Durability::Unsynced)?, address));
            }
            let crowd = crowd.clone();
            clients.spawn(async move {
                let result = crowd.run_client(peer).await;
                Sample {
                    result,
                    arrival,
                    end: Instant::now(),
                }
            });
        }
        results.extend(clients.join_all().await);
        Ok(results)
    }
}

/// The bad sources are proxies for the mirrors in turn, except the last, which may be killed.
fn start_bad_sources(scenario: Scenario, mirror_urls: &[String]) -> Result<Vec<ScriptedSource>> {
    let upstream_urls = mirror_urls[..(mirror_urls.len() - 1).max(1)].iter().cycle();
    let start_source = |(behaviour, upstream_url): (_, &String)| {
        let name = format!("{behaviour:?}");
        let role = "mirror".to_owned();
        let script = Source {
            name,
            role,
            held_fraction: 1.0,
            latency_ms: 0.0,
            behaviour,
            fault_probability: 1.0,
        };
        ScriptedSource::start(script, upstream_url)
    };
    BAD_BEHAVIOURS
        .into_iter()
        .filter(|_| scenario == Scenario::Faulty)
        .zip(upstream_urls)
        .map(start_source)
        .collect()
}
