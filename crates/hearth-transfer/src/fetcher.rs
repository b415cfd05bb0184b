//! The public fetch interface.

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use hearth_blob::{
    BlobDirectory, BlobError, MAX_BLOB_BYTES, MAX_REPEATED_FRAME_COUNT, VerifiedFrame,
};
use hearth_core::BlobRef;
use hearth_io::{CancellationToken, HttpClient, SourceLocation};
use parking_lot::{Mutex, RwLock};
use reqwest::header::HeaderMap;
use tokio::sync::Semaphore;

use crate::frame_reader::BlobContext;
use crate::planner::{Job, fetch_jobs};
use crate::progress::ByteCounts;
use crate::ranking::{MIN_RATE_SAMPLE_BYTES, SourceList, SourceState, Speed};
use crate::resume::resume_blob;
use crate::segments::{MAX_BUFFERED_SEGMENT_COUNT, SegmentReader};
use crate::sink::{DestinationSink, Sink, WriterSink};
use crate::tasks::Workload;
use crate::transfer::Transfer;
use crate::trickle::TrickleProbe;
use crate::volunteers::CacheRequestOptions;
use crate::{DeltaBase, Destination, FetchError, Source, SourceReport};

#[derive(Debug, Clone, Copy)]
pub struct FetchOptions {
    /// The most blobs or batches that one [`Fetcher::fetch_many`] call transfers at once.
    pub max_concurrency: usize,
    /// Whether small blobs share requests, where the source supports that.
    pub uses_batches: bool,
    /// The shortest wait before a slow request is repeated at another source.
    pub min_hedge_delay: Duration,
    /// The longest silence of a request. Below 2 KiB/s, silences accumulate.
    pub stall_timeout: Duration,
    /// For how long without progress unreachable sources are tried again. With zero, each source is
    /// asked once.
    pub retry_window: Duration,
    /// The least such time once a part of the blob has arrived, which a failure would discard.
    pub resume_window: Duration,
    /// How much longer a source that is still receiving the blob is asked, besides 1 s for each MiB.
    pub pending_window: Duration,
    /// Whether the mirror that receives a blob's upload is asked before faster ones of its tier.
    /// Mirrors and volunteers' caches set it, because they copy new blobs, which the others probably lack.
    /// Builders wait for such copies, so a full mirror admits them before other background requests.
    pub prefers_upload_target: bool,
    /// A fetch fails once nothing has been verified for this long, if every source has stalled. By
    /// default only the timeouts above apply, which outlast a congestion. Set it where a user waits.
    pub refusal_timeout: Duration,
    /// How often a [`crate::SourceRole::General`] server that lacks a frame is asked again, if no other
    /// source has it. It may be a load balancer, of whose servers one is behind.
    pub missing_retry_count: usize,
    /// Whether the fetcher is one of a fleet that can congest the mirrors. A full mirror refuses its
    /// requests first, and it leaves a slow mirror only for one that a probe has shown to be faster.
    pub is_background: bool,
}

impl Default for FetchOptions {
    fn default() -> Self {
        Self {
            max_concurrency: 128,
            uses_batches: true,
            min_hedge_delay: Duration::from_millis(250),
            stall_timeout: Duration::from_secs(6),
            retry_window: Duration::from_secs(8),
            resume_window: Duration::ZERO,
            pending_window: Duration::ZERO,
            prefers_upload_target: false,
            refusal_timeout: Duration::MAX,
            missing_retry_count: 0,
            is_background: false,
        }
    }
}

/// The state that the clones of a [`Fetcher`] share.
#[derive(Debug)]
pub(crate) struct Engine {
    pub(crate) http: HttpClient,
    pub(crate) options: FetchOptions,
    /// Set if the only source is a volunteer's cache.
    pub(crate) cache_request: Option<CacheRequestOptions>,
    /// See [`Fetcher::set_blob_headers`].
    blob_headers: RwLock<foldhash::HashMap<BlobRef, HeaderMap>>,
    pub(crate) received_bytes: AtomicU64,
    /// See [`Fetcher::take_received_bytes`].
    pub(crate) unreported_bytes: Arc<AtomicU64>,
    pub(crate) segment_buffers: Arc<Semaphore>,
    /// One permit for each repeated frame that any fetch holds as its base.
    pub(crate) repeat_buffers: Arc<Semaphore>,
    /// The counts when a frame was last verified or a fetch started.
    pub(crate) latest_delivery: Mutex<ByteCounts>,
    /// The blobs to which [`FetchOptions::pending_window`] does not apply.
    pub(crate) lost_blobs: Mutex<HashSet<BlobRef>>,
    /// The silent requests whose sources have answered a probe, which postpone a refusal.
    pub(crate) buffered_request_count: AtomicU64,
    pub(crate) trickle_probe: Mutex<Option<TrickleProbe>>,
    verified_bytes: AtomicU64,
    sources: RwLock<Arc<SourceList>>,
    /// The speed over all sources.
    typical_speed: Mutex<Speed>,
}

