//! The HTTP/1.1 listener of every node: bounded, optionally TLS, with graceful shutdown.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::Router;
use axum::extract::{ConnectInfo, DefaultBodyLimit};
use axum::http::{HeaderValue, Request, header};
use axum::routing::get;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;

use crate::metrics::register_computed_gauge;
use crate::timeouts::{TimedBody, TimedStream};
use crate::version::{NodeVersion, VERSION_PATH};
use crate::{CancellationToken, HttpError, Registry, SendQueue, TlsConfig, WithHint};

const BACKLOG: u32 = 65_535;
/// Bounds a request's head, and each connection's read and write buffers.
const MAX_BUFFER_BYTES: usize = 256 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A killed process holds its port until the kernel has released its memory, which can be after its
/// successor has started.
const BIND_TIMEOUT: Duration = Duration::from_secs(5);
const BIND_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Handlers have no timeout, so a long poll bounds its own wait.
#[derive(Debug, Clone, Copy)]
pub struct ServerLimits {
    /// Further connections wait in the backlog. They take at most 3/4 of `RLIMIT_NOFILE`. An eighth
    /// is for the files of responses, and the rest for the node's own files and connections.
    pub max_connections: usize,
    /// A connection that is accepted while this many are open closes after its first response. So does
    /// one in the last quarter of `max_connections`, so that idle clients cannot keep others out.
    pub max_persistent_connections: usize,
    /// For buffering extractors; a route overrides it with `DefaultBodyLimit`. A handler that
    /// streams the body enforces its own limit.
    pub max_body_bytes: usize,
    /// For a TLS handshake, and from a connection becoming idle to the end of the next request head.
    pub header_timeout: Duration,
    /// Longest stall of a request body or a response. Below 1 KiB/s, stalls accumulate.
    pub stall_timeout: Duration,
    /// Time that requests in flight get after shutdown begins.
    pub shutdown_timeout: Duration,
}

impl Default for ServerLimits {
    fn default() -> Self {
        Self {
            max_connections: 65_536,
            max_persistent_connections: usize::MAX,
            max_body_bytes: 16 << 20,
            header_timeout: Duration::from_secs(30),
            stall_timeout: Duration::from_secs(30),
            shutdown_timeout: Duration::from_secs(1),
        }
    }
}

/// A response extension that keeps its connection open beyond [`ServerLimits::max_persistent_connections`].
/// It is for the few authenticated peers whose requests must not wait in the backlog.
#[derive(Debug, Clone, Copy)]
pub struct KeepAlive;

pub struct Listener {
    listener: TcpListener,
    address: SocketAddr,
    acceptor: Option<TlsAcceptor>,
    limits: ServerLimits,
}

fn bind_socket(address: SocketAddr) -> io::Result<TcpListener> {
    let deadline = Instant::now() + BIND_TIMEOUT;
    loop {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        match socket.bind(address).and_then(|()| socket.listen(BACKLOG)) {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                std::thread::sleep(BIND_RETRY_DELAY);
            }
            result => return result,
        }
    }
}

impl Listener {
    /// Binds `address`; port 0 picks a free port. Must be called inside a tokio runtime. It blocks for
    /// up to 5 s while the port is in use.
    pub fn bind(address: SocketAddr, tls: Option<&TlsConfig>) -> anyhow::Result<Self> {
        let acceptor = tls.map(TlsConfig::create_acceptor).transpose()?;
        let listener = bind_socket(address)
            .with_context(|| format!("cannot listen on {address}"))
            .with_hint("set `listen` to a free port on one of this machine's addresses")?;
        Ok(Self {
            address: listener.local_addr()?,
            listener,
            acceptor,
            limits: ServerLimits::default(),
        })
    }

