//! A pull-through cache: it fetches a blob on the first request, verifies all of it, and keeps the
//! most recently used ones within a size limit. Of the log, it follows only the charter.

mod accounts;
mod balancer;
mod cycles;
mod eviction;
mod evidence;
mod freshness;
mod slots;
mod store;
mod usage;
mod volunteer;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::middleware::from_fn_with_state;
use hearth_api::{LogClient, UrlOverrides, read_trust_file};
use hearth_blob::{BlobDirectory, Durability};
use hearth_evidence::EVIDENCE_DIRECTORY;
use hearth_io::fs::DirectoryLock;
use hearth_io::metrics::register_host_metrics;
use hearth_io::{
    CancellationToken, ClientOptions, Listener, Registry, SourceLocation, TlsConfig, WithHint,
    build_client, create_monitoring_router,
};
use hearth_transfer::server::{
    BlobServer, defer_installs, limit_downloads, retry_unreadable_blobs,
};
use hearth_transfer::{Fetcher, Source, SourceRole, VolunteerFetcher};
use serde::{Deserialize, Serialize};
use tower_http::services::ServeDir;

use crate::config::get_default_memory_cache_bytes;
use eviction::BlobOrigin;
use store::{CacheHooks, CacheStore};
pub use usage::{LIMITED_DAY_COUNT, UsageFile, get_current_day};
pub use volunteer::{VolunteerCache, VolunteerLimits};

pub const DEFAULT_MAX_BYTES: u64 = 20 << 30;
/// How long a request waits for a download, well below a client's stall timeout.
const HOLD_DURATION: Duration = Duration::from_secs(2);

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub listen: SocketAddr,
    pub tls: Option<TlsConfig>,
    #[serde(deserialize_with = "hearth_io::deserialize_path")]
    pub data_directory: PathBuf,
    /// URLs or directories to fetch from.
    #[serde(default)]
    pub upstream: Vec<SourceLocation>,
    /// Adds the mirrors that this trust file names to `upstream`.
    #[serde(default, deserialize_with = "hearth_io::deserialize_path")]
    pub trust_file: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "UrlOverrides::is_empty")]
    pub url_overrides: UrlOverrides,
    /// The disk space for blobs. A quarter is kept for large downloads in progress, which is also the
    /// limit for one blob.
    #[serde(
        default = "get_default_max_bytes",
        deserialize_with = "hearth_io::deserialize_size"
    )]
    pub max_bytes: u64,
    /// The memory for recently served blobs.
    #[serde(
        default = "get_default_memory_cache_bytes",
        deserialize_with = "hearth_io::deserialize_size"
    )]
    pub memory_cache_bytes: u64,
}

fn get_default_max_bytes() -> u64 {
    DEFAULT_MAX_BYTES
}

/// Runs a cache until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let listener = Listener::bind(config.listen, config.tls.as_ref())?;
    serve(config, listener, shutdown).await
}

/// [`run`] on a listener that is already bound.
pub async fn serve(
    config: Config,
    listener: Listener,
    shutdown: CancellationToken,
) -> anyhow::Result<()> {
    let http = build_client(&ClientOptions::default())?;
    let genesis = config
        .trust_file
        .as_deref()
        .map(read_trust_file)
        .transpose()?;
    let log = genesis.map(|genesis| {
        LogClient::new(http.clone(), &genesis, config.url_overrides.clone())
            .with_charter_directory(&config.data_directory)
    });
    let list_sources = || {
        let create_source = |location| Source {
            location,
            role: SourceRole::General,
        };
        let mut sources = Vec::from_iter(config.upstream.iter().cloned().map(create_source));
        if let Some(log) = &log {
            let resolve_url = |url: &str| config.url_overrides.resolve_url(url);
            sources.extend(Source::list_mirrors(&log.get_charter(), resolve_url));
        }
        sources
    };
    let sources = list_sources();
    if sources.is_empty() && log.is_none() {
        return Err(anyhow::anyhow!("the cache has nothing to fetch from"))
            .with_hint("set `upstream` or `trust_file`");
    }
    for location in &config.upstream {
        // It may be mounted later.
        if let SourceLocation::Directory(path) = location
            && !path.is_dir()
        {
            tracing::warn!(
                "`upstream` has {path:?}, which is no directory; a server needs http:// or https://"
            );
        }
    }
    fs_err::create_dir_all(&config.data_directory)?;
    let _lock = DirectoryLock::acquire(&config.data_directory)?;
    let directory = BlobDirectory::open(&config.data_directory, Durability::Unsynced)?;
    let upstream = evidence::Upstream::new(http.clone(), log.clone());
    upstream.set_sources(&sources);
    let evidence_router = match sources.first().map(|source| &source.location) {
        // Clients assemble their own bundles from these files.
        Some(SourceLocation::Directory(root)) if upstream.get_urls().is_empty() => Router::new()
            .nest_service(
                &format!("/{EVIDENCE_DIRECTORY}"),
                ServeDir::new(root.join(EVIDENCE_DIRECTORY)),
            ),
        _ => upstream.clone().create_router(),
    };
    let fetcher = Fetcher::new(http, sources);
    let store = CacheStore::open(
        directory.clone(),
        VolunteerFetcher::from_fallback(fetcher.clone()),
        Some(upstream.clone()),
        None,
        config.max_bytes,
        HOLD_DURATION,
    )?;
    let retry_store = store.clone();
    let retries = retry_unreadable_blobs(directory.clone(), move |blob| {
        retry_store.admit_blob(blob.id, BlobOrigin::Upstream);
    });
    let server = BlobServer::with_deltas(
        directory,
        config.memory_cache_bytes,
        Arc::new(CacheHooks(store.clone())),
    );
    let mut registry = Registry::with_prefix("hearth_cache");
    server.register_metrics(&mut registry);
    store.register_metrics(&mut registry);
    register_host_metrics(&mut registry, &config.data_directory, config.tls.as_ref());
    let monitored_upstream = upstream.clone();
    let downloads = limit_downloads(server.create_router(), &mut registry).merge(evidence_router);
    let router = defer_installs(downloads, &mut registry)
        .layer(from_fn_with_state(
            rand::random::<u64>(),
            cycles::refuse_cycles,
        ))
        .merge(create_monitoring_router(registry, move || {
            store.check_health().and(monitored_upstream.check_health())
        }));
    tracing::info!(url = listener.get_url(), "cache is listening");
    let adopt_charter = |_| {
        let sources = list_sources();
        upstream.set_sources(&sources);
        fetcher.set_sources(sources);
    };
    let follower = log.as_ref().map(|log| log.follow_charter(adopt_charter));
    tokio::select! {
        () = listener.serve(router, shutdown) => {}
        never = retries => match never {},
        never = upstream.probe_forever() => match never {},
        Some(never) = futures::future::OptionFuture::from(follower) => match never {},
    }
    Ok(())
}
