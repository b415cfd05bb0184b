//! Assembles a mirror: its state, its routes and its tasks.

use std::collections::HashSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, UNIX_EPOCH};

use axum::Router;
use axum::middleware::from_fn_with_state;
use hearth_api::{LogClient, read_trust_file};
use hearth_core::{BlobId, Charter, NetworkId};
use hearth_evidence::EvidenceService;
use hearth_io::fs::DirectoryLock;
use hearth_io::{
    CancellationToken, ClientOptions, HttpClient, Listener, Registry, build_client,
    create_monitoring_router,
};
use hearth_transfer::server::{BLOB_ROUTE, BlobServer, defer_installs, limit_downloads};
use hearth_transfer::{FetchOptions, Fetcher, Source, SourceRole, WaitCounter};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, Semaphore, broadcast, watch};

use crate::admission::{LongQueries, QueryQueue, admit_query, admit_upload};
use crate::follower::StateFile;
use crate::metrics::Metrics;
use crate::network_marker::claim_directory;
use crate::placement::Placement;
use crate::repair::{RepairHooks, RepairQueue, ScanRequests};
use crate::run_logs::{self, RunLogStore};
use crate::store::{BlobStore, Limits, Pool, VARIANT_POOLS, budget};
use crate::upload::{Uploads, create_upload_route};
use crate::{Config, availability, eviction, routes};

/// The table has one writer, and each thread that waits for it keeps about 1 MiB of allocator pages.
const MAX_BLOCKING_TASK_COUNT: usize = 24;
/// How often the table of blobs is synced.
const FLUSH_INTERVAL: Duration = Duration::from_secs(1);
/// For how long after a failed disk operation the mirror reports itself unhealthy.
const DISK_ERROR_LIFETIME: Duration = Duration::from_secs(5);
/// An idle log is cosigned every few seconds, so a mirror without a new checkpoint for this long lags.
pub(crate) const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(30);
/// A request that falls further behind the insertions returns early.
const MAX_BUFFERED_INSERTION_COUNT: usize = 4096;
/// The blob cache is cleared this often, so its size follows the current load and not the uptime.
const BLOB_CACHE_LIFETIME: Duration = Duration::from_secs(30);
/// For how long an interrupted copy keeps its bytes, and asks the sources again.
const COPY_RESUME_WINDOW: Duration = Duration::from_secs(10);

/// Runs a mirror until `shutdown`.
pub async fn run(config: Config, shutdown: CancellationToken) -> anyhow::Result<()> {
    let listener = Listener::bind(config.listen, config.tls.as_ref())?;
    let mirror = Mirror::open(config)?;
    tracing::info!(url = listener.get_url(), "mirror is listening");
    let serve = async {
        listener
            .serve(mirror.create_router(), shutdown.clone())
            .await;
        Ok(())
    };
    let tasks = tokio::spawn(mirror.clone().run_tasks(shutdown.clone()));
    tokio::try_join!(serve, async { tasks.await? }).map(drop)
}

