//! Finds a replica's id and peers while the log cannot tell it. Replicas exchange the signed chain
//! of amendments in both directions, so it is enough that one of two knows the other's URL.
//!
//! The chain only supplies keys and URLs. Its last amendment may be uncommitted.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::routing::{get, post};
use borsh::BorshDeserialize;
use bytes::Bytes;
use futures::future::join_all;
use hearth_api::UrlOverrides;
use hearth_api::log::{KNOWN_AMENDMENTS_PATH, MAX_BODY_BYTES};
use hearth_consensus::Member;
use hearth_core::{Amendment, Charter, CharterChange, MultiSigned, PublicKey, Replica, Submission};
use hearth_io::wire::{encode, fetch_borsh, fetch_bytes};
use hearth_io::{ClientOptions, HttpClient, HttpError, build_client};
use hearth_transfer::run_blocking;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::certificates::{EPOCH_PATH, exchange_certificates, handle_exchange};
use super::peer::PeerRequest;
use super::{Node, NodeError, decode_command};
use crate::epoch::EpochStore;
use crate::{LossDeclaration, Operation};

const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);
const OFFER_INTERVAL: Duration = Duration::from_millis(500);
/// Ends TCP's backoff, which would delay the offer to a machine that has just started.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica listens for this long before it resumes or founds the log without a leader. Its disk
/// and its peers' may all precede the replicas that joined later, whose offers then arrive first.
pub(super) const MIN_LISTEN_DURATION: Duration = Duration::from_secs(3);
/// A silent mirror delays a start without a leader by this much.
pub(super) const MIRROR_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_OFFER_COUNT: usize = 4;

/// Verified amendments from the genesis on, and the charter that they give.
pub(super) struct Chain {
    pub amendments: Vec<MultiSigned<Amendment>>,
    encoded: Bytes,
    pub charter: Charter,
}

impl Chain {
    fn new(amendments: Vec<MultiSigned<Amendment>>, charter: Charter) -> Self {
        Self {
            encoded: encode(&amendments).into(),
            amendments,
            charter,
        }
    }
}

/// Outlives the rebuilds of the index, but not its epoch.
pub(super) struct Discovery {
    pub epochs: Arc<EpochStore>,
    /// The replica, once it has an id.
    pub node: Mutex<Weak<Node>>,
    /// The key of a replica that started without an id.
    joining_key: OnceLock<PublicKey>,
    pub http: HttpClient,
    url_overrides: UrlOverrides,
    chain: Mutex<Arc<Chain>>,
    /// The amendments of the base and the index, which every other chain must extend.
    applied_chain: Mutex<Arc<Chain>>,
    /// The latest clock epoch of the summaries that arrived while this replica waited, and its longest chain.
    summarized_amendments: Mutex<(u64, Vec<MultiSigned<Amendment>>)>,
    /// A replica that follows a leader reads no offer.
    is_waiting: AtomicBool,
    offers: Semaphore,
}

impl Discovery {
    pub(super) fn new(
        epochs: Arc<EpochStore>,
        url_overrides: UrlOverrides,
    ) -> anyhow::Result<Arc<Self>> {
        let epoch = epochs.get_current();
        let base_chain = Chain::new(epoch.get_amendments().to_vec(), epoch.charter.clone());
        let base_chain = Arc::new(base_chain);
        Ok(Arc::new(Self {
            epochs,
            node: Mutex::default(),
            joining_key: OnceLock::new(),
            http: build_client(&ClientOptions {
                connect_timeout: CONNECT_TIMEOUT,
                ..ClientOptions::default()
            })?,
            url_overrides,
            chain: Mutex::new(base_chain.clone()),
            applied_chain: Mutex::new(base_chain),
            summarized_amendments: Mutex::default(),
            is_waiting: true.into(),
            offers: Semaphore::new(MAX_CONCURRENT_OFFER_COUNT),
        }))
    }

    pub(super) fn get_chain(&self) -> Arc<Chain> {
        self.chain.lock().clone()
    }

    pub(super) fn get_applied_chain(&self) -> Arc<Chain> {
        self.applied_chain.lock().clone()
    }

    /// Returns the amendments of the base, the index and the Raft log, whose last may be uncommitted.
    pub(super) async fn read_logged_chain(&self) -> anyhow::Result<Arc<Chain>> {
        let applied = self.get_applied_chain();
        let Some(node) = self.node.lock().upgrade() else {
            return Ok(applied);
        };
        let logged = self
            .verify_chain(read_logged_amendments(&node).await?)
            .await;
        Ok(if logged.amendments.len() > applied.amendments.len() {
            Arc::new(logged)
        } else {
            applied
        })
    }

