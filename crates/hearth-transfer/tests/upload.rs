//! Chunked uploads over sockets: sharing, takeover, resumption and bad servers.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::patch;
use bytes::Bytes;
use futures::future::join_all;
use hearth_blob::{BlobDirectory, Durability, FRAME_BYTES, Tree, encode_nar, get_header_size};
use hearth_core::{BlobRef, Charter, DrawPolicy, NetworkId, Quorum, SecretKey, Services};
use hearth_io::{Borsh, CancellationToken, HttpError, Listener, build_client};
use hearth_transfer::server::{BLOB_ROUTE, BlobPath, BlobReceiver};
use hearth_transfer::{
    ChunkRequest, ChunkResponse, Content, Encoding, UploadAuthorization, UploadError, Uploader,
};

const NETWORK: NetworkId = NetworkId([0; 32]);
const FRAME_SIZE: u64 = FRAME_BYTES as u64;

struct Server {
    url: String,
    directory: BlobDirectory,
    receiver: BlobReceiver,
    received_bytes: AtomicU64,
    /// Requests are refused once `received_bytes` exceeds this.
    max_received_bytes: AtomicU64,
    delay_ms: AtomicU64,
    max_body_bytes: AtomicU64,
    /// A chunk at a later offset ends the upload, as a full disk does.
    max_offset: AtomicU64,
    /// Replaces every response.
    fixed_response: Option<ChunkResponse>,
    _root: tempfile::TempDir,
}

impl Server {
    fn start(fixed_response: Option<ChunkResponse>) -> Arc<Self> {
        let root = tempfile::tempdir().unwrap();
        let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let server = Arc::new(Self {
            url: listener.get_url(),
            receiver: BlobReceiver::new(directory.clone()),
            directory,
            received_bytes: 0.into(),
            max_received_bytes: u64::MAX.into(),
            delay_ms: 0.into(),
            max_body_bytes: u64::MAX.into(),
            max_offset: u64::MAX.into(),
            fixed_response,
            _root: root,
        });
        let router = Router::new().route(BLOB_ROUTE, patch(patch_blob));
        tokio::spawn(listener.serve(router.with_state(server.clone()), CancellationToken::new()));
        server
    }

    async fn receive_chunk(
        &self,
        blob: BlobRef,
        uploader_id: u64,
        request: ChunkRequest,
        body: Bytes,
    ) -> Result<ChunkResponse, HttpError> {
        if self.directory.contains(blob.id) {
            return Ok(ChunkResponse::Stored);
        }
        if let Some(mut upload) = self.receiver.begin_upload(blob, request.encoding)? {
            tokio::spawn(async move { upload.wait_and_commit(std::future::pending::<()>()).await });
        }
        self.receiver
            .receive_chunk(blob, uploader_id, request, body.into())
            .await
    }
}