impl Engine {
    pub(crate) fn new(http: HttpClient, sources: Vec<Source>, options: FetchOptions) -> Self {
        let empty_list = SourceList::with_options(&options);
        Self {
            http,
            options,
            cache_request: None,
            blob_headers: RwLock::default(),
            received_bytes: AtomicU64::new(0),
            unreported_bytes: Arc::default(),
            segment_buffers: Arc::new(Semaphore::new(MAX_BUFFERED_SEGMENT_COUNT)),
            repeat_buffers: Arc::new(Semaphore::new(MAX_REPEATED_FRAME_COUNT)),
            latest_delivery: Mutex::default(),
            lost_blobs: Mutex::default(),
            buffered_request_count: AtomicU64::new(0),
            trickle_probe: Mutex::default(),
            verified_bytes: AtomicU64::new(0),
            sources: RwLock::new(Arc::new(SourceList::new(sources, &empty_list))),
            typical_speed: Mutex::default(),
        }
    }

    pub(crate) async fn fetch_to_sink<S: Sink>(
        self: Arc<Self>,
        context: Arc<BlobContext>,
        mut sink: S,
    ) -> Result<S::Output, FetchError> {
        let blob = context.blob;
        let frame_count = context.get_frame_count();
        let wrap_error = |source| FetchError::Destination { blob, source };
        if !(1..=MAX_BLOB_BYTES).contains(&blob.size) {
            return Err(wrap_error(BlobError::InvalidSize(blob.size)));
        }
        let workload = sink.get_workload();
        let last_frame = if frame_count == 1 {
            Transfer::new(self, context, 0..1).fetch_frame().await?
        } else {
            let first_index;
            (sink, first_index) = resume_blob(&self, &context, sink).await?;
            let mut reader = SegmentReader::new(self, context, first_index, sink.needs_stored());
            for _ in first_index + 1..frame_count {
                let frame = reader.read_frame().await?;
                let write = move || sink.write_frame(&frame).map(|()| sink);
                sink = workload.run(write).await.map_err(wrap_error)?;
            }
            reader.read_frame().await?
        };
        workload
            .run(move || sink.finish(&last_frame))
            .await
            .map_err(wrap_error)
    }

    pub(crate) fn get_blob_headers(&self, blob: BlobRef) -> HeaderMap {
        self.blob_headers
            .read()
            .get(&blob)
            .cloned()
            .unwrap_or_default()
    }

    pub(crate) fn get_sources(&self) -> Arc<SourceList> {
        self.sources.read().clone()
    }

    pub(crate) fn get_typical_speed(&self) -> Speed {
        *self.typical_speed.lock()
    }

    pub(crate) fn record_latency(&self, source: &SourceState, latency: Duration) {
        source.health.lock().speed.record_latency(latency);
        self.typical_speed.lock().record_latency(latency);
    }

    pub(crate) fn record_transfer(
        &self,
        source: &SourceState,
        byte_count: usize,
        elapsed: Duration,
    ) {
        source.record_transfer(byte_count, elapsed);
        // Only slow sources yield samples from small blobs. If those counted here, one such source
        // would define the typical rate, and its requests would never be hedged.
        if byte_count >= MIN_RATE_SAMPLE_BYTES {
            self.typical_speed
                .lock()
                .record_transfer(byte_count, elapsed);
        }
    }

    /// Subtracts a delivered `frame` from the verified bytes, because it will be delivered again.
    pub(crate) fn exclude_from_progress(&self, frame: &VerifiedFrame) {
        self.subtract_progress(frame.get_nar().len());
    }

    pub(crate) fn subtract_progress(&self, nar_size: usize) {
        self.verified_bytes.fetch_sub(nar_size as u64, Relaxed);
    }

    pub(crate) fn restart_refusal_timeout(&self) {
        *self.latest_delivery.lock() = ByteCounts {
            total_bytes: self.received_bytes.load(Relaxed),
            ..ByteCounts::default()
        };
    }

