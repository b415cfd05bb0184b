//! The machines of a run. Each is a simulated process that runs one real role.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::{join_all, try_join_all};
use hearth_api::UrlOverrides;
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::MAX_STATUS_BYTES;
use hearth_bench::faults::fleet::{Fleet, OPERATOR_COUNT};
use hearth_bench::faults::history::{Event, Recorder};
use hearth_bench::faults::truth::Truth;
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::wire::fetch_bytes;
use hearth_io::{CancellationToken, ClientOptions, HttpClient, build_client};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::kernel::{self, ProcessId};

/// Lets a hung run's lease expire within a short run.
const MIN_LEASE_MS: i64 = 2_000;
const MIN_SYNC_LATENCY: Duration = Duration::from_micros(100);
const MAX_SYNC_LATENCIES_MS: [u64; 3] = [1, 5, 30];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(250);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Machine {
    pub process: ProcessId,
    pub role: Role,
    /// Among the machines of its role. A builder's is its operator's.
    pub index: usize,
    /// Empty for a builder, as are the next two.
    pub url: String,
    pub directory: PathBuf,
    pub config: toml::Table,
    is_running: Cell<bool>,
}

impl fmt::Debug for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role.as_str(), self.index)
    }
}

impl Machine {
    pub(crate) fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    pub(crate) fn get_key_path(&self) -> PathBuf {
        self.directory.join("node.key")
    }

    pub(crate) fn kill(&self) {
        self.is_running.set(false);
        kernel::kill_process(self.process);
    }
}

pub(crate) struct Cluster {
    /// Supplies the keys and the configurations. None of its nodes is started.
    pub devnet: Devnet,
    pub fleet: Arc<Fleet>,
    pub machines: RefCell<Vec<Rc<Machine>>>,
    /// The indexes of the replicas whose disks were damaged, and that have not been healthy since.
    pub damaged_replicas: RefCell<BTreeSet<usize>>,
    /// Runs the operators' commands.
    command_process: ProcessId,
    recorder: Arc<Recorder>,
    http: HttpClient,
}

async fn run_role(role: Role, index: usize, config: toml::Table, fleet: &Fleet) -> Result<()> {
    let shutdown = CancellationToken::new();
    match role {
        Role::Log => hearth_log::run(config.try_into()?, shutdown).await,
        Role::Scheduler => hearth_scheduler::run(config.try_into()?, shutdown).await,
        Role::Mirror => hearth_mirror::run(config.try_into()?, shutdown).await,
        Role::Builder => Ok(fleet.create_machine(index)?.await?),
    }
}

impl Cluster {
    /// Starts a network of a random size, and waits until it is healthy.
    pub(crate) async fn start(
        directory: &Path,
        truth: &Arc<Truth>,
        recorder: &Arc<Recorder>,
        rng: &mut StdRng,
    ) -> Result<Self> {
        let devnet = Devnet::create(DevnetOptions {
            replica_count: if rng.random_bool(0.75) { 5 } else { 3 },
            scheduler_count: rng.random_range(2..=3),
            operator_count: 0,
            ..DevnetOptions::new(directory, "")
        })?;
        let cluster = Self {
            fleet: Arc::new(Fleet::new(&devnet.genesis, UrlOverrides::default(), truth)),
            devnet,
            machines: RefCell::default(),
            damaged_replicas: RefCell::default(),
            command_process: kernel::create_process("operator".to_owned()),
            recorder: recorder.clone(),
            http: build_client(&ClientOptions::default())?,
        };
        for node in &cluster.devnet.nodes {
            let mut config = node.config.clone();
            if node.role == Role::Scheduler {
                config.insert(
                    "policy".into(),
                    toml::toml! { min_lease_ms = MIN_LEASE_MS }.into(),
                );
            }
            let url = node.url.clone().unwrap_or_default();
            let machine = cluster.add_machine(node.role, url, node.directory.clone(), config);
            // A mirror that was killed in a sync would keep a permit of `hearth-transfer`, which all share.
            if node.role == Role::Log {
                let max_latency_ms =
                    MAX_SYNC_LATENCIES_MS[rng.random_range(0..MAX_SYNC_LATENCIES_MS.len())];
                kernel::set_sync_latency(
                    machine.process,
                    MIN_SYNC_LATENCY..Duration::from_millis(max_latency_ms),
                );
            }
        }
        cluster.start_machines(&cluster.list_machines(Role::Log));
        cluster
            .wait_until_healthy(&cluster.list_machines(Role::Log))
            .await?;
        cluster
            .devnet
            .admit_operators(&cluster.fleet.describe_operators()?)
            .await?;
        for _ in 0..OPERATOR_COUNT {
            cluster.add_machine(
                Role::Builder,
                String::new(),
                PathBuf::new(),
                toml::Table::new(),
            );
        }
        cluster.resume_machines();
        cluster.wait_until_healthy(&cluster.list_nodes()).await?;
        Ok(cluster)
    }

