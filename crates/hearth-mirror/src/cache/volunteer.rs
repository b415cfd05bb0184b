//! The cache that a builder runs for the fleet. It serves only blobs, refuses requests beyond its
//! capacity, and stops at its owner's monthly limit.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use futures::StreamExt;
use hearth_api::caches::{CACHE_PROBE_PATH, create_probe_body};
use hearth_blob::{BlobDirectory, Durability};
use hearth_core::PublicKey;
use hearth_io::fs::{ignore_not_found, write_durable};
use hearth_io::wire::encode;
use hearth_io::{HttpError, Listener, Registry, ServerLimits};
use hearth_transfer::server::BlobServer;
use hearth_transfer::{CACHE_HOLD_DURATION, MAX_CACHE_REQUEST_COUNT, VolunteerFetcher};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::store::{CacheHooks, CacheStore};

const USAGE_FILE_NAME: &str = "served-bytes";
/// Keeps a large fleet's idle connections out of a home router's table.
const MAX_PERSISTENT_CONNECTION_COUNT: usize = 512;
/// The limit applies to any this many consecutive days, and so to a month that starts on any day.
const LIMITED_DAY_COUNT: u64 = 32;

#[derive(Debug, Clone, Copy)]
pub struct VolunteerLimits {
    /// As [`super::Config::max_bytes`].
    pub max_bytes: u64,
    pub memory_cache_bytes: u64,
    /// The most bytes that are sent in a month.
    pub max_monthly_bytes: u64,
}

/// The bytes that were sent, by days since the Unix epoch.
#[derive(Debug, Default)]
struct Usage {
    daily_bytes: BTreeMap<u64, u64>,
    is_saved: bool,
}

impl Usage {
    /// Adds `byte_count` to `day`, and returns the total of the month that ends then.
    fn add_bytes(&mut self, day: u64, byte_count: u64) -> u64 {
        (self.daily_bytes).retain(|&other, _| other.abs_diff(day) < LIMITED_DAY_COUNT);
        *self.daily_bytes.entry(day).or_default() += byte_count;
        self.is_saved &= byte_count == 0;
        self.daily_bytes.values().sum()
    }
}

pub struct VolunteerCache {
    key: PublicKey,
    server: Arc<BlobServer>,
    store: Arc<CacheStore>,
    response_slots: Arc<Semaphore>,
    max_monthly_bytes: u64,
    usage: Mutex<Usage>,
    usage_path: PathBuf,
}

impl VolunteerCache {
    /// `key` is the builder's. The caller keeps other processes out of `directory`.
    pub fn open(
        directory: &Path,
        key: PublicKey,
        fetcher: VolunteerFetcher,
        limits: VolunteerLimits,
    ) -> io::Result<Arc<Self>> {
        let blobs = BlobDirectory::open(directory, Durability::Unsynced)?;
        let store = CacheStore::open(
            blobs.clone(),
            fetcher,
            None,
            limits.max_bytes,
            CACHE_HOLD_DURATION,
        )?;
        let hooks = Arc::new(CacheHooks(store.clone()));
        let usage_path = directory.join(USAGE_FILE_NAME);
        let parse_usage = |bytes: Vec<u8>| {
            borsh::from_slice(&bytes).map_err(|error| {
                io::Error::other(format!("cannot parse {}: {error}", usage_path.display()))
            })
        };
        let daily_bytes = ignore_not_found(fs_err::read(&usage_path))?.map(parse_usage);
        Ok(Arc::new(Self {
            key,
            server: BlobServer::with_deltas(blobs, limits.memory_cache_bytes, hooks),
            store,
            response_slots: Arc::new(Semaphore::new(MAX_CACHE_REQUEST_COUNT)),
            max_monthly_bytes: limits.max_monthly_bytes,
            usage: Mutex::new(Usage {
                daily_bytes: daily_bytes.transpose()?.unwrap_or_default(),
                is_saved: true,
            }),
            usage_path,
        }))
    }

