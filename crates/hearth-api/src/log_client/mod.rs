//! A client of the replicated log that finds the leader and retries across replicas.

mod charter;
mod forwarding;
pub(crate) mod majority;
mod quorum;
mod roster;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use hearth_core::{
    ActionId, Charter, CharterError, DecodeError, Entry, Object, ObjectId, Roster, RosterError,
    Submission, TrieLink,
};
use hearth_io::RequestBuilder;
use hearth_io::wire::{encode, fetch_bytes};
use hearth_io::{HttpClient, RequestError};
use hearth_tlog::{Frontier, SignedCheckpoint};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::Instant;

use crate::UrlOverrides;
use crate::attestation::Claim;
use crate::log::{
    ACTIONS_PATH, APPEND_PATH, ActionHistory, AppendResult, CHECKPOINT_PATH, ENTRIES_PATH,
    EntryPage, HAS_OBJECTS_PATH, LogState, MAX_BODY_BYTES, NETWORK_HEADER, Receipt, Rejection,
    ReplicaStatus, SIZE_PATH, STATE_PATH, STATUS_PATH, SUBTREES_PATH,
};
use crate::receipt_proof::{PROOF_HEADER, ReceiptProof};
use crate::replica_set::{CallOptions, ReplicaSet, Responder};
use charter::CharterChain;

/// How long one call retries across replicas by default.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// An append is expected to take as long as its body does at this rate.
const UPLOAD_BYTES_PER_SECOND: f64 = 1e6;
/// An append does not time out at this rate: 1 Mbit/s, shared by hedged requests to five replicas.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 25e3;

/// Reads then move on to another replica, so that none keeps a client with answers that are valid
/// but late or incomplete.
const READER_ROTATION_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    /// An append may or may not have been stored. Repeating it is safe.
    #[error("no log replica answered in time; the last one tried was {url}")]
    Unavailable { url: String, source: RequestError },
    #[error("the log refused the entry: {0}")]
    Rejected(Rejection),
    #[error("the log returned an invalid entry")]
    InvalidEntry(#[from] DecodeError),
    #[error("the log returned a response that does not match the request")]
    InvalidResponse,
    #[error("the log's amendments do not follow the trust file")]
    InvalidCharter(#[from] CharterError),
    #[error(
        "the log lacks entries that this node has applied; if their loss was accepted, reset the node as docs/recovery.md describes"
    )]
    Diverged,
    #[error("the log's roster is invalid")]
    InvalidRoster(#[from] RosterError),
}

impl From<Rejection> for LogError {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(rejection)
    }
}

#[derive(Debug)]
struct Replicas {
    genesis: Arc<Charter>,
    network: hearth_core::NetworkId,
    /// The charter of `chain`, or a later one.
    charter: watch::Sender<Arc<Charter>>,
    chain: Mutex<Arc<CharterChain>>,
    charter_directory: OnceLock<PathBuf>,
    refresh_request: Notify,
    /// When a slow call may next refresh the charter.
    next_refresh_time: tokio::sync::Mutex<Instant>,
    /// By replica id.
    attestation_permits: Mutex<BTreeMap<u64, Arc<Semaphore>>>,
    /// For the pages of a follower.
    page_majority: crate::PreferredMajority,
    overrides: UrlOverrides,
    set: ReplicaSet,
    /// The replicas to try first, as indexes modulo the number of endpoints.
    leader_index: AtomicUsize,
    reader_index: AtomicUsize,
    /// When `reader_index` was last rotated, or set to the leader.
    reader_selected_at: Mutex<Instant>,
    /// The result of the last [`LogClient::confirm_applied_tree`].
    has_diverged: std::sync::atomic::AtomicBool,
}

/// Clones share the connection pool, the charter and the knowledge of the leader.
#[derive(Debug, Clone)]
pub struct LogClient {
    http: HttpClient,
    replicas: Arc<Replicas>,
    timeout: Duration,
    is_paced: bool,
}

