//! The state that a builder's tasks share, and its top-level loop.

use std::ops::Deref;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use hearth_api::{LogClient, UrlOverrides};
use hearth_core::{Charter, NetworkId, Platform, Resources, SandboxProfile, SecretKey};
use hearth_io::{
    CancellationToken, ClientOptions, HttpClient, HttpUrl, ProxyRule, TrafficShaper, build_client,
};
use hearth_transfer::{
    FetchOptions, Fetcher, ReaderRole, Source, SourceRole, Uploader, VolunteerFetcher,
    VolunteerList,
};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, watch};

use crate::caches::ListOffer;
use crate::control::Suspension;
use crate::metrics::Metrics;
use crate::outbox::Outbox;
use crate::poller::Poller;
use crate::publisher::{OutputStore, RecordQueue, restore_outputs_forever};
use crate::{Executor, Publisher};

/// How long a run waits for an input that a mirror or a cache is still receiving.
const INPUT_UPLOAD_TIMEOUT: Duration = Duration::from_secs(600);
/// The most blobs or batches that one run downloads from the mirrors at once.
const MAX_MIRROR_CONCURRENCY: usize = 8;

#[derive(Debug, Clone)]
pub struct BuilderOptions {
    pub genesis: Arc<Charter>,
    /// A key that an operator has delegated to. No other builder may use it.
    pub key: SecretKey,
    pub platform: Platform,
    pub slot_count: u32,
    /// The most that one run may use.
    pub capacity: Resources,
    /// The profiles in which the executor can run commands.
    pub profiles: Vec<SandboxProfile>,
    pub url_overrides: UrlOverrides,
    /// The operator's own caches, which are asked for inputs before the mirrors.
    pub cache_urls: Vec<HttpUrl>,
    /// Holds unpublished records and kept outputs. Without it they are lost with the process.
    pub data_directory: Option<PathBuf>,
    /// The total size of the outputs that are kept after their upload.
    pub max_output_bytes: u64,
    /// Counts and paces all requests.
    pub traffic_shaper: Option<TrafficShaper>,
}

impl BuilderOptions {
    fn list_sources(&self, charter: &Charter) -> Vec<Source> {
        let mut sources = Source::list_nodes(charter, |url| self.url_overrides.resolve_url(url));
        sources.extend(
            self.cache_urls
                .iter()
                .map(|url| Source::new(url.expose_secrets(), SourceRole::Cache)),
        );
        sources
    }
}

/// One machine. Clones share everything.
#[derive(Clone)]
pub struct Builder(Arc<Shared>);

pub struct Shared {
    pub(crate) options: BuilderOptions,
    /// Those of `options`, and those whose probe passed after the start.
    pub(crate) profiles: RwLock<Vec<SandboxProfile>>,
    pub(crate) network: NetworkId,
    pub(crate) http: HttpClient,
    pub(crate) log: LogClient,
    pub(crate) records: RecordQueue,
    pub(crate) fetcher: VolunteerFetcher,
    pub(crate) volunteers: VolunteerList,
    /// Fills the cache that this machine serves.
    pub(crate) fill_fetcher: Fetcher,
    pub(crate) list_offer: watch::Sender<Option<ListOffer>>,
    /// One permit for each run that has freed its slot during a download, and as many as slots.
    pub(crate) long_downloads: Semaphore,
    pub(crate) outbox: Option<Outbox>,
    pub(crate) outputs: OutputStore,
    pub(crate) metrics: Metrics,
    pub(crate) suspension: watch::Sender<Suspension>,
    /// Whether the poller has no run, and gets none until the pause ends.
    pub(crate) is_poller_drained: AtomicBool,
    /// Cancelled when the current [`Builder::run`] call ends.
    stop: Mutex<CancellationToken>,
    charter: RwLock<(Arc<Charter>, Uploader)>,
}

