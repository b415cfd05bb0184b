//! `LogClient` against real replicas, behind a proxy that changes requests and responses.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, Uri};
use bytes::Bytes;
use hearth_api::attestation::{ATTEST_PATH, Attestation, AttestationRequest, Claim};
use hearth_api::log::{
    APPEND_PATH, AppendResult, LogState, NONCE_HEADER, RECORDS_PATH, REVOKED_KEYS_PATH, Rejection,
    STATE_PATH,
};
use hearth_api::{LogClient, LogError, UrlOverrides};
use hearth_core::{KeyIndex, LoggedRecord, NetworkId, Signed};
use hearth_io::wire::{encode, fetch_bytes};
use hearth_io::{CancellationToken, HttpClient, Listener};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::cluster::Cluster;
use crate::support::{create_key, get_action};

/// What the proxy does, besides forging the heads and a rejection of every append.
#[derive(Clone, Copy)]
struct Behavior {
    removes_nonce: bool,
    /// Otherwise it empties the responses to queries.
    replays_responses: bool,
    /// Answers a claim of rejections as a replica of release 0.2.0 does.
    refuses_new_claims: bool,
    /// The replica whose key it holds, and in whose name it attests every claim or signs that it is old.
    dishonest_index: Option<usize>,
    rejection_index: usize,
}

struct Proxy {
    http: HttpClient,
    network: NetworkId,
    urls: Vec<String>,
    /// `None` while it only forwards.
    behavior: Mutex<Option<Behavior>>,
    /// The responses that it has forwarded unchanged, by replica index and path.
    responses: Mutex<HashMap<(usize, String), Bytes>>,
}

impl Proxy {
    async fn answer_request(
        &self,
        index: usize,
        path: &str,
        mut headers: HeaderMap,
        body: Bytes,
    ) -> Option<Bytes> {
        let behavior = *self.behavior.lock();
        if behavior.is_some_and(|behavior| behavior.removes_nonce) {
            headers.remove(NONCE_HEADER);
        }
        let url = [&self.urls[index], path].concat();
        let request = if body.is_empty() {
            self.http.get(url)
        } else {
            self.http.post(url).body(body.clone())
        };
        let request = headers
            .get(NONCE_HEADER)
            .into_iter()
            .fold(request, |request, nonce| {
                request.header(NONCE_HEADER, nonce)
            });
        let response = fetch_bytes(request, 1 << 20).await.ok()?;
        let key = (index, path.to_owned());
        let Some(behavior) = behavior else {
            self.responses.lock().insert(key, response.clone());
            return Some(response);
        };
        let forged = match path {
            RECORDS_PATH | REVOKED_KEYS_PATH if behavior.replays_responses => {
                return self.responses.lock().get(&key).cloned();
            }
            RECORDS_PATH => encode(&vec![Vec::<LoggedRecord>::new()]),
            REVOKED_KEYS_PATH => encode(&Vec::<KeyIndex>::new()),
            STATE_PATH => {
                let mut state: LogState = borsh::from_slice(&response).unwrap();
                for (_, release) in state.releases.values_mut() {
                    let key = create_key("stranger", 0);
                    *release = Signed::new(&self.network, &key, release.body.clone());
                }
                encode(&state)
            }
            APPEND_PATH => {
                let rejections = [
                    Rejection::InvalidSignature,
                    Rejection::NotScheduled,
                    Rejection::MissingBlob(hearth_core::BlobId([0; 32])),
                    Rejection::Invalid("forged".into()),
                ];
                let rejection = rejections[behavior.rejection_index].clone();
                encode(&vec![AppendResult::Err(rejection)])
            }
            ATTEST_PATH => {
                let request: AttestationRequest = borsh::from_slice(&body).unwrap();
                if behavior.refuses_new_claims && matches!(request.claim, Claim::Rejections(_)) {
                    return None;
                }
                if behavior.dishonest_index != Some(index) {
                    return Some(response);
                }
                let signed: Signed<Attestation> = borsh::from_slice(&response).unwrap();
                let attestation = Attestation {
                    is_true: request.claim != Claim::create_protocol_probe(),
                    ..signed.body
                };
                let key = create_key("replica", index as u32);
                encode(&Signed::new(&self.network, &key, attestation))
            }
            _ => return Some(response),
        };
        Some(forged.into())
    }
}

