//! A client of the replicated log that finds the leader and retries across replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use hearth_core::{
    ActionId, Amendment, Charter, CharterError, DecodeError, Entry, KeyIndex, LoggedRecord,
    MultiSigned, Object, ObjectId, Roster, RosterError, Submission, TrieLink,
};
use hearth_io::RequestError;
use hearth_io::wire::{encode, fetch_bytes};
use reqwest::RequestBuilder;
use serde::{Deserialize, Serialize};

use crate::log::{
    ACTIONS_PATH, AMENDMENTS_PATH, APPEND_PATH, ActionHistory, AppendResult, BUILD_COUNTS_PATH,
    CHECKPOINT_PATH, ENTRIES_PATH, EntryPage, HAS_OBJECTS_PATH, LogState, MAX_BODY_BYTES,
    MAX_BUILD_COUNT_QUERY_LENGTH, MAX_KEY_QUERY_LENGTH, MAX_RECORD_QUERY_LENGTH, RECORDS_PATH,
    REVOKED_KEYS_PATH, Receipt, Rejection, ReplicaStatus, SIZE_PATH, STATE_PATH, STATUS_PATH,
    SUBTREES_PATH,
};
use crate::replica_set::{CallOptions, ReplicaSet};

/// How long one call retries across replicas by default.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// An append is expected to take as long as its body does at this rate.
const UPLOAD_BYTES_PER_SECOND: f64 = 1e6;
/// An append does not time out at this rate: 1 Mbit/s, shared by hedged requests to five replicas.
const MIN_UPLOAD_BYTES_PER_SECOND: f64 = 25e3;

/// Maps a URL in the charter to the URL that this node dials instead.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UrlOverrides(pub BTreeMap<String, String>);

impl UrlOverrides {
    pub fn resolve_url(&self, charter_url: &str) -> String {
        self.0
            .get(charter_url)
            .map_or(charter_url, String::as_str)
            .to_owned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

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
    overrides: UrlOverrides,
    set: ReplicaSet,
    /// The replicas to try first, as indexes modulo the number of endpoints.
    leader_index: AtomicUsize,
    reader_index: AtomicUsize,
}

/// Clones share the connection pool and the knowledge of the leader.
#[derive(Debug, Clone)]
pub struct LogClient {
    http: reqwest::Client,
    replicas: Arc<Replicas>,
    timeout: Duration,
}

impl LogClient {
    pub fn new(http: reqwest::Client, charter: &Charter, overrides: UrlOverrides) -> Self {
        let replicas = Replicas {
            overrides,
            set: ReplicaSet::default(),
            leader_index: AtomicUsize::new(0),
            reader_index: AtomicUsize::new(rand::random::<u16>().into()),
        };
        let client = Self {
            http,
            replicas: Arc::new(replicas),
            timeout: DEFAULT_TIMEOUT,
        };
        client.update_replicas(charter);
        client
    }

    /// Sets how long one call retries before it returns [`LogError::Unavailable`].
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Dials the replicas of `charter` from now on.
    pub fn update_replicas(&self, charter: &Charter) {
        let overrides = &self.replicas.overrides;
        *self.replicas.set.endpoints.write() = (charter.replicas.iter())
            .map(|replica| (replica.id, overrides.resolve_url(&replica.url)))
            .collect();
    }

    /// Returns the URLs that this client dials.
    pub fn list_urls(&self) -> Vec<String> {
        self.replicas
            .set
            .endpoints
            .read()
            .iter()
            .map(|(_, url)| url.clone())
            .collect()
    }

