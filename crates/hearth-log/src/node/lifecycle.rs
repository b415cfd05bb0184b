//! Starting, recovering and stopping a replica, and rebuilding a corrupt index.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures::FutureExt;
use hearth_api::read_trust_file;
use hearth_consensus::{Consensus, Member, Recovered, RestartReason, Role};
use hearth_core::{Charter, PublicKey, SecretKey};
use hearth_io::fs::DirectoryLock;
use hearth_io::key_file::read_key_file;
use hearth_io::metrics::{register_computed_gauge, register_host_metrics};
use hearth_io::{
    CancellationToken, ClientOptions, HttpError, Listener, build_client, create_monitoring_router,
};
use hearth_transfer::server::retry_unreadable_blobs;
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::applier::Applier;
use super::blob_list::BlobList;
use super::commit_statements::{CommitStatements, run_statement_fetcher};
use super::discovery::{Discovery, MIN_LISTEN_DURATION, run_discovery};
use super::{
    Node, acceptance, blobs, checkpoints, cosigners, forks, founding, ingress, join, metrics, peer,
    round, routes, rules, seeds, slices,
};
use crate::epoch::{CERTIFICATE_FILE_NAME, CertifiedEpoch, EpochStore, is_certificate_missing};
use crate::layout::{self, Layout};
use crate::offload::{Offloader, check_blob_store};
use crate::storage::ExpectedRoot;
use crate::{Config, DiskLogStore, LogMachine, LogStore, ReplicaKeys, StoreError};

const RETRY_DELAY: Duration = Duration::from_millis(250);
const MISSING_CHECKPOINT_RETRY_DELAY: Duration = Duration::from_secs(2);
/// A rebuilt index that is corrupt again this often points to a failing disk.
const MAX_REBUILD_COUNT: u32 = 5;
/// An index that lasts this long resets that count.
const REBUILD_RESET_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);

/// What a replica keeps when it reopens its index.
struct Process {
    config: Config,
    genesis: Charter,
    key: SecretKey,
    discovery: Arc<Discovery>,
    epoch: Arc<CertifiedEpoch>,
    /// The replica's id and its handle, until that has run. It spares a second scan of the log.
    recovering: Option<(u64, Consensus)>,
    /// How long it listens for unknown replicas before it continues without a leader.
    listen_duration: Duration,
}

/// Runs a replica until `shutdown` or a disk failure. At `shutdown`, a leader first has a successor elected.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let genesis = read_trust_file(&config.trust_file)?;
    let key = read_key_file(&config.key_file)?;
    let data_directory = &config.data_directory.clone();
    let _lock = DirectoryLock::acquire(data_directory)?;
    layout::remove_scratch_index(data_directory);
    check_blob_store(data_directory, &config.options).await?;
    let raft_directory = Layout::new(data_directory).raft_directory;
    let is_new_network = hearth_consensus::has_founding_marker(&raft_directory)?;
    founding::consume_marker(&config, &genesis).await?;
    let epochs = Arc::new(EpochStore::new(data_directory, &genesis, key.public_key()));
    let mut process = Process {
        epoch: epochs.get_current(),
        discovery: Discovery::new(epochs, config.url_overrides.clone())?,
        config,
        genesis,
        key,
        recovering: None,
        listen_duration: if is_new_network {
            Duration::ZERO
        } else {
            MIN_LISTEN_DURATION
        },
    };
    let mut rebuild_count = 0;
    while !shutdown.is_cancelled() {
        let start_time = Instant::now();
        let Err(error) = run_once(&mut process, shutdown.clone()).await else {
            continue;
        };
        if error.is::<join::SnapshotCopied>() {
            let data_directory = data_directory.clone();
            hearth_transfer::run_blocking(move || layout::install_snapshot(&data_directory))
                .await?;
            continue;
        }
        if error.is::<MissingCertificate>() {
            // The next run treats the file as corrupt.
            hearth_io::fs::write_durable(&raft_directory.join(CERTIFICATE_FILE_NAME), &[])?;
            continue;
        }
        if start_time.elapsed() > REBUILD_RESET_INTERVAL {
            rebuild_count = 0;
        }
        match (error.downcast_ref(), error.downcast_ref()) {
            (Some(RestartReason::ForkDetected), _) => {
                tracing::warn!("recovering again: {error}");
                continue;
            }
            _ if rebuild_count == MAX_REBUILD_COUNT => return Err(error),
            (Some(RestartReason::DerivedStateLost), _) => ExpectedRoot::remove(data_directory)?,
            _ if error.is::<Divergence>() => ExpectedRoot::remove(data_directory)?,
            (None, Some(StoreError::Corrupt(_))) => {
                let data_directory = data_directory.clone();
                hearth_transfer::run_blocking(move || ExpectedRoot::save(&data_directory)).await?;
            }
            _ => return Err(error),
        }
        tracing::warn!("rebuilding the index from the Raft log: {error}");
        rebuild_count += 1;
        layout::remove_index(data_directory)?;
    }
    Ok(())
}