    /// Takes the amendments of the index, which give `charter`, unless the chain extends them.
    pub(super) fn record_applied(&self, amendments: &[MultiSigned<Amendment>], charter: &Charter) {
        if amendments.len() < self.epochs.get_current().get_amendments().len() {
            return;
        }
        let applied = Arc::new(Chain::new(amendments.to_vec(), charter.clone()));
        let mut chain = self.chain.lock();
        if !chain.amendments.starts_with(amendments) {
            *chain = applied.clone();
        }
        *self.applied_chain.lock() = applied;
    }

    /// Notes, for a waiting replica, that `signer` reports `amendments` as committed in the clock epoch `epoch`.
    /// `signer` is `None` for a mirror, or if an authenticated peer has checked it.
    pub(super) async fn record_summary(
        &self,
        signer: Option<PublicKey>,
        epoch: u64,
        amendments: &[MultiSigned<Amendment>],
    ) {
        let outranks = |known: &(u64, Vec<_>)| (epoch, amendments.len()) > (known.0, known.1.len());
        let is_expected = signer.is_none() || self.is_waiting.load(Relaxed);
        if !is_expected || !outranks(&self.summarized_amendments.lock()) {
            return;
        }
        let chain = self.verify_chain(amendments.to_vec()).await;
        let is_valid = chain.amendments.len() == amendments.len()
            && signer.is_none_or(|key| {
                self.list_all_replicas(amendments)
                    .any(|replica| replica.key == key)
            });
        let mut known = self.summarized_amendments.lock();
        if is_valid && outranks(&known) {
            *known = (epoch, chain.amendments);
        }
    }

    pub(super) fn encode_summarized_amendments(&self) -> Vec<u8> {
        encode(&*self.summarized_amendments.lock())
    }

    /// Records the summary that `peer_id` has received, whose signer may not reach this replica.
    pub(super) async fn copy_summary(&self, node: &Node, peer_id: u64) -> Result<(), NodeError> {
        let (epoch, amendments): (u64, Vec<_>) = node
            .call_peer(peer_id, &PeerRequest::GetSummarizedAmendments)
            .await?;
        self.record_summary(None, epoch, &amendments).await;
        Ok(())
    }

    /// Records the amendments of each mirror as a summary, because a mirror serves only committed ones.
    /// They name no epoch, so after epoch 0 they may be abandoned, and are not requested.
    pub(super) async fn copy_mirror_summaries(&self) {
        if self.epochs.get_current().get_number() > 0 {
            return;
        }
        let copy_summary = async |url: &String| {
            let request = self.request_amendments(self.url_overrides.resolve_url(url));
            let amendments = timeout(MIRROR_TIMEOUT, request).await.unwrap_or_default();
            if amendments.starts_with(&self.get_applied_chain().amendments) {
                self.record_summary(None, 0, &amendments).await;
            }
        };
        let chain = self.get_chain();
        let urls = chain.charter.services.mirror_urls.iter();
        join_all(Vec::from_iter(urls.map(copy_summary))).await;
    }

    /// Returns the replicas of each amendment in the recovered log, and in a summary that extends
    /// it. A summary from before the clock epoch `epoch` can list abandoned replicas, and is ignored.
    pub(super) async fn read_member_sets(
        &self,
        node: &Arc<Node>,
        epoch: u64,
    ) -> anyhow::Result<Vec<Vec<Member>>> {
        let logged = self
            .verify_chain(read_logged_amendments(node).await?)
            .await
            .amendments;
        let (summary_epoch, summarized) = &*self.summarized_amendments.lock();
        let amendments = if *summary_epoch >= epoch && summarized.starts_with(&logged) {
            summarized
        } else {
            &logged
        };
        let member_sets = amendments
            .iter()
            .filter_map(|each| match &each.body.change {
                CharterChange::Replicas(replicas) => {
                    Some(replicas.iter().map(Member::from).collect())
                }
                _ => None,
            });
        Ok(member_sets.collect())
    }

    /// Builds a chain from those of `candidates` that continue it.
    pub(super) async fn verify_chain(&self, mut candidates: Vec<MultiSigned<Amendment>>) -> Chain {
        let mut charter = self.epochs.genesis.clone();
        let verify = move || {
            let network = charter.compute_network_id();
            candidates.retain(|amendment| {
                charter
                    .apply_amendment(&network, amendment)
                    .map(|amended| charter = amended)
                    .is_ok()
            });
            Chain::new(candidates, charter)
        };
        run_blocking(verify).await
    }

