//! The processes under test: starting them, injecting node faults, and reading their resource use.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::{MAX_STATUS_BYTES, NODE_STATUS_PATH, NodeStatus};
use hearth_core::Charter;
use hearth_devnet::{Devnet, Role, Signal};
use hearth_io::HttpClient;
use hearth_io::wire::fetch_bytes;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::process::{Child, Command};

use crate::network::fetch_status;
use crate::process::{read_cpu_seconds, read_peak_memory_bytes};
use crate::workload::{FaultKind, FaultRole};

pub(super) const DRIVER_ROLE: &str = "driver";
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
/// A restored mirror of `large` checks its files for over 200 s.
const MIRROR_HEALTH_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The resource use of the local processes of one role.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub(super) struct Usage {
    pub(super) process_count: usize,
    pub(super) cpu_seconds: f64,
    /// The highest peak resident size of one process.
    pub(super) peak_memory_bytes: u64,
    /// The sum of those peaks.
    pub(super) total_memory_bytes: u64,
}

pub(super) struct Network {
    pub(super) genesis: Charter,
    pub(super) http: HttpClient,
    devnet: Mutex<Devnet>,
    hosts: Mutex<Vec<Child>>,
}

impl Network {
    pub(super) fn new(http: HttpClient, devnet: Devnet) -> Self {
        Self {
            genesis: devnet.genesis.clone(),
            http,
            devnet: Mutex::new(devnet),
            hosts: Mutex::default(),
        }
    }

    pub(super) fn start_hosts(
        &self,
        driver_url: &str,
        host_count: usize,
        cache_directory: &Path,
    ) -> Result<()> {
        for host_index in 0..host_count {
            let mut command = Command::new(std::env::current_exe()?);
            command.args([
                "host",
                "--driver-url",
                driver_url,
                "--host-index",
                &host_index.to_string(),
            ]);
            let child = command
                .arg("--cache-directory")
                .arg(cache_directory)
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .kill_on_drop(true)
                .spawn();
            self.hosts
                .lock()
                .push(child.context("cannot start a builder host")?);
        }
        Ok(())
    }

    /// Fails if a node or a builder host has exited by itself.
    pub(super) fn check_running(&self) -> Result<()> {
        for host in self.hosts.lock().iter_mut() {
            if let Some(status) = host.try_wait()? {
                anyhow::bail!("a builder host ended with {status}");
            }
        }
        self.devnet.lock().check_running()
    }

    pub(super) fn stop_processes(&self) {
        self.hosts.lock().clear();
        self.devnet
            .lock()
            .nodes
            .iter_mut()
            .for_each(|node| node.kill());
    }