/// The corruption of an index whose root is known to be wrong.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
struct Divergence(StoreError);

#[derive(Debug, thiserror::Error)]
#[error("the certificate of the epoch is missing")]
struct MissingCertificate;

/// Completes a switch of the epoch, and drops what `process` knew of the previous one.
async fn load_epoch(process: &mut Process, stop: CancellationToken) -> anyhow::Result<()> {
    let epochs = process.discovery.epochs.clone();
    let mut recovering = process.recovering.take();
    let begin = move || {
        let epoch = epochs.begin_run(stop, || recovering = None)?;
        anyhow::Ok((epochs, epoch, recovering))
    };
    let (epochs, epoch, recovering) = hearth_transfer::run_blocking(begin).await?;
    process.recovering = recovering;
    if epoch.group_id != process.epoch.group_id {
        process.discovery = Discovery::new(epochs, process.config.url_overrides.clone())?;
        process.epoch = epoch;
    }
    Ok(())
}

async fn run_once(process: &mut Process, shutdown: CancellationToken) -> anyhow::Result<()> {
    let stop = CancellationToken::new();
    let stop_guard = stop.clone().drop_guard();
    let (node_sender, node_receiver) = watch::channel(Weak::new());
    let _stop_task = AbortOnDropHandle::new(tokio::spawn(async move {
        shutdown.cancelled().await;
        let node: Option<Arc<Node>> = node_receiver.borrow().upgrade();
        if let Some(node) = node {
            node.stop
                .run_until_cancelled(node.consensus.resign_leadership())
                .await;
        }
        drop(stop_guard);
    }));
    load_epoch(process, stop.clone()).await?;
    let (append_queue, appends) = mpsc::channel(ingress::MAX_QUEUED_REQUEST_COUNT);
    let (seed_queue, seeds) = mpsc::unbounded_channel();
    let queues = ingress::RequestQueues { seeds, appends };
    let opening = open_node(process, append_queue, seed_queue, stop.clone());
    let Some(node) = stop.run_until_cancelled(opening).await.transpose()? else {
        return Ok(());
    };
    let Process {
        config,
        discovery,
        key,
        recovering,
        listen_duration,
        ..
    } = process;
    *discovery.node.lock() = Arc::downgrade(&node);
    node_sender.send_replace(Arc::downgrade(&node));
    let listener = Listener::bind(config.listen, config.tls.as_ref())?;
    tracing::info!(
        replica_id = node.id,
        url = listener.get_url(),
        "the log replica is listening"
    );
    node.spawn(run_discovery(
        node.clone(),
        discovery.clone(),
        key.public_key(),
    ));
    node.spawn(forks::contact_former_replicas(
        node.clone(),
        discovery.clone(),
    ));
    // A recovery may need such a blob.
    node.spawn(retry_unreadable_blobs(node.blobs.clone(), drop));
    if let Some(offloader) = node.offloader.clone() {
        let eviction_node = node.clone();
        node.spawn(offloader.clone().run_reconciliation());
        node.spawn(offloader.run_eviction(move || eviction_node.allows_new_storage()));
    }
    let listen_deadline = Instant::now() + *listen_duration;
    let router = create_router(&node, config, discovery.clone(), listen_deadline)
        .merge(discovery.create_router())
        .merge(forks::create_router(node.clone(), discovery.clone()));
    let recovery = async {
        tokio::select! {
            biased;
            never = acceptance::serve_operator(&node, discovery, listen_deadline) => match never {},
            result = recover_without_promise(&node, discovery, listen_deadline) => result,
        }
    };
    let serve = listener.serve(router, stop.clone());
    let replicate = async {
        let _stop_on_return = stop.drop_guard_ref();
        let Some(recovered) = stop
            .run_until_cancelled(Box::pin(recovery))
            .await
            .transpose()?
        else {
            return Ok(());
        };
        *recovering = None;
        node.spawn(ingress::run_ingress(node.clone(), queues));
        node.spawn(run_leader_tasks(node.clone()));
        node.spawn(run_statement_fetcher(node.clone(), discovery.clone()));
        node.spawn(blobs::run_repair(node.clone()));
        node.spawn(blobs::run_scrub(node.clone()));
        node.consensus
            .run(recovered, Applier(node.clone()), stop.clone())
            .await
    };
    let ((), result) = tokio::join!(serve, replicate);
    // The files stay locked until the cancelled tasks have dropped their references.
    let mut node = node;
    let node = loop {
        match Arc::try_unwrap(node) {
            Ok(node) => break node,
            Err(shared) => node = shared,
        }
        sleep(Duration::from_millis(5)).await;
    };
    let failure = node.failure.lock().take();
    let has_diverged = node.has_diverged.load(Relaxed);
    let is_clean = failure.is_none() && result.is_ok();
    let close = move || {
        let applied_index = node.applied_index.into_inner();
        let mut machine = node.machine.into_inner();
        // The snapshot spares the next start a replay.
        is_clean
            .then(|| machine.save().sync(applied_index))
            .transpose()
    };
    let failure = failure.or(hearth_transfer::run_blocking(close).await.err());
    match failure {
        Some(failure) if has_diverged => Err(Divergence(failure).into()),
        Some(failure) => Err(failure.into()),
        None => result,
    }
}

