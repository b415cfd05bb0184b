//! A scripted download source: an HTTP proxy in front of a real mirror that adds latency, lacks
//! some blobs, and misbehaves on others.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, CONTENT_LENGTH, HOST, TRANSFER_ENCODING};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hearth_core::BlobId;
use hearth_io::{CancellationToken, ClientOptions, HttpClient, HttpError, Listener, build_client};
use parking_lot::Mutex;
use tokio_util::sync::DropGuard;

use crate::behaviour::hash_to_fraction;
use crate::workload::{Source, SourceBehaviour};

const MAX_REQUEST_BYTES: usize = 16 << 20;
/// An oversize response adds this many chunks of [`PADDING`], 1 GiB in all.
const OVERSIZE_CHUNK_COUNT: usize = 16_384;
static PADDING: [u8; 65_536] = [0; 65_536];
const SLOW_CHUNK_BYTES: usize = 100;
const SLOW_CHUNK_INTERVAL: Duration = Duration::from_millis(100);

/// A running source on a loopback port. Dropping it stops the source.
pub struct ScriptedSource {
    pub url: String,
    proxy: Arc<Proxy>,
    _shutdown: DropGuard,
}

struct Proxy {
    script: Source,
    upstream_url: String,
    http: HttpClient,
    fault_count: AtomicU64,
    injector: FaultInjector,
}

/// Applies a [`SourceBehaviour`] to responses.
#[derive(Default)]
pub(crate) struct FaultInjector {
    /// What a `stale` source serves in place of the next blob.
    previous_body: Mutex<Bytes>,
}

impl ScriptedSource {
    pub fn start(script: Source, upstream_url: &str) -> Result<Self> {
        let proxy = Arc::new(Proxy {
            script,
            upstream_url: upstream_url.to_owned(),
            http: build_client(&ClientOptions::default())?,
            fault_count: AtomicU64::new(0),
            injector: FaultInjector::default(),
        });
        let listener = Listener::bind((Ipv4Addr::LOCALHOST, 0).into(), None)?;
        let url = listener.get_url();
        let shutdown = CancellationToken::new();
        let router = Router::new()
            .fallback(handle_request)
            .with_state(proxy.clone());
        tokio::spawn(listener.serve(router, shutdown.clone()));
        Ok(Self {
            url,
            proxy,
            _shutdown: shutdown.drop_guard(),
        })
    }

    /// Returns the number of requests to which the scripted behaviour applied.
    pub(crate) fn get_fault_count(&self) -> u64 {
        self.proxy.fault_count.load(Relaxed)
    }
}

impl Proxy {
    /// Whether `key` falls in a fixed subset of size `fraction`, chosen per source and `purpose`.
    fn is_selected(&self, purpose: &str, key: &[u8], fraction: f64) -> bool {
        hash_to_fraction(&format!("{purpose} {}", self.script.name), key) < fraction
    }
}

impl FaultInjector {
    /// `respond` gives the honest response.
    pub(crate) async fn apply_behaviour(
        &self,
        behaviour: SourceBehaviour,
        respond: impl Future<Output = Result<Response, HttpError>>,
    ) -> Result<Response, HttpError> {
        match behaviour {
            SourceBehaviour::Missing => {
                return Err(HttpError::not_found("the source lacks this path"));
            }
            SourceBehaviour::Stall => std::future::pending().await,
            SourceBehaviour::Pending => return Ok(StatusCode::ACCEPTED.into_response()),
            _ => {}
        }
        let response = respond.await?;
        if behaviour.is_honest() || !response.status().is_success() {
            return Ok(response);
        }
        let (mut parts, body) = response.into_parts();
        let bytes = axum::body::to_bytes(body, usize::MAX).await;
        let (body, declared_length) =
            self.create_body(behaviour, bytes.map_err(HttpError::unavailable)?);
        parts.headers.remove(CONTENT_LENGTH);
        parts
            .headers
            .extend(declared_length.map(|length| (CONTENT_LENGTH, length.into())));
        Ok(Response::from_parts(parts, body))
    }

