//! The evidence routes of a mirror.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{Uri, header};
use axum::middleware::map_response;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use borsh::BorshSerialize;
use bytes::Bytes;
use hearth_api::log::{CheckpointQuery, MAX_WAIT_MS};
use hearth_core::{ChannelName, Charter, decode, encode};
use hearth_io::load::RequestQueue;
use hearth_io::{HttpClient, HttpError, RequestError, ResponseBudget};
use hearth_tlog::SignedCheckpoint;
use hearth_verify::{BundleRequest, MAX_BUNDLE_BYTES};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tower_http::services::ServeDir;

use crate::answer::Answer;
use crate::cache::Cache;
use crate::files::DirectoryFiles;
use crate::layout::{EVIDENCE_DIRECTORY, Head, RUN_DIRECTORY};
use crate::response_cache::ResponseCache;
use crate::{EvidenceWriter, LookupError, ReadError, SearchRequest, Snapshot};

/// `POST`: a `BundleRequest` to a `Result<Bundle, LookupError>`, both as `hearth_core::encode`
/// writes them. A mirror that has not reached the request's required size answers 503.
pub const BUNDLE_PATH: &str = "/v1/bundle";
/// `POST`: a [`SearchRequest`] to a `Result<Vec<PackageSummary>, LookupError>`, encoded likewise.
pub const SEARCH_PATH: &str = "/v1/search";
/// `POST`: a release and package names to those packages with their trie proof, encoded likewise.
pub const PACKAGES_PATH: &str = "/v1/packages";
/// `GET`, optionally with `min_size` and `wait_ms`: the size of the served checkpoint in decimal,
/// once it reaches `min_size` or the wait ends.
const SIZE_PATH: &str = "/v1/evidence-size";

/// Enough for 100,000 package names and the maximum number of fingerprints.
pub(crate) const MAX_REQUEST_BYTES: usize = 4 << 20;
/// How long a request waits for the mirror to reach the client's checkpoint.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a request waits for a core before the mirror answers 503.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);
/// The answers that are cached or wait for their readers. Slow readers can hold seven eighths of it.
const MAX_UNSENT_BYTES: u64 = 640 << 20;

/// A mirror's evidence files with their follower and their routes. Clones share everything.
#[derive(Clone)]
pub struct EvidenceService(pub(crate) Arc<ServiceState>);

pub(crate) struct ServiceState {
    pub(crate) mirror_directory: PathBuf,
    pub(crate) genesis: Charter,
    pub(crate) writer: Mutex<Option<EvidenceWriter>>,
    /// Whether the latest attempt to open the writer failed.
    pub(crate) has_open_error: AtomicBool,
    pub(crate) cache: Arc<Cache>,
    /// Set when a request finds the files damaged. The follower then checks and rebuilds them.
    pub(crate) needs_check: AtomicBool,
    /// Whether the files have passed their latest full check.
    pub(crate) is_checked: AtomicBool,
    /// Whether a round has succeeded since the writer was opened.
    pub(crate) has_caught_up: AtomicBool,
    responses: Mutex<ResponseCache>,
    /// The channels of the latest charter.
    pub(crate) channels: Mutex<Vec<ChannelName>>,
    pub(crate) charter_sequence: AtomicU32,
    /// The checkpoint of the latest round, and when it was last new.
    pub(crate) latest_checkpoint: Mutex<(Instant, Option<SignedCheckpoint>)>,
    pub(crate) head: watch::Sender<Option<Arc<Head>>>,
    /// One request for each core bounds the CPU and the memory that requests take.
    queue: RequestQueue,
    response_budget: ResponseBudget,
}

impl EvidenceService {
    /// Resumes from the files in `mirror_directory`. [`Self::follow_log`] checks them in full.
    pub fn open(mirror_directory: impl AsRef<Path>, genesis: Charter) -> Self {
        // The follower repeats a failed attempt, and logs its error.
        let writer = EvidenceWriter::resume(mirror_directory.as_ref(), &genesis).ok();
        let charter = writer
            .as_ref()
            .map_or(&genesis, EvidenceWriter::get_charter)
            .clone();
        Self(Arc::new(ServiceState {
            mirror_directory: mirror_directory.as_ref().to_owned(),
            genesis,
            channels: Mutex::new(charter.channels.keys().cloned().collect()),
            charter_sequence: charter.sequence.into(),
            head: watch::Sender::new(writer.as_ref().and_then(EvidenceWriter::get_head).cloned()),
            has_open_error: AtomicBool::new(writer.is_none()),
            writer: Mutex::new(writer),
            latest_checkpoint: Mutex::new((Instant::now(), None)),
            cache: Arc::default(),
            responses: Mutex::default(),
            response_budget: ResponseBudget::new(MAX_UNSENT_BYTES),
            has_caught_up: AtomicBool::new(false),
            needs_check: AtomicBool::new(false),
            is_checked: AtomicBool::new(false),
            queue: RequestQueue::with_max_delay(
                std::thread::available_parallelism().map_or(1, usize::from),
                QUEUE_TIMEOUT,
            ),
        }))
    }

