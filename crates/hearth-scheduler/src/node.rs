//! Starts the driver thread, the dispatcher thread and the node's tasks.

use std::sync::Arc;

use anyhow::Context;
use hearth_api::{LogClient, open_follower_state, read_trust_file};
use hearth_core::{Charter, NetworkId, SecretKey};
use hearth_io::fs::{DirectoryLock, create_directory};
use hearth_io::{CancellationToken, ClientOptions, HttpClient, Listener, build_client};
use hearth_planner::Replication;
use hearth_state::StoreError;
use tokio::sync::{mpsc, watch};

use crate::builder_closures::BuilderClosures;
use crate::driver::{Driver, EffectSenders};
use crate::metrics::Metrics;
use crate::poll_limiter::PollLimiter;
use crate::poll_server::PollServer;
use crate::worker::Worker;
use crate::{Config, election, estimates_file, log_sizes, log_tasks, mirror_tasks, routes};

pub(crate) const STATE_FILE_NAME: &str = "state.redb";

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
    pub poll_limiter: Arc<PollLimiter>,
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
    pub driver: Worker<Driver>,
    pub poll_server: Worker<PollServer>,
    _lock: Arc<DirectoryLock>,
}

impl Node {
    /// Starts both threads. The future returns the storage failure or the panic that ends one.
    pub(crate) fn start(
        config: Config,
        genesis: &Charter,
        key: SecretKey,
        effect_senders: EffectSenders,
    ) -> anyhow::Result<(
        Arc<Self>,
        impl Future<Output = anyhow::Result<StoreError>> + use<>,
    )> {
        create_directory(&config.data_directory)?;
        let lock = Arc::new(DirectoryLock::acquire(&config.data_directory)?);
        let http = build_client(&ClientOptions::default())?;
        let path = config.data_directory.join(STATE_FILE_NAME);
        let state = open_follower_state(&path, genesis)
            .with_context(|| format!("cannot open {}", path.display()))?;
        let metrics = Arc::<Metrics>::default();
        let poll_limiter = Arc::<PollLimiter>::default();
        let poll_server = PollServer::new(metrics.clone(), poll_limiter.clone());
        let (poll_server, dispatcher_failure) = Worker::spawn("dispatcher", poll_server)?;
        let mut driver = Driver::new(
            (state, lock.clone()),
            key.public_key(),
            config.policy.limits,
            metrics.clone(),
            poll_server.clone(),
            effect_senders,
        );
        driver.estimates = estimates_file::load_estimates(&config.data_directory);
        driver.log_sizes = log_sizes::LogSizes::load_file(&config.data_directory);
        let (driver, driver_failure) = Worker::spawn("scheduler", driver)?;
        let failure = async {
            tokio::select! {
                error = driver_failure => error.context("the scheduler's driver thread panicked"),
                error = dispatcher_failure => error.context("the scheduler's dispatcher thread panicked"),
            }
        };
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
            driver,
            poll_server,
            _lock: lock,
        });
        Ok((node, failure))
    }
}

/// Runs a scheduler node until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    config.policy.check_keys()?;
    let path = config.data_directory.join(STATE_FILE_NAME);
    let run = move || run_once(config.clone(), shutdown.clone());
    hearth_api::run_with_state_rebuilds(&path, run).await
}

async fn run_once(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let genesis = read_trust_file(&config.trust_file)?;
    let key = hearth_io::key_file::read_key_file(&config.key_file)?;
    let import = crate::snapshot::import_snapshot(&config, &genesis);
    if shutdown
        .run_until_cancelled(import)
        .await
        .transpose()?
        .is_none()
    {
        return Ok(());
    }
    let (schedules, schedule_receiver) = mpsc::unbounded_channel();
    let (inputs, input_receiver) = mpsc::unbounded_channel();
    let (speculative_outputs, output_receiver) = mpsc::unbounded_channel();
    let effect_senders = EffectSenders {
        schedules,
        inputs,
        speculative_outputs,
    };
    let (node, failure) = Node::start(config, &genesis, key, effect_senders)?;
    let listener = Listener::bind(node.config.listen, node.config.tls.as_ref())?;
    tracing::info!("scheduler listens at {}", listener.get_url());
    let serve_and_save = async {
        let stop = CancellationToken::new();
        let resign = async {
            shutdown.cancelled().await;
            node.election.resign_role().await;
            stop.cancel();
        };
        tokio::join!(
            resign,
            listener.serve(routes::create_router(node.clone()), stop.clone())
        );
        node.driver
            .try_call(|driver| driver.state.save().sync())
            .await;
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
        error = failure => error?,
    };
    let path = node.config.data_directory.join(STATE_FILE_NAME);
    Err(error).with_context(|| format!("cannot keep the log's state in {}", path.display()))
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
        node.driver
            .send_command(move |_| _ = resume_receiver.recv());
        drop(node);
        assert!(DirectoryLock::try_acquire(directory.path()).is_err());
        drop(resume_sender);
        drop(DirectoryLock::acquire_blocking(directory.path()).unwrap());
        start_node(directory.path(), &log.genesis, SecretKey::generate());
    }
}
