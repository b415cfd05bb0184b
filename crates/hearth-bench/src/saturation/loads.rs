//! The servers and the clients of each load.

use std::any::Any;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::{NODE_STATUS_PATH, NodeStatus};
use hearth_core::{Charter, Record, SecretKey, Signed};
use hearth_devnet::{Devnet, DevnetOptions, Node, Role};
use hearth_io::build_client;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::limits::{Throttle, limit_links};
use super::machine::Machine;
use crate::crowd::{CollectionShape, Crowd, LiveNetwork, Manifest};
use crate::link::Direction;
use crate::log::{Cluster, RecordGenerator};
use crate::network::{create_devnet_options, create_operator, draw_client_address, fetch_status};
use crate::process::read_peak_memory_bytes;
use crate::static_mirror::ServerProcess;

const MIRROR_COUNT: usize = 3;
const REPLICA_COUNT: usize = 5;
/// The blobs in one of a builder's downloads.
const INPUT_COUNT: usize = 40;
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Load {
    /// Builders fetch 40 inputs from three mirrors.
    Downloads,
    /// Builders send an output of 200 kB to one of three mirrors.
    Uploads,
    /// Cold clients fetch evidence and a closure from three mirrors.
    Installs,
    /// The same through one cache.
    CacheInstalls,
    /// Builders append one record to five replicas.
    Appends,
    /// Builders send two polls to one of two schedulers.
    Polls,
}

#[derive(Debug, clap::Args)]
#[command(mut_arg("closure_length", |argument| argument.default_value("150")))]
pub(super) struct LoadOptions {
    load: Load,
    /// The link of each mirror or cache.
    #[arg(long, default_value_t = 1_000_000)]
    link_bytes_per_second: u32,
    /// The share of a core for each replica or scheduler, in percent.
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    cpu_percent: u16,
    /// The builders, each of its own operator.
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u16).range(1..))]
    machine_count: u16,
    /// The records that are signed ahead of `appends`. It fails once they are used up.
    #[arg(long, default_value_t = 1_000_000)]
    record_count: usize,
    /// All clients come from one address, as behind a reverse proxy.
    #[arg(long)]
    one_address: bool,
    #[command(flatten)]
    shape: CollectionShape,
}

pub(super) enum Clients {
    Downloads(Vec<Machine>, Arc<Manifest>),
    Uploads(Vec<Machine>),
    Installs(Box<Crowd>),
    Appends(Vec<Machine>, Vec<Signed<Record>>),
    Polls(Vec<Machine>),
}

impl Clients {
    /// Returns whether the answer was right. Large futures are boxed, because a backlog holds 500,000 of these.
    pub(super) async fn run_operation(&self, index: usize) -> Result<bool> {
        match self {
            Self::Downloads(machines, manifest) => {
                let profile = manifest.profiles.choose(&mut rand::rng());
                let outputs = profile.iter().flat_map(|profile| &profile.outputs);
                let blobs = outputs.copied().sample(&mut rand::rng(), INPUT_COUNT);
                let machine = &machines[index % machines.len()];
                Box::pin(machine.download_inputs(blobs)).await?;
            }
            Self::Uploads(machines) => {
                Box::pin(machines[index % machines.len()].upload_output()).await
            }
            Self::Installs(crowd) => {
                return Ok(Box::pin(crowd.run_client(None)).await?.violation.is_none());
            }
            Self::Appends(machines, records) => {
                let record = records.get(index).context("--record-count is too small")?;
                machines[index % machines.len()]
                    .append_record(record.clone())
                    .await?;
            }
            Self::Polls(machines) => machines[index % machines.len()].poll_scheduler().await?,
        }
        Ok(true)
    }
}

/// The processes under load.
pub(super) struct Servers {
    pids: Vec<u32>,
    throttle: Throttle,
    election_count: Arc<AtomicUsize>,
    /// Ends the processes when it is dropped.
    _network: Box<dyn Any>,
}

impl Servers {
    fn new(
        genesis: &Charter,
        pids: Vec<u32>,
        core_share: Option<f64>,
        network: impl Any,
    ) -> Result<Self> {
        let election_count = Arc::<AtomicUsize>::default();
        tokio::spawn(count_elections(genesis.clone(), election_count.clone()));
        Ok(Self {
            throttle: Throttle::start(&pids, core_share)?,
            pids,
            election_count,
            _network: Box::new(network),
        })
    }

    pub(super) fn set_paused(&self, is_paused: bool) {
        self.throttle.set_paused(is_paused);
    }

    pub(super) fn take_election_count(&self) -> usize {
        self.election_count.swap(0, Relaxed)
    }

    pub(super) fn check_running(&self) -> Result<()> {
        for &pid in &self.pids {
            // A process that has exited has no memory.
            let is_running = read_peak_memory_bytes(pid).is_ok();
            ensure!(is_running, "the server with process id {pid} has exited");
        }
        Ok(())
    }
}