async fn open_node(
    process: &mut Process,
    append_queue: mpsc::Sender<round::Request>,
    seed_queue: mpsc::UnboundedSender<round::Request>,
    stop: CancellationToken,
) -> anyhow::Result<Arc<Node>> {
    let Process {
        config,
        genesis,
        key,
        discovery,
        epoch,
        recovering,
        ..
    } = process;
    let layout = Layout::new(&config.data_directory);
    let http = build_client(&ClientOptions::default())?;
    let cosigners = cosigners::parse_cosigners(&config.options.cosigners)?;
    let index_directory = layout.index_directory;
    let owned_genesis = genesis.clone();
    let open_machine = move || {
        let mut machine = LogMachine::open(&owned_genesis, DiskLogStore::open(&index_directory)?)?;
        let applied_index = machine.get_store().read_applied_index()?;
        machine.flush(applied_index)?;
        Ok::<_, StoreError>(machine)
    };
    let machine = hearth_transfer::run_blocking(open_machine).await?;
    // Only an index that has opened with this genesis rules out another network's directory.
    if machine.get_store().read_applied_index()? > 0
        && is_certificate_missing(&layout.raft_directory, genesis)?
    {
        return Err(MissingCertificate.into());
    }
    let charter = machine.get_registry().get_charter().clone();
    discovery.record_applied(machine.get_registry().get_amendments(), &charter);
    let id = match recovering {
        Some((id, _)) => discovery.find_id(key.public_key()).unwrap_or(0).max(*id),
        None => find_own_id(config, discovery, key.public_key()).await?,
    };
    let consensus_config = hearth_consensus::Config {
        directory: layout.raft_directory,
        group_id: epoch.group_id,
        id,
        key: key.clone(),
        genesis_members: epoch.charter.replicas.iter().map(Member::from).collect(),
        known_members: discovery
            .get_applied_chain()
            .charter
            .replicas
            .iter()
            .map(Member::from)
            .collect(),
        url_overrides: config.url_overrides.0.clone(),
    };
    let open_consensus = move || Consensus::open(consensus_config);
    let consensus = match recovering
        .take()
        .filter(|(previous_id, _)| *previous_id == id)
    {
        Some((_, consensus)) => consensus,
        None => hearth_transfer::run_blocking(open_consensus).await?,
    };
    *recovering = Some((id, consensus.clone()));
    let size = machine.get_store().count_leaves();
    let metrics = metrics::Metrics::new();
    metrics.log_size.set(size as i64);
    let blobs = blobs::open_blob_directory(&config.data_directory)
        .context("cannot open the blob directory")?;
    let offloader = Offloader::open(
        &blobs,
        &config.options,
        genesis.compute_network_id(),
        stop.clone(),
    )?;
    let directories = [&blobs]
        .into_iter()
        .chain(offloader.as_ref().map(Offloader::get_stubs));
    Ok(Arc::new(Node {
        id,
        network: genesis.compute_network_id(),
        epoch: epoch.clone(),
        epochs: discovery.epochs.clone(),
        scratch_lock: Mutex::default(),
        keys: ReplicaKeys::derive(key),
        options: config.options.clone(),
        cosigners,
        pending_nonces: Default::default(),
        consensus,
        http,
        url_overrides: config.url_overrides.clone(),
        blob_lists: directories.cloned().map(BlobList::new).collect(),
        offloader,
        allowances: super::allowances::Allowances::new(blobs.clone())?,
        blobs,
        commit_statements: CommitStatements::read(&config.data_directory, &epoch.group_id),
        files: machine.get_store().get_files().clone(),
        size: watch::Sender::new(size),
        charter: watch::Sender::new(charter),
        rules_version: machine
            .get_registry()
            .get_rules_version_at(u64::MAX)
            .1
            .into(),
        rules_blockers: Mutex::default(),
        refused_amendments: Default::default(),
        pending_work: watch::Sender::new(slices::PendingWork::new(machine.get_state())),
        pending_seeds: watch::Sender::new(machine.get_pending_seeds().clone()),
        applied_index: machine.get_store().read_applied_index()?.into(),
        expected_root: ExpectedRoot::read(&config.data_directory)?.into(),
        has_diverged: false.into(),
        machine: RwLock::new(machine),
        state_thread: super::state_thread::StateThread::spawn()?,
        checkpoint: watch::Sender::new(None),
        min_signed_size: Default::default(),
        verified_commands: Mutex::default(),
        append_queue,
        seed_queue,
        open_action_count: Default::default(),
        queued_bytes: Arc::new(Semaphore::new(ingress::MAX_QUEUED_BYTES)),
        exclusive_round: Default::default(),
        forwards: super::peer::ForwardQueues::new(),
        address_limits: Default::default(),
        reads: super::reads::ReadQueues::new(),
        attestation_permits: Default::default(),
        release_reports: Default::default(),
        deferred_checkpoint: Arc::new(Semaphore::new(1)),
        buckets: Mutex::default(),
        scheduler_heartbeats: Default::default(),
        snapshots: super::snapshots::Snapshots::new(),
        metrics,
        failure: Mutex::default(),
        stop,
    }))
}

