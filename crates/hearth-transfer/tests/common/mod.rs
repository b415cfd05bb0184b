//! Blob servers on loopback whose responses a test can alter.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, stream};
use hearth_blob::{BlobDirectory, Durability, Tree};
use hearth_core::BlobRef;
use hearth_io::{CancellationToken, ClientOptions, HttpClient, Listener, build_client};
use hearth_transfer::server::BlobServer;
use hearth_transfer::{BATCH_PATH, FetchOptions, Fetcher, Source};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fault {
    None,
    /// No batches, as with nginx.
    StaticFiles,
    /// No batches and no ranges.
    IgnoresRanges,
    FlipsMiddleByte,
    FlipsLastByte,
    /// Closes the connection after two thirds of the body.
    Disconnects,
    /// Closes the connection after [`CONNECTION_BYTES`] of the body.
    DisconnectsEarly,
    /// The same, and the last of those bytes is wrong.
    CorruptsAndDisconnects,
    SendsEndlessZeros,
    Stalls,
    StallsMidstream,
    Trickles,
    /// Sends 64 KiB every 100 ms.
    IsThrottled,
    Errors,
    /// Answers its first request with 429.
    IsBusyOnce,
    /// Holds each response of more than 4 KiB for [`SCAN_DURATION`].
    ScansResponses,
    /// Never sends a response of more than 4 KiB.
    HoldsResponses,
    /// Does not answer its first request, as on a dead connection.
    StallsOnce,
    /// Answers two of three requests with 404.
    IsBalanced,
}

pub(crate) const CONNECTION_BYTES: usize = 100_000;
pub(crate) const SCAN_DURATION: Duration = Duration::from_secs(5);

pub(crate) struct Server {
    pub(crate) url: String,
    request_count: Arc<AtomicUsize>,
}

impl Server {
    /// The server ends with the test's runtime.
    pub(crate) fn start(directory: &BlobDirectory, fault: Fault) -> Self {
        let request_count = Arc::new(AtomicUsize::new(0));
        let counter = request_count.clone();
        let router = BlobServer::new(directory.clone(), 0, Arc::new(()))
            .create_router()
            .layer(from_fn(move |request, next| {
                let fault = match (fault, counter.fetch_add(1, Relaxed)) {
                    (Fault::IsBusyOnce | Fault::StallsOnce, 1..) => Fault::None,
                    (Fault::IsBalanced, count) if count % 3 == 2 => Fault::None,
                    _ => fault,
                };
                apply_fault(fault, request, next)
            }));
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let url = listener.get_url();
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        Self { url, request_count }
    }

    pub(crate) fn get_request_count(&self) -> usize {
        self.request_count.load(Relaxed)
    }
}

async fn apply_fault(fault: Fault, mut request: Request, next: Next) -> Response {
    match fault {
        Fault::StaticFiles | Fault::IgnoresRanges if request.uri().path() == BATCH_PATH => {
            return StatusCode::NOT_FOUND.into_response();
        }
        Fault::IgnoresRanges => drop(request.headers_mut().remove(header::RANGE)),
        Fault::IsBalanced => return StatusCode::NOT_FOUND.into_response(),
        Fault::Stalls | Fault::StallsOnce => std::future::pending().await,
        Fault::Errors => return StatusCode::BAD_GATEWAY.into_response(),
        Fault::IsBusyOnce => return StatusCode::TOO_MANY_REQUESTS.into_response(),
        _ => {}
    }
    let response = next.run(request).await;
    if matches!(
        fault,
        Fault::None | Fault::StaticFiles | Fault::IgnoresRanges
    ) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let mut bytes = axum::body::to_bytes(body, usize::MAX)
        .await
        .unwrap()
        .to_vec();
    let length = bytes.len();
    let mut prefix = bytes[..length * 2 / 3].to_vec();
    if matches!(
        fault,
        Fault::DisconnectsEarly | Fault::CorruptsAndDisconnects
    ) {
        if length <= CONNECTION_BYTES {
            return Response::from_parts(parts, bytes.into());
        }
        prefix = bytes[..CONNECTION_BYTES].to_vec();
        prefix[CONNECTION_BYTES - 1] ^= u8::from(fault == Fault::CorruptsAndDisconnects);
    }
    let prefix = stream::iter([io::Result::Ok(prefix)]);
    let body = match fault {
        Fault::Disconnects | Fault::DisconnectsEarly | Fault::CorruptsAndDisconnects => {
            Body::from_stream(prefix.chain(stream::once(async {
                tokio::time::sleep(Duration::from_millis(100)).await;
                Err(io::ErrorKind::ConnectionReset.into())
            })))
        }
        Fault::ScansResponses | Fault::HoldsResponses if length <= 4096 => bytes.into(),
        Fault::ScansResponses => {
            tokio::time::sleep(SCAN_DURATION).await;
            bytes.into()
        }
        Fault::HoldsResponses => Body::from_stream(stream::pending::<io::Result<Bytes>>()),
        Fault::StallsMidstream => Body::from_stream(prefix.chain(stream::pending())),
        Fault::SendsEndlessZeros => {
            parts.headers.remove(header::CONTENT_LENGTH);
            Body::from_stream(stream::repeat_with(|| {
                io::Result::Ok(Bytes::from_static(&[0; 4096]))
            }))
        }
        Fault::IsThrottled => {
            let chunks = Vec::from_iter(bytes.chunks(64 << 10).map(<[u8]>::to_vec));
            Body::from_stream(stream::iter(chunks).then(|chunk| async move {
                tokio::time::sleep(Duration::from_millis(100)).await;
                io::Result::Ok(chunk)
            }))
        }
        Fault::Trickles => Body::from_stream(stream::iter(bytes).then(|byte| async move {
            tokio::time::sleep(Duration::from_millis(20)).await;
            io::Result::Ok(vec![byte])
        })),
        _ => {
            bytes[if fault == Fault::FlipsLastByte {
                length - 1
            } else {
                length / 2
            }] ^= 1;
            bytes.into()
        }
    };
    Response::from_parts(parts, body)
}

pub(crate) struct Fixture {
    pub(crate) root: tempfile::TempDir,
    pub(crate) directory: BlobDirectory,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory =
            BlobDirectory::open(root.path().join("mirror"), Durability::Unsynced).unwrap();
        std::fs::create_dir(root.path().join("store")).unwrap();
        Self { root, directory }
    }

    /// Inserts a directory with one file of `size` incompressible bytes that depend on `size`.
    pub(crate) fn insert_blob(&self, size: usize) -> BlobRef {
        let mut contents = vec![0; size];
        blake3::Hasher::new()
            .update(&size.to_le_bytes())
            .finalize_xof()
            .fill(&mut contents);
        let tree = Tree::from_entries([("file", Tree::from_contents(contents))]);
        self.directory.insert_nar(&tree.to_nar()).unwrap()
    }

    pub(crate) fn start_servers(&self, faults: &[Fault]) -> Vec<Server> {
        faults
            .iter()
            .map(|&fault| Server::start(&self.directory, fault))
            .collect()
    }
}

pub(crate) fn create_http_client() -> HttpClient {
    build_client(&ClientOptions::default()).unwrap()
}

pub(crate) fn create_fetcher(servers: &[Server], options: FetchOptions) -> Fetcher {
    let sources = servers
        .iter()
        .map(|server| Source::parse(&server.url))
        .collect();
    Fetcher::with_options(create_http_client(), sources, options)
}