    pub fn bind_listener(address: SocketAddr) -> anyhow::Result<Listener> {
        Ok(Listener::bind(address, None)?.with_limits(ServerLimits {
            max_persistent_connections: MAX_PERSISTENT_CONNECTION_COUNT,
            ..ServerLimits::default()
        }))
    }

    pub fn create_router(self: &Arc<Self>) -> Router {
        let cache = self.clone();
        // A busy cache passes a probe too.
        let get_probe = async move || {
            let body = create_probe_body(&cache.key);
            cache.charge_bytes(body.len()).map(|()| body)
        };
        (self.server.create_router())
            .layer(from_fn_with_state(self.clone(), limit_response))
            .route(CACHE_PROBE_PATH, get(get_probe))
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.server.register_metrics(registry);
        self.store.register_metrics(registry);
    }

    pub fn is_within_monthly_limit(&self) -> bool {
        self.charge_bytes(0).is_ok()
    }

    /// Writes the count of sent bytes if it has changed. This blocks.
    pub fn save_usage(&self) -> io::Result<()> {
        let mut usage = self.usage.lock();
        if std::mem::replace(&mut usage.is_saved, true) {
            return Ok(());
        }
        let bytes = encode(&usage.daily_bytes);
        drop(usage);
        write_durable(&self.usage_path, &bytes)
    }

    fn charge_bytes(&self, byte_count: usize) -> Result<(), HttpError> {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut usage = self.usage.lock();
        let (day, limit) = (unix_time.as_secs() / 86_400, self.max_monthly_bytes);
        if usage.add_bytes(day, 0) < limit && usage.add_bytes(day, byte_count as u64) <= limit {
            return Ok(());
        }
        Err(HttpError::unavailable(format!(
            "this cache has reached its monthly limit of {limit} bytes"
        )))
    }
}

/// Holds its response's slot until the connection has sent it.
struct Chunk {
    bytes: Bytes,
    _slot: Arc<OwnedSemaphorePermit>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

async fn limit_response(
    State(cache): State<Arc<VolunteerCache>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    cache.charge_bytes(0)?;
    // A request that waits for a fill holds no slot. Otherwise a slow mirror would make every cache
    // busy, and get their readers too.
    let response = next.run(request).await;
    if !response.status().is_success() || response.status() == StatusCode::ACCEPTED {
        return Ok(response);
    }
    let slot = (cache.response_slots.clone().try_acquire_owned()).map_err(|_| {
        HttpError::overloaded(format!(
            "{MAX_CACHE_REQUEST_COUNT} responses are being sent"
        ))
    })?;
    let slot = Arc::new(slot);
    let charge_chunk = move |bytes: Result<Bytes, axum::Error>| {
        let (bytes, _slot) = (bytes?, slot.clone());
        cache.charge_bytes(bytes.len()).map_err(axum::Error::new)?;
        Ok::<_, axum::Error>(Bytes::from_owner(Chunk { bytes, _slot }))
    };
    Ok(response.map(|body| Body::from_stream(body.into_data_stream().map(charge_chunk))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn connections_beyond_the_limit_are_served_and_closed() {
        let listener = VolunteerCache::bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, url) = (listener.get_address(), listener.get_url());
        hearth_io::fs::raise_open_file_limit();
        tokio::spawn(listener.serve(Router::new().fallback(async || ()), Default::default()));
        let mut streams = Vec::new();
        for _ in 1..MAX_PERSISTENT_CONNECTION_COUNT {
            streams.push(tokio::net::TcpStream::connect(address).await.unwrap());
        }
        let clients = [(); 2].map(|()| hearth_io::build_client(&Default::default()).unwrap());
        for (client, expected) in clients.iter().zip([false, true]) {
            let response = client.get(&url).send().await.unwrap();
            assert_eq!(response.status(), StatusCode::OK);
            assert_eq!(response.headers().contains_key("connection"), expected);
        }
    }

    #[test]
    fn usage_expires_after_a_month() {
        let mut usage = Usage::default();
        assert_eq!(usage.add_bytes(100, 7), 7);
        assert_eq!(usage.add_bytes(131, 2), 9);
        assert_eq!(usage.add_bytes(132, 0), 2);
    }
}