/// A mirror without its listener.
pub struct Mirror {
    pub(crate) network: NetworkId,
    pub(crate) placement: RwLock<Placement>,
    pub(crate) store: BlobStore,
    pub(crate) state: StateFile,
    pub(crate) evidence: EvidenceService,
    pub(crate) availability_permits: Arc<Semaphore>,
    pub(crate) availability_reports:
        availability::ReleaseReports<hearth_api::mirror::ReleaseAvailability>,
    pub(crate) dispute_reports: availability::ReleaseReports<hearth_api::status::ReleaseDisputes>,
    pub(crate) restore_limiter: governor::DefaultDirectRateLimiter,
    pub(crate) server: Arc<BlobServer>,
    pub(crate) uploads: Uploads,
    pub(crate) run_logs: RunLogStore,
    pub(crate) repairs: Mutex<RepairQueue>,
    pub(crate) repairs_changed: Notify,
    pub(crate) sweep_requested: Notify,
    /// Announces each blob once it is stored.
    pub(crate) insertions: broadcast::Sender<BlobId>,
    pub(crate) http: HttpClient,
    /// Asks the other mirrors.
    pub(crate) output_fetcher: Fetcher,
    /// Asks the log's replicas, and then the other mirrors.
    pub(crate) source_fetcher: Fetcher,
    /// Asks the mirrors that only earlier charters list, and the current ones.
    pub(crate) handover_fetcher: Fetcher,
    pub(crate) log: LogClient,
    /// The number of applied log entries.
    pub(crate) log_size: watch::Sender<u64>,
    /// Held from the commit of log entries until their blobs are queued.
    pub(crate) follower_lock: Mutex<()>,
    /// The outputs for whose eviction other mirrors are being asked. The lock is held from an eviction's
    /// check of the charter until its files are deleted.
    pub(crate) evicting_ids: Mutex<HashSet<BlobId>>,
    /// The size of the largest required blob that did not fit since the last eviction pass.
    pub(crate) refused_bytes: AtomicU64,
    /// The size of the outputs that the handover has assigned to this mirror, and has no space for.
    pub(crate) deferred_bytes: AtomicU64,
    pub(crate) scan_requests: ScanRequests,
    pub(crate) has_caught_up: Arc<AtomicBool>,
    pub(crate) has_scanned: AtomicBool,
    pub(crate) metrics: Metrics,
    /// The latest failure of a disk operation, with its time.
    disk_error: Mutex<Option<(Instant, io::ErrorKind)>>,
    /// The free bytes of the file system, if they are too few.
    disk_shortage: Mutex<Option<u64>>,
    blocking_permits: Arc<Semaphore>,
    pub(crate) blocking_queue: WaitCounter,
    pub(crate) long_queries: LongQueries,
    /// For brief queries, and for the others.
    pub(crate) state_queries: [QueryQueue; 2],
    /// For requests of logs, and of blobs that are not stored.
    pub(crate) reader_queries: QueryQueue,
    pub(crate) config: Config,
    _lock: DirectoryLock,
}

impl Mirror {
    pub fn open(config: Config) -> anyhow::Result<Arc<Self>> {
        let genesis = read_trust_file(&config.trust_file)?;
        let lock = DirectoryLock::acquire(&config.data_directory)?;
        let store = BlobStore::open(&config.data_directory, Limits::from_config(&config)?)?;
        claim_directory(&store, genesis.compute_network_id(), &config.trust_file)?;
        let evidence = EvidenceService::open(&config.data_directory, genesis.clone());
        let http = build_client(&ClientOptions::default())?;
        // The repair queue retries a copy that has not started, without holding a slot meanwhile.
        let options = FetchOptions {
            retry_window: Duration::ZERO,
            resume_window: COPY_RESUME_WINDOW,
            prefers_upload_target: true,
            ..FetchOptions::default()
        };
        let first_cursor = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let placement = Placement::new(
            genesis.clone(),
            &[],
            config.url.as_deref(),
            &config.url_overrides,
        );
        let mirror = Arc::new_cyclic(|mirror| Self {
            network: genesis.compute_network_id(),
            placement: RwLock::new(placement),
            server: BlobServer::with_deltas(
                store.directory.clone(),
                config.memory_cache_bytes,
                Arc::new(RepairHooks(mirror.clone())),
            ),
            metrics: Metrics {
                evicted_count: store.evicted_count.clone(),
                ..Metrics::default()
            },
            uploads: Uploads::new(store.directory.clone()),
            run_logs: RunLogStore::new(
                &config.data_directory,
                store.limits.max_unbound_bytes.clone(),
            ),
            has_caught_up: store.has_caught_up.clone(),
            store,
            repairs: Mutex::new(RepairQueue::new(first_cursor)),
            state: StateFile::new(&config.data_directory, genesis.clone()),
            availability_permits: Arc::new(Semaphore::new(
                availability::MAX_CONCURRENT_REQUEST_COUNT,
            )),
            availability_reports: Default::default(),
            dispute_reports: Default::default(),
            restore_limiter: eviction::create_restore_limiter(),
            repairs_changed: Notify::new(),
            sweep_requested: Notify::new(),
            insertions: broadcast::Sender::new(MAX_BUFFERED_INSERTION_COUNT),
            output_fetcher: Fetcher::with_options(http.clone(), Vec::new(), options),
            source_fetcher: Fetcher::with_options(http.clone(), Vec::new(), options),
            handover_fetcher: Fetcher::with_options(http.clone(), Vec::new(), options),
            log: LogClient::new(http.clone(), &genesis, config.url_overrides.clone()),
            http,
            log_size: watch::Sender::new(0),
            follower_lock: Mutex::default(),
            evicting_ids: Mutex::default(),
            refused_bytes: AtomicU64::new(0),
            deferred_bytes: AtomicU64::new(0),
            scan_requests: ScanRequests::default(),
            has_scanned: AtomicBool::new(false),
            disk_error: Mutex::default(),
            blocking_permits: Arc::new(Semaphore::new(MAX_BLOCKING_TASK_COUNT)),
            blocking_queue: WaitCounter::new(),
            long_queries: LongQueries::new(),
            state_queries: [QueryQueue::new(), QueryQueue::new()],
            reader_queries: QueryQueue::new(),
            disk_shortage: Mutex::default(),
            config,
            evidence,
            _lock: lock,
        });
        mirror.adopt_charter(genesis, &[]);
        Ok(mirror)
    }