    /// Keeps the chain of `candidates` if it is longer. A chain that has listed `joining_key` outranks
    /// any other, whose end may be uncommitted or abandoned.
    async fn merge_amendments(&self, candidates: Vec<MultiSigned<Amendment>>) {
        let compute_rank = |amendments: &[MultiSigned<Amendment>]| {
            let is_listed = self
                .list_all_replicas(amendments)
                .any(|each| Some(&each.key) == self.joining_key.get());
            (is_listed, amendments.len())
        };
        if compute_rank(&candidates) <= compute_rank(&self.get_chain().amendments) {
            return;
        }
        let verified = self.verify_chain(candidates).await;
        let mut chain = self.chain.lock();
        if compute_rank(&verified.amendments) > compute_rank(&chain.amendments)
            && verified
                .amendments
                .starts_with(&self.get_applied_chain().amendments)
        {
            *chain = Arc::new(verified);
        }
    }

    /// Returns the id of `key` in the newest known charter.
    pub(super) fn find_id(&self, key: PublicKey) -> Option<u64> {
        let chain = self.get_chain();
        let replica = chain
            .charter
            .replicas
            .iter()
            .find(|replica| replica.key == key);
        replica.map(|replica| replica.id)
    }

    fn list_urls(&self) -> Vec<String> {
        self.get_chain()
            .charter
            .replicas
            .iter()
            .map(|replica| self.url_overrides.resolve_url(&replica.url))
            .collect()
    }

    /// Returns the URLs of the mirrors and the schedulers in the newest known charter.
    fn list_service_urls(&self) -> Vec<String> {
        let services = &self.get_chain().charter.services;
        let scheduler_urls = services.schedulers.iter().map(|each| &each.url);
        let urls = services.mirror_urls.iter().chain(scheduler_urls);
        urls.map(|url| self.url_overrides.resolve_url(url))
            .collect()
    }

    /// Returns the unverified amendments that the node at `url` knows, or none if the request fails.
    async fn request_amendments(&self, url: String) -> Vec<MultiSigned<Amendment>> {
        let request = self.http.get(url + KNOWN_AMENDMENTS_PATH);
        let response = fetch_borsh(request.timeout(EXCHANGE_TIMEOUT), MAX_BODY_BYTES).await;
        response.unwrap_or_default()
    }

    async fn fetch_amendments(&self, urls: impl IntoIterator<Item = String>) {
        let fetch = async |url: String| {
            self.merge_amendments(self.request_amendments(url).await)
                .await;
        };
        join_all(Vec::from_iter(urls.into_iter().map(fetch))).await;
    }

    /// Merges the amendments of every mirror that `declaration`, the chain or a scheduler names, and
    /// returns the URLs of the current ones. A scheduler's own chain is not merged: it holds no
    /// leaves, so the base may lack its amendments.
    pub(super) async fn discover_mirrors(&self, declaration: &LossDeclaration) -> BTreeSet<String> {
        let mut visited_urls = declaration.omitted_mirror_urls.clone();
        let mut newest = self.get_chain();
        loop {
            let services = &newest.charter.services;
            let mut mirror_urls = declaration.extra_mirror_urls.clone();
            mirror_urls.extend(services.mirror_urls.clone());
            let mut visit_url = |url: &String| {
                let is_new = visited_urls.insert(url.clone());
                is_new.then(|| self.url_overrides.resolve_url(url))
            };
            let new_mirror_urls = Vec::from_iter(mirror_urls.iter().filter_map(&mut visit_url));
            let scheduler_urls = services
                .schedulers
                .iter()
                .filter_map(|each| visit_url(&each.url));
            let requests = Vec::from_iter(scheduler_urls.map(|url| self.request_amendments(url)));
            let ((), responses) =
                tokio::join!(self.fetch_amendments(new_mirror_urls), join_all(requests));
            let previous_count = newest.amendments.len();
            let mut chains = vec![self.get_chain()];
            for amendments in responses {
                chains.push(Arc::new(self.verify_chain(amendments).await));
            }
            let applied = self.get_applied_chain();
            for chain in chains {
                if chain.amendments.len() > newest.amendments.len()
                    && chain.amendments.starts_with(&applied.amendments)
                {
                    newest = chain;
                }
            }
            if newest.amendments.len() == previous_count {
                return mirror_urls;
            }
        }
    }