    /// The size of the checkpoint under which evidence is served, or 0.
    pub fn get_served_size(&self) -> u64 {
        self.0
            .head
            .borrow()
            .as_ref()
            .map_or(0, |head| head.get_size())
    }

    pub fn has_open_error(&self) -> bool {
        self.0.has_open_error.load(Relaxed)
    }

    /// The sequence of the latest charter in the served evidence.
    pub fn get_charter_sequence(&self) -> u32 {
        self.0.charter_sequence.load(Relaxed)
    }

    /// The time since the log last gave a new checkpoint and all of its leaves.
    pub fn get_checkpoint_age(&self) -> Duration {
        self.0.latest_checkpoint.lock().0.elapsed()
    }

    /// The name of each cache, with an estimate of the memory that it takes.
    pub fn list_cache_sizes(&self) -> [(&'static str, u64); 4] {
        let ServiceState {
            cache, responses, ..
        } = &*self.0;
        [
            ("bundles", responses.lock().get_total_bytes() as u64),
            ("index_buckets", cache.count_bucket_bytes() as u64),
            ("listings", cache.count_listing_bytes() as u64),
            ("objects", cache.objects.weight()),
        ]
    }

    /// [`BUNDLE_PATH`], [`SEARCH_PATH`], [`PACKAGES_PATH`], `SIZE_PATH` and the static files.
    pub fn create_router(&self) -> Router {
        let files = Router::new()
            .fallback_service(ServeDir::new(self.get_directory()))
            .layer(map_response(set_cache_control));
        Router::new()
            .route(BUNDLE_PATH, post(serve_bundle))
            .route(SEARCH_PATH, post(serve_search))
            .route(PACKAGES_PATH, post(serve_packages))
            .route(SIZE_PATH, get(serve_size))
            .nest_service(&format!("/{EVIDENCE_DIRECTORY}"), files)
            .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
            .with_state(self.clone())
    }

    pub(crate) fn get_directory(&self) -> PathBuf {
        self.0.mirror_directory.join(EVIDENCE_DIRECTORY)
    }

    pub(crate) async fn wait_for_size(&self, min_size: u64, wait: Duration) {
        let mut receiver = self.0.head.subscribe();
        let has_size =
            |head: &Option<Arc<Head>>| head.as_ref().map_or(0, |head| head.get_size()) >= min_size;
        // Callers read the head afterward, so the timeout needs no handling.
        let _ = timeout(wait, receiver.wait_for(has_size)).await;
    }

    fn get_head(&self) -> Result<Arc<Head>, HttpError> {
        let head = self.0.head.borrow().clone();
        head.ok_or_else(|| HttpError::unavailable("the mirror has not read the log yet"))
    }

    pub(crate) fn create_snapshot(&self, head: Arc<Head>) -> Snapshot {
        Snapshot::new(
            Arc::new(DirectoryFiles(self.get_directory())),
            head,
            self.0.cache.clone(),
        )
    }

    /// Runs `read` on the newest snapshot, once a core is free.
    pub(crate) async fn read_snapshot<T: From<Bytes> + Send + 'static>(
        &self,
        read: impl FnOnce(&mut Snapshot) -> Result<T, ReadError> + Send + 'static,
    ) -> Result<T, HttpError> {
        // Clients ask again after 503, and not after 429.
        let permit = self
            .0
            .queue
            .admit_request()
            .await
            .map_err(|error| HttpError::unavailable(error.message))?;
        let mut snapshot = self.create_snapshot(self.get_head()?);
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            snapshot.cache.trim_runs(&snapshot.head);
            read(&mut snapshot)
        });
        match task.await.map_err(HttpError::internal)? {
            Ok(body) => Ok(body),
            Err(ReadError::Lookup(error)) => Ok(Bytes::from(encode(&Err::<(), _>(error))).into()),
            Err(ReadError::Request(RequestError::Status(error))) => Err(error),
            Err(error @ ReadError::Behind { .. }) => Err(HttpError::unavailable(error)),
            Err(error) => {
                tracing::error!(%error, "cannot read the evidence files");
                self.0.needs_check.store(true, Relaxed);
                Err(HttpError::unavailable(
                    "the mirror is repairing its evidence files",
                ))
            }
        }
    }
}