    /// Returns every route. Reads work before the mirror has reached the log.
    pub fn create_router(self: &Arc<Self>) -> Router {
        let mut registry = Registry::with_prefix("hearth_mirror");
        self.metrics.register(&mut registry);
        self.server.register_metrics(&mut registry);
        let tls = self.config.tls.as_ref();
        hearth_io::metrics::register_host_metrics(&mut registry, &self.config.data_directory, tls);
        let mirror = self.clone();
        let log = self.log.clone();
        let get_amendments = axum::routing::get(async move || log.encode_amendments());
        let uploads =
            create_upload_route().route_layer(from_fn_with_state(self.clone(), admit_upload));
        let downloads = limit_downloads(self.server.create_router(), &mut registry)
            .merge(self.evidence.create_router());
        routes::create_query_router()
            .merge(run_logs::create_router())
            .route_layer(from_fn_with_state(self.clone(), admit_query))
            .merge(routes::create_repair_router())
            .route(BLOB_ROUTE, uploads)
            .route(hearth_api::log::KNOWN_AMENDMENTS_PATH, get_amendments)
            .with_state(self.clone())
            .merge(defer_installs(downloads, &mut registry))
            .merge(crate::peers::create_router())
            .merge(create_monitoring_router(registry, move || {
                mirror.check_health()
            }))
    }

    /// Follows the log, replicates and repairs until `shutdown`.
    pub async fn run_tasks(self: Arc<Self>, shutdown: CancellationToken) -> anyhow::Result<()> {
        tokio::select! {
            error = self.follow_log() => Err(error.into()),
            never = self.log.follow_charter(drop) => match never {},
            () = self.run_evictions() => Ok(()),
            result = self.evidence.clone().follow_log(self.log.clone(), shutdown.clone()) => Ok(result?),
            () = self.run_repairs() => Ok(()),
            () = self.run_scans() => Ok(()),
            () = self.run_sweeps() => Ok(()),
            () = self.run_flushes() => Ok(()),
            () = self.shrink_pools() => Ok(()),
            () = self.maintain_caches() => Ok(()),
            () = self.run_scrubber(self.config.scrub_bytes_per_second) => Ok(()),
            () = shutdown.cancelled() => Ok(()),
        }
    }

    /// Reports the size of each cache, and clears the blob cache, forever.
    async fn maintain_caches(&self) {
        loop {
            let blob_cache = ("blobs", self.server.get_cache_bytes());
            self.server.clear_cache();
            for (name, size) in self
                .evidence
                .list_cache_sizes()
                .into_iter()
                .chain([blob_cache])
            {
                self.metrics
                    .cache_bytes
                    .get_or_create(&[("cache", name)])
                    .set(size as i64);
            }
            tokio::time::sleep(BLOB_CACHE_LIFETIME).await;
        }
    }

    /// Syncs the table of blobs and updates the gauges, forever.
    async fn run_flushes(self: &Arc<Self>) {
        loop {
            tokio::time::sleep(FLUSH_INTERVAL).await;
            let flush = |mirror: &Self| {
                mirror.repairs.lock().record_heartbeat(Instant::now());
                mirror
                    .measure_free_space()
                    .and(mirror.flush_table())
                    .and(mirror.update_gauges())
            };
            if let Err(error) = self.run_blocking(flush).await {
                self.report_disk_error(&error);
            }
        }
    }

    /// Continues each eviction by a quota that one update has left unfinished, forever.
    async fn shrink_pools(self: &Arc<Self>) {
        loop {
            self.store.quota_exceeded.notified().await;
            let run_update = |mirror: &Self| mirror.store.update(|_| Ok(()));
            if let Err(error) = self.run_blocking(run_update).await {
                self.report_disk_error(&error);
                tokio::time::sleep(FLUSH_INTERVAL).await;
            }
        }
    }