    #[must_use]
    pub fn with_limits(self, limits: ServerLimits) -> Self {
        Self { limits, ..self }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns `http://ADDRESS` or `https://ADDRESS`, without a trailing slash.
    pub fn get_url(&self) -> String {
        format!(
            "{}://{}",
            if self.acceptor.is_some() {
                "https"
            } else {
                "http"
            },
            self.address
        )
    }

    /// Serves `router` until `shutdown`. Handlers can extract `ConnectInfo<SocketAddr>` and [`SendQueue`].
    /// Dropping the future closes every connection.
    pub async fn serve(self, router: Router, shutdown: CancellationToken) {
        let Self {
            listener,
            acceptor,
            limits,
            ..
        } = self;
        let file_limit = usize::try_from(crate::fs::raise_open_file_limit()).unwrap_or(usize::MAX);
        let max_connections = limits.max_connections.min(file_limit / 4 * 3);
        let max_persistent_count = limits
            .max_persistent_connections
            .min(max_connections - max_connections / 4);
        // `with_state` builds the routes once instead of for each request.
        let router = router
            .layer(DefaultBodyLimit::max(limits.max_body_bytes))
            .with_state(());
        let mut connections = JoinSet::new();
        loop {
            let accepted = tokio::select! {
                () = shutdown.cancelled() => break,
                Some(_) = connections.join_next() => continue,
                accepted = listener.accept(), if connections.len() < max_connections => accepted,
            };
            match accepted {
                Ok((stream, peer)) => {
                    let connection = Connection {
                        router: router.clone(),
                        peer,
                        limits,
                        is_persistent: connections.len() < max_persistent_count,
                        shutdown: shutdown.child_token(),
                    };
                    connections.spawn(connection.serve_socket(stream, acceptor.clone()));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
        drop(listener);
        let drain = async { while connections.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(limits.shutdown_timeout, drain).await;
        connections.shutdown().await;
    }
}

struct Connection {
    router: Router,
    peer: SocketAddr,
    limits: ServerLimits,
    is_persistent: bool,
    shutdown: CancellationToken,
}

impl Connection {
    async fn serve_socket(self, stream: TcpStream, acceptor: Option<TlsAcceptor>) {
        let _ = stream.set_nodelay(true);
        let stream = TimedStream::new(stream, self.limits.stall_timeout);
        let send_queue = stream.send_queue.clone();
        let Some(acceptor) = acceptor else {
            return self.serve_http(stream, send_queue).await;
        };
        // Boxed so that plain connections do not carry the TLS state's size.
        Box::pin(async move {
            match tokio::time::timeout(self.limits.header_timeout, acceptor.accept(stream)).await {
                Ok(Ok(stream)) => self.serve_http(stream, send_queue).await,
                Ok(Err(error)) => {
                    tracing::debug!(peer = %self.peer, %error, "TLS handshake failed")
                }
                Err(_) => tracing::debug!(peer = %self.peer, "TLS handshake timed out"),
            }
        })
        .await;
    }

    async fn serve_http(self, stream: impl AsyncRead + AsyncWrite + Unpin, send_queue: SendQueue) {
        let Self {
            router,
            peer,
            limits,
            is_persistent,
            shutdown,
        } = self;
        let router = TowerToHyperService::new(router);
        let service = service_fn(move |mut request: Request<Incoming>| {
            request.extensions_mut().insert(ConnectInfo(peer));
            request.extensions_mut().insert(send_queue.clone());
            let version = request.version();
            let call = router.call(request.map(|body| TimedBody::new(body, limits.stall_timeout)));
            async move {
                let Ok(mut response) = call.await;
                // A proxy may keep any response that has no `Cache-Control`, also a 404.
                response
                    .headers_mut()
                    .entry(header::CACHE_CONTROL)
                    .or_insert(HeaderValue::from_static("no-store"));
                if !is_persistent && response.extensions().get::<KeepAlive>().is_none() {
                    // hyper adds `keep-alive` to an HTTP/1.1 response if an HTTP/1.0 request has it.
                    *response.version_mut() = version;
                    let headers = response.headers_mut();
                    headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
                }
                Ok::<_, std::convert::Infallible>(response)
            }
        });
        let mut builder = hyper::server::conn::http1::Builder::new();
        builder
            .timer(TokioTimer::new())
            .header_read_timeout(limits.header_timeout)
            .max_buf_size(MAX_BUFFER_BYTES);
        let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
        let result = match shutdown.run_until_cancelled(connection.as_mut()).await {
            Some(result) => result,
            None => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        if let Err(error) = result {
            tracing::debug!(%peer, %error, "connection ended with an error");
        }
    }
}

/// Routes `/metrics` (OpenMetrics) and `/health`, which answers 503 with the reason that
/// `check_health` gives while the node is not ready.
pub fn create_monitoring_router(
    mut registry: Registry,
    check_health: impl Fn() -> Result<(), String> + Clone + Send + Sync + 'static,
) -> Router {
    NodeVersion::get_own().register_metric(&mut registry);
    let check_scraped_health = check_health.clone();
    register_computed_gauge(
        &mut registry,
        "is_healthy",
        "1 while /health answers 200.",
        move || Some(check_scraped_health().is_ok().into()),
    );
    let registry = Arc::new(registry);
    let get_metrics = move || async move {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .map_err(HttpError::internal)?;
        let content_type = "application/openmetrics-text; version=1.0.0; charset=utf-8";
        Ok::<_, HttpError>(([(header::CONTENT_TYPE, content_type)], text))
    };
    let get_health = move || async move {
        check_health()
            .map(|()| "ok\n")
            .map_err(HttpError::unavailable)
    };
    Router::new()
        .route("/health", get(get_health))
        .route("/metrics", get(get_metrics))
        .route(
            VERSION_PATH,
            get(async || axum::Json(NodeVersion::get_own())),
        )
}
