//! The replicas under test. Their keys derive from the seed, so machines share no file.

use std::net::{ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};
use hearth_api::{LogClient, UrlOverrides, format_trust_file};
use hearth_collection::Publisher;
use hearth_core::{Charter, DrawPolicy, Quorum, Scheduler, SecretKey, Services, hash_in_domain};
use hearth_io::{ClientOptions, build_client};
use hearth_log::{Config, Options, Quota, describe_replica};

use super::delay::spawn_proxy;
use crate::process::{get_hearth_program, read_cpu_seconds, read_memory_bytes};

pub(super) const CHANNEL: &str = "bench";
const LOG_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) fn derive_key(seed: u64, role: &str, index: usize) -> SecretKey {
    SecretKey::from_seed(hash_in_domain("bench-log-key", &(seed, role, index as u64)))
}

fn create_genesis(seed: u64, addresses: &[String]) -> Result<Charter> {
    let describe = |(index, address): (usize, &String)| {
        describe_replica(
            index as u64,
            format!("http://{address}"),
            &derive_key(seed, "replica", index),
        )
    };
    let scheduler = Scheduler {
        url: "http://scheduler.invalid".into(),
        key: derive_key(seed, "scheduler", 0).public_key(),
    };
    let genesis = Charter {
        origin: "bench.invalid/log".into(),
        sequence: 0,
        curators: Quorum {
            threshold: 1,
            keys: [derive_key(seed, "curator", 0).public_key()].into(),
        },
        channels: [(
            CHANNEL.parse()?,
            [derive_key(seed, "publisher", 0).public_key()].into(),
        )]
        .into(),
        replicas: addresses.iter().enumerate().map(describe).collect(),
        services: Services {
            mirror_urls: Vec::new(),
            schedulers: vec![scheduler],
            target_policy: DrawPolicy::DEFAULT,
        },
    };
    genesis.validate()?;
    Ok(genesis)
}

fn write_config(
    directory: &Path,
    seed: u64,
    genesis: &Charter,
    addresses: &[String],
    index: usize,
) -> Result<PathBuf> {
    let address = addresses
        .get(index)
        .context("the replica index exceeds the number of addresses")?;
    let directory = std::path::absolute(directory)?.join(format!("replica-{index}"));
    // The benchmark schedules and builds in minutes what the default quotas allow in days.
    let unlimited = Quota {
        per_second: u32::MAX.into(),
        burst: u32::MAX.into(),
    };
    let config = Config {
        listen: address
            .to_socket_addrs()?
            .next()
            .with_context(|| format!("{address} has no address"))?,
        tls: None,
        data_directory: directory.join("data"),
        trust_file: directory.join("trust.toml"),
        key_file: directory.join("replica.key"),
        url_overrides: Default::default(),
        options: Options {
            schedule_quota: unlimited,
            record_quota: unlimited,
            ..Options::default()
        },
    };
    fs_err::create_dir_all(&directory)?;
    fs_err::write(&config.trust_file, format_trust_file(genesis))?;
    hearth_io::key_file::write_key_file(&config.key_file, &derive_key(seed, "replica", index))?;
    hearth_log::Layout::new(&config.data_directory).write_founding_marker()?;
    fs_err::write(directory.join("config.toml"), toml::to_string(&config)?)?;
    Ok(directory.join("config.toml"))
}

pub(super) fn serve_replica(
    directory: &Path,
    seed: u64,
    addresses: &[String],
    index: usize,
) -> Result<ExitCode> {
    let config_path = write_config(
        directory,
        seed,
        &create_genesis(seed, addresses)?,
        addresses,
        index,
    )?;
    Ok(hearth::run(
        ["hearth", "node", "log", "--config"]
            .map(Into::into)
            .into_iter()
            .chain([config_path.into_os_string()]),
    ))
}

/// A local replica process, which ends when this value is dropped.
pub(super) struct Process {
    child: Child,
    config_path: PathBuf,
}

