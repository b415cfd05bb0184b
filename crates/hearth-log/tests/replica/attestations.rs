//! `LogClient` against real replicas, of which one URL answers falsely.

use std::time::Duration;

use axum::http::{HeaderMap, StatusCode, Uri};
use axum::routing::post;
use hearth_api::log::{
    APPEND_PATH, AppendResult, CHECKPOINT_PATH, ENTRIES_PATH, EntryPage, KNOWN_AMENDMENTS_PATH,
    LEADER_HEADER, Receipt, Rejection, STATE_PATH, UNREACHABLE_HEADER,
};
use hearth_api::receipt_proof::{PROOF_HEADER, ReceiptProof};
use hearth_api::{LogClient, LogError, LogFollower, UrlOverrides};
use hearth_core::{Amendment, CharterChange, Entry, MultiSigned, Submission};
use hearth_io::wire::encode;
use hearth_io::{CancellationToken, Listener};
use hearth_log::describe_replica;
use hearth_tlog::SignedCheckpoint;

use crate::support::cluster::Cluster;
use crate::support::{create_key, create_success, get_channel};

const TIMEOUT: Duration = Duration::from_secs(60);
/// A reader starts at a random one of three replicas, so this many include the false one.
const READER_COUNT: usize = 24;

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(3, Default::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster
}

/// Returns overrides with which the URL of replica 0 answers `path` with `status` and `body`.
fn serve_response(
    cluster: &Cluster,
    path: &'static str,
    status: StatusCode,
    body: Vec<u8>,
) -> UrlOverrides {
    let answer = async move |uri: Uri| {
        (uri.path() == path)
            .then_some((status, body))
            .ok_or(StatusCode::NOT_FOUND)
    };
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let overrides = UrlOverrides([(cluster.urls[0].clone(), listener.get_url())].into());
    tokio::spawn(listener.serve(
        axum::Router::new().fallback(answer),
        CancellationToken::new(),
    ));
    overrides
}

fn create_client(cluster: &Cluster, overrides: &UrlOverrides) -> LogClient {
    LogClient::new(
        cluster.http.clone(),
        &cluster.network.genesis,
        overrides.clone(),
    )
}

async fn check_readers(
    cluster: &Cluster,
    path: &'static str,
    body: Vec<u8>,
    check: impl AsyncFn(LogClient),
) {
    let overrides = serve_response(cluster, path, StatusCode::OK, body);
    futures::future::join_all((0..READER_COUNT).map(|_| check(create_client(cluster, &overrides))))
        .await;
}