/// Returns this replica's id from its index or its Raft log. A replica that neither lists waits
/// for the amendment that adds it, and meanwhile listens for its peers' amendments.
async fn find_own_id(
    config: &Config,
    discovery: &Arc<Discovery>,
    key: PublicKey,
) -> anyhow::Result<u64> {
    if let Some(id) = discovery.find_id(key) {
        return Ok(id);
    }
    let directory = Layout::new(&config.data_directory).raft_directory;
    let find_stored = move || hearth_consensus::find_stored_member_id(&directory, key);
    if let Some(id) = hearth_transfer::run_blocking(find_stored).await? {
        return Ok(id);
    }
    let message =
        "the charter lists no replica with this key; waiting for an amendment that adds it";
    tracing::warn!(%key, "{message}");
    let router = discovery
        .create_router()
        .fallback(async move || HttpError::unavailable(message));
    let stop = CancellationToken::new();
    let serve = Listener::bind(config.listen, config.tls.as_ref())?.serve(router, stop.clone());
    let wait = async {
        let _stop_on_return = stop.drop_guard_ref();
        discovery.wait_for_id(key).await
    };
    Ok(tokio::join!(serve, wait).1)
}

fn create_router(
    node: &Arc<Node>,
    config: &Config,
    discovery: Arc<Discovery>,
    listen_deadline: Instant,
) -> axum::Router {
    let peer_node = node.clone();
    let health_node = node.clone();
    let check_health = move || {
        health_node
            .check_recovered()
            .map_err(|error| error.to_string())?;
        if let Some(cause) = health_node.consensus.find_service_failure() {
            return Err(cause.to_owned());
        }
        if health_node.consensus.is_restoring_archive() {
            return Err("waiting for a peer's copy of a damaged archive".to_owned());
        }
        match health_node
            .consensus
            .get_status()
            .waiting_for
            .or_else(|| health_node.find_key_mismatch())
        {
            Some(cause) => Err(format!("waiting for {cause}")),
            None if health_node.checkpoint.borrow().is_none() => {
                Err("waiting for a cosigned checkpoint".to_owned())
            }
            None => Ok(()),
        }
    };
    let mut registry = node.metrics.create_registry();
    register_host_metrics(&mut registry, &config.data_directory, config.tls.as_ref());
    let consensus = node.consensus.clone();
    register_computed_gauge(
        &mut registry,
        "is_leader",
        "1 while this replica leads and can serve, which needs a majority.",
        move || {
            let has_role = consensus.get_status().role == Role::Leader;
            Some((has_role && consensus.find_service_failure().is_none()).into())
        },
    );
    let scraped_node = node.clone();
    register_computed_gauge(
        &mut registry,
        "waits_for_operator",
        "1 while recovery needs an absent replica, a restored disk or `hearth replica declare-lost`.",
        move || {
            let cause = scraped_node.consensus.get_status().waiting_for;
            Some(
                cause
                    .is_some_and(|cause| cause.contains("declare-lost"))
                    .into(),
            )
        },
    );
    routes::create_router(node.clone())
        .merge(blobs::create_router(node.clone()))
        .merge(node.consensus.create_router(move |sender_id, body| {
            peer::handle_peer_request(
                peer_node.clone(),
                discovery.clone(),
                listen_deadline,
                sender_id,
                body,
            )
        }))
        .merge(create_monitoring_router(registry, check_health))
}

