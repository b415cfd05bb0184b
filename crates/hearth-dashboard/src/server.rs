//! The dashboard's shared state and its listener.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::Context;
use hearth_api::snapshot::DEFAULT_MIN_SNAPSHOT_LAG;
use hearth_api::status::StatusClient;
use hearth_api::{LogClient, import_newer_snapshot};
use hearth_core::{ChannelName, Charter};
use hearth_io::{
    CancellationToken, ClientOptions, HttpClient, Listener, Registry, build_client,
    create_monitoring_router,
};
use hearth_state::{LoggedRelease, ReleaseView, YankFinder};
use hearth_transfer::{Fetcher, Source};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, watch};
use tokio::task::{JoinSet, block_in_place};

use crate::LogState;
use crate::activity::open_dashboard_state;
use crate::catalog::{Catalog, Catalogs};
use crate::cluster::{NodeHealth, Role, poll_nodes};
use crate::error_lines::{FailedActions, download_error_lines};
use crate::follower::{backfill_activity, follow_log};
use crate::indexer::index_channels;
use crate::observations::{Observations, sample_progress};
use crate::open_disputes::UndisputedActions;
use crate::reports::{ReportKey, Reports};
use crate::trends::Reproducibility;

/// Diffs and logs that are downloaded at once. Further requests are refused.
const MAX_DOWNLOAD_COUNT: usize = 4;
/// Each holds up to one result for every package of a release.
const MAX_YANK_FINDER_COUNT: usize = 8;
const CLOSE_POLL_INTERVAL: Duration = Duration::from_millis(5);
const MAX_EARLIER_VIEW_COUNT: usize = 32;

pub(crate) struct Dashboard {
    genesis: Charter,
    pub(crate) state: RwLock<LogState>,
    pub(crate) applied_size: watch::Sender<u64>,
    catalogs: Catalogs,
    pub(crate) undisputed_actions: Arc<UndisputedActions>,
    pub(crate) yank_finders: quick_cache::sync::Cache<ReportKey, Arc<Mutex<YankFinder>>>,
    /// By channel and sequence, with the log's size at which each was read.
    pub(crate) earlier_views: quick_cache::sync::Cache<(ChannelName, u64), (u64, Arc<ReleaseView>)>,
    pub(crate) failed_actions: Mutex<FailedActions>,
    /// Of each channel's latest applied release.
    pub(crate) reproducibility: Mutex<HashMap<ChannelName, Reproducibility>>,
    pub(crate) unsampled_record_count: AtomicU64,
    pub(crate) observations: Mutex<Observations>,
    pub(crate) has_tls: bool,
    pub(crate) reports: Reports,
    pub(crate) nodes: RwLock<Vec<NodeHealth>>,
    pub(crate) http: HttpClient,
    pub(crate) log: LogClient,
    pub(crate) fetcher: Fetcher,
    pub(crate) downloads: Semaphore,
}

impl Dashboard {
    /// Runs `read`, which may wait for the lock and the disk.
    pub(crate) fn read_state<T>(&self, read: impl FnOnce(&LogState) -> T) -> T {
        block_in_place(|| read(&self.state.read()))
    }

    pub(crate) fn get_catalog(&self, logged: &LoggedRelease) -> anyhow::Result<Arc<Catalog>> {
        block_in_place(|| self.catalogs.get_catalog(&self.state, &logged.release))
    }

    pub(crate) fn get_charter(&self) -> Arc<Charter> {
        self.read_state(|state| state.get_registry().get_charter().clone())
    }

    pub(crate) fn get_origin(&self) -> &str {
        &self.genesis.origin
    }

    pub(crate) fn list_channels(&self) -> Vec<ChannelName> {
        self.read_state(|state| state.get_channels().keys().cloned().collect())
    }

    pub(crate) fn create_status_client(&self) -> StatusClient {
        StatusClient::new(self.http.clone(), &self.genesis, &self.get_charter())
    }
}

/// Serves the dashboard of the network of `log` until `shutdown`, and keeps the log's state in
/// the file at `state_path`. Needs a multi-threaded runtime.
pub async fn serve_dashboard(
    log: LogClient,
    state_path: &Path,
    listener: Listener,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let genesis = log.get_genesis();
    let http = build_client(&ClientOptions::default())?;
    let import = import_newer_snapshot(&log, state_path, DEFAULT_MIN_SNAPSHOT_LAG);
    match shutdown.run_until_cancelled(import).await {
        None => return Ok(()),
        Some(Ok(())) => {}
        Some(Err(error)) => {
            tracing::warn!(%error, "cannot copy a snapshot, so the log will be replayed")
        }
    }
    let state = open_dashboard_state(state_path, genesis)
        .with_context(|| format!("cannot open the dashboard's state {}", state_path.display()))?;
    let sources = Source::list_nodes(state.get_registry().get_charter(), str::to_owned);
    let dashboard = Arc::new(Dashboard {
        genesis: genesis.clone(),
        applied_size: watch::Sender::new(state.get_size()),
        state: RwLock::new(state),
        catalogs: Catalogs::default(),
        undisputed_actions: Arc::default(),
        yank_finders: quick_cache::sync::Cache::new(MAX_YANK_FINDER_COUNT),
        earlier_views: quick_cache::sync::Cache::new(MAX_EARLIER_VIEW_COUNT),
        failed_actions: Mutex::default(),
        reproducibility: Mutex::default(),
        unsampled_record_count: AtomicU64::new(0),
        observations: Mutex::new(Observations::open(state_path)?),
        has_tls: listener.get_url().starts_with("https:"),
        reports: Reports::default(),
        nodes: RwLock::default(),
        log: log.clone(),
        fetcher: Fetcher::new(http.clone(), sources),
        downloads: Semaphore::new(MAX_DOWNLOAD_COUNT),
        http,
    });
    let [
        monitored,
        followed,
        backfilled,
        sampled,
        polled,
        indexed,
        downloaded,
    ] = [(); 7].map(|()| dashboard.clone());
    let check_health = move || {
        monitored
            .log
            .check_divergence()
            .map_err(|error| error.to_string())?;
        let is_reachable = |node: &NodeHealth| node.role == Role::Log && node.detail.is_ok();
        monitored
            .nodes
            .read()
            .iter()
            .any(is_reachable)
            .then_some(())
            .ok_or_else(|| "no log replica answers".to_owned())
    };
    let router = crate::pages::create_router(dashboard.clone()).merge(create_monitoring_router(
        Registry::with_prefix("hearth_dashboard"),
        check_health,
    ));
    // Separate tasks, so that the blocking work of one delays no other.
    let mut tasks = JoinSet::new();
    tasks.spawn(async move { anyhow::Ok(follow_log(&followed).await?) });
    tasks.spawn(async move { anyhow::Ok(backfill_activity(&backfilled).await?) });
    tasks.spawn(async move { anyhow::Ok(sample_progress(&sampled).await?) });
    tasks.spawn(async move { anyhow::Ok(download_error_lines(&downloaded).await?) });
    tasks.spawn(async move { index_channels(&indexed).await });
    tasks.spawn(async move { match poll_nodes(&polled).await {} });
    let result = tokio::select! {
        () = listener.serve(router, shutdown) => {
            dashboard.observations.lock().save();
            return Ok(block_in_place(|| dashboard.state.write().save().sync())?);
        }
        Some(result) = tasks.join_next() => result?,
    };
    // The caller may open the state again.
    tasks.shutdown().await;
    while Arc::strong_count(&dashboard) > 1 {
        tokio::time::sleep(CLOSE_POLL_INTERVAL).await;
    }
    dashboard.observations.lock().save();
    result
}
