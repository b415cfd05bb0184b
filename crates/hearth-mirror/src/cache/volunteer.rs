//! The cache that a builder runs for the fleet. It serves only blobs and only to builders, refuses
//! requests beyond its capacity, and stops at its owner's monthly limit.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_LENGTH, RETRY_AFTER};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::{Next, from_fn_with_state, map_response};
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
    CACHE_DECLINE_DURATION, CACHE_HOLD_DURATION, CacheRequestKind, VolunteerFetcher,
    parse_delta_base,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::accounts::{Accounts, READER};
use super::slots::{ResponseSlot, ResponseSlots};
use super::store::{CacheHooks, CacheStore};

const USAGE_FILE_NAME: &str = "served-bytes";
/// A closed connection stays in a router's table for minutes, so closing sooner would not shrink it.
const MAX_PERSISTENT_CONNECTION_COUNT: u64 = 8_192;
/// Those take at most one part in this many of the descriptors. The builder needs the others.
const DESCRIPTOR_DIVISOR: u64 = 4;

fn compute_max_persistent_count() -> usize {
    let descriptor_count = hearth_io::fs::raise_open_file_limit() / DESCRIPTOR_DIVISOR;
    MAX_PERSISTENT_CONNECTION_COUNT.min(descriptor_count) as usize
}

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
    slots: ResponseSlots,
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
            slots: ResponseSlots::new(),
            suspended_operators: Mutex::default(),
            accounts,
        }))
    }

    pub fn bind_listener(address: SocketAddr) -> anyhow::Result<Listener> {
        Ok(Listener::bind(address, None)?.with_limits(ServerLimits {
            max_persistent_connections: compute_max_persistent_count(),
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
            .layer(map_response(remove_deferral_body))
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
    _slot: Arc<ResponseSlot>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Readers do not read the body of a 202 or a 429, and an unread body closes their connection.
async fn remove_deferral_body(mut response: Response) -> Response {
    if [StatusCode::ACCEPTED, StatusCode::TOO_MANY_REQUESTS].contains(&response.status()) {
        *response.body_mut() = Body::empty();
        response.headers_mut().insert(CONTENT_LENGTH, 0.into());
    }
    response
}

async fn limit_response(
    State(cache): State<Arc<VolunteerCache>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let operator = cache.admit_reader(request.headers())?;
    let kind = CacheRequestKind::from_headers(request.headers());
    let base = parse_delta_base(request.headers());
    let started_at = Instant::now();
    let acquire_slot = |timeout| {
        cache
            .slots
            .acquire_slot(operator, kind.role, started_at + timeout)
    };
    let mut slot = None;
    let mut response = if kind.may_fill {
        // A request that gets no slot starts no fill, which would add load to other caches.
        slot = Some(acquire_slot(CACHE_HOLD_DURATION).await?);
        let mut respond = pin!(READER.scope(operator, next.run(request)));
        match futures::poll!(&mut respond) {
            Poll::Ready(response) => response,
            // A request that waits for a fill holds no slot. Otherwise a slow mirror would make every
            // cache busy, and get their readers too.
            Poll::Pending => {
                slot = None;
                respond.await
            }
        }
    } else {
        next.run(request).await
    };
    // The cause is `kind`, the operator's credit, the monthly limit or the disk, and not the slots.
    if response.status() == StatusCode::TOO_MANY_REQUESTS {
        let seconds = CACHE_DECLINE_DURATION.as_secs();
        response.headers_mut().insert(RETRY_AFTER, seconds.into());
    }
    if !response.status().is_success() || response.status() == StatusCode::ACCEPTED {
        return Ok(response);
    }
    let slot = Arc::new(match slot {
        Some(slot) => slot,
        None if kind.may_fill => acquire_slot(2 * CACHE_HOLD_DURATION).await?,
        None => acquire_slot(CACHE_HOLD_DURATION).await?,
    });
    // A base costs the mirrors' links, so it is fetched only when this cache's own link is the limit.
    if let Some((base, placement)) = base
        && response.status() != StatusCode::IM_USED
        && cache.slots.is_link_full()
    {
        READER.sync_scope(operator, || cache.store.record_base_miss(base, placement));
    }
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
        tokio::spawn(listener.serve(Router::new().fallback(async || ()), Default::default()));
        let mut streams = Vec::new();
        for _ in 1..compute_max_persistent_count() {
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
