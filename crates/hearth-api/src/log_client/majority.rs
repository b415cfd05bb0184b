//! Queries that every replica answers, and whose results count once a majority agrees.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use borsh::BorshSerialize;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hearth_core::{
    ActionId, Charter, Format, KeyIndex, LoggedRecord, Replica, TriePath, TrustDomain,
};
use hearth_io::RequestError;
use hearth_io::wire::encode;
use hearth_state::BuildCounts;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{LogClient, LogError, decode_body, decode_list};
use crate::log::{
    BUILD_COUNTS_PATH, MAX_BUILD_COUNT_QUERY_LENGTH, MAX_KEY_QUERY_LENGTH, MAX_PAGE_BYTES,
    MAX_RECORD_QUERY_LENGTH, NETWORK_HEADER, NONCE_HEADER, RECORDS_PATH, RELEASE_STATUS_PATH,
    REVOKED_KEYS_PATH,
};
use crate::relay::{RELAY_DELAY, RelayRequest, fetch_relayed_response};
use crate::replica_set::ReplicaSet;

/// While there is no agreement, a replica is asked again after this delay plus half the call's age.
const MIN_REPEAT_DELAY: Duration = Duration::from_millis(200);
/// Without agreement, a call lasts at least this multiple of the time until a majority has answered.
const MIN_ROUND_COUNT: u32 = 3;

pub(crate) struct Responses<T> {
    /// Each replica's latest response, by its index in the charter.
    pub latest: BTreeMap<usize, T>,
    pub majority: usize,
    /// Whether every replica has answered, or one has answered twice.
    pub is_round_complete: bool,
}

type ReplicaDecoder<'a, T> = dyn Fn(&Replica, Bytes) -> io::Result<T> + Sync + 'a;

impl LogClient {
    /// Posts `query` to every replica, repeatedly, until `decide` returns a result. It is called after
    /// each response once a majority has answered.
    ///
    /// A response counts only if its replica has signed it, or has signed that it is of release 0.2.0.
    /// A release's status always has its own signature, which `decode` checks.
    pub(crate) async fn post_to_majority<T, R>(
        &self,
        path: &str,
        query: &impl BorshSerialize,
        decode: &ReplicaDecoder<'_, T>,
        decide: &(dyn Fn(&Responses<T>) -> Option<R> + Sync),
    ) -> Result<R, LogError> {
        let body = Bytes::from(encode(query));
        let network = self.replicas.network.to_string();
        let nonce: [u8; 16] = rand::random();
        let create_request = &|url: &str| {
            self.http
                .post([url, path].concat())
                .body(body.clone())
                .header(NETWORK_HEADER, &network)
                .header(NONCE_HEADER, hex::encode(nonce))
        };
        // The URL of each replica that has answered directly, by index.
        let responder_urls = &Mutex::new(BTreeMap::new());
        let body = &body;
        let ask_directly = &|charter: Arc<Charter>, index: usize| async move {
            let endpoints = vec![self.list_endpoints(&charter).swap_remove(index)];
            let set = ReplicaSet::default();
            let preferred_index = AtomicUsize::new(0);
            let options = self.create_read_options(Duration::ZERO);
            let replica = &charter.replicas[index];
            let request = RelayRequest {
                leader_id: replica.id,
                nonce,
                path: path.to_owned(),
                body: body.to_vec(),
            };
            let decode = |response: Bytes| {
                let signed_body =
                    request.verify_response(&self.replicas.network, replica, &response);
                let is_signed = signed_body.is_some() || path == RELEASE_STATUS_PATH;
                Ok((decode(replica, signed_body.unwrap_or(response))?, is_signed))
            };
            let call = set.send(
                &self.http,
                endpoints,
                &preferred_index,
                options,
                create_request,
                decode,
            );
            let ((value, is_signed), responder) = call.await?;
            if !is_signed
                && let Err(source) = self
                    .verify_old_protocol(replica, replica, self.timeout)
                    .await
            {
                let url = responder.url;
                return Err(LogError::Unavailable { url, source });
            }
            responder_urls.lock().insert(index, responder.url.clone());
            Ok::<_, LogError>((value, responder.url))
        };
        // Only the followers of the replica at `index` pass the query on.
        let ask_followers = &|charter: Arc<Charter>, index: usize| async move {
            let (leader, urls) = (&charter.replicas[index], responder_urls.lock().clone());
            if urls.contains_key(&index) {
                return None;
            }
            for url in urls.into_values() {
                if let Some(body) = fetch_relayed_response(
                    &self.http,
                    &self.replicas.network,
                    &url,
                    leader,
                    path,
                    body,
                )
                .await
                {
                    return Some((decode(leader, body).ok()?, url));
                }
            }
            None
        };
        let ask_replica = &|charter: Arc<Charter>, index: usize, delay: Duration| async move {
            sleep(delay).await;
            let mut direct_call = Box::pin(ask_directly(charter.clone(), index));
            let relayed_call = Box::pin(ask_followers(charter, index));
            let result = match timeout(RELAY_DELAY, &mut direct_call).await {
                Ok(Err(error)) if !delay.is_zero() => relayed_call.await.ok_or(error),
                Ok(result) => result,
                Err(_) => tokio::select! {
                    result = direct_call => result,
                    Some(response) = relayed_call => Ok(response),
                },
            };
            (index, result)
        };
        let collect = |charter: Arc<Charter>| async move {
            let started_at = Instant::now();
            let replica_count = charter.replicas.len();
            let mut calls = FuturesUnordered::new();
            calls.extend(
                (0..replica_count).map(|index| ask_replica(charter.clone(), index, Duration::ZERO)),
            );
            let mut responses = Responses {
                latest: BTreeMap::new(),
                majority: charter.get_majority(),
                is_round_complete: false,
            };
            // A response that keeps arriving outlasts the timeout, unless only a minority's remain.
            let mut error = LogError::InvalidResponse;
            let mut max_wait = Duration::MAX;
            let mut first_round_duration = None;
            while let Ok(Some((index, result))) = timeout(max_wait, calls.next()).await {
                match result {
                    Ok((value, url)) => {
                        responses.is_round_complete |=
                            responses.latest.insert(index, value).is_some()
                                || responses.latest.len() == replica_count;
                        if responses.latest.len() >= responses.majority {
                            if let Some(result) = decide(&responses) {
                                return Ok(result);
                            }
                            first_round_duration.get_or_insert(started_at.elapsed());
                            let cause =
                                io::Error::other("no majority of the replicas agrees with it");
                            error = LogError::Unavailable {
                                url,
                                source: RequestError::Malformed(cause),
                            };
                        }
                    }
                    Err(failure) => error = failure,
                }
                let age = started_at.elapsed();
                let min_duration = first_round_duration.unwrap_or_default() * MIN_ROUND_COUNT;
                if let Some(remaining) = self.timeout.max(min_duration).checked_sub(age) {
                    calls.push(ask_replica(
                        charter.clone(),
                        index,
                        remaining.min(MIN_REPEAT_DELAY + age / 2),
                    ));
                } else if calls.len() < responses.majority {
                    max_wait = age;
                }
            }
            Err(error)
        };
        self.run_with_charter(Duration::ZERO, collect).await
    }

