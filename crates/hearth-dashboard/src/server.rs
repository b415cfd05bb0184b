//! The dashboard's shared state and its listener.

use std::path::Path;
use std::sync::Arc;

use hearth_api::{LogClient, open_state};
use hearth_core::Charter;
use hearth_fetch::{Fetcher, Source};
use hearth_io::{
    CancellationToken, ClientOptions, HttpError, Listener, Registry, build_client,
    create_monitoring_router,
};
use parking_lot::{RwLock, RwLockReadGuard};
use tokio::sync::Semaphore;

use crate::cluster::{NodeHealth, poll_nodes};
use crate::follower::follow_log;
use crate::model::Model;

/// Diffs and logs that are downloaded at once. Further requests are refused.
const MAX_DOWNLOAD_COUNT: usize = 4;

pub(crate) struct Dashboard {
    pub(crate) model: RwLock<Model>,
    pub(crate) nodes: RwLock<Vec<NodeHealth>>,
    pub(crate) http: reqwest::Client,
    pub(crate) log: LogClient,
    pub(crate) fetcher: Fetcher,
    pub(crate) downloads: Semaphore,
}

impl Dashboard {
    /// Fails while the model is behind what the log had committed at start-up.
    pub(crate) fn read_model(&self) -> Result<RwLockReadGuard<'_, Model>, HttpError> {
        let model = self.model.read();
        match model.updated_at {
            Some(_) => Ok(model),
            None => Err(HttpError::unavailable(format!(
                "reading the log: {} entries so far",
                model.state.get_size()
            ))),
        }
    }
}

/// Serves the dashboard of the network of `genesis` until `shutdown`. Needs a multi-threaded runtime.
pub async fn serve_dashboard(
    genesis: &Charter,
    state_path: &Path,
    listener: Listener,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let http = build_client(&ClientOptions::default())?;
    let dashboard = Arc::new(Dashboard {
        model: RwLock::new(Model::new(open_state(state_path, genesis)?)),
        nodes: RwLock::default(),
        log: LogClient::new(http.clone(), genesis, Default::default()),
        fetcher: Fetcher::new(http.clone(), Source::list_nodes(genesis, str::to_owned)),
        downloads: Semaphore::new(MAX_DOWNLOAD_COUNT),
        http,
    });
    let monitored = dashboard.clone();
    let check_health = move || {
        monitored
            .read_model()
            .map(drop)
            .map_err(|error| error.message)
    };
    let router = crate::pages::create_router(dashboard.clone())
        .merge(create_monitoring_router(Registry::default(), check_health));
    // Its own task, so that the follower's blocking work does not delay new connections.
    let server = tokio::spawn(listener.serve(router, shutdown));
    tokio::select! {
        result = server => Ok(result?),
        result = follow_log(&dashboard) => result,
        () = poll_nodes(&dashboard) => Ok(()),
    }
}