impl Deref for Builder {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Builder {
    /// `cache_proxy` replaces the environment's proxies for volunteers' caches.
    pub fn new(options: BuilderOptions, cache_proxy: Option<ProxyRule>) -> anyhow::Result<Self> {
        let http_options = ClientOptions {
            traffic_shaper: options.traffic_shaper.clone(),
            ..ClientOptions::default()
        };
        let http = build_client(&http_options)?;
        let cache_http = build_client(&ClientOptions {
            // A run may ask every cache, and a home router has a small table of connections.
            max_idle_connections: 1,
            proxy_rules: Vec::from_iter(cache_proxy),
            ..http_options
        })?;
        let genesis = &options.genesis;
        let mut log = LogClient::new(http.clone(), genesis, options.url_overrides.clone())
            .with_paced_retries();
        if let Some(directory) = &options.data_directory {
            log = log.with_charter_directory(directory);
        }
        let charter = &log.get_charter();
        let resolve_url = |url: &str| options.url_overrides.resolve_url(url);
        let get_directory = |name| options.data_directory.as_ref().map(|path| path.join(name));
        let background_options = FetchOptions {
            is_background: true,
            ..FetchOptions::default()
        };
        let fetch_options = FetchOptions {
            max_concurrency: MAX_MIRROR_CONCURRENCY,
            pending_window: INPUT_UPLOAD_TIMEOUT,
            ..background_options
        };
        let fill_options = FetchOptions {
            prefers_upload_target: true,
            ..background_options
        };
        let volunteers = VolunteerList::new(cache_http.clone());
        Ok(Self(Arc::new(Shared {
            profiles: RwLock::new(options.profiles.clone()),
            network: genesis.compute_network_id(),
            log,
            records: RecordQueue::new(),
            fetcher: VolunteerFetcher {
                // An operator's own cache nodes replace the volunteers' caches.
                list: if options.cache_urls.is_empty() {
                    volunteers.clone()
                } else {
                    VolunteerList::new(cache_http)
                },
                role: ReaderRole::Builder,
                fallback: Fetcher::with_options(
                    http.clone(),
                    options.list_sources(charter),
                    fetch_options,
                ),
            },
            volunteers,
            fill_fetcher: Fetcher::with_options(
                http.clone(),
                Source::list_nodes(charter, resolve_url),
                fill_options,
            ),
            list_offer: watch::Sender::default(),
            long_downloads: Semaphore::new(options.slot_count as usize),
            outbox: get_directory("outbox")
                .as_deref()
                .map(Outbox::open)
                .transpose()?,
            outputs: OutputStore::open(
                get_directory("outputs").as_deref(),
                options.max_output_bytes,
            )?,
            metrics: Metrics::default(),
            suspension: watch::Sender::default(),
            is_poller_drained: AtomicBool::new(false),
            stop: Mutex::default(),
            charter: RwLock::new((
                charter.clone(),
                Uploader::new(http.clone(), charter, resolve_url),
            )),
            http,
            options,
        })))
    }

    /// A scheduler counts every active run against these, so each long download adds one.
    pub(crate) fn count_offered_slots(&self) -> u32 {
        let download_count =
            self.options.slot_count - self.long_downloads.available_permits() as u32;
        self.options.slot_count.saturating_add(download_count)
    }

    pub(crate) fn has_profile(&self, profile: &SandboxProfile) -> bool {
        self.profiles.read().contains(profile)
    }

    pub(crate) fn get_publisher(&self) -> Publisher {
        Publisher::new(self.clone())
    }

    pub(crate) fn get_charter(&self) -> Arc<Charter> {
        self.charter.read().0.clone()
    }

    pub(crate) fn get_uploader(&self) -> Uploader {
        self.charter.read().1.clone()
    }

    /// Runs `task` in the background until the current [`Self::run`] call ends.
    pub(crate) fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.stop.lock().clone().run_until_cancelled_owned(task));
    }

    /// Runs assignments with `executor` until `shutdown`, which cancels them. Records that are
    /// still unpublished then stay in the outbox. A later call resumes them.
    pub async fn run(
        &self,
        executor: Arc<impl Executor>,
        shutdown: CancellationToken,
    ) -> std::io::Result<()> {
        let stop = shutdown.child_token();
        *self.stop.lock() = stop.clone();
        let _stop_guard = stop.drop_guard();
        self.get_publisher().resume_outbox()?;
        tokio::select! {
            () = shutdown.cancelled() => {}
            never = self.log.follow_charter(|charter| self.adopt_charter(charter)) => match never {},
            () = self.follow_cache_list() => {}
            () = restore_outputs_forever(self) => {}
            () = Poller::new(self.clone(), executor).poll_forever() => {}
        }
        Ok(())
    }

    fn adopt_charter(&self, charter: Arc<Charter>) {
        if charter.sequence > self.get_charter().sequence {
            let resolve_url = |url: &str| self.options.url_overrides.resolve_url(url);
            self.fetcher
                .fallback
                .set_sources(self.options.list_sources(&charter));
            self.fill_fetcher
                .set_sources(Source::list_nodes(&charter, resolve_url));
            let uploader = Uploader::new(self.http.clone(), &charter, resolve_url);
            *self.charter.write() = (charter, uploader);
        }
    }
}

#[cfg(test)]
pub(crate) mod tests;