    /// `byte_count` is the size of the stored frame or the delta that `source` sent.
    pub(crate) fn record_delivery(
        &self,
        source: &SourceState,
        frame: &VerifiedFrame,
        byte_count: usize,
    ) {
        source.record_delivery(byte_count);
        self.record_progress(frame.get_nar().len());
    }

    pub(crate) fn record_progress(&self, nar_size: usize) {
        self.restart_refusal_timeout();
        self.verified_bytes.fetch_add(nar_size as u64, Relaxed);
    }
}

/// Downloads and verifies blobs. It runs no task while idle, and its clones share connections and
/// measurements. Dropping a future cancels its fetch.
#[derive(Debug, Clone)]
pub struct Fetcher {
    pub(crate) engine: Arc<Engine>,
    first_source: Option<SourceLocation>,
}

impl Fetcher {
    pub fn new(http: HttpClient, sources: Vec<Source>) -> Self {
        Self::with_options(http, sources, FetchOptions::default())
    }

    /// Adds `headers` to each request for `blob`, until it is called with `None`.
    pub fn set_blob_headers(&self, blob: BlobRef, headers: Option<HeaderMap>) {
        match headers {
            Some(headers) => self.engine.blob_headers.write().insert(blob, headers),
            None => self.engine.blob_headers.write().remove(&blob),
        };
    }

    pub fn with_options(http: HttpClient, sources: Vec<Source>, options: FetchOptions) -> Self {
        let engine = Arc::new(Engine::new(http, sources, options));
        Self {
            engine,
            first_source: None,
        }
    }

    /// Returns a clone that asks `first_source` before the others, unless it has sent corrupt data.
    pub fn with_first_source(&self, first_source: Option<SourceLocation>) -> Self {
        Self {
            engine: self.engine.clone(),
            first_source,
        }
    }

    fn get_sources(&self) -> Arc<SourceList> {
        let sources = self.engine.get_sources();
        match &self.first_source {
            Some(location) => Arc::new(sources.with_first_source(location)),
            None => sources,
        }
    }

    /// Replaces the sources for blobs that have not started. Unchanged ones keep their history.
    pub fn set_sources(&self, sources: Vec<Source>) {
        let mut current = self.engine.sources.write();
        *current = Arc::new(SourceList::new(sources, &current));
    }

    /// Demotes the source at `location`, which was slow to answer another kind of request.
    pub fn demote_source(&self, location: &SourceLocation) {
        let sources = self.engine.get_sources();
        if let Some(state) = sources
            .states
            .iter()
            .find(|state| state.get_location() == location)
        {
            state.health.lock().demote(tokio::time::Instant::now());
        }
    }

    /// Returns one report for each current source.
    pub fn get_source_reports(&self) -> Vec<SourceReport> {
        let create_report = |state: &Arc<SourceState>| SourceReport {
            source: state.get_location().to_string(),
            ..state.health.lock().report.clone()
        };
        self.engine
            .get_sources()
            .states
            .iter()
            .map(create_report)
            .collect()
    }

    /// Returns the NAR bytes verified so far, for progress displays.
    pub fn get_verified_bytes(&self) -> u64 {
        self.engine.verified_bytes.load(Relaxed)
    }

    /// Returns the bytes received since the last call, verified or not. They include those that a
    /// [`crate::VolunteerFetcher`] with this fallback received from caches.
    pub fn take_received_bytes(&self) -> u64 {
        self.engine.unreported_bytes.swap(0, Relaxed)
    }

    pub async fn fetch(&self, blob: BlobRef, destination: Destination) -> Result<(), FetchError> {
        self.fetch_with_base(blob, destination, None).await
    }

    /// As [`Self::fetch`], but sources may send deltas against `base`. A [`Destination::Directory`]
    /// needs the stored form, and ignores `base`.
    pub async fn fetch_with_base(
        &self,
        blob: BlobRef,
        destination: Destination,
        base: Option<DeltaBase>,
    ) -> Result<(), FetchError> {
        let base = base.filter(|_| destination.accepts_deltas());
        let context = BlobContext::new(blob, self.get_sources(), Vec::new(), base);
        let sink = DestinationSink::Unopened(blob, destination);
        self.engine.restart_refusal_timeout();
        self.engine.clone().fetch_to_sink(context, sink).await
    }

