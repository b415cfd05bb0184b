//! The clients of `hearth-bench overload`.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use hearth_api::LogClient;
use hearth_api::caches::{
    CACHE_LIST_PATH, CacheEntry, CacheList, CacheListRequest, MAX_CACHE_LIST_BYTES,
};
use hearth_api::log::{CONFIRM_PATH, ENTRIES_PATH, RELEASE_STATUS_PATH};
use hearth_api::scheduler::POLL_PATH;
use hearth_api::status::{RELEASES_PATH, StatusClient, StatusRequest};
use hearth_blob::get_blob_path;
use hearth_core::{
    BlobRef, Charter, Delegation, NetworkId, OperatorId, Platform, Release, SecretKey, Signed,
    Submission,
};
use hearth_devnet::Devnet;
use hearth_evidence::BUNDLE_PATH;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_io::{ClientOptions, HttpClient, RequestBuilder, build_client};
use hearth_verify::{ClientState, ConfirmationRequest, Policy, Query, Verifier};
use reqwest::StatusCode;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{ELECTION_TIMEOUT, create_query};
use crate::network::create_idle_poll;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A node has recovered once it answers within this time.
const PROMPT_DURATION: Duration = Duration::from_secs(1);
/// Further requests are not offered, because each holds a descriptor.
const MAX_OPEN_REQUEST_COUNT: usize = 16_000;
const OFFER_INTERVAL: Duration = Duration::from_millis(2);
const NEW_ENTRY_COUNT: u64 = 800;
const OPERATOR: OperatorId = OperatorId(0);
/// A scheduler holds a machine's poll until its next one.
const MACHINE_COUNT: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Load {
    None,
    /// The polls of `status --wait`.
    Watchers,
    /// Signed reports from the leader, each on another package.
    Status,
    /// Confirmations from the leader, each of 16 packages.
    Confirmations,
    /// The leader's first page of entries.
    Entries,
    /// The leader's newest entries, which the planner and the mirrors read too.
    NewEntries,
    /// Reports from the planner, each on another package.
    Reports,
    /// Polls of the planner's node by machines that accept no run.
    Polls,
    /// Bundles from a mirror, each of another package.
    Bundles,
    /// A blob from a mirror.
    Downloads,
    /// A blob from a volunteer's cache.
    CacheDownloads,
}

/// What the requests of every phase name.
pub(super) struct Targets {
    genesis: Charter,
    network: NetworkId,
    log: LogClient,
    rebuild: Release,
    package_count: u32,
    blob: BlobRef,
    machine_keys: Vec<SecretKey>,
    cache: CacheEntry,
}

impl Targets {
    /// Returns once a scheduler lists a cache.
    pub(super) async fn new(
        devnet: &Devnet,
        http: &HttpClient,
        rebuild: Release,
        package_count: u32,
        blob: BlobRef,
    ) -> Result<Self> {
        let network = devnet.network;
        let machine_keys = Vec::from_iter((0..MACHINE_COUNT).map(|_| SecretKey::generate()));
        try_join_all(machine_keys.iter().map(|key| {
            let delegation = Delegation {
                operator: OPERATOR,
                key: key.public_key(),
            };
            let delegation = Signed::new(&network, &devnet.operators[0].root_key, delegation);
            devnet.log.append(Submission::Delegation(delegation))
        }))
        .await?;
        let url = devnet.genesis.services.schedulers[0].url.clone() + CACHE_LIST_PATH;
        let body = encode(&Signed::new(&network, &machine_keys[0], CacheListRequest));
        let wait_for_cache = async {
            loop {
                let request = http.post(&url).body(body.clone());
                if let Ok(mut list) = fetch_borsh::<CacheList>(request, MAX_CACHE_LIST_BYTES).await
                    && let Some(cache) = list.entries.pop()
                {
                    return cache;
                }
                sleep(RETRY_DELAY).await;
            }
        };
        Ok(Self {
            cache: tokio::time::timeout(ELECTION_TIMEOUT, wait_for_cache)
                .await
                .with_context(|| format!("{url} lists no cache after {ELECTION_TIMEOUT:?}"))?,
            genesis: devnet.genesis.clone(),
            network,
            log: devnet.log.clone(),
            rebuild,
            package_count,
            blob,
            machine_keys,
        })
    }
}

/// What the clients of one phase share.
pub(super) struct Clients {
    pub(super) load: Load,
    targets: Arc<Targets>,
    url: String,
    http: HttpClient,
    log_size: AtomicU64,
    request_count: AtomicUsize,
    answer_count: AtomicU64,
    error_count: AtomicU64,
}

impl Clients {
    /// `url` is the node's. A builder has none, and its cache gets the load.
    pub(super) fn new(targets: Arc<Targets>, load: Load, url: Option<String>) -> Result<Arc<Self>> {
        let clients = Arc::new(Self {
            load,
            url: url.unwrap_or_else(|| format!("http://{}", targets.cache.get_address())),
            targets,
            http: build_client(&ClientOptions::default())?,
            log_size: AtomicU64::new(0),
            request_count: AtomicUsize::new(0),
            answer_count: AtomicU64::new(0),
            error_count: AtomicU64::new(0),
        });
        let weak_clients = Arc::downgrade(&clients);
        tokio::spawn(async move {
            while let Some(clients) = weak_clients.upgrade() {
                if let Ok(size) = clients.targets.log.fetch_size().await {
                    clients.log_size.store(size, Relaxed);
                }
                sleep(RETRY_DELAY / 10).await;
            }
        });
        Ok(clients)
    }

    /// Returns the numbers of answers and of errors.
    pub(super) fn get_counts(&self) -> [f64; 2] {
        [&self.answer_count, &self.error_count].map(|count| count.load(Relaxed) as f64)
    }