    /// It blocks.
    pub(crate) fn flush_table(&self) -> io::Result<()> {
        // A failed flush discards the latest rows.
        self.store
            .database
            .flush()
            .inspect_err(|_| self.scan_requests.request_scan())
    }

    fn measure_free_space(&self) -> io::Result<()> {
        let free_bytes = self.store.measure_free_space()?;
        let min_bytes = self.store.limits.min_free_bytes;
        let is_space_low = free_bytes < min_bytes.saturating_mul(2);
        self.uploads.receiver.expire_saved_uploads(is_space_low);
        *self.disk_shortage.lock() = (free_bytes < min_bytes).then_some(free_bytes);
        Ok(())
    }

    fn update_gauges(&self) -> io::Result<()> {
        let (metrics, repairs) = (&self.metrics, self.repairs.lock());
        metrics
            .repair_queue_length
            .set(repairs.count_entries() as i64);
        metrics
            .damaged_count
            .set(repairs.count_damaged_blobs() as i64);
        metrics
            .lost_output_count
            .set(repairs.count_lost_outputs() as i64);
        drop(repairs);
        self.store.database.read(|reader| {
            let variant_size = VARIANT_POOLS
                .iter()
                .map(|pool| pool.read_used_size(reader))
                .sum::<io::Result<u64>>()?;
            metrics
                .bound_bytes
                .set(budget::read_usage(reader)?.size as i64);
            metrics.variant_bytes.set(variant_size as i64);
            metrics
                .unbound_bytes
                .set(Pool::Unbound.read_used_size(reader)? as i64);
            Ok(())
        })
    }