    /// Returns the last id that an amendment gave to `key`. A removed replica may still be a voter.
    fn find_amended_id(&self, key: PublicKey) -> Option<u64> {
        self.get_chain()
            .amendments
            .iter()
            .rev()
            .find_map(|amendment| match &amendment.body.change {
                CharterChange::Replicas(replicas) => {
                    Some(replicas.iter().find(|replica| replica.key == key)?.id)
                }
                _ => None,
            })
    }

    /// Returns the replicas of the genesis and of each of `amendments`, with repetitions.
    pub(super) fn list_all_replicas<'a>(
        &'a self,
        amendments: &'a [MultiSigned<Amendment>],
    ) -> impl Iterator<Item = &'a Replica> {
        let amended = amendments.iter().flat_map(|each| match &each.body.change {
            CharterChange::Replicas(replicas) => replicas.as_slice(),
            _ => &[],
        });
        self.epochs.genesis.replicas.iter().chain(amended)
    }

    /// Returns the replicas' URLs that only earlier charters list.
    pub(super) fn list_former_urls(&self) -> BTreeSet<String> {
        let current_urls = self.list_urls();
        self.list_all_replicas(&self.get_chain().amendments)
            .map(|replica| self.url_overrides.resolve_url(&replica.url))
            .filter(|url| !current_urls.contains(url))
            .collect()
    }

    /// Returns the id of `key`, once a signed amendment lists it.
    pub(super) async fn wait_for_id(&self, key: PublicKey) -> u64 {
        self.joining_key.get_or_init(|| key);
        let ask_replicas = async {
            loop {
                self.fetch_amendments(self.list_urls()).await;
                sleep(RETRY_DELAY).await;
            }
        };
        // After a loss of every replica's disk, only mirrors and schedulers have the amendments.
        let ask_services = async {
            loop {
                sleep(EXCHANGE_INTERVAL).await;
                self.fetch_amendments(self.list_service_urls()).await;
            }
        };
        let mut ask_peers = std::pin::pin!(futures::future::join(ask_replicas, ask_services));
        loop {
            let _: Result<((), ()), _> = timeout(RETRY_DELAY, &mut ask_peers).await;
            if let Some(id) = self.find_amended_id(key) {
                return id;
            }
        }
    }

    /// Decodes an unauthenticated `body`. The permit bounds the work on such requests.
    pub(super) async fn read_offer<T: BorshDeserialize>(
        &self,
        body: Body,
    ) -> Result<(SemaphorePermit<'_>, T), HttpError> {
        let permit = self.offers.try_acquire().map_err(HttpError::overloaded)?;
        let body = timeout(EXCHANGE_TIMEOUT, axum::body::to_bytes(body, MAX_BODY_BYTES))
            .await
            .map_err(HttpError::bad_request)?
            .map_err(HttpError::bad_request)?;
        Ok((
            permit,
            borsh::from_slice(&body).map_err(HttpError::bad_request)?,
        ))
    }

    pub(super) fn create_router(self: &Arc<Self>) -> Router {
        let get_amendments =
            async |State(discovery): State<Arc<Self>>| discovery.get_chain().encoded.clone();
        Router::new()
            .route(
                KNOWN_AMENDMENTS_PATH,
                get(get_amendments).post(receive_offer),
            )
            .route(EPOCH_PATH, post(handle_exchange))
            .with_state(self.clone())
    }
}

async fn receive_offer(
    State(discovery): State<Arc<Discovery>>,
    body: Body,
) -> Result<(), HttpError> {
    if !discovery.is_waiting.load(Relaxed) {
        return Ok(());
    }
    let (_permit, amendments) = discovery.read_offer(body).await?;
    discovery.merge_amendments(amendments).await;
    Ok(())
}

/// Returns the amendments of the index, and then those in the later commands of the Raft log.
async fn read_logged_amendments(node: &Arc<Node>) -> anyhow::Result<Vec<MultiSigned<Amendment>>> {
    let mut start = node.applied_index.load(Relaxed) + 1;
    let read_applied =
        |node: &Node| Ok(node.machine.read().get_registry().get_amendments().to_vec());
    let mut amendments = node.run_blocking(read_applied).await?;
    while let Some((commands, next_index)) = node.consensus.read_commands(start).await? {
        let decode = move || {
            let operations = commands.iter().flat_map(decode_command).flatten();
            Vec::from_iter(operations.filter_map(|operation| match operation {
                Operation::Submit(Submission::Amendment(amendment)) => Some(amendment),
                _ => None,
            }))
        };
        amendments.extend(run_blocking(decode).await);
        start = next_index;
    }
    Ok(amendments)
}