async fn patch_blob(
    State(server): State<Arc<Server>>,
    BlobPath(id): BlobPath,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Borsh<ChunkResponse>, HttpError> {
    if server.received_bytes.load(Relaxed) > server.max_received_bytes.load(Relaxed) {
        return Err(HttpError::forbidden("max_received_bytes is exceeded"));
    }
    if body.len() as u64 > server.max_body_bytes.load(Relaxed) {
        return Err(HttpError::new(
            StatusCode::PAYLOAD_TOO_LARGE,
            "max_body_bytes is exceeded",
        ));
    }
    server.received_bytes.fetch_add(body.len() as u64, Relaxed);
    tokio::time::sleep(Duration::from_millis(server.delay_ms.load(Relaxed))).await;
    if let Some(response) = &server.fixed_response {
        return Ok(Borsh(response.clone()));
    }
    let authorization = UploadAuthorization::from_headers(&headers, &NETWORK, id)?;
    let blob = authorization.get_blob();
    let signer = authorization.get_signer();
    let uploader_id = u64::from_le_bytes(*signer.0.first_chunk().unwrap());
    let request = ChunkRequest::from_headers(&headers)?;
    if request.offset > server.max_offset.load(Relaxed) {
        server.receiver.cancel_uploads(id);
        return Err(HttpError::new(
            StatusCode::INSUFFICIENT_STORAGE,
            "no storage space",
        ));
    }
    server
        .receive_chunk(blob, uploader_id, request, body)
        .await
        .map(Borsh)
}

struct Output {
    blob: BlobRef,
    nar: Bytes,
    stored: Bytes,
}

impl Output {
    fn new(frame_count: usize) -> Self {
        let mut contents = vec![0; frame_count * FRAME_BYTES - 1000];
        blake3::Hasher::new().finalize_xof().fill(&mut contents);
        Self::from_contents(contents)
    }

    fn from_contents(contents: Vec<u8>) -> Self {
        let nar = Bytes::from(Tree::from_contents(contents).to_nar());
        let blob = BlobRef::from_nar(&nar);
        let stored = encode_nar(blob, &nar).unwrap().into();
        Self { blob, nar, stored }
    }

    /// Asks `servers[0]` first.
    async fn upload_to(&self, servers: &[&Server], key_number: u8) -> Result<(), UploadError> {
        let charter = Charter {
            origin: String::new(),
            sequence: 0,
            curators: Quorum {
                threshold: 0,
                keys: [].into(),
            },
            channels: [].into(),
            replicas: Vec::new(),
            services: Services {
                mirror_urls: servers.iter().map(|server| server.url.clone()).collect(),
                schedulers: Vec::new(),
                target_policy: DrawPolicy::DEFAULT,
            },
        };
        let key = SecretKey::from_seed([key_number; 32]);
        let authorization = UploadAuthorization::sign(&NETWORK, &key, self.blob);
        Uploader::new(
            build_client(&Default::default()).unwrap(),
            &charter,
            str::to_owned,
        )
        .upload_to_mirror(
            &authorization,
            Content::Nar(self.nar.clone()),
            Some(&servers[0].url),
        )
        .await
    }

    fn create_request(&self, offset: u64) -> ChunkRequest {
        ChunkRequest {
            encoding: Encoding {
                header_hash: blake3::hash(&self.stored[..get_header_size(self.blob.size)]).into(),
                stored_size: self.stored.len() as u64,
            },
            stream_index: 0,
            offset,
            next_chunk_bytes: u64::MAX,
        }
    }

    /// Sends `range` as uploader 0, and returns its next range.
    async fn send_range(&self, server: &Server, range: Range<u64>) -> Range<u64> {
        let body = self.stored.slice(range.start as usize..range.end as usize);
        match server
            .receive_chunk(self.blob, 0, self.create_request(range.start), body)
            .await
        {
            Ok(ChunkResponse::Incomplete { assigned_range, .. }) => assigned_range,
            other => panic!("expected an incomplete upload, got {other:?}"),
        }
    }

    fn assert_stored(&self, server: &Server) {
        assert_eq!(server.directory.verify(self.blob.id).unwrap(), self.blob);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn four_vouchers_together_send_one_copy() {
    for frame_count in [1, 2, 40] {
        let server = Server::start(None);
        let output = Output::new(frame_count);
        let servers = [&*server];
        let results = join_all((0..4).map(|number| output.upload_to(&servers, number))).await;
        results.into_iter().for_each(Result::unwrap);
        output.assert_stored(&server);
        // A paused test process can cause a takeover, which sends some frames twice.
        assert!(server.received_bytes.load(Relaxed) < 2 * output.stored.len() as u64);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn takes_over_the_frames_of_a_withholder() {
    for frame_count in [1, 8] {
        let server = Server::start(None);
        let output = Output::new(frame_count);
        let mut range = output.send_range(&server, 0..0).await;
        if frame_count > 1 {
            range = output.send_range(&server, range).await;
        }
        assert_eq!(range.end, output.stored.len() as u64);
        assert!(server.receiver.is_receiving(output.blob.id));
        output.upload_to(&[&server], 1).await.unwrap();
        output.assert_stored(&server);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_chunks_fail_only_their_own_request() {
    let server = Server::start(None);
    let output = Output::new(4);
    for _ in ["header", "frame"] {
        let range = output.send_range(&server, 0..0).await;
        let mut body = output.stored[range.start as usize..range.end as usize].to_vec();
        // In the header this is a checksum, which the blob id does not cover.
        body[28] ^= 1;
        let request = output.create_request(range.start);
        let result = server
            .receive_chunk(output.blob, 0, request, body.into())
            .await;
        assert_eq!(result.unwrap_err().status, StatusCode::BAD_REQUEST);
        assert_eq!(output.send_range(&server, 7..900).await, range);
        output
            .send_range(&server, range.start..range.end.min(range.start + 1000))
            .await;
    }
    assert!(!server.directory.contains(output.blob.id));
    output.upload_to(&[&server], 1).await.unwrap();
    output.assert_stored(&server);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_uploader_sends_only_the_rest() {
    let server = Server::start(None);
    let output = Output::new(40);
    server.max_received_bytes.store(2 * FRAME_SIZE, Relaxed);
    output.upload_to(&[&server], 1).await.unwrap_err();
    server.max_received_bytes.store(u64::MAX, Relaxed);
    server.received_bytes.store(0, Relaxed);
    output.upload_to(&[&server], 1).await.unwrap();
    output.assert_stored(&server);
    assert!(server.received_bytes.load(Relaxed) <= output.stored.len() as u64 - FRAME_SIZE / 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn leaves_a_server_that_stalls_or_discards_chunks_or_assigns_an_invalid_range() {
    let output = Output::new(2);
    for assigned_range in [
        0..0,
        0..FRAME_SIZE,
        0..u64::MAX,
        Range {
            start: u64::MAX,
            end: 1,
        },
    ] {
        let bad_server = Server::start(Some(ChunkResponse::Incomplete {
            assigned_range,
            remaining_bytes: u64::MAX,
            uploader_count: 0,
        }));
        let server = Server::start(None);
        output.upload_to(&[&bad_server, &server], 1).await.unwrap();
        output.assert_stored(&server);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn leaves_a_server_that_throttles_the_first_upload() {
    let server = Server::start(None);
    let output = Output::new(40);
    let slow_server = Server::start(Some(ChunkResponse::Incomplete {
        assigned_range: 0..16 << 10,
        remaining_bytes: u64::MAX,
        uploader_count: 1,
    }));
    slow_server.delay_ms.store(1_000, Relaxed);
    output.upload_to(&[&slow_server, &server], 1).await.unwrap();
    output.assert_stored(&server);
    assert!(slow_server.received_bytes.load(Relaxed) < output.stored.len() as u64 / 2);
}

#[tokio::test(start_paused = true)]
async fn requests_without_data_keep_a_blob_pending_for_a_bounded_time() {
    let server = Server::start(None);
    let output = Output::new(2);
    let mut pending_seconds = 0;
    for _ in 0..3_600 {
        output.send_range(&server, 0..0).await;
        pending_seconds += u32::from(server.receiver.is_receiving(output.blob.id));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    assert_eq!(pending_seconds, 300);
}

#[tokio::test(flavor = "multi_thread")]
async fn chunks_shrink_to_the_body_limit_of_a_proxy() {
    let output = Output::new(20);
    for max_body_bytes in [1 << 20, 100_000] {
        let server = Server::start(None);
        server.max_body_bytes.store(max_body_bytes, Relaxed);
        output.upload_to(&[&server], 0).await.unwrap();
        output.assert_stored(&server);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_fills_during_each_attempt_is_reported_as_full() {
    let server = Server::start(None);
    let output = Output::new(8);
    server.max_offset.store(6 * FRAME_SIZE, Relaxed);
    server.max_body_bytes.store(FRAME_SIZE, Relaxed);
    let error = output.upload_to(&[&server], 1).await.unwrap_err();
    assert!(error.to_string().contains("no storage space"), "{error}");
}

#[tokio::test]
async fn a_failed_write_ends_the_upload() {
    let server = Server::start(None);
    let output = Output::new(2);
    let receiver = &server.receiver;
    let request = output.create_request(0);
    let mut upload = receiver
        .begin_upload(output.blob, request.encoding)
        .unwrap()
        .unwrap();
    let shard = server.directory.get_path(output.blob.id);
    std::fs::write(shard.parent().unwrap(), "").unwrap();
    let range = output.send_range(&server, 0..0).await;
    let body = output.stored.slice(..range.end as usize);
    assert!(
        server
            .receive_chunk(output.blob, 0, request, body)
            .await
            .is_err()
    );
    let result = upload.wait_and_commit(std::future::pending::<()>());
    assert!(matches!(
        futures::FutureExt::now_or_never(result),
        Some(Ok(false))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hedged_upload_ends_when_the_first_server_responds() {
    let mut contents = vec![0; 20_000];
    blake3::Hasher::new().finalize_xof().fill(&mut contents);
    let output = Output::from_contents(contents);
    let server = Server::start(None);
    server.delay_ms.store(3_000, Relaxed);
    let hedged_server = Server::start(None);
    hedged_server.delay_ms.store(3_000, Relaxed);
    output
        .upload_to(&[&server, &hedged_server], 1)
        .await
        .unwrap();
    output.assert_stored(&server);
    assert_eq!(hedged_server.received_bytes.load(Relaxed), 0);
}