    /// Runs `work` off the async threads.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let mirror = self.clone();
        let permit = self
            .blocking_queue
            .wait_for(self.blocking_permits.clone().acquire_owned())
            .await;
        hearth_transfer::run_blocking(move || (work(&mirror), permit).0).await
    }

    /// Makes the mirror unhealthy for a few seconds, and logs at most one error in that time.
    pub(crate) fn report_disk_error(&self, error: &io::Error) {
        let mut last_error = self.disk_error.lock();
        if last_error.is_none_or(|(time, _)| time.elapsed() >= DISK_ERROR_LIFETIME / 2) {
            tracing::error!(%error, "a disk operation failed");
            *last_error = Some((Instant::now(), error.kind()));
        }
    }

    pub(crate) fn check_caught_up(&self) -> Result<(), String> {
        if self.has_caught_up.load(Relaxed) {
            return Ok(());
        }
        Err(format!(
            "catching up with the log, at entry {}",
            *self.log_size.borrow()
        ))
    }

    pub(crate) fn check_health(&self) -> Result<(), String> {
        self.log
            .check_divergence()
            .map_err(|error| error.to_string())?;
        let mut problems = Vec::from_iter(self.check_caught_up().err());
        let log_size = *self.log_size.borrow();
        let served_size = self.evidence.get_served_size();
        if problems.is_empty() && served_size < log_size {
            problems.push(format!(
                "rebuilding the evidence, at entry {served_size} of {log_size}"
            ));
        }
        let age = self.evidence.get_checkpoint_age();
        if problems.is_empty() && age > MAX_CHECKPOINT_AGE {
            problems.push(format!(
                "no new checkpoint from the log for {} s",
                age.as_secs()
            ));
        }
        // An amendment passes through these stages in this order, and then through the repair queue.
        let is_checking = self.evidence.get_charter_sequence() > self.get_charter_sequence()
            || self.scan_requests.is_pending();
        if let Some((time, kind)) = *self.disk_error.lock()
            && time.elapsed() < DISK_ERROR_LIFETIME
        {
            problems.push(format!("a disk operation failed: {kind}"));
        }
        if self.evidence.has_open_error() {
            problems.push("cannot open the evidence files".into());
        }
        if let Some(free_bytes) = *self.disk_shortage.lock() {
            problems.push(format!("the disk is full: {free_bytes} bytes are free"));
        }
        let repairs = self.repairs.lock();
        if let damaged_count @ 1.. = repairs.count_repairable_blobs(Instant::now()) {
            let lost_count = repairs.count_lost_outputs();
            problems.push(format!("missing or damaged blobs: {damaged_count}; outputs that need a rebuild: {lost_count}"));
        }
        if let Some(lag) = repairs.find_excessive_lag(Instant::now()) {
            problems.push(format!(
                "copies from other mirrors lag by {} s",
                lag.as_secs()
            ));
        }
        let awaited_urls = self.scan_requests.awaited_urls.lock().join(", ");
        if !awaited_urls.is_empty() {
            problems.push(format!(
                "waiting for blobs from other mirrors: {awaited_urls}"
            ));
        } else if let count @ 1.. = self.scan_requests.deferred_count.load(Relaxed) {
            problems.push(format!("evicted outputs with too few copies: {count}"));
        } else if is_checking {
            problems.push("checking the blob files".into());
        }
        if problems.is_empty() {
            Ok(())
        } else {
            Err(problems.join("; "))
        }
    }

    pub(crate) fn get_charter_sequence(&self) -> u32 {
        self.placement.read().charter.sequence
    }

    /// `history` has the charters up to `charter`, the oldest first.
    pub(crate) fn adopt_charter(&self, charter: Charter, history: &[&Charter]) {
        let own_url = self.config.url.as_deref();
        let overrides = &self.config.url_overrides;
        self.log.update_replicas(&charter);
        let mut sources = Source::list_mirrors(&charter, |url| overrides.resolve_url(url));
        let placement = Placement::new(charter, history, own_url, overrides);
        if let Some(own_index) = placement.own_index {
            let own_source = sources.remove(own_index);
            sources.retain(|source| *source != own_source);
        }
        let former_sources = placement.former_urls.iter().map(|url| Source::parse(url));
        self.handover_fetcher
            .set_sources(former_sources.chain(sources.clone()).collect());
        self.output_fetcher.set_sources(sources.clone());
        sources.extend(
            self.log
                .list_urls()
                .iter()
                .map(|url| Source::new(url, SourceRole::Nearby)),
        );
        self.source_fetcher.set_sources(sources);
        let mut current = self.placement.write();
        if current.charter.services.mirror_urls != placement.charter.services.mirror_urls {
            self.scan_requests.request_scan();
        }
        *current = placement;
    }

    /// Called when the table first reflects the whole log. It blocks.
    pub(crate) fn finish_catch_up(&self) -> io::Result<()> {
        if !self.store.is_complete()? {
            self.release_unplaced_charges()?;
            // The replay expects every output of the log's history, and most must not be rebuilt.
            self.evict_outputs()?;
            self.store.mark_complete()?;
        }
        if let (Some(url), None) = (&self.config.url, self.placement.read().own_index) {
            tracing::warn!(
                url,
                "the charter does not list this URL, so every blob is copied"
            );
        }
        self.scan_requests.request_scan();
        self.has_caught_up.store(true, Relaxed);
        self.sweep_requested.notify_one();
        // Each update now ends by enforcing the quotas.
        self.store.update(|_| Ok(()))
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use hearth_evidence::fixture::TestLog;

    use super::*;

    /// Returns a healthy mirror whose tasks do not run, and its directory.
    pub(crate) fn open_mirror() -> (tempfile::TempDir, Arc<Mirror>) {
        open_configured_mirror(|_| ())
    }

    /// As [`open_mirror`], with the default configuration changed by `configure`.
    pub(crate) fn open_configured_mirror(
        configure: impl FnOnce(&mut Config),
    ) -> (tempfile::TempDir, Arc<Mirror>) {
        let root = tempfile::tempdir().unwrap();
        let trust_file = root.path().join("trust.toml");
        let log = TestLog::with_genesis(3, |_| ());
        std::fs::write(&trust_file, hearth_api::format_trust_file(&log.genesis)).unwrap();
        let mut config = Config::new(
            ([127, 0, 0, 1], 0).into(),
            root.path().join("data"),
            trust_file,
        );
        configure(&mut config);
        let mirror = Mirror::open(config).unwrap();
        mirror.has_caught_up.store(true, Relaxed);
        (root, mirror)
    }

    #[tokio::test]
    async fn a_mirror_that_has_lost_its_evidence_fails_the_health_check() {
        let (_root, mirror) = open_mirror();
        mirror.log_size.send_replace(5);
        assert_eq!(
            mirror.check_health().unwrap_err(),
            "rebuilding the evidence, at entry 0 of 5"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn a_mirror_without_a_new_checkpoint_fails_the_health_check() {
        let (_root, mirror) = open_mirror();
        assert_eq!(mirror.check_health(), Ok(()));
        tokio::time::advance(2 * MAX_CHECKPOINT_AGE).await;
        assert_eq!(
            mirror.check_health().unwrap_err(),
            "no new checkpoint from the log for 60 s"
        );
    }
}