/// Only index runs are immutable. Without the header, a cache could serve an old head, or a file
/// that is shorter than the head states.
async fn set_cache_control(uri: Uri, response: Response) -> impl IntoResponse {
    let is_run = uri.path().starts_with(&format!("/{RUN_DIRECTORY}/"));
    let value = if is_run && response.status().is_success() {
        "public, max-age=31536000, immutable"
    } else {
        "no-store"
    };
    ([(header::CACHE_CONTROL, value)], response)
}

pub(crate) fn encode_answer(value: &impl BorshSerialize) -> Result<Bytes, LookupError> {
    let body = encode(&Ok::<_, LookupError>(value));
    // The conversion drops the spare capacity, which a cache would not count.
    (body.len() <= MAX_BUNDLE_BYTES)
        .then(|| body.into_boxed_slice().into())
        .ok_or(LookupError::TooLarge)
}

async fn serve_bundle(
    State(service): State<EvidenceService>,
    body: Bytes,
) -> Result<Response, HttpError> {
    let request: BundleRequest = decode(&body).map_err(HttpError::bad_request)?;
    service
        .wait_for_size(request.get_required_size().max(1), CATCH_UP_TIMEOUT)
        .await;
    let state = service.0.clone();
    let hash = blake3::hash(&body).into();
    let head = service.get_head()?;
    let cached_answer = state.responses.lock().get_body(&hash, &head);
    if let Some(answer) = cached_answer {
        return answer.create_response(&state.response_budget);
    }
    let assemble = move |snapshot: &mut Snapshot| {
        // An equal request may have been answered while this one waited for a core.
        if let Some(body) = state.responses.lock().get_body(&hash, &snapshot.head) {
            return Ok(body);
        }
        let (bundle, is_final) = snapshot.assemble_with_finality(&request)?;
        let body = Answer::from(encode_answer(&bundle)?).charge_memory(&state.response_budget);
        state
            .responses
            .lock()
            .insert_body(hash, &snapshot.head, body.clone(), is_final);
        Ok(body)
    };
    let answer = service.read_snapshot(assemble).await?;
    answer.create_response(&service.0.response_budget)
}

async fn serve_search(
    State(service): State<EvidenceService>,
    body: Bytes,
) -> Result<Response, HttpError> {
    let request: SearchRequest = decode(&body).map_err(HttpError::bad_request)?;
    service.wait_for_size(1, CATCH_UP_TIMEOUT).await;
    let search =
        move |snapshot: &mut Snapshot| Ok(encode_answer(&snapshot.search_packages(&request)?)?);
    Answer::from(service.read_snapshot(search).await?).create_response(&service.0.response_budget)
}

async fn serve_packages(
    State(service): State<EvidenceService>,
    body: Bytes,
) -> Result<Response, HttpError> {
    let request = decode(&body).map_err(HttpError::bad_request)?;
    let read =
        move |snapshot: &mut Snapshot| Ok(encode_answer(&snapshot.read_packages(&request)?)?);
    Answer::from(service.read_snapshot(read).await?).create_response(&service.0.response_budget)
}

async fn serve_size(
    State(service): State<EvidenceService>,
    Query(query): Query<CheckpointQuery>,
) -> String {
    let wait = Duration::from_millis(query.wait_ms.min(MAX_WAIT_MS));
    service
        .wait_for_size(query.min_size.unwrap_or(0), wait)
        .await;
    service.get_served_size().to_string()
}

/// Returns the log size up to which the Hearth mirror at `url` serves evidence, once that reaches
/// `min_size` or `wait` has passed.
pub async fn fetch_served_size(
    http: &HttpClient,
    url: &str,
    min_size: u64,
    wait: Duration,
) -> Result<u64, ReadError> {
    let url = format!(
        "{url}{SIZE_PATH}?min_size={min_size}&wait_ms={}",
        wait.as_millis()
    );
    let body =
        hearth_io::wire::fetch_bytes(http.get(url).timeout(wait + QUEUE_TIMEOUT), 64).await?;
    String::from_utf8_lossy(&body)
        .parse()
        .map_err(ReadError::corrupt)
}
