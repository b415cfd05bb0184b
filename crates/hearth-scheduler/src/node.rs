//! Starts the driver thread and the node's tasks.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::{Duration, Instant};

use anyhow::Context;
use hearth_api::{LogClient, open_follower_state, read_trust_file};
use hearth_core::{Charter, NetworkId, SecretKey};
use hearth_io::fs::{DirectoryLock, create_directory};
use hearth_io::{CancellationToken, ClientOptions, HttpClient, Listener, build_client};
use hearth_planner::{Replication, TICK_INTERVAL_MS};
use hearth_state::StoreError;
use tokio::sync::{mpsc, oneshot, watch};

use crate::builder_closures::BuilderClosures;
use crate::driver::{Driver, EffectSenders};
use crate::metrics::Metrics;
use crate::{Config, election, estimates_file, log_sizes, log_tasks, mirror_tasks, routes};

const STATE_FILE_NAME: &str = "state.redb";
/// The most commands that run between two flushes.
const MAX_BATCH_LENGTH: usize = 256;

type Command = Box<dyn FnOnce(&mut Driver) -> Result<(), StoreError> + Send>;

/// What the node's tasks share.
pub(crate) struct Node {
    pub config: Config,
    pub genesis: Charter,
    pub network: NetworkId,
    pub key: SecretKey,
    pub http: HttpClient,
    pub log: LogClient,
    pub metrics: Arc<Metrics>,
    pub closures: parking_lot::Mutex<BuilderClosures>,
    pub poll_limiter: Arc<crate::poll_limiter::PollLimiter>,
    pub election: election::SharedElection,
    pub caches: parking_lot::Mutex<crate::caches::CacheRegistry>,
    /// The current charter, once the log is replayed.
    pub charter: watch::Sender<Option<Arc<Charter>>>,
    /// The number of log entries in the state.
    pub applied_size: watch::Sender<u64>,
    /// The planner that this node's dispatcher is attached to, if it is another node.
    pub planner_url: watch::Sender<Option<String>>,
    /// The content of the estimates file, which the other nodes copy.
    pub encoded_estimates: watch::Sender<bytes::Bytes>,
    /// Each sender awaits its reply, so the open connections bound the queue.
    commands: Sender<Command>,
    _lock: Arc<DirectoryLock>,
}

impl Node {
    /// Starts the driver thread. The receiver gets the storage failure that ends it.
    pub(crate) fn start(
        config: Config,
        genesis: &Charter,
        key: SecretKey,
        effect_senders: EffectSenders,
    ) -> anyhow::Result<(Arc<Self>, oneshot::Receiver<StoreError>)> {
        create_directory(&config.data_directory)?;
        let lock = Arc::new(DirectoryLock::acquire(&config.data_directory)?);
        let driver_lock = lock.clone();
        let http = build_client(&ClientOptions::default())?;
        let path = config.data_directory.join(STATE_FILE_NAME);
        let state = open_follower_state(&path, genesis)
            .with_context(|| format!("cannot open {}", path.display()))?;
        let mut driver = Driver::new(
            state,
            key.public_key(),
            config.policy.limits,
            effect_senders,
        );
        driver.estimates = estimates_file::load_estimates(&config.data_directory);
        driver.log_sizes = log_sizes::LogSizes::load_file(&config.data_directory);
        let metrics = driver.metrics.clone();
        let poll_limiter = driver.poll_limiter.clone();
        let (commands, command_receiver) = std::sync::mpsc::channel();
        let (error_sender, error_receiver) = oneshot::channel();
        std::thread::Builder::new()
            .name("scheduler".into())
            .spawn(move || {
                if let Err(error) = run_commands(driver, &command_receiver) {
                    let _ = error_sender.send(error);
                }
                // The thread outlives the node, and has only now closed the state's database.
                drop(driver_lock);
            })?;
        let node = Arc::new(Self {
            genesis: genesis.clone(),
            network: genesis.compute_network_id(),
            log: LogClient::new(http.clone(), genesis, config.url_overrides.clone())
                .with_charter_directory(&config.data_directory),
            config,
            key,
            http,
            closures: BuilderClosures::new().into(),
            metrics,
            poll_limiter,
            election: election::SharedElection::new(),
            caches: Default::default(),
            charter: watch::Sender::default(),
            applied_size: watch::Sender::default(),
            planner_url: watch::Sender::default(),
            encoded_estimates: watch::Sender::default(),
            commands,
            _lock: lock,
        });
        Ok((node, error_receiver))
    }

    pub(crate) fn send_command(&self, command: impl FnOnce(&mut Driver) + Send + 'static) {
        // The driver thread outlives every sender unless it fails, which ends `run`.
        let _ = self.commands.send(Box::new(|driver| {
            command(driver);
            Ok(())
        }));
    }

    /// Runs `command` on the driver thread and returns its result.
    pub(crate) async fn call<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> T {
        self.try_call(|driver| Ok(command(driver))).await
    }

    /// Like [`Self::call`]. A storage failure ends the node.
    pub(crate) async fn try_call<T: Send + 'static>(
        &self,
        command: impl FnOnce(&mut Driver) -> Result<T, StoreError> + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let _ = self.commands.send(Box::new(|driver| {
            command(driver).map(|value| drop(sender.send(value)))
        }));
        match receiver.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}