    fn create_body(&self, behaviour: SourceBehaviour, body: Bytes) -> (Body, Option<usize>) {
        let length = body.len();
        let flip_byte = |index: usize| {
            let mut bytes = body.to_vec();
            if let Some(byte) = bytes.get_mut(index) {
                *byte ^= 1;
            }
            Body::from(bytes)
        };
        let to_stream = |bytes| stream::iter([Ok::<Bytes, Infallible>(bytes)]);
        match behaviour {
            SourceBehaviour::Corrupt => (flip_byte(length / 2), None),
            SourceBehaviour::CorruptLastByte => (flip_byte(length.saturating_sub(1)), None),
            SourceBehaviour::Stale => (
                std::mem::replace(&mut *self.previous_body.lock(), body).into(),
                None,
            ),
            SourceBehaviour::Oversize => {
                let padding = stream::repeat(Ok(Bytes::from_static(&PADDING)));
                let chunks = to_stream(body).chain(padding.take(OVERSIZE_CHUNK_COUNT));
                (Body::from_stream(chunks), None)
            }
            SourceBehaviour::StallMidstream => {
                let chunks = to_stream(body.slice(..length / 2)).chain(stream::pending());
                (Body::from_stream(chunks), Some(length))
            }
            SourceBehaviour::Slow => {
                let chunks =
                    stream::iter((0..length).step_by(SLOW_CHUNK_BYTES)).then(move |start| {
                        let chunk = body.slice(start..length.min(start + SLOW_CHUNK_BYTES));
                        async move {
                            tokio::time::sleep(SLOW_CHUNK_INTERVAL).await;
                            Ok::<_, Infallible>(chunk)
                        }
                    });
                (Body::from_stream(chunks), Some(length))
            }
            SourceBehaviour::Honest
            | SourceBehaviour::Missing
            | SourceBehaviour::Stall
            | SourceBehaviour::Pending => (body.into(), None),
        }
    }
}

async fn handle_request(
    State(proxy): State<Arc<Proxy>>,
    request: Request,
) -> Result<Response, HttpError> {
    let script = &proxy.script;
    let (mut parts, body) = request.into_parts();
    let body = axum::body::to_bytes(body, MAX_REQUEST_BYTES)
        .await
        .map_err(HttpError::bad_request)?;
    if script.latency_ms > 0.0 {
        tokio::time::sleep(Duration::from_secs_f64(script.latency_ms / 1000.0)).await;
    }
    let path = parts.uri.path();
    let blob = path
        .rsplit('/')
        .next()
        .and_then(|name| name.parse::<BlobId>().ok());
    let is_held = match blob {
        Some(blob) => proxy.is_selected("held", &blob.0, script.held_fraction),
        // A partial source serves blobs singly, so that it cannot leak the ones that it lacks.
        None => script.held_fraction >= 1.0,
    };
    let query = parts.uri.query().unwrap_or_default();
    let fault_key = [path.as_bytes(), query.as_bytes(), &body].concat();
    let mut behaviour = SourceBehaviour::Honest;
    if !is_held {
        behaviour = SourceBehaviour::Missing;
    } else if script.behaviour != behaviour
        && proxy.is_selected("fault", &fault_key, script.fault_probability)
    {
        proxy.fault_count.fetch_add(1, Relaxed);
        behaviour = script.behaviour;
    }
    parts.headers.remove(HOST);
    let url = format!("{}{}", proxy.upstream_url, parts.uri);
    let request = proxy
        .http
        .request(parts.method, url)
        .headers(parts.headers)
        .body(body);
    let respond = async {
        let upstream = request.send().await.map_err(HttpError::unavailable)?;
        let status = upstream.status();
        let mut headers = upstream.headers().clone();
        headers.remove(CONNECTION);
        headers.remove(TRANSFER_ENCODING);
        let mut response = Response::new(Body::from_stream(upstream.bytes_stream()));
        *response.status_mut() = status;
        *response.headers_mut() = headers;
        Ok(response)
    };
    proxy.injector.apply_behaviour(behaviour, respond).await
}