    pub(crate) fn add_machine(
        &self,
        role: Role,
        url: String,
        directory: PathBuf,
        config: toml::Table,
    ) -> Rc<Machine> {
        let index = self
            .list_machines(role)
            .last()
            .map_or(0, |machine| machine.index + 1);
        let machine = Rc::new(Machine {
            process: kernel::create_process(format!("{}-{index}", role.as_str())),
            role,
            index,
            url,
            directory,
            config,
            is_running: Cell::new(false),
        });
        self.machines.borrow_mut().push(machine.clone());
        machine
    }

    pub(crate) fn list_machines(&self, role: Role) -> Vec<Rc<Machine>> {
        let machines = self.machines.borrow();
        machines
            .iter()
            .filter(|machine| machine.role == role)
            .cloned()
            .collect()
    }

    /// Returns the machines that listen and have a disk.
    pub(crate) fn list_nodes(&self) -> Vec<Rc<Machine>> {
        [Role::Log, Role::Scheduler, Role::Mirror]
            .map(|role| self.list_machines(role))
            .concat()
    }

    pub(crate) fn record_fault(&self, description: String) {
        tracing::info!("{description}");
        self.recorder
            .record_event(Instant::now(), Event::Fault { description });
    }

    /// Starts those of `machines` that are stopped. A role that returns by itself counts as a crash.
    pub(crate) fn start_machines(&self, machines: &[Rc<Machine>]) {
        for machine in machines
            .iter()
            .filter(|machine| !machine.is_running.replace(true))
        {
            tracing::info!("start {machine:?}");
            let Machine {
                process,
                role,
                index,
                ..
            } = **machine;
            let config = machine.config.clone();
            let fleet = self.fleet.clone();
            let recorder = self.recorder.clone();
            std::thread::spawn(move || {
                kernel::enter_process(process);
                let mut builder = match role {
                    Role::Builder => tokio::runtime::Builder::new_current_thread(),
                    _ => tokio::runtime::Builder::new_multi_thread(),
                };
                let result = builder
                    .enable_all()
                    .build()
                    .map_err(anyhow::Error::from)
                    .and_then(|runtime| runtime.block_on(run_role(role, index, config, &fleet)));
                let cause = result.err().unwrap_or_else(|| anyhow!("no error"));
                let description = format!("{} exited: {cause:#}", kernel::get_process_name());
                tracing::error!("{description}");
                recorder.record_event(Instant::now(), Event::NodeExited { description });
            });
        }
    }

    /// Ends every pause, and starts every stopped machine.
    pub(crate) fn resume_machines(&self) {
        let machines = self.machines.borrow();
        for machine in machines.iter() {
            kernel::set_paused(machine.process, false);
        }
        self.start_machines(&machines);
    }

    async fn fetch_path(&self, machine: &Machine, path: &str) -> Result<Vec<u8>> {
        let request = self
            .http
            .get(format!("{}{path}", machine.url))
            .timeout(REQUEST_TIMEOUT);
        Ok(fetch_bytes(request, MAX_STATUS_BYTES).await?.into())
    }

    /// Returns the status of each replica that answers, by index.
    pub(crate) async fn fetch_statuses(&self) -> Vec<Option<ReplicaStatus>> {
        let fetch_status = async |machine: Rc<Machine>| {
            serde_json::from_slice(&self.fetch_path(&machine, STATUS_PATH).await.ok()?).ok()
        };
        join_all(self.list_machines(Role::Log).into_iter().map(fetch_status)).await
    }

    pub(crate) async fn wait_until_healthy(&self, machines: &[Rc<Machine>]) -> Result<()> {
        let deadline = Instant::now() + HEALTH_TIMEOUT;
        let wait_for_machine = async |machine: &Rc<Machine>| {
            while let Err(error) = self.fetch_path(machine, "/health").await {
                ensure!(
                    Instant::now() < deadline,
                    "{machine:?} is not healthy after {HEALTH_TIMEOUT:?}: {error:#}"
                );
                tokio::time::sleep(HEALTH_POLL_INTERVAL).await;
            }
            if machine.role == Role::Log {
                self.damaged_replicas.borrow_mut().remove(&machine.index);
            }
            Ok(())
        };
        try_join_all(machines.iter().map(wait_for_machine))
            .await
            .map(drop)
    }

    /// Runs `hearth` with `arguments`, as an operator would.
    pub(crate) async fn run_command(&self, arguments: &[&str]) -> Result<()> {
        let description = format!("hearth {}", arguments.join(" "));
        self.record_fault(description.clone());
        let home = self.devnet.directory.join("operator");
        let mut command_line = vec!["hearth".into(), "--home".into(), home.into_os_string()];
        command_line.extend(arguments.iter().map(Into::into));
        let process = self.command_process;
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            kernel::enter_process(process);
            sender.send(hearth::run(command_line))
        });
        let status = receiver
            .await
            .with_context(|| format!("`{description}` panicked"))?;
        ensure!(
            status == ExitCode::SUCCESS,
            "`{description}` failed with {status:?}"
        );
        Ok(())
    }
}