/// Runs a scheduler node until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    config.policy.check_keys()?;
    let genesis = read_trust_file(&config.trust_file)?;
    let key = hearth_io::key_file::read_key_file(&config.key_file)?;
    let (schedules, schedule_receiver) = mpsc::unbounded_channel();
    let (inputs, input_receiver) = mpsc::unbounded_channel();
    let (speculative_outputs, output_receiver) = mpsc::unbounded_channel();
    let effect_senders = EffectSenders {
        schedules,
        inputs,
        speculative_outputs,
    };
    let (node, error_receiver) = Node::start(config, &genesis, key, effect_senders)?;
    let listener = Listener::bind(node.config.listen, node.config.tls.as_ref())?;
    tracing::info!("scheduler listens at {}", listener.get_url());
    let serve_and_save = async {
        listener
            .serve(routes::create_router(node.clone()), shutdown)
            .await;
        node.try_call(|driver| driver.state.save().sync()).await;
    };
    let error = tokio::select! {
        () = serve_and_save => return Ok(()),
        never = node.log.follow_charter(drop) => match never {},
        never = log_tasks::follow_log_forever(&node) => match never {},
        never = log_tasks::append_schedules_forever(&node, schedule_receiver) => match never {},
        never = election::hold_elections_forever(&node) => match never {},
        never = log_sizes::sample_log_sizes_forever(&node) => match never {},
        never = estimates_file::save_estimates_forever(&node) => match never {},
        never = mirror_tasks::confirm_blobs_forever(&node, input_receiver, Replication::Available) => match never {},
        never = mirror_tasks::confirm_blobs_forever(&node, output_receiver, Replication::Complete) => match never {},
        never = mirror_tasks::restore_outputs_forever(&node) => match never {},
        error = error_receiver => error.context("the scheduler's driver thread panicked")?,
    };
    let path = node.config.data_directory.join(STATE_FILE_NAME);
    // The next start then reads the log again.
    if matches!(error, StoreError::Corrupt(_)) {
        std::fs::remove_file(&path)?;
    }
    Err(error).with_context(|| format!("cannot keep the log's state in {}", path.display()))
}

fn run_commands(mut driver: Driver, receiver: &Receiver<Command>) -> Result<(), StoreError> {
    let interval = Duration::from_millis(TICK_INTERVAL_MS);
    let mut next_tick = Instant::now();
    let mut has_more_work = false;
    loop {
        let timeout = if has_more_work {
            Duration::ZERO
        } else {
            next_tick.saturating_duration_since(Instant::now())
        };
        let first = match receiver.recv_timeout(timeout) {
            Ok(command) => Some(command),
            Err(RecvTimeoutError::Timeout) => None,
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
        };
        let started_at = Instant::now();
        let mut command_count = 0;
        driver.read_clock();
        for command in first
            .into_iter()
            .chain(receiver.try_iter())
            .take(MAX_BATCH_LENGTH)
        {
            command(&mut driver)?;
            command_count += 1;
        }
        // Timeouts wait for a backlog of commands, which may hold the polls that they miss.
        if started_at >= next_tick
            && (command_count < MAX_BATCH_LENGTH || started_at >= next_tick + 10 * interval)
        {
            next_tick = started_at + interval;
            driver.handle_tick()?;
        }
        has_more_work = driver.flush()?;
        driver
            .metrics
            .busy_seconds
            .inc_by(started_at.elapsed().as_secs_f64());
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use hearth_core::DrawPolicy;
    use hearth_state::fixture::UnsignedLog;

    use super::*;

    pub(crate) fn start_node(
        directory: &std::path::Path,
        genesis: &Charter,
        key: SecretKey,
    ) -> Arc<Node> {
        let config = Config {
            listen: ([127, 0, 0, 1], 0).into(),
            tls: None,
            data_directory: directory.into(),
            trust_file: "unused".into(),
            key_file: "unused".into(),
            url_overrides: Default::default(),
            policy: Default::default(),
        };
        let effect_senders = EffectSenders {
            schedules: mpsc::unbounded_channel().0,
            inputs: mpsc::unbounded_channel().0,
            speculative_outputs: mpsc::unbounded_channel().0,
        };
        Node::start(config, genesis, key, effect_senders).unwrap().0
    }

    #[tokio::test]
    async fn directory_stays_locked_until_the_database_is_closed() {
        let directory = tempfile::tempdir().unwrap();
        let log = UnsignedLog::new(&[], [], DrawPolicy::DEFAULT).unwrap();
        let node = start_node(directory.path(), &log.genesis, SecretKey::generate());
        let (resume_sender, resume_receiver) = std::sync::mpsc::channel::<()>();
        node.send_command(move |_| _ = resume_receiver.recv());
        drop(node);
        assert!(DirectoryLock::try_acquire(directory.path()).is_err());
        drop(resume_sender);
        drop(DirectoryLock::acquire_blocking(directory.path()).unwrap());
        start_node(directory.path(), &log.genesis, SecretKey::generate());
    }
}