    fn count_result(&self, is_answered: bool) {
        (if is_answered {
            &self.answer_count
        } else {
            &self.error_count
        })
        .fetch_add(1, Relaxed);
    }

    async fn watch_rebuild(&self) -> Infallible {
        let Targets {
            genesis, rebuild, ..
        } = &*self.targets;
        let client = StatusClient::new(self.http.clone(), genesis, genesis);
        let channel = &rebuild.channel;
        let query = create_query(rebuild);
        loop {
            let result = client.poll_logged_status(channel, &query).await;
            self.count_result(result.is_ok());
            let delay = result.map_or(RETRY_DELAY, |(_, delay)| delay);
            tokio::join!(sleep(delay), client.poll_planner_status(channel, &query));
        }
    }

    fn create_request(&self) -> Result<RequestBuilder> {
        let targets = &*self.targets;
        let http = &self.http;
        let url = &self.url;
        let draw_name =
            || format_name(rand::random_range(0..targets.package_count) as usize).parse();
        let channel = targets.rebuild.channel.clone();
        let mut query = create_query(&targets.rebuild);
        let create_post = |path: &str, body| http.post([url, path].concat()).body(body);
        Ok(match self.load {
            Load::Status => {
                query.package = Some(draw_name()?);
                let request = StatusRequest {
                    nonce: rand::random(),
                    channel,
                    query,
                    baseline: None,
                };
                create_post(RELEASE_STATUS_PATH, encode(&request))
            }
            Load::Confirmations => {
                let names = std::iter::repeat_with(draw_name)
                    .take(hearth_verify::MAX_CONFIRMED_PACKAGE_COUNT);
                let request = ConfirmationRequest {
                    nonce: rand::random(),
                    checkpoint: None,
                    channel,
                    release_sequence: None,
                    platform: Platform::get_host(),
                    packages: names.collect::<Result<_, _>>()?,
                    actions: Default::default(),
                    is_as_of_checkpoint: false,
                };
                create_post(CONFIRM_PATH, encode(&request))
            }
            Load::Polls => {
                let poll = create_idle_poll(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
                let key =
                    &targets.machine_keys[self.request_count.fetch_add(1, Relaxed) % MACHINE_COUNT];
                create_post(POLL_PATH, encode(&Signed::new(&targets.network, key, poll)))
            }
            Load::Entries => http.get(format!("{url}{ENTRIES_PATH}?start=0")),
            Load::NewEntries => {
                let start = self.log_size.load(Relaxed).saturating_sub(NEW_ENTRY_COUNT);
                http.get(format!("{url}{ENTRIES_PATH}?start={start}"))
            }
            Load::Bundles => {
                let policy = Policy::get_builtin("default").context("no default policy")?;
                let query = Query::new(channel, [draw_name()?]);
                let verifier = Verifier::new(
                    targets.genesis.clone(),
                    policy,
                    ClientState::default(),
                    query,
                );
                create_post(BUNDLE_PATH, hearth_core::encode(&verifier.create_request()))
            }
            Load::Downloads | Load::CacheDownloads => http
                .get(format!("{url}/{}", get_blob_path(targets.blob.id)))
                .header("hearth-size", targets.blob.size)
                .header(
                    "authorization",
                    targets.cache.access_key.format_header(OPERATOR),
                ),
            _ => http.get(format!(
                "{url}{RELEASES_PATH}/{channel}?skip_mirrors=true&package={}",
                draw_name()?
            )),
        })
    }

    /// Returns whether the node answered. The body is discarded as it arrives.
    async fn send_request(&self) -> Result<bool> {
        let request = self.create_request()?.timeout(REQUEST_TIMEOUT);
        let read_response = async {
            let mut response = request.send().await?;
            while response.chunk().await?.is_some() {}
            reqwest::Result::Ok(response.status())
        };
        let is_answered = read_response
            .await
            .is_ok_and(|status| status == StatusCode::OK);
        self.count_result(is_answered);
        Ok(is_answered)
    }

    /// After `delay`, sends each request when the previous one has ended.
    pub(super) async fn run_client(self: Arc<Self>, delay: Duration) -> Result<Infallible> {
        sleep(delay).await;
        if self.load == Load::Watchers {
            return Ok(self.watch_rebuild().await);
        }
        loop {
            self.send_request().await?;
        }
    }

    /// Sends `per_second` requests a second, whatever the answers.
    pub(super) async fn offer_requests(self: Arc<Self>, per_second: f64) -> Result<Infallible> {
        let started_at = Instant::now();
        let mut due_count = 0;
        let mut requests = JoinSet::new();
        loop {
            sleep(OFFER_INTERVAL).await;
            while let Some(result) = requests.try_join_next() {
                result??;
            }
            let count = (started_at.elapsed().as_secs_f64() * per_second) as usize;
            let new_count = count - std::mem::replace(&mut due_count, count);
            for _ in 0..new_count.min(MAX_OPEN_REQUEST_COUNT - requests.len()) {
                let clients = self.clone();
                requests.spawn(async move { clients.send_request().await });
            }
        }
    }

    /// Returns the seconds until the start of the first request that is answered promptly.
    pub(super) async fn measure_recovery(&self) -> Result<f64> {
        let started_at = Instant::now();
        while ![Load::None, Load::Watchers].contains(&self.load) {
            let sent_at = Instant::now();
            if self.send_request().await? && sent_at.elapsed() < PROMPT_DURATION {
                return Ok((sent_at - started_at).as_secs_f64());
            }
        }
        Ok(0.0)
    }
}

pub(super) fn format_name(index: usize) -> String {
    format!("package-{index}")
}