/// Never returns `Ok` once the replica has signed a later epoch.
async fn recover_without_promise(
    node: &Arc<Node>,
    discovery: &Discovery,
    listen_deadline: Instant,
) -> anyhow::Result<Recovered> {
    let mut promises = node.epochs.promise.subscribe();
    let recovered = tokio::select! {
        biased;
        () = promises.wait_for(Option::is_some).map(drop) => None,
        result = recover(node, discovery, listen_deadline) => Some(result?),
    };
    if let Some(recovered) = recovered
        && matches!(
            node.run_blocking(|node| Ok(node.epochs.allow_raft()?))
                .await,
            Ok(true)
        )
    {
        return Ok(recovered);
    }
    loop {
        let promise = *promises.borrow_and_update();
        if let Some(promise) = promise {
            node.consensus.set_waiting_for(format!(
                "an operator: this replica has signed epoch {}, which has not started; repeat `hearth replica declare-lost --accept-data-loss`, \
                 or start this replica with an empty data directory if the others serve the log",
                promise.number
            ));
        }
        promises.changed().await?;
    }
}

/// Restores the Raft log, and then the blobs from the same peers: any blob that a majority held is
/// on one of them. Without a leader, only answers after `listen_deadline` count.
async fn recover(
    node: &Arc<Node>,
    discovery: &Discovery,
    listen_deadline: Instant,
) -> anyhow::Result<Recovered> {
    let mut has_tried_snapshot = false;
    // It still counts when its mirror stops.
    let mut missing_checkpoint = None;
    // An empty replica would otherwise copy the objects of its own blob store through its peers.
    if let Some(offloader) = node
        .offloader
        .as_ref()
        .filter(|_| node.applied_index.load(Relaxed) == 0)
        // The index is also empty after a crash before its first snapshot.
        .filter(|offloader| {
            offloader
                .get_stubs()
                .list_ids()
                .is_ok_and(|ids| ids.is_empty())
        })
    {
        node.consensus
            .set_waiting_for("the check of the blob store's objects".to_owned());
        tokio::select! {
            _ = offloader.reconcile_stubs() => {}
            () = offloader.wait_for_outage() => {}
        }
    }
    'recovery: loop {
        let expected_index = node
            .expected_root
            .lock()
            .as_ref()
            .map_or(0, ExpectedRoot::get_applied_index);
        let derived_index = expected_index.max(node.applied_index.load(Relaxed));
        let recovered = node
            .consensus
            .recover(derived_index, listen_deadline)
            .await?;
        for peer_id in recovered.peer_ids.iter().filter(|id| **id != node.id) {
            if let Err(error) = node.copy_blobs(*peer_id, true).await {
                tracing::warn!(peer_id, %error, "cannot copy blobs during recovery");
                sleep(RETRY_DELAY).await;
                continue 'recovery;
            }
        }
        if recovered.has_leader && !std::mem::replace(&mut has_tried_snapshot, true) {
            let result = join::copy_snapshot(node, &discovery.get_chain().charter).await;
            if let Ok(true) = result {
                return Err(join::SnapshotCopied.into());
            }
            hearth_io::remove_tree(&Layout::new(node.blobs.get_root()).snapshot_directory)?;
            if let Err(error) = result {
                tracing::warn!("cannot copy a snapshot, so the log will be replayed: {error:#}");
                // The Raft log may have changed.
                continue;
            }
        }
        if !recovered.has_leader {
            let search = node.find_missing_checkpoint(discovery, missing_checkpoint.take());
            missing_checkpoint = tokio::join!(discovery.copy_mirror_summaries(), search).1?;
            for peer_id in &recovered.peer_ids {
                if let Err(error) = discovery.copy_summary(node, *peer_id).await {
                    tracing::warn!(peer_id, %error, "cannot copy the history summary during recovery");
                    sleep(RETRY_DELAY).await;
                    continue 'recovery;
                }
            }
            let member_sets = discovery
                .read_member_sets(node, recovered.get_clock_epoch())
                .await?;
            if !node
                .consensus
                .require_later_members(&recovered, &member_sets)
            {
                continue;
            }
            if let Some(checkpoint) = &missing_checkpoint {
                node.consensus.set_waiting_for(checkpoint.describe_wait());
                sleep(MISSING_CHECKPOINT_RETRY_DELAY).await;
                continue;
            }
        }
        node.fetch_commit_statements(discovery, &recovered.peer_ids)
            .await;
        return Ok(recovered);
    }
}

/// Runs the tasks that only the leader has, while this replica leads.
async fn run_leader_tasks(node: Arc<Node>) {
    let mut statuses = node.consensus.watch_status();
    let mut charters = node.charter.subscribe();
    loop {
        let is_leader = statuses.borrow_and_update().role == Role::Leader;
        let charter = charters.borrow_and_update().clone();
        let run_checkpointer = async {
            while let Err(error) = checkpoints::run_checkpointer(&node, &charter).await {
                tracing::debug!(%error, "cannot create a checkpoint");
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            _ = statuses.changed() => {}
            _ = charters.changed() => {}
            _ = futures::future::join4(
                rules::activate_rules(&node, &charter),
                seeds::run_seeder(&node),
                slices::propose_slices(&node),
                run_checkpointer,
            ), if is_leader => {}
        }
    }
}