impl LogClient {
    pub fn new(http: HttpClient, genesis: &Charter, overrides: UrlOverrides) -> Self {
        let genesis = Arc::new(genesis.clone());
        let replicas = Replicas {
            network: genesis.compute_network_id(),
            charter: watch::Sender::new(genesis.clone()),
            chain: CharterChain::new(Vec::new(), genesis.clone()).into(),
            genesis,
            charter_directory: OnceLock::new(),
            refresh_request: Notify::new(),
            next_refresh_time: Instant::now().into(),
            attestation_permits: Mutex::default(),
            page_majority: Default::default(),
            overrides,
            set: ReplicaSet::default(),
            leader_index: AtomicUsize::new(0),
            has_diverged: false.into(),
            reader_index: AtomicUsize::new(rand::random::<u16>().into()),
            reader_selected_at: Instant::now().into(),
        };
        Self {
            http,
            replicas: Arc::new(replicas),
            timeout: DEFAULT_TIMEOUT,
            is_paced: false,
        }
    }

    /// Sets how long one call retries before it returns [`LogError::Unavailable`].
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Makes calls retry rarely enough that a whole fleet of such clients does not overload the log.
    #[must_use]
    pub fn with_paced_retries(self) -> Self {
        Self {
            is_paced: true,
            ..self
        }
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns the URLs that this client dials.
    pub fn list_urls(&self) -> Vec<String> {
        let endpoints = self.list_endpoints(&self.get_charter());
        endpoints.into_iter().map(|(_, url)| url).collect()
    }

    fn list_endpoints(&self, charter: &Charter) -> Vec<(u64, String)> {
        charter
            .replicas
            .iter()
            .map(|replica| {
                (
                    replica.id,
                    self.replicas.overrides.resolve_url(&replica.url),
                )
            })
            .collect()
    }

    /// Appends `submissions` in order and returns one result for each, which a majority attests.
    pub async fn append_batch(
        &self,
        submissions: &[Submission],
    ) -> Result<Vec<AppendResult>, LogError> {
        self.append_at_rate(submissions, UPLOAD_BYTES_PER_SECOND)
            .await
    }

    /// [`Self::append_batch`], which sends a second copy only if the first is slower than `bytes_per_second`.
    pub async fn append_at_rate(
        &self,
        submissions: &[Submission],
        bytes_per_second: f64,
    ) -> Result<Vec<AppendResult>, LogError> {
        let body = Bytes::from(encode(&submissions));
        let leader_index = &self.replicas.leader_index;
        let create_request = |url: &str| {
            let request = self.http.post([url, APPEND_PATH].concat());
            request.header(PROOF_HEADER, 1).body(body.clone())
        };
        let [wait, upload_time] = [bytes_per_second, MIN_UPLOAD_BYTES_PER_SECOND]
            .map(|rate| Duration::from_secs_f64(body.len() as f64 / rate));
        let options = CallOptions {
            timeout: self.timeout,
            wait,
            upload_time,
            is_append: true,
            is_paced: self.is_paced,
        };
        let decode = |body| decode_append_response(body, submissions.len());
        self.retry_until_attested(|| async {
            let ((mut results, proof), responder) = self
                .send(leader_index, options, &create_request, &decode)
                .await?;
            let is_attested = proof
                .is_some_and(|proof| self.check_proof(&proof, submissions, &results))
                || self
                    .check_results(submissions, &mut results, &responder)
                    .await?;
            if is_attested {
                // The leader is the first replica to have each entry.
                self.replicas
                    .reader_index
                    .store(leader_index.load(Relaxed), Relaxed);
                *self.replicas.reader_selected_at.lock() = Instant::now();
            }
            Ok((is_attested.then_some(results), responder))
        })
        .await
    }

    /// Checks that an append of `byte_count` bytes reaches the leader, however long a commit takes.
    pub async fn probe_leader(&self, byte_count: usize) -> Result<(), LogError> {
        let body = Bytes::from(vec![0; byte_count.max(size_of::<u32>())]);
        let create_request = |url: &str| {
            self.http
                .post([url, APPEND_PATH].concat())
                .body(body.clone())
        };
        let options = CallOptions {
            timeout: self.timeout,
            wait: Duration::ZERO,
            upload_time: Duration::from_secs_f64(body.len() as f64 / MIN_UPLOAD_BYTES_PER_SECOND),
            is_append: true,
            is_paced: self.is_paced,
        };
        let decode = |body| decode_append_response(body, 0);
        let leader_index = &self.replicas.leader_index;
        self.send(leader_index, options, &create_request, &decode)
            .await
            .map(drop)
    }

    pub async fn append(&self, submission: Submission) -> Result<Receipt, LogError> {
        Ok(self.append_batch(&[submission]).await?.remove(0)?)
    }

    /// Returns one replica's leaves from index `start`, waiting up to `wait` for the first.
    ///
    /// After a page that is empty or ends before the log does, the next call asks another replica. So
    /// a follower with a `wait` of about a second soon leaves one that is cut off or withholds leaves.
    pub async fn fetch_leaves(&self, start: u64, wait: Duration) -> Result<EntryPage, LogError> {
        Ok(self.fetch_leaves_from(None, start, wait).await?.0)
    }

    /// As [`Self::fetch_leaves_from`], but a majority attests the leaves. With `tree`, which holds the
    /// leaves before `start`, it attests those too, and the page is added to it.
    pub(crate) async fn fetch_attested_leaves(
        &self,
        replica_index: Option<&AtomicUsize>,
        start: u64,
        tree: Option<&mut Frontier>,
        wait: Duration,
    ) -> Result<EntryPage, LogError> {
        let old_tree = tree.as_deref();
        let fetch = self.retry_until_attested(|| async {
            let (page, responder) = self.fetch_leaves_from(replica_index, start, wait).await?;
            let end = start + page.leaves.len() as u64;
            let mut new_tree = old_tree.cloned();
            let claim = match &mut new_tree {
                Some(tree) => {
                    page.leaves
                        .iter()
                        .for_each(|leaf| tree.push(hearth_tlog::hash_leaf(leaf)));
                    let roots = tree.get_subtree_roots().to_vec();
                    Claim::Leaves { start: 0, roots }
                }
                None => Claim::from_leaves(start, &page.leaves),
            };
            let is_attested = end == start || self.check_claim(end, &claim, &|_, _| true).await?;
            if let Some(tree) = old_tree.filter(|_| !is_attested || page.log_size < start) {
                self.confirm_applied_tree(start, tree.compute_root())
                    .await?;
            }
            Ok((is_attested.then_some((page, new_tree)), responder))
        });
        let (page, new_tree) = fetch.await?;
        if let Some((tree, new_tree)) = tree.zip(new_tree) {
            *tree = new_tree;
        }
        Ok(page)
    }

    /// Fails unless a majority attests that the first `size` leaves, which this node has applied,
    /// have `root`. After an accepted loss of data, the log may lack some of them.
    pub async fn confirm_applied_tree(
        &self,
        size: u64,
        root: hearth_tlog::Hash,
    ) -> Result<(), LogError> {
        let is_prefix = size == 0
            || self
                .check_claim(size, &Claim::Root(root), &|_, _| true)
                .await?;
        self.replicas.has_diverged.store(!is_prefix, Relaxed);
        self.check_divergence()
    }

    /// Repeats the last verdict of [`Self::confirm_applied_tree`].
    pub fn check_divergence(&self) -> Result<(), LogError> {
        if self.replicas.has_diverged.load(Relaxed) {
            Err(LogError::Diverged)
        } else {
            Ok(())
        }
    }

    /// Makes the next read start at a random other replica.
    pub fn reset_preferred_replica(&self) {
        let offset = rand::random_range(1..self.get_charter().replicas.len().max(2));
        self.replicas.reader_index.fetch_add(offset, Relaxed);
        *self.replicas.reader_selected_at.lock() = Instant::now();
    }

    /// Returns the preference that all reads share, after rotating it if that is due.
    fn select_reader(&self) -> &AtomicUsize {
        if self.replicas.reader_selected_at.lock().elapsed() > READER_ROTATION_INTERVAL {
            self.reset_preferred_replica();
        }
        &self.replicas.reader_index
    }

    /// As [`Self::fetch_leaves`]. `replica_index` replaces the preference that all reads share.
    pub(crate) async fn fetch_leaves_from(
        &self,
        replica_index: Option<&AtomicUsize>,
        start: u64,
        wait: Duration,
    ) -> Result<(EntryPage, Responder), LogError> {
        let index = replica_index.unwrap_or_else(|| self.select_reader());
        let path = format!("{ENTRIES_PATH}?start={start}&wait_ms={}", wait.as_millis());
        let create_request = |url: &str| self.http.get([url, &path].concat());
        let options = self.create_read_options(wait);
        let (page, responder) = self
            .send(index, options, &create_request, &decode_body::<EntryPage>)
            .await?;
        if page.leaves.is_empty() || start.saturating_add(page.leaves.len() as u64) < page.log_size
        {
            // An append may have moved `index` to the replica before the responder.
            index.store(responder.index + 1, Relaxed);
        }
        Ok((page, responder))
    }

    /// Returns the number of entries that the replica at `index`, modulo their count, has applied.
    pub(crate) async fn fetch_replica_size(&self, index: usize, timeout: Duration) -> Option<u64> {
        let urls = self.list_urls();
        let url = [&urls[index % urls.len()], STATUS_PATH].concat();
        let body = fetch_bytes(self.http.get(url).timeout(timeout), MAX_BODY_BYTES).await;
        let status: ReplicaStatus = serde_json::from_slice(&body.ok()?).ok()?;
        Some(status.log_size)
    }

    /// Returns the status of any one replica.
    pub async fn fetch_replica_status(&self) -> Result<ReplicaStatus, LogError> {
        let decode = |body: Bytes| Ok(serde_json::from_slice(&body)?);
        let response = self.get_decoded(STATUS_PATH, Duration::ZERO, &decode);
        Ok(response.await?.0)
    }

    /// [`Self::fetch_leaves`], decoded. Also returns the replica's log size.
    pub async fn fetch_entries(
        &self,
        start: u64,
        wait: Duration,
    ) -> Result<(Vec<Entry>, u64), LogError> {
        let page = self.fetch_leaves(start, wait).await?;
        let entries = page.leaves.iter().map(|leaf| hearth_core::decode(leaf));
        Ok((entries.collect::<Result<_, _>>()?, page.log_size))
    }

    /// Returns the text of a cosigned checkpoint, which the caller verifies. With `min_size`, one
    /// attempt waits up to `wait` for that size; without it the read is linearizable.
    pub async fn fetch_checkpoint(
        &self,
        min_size: Option<u64>,
        wait: Duration,
    ) -> Result<Bytes, LogError> {
        let query = min_size.map(|size| format!("?min_size={size}&wait_ms={}", wait.as_millis()));
        let path = [CHECKPOINT_PATH, &query.unwrap_or_default()].concat();
        let decode = |body: Bytes| {
            let size = SignedCheckpoint::parse(&body)
                .map_err(io::Error::other)?
                .checkpoint
                .size;
            match min_size.filter(|min_size| size < *min_size) {
                Some(min_size) => Err(io::Error::other(format!(
                    "the checkpoint has size {size}, below min_size {min_size}"
                ))),
                None => Ok(body),
            }
        };
        Ok(self.get_decoded(&path, wait, &decode).await?.0)
    }

    /// Returns a checkpoint of the current replicas that covers every entry that was acknowledged
    /// before the call.
    pub async fn fetch_current_checkpoint(&self) -> Result<SignedCheckpoint, LogError> {
        let decode = |body: Bytes| {
            let signed = SignedCheckpoint::parse(&body).map_err(io::Error::other)?;
            hearth_verify::verify_checkpoint(&signed, &self.get_charter(), &Default::default())
                .map_err(io::Error::other)?;
            Ok(signed)
        };
        self.fetch_current(
            || self.get_decoded(CHECKPOINT_PATH, Duration::ZERO, &decode),
            |signed| {
                (
                    signed.checkpoint.size,
                    Claim::Root(signed.checkpoint.root),
                    None,
                )
            },
        )
        .await
    }

    /// Returns a size that covers every entry that anyone was shown before the call. A follower that
    /// has applied that many gives no stale answer.
    pub async fn fetch_size(&self) -> Result<u64, LogError> {
        Ok(self
            .get_decoded(SIZE_PATH, Duration::ZERO, &decode_body)
            .await?
            .0)
    }

    /// [`Self::fetch_size`] from a replica outside `excluded_ids`, with that replica's id.
    pub(crate) async fn fetch_other_size(&self, excluded_ids: &[u64]) -> Option<(u64, u64)> {
        let network = self.replicas.network.to_string();
        let create_request = &|url: &str| {
            self.http
                .get([url, SIZE_PATH].concat())
                .header(NETWORK_HEADER, &network)
        };
        let send = |charter: Arc<Charter>| async move {
            let mut endpoints = self.list_endpoints(&charter);
            endpoints.retain(|(id, _)| !excluded_ids.contains(id));
            if endpoints.is_empty() {
                return Ok::<_, LogError>(None);
            }
            let index = AtomicUsize::new(self.select_reader().load(Relaxed));
            let options = self.create_read_options(Duration::ZERO);
            let (size, responder) = self
                .replicas
                .set
                .send(
                    &self.http,
                    endpoints,
                    &index,
                    options,
                    create_request,
                    decode_body,
                )
                .await?;
            Ok(Some((size, responder.id)))
        };
        self.run_with_charter(Duration::ZERO, send).await.ok()?
    }

    /// Returns the heads as of the call or later, which a majority attests.
    pub async fn fetch_state(&self) -> Result<LogState, LogError> {
        Ok(self.fetch_charter_and_state().await?.1)
    }

    pub(crate) async fn post_query<T: BorshDeserialize>(
        &self,
        path: &str,
        query: &impl borsh::BorshSerialize,
    ) -> Result<T, LogError> {
        self.post_decoded(path, query, &decode_body).await
    }

    pub(crate) async fn post_decoded<T>(
        &self,
        path: &str,
        query: &impl borsh::BorshSerialize,
        decode: &Decoder<'_, T>,
    ) -> Result<T, LogError> {
        let body = Bytes::from(encode(query));
        let create_request = |url: &str| self.http.post([url, path].concat()).body(body.clone());
        let index = self.select_reader();
        let options = self.create_read_options(Duration::ZERO);
        Ok(self.send(index, options, &create_request, decode).await?.0)
    }

    /// [`Self::fetch_charter_and_state`], with the roster that the state names.
    pub async fn fetch_heads(&self) -> Result<(Charter, Roster, LogState), LogError> {
        let (charter, state) = self.fetch_charter_and_state().await?;
        let roster = self
            .fetch_roster_history(&state)
            .await?
            .get_roster()
            .clone();
        Ok((charter, roster, state))
    }

    /// Returns the current charter with the state that it comes from, which a majority attests, and
    /// adopts that charter.
    pub async fn fetch_charter_and_state(&self) -> Result<(Charter, LogState), LogError> {
        let decode = |body| {
            let state: LogState = decode_body(body)?;
            for (_, release) in state.releases.values() {
                release
                    .verify(&self.replicas.network)
                    .map_err(io::Error::other)?;
            }
            Ok((self.verify_chain(state.amendments.clone())?, state))
        };
        let (chain, state) = self
            .fetch_current(
                || self.get_decoded(STATE_PATH, Duration::ZERO, &decode),
                |(_, state)| {
                    let releases = Claim::from_signed_releases(state);
                    (state.log_size, Claim::from_state(state), Some(releases))
                },
            )
            .await?;
        let charter = Charter::clone(&chain.charter);
        self.adopt_chain(chain).await;
        Ok((charter, state))
    }

    /// The result includes the object of each of `links`. The caller must check the others against their ids.
    pub async fn fetch_subtrees(&self, links: &[TrieLink]) -> Result<Vec<Object>, LogError> {
        let decode = |body| {
            let objects: Vec<Object> = decode_body(body)?;
            let ids = BTreeSet::from_iter(objects.iter().map(Object::compute_id));
            for link in links {
                if let TrieLink::Node(id) | TrieLink::Package(id) = link
                    && !ids.contains(id)
                {
                    return Err(io::Error::other(format!("the response lacks object {id}")));
                }
            }
            Ok(objects)
        };
        self.post_decoded(SUBTREES_PATH, &links, &decode).await
    }

    /// Returns whether the log holds each of `ids`.
    pub async fn check_objects(&self, ids: &[ObjectId]) -> Result<Vec<bool>, LogError> {
        let decode = |body| decode_list(body, ids.len()..=ids.len());
        self.post_decoded(HAS_OBJECTS_PATH, &ids, &decode).await
    }

    pub async fn fetch_action(
        &self,
        action: &ActionId,
        min_size: Option<u64>,
    ) -> Result<ActionHistory, LogError> {
        let query = min_size
            .map(|size| format!("?min_size={size}"))
            .unwrap_or_default();
        let path = format!("{ACTIONS_PATH}/{action}{query}");
        Ok(self
            .get_decoded(&path, Duration::ZERO, &decode_body)
            .await?
            .0)
    }

    /// Returns the body at `path`, which starts with a slash, from any replica that serves it.
    pub async fn get(&self, path: &str, wait: Duration) -> Result<Bytes, LogError> {
        Ok(self.get_decoded(path, wait, &Ok).await?.0)
    }

    async fn get_decoded<T>(
        &self,
        path: &str,
        wait: Duration,
        decode: &Decoder<'_, T>,
    ) -> Result<(T, Responder), LogError> {
        let create_request = |url: &str| self.http.get([url, path].concat());
        let index = self.select_reader();
        let options = self.create_read_options(wait);
        self.send(index, options, &create_request, decode).await
    }

    fn create_read_options(&self, wait: Duration) -> CallOptions {
        CallOptions {
            timeout: self.timeout,
            wait,
            upload_time: Duration::ZERO,
            is_append: false,
            is_paced: self.is_paced,
        }
    }

    async fn send<T>(
        &self,
        preferred_index: &AtomicUsize,
        options: CallOptions,
        create_request: &(dyn Fn(&str) -> RequestBuilder + Sync),
        decode: &Decoder<'_, T>,
    ) -> Result<(T, Responder), LogError> {
        let network = self.replicas.network.to_string();
        let create_request = |url: &str| create_request(url).header(NETWORK_HEADER, &network);
        let send = |charter: Arc<Charter>| {
            let endpoints = self.list_endpoints(&charter);
            self.replicas.set.send(
                &self.http,
                endpoints,
                preferred_index,
                options,
                create_request,
                decode,
            )
        };
        self.run_with_charter(options.wait, send).await
    }
}

/// Decodes and checks a response body. An error is a failed attempt at that replica.
type Decoder<'a, T> = dyn Fn(Bytes) -> io::Result<T> + Sync + 'a;

fn decode_body<T: BorshDeserialize>(body: Bytes) -> io::Result<T> {
    borsh::from_slice(&body)
}

fn decode_append_response(
    body: Bytes,
    length: usize,
) -> io::Result<(Vec<AppendResult>, Option<ReceiptProof>)> {
    let mut remaining = &body[..];
    let results = check_length(Vec::deserialize(&mut remaining)?, length..=length)?;
    let proof = (!remaining.is_empty()).then(|| borsh::from_slice(remaining));
    Ok((results, proof.transpose()?))
}

fn decode_list<T: BorshDeserialize>(
    body: Bytes,
    lengths: RangeInclusive<usize>,
) -> io::Result<Vec<T>> {
    check_length(decode_body(body)?, lengths)
}

fn check_length<T>(items: Vec<T>, lengths: RangeInclusive<usize>) -> io::Result<Vec<T>> {
    match items.len() {
        length if lengths.contains(&length) => Ok(items),
        length => Err(io::Error::other(format!(
            "the list has {length} items, expected {lengths:?}"
        ))),
    }
}