    /// [`Self::fetch`] to a [`Destination::Path`].
    pub async fn fetch_to_path(
        &self,
        blob: BlobRef,
        path: impl Into<PathBuf>,
    ) -> Result<(), FetchError> {
        self.fetch(blob, Destination::Path(path.into())).await
    }

    /// [`Self::fetch`] to a [`Destination::Directory`].
    pub async fn fetch_to_directory(
        &self,
        blob: BlobRef,
        directory: &BlobDirectory,
    ) -> Result<(), FetchError> {
        self.fetch(blob, Destination::Directory(directory.clone()))
            .await
    }

    /// Returns the whole NAR. The caller decides whether `blob.size` fits in memory.
    pub async fn fetch_nar(&self, blob: BlobRef) -> Result<Vec<u8>, FetchError> {
        let sink = WriterSink {
            writer: Vec::new(),
            workload: Workload::Brief,
        };
        self.fetch_to_sink(blob, sink).await
    }

    /// Writes the NAR to `writer`, which may block. After an error it holds an authentic prefix.
    pub async fn fetch_to_writer<W: Write + Send + 'static>(
        &self,
        blob: BlobRef,
        writer: W,
    ) -> Result<W, FetchError> {
        self.fetch_to_sink(
            blob,
            WriterSink {
                writer,
                workload: Workload::Blocking,
            },
        )
        .await
    }

    /// Fetches all `jobs` concurrently, largest first, and calls `on_complete` with the index of
    /// each as it finishes. The first error cancels the rest; finished destinations stay.
    pub async fn fetch_many(
        &self,
        jobs: Vec<(BlobRef, Destination)>,
        on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
        self.fetch_many_with_bases(jobs, HashMap::new(), on_complete)
            .await
    }

    /// As [`Self::fetch_many`], with deltas for the blobs that are keys of `bases`.
    pub async fn fetch_many_with_bases(
        &self,
        jobs: Vec<(BlobRef, Destination)>,
        bases: HashMap<BlobRef, DeltaBase>,
        on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
        self.fetch_until_cancelled(&CancellationToken::new(), jobs, bases, on_complete)
            .await
    }

    /// Stops waiting for a source to receive `blob`, also in running fetches.
    pub fn mark_lost(&self, blob: BlobRef) {
        self.engine.lost_blobs.lock().insert(blob);
    }

    /// As [`Self::fetch_many_with_bases`], but fails after `cancellation`. Unlike a dropped fetch, it
    /// then no longer writes to a destination.
    pub async fn fetch_until_cancelled(
        &self,
        cancellation: &CancellationToken,
        jobs: Vec<(BlobRef, Destination)>,
        mut bases: HashMap<BlobRef, DeltaBase>,
        on_complete: impl FnMut(usize),
    ) -> Result<(), FetchError> {
        let create_job = |(index, (blob, destination)): (_, (_, Destination))| Job {
            index,
            blob,
            base: bases.remove(&blob).filter(|_| destination.accepts_deltas()),
            destination,
        };
        let jobs = jobs.into_iter().enumerate().map(create_job).collect();
        self.engine.restart_refusal_timeout();
        let sources = self.get_sources();
        fetch_jobs(
            self.engine.clone(),
            sources,
            jobs,
            cancellation,
            on_complete,
        )
        .await
    }

    async fn fetch_to_sink<S: Sink>(
        &self,
        blob: BlobRef,
        sink: S,
    ) -> Result<S::Output, FetchError> {
        let context = BlobContext::new(blob, self.get_sources(), Vec::new(), None);
        self.engine.restart_refusal_timeout();
        self.engine.clone().fetch_to_sink(context, sink).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn fetch_does_not_wait_for_a_lost_blob() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let router = axum::Router::new().fallback(async || axum::http::StatusCode::ACCEPTED);
        tokio::spawn(async { axum::serve(listener, router).await });
        let options = FetchOptions {
            retry_window: Duration::from_millis(100),
            pending_window: Duration::from_secs(3600),
            ..FetchOptions::default()
        };
        let http = hearth_io::build_client(&Default::default()).unwrap();
        let fetcher = Fetcher::with_options(
            http,
            vec![Source::new(&url, crate::SourceRole::General)],
            options,
        );
        let blob = BlobRef {
            id: hearth_core::BlobId([1; 32]),
            size: 1000,
        };
        fetcher.mark_lost(blob);
        let result = tokio::time::timeout(Duration::from_secs(60), fetcher.fetch_nar(blob)).await;
        assert!(result.unwrap().unwrap_err().is_pending());
    }
}
