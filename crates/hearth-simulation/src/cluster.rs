//! The machines of a run. Each is a simulated process that runs one real role.

use std::cell::{Cell, RefCell};
use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use hearth_api::UrlOverrides;
use hearth_api::log::{ReplicaStatus, STATUS_PATH};
use hearth_api::status::MAX_STATUS_BYTES;
use hearth_bench::faults::fleet::{Fleet, OPERATOR_COUNT};
use hearth_bench::faults::history::{Event, Recorder};
use hearth_bench::faults::truth::Truth;
use hearth_core::SecretKey;
use hearth_devnet::{Devnet, DevnetOptions, Role};
use hearth_io::wire::fetch_bytes;
use hearth_io::{ClientOptions, HttpClient, build_client, write_key_file};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::kernel::{self, ProcessId};

/// Lets a hung run's lease expire within a short run.
const MIN_LEASE_MS: i64 = 2_000;
const CONFIG_FILE_NAME: &str = "config.toml";
const DATA_DIRECTORY_NAME: &str = "data";
const KEY_FILE_NAME: &str = "node.key";
/// Below the ports of a devnet.
const FIRST_ADDED_PORT: usize = 5_000;
const MIN_SYNC_LATENCY: Duration = Duration::from_micros(100);
const MAX_SYNC_LATENCIES_MS: [u64; 3] = [1, 5, 30];
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(250);
const HEALTH_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) struct Machine {
    pub process: ProcessId,
    pub role: Role,
    /// Among the machines of its role, retired ones included. A builder's is its operator's.
    pub index: usize,
    /// Empty for a builder, as are the next two.
    pub url: String,
    pub directory: PathBuf,
    config: toml::Table,
    is_running: Cell<bool>,
    /// Whether an amendment has removed it. It may still run.
    pub is_retired: Cell<bool>,
    /// Whether it has not been healthy since its disk was damaged.
    pub has_damaged_disk: Cell<bool>,
}

impl fmt::Debug for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role.as_str(), self.index)
    }
}

impl Machine {
    pub(crate) fn get_data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY_NAME)
    }

    pub(crate) fn get_key_path(&self) -> PathBuf {
        self.directory.join(KEY_FILE_NAME)
    }

    fn write_config(&self) -> Result<()> {
        fs_err::create_dir_all(&self.directory)?;
        Ok(fs_err::write(
            self.directory.join(CONFIG_FILE_NAME),
            self.config.to_string(),
        )?)
    }

    pub(crate) fn resume(&self) {
        kernel::set_paused(self.process, false);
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
    machines: RefCell<Vec<Rc<Machine>>>,
    max_sync_latency: Duration,
    /// Runs the operators' commands.
    command_process: ProcessId,
    recorder: Arc<Recorder>,
    http: HttpClient,
}

/// Blocks until the machine's program ends by itself, and returns the cause.
fn run_program(role: Role, index: usize, config_path: &Path, fleet: &Fleet) -> Result<String> {
    if role == Role::Builder {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async { anyhow::Ok(fleet.create_machine(index)?.await?) })?;
    } else {
        hearth::run([
            "hearth",
            "node",
            role.as_str(),
            "--config",
            &config_path.to_string_lossy(),
        ]);
    }
    Ok(kernel::get_last_output())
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
            max_sync_latency: Duration::from_millis(
                MAX_SYNC_LATENCIES_MS[rng.random_range(0..MAX_SYNC_LATENCIES_MS.len())],
            ),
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
            machine.write_config()?;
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

    fn add_machine(
        &self,
        role: Role,
        url: String,
        directory: PathBuf,
        config: toml::Table,
    ) -> Rc<Machine> {
        let mut machines = self.machines.borrow_mut();
        let index = machines
            .iter()
            .filter(|machine| machine.role == role)
            .count();
        let machine = Rc::new(Machine {
            process: kernel::create_process(format!("{}-{index}", role.as_str())),
            role,
            index,
            url,
            directory,
            config,
            is_running: Cell::new(false),
            is_retired: Cell::new(false),
            has_damaged_disk: Cell::new(false),
        });
        // A mirror that was killed in a sync would keep a permit of `hearth-transfer`, which all share.
        if role == Role::Log {
            kernel::set_sync_latency(machine.process, MIN_SYNC_LATENCY..self.max_sync_latency);
        }
        machines.push(machine.clone());
        machine
    }

    /// Adds a stopped node that is configured like `model`, with a new URL, `key` and an empty disk.
    pub(crate) fn add_node(&self, model: &Machine, key: &SecretKey) -> Result<Rc<Machine>> {
        let port = FIRST_ADDED_PORT + self.machines.borrow().len();
        let address = format!("127.0.0.1:{port}");
        let url = format!("http://{address}");
        let directory = model.directory.with_file_name(format!("port-{port}"));
        let format_path = |name| directory.join(name).to_string_lossy().into_owned();
        let mut config = model.config.clone();
        for (name, value) in [
            ("listen", address),
            ("url", url.clone()),
            ("data_directory", format_path(DATA_DIRECTORY_NAME)),
            ("key_file", format_path(KEY_FILE_NAME)),
        ] {
            if let Some(setting) = config.get_mut(name) {
                *setting = value.into();
            }
        }
        let machine = self.add_machine(model.role, url, directory, config);
        write_key_file(&machine.get_key_path(), key)?;
        machine.write_config()?;
        Ok(machine)
    }

    /// Returns the machines that are not retired.
    pub(crate) fn list_all_machines(&self) -> Vec<Rc<Machine>> {
        let machines = self.machines.borrow();
        machines
            .iter()
            .filter(|machine| !machine.is_retired.get())
            .cloned()
            .collect()
    }

    pub(crate) fn list_machines(&self, role: Role) -> Vec<Rc<Machine>> {
        let mut machines = self.list_all_machines();
        machines.retain(|machine| machine.role == role);
        machines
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
            let config_path = machine.directory.join(CONFIG_FILE_NAME);
            let fleet = self.fleet.clone();
            let recorder = self.recorder.clone();
            std::thread::spawn(move || {
                kernel::enter_process(process);
                let cause = run_program(role, index, &config_path, &fleet)
                    .unwrap_or_else(|error| format!("{error:#}"));
                let description = format!("{} exited: {cause}", kernel::get_process_name());
                tracing::error!("{description}");
                recorder.record_event(Instant::now(), Event::NodeExited { description });
            });
        }
    }

    /// Ends every pause, and starts every stopped machine.
    pub(crate) fn resume_machines(&self) {
        let machines = self.list_all_machines();
        for machine in &machines {
            machine.resume();
        }
        self.start_machines(&machines);
    }

    pub(crate) async fn fetch_path(&self, machine: &Machine, path: &str) -> Result<Vec<u8>> {
        let request = self
            .http
            .get(format!("{}{path}", machine.url))
            .timeout(REQUEST_TIMEOUT);
        Ok(fetch_bytes(request, MAX_STATUS_BYTES).await?.into())
    }

    pub(crate) async fn fetch_status(&self, replica: &Machine) -> Result<ReplicaStatus> {
        Ok(serde_json::from_slice(
            &self.fetch_path(replica, STATUS_PATH).await?,
        )?)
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
            machine.has_damaged_disk.set(false);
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
