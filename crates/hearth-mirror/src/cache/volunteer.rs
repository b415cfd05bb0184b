//! The cache that a builder runs for the fleet. It serves only blobs and only to builders, refuses
//! requests beyond its capacity, and stops at its owner's monthly limit.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, RETRY_AFTER};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use axum::routing::get;
use bytes::Bytes;
use futures::StreamExt;
use hearth_api::caches::{AccessKey, CACHE_PROBE_PATH, create_probe_body};
use hearth_blob::{BlobDirectory, Durability};
use hearth_core::{OperatorId, PublicKey, SecretKey};
use hearth_io::{HttpError, Listener, Registry, ServerLimits};
use hearth_transfer::server::BlobServer;
use hearth_transfer::{
    CACHE_DECLINE_DURATION, CACHE_HOLD_DURATION, MAX_CACHE_REQUEST_COUNT, VolunteerFetcher,
};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::accounts::{Accounts, READER};
use super::store::{CacheHooks, CacheStore};

const USAGE_FILE_NAME: &str = "served-bytes";
/// Keeps a large fleet's idle connections out of a home router's table.
const MAX_PERSISTENT_CONNECTION_COUNT: usize = 512;
/// One operator that does not read its responses leaves the remaining slots to the others.
const MAX_OPERATOR_RESPONSE_COUNT: usize = MAX_CACHE_REQUEST_COUNT * 3 / 4;

#[derive(Debug, Clone, Copy)]
pub struct VolunteerLimits {
    /// As [`super::Config::max_bytes`].
    pub max_bytes: u64,
    pub memory_cache_bytes: u64,
    /// The most bytes that are sent and received in a month.
    pub max_monthly_bytes: u64,
}

pub struct VolunteerCache {
    key: PublicKey,
    secret: AccessKey,
    server: Arc<BlobServer>,
    store: Arc<CacheStore>,
    response_slots: Arc<Semaphore>,
    /// Only the roster's operators have keys, which bounds the length.
    operator_slots: Mutex<HashMap<OperatorId, Arc<Semaphore>>>,
    suspended_operators: Mutex<HashSet<OperatorId>>,
    accounts: Arc<Accounts>,
}

impl VolunteerCache {
    /// `key` is the builder's. The caller keeps other processes out of `directory`.
    pub fn open(
        directory: &Path,
        key: &SecretKey,
        fetcher: VolunteerFetcher,
        limits: VolunteerLimits,
    ) -> io::Result<Arc<Self>> {
        let blobs = BlobDirectory::open(directory, Durability::Unsynced)?;
        let accounts = Accounts::open(directory.join(USAGE_FILE_NAME), limits)?;
        let store = CacheStore::open(
            blobs.clone(),
            fetcher,
            None,
            Some(accounts.clone()),
            limits.max_bytes,
            CACHE_HOLD_DURATION,
        )?;
        let hooks = Arc::new(CacheHooks(store.clone()));
        Ok(Arc::new(Self {
            key: key.public_key(),
            secret: AccessKey::derive_secret(key),
            server: BlobServer::with_deltas(blobs, limits.memory_cache_bytes, hooks),
            store,
            response_slots: Arc::new(Semaphore::new(MAX_CACHE_REQUEST_COUNT)),
            operator_slots: Mutex::default(),
            suspended_operators: Mutex::default(),
            accounts,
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
        let get_probe = async move |headers: HeaderMap| {
            cache.admit_reader(&headers)?;
            let body = create_probe_body(&cache.key);
            cache.accounts.charge_bytes(body.len()).map(|()| body)
        };
        self.server
            .create_router()
            .layer(from_fn_with_state(self.clone(), limit_response))
            .route(CACHE_PROBE_PATH, get(get_probe))
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.server.register_metrics(registry);
        self.store.register_metrics(registry);
    }

    /// Deletes the least recently used blobs beyond `compute_limit` of the stored size, and returns
    /// their number. This blocks.
    pub fn evict_blobs(&self, compute_limit: impl FnOnce(u64) -> u64) -> usize {
        self.store.evict_blobs(compute_limit)
    }

    pub fn is_within_monthly_limit(&self) -> bool {
        self.accounts.charge_bytes(0).is_ok()
    }

    /// Refuses the access keys of `operators`, and admits all others.
    pub fn set_suspended_operators(&self, operators: HashSet<OperatorId>) {
        *self.suspended_operators.lock() = operators;
    }

    /// Writes the count of transferred bytes if it has changed. This blocks.
    pub fn save_usage(&self) -> io::Result<()> {
        self.accounts.save_usage()
    }

    /// Returns the operator whose key is in `headers`, unless the monthly limit is reached.
    fn admit_reader(&self, headers: &HeaderMap) -> Result<OperatorId, HttpError> {
        self.accounts.charge_bytes(0)?;
        headers.get(AUTHORIZATION)
            .and_then(|value| self.secret.authenticate_header(value.to_str().ok()?))
            .filter(|operator| !self.suspended_operators.lock().contains(operator))
            .ok_or_else(|| HttpError::forbidden("the Authorization header has no key of this cache, which serves only the network's builders"))
    }
}

/// Holds its response's slot until the connection has sent it.
struct Chunk {
    bytes: Bytes,
    _slot: Arc<[OwnedSemaphorePermit; 2]>,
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
    let operator = cache.admit_reader(request.headers())?;
    // A request that waits for a fill holds no slot. Otherwise a slow mirror would make every cache
    // busy, and get their readers too.
    let mut response = READER.scope(operator, next.run(request)).await;
    // The cause is the operator's credit, the monthly limit or the disk, and not the slots below.
    if response.status() == StatusCode::TOO_MANY_REQUESTS {
        let seconds = CACHE_DECLINE_DURATION.as_secs();
        response.headers_mut().insert(RETRY_AFTER, seconds.into());
    }
    if !response.status().is_success() || response.status() == StatusCode::ACCEPTED {
        return Ok(response);
    }
    let operator_slots = cache
        .operator_slots
        .lock()
        .entry(operator)
        .or_insert_with(|| Arc::new(Semaphore::new(MAX_OPERATOR_RESPONSE_COUNT)))
        .clone();
    let acquire_slot = |slots: Arc<Semaphore>| {
        slots.try_acquire_owned().map_err(|_| {
            HttpError::overloaded(format!(
                "{MAX_CACHE_REQUEST_COUNT} responses are being sent, or {MAX_OPERATOR_RESPONSE_COUNT} to this operator"
            ))
        })
    };
    let slot = Arc::new([
        acquire_slot(operator_slots)?,
        acquire_slot(cache.response_slots.clone())?,
    ]);
    let charge_chunk = move |bytes: Result<Bytes, axum::Error>| {
        let bytes = bytes?;
        let _slot = slot.clone();
        cache
            .accounts
            .charge_blob_bytes(operator, bytes.len())
            .map_err(axum::Error::new)?;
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
        let address = listener.get_address();
        let url = listener.get_url();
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
}