/// Returns a signed amendment that replaces the first replica by replica `index`.
fn create_replacement(cluster: &Cluster, index: usize) -> MultiSigned<Amendment> {
    let charter = cluster.log.get_charter();
    let keys = Vec::from_iter(
        charter
            .replicas
            .iter()
            .map(|each| create_key("replica", each.id as u32)),
    );
    let mut replicas = charter.replicas[1..].to_vec();
    replicas.push(describe_replica(
        index as u64,
        &cluster.urls[index],
        &create_key("replica", index as u32),
    ));
    let amendment = Amendment {
        previous: charter.compute_hash(),
        change: CharterChange::Replicas(replicas),
    };
    MultiSigned::new(&cluster.network.id, &keys, amendment)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_is_logged_whatever_the_first_replica_answers() {
    let mut cluster = start_cluster().await;
    cluster.stop_replica(0).await;
    let encode_receipt = |index, is_duplicate| {
        encode(&vec![AppendResult::Ok(Receipt {
            index,
            is_duplicate,
        })])
    };
    let responses = [
        (StatusCode::OK, encode_receipt(1, false)),
        (StatusCode::OK, encode_receipt(1, true)),
        (StatusCode::OK, encode_receipt(u64::MAX, false)),
        (
            StatusCode::OK,
            encode(&vec![AppendResult::Err(Rejection::InvalidSignature)]),
        ),
        (StatusCode::OK, b"<html>".to_vec()),
        (StatusCode::TOO_MANY_REQUESTS, Vec::new()),
    ];
    for (builder, (status, body)) in (100..).zip(responses) {
        let log = create_client(
            &cluster,
            &serve_response(&cluster, APPEND_PATH, status, body),
        );
        let submission = cluster.network.create_delegation(0, builder);
        let receipt = log.append(submission.clone()).await.unwrap();
        assert_eq!(
            cluster.log.append(submission).await.unwrap(),
            Receipt {
                is_duplicate: true,
                ..receipt
            }
        );
    }
    cluster.stop().await;
}

/// Appends `submissions` at the leader, and returns its response.
async fn append_with_proof(
    cluster: &Cluster,
    submissions: &[Submission],
) -> (Vec<AppendResult>, ReceiptProof) {
    let url = [&cluster.urls[cluster.find_leader().await], APPEND_PATH].concat();
    let request = cluster.http.post(url).header(PROOF_HEADER, 1);
    let response = hearth_io::wire::fetch_borsh(request.body(encode(&submissions)), 1 << 20);
    response.await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_proof_covers_only_its_records_and_needs_a_majority() {
    let mut cluster = start_cluster().await;
    let network = &cluster.network;
    cluster.append_all(&[network.create_schedule(0..8)]).await;
    let create_record = |action| network.create_record(0, action, create_success(0));
    let records = [0, 1, 2].map(create_record);
    let (results, proof) = append_with_proof(&cluster, &records).await;
    let (_, other_proof) = append_with_proof(&cluster, &[create_record(3)]).await;
    let is_proved = |proof: &ReceiptProof, records: &[Submission], results: &[AppendResult]| {
        proof.proves_results(&network.id, &network.genesis, records, results)
    };
    assert!(is_proved(&proof, &records, &results));
    assert!(!is_proved(&proof, &[0, 1, 4].map(create_record), &results));
    assert!(!is_proved(
        &proof,
        &[0, 1, 2, 4].map(create_record),
        &results
    ));
    let reversed_results = Vec::from_iter(results.iter().rev().cloned());
    assert!(!is_proved(&proof, &records, &reversed_results));
    let forgeries: [&dyn Fn(&mut ReceiptProof); 7] = [
        &|proof| proof.attestations.truncate(1),
        &|proof| proof.attestations[1] = proof.attestations[0].clone(),
        &|proof| proof.attestations[1] = other_proof.attestations[1].clone(),
        &|proof| proof.attestations[1].body.log_size += 1,
        &|proof| {
            let body = proof.attestations[1].body.clone();
            proof.attestations[1] = network.sign("publisher", 0, body);
        },
        &|proof| proof.range = other_proof.range,
        &|proof| *proof.leaves[0].last_mut().unwrap() ^= 1,
    ];
    for (index, forge) in forgeries.into_iter().enumerate() {
        let mut forged_proof = proof.clone();
        forge(&mut forged_proof);
        assert!(!is_proved(&forged_proof, &records, &results), "{index}");
    }

    // A replica that replays the proof for other records does not keep them out of the log.
    let records = [5, 6, 7].map(create_record);
    cluster.stop_replica(0).await;
    let response = encode(&(&results, proof));
    let overrides = serve_response(&cluster, APPEND_PATH, StatusCode::OK, response);
    let log = create_client(&cluster, &overrides);
    assert_ne!(log.append_batch(&records).await.unwrap(), results);
    let results = cluster.log.append_batch(&records).await.unwrap();
    assert!(results.into_iter().all(|each| each.unwrap().is_duplicate));
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forwarded_rejection_counts_only_if_a_majority_relays_it() {
    let mut cluster = Cluster::start(5, Default::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    let leader_index = cluster.find_leader().await;
    // The first follower names the leader, and the second is asked to forward.
    let forwarder_index = (0..5)
        .filter(|index| *index != leader_index)
        .nth(1)
        .unwrap();
    // Like a follower, it names the leader until it is asked to forward. Then it forges a rejection.
    let answer = async move |headers: HeaderMap| {
        if headers.contains_key(UNREACHABLE_HEADER) {
            Ok(encode(&vec![AppendResult::Err(
                Rejection::InvalidSignature,
            )]))
        } else {
            Err((
                StatusCode::MISDIRECTED_REQUEST,
                [(LEADER_HEADER, leader_index)],
            ))
        }
    };
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let overrides = UrlOverrides(
        [
            (cluster.urls[forwarder_index].clone(), listener.get_url()),
            // No replica listens at this URL.
            (cluster.urls[leader_index].clone(), cluster.urls[5].clone()),
        ]
        .into(),
    );
    tokio::spawn(listener.serve(
        axum::Router::new().route(APPEND_PATH, post(answer)),
        CancellationToken::new(),
    ));
    let log = create_client(&cluster, &overrides);
    let submission = cluster.network.create_delegation(0, 101);
    let index = log.append(submission.clone()).await.unwrap().index;
    assert_eq!(
        cluster.log.append(submission).await.unwrap(),
        Receipt {
            index,
            is_duplicate: true
        }
    );

    let state = cluster.log.fetch_state().await.unwrap();
    let release = &state.releases[&get_channel()].1.body;
    let result = log
        .append(
            cluster
                .network
                .create_release(release.sequence + 2, release.root),
        )
        .await;
    assert!(matches!(result, Err(LogError::Rejected(_))), "{result:?}");
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replayed_and_forged_heads_and_checkpoints_are_not_returned() {
    let mut cluster = start_cluster().await;
    let old_state = cluster.log.fetch_state().await.unwrap();
    let old_checkpoint = cluster.fetch_checkpoint(0).await.to_string().into_bytes();
    let release = &old_state.releases[&get_channel()].1.body;
    let submission = cluster
        .network
        .create_release(release.sequence + 1, release.root);
    let size = cluster.log.append(submission).await.unwrap().index + 1;
    let state = cluster.log.fetch_state().await.unwrap();
    // The publisher signed this release, but the log does not hold it.
    let mut forged_state = state.clone();
    let (_, release) = forged_state.releases.get_mut(&get_channel()).unwrap();
    release.body.message = "not logged".into();
    *release = cluster.network.sign("publisher", 0, release.body.clone());
    for body in [
        encode(&old_state),
        encode(&forged_state),
        b"<html>".to_vec(),
    ] {
        let check = async |log: LogClient| assert_eq!(log.fetch_state().await.unwrap(), state);
        check_readers(&cluster, STATE_PATH, body, check).await;
    }
    check_readers(
        &cluster,
        CHECKPOINT_PATH,
        old_checkpoint.clone(),
        async |log| {
            assert_eq!(
                log.fetch_current_checkpoint()
                    .await
                    .unwrap()
                    .checkpoint
                    .size,
                size
            );
        },
    )
    .await;
    check_readers(&cluster, CHECKPOINT_PATH, old_checkpoint, async |log| {
        let note = log
            .fetch_checkpoint(Some(size), Duration::ZERO)
            .await
            .unwrap();
        assert_eq!(
            SignedCheckpoint::parse(&note).unwrap().checkpoint.size,
            size
        );
    })
    .await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn heads_are_attested_while_releases_are_appended() {
    let mut cluster = start_cluster().await;
    let fetch_release = async || {
        cluster.log.fetch_state().await.unwrap().releases[&get_channel()]
            .1
            .body
            .clone()
    };
    let first = fetch_release().await;
    for sequence in first.sequence..first.sequence + 20 {
        let submissions = [cluster.network.create_release(sequence + 1, first.root)];
        let (release, ()) = tokio::join!(fetch_release(), cluster.append_all(&submissions));
        assert!(release.sequence >= sequence);
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_amendment_that_the_log_lacks_is_not_adopted() {
    let mut cluster = start_cluster().await;
    let genesis = &cluster.network.genesis;
    let amendment = create_replacement(&cluster, 3);
    let leaves = vec![hearth_core::encode(&Entry::Amendment(amendment.clone()))];
    check_readers(
        &cluster,
        ENTRIES_PATH,
        encode(&EntryPage {
            log_size: 2,
            leaves,
        }),
        async |log| {
            let page = LogFollower::new(log.clone(), genesis, 1).fetch_page().await;
            assert!(
                !page
                    .entries
                    .iter()
                    .any(|entry| matches!(entry, Entry::Amendment(_)))
            );
            assert_eq!(log.get_charter().sequence, 0);
        },
    )
    .await;
    // The log is down, so the refresh asks every node.
    let overrides = serve_response(
        &cluster,
        KNOWN_AMENDMENTS_PATH,
        StatusCode::OK,
        encode(&vec![amendment]),
    );
    cluster.stop().await;
    let log = create_client(&cluster, &overrides).with_timeout(Duration::from_millis(100));
    assert_eq!(log.refresh_charter(TIMEOUT).await.unwrap_err().sequence, 1);
    assert_eq!(log.get_charter().sequence, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_of_another_network_serves_no_leaves() {
    let mut cluster = start_cluster().await;
    let mut genesis = cluster.network.genesis.clone();
    genesis.services.target_policy.min_operators += 1;
    let log = LogClient::new(cluster.http.clone(), &genesis, Default::default());
    let result = log
        .with_timeout(Duration::from_secs(1))
        .fetch_leaves(0, Duration::ZERO)
        .await;
    assert!(matches!(result, Err(LogError::Unavailable { .. })));
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_follows_replacements_and_stores_them() {
    let mut cluster = start_cluster().await;
    let directory = tempfile::tempdir().unwrap();
    let running_log = create_client(&cluster, &Default::default());
    for index in 3..6 {
        cluster.start_replica(index);
        cluster
            .append_all(&[Submission::Amendment(create_replacement(&cluster, index))])
            .await;
        cluster.log.fetch_heads().await.unwrap();
        crate::support::cluster::wait_until("the new voters", async || {
            let request = cluster
                .http
                .get([&cluster.urls[index], hearth_api::log::STATUS_PATH].concat());
            let body = hearth_io::wire::fetch_bytes(request, 1 << 20).await.ok()?;
            let status: hearth_api::log::ReplicaStatus = serde_json::from_slice(&body).ok()?;
            (status.waiting_for.is_none()
                && status
                    .voter_ids
                    .into_iter()
                    .eq(index as u64 - 2..=index as u64))
            .then_some(())
        })
        .await;
        cluster.stop_replica(index - 3).await;
        // Its charter has one replica left.
        if index == 4 {
            running_log
                .append(cluster.network.create_delegation(0, 100))
                .await
                .unwrap();
        }
        let restarted_log =
            create_client(&cluster, &Default::default()).with_charter_directory(directory.path());
        assert_eq!(restarted_log.get_charter().sequence as usize, index - 3);
        assert_eq!(
            restarted_log.fetch_heads().await.unwrap().0.sequence as usize,
            index - 2
        );
    }
    cluster.stop().await;
}