    /// Returns the values of a nonempty prefix of `keys`, each of which a majority has given.
    /// `decode` returns one replica's values of such a prefix.
    async fn fetch_agreed_values<V: Clone + PartialEq + Send>(
        &self,
        path: &str,
        keys: &[impl BorshSerialize],
        decode: &ReplicaDecoder<'_, Vec<V>>,
    ) -> Result<Vec<V>, LogError> {
        // Agreement on a value lasts, so that values that change at different times cannot prevent it.
        let agreed_values = Mutex::new(BTreeMap::new());
        let decide = |responses: &Responses<Vec<V>>| {
            let (mut agreed_values, mut length) = (agreed_values.lock(), 0);
            loop {
                let values = Vec::from_iter(
                    responses
                        .latest
                        .values()
                        .filter_map(|each| each.get(length)),
                );
                if values.len() < responses.majority {
                    return (0..length)
                        .map(|index| agreed_values.get(&index).cloned())
                        .collect();
                }
                let has_majority = |value: &&&V| {
                    values.iter().filter(|other| other == value).count() >= responses.majority
                };
                agreed_values.extend(
                    values
                        .iter()
                        .find(has_majority)
                        .map(|value| (length, V::clone(value))),
                );
                length += 1;
            }
        };
        self.post_to_majority(path, &keys, decode, &decide).await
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
            let decode = |_: &Replica, body: Bytes| {
                let min_length = if body.len() as u64 >= MAX_PAGE_BYTES {
                    1
                } else {
                    query.len()
                };
                decode_list(body, min_length..=query.len())
            };
            records.extend(
                self.fetch_agreed_values(RECORDS_PATH, query, &decode)
                    .await?,
            );
        }
        Ok(records)
    }

    /// Returns those of `keys` that are revoked, as of the call or later.
    pub async fn fetch_revoked_keys(&self, keys: &[KeyIndex]) -> Result<Vec<KeyIndex>, LogError> {
        let mut revoked_keys = Vec::new();
        for chunk in keys.chunks(MAX_KEY_QUERY_LENGTH) {
            let decode = |_: &Replica, body| {
                let listed = BTreeSet::from_iter(decode_body::<Vec<KeyIndex>>(body)?);
                Ok(Vec::from_iter(
                    chunk.iter().map(|key| listed.get(key).copied()),
                ))
            };
            let values = self
                .fetch_agreed_values(REVOKED_KEYS_PATH, chunk, &decode)
                .await?;
            revoked_keys.extend(values.into_iter().flatten());
        }
        Ok(revoked_keys)
    }

    /// Omits the packages that no release of the domain has held.
    pub async fn fetch_build_counts(
        &self,
        packages: &[(TrustDomain, TriePath)],
    ) -> Result<Vec<BuildCounts>, LogError> {
        let mut counts = Vec::with_capacity(packages.len());
        for chunk in packages.chunks(MAX_BUILD_COUNT_QUERY_LENGTH) {
            let decode = |_: &Replica, body| {
                let mut listed = BTreeMap::new();
                for each in decode_list::<BuildCounts>(body, 0..=chunk.len())? {
                    let path = TriePath::new(Format::V3, &each.package, &each.platform);
                    listed.insert((each.domain, path), each);
                }
                Ok(Vec::from_iter(
                    chunk.iter().map(|key| listed.get(key).cloned()),
                ))
            };
            let values = self
                .fetch_agreed_values(BUILD_COUNTS_PATH, chunk, &decode)
                .await?;
            counts.extend(values.into_iter().flatten());
        }
        Ok(counts)
    }
}