/// Adds each new term of the log and each change of the planner to `count`.
async fn count_elections(genesis: Charter, count: Arc<AtomicUsize>) -> Result<()> {
    let http = build_client(&Default::default())?;
    let mut known_term = None;
    let mut known_planner = None;
    loop {
        let replicas = genesis.replicas.iter().map(|replica| {
            fetch_status::<ReplicaStatus>(&http, replica.url.clone() + STATUS_PATH, STATUS_TIMEOUT)
        });
        let statuses = join_all(replicas).await.into_iter().flatten();
        let term = statuses.map(|status| status.term).max();
        if term > known_term {
            count.fetch_add(known_term.is_some().into(), Relaxed);
            known_term = term;
        }
        // The only scheduler of the other loads does not run.
        let schedulers = &genesis.services.schedulers;
        let requests = schedulers
            .iter()
            .filter(|_| schedulers.len() > 1)
            .map(|scheduler| {
                fetch_status::<NodeStatus>(
                    &http,
                    scheduler.url.clone() + NODE_STATUS_PATH,
                    STATUS_TIMEOUT,
                )
            });
        let statuses = join_all(requests).await;
        let planner = statuses
            .into_iter()
            .position(|status| status.is_some_and(|status| status.is_planner));
        if planner.is_some() && planner != known_planner {
            count.fetch_add(known_planner.is_some().into(), Relaxed);
            known_planner = planner;
        }
        tokio::time::sleep(STATUS_INTERVAL).await;
    }
}

fn list_pids(devnet: &Devnet, role: Role) -> Vec<u32> {
    let nodes = devnet.nodes.iter().filter(|node| node.role == role);
    nodes.filter_map(Node::get_pid).collect()
}

impl LoadOptions {
    /// Returns the number of concurrent operations that saturates the servers without congesting them.
    pub(super) fn get_concurrency(&self) -> usize {
        match self.load {
            Load::CacheInstalls => 3,
            Load::Downloads | Load::Installs => 8,
            Load::Uploads => 24,
            Load::Appends | Load::Polls => self.machine_count.into(),
        }
    }

    /// Starts the servers of the load, and confines them.
    pub(super) async fn start_network(&self, directory: &Path) -> Result<(Servers, Clients)> {
        let keys = Vec::from_iter((0..self.machine_count).map(|_| SecretKey::generate()));
        let create_machines = |genesis: &Charter| {
            let genesis = Arc::new(genesis.clone());
            let create_machine = |key: &SecretKey| {
                let address = (!self.one_address).then(draw_client_address);
                Machine::new(genesis.clone(), key.clone(), address)
            };
            keys.iter().map(create_machine).collect::<Result<Vec<_>>>()
        };
        let core_share = Some(f64::from(self.cpu_percent) / 100.0);
        match self.load {
            Load::Appends => {
                let seed = self.shape.seed;
                let cluster = Cluster::start(directory, seed, REPLICA_COUNT, &[], Duration::ZERO)?;
                let mut generator = RecordGenerator::admit(&cluster, seed).await?;
                let records = generator.create_records(self.record_count).await?;
                let genesis = cluster.genesis.clone();
                let servers = Servers::new(&genesis, cluster.list_pids(), core_share, cluster)?;
                Ok((
                    servers,
                    Clients::Appends(create_machines(&genesis)?, records),
                ))
            }
            Load::Polls | Load::Uploads => {
                let devnet = start_devnet(directory, &keys).await?;
                let genesis = devnet.genesis.clone();
                let machines = create_machines(&genesis)?;
                if self.load == Load::Polls {
                    let pids = list_pids(&devnet, Role::Scheduler);
                    let servers = Servers::new(&genesis, pids, core_share, devnet)?;
                    return Ok((servers, Clients::Polls(machines)));
                }
                let urls = &genesis.services.mirror_urls;
                limit_links(urls, Direction::Upload, self.link_bytes_per_second)?;
                let servers =
                    Servers::new(&genesis, list_pids(&devnet, Role::Mirror), None, devnet)?;
                Ok((servers, Clients::Uploads(machines)))
            }
            Load::Downloads | Load::Installs | Load::CacheInstalls => {
                let network = LiveNetwork::start(directory, &self.shape, MIRROR_COUNT).await?;
                let devnet = network.get_devnet();
                let genesis = devnet.genesis.clone();
                let mut urls = genesis.services.mirror_urls.clone();
                let mut pids = list_pids(devnet, Role::Mirror);
                let mut cache = None;
                if self.load == Load::CacheInstalls {
                    let process = ServerProcess::start_cache(directory, &devnet.get_trust_path())?;
                    urls = vec![process.url.clone()];
                    pids = vec![process.child.id()];
                    cache = Some(process);
                }
                limit_links(&urls, Direction::Download, self.link_bytes_per_second)?;
                let clients = if self.load == Load::Downloads {
                    Clients::Downloads(create_machines(&genesis)?, network.manifest.clone())
                } else {
                    Clients::Installs(Crowd::from_network(&network, urls, !self.one_address).into())
                };
                Ok((
                    Servers::new(&genesis, pids, None, (cache, network))?,
                    clients,
                ))
            }
        }
    }
}

/// Starts a network that has one operator for each of `keys`.
async fn start_devnet(directory: &Path, keys: &[SecretKey]) -> Result<Devnet> {
    let devnet = Devnet::launch(DevnetOptions {
        replica_count: REPLICA_COUNT,
        mirror_count: MIRROR_COUNT,
        scheduler_count: 2,
        ..create_devnet_options(directory)?
    })
    .await?;
    let operators = keys
        .chunks(1)
        .enumerate()
        .map(|(index, keys)| create_operator(&format!("operator-{index}"), keys))
        .collect::<Result<Vec<_>>>()?;
    devnet.admit_operators(&operators).await?;
    Ok(devnet)
}