/// Drops the amendments at the end of the chain that the leader has not committed.
async fn truncate_chain(node: &Arc<Node>, discovery: Arc<Discovery>) -> Result<(), NodeError> {
    if discovery.get_chain().charter.sequence <= node.get_charter().sequence {
        return Ok(());
    }
    node.wait_for_barrier().await?;
    let truncate = move |node: &Node| {
        let machine = node.machine.read();
        let registry = machine.get_registry();
        let charter = Charter::clone(registry.get_charter());
        *discovery.chain.lock() = Arc::new(Chain::new(registry.get_amendments().to_vec(), charter));
        Ok(())
    };
    node.run_blocking(truncate).await
}

async fn send_offer(node: Arc<Node>, discovery: Arc<Discovery>, id: u64, url: String) {
    exchange_certificates(discovery.clone(), url.clone()).await;
    if discovery.get_chain().amendments.is_empty() || !node.consensus.has_peer_failed(id) {
        return;
    }
    let request = discovery
        .http
        .post([&url, KNOWN_AMENDMENTS_PATH].concat())
        .body(discovery.get_chain().encoded.clone())
        .timeout(EXCHANGE_TIMEOUT);
    // A replica that follows a leader may close the connection without reading the offer.
    let _ = fetch_bytes(request, 0).await;
    if let Err(error) = super::forks::compare_histories(&node, &discovery, &url).await {
        tracing::debug!(url, %error, "cannot compare histories");
    }
}

/// Runs for as long as `node`. It stops a waiting node whose key has got another id.
pub(super) async fn run_discovery(node: Arc<Node>, discovery: Arc<Discovery>, key: PublicKey) {
    let is_waiting = || node.consensus.get_status().waiting_for.is_some();
    let follow_index = async {
        let mut charters = node.charter.subscribe();
        while charters.changed().await.is_ok() {
            let discovery = discovery.clone();
            let record = move |node: &Node| {
                let machine = node.machine.read();
                let registry = machine.get_registry();
                discovery.record_applied(registry.get_amendments(), registry.get_charter());
                Ok(())
            };
            let _ = node.run_blocking(record).await;
        }
    };
    let read_log = async {
        sleep(EXCHANGE_INTERVAL).await;
        if is_waiting()
            && let Ok(amendments) = read_logged_amendments(&node).await
        {
            discovery.merge_amendments(amendments).await;
        }
    };
    let fetch = async {
        loop {
            sleep(EXCHANGE_INTERVAL).await;
            if is_waiting() {
                let mut urls = BTreeSet::from_iter(discovery.list_urls());
                for id in node.consensus.list_peer_ids() {
                    urls.extend(node.consensus.get_peer_url(id));
                }
                discovery.fetch_amendments(urls).await;
            } else if let Err(error) = truncate_chain(&node, discovery.clone()).await {
                tracing::debug!(%error, "cannot confirm the known amendments");
            }
        }
    };
    let offer = async {
        // One task for each peer, so that a silent peer delays no other.
        let mut tasks = BTreeMap::<u64, JoinHandle<_>>::new();
        loop {
            sleep(OFFER_INTERVAL).await;
            tasks.retain(|_, task| !task.is_finished());
            for id in node.consensus.list_peer_ids() {
                // A replica with a promise sends no other request.
                if (node.consensus.has_peer_failed(id) || node.epochs.promise.borrow().is_some())
                    && let Some(url) = node.consensus.get_peer_url(id)
                {
                    tasks.entry(id).or_insert_with(|| {
                        node.spawn(send_offer(node.clone(), discovery.clone(), id, url))
                    });
                }
            }
        }
    };
    let update_members = async {
        loop {
            let chain = discovery.get_chain();
            let mut members = Vec::new();
            discovery.is_waiting.store(is_waiting(), Relaxed);
            if is_waiting() && !chain.amendments.is_empty() {
                members.extend(chain.charter.replicas.iter().map(Member::from));
                // A new id is higher than the old one, so an outdated chain changes nothing.
                if discovery.find_id(key) > Some(node.id) {
                    node.stop.cancel();
                }
            }
            node.consensus.set_discovered_members(members);
            sleep(RETRY_DELAY).await;
        }
    };
    tokio::join!(follow_index, read_log, fetch, offer, update_members);
}