    pub(super) async fn wait_for_healthy_mirrors(&self) -> Result<()> {
        let deadline = Instant::now() + MIRROR_HEALTH_TIMEOUT;
        for url in &self.genesis.services.mirror_urls {
            let create_request = || {
                self.http
                    .get(format!("{url}/health"))
                    .timeout(STATUS_TIMEOUT)
            };
            while let Err(error) = fetch_bytes(create_request(), MAX_STATUS_BYTES).await {
                anyhow::ensure!(
                    Instant::now() < deadline,
                    "mirror {url} is not healthy after {MIRROR_HEALTH_TIMEOUT:?}: {error}"
                );
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        Ok(())
    }

    /// Returns the active planner's index among the schedulers, and its status.
    pub(super) async fn fetch_planner_status(&self) -> Option<(usize, NodeStatus)> {
        let schedulers = self.genesis.services.schedulers.iter();
        let urls = schedulers.map(|scheduler| [&scheduler.url, NODE_STATUS_PATH].concat());
        self.find_active_node(urls, |status: &NodeStatus| status.is_planner)
            .await
    }

    /// Returns the leader's index among the replicas.
    async fn fetch_leader_index(&self) -> Option<usize> {
        let urls = self
            .genesis
            .replicas
            .iter()
            .map(|replica| [&replica.url, STATUS_PATH].concat());
        let is_leader = |status: &ReplicaStatus| status.role == "leader";
        Some(self.find_active_node(urls, is_leader).await?.0)
    }

    /// Returns the position and the JSON status of the first of `urls` to answer that it is active.
    async fn find_active_node<T: DeserializeOwned>(
        &self,
        urls: impl Iterator<Item = String>,
        is_active: fn(&T) -> bool,
    ) -> Option<(usize, T)> {
        let requests: Vec<_> = urls
            .enumerate()
            .map(|(index, url)| {
                Box::pin(async move {
                    let status = fetch_status(&self.http, url, STATUS_TIMEOUT)
                        .await
                        .ok_or(())?;
                    is_active(&status).then_some((index, status)).ok_or(())
                })
            })
            .collect();
        Some(futures::future::select_ok(requests).await.ok()?.0)
    }

    /// A crash is SIGKILL and a restart. A partition is SIGSTOP and SIGCONT: the node's connections
    /// stay open and silent, and it resumes with its old view of the network. Returns when the
    /// nodes were down.
    pub(super) async fn inject_fault(
        &self,
        role: FaultRole,
        kind: FaultKind,
        duration: Duration,
    ) -> Result<Range<Instant>> {
        let (node_role, node_count) = match role {
            FaultRole::Storage => (Role::Log, (self.genesis.replicas.len() - 1) / 2),
            FaultRole::Scheduler => (Role::Scheduler, 1),
        };
        let active_index = loop {
            let index = match role {
                FaultRole::Storage => self.fetch_leader_index().await,
                FaultRole::Scheduler => self.fetch_planner_status().await.map(|(index, _)| index),
            };
            match index {
                Some(index) => break index,
                None => tokio::time::sleep(RETRY_DELAY).await,
            }
        };
        let is_local = self
            .devnet
            .lock()
            .nodes
            .iter()
            .any(|node| node.get_pid().is_some());
        anyhow::ensure!(is_local, "a node_fault event needs nodes on this machine");
        let mut targets = self.devnet.lock().list_indexes(node_role);
        targets.rotate_left(active_index);
        targets.truncate(node_count);
        let set_faulty = |is_faulty| {
            targets.iter().try_for_each(|&index| {
                let node = &mut self.devnet.lock().nodes[index];
                match (kind, is_faulty) {
                    (FaultKind::Crash, true) => node.kill(),
                    (FaultKind::Crash, false) => node.start()?,
                    // An overlapping crash has already taken the node out.
                    (FaultKind::Partition, _) if node.get_pid().is_none() => {}
                    (FaultKind::Partition, true) => node.send_signal(Signal::STOP)?,
                    (FaultKind::Partition, false) => node.send_signal(Signal::CONT)?,
                }
                anyhow::Ok(())
            })
        };
        tracing::info!("{kind:?} of {node_role:?} nodes {targets:?} for {duration:?}");
        let start = Instant::now();
        set_faulty(true)?;
        tokio::time::sleep(duration).await;
        set_faulty(false)?;
        Ok(start..start + duration)
    }

    /// Returns the role and the id of each local process that runs now.
    fn list_processes(&self) -> Vec<(&'static str, u32)> {
        let (devnet, hosts) = (self.devnet.lock(), self.hosts.lock());
        let nodes = devnet
            .nodes
            .iter()
            .filter_map(|node| Some((node.role.as_str(), node.get_pid()?)));
        let hosts = hosts
            .iter()
            .filter_map(|host| Some(("builder_host", host.id()?)));
        nodes
            .chain(hosts)
            .chain([(DRIVER_ROLE, std::process::id())])
            .collect()
    }

    /// Returns the CPU seconds so far, by process id.
    pub(super) fn read_cpu_times(&self) -> HashMap<u32, f64> {
        self.list_processes()
            .into_iter()
            .filter_map(|(_, pid)| Some((pid, read_cpu_seconds(pid).ok()?)))
            .collect()
    }

    /// Returns the resource use by role, with the CPU time since `earlier_times`. A restarted node
    /// counts from its restart.
    pub(super) fn read_usage(
        &self,
        earlier_times: &HashMap<u32, f64>,
    ) -> BTreeMap<&'static str, Usage> {
        let mut usages = BTreeMap::<_, Usage>::new();
        for (role, pid) in self.list_processes() {
            if let (Ok(cpu_seconds), Ok(peak_bytes)) =
                (read_cpu_seconds(pid), read_peak_memory_bytes(pid))
            {
                let usage = usages.entry(role).or_default();
                usage.process_count += 1;
                usage.cpu_seconds += cpu_seconds - earlier_times.get(&pid).unwrap_or(&0.0);
                usage.peak_memory_bytes = usage.peak_memory_bytes.max(peak_bytes);
                usage.total_memory_bytes += peak_bytes;
            }
        }
        usages
    }
}