/// Returns the proxy, and a client that reaches every replica through it.
fn start_proxy(cluster: &Cluster) -> (Arc<Proxy>, LogClient) {
    let proxy = Arc::new(Proxy {
        http: cluster.http.clone(),
        network: cluster.network.id,
        urls: cluster.urls.clone(),
        behavior: Mutex::default(),
        responses: Mutex::default(),
    });
    let mut overrides = UrlOverrides::default();
    for index in 0..cluster.network.genesis.replicas.len() {
        let proxy = proxy.clone();
        let answer = async move |uri: Uri, headers, body| {
            let response = proxy.answer_request(index, uri.path(), headers, body);
            response.await.ok_or(StatusCode::BAD_REQUEST)
        };
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
        overrides
            .0
            .insert(cluster.urls[index].clone(), listener.get_url());
        let router = axum::Router::new().fallback(answer);
        tokio::spawn(listener.serve(router, CancellationToken::new()));
    }
    let log = LogClient::new(cluster.http.clone(), &cluster.network.genesis, overrides);
    (proxy, log)
}

/// Returns whether `result` is neither `expected` nor the absence of an answer.
fn is_wrong<T: PartialEq>(result: Result<T, LogError>, expected: &T) -> bool {
    match result {
        Ok(actual) => actual != *expected,
        Err(error) => !matches!(error, LogError::Unavailable { .. }),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proxy_with_the_key_of_one_replica_changes_no_answer() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    let actions = [get_action(0)];
    let keys = [KeyIndex(0), KeyIndex(1)];
    let clients = Vec::from_iter((0..16).map(|_| start_proxy(&cluster)));
    for (_, log) in &clients {
        assert!(log.fetch_records(&actions).await.unwrap()[0].is_empty());
        assert_eq!(log.fetch_revoked_keys(&keys).await.unwrap(), []);
    }
    cluster.accept_actions(0..1).await;
    let submissions = [
        cluster.network.create_revocation(0, 0),
        cluster.network.create_delegation(1, 100),
    ];
    cluster.append_all(&submissions).await;
    let receipt = cluster.log.append(submissions[1].clone()).await.unwrap();
    let records = cluster.log.fetch_records(&actions).await.unwrap();
    let releases = cluster.log.fetch_state().await.unwrap().releases;

    let list_wrong_answers = async |(seed, (proxy, log)): (u64, (Arc<Proxy>, LogClient))| {
        let mut random = StdRng::seed_from_u64(seed);
        *proxy.behavior.lock() = Some(Behavior {
            removes_nonce: random.random(),
            replays_responses: random.random(),
            refuses_new_claims: random.random(),
            dishonest_index: Some(random.random_range(0..4)).filter(|index| *index < 3),
            rejection_index: random.random_range(0..4),
        });
        let log = log.with_timeout(Duration::from_secs(1));
        let results = tokio::join!(
            log.fetch_records(&actions),
            log.fetch_revoked_keys(&keys),
            log.fetch_state(),
            log.append(submissions[1].clone()),
        );
        let actual_releases = results.2.map(|state| state.releases);
        let verdicts = [
            ("records", is_wrong(results.0, &records)),
            ("revoked keys", is_wrong(results.1, &vec![KeyIndex(0)])),
            ("releases", is_wrong(actual_releases, &releases)),
            ("append", is_wrong(results.3, &receipt)),
        ];
        let wrong_answers = verdicts.into_iter().filter(|(_, is_wrong)| *is_wrong);
        Vec::from_iter(wrong_answers.map(|(name, _)| (seed, name)))
    };
    let calls = (0..).zip(clients).map(list_wrong_answers);
    assert_eq!(futures::future::join_all(calls).await.concat(), []);
    cluster.stop().await;
}