    /// Appends `submissions` in order and returns one result for each.
    pub async fn append_batch(
        &self,
        submissions: &[Submission],
    ) -> Result<Vec<AppendResult>, LogError> {
        let body = Bytes::from(encode(&submissions));
        let leader_index = &self.replicas.leader_index;
        let create_request = |url: &str| {
            self.http
                .post([url, APPEND_PATH].concat())
                .body(body.clone())
        };
        let [wait, upload_time] = [UPLOAD_BYTES_PER_SECOND, MIN_UPLOAD_BYTES_PER_SECOND]
            .map(|rate| Duration::from_secs_f64(body.len() as f64 / rate));
        let options = CallOptions {
            timeout: self.timeout,
            wait,
            upload_time,
            is_append: true,
        };
        let response = (self.replicas.set)
            .send(&self.http, leader_index, options, create_request)
            .await?;
        // The leader is the first replica to have each entry.
        self.replicas
            .reader_index
            .store(leader_index.load(Relaxed), Relaxed);
        let results: Vec<AppendResult> = decode_body(&response)?;
        (results.len() == submissions.len())
            .then_some(results)
            .ok_or(LogError::InvalidResponse)
    }

    pub async fn append(&self, submission: Submission) -> Result<Receipt, LogError> {
        Ok(self.append_batch(&[submission]).await?.remove(0)?)
    }

    /// Returns committed leaves from index `start`, waiting up to `wait` for the first.
    ///
    /// After an empty page the next call asks another replica, so a follower with a `wait` of about
    /// a second soon leaves a replica that is cut off.
    pub async fn fetch_leaves(&self, start: u64, wait: Duration) -> Result<EntryPage, LogError> {
        self.fetch_leaves_from(None, start, wait).await
    }

    /// As [`Self::fetch_leaves`]. `replica_index` replaces the preference that all reads share.
    pub(crate) async fn fetch_leaves_from(
        &self,
        replica_index: Option<&AtomicUsize>,
        start: u64,
        wait: Duration,
    ) -> Result<EntryPage, LogError> {
        let index = replica_index.unwrap_or(&self.replicas.reader_index);
        let path = format!("{ENTRIES_PATH}?start={start}&wait_ms={}", wait.as_millis());
        let create_request = |url: &str| self.http.get([url, &path].concat());
        let page: EntryPage = decode_body(&self.send(index, wait, create_request).await?)?;
        if page.leaves.is_empty() {
            index.fetch_add(1, Relaxed);
        }
        Ok(page)
    }

    /// Returns the number of entries that the replica at `index`, modulo their count, has applied.
    pub(crate) async fn fetch_replica_size(&self, index: usize, timeout: Duration) -> Option<u64> {
        let urls = self.list_urls();
        let url = [&urls[index % urls.len()], STATUS_PATH].concat();
        let body = fetch_bytes(self.http.get(url).timeout(timeout), MAX_BODY_BYTES).await;
        let status: ReplicaStatus = serde_json::from_slice(&body.ok()?).ok()?;
        Some(status.log_size)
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
        self.get(
            &[CHECKPOINT_PATH, &query.unwrap_or_default()].concat(),
            wait,
        )
        .await
    }

    /// Returns a size that covers every entry that anyone was shown before the call. A follower that
    /// has applied that many gives no stale answer.
    pub async fn fetch_size(&self) -> Result<u64, LogError> {
        decode_body(&self.get(SIZE_PATH, Duration::ZERO).await?)
    }

    pub async fn fetch_amendments(&self) -> Result<Vec<MultiSigned<Amendment>>, LogError> {
        decode_body(&self.get(AMENDMENTS_PATH, Duration::ZERO).await?)
    }

    pub async fn fetch_state(&self) -> Result<LogState, LogError> {
        decode_body(&self.get(STATE_PATH, Duration::ZERO).await?)
    }

    /// Returns every record of each of `actions`, as of the call or later.
    pub async fn fetch_records(
        &self,
        actions: &[ActionId],
    ) -> Result<Vec<Vec<LoggedRecord>>, LogError> {
        let mut records = Vec::with_capacity(actions.len());
        while let Some(query) = actions[records.len()..]
            .chunks(MAX_RECORD_QUERY_LENGTH)
            .next()
        {
            let page: Vec<_> = decode_body(&self.post_query(RECORDS_PATH, &query).await?)?;
            if !(1..=query.len()).contains(&page.len()) {
                return Err(LogError::InvalidResponse);
            }
            records.extend(page);
        }
        Ok(records)
    }