impl Process {
    fn start(config_path: PathBuf) -> Result<Self> {
        let program = get_hearth_program()?;
        let child = Command::new(&program[0])
            .args(&program[1..])
            .args(["node", "log", "--exit-with-stdin", "--config"])
            .arg(&config_path)
            .env(
                "HEARTH_LOG",
                std::env::var_os("HEARTH_LOG").unwrap_or("warn".into()),
            )
            .stdin(Stdio::piped())
            .spawn()?;
        Ok(Self { child, config_path })
    }

    /// Kills the process, as a crash does, and starts another.
    pub(super) fn restart(&mut self) -> Result<()> {
        self.child.kill()?;
        self.child.wait()?;
        *self = Self::start(self.config_path.clone())?;
        Ok(())
    }

    /// The resident memory that no file backs.
    pub(super) fn read_heap_bytes(&self) -> Result<u64> {
        read_memory_bytes(self.child.id(), "RssAnon")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

pub(crate) struct Cluster {
    pub genesis: Charter,
    pub log: LogClient,
    /// One client for each replica, which dials no other.
    pub replicas: Vec<LogClient>,
    /// Empty if the replicas run elsewhere.
    pub(super) processes: Vec<Process>,
    _port_reservations: Vec<UdpSocket>,
}

impl Cluster {
    /// Returns a publisher with new connections.
    pub(super) fn create_publisher(&self, seed: u64) -> Result<Publisher> {
        let http = hearth_io::build_client(&Default::default())?;
        let key = derive_key(seed, "publisher", 0);
        Ok(Publisher::new(
            http,
            self.genesis.clone(),
            key,
            Default::default(),
        ))
    }

    /// Starts `local_count` replicas, unless `remote_addresses` names running ones. The charter
    /// lists addresses that are `round_trip` away, and the cluster's own clients bypass that delay.
    pub(crate) fn start(
        directory: &Path,
        seed: u64,
        local_count: usize,
        remote_addresses: &[String],
        round_trip: Duration,
    ) -> Result<Self> {
        let mut addresses = remote_addresses.to_vec();
        let mut reservations = Vec::new();
        while remote_addresses.is_empty() && addresses.len() < local_count {
            let (address, reservation) = hearth_devnet::reserve_address()?;
            addresses.push(address.to_string());
            reservations.push(reservation);
        }
        let mut charter_addresses = addresses.clone();
        let mut overrides = UrlOverrides::default();
        if !round_trip.is_zero() {
            for address in &mut charter_addresses {
                let direct_url = format!("http://{address}");
                *address = spawn_proxy(address, round_trip)?;
                overrides.0.insert(format!("http://{address}"), direct_url);
            }
        }
        let genesis = create_genesis(seed, &charter_addresses)?;
        let http = build_client(&ClientOptions::default())?;
        let connect =
            |overrides| LogClient::new(http.clone(), &genesis, overrides).with_timeout(LOG_TIMEOUT);
        let connect_replica = |replica: &hearth_core::Replica| {
            let urls = genesis
                .replicas
                .iter()
                .map(|each| (each.url.clone(), overrides.resolve_url(&replica.url)));
            connect(UrlOverrides(urls.collect()))
        };
        let start =
            |index| Process::start(write_config(directory, seed, &genesis, &addresses, index)?);
        Ok(Self {
            log: connect(overrides.clone()),
            replicas: genesis.replicas.iter().map(connect_replica).collect(),
            processes: (0..reservations.len()).map(start).collect::<Result<_>>()?,
            genesis,
            _port_reservations: reservations,
        })
    }

    pub(crate) fn list_pids(&self) -> Vec<u32> {
        let processes = self.processes.iter();
        processes.map(|process| process.child.id()).collect()
    }

    pub(super) fn read_cpu_seconds(&self) -> Result<Vec<f64>> {
        self.list_pids().into_iter().map(read_cpu_seconds).collect()
    }

    /// Waits until every replica serves a checkpoint of `size`.
    pub(super) async fn wait_for_checkpoints(&self, size: u64) -> Result<()> {
        for replica in &self.replicas {
            replica
                .fetch_checkpoint(Some(size), Duration::from_secs(10))
                .await?;
        }
        Ok(())
    }
}