    pub(crate) async fn post_query(
        &self,
        path: &str,
        query: &impl borsh::BorshSerialize,
    ) -> Result<Bytes, LogError> {
        let body = Bytes::from(encode(query));
        let create_request = |url: &str| self.http.post([url, path].concat()).body(body.clone());
        self.send(&self.replicas.reader_index, Duration::ZERO, create_request)
            .await
    }

    /// Returns those of `keys` that are revoked, as of the call or later.
    pub async fn fetch_revoked_keys(&self, keys: &[KeyIndex]) -> Result<Vec<KeyIndex>, LogError> {
        let mut revoked_keys = Vec::new();
        for chunk in keys.chunks(MAX_KEY_QUERY_LENGTH) {
            revoked_keys.append(&mut decode_body(
                &self.post_query(REVOKED_KEYS_PATH, &chunk).await?,
            )?);
        }
        Ok(revoked_keys)
    }

    /// Returns the current charter and roster with the state that they come from, and dials that
    /// charter's replicas from now on.
    pub async fn fetch_heads(
        &self,
        genesis: &Charter,
    ) -> Result<(Charter, Roster, LogState), LogError> {
        let (state, network) = (self.fetch_state().await?, genesis.compute_network_id());
        let charter = (state.amendments.iter())
            .try_fold(genesis.clone(), |charter, amendment| {
                charter.apply_amendment(&network, amendment)
            })?;
        let roster = (state.roster_updates.iter())
            .try_fold(Roster::default(), |roster, update| {
                roster.apply_update(&update.body)
            })?;
        self.update_replicas(&charter);
        Ok((charter, roster, state))
    }

    /// The caller must check the objects against their ids.
    pub async fn fetch_subtrees(&self, links: &[TrieLink]) -> Result<Vec<Object>, LogError> {
        decode_body(&self.post_query(SUBTREES_PATH, &links).await?)
    }

    /// Returns whether the log holds each of `ids`.
    pub async fn check_objects(&self, ids: &[ObjectId]) -> Result<Vec<bool>, LogError> {
        let response = self.post_query(HAS_OBJECTS_PATH, &ids).await?;
        let flags: Vec<bool> = decode_body(&response)?;
        (flags.len() == ids.len())
            .then_some(flags)
            .ok_or(LogError::InvalidResponse)
    }

    /// Omits the packages that no release of the domain has held.
    pub async fn fetch_build_counts(
        &self,
        packages: &[(hearth_core::TrustDomain, hearth_core::TriePath)],
    ) -> Result<Vec<hearth_state::BuildCounts>, LogError> {
        let mut counts = Vec::with_capacity(packages.len());
        for chunk in packages.chunks(MAX_BUILD_COUNT_QUERY_LENGTH) {
            counts.append(&mut decode_body(
                &self.post_query(BUILD_COUNTS_PATH, &chunk).await?,
            )?);
        }
        Ok(counts)
    }

    pub async fn fetch_action(
        &self,
        action: &ActionId,
        min_size: Option<u64>,
    ) -> Result<ActionHistory, LogError> {
        let query = min_size
            .map(|size| format!("?min_size={size}"))
            .unwrap_or_default();
        decode_body(
            &self
                .get(&format!("{ACTIONS_PATH}/{action}{query}"), Duration::ZERO)
                .await?,
        )
    }

    /// Returns the body at `path`, which starts with a slash, from any replica that serves it.
    pub async fn get(&self, path: &str, wait: Duration) -> Result<Bytes, LogError> {
        let create_request = |url: &str| self.http.get([url, path].concat());
        self.send(&self.replicas.reader_index, wait, create_request)
            .await
    }

    async fn send(
        &self,
        preferred_index: &AtomicUsize,
        wait: Duration,
        create_request: impl Fn(&str) -> RequestBuilder,
    ) -> Result<Bytes, LogError> {
        let options = CallOptions {
            timeout: self.timeout,
            wait,
            upload_time: Duration::ZERO,
            is_append: false,
        };
        (self.replicas.set)
            .send(&self.http, preferred_index, options, create_request)
            .await
    }
}

fn decode_body<T: BorshDeserialize>(body: &[u8]) -> Result<T, LogError> {
    borsh::from_slice(body).map_err(|_| LogError::InvalidResponse)
}
