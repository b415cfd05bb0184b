//! `LogClient` against scripted replicas on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use axum::extract::Query;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use futures::StreamExt;
use hearth_api::attestation::{ATTEST_PATH, Attestation, AttestationRequest};
use hearth_api::log::{
    AppendResult, ENTRIES_PATH, EntriesQuery, EntryPage, KNOWN_AMENDMENTS_PATH, LEADER_HEADER,
    NETWORK_HEADER, STATUS_PATH,
};
use hearth_api::{LogClient, LogError, LogFollower, UrlOverrides};
use hearth_io::{Borsh, CancellationToken, ClientOptions, Listener, build_client};

use crate::support::cluster::Cluster;

#[derive(Clone, Copy)]
enum Script {
    Silent,
    Unavailable,
    Overloaded,
    /// Sends 1 MiB within 1.6 s.
    SlowLink,
    /// Sends 160 kB/s without end.
    Streaming,
    Follow {
        leader_id: u64,
    },
    Lead {
        delay: Duration,
    },
}

/// Returns a client and each replica's count of requests other than probes and charter refreshes.
fn start_replicas(scripts: &[Script]) -> (LogClient, Vec<Arc<AtomicUsize>>) {
    start_counted_replicas(scripts, &Arc::default())
}

/// As [`start_replicas`], and adds every request to `total_count`.
fn start_counted_replicas(
    scripts: &[Script],
    total_count: &Arc<AtomicUsize>,
) -> (LogClient, Vec<Arc<AtomicUsize>>) {
    let start = |&script: &Script| {
        let count = Arc::new(AtomicUsize::new(0));
        let handler_count = count.clone();
        let answer = async move || {
            handler_count.fetch_add(1, SeqCst);
            match script {
                Script::Unavailable => StatusCode::SERVICE_UNAVAILABLE.into_response(),
                Script::Overloaded => StatusCode::TOO_MANY_REQUESTS.into_response(),
                Script::SlowLink => {
                    let chunks = futures::stream::iter(0..64).then(async |_| {
                        tokio::time::sleep(Duration::from_millis(25)).await;
                        std::io::Result::Ok(vec![0u8; 16 << 10])
                    });
                    axum::body::Body::from_stream(chunks).into_response()
                }
                Script::Streaming => {
                    let chunks = futures::stream::repeat(()).then(async |()| {
                        tokio::time::sleep(Duration::from_millis(50)).await;
                        std::io::Result::Ok(vec![0u8; 8000])
                    });
                    axum::body::Body::from_stream(chunks).into_response()
                }
                Script::Silent => std::future::pending().await,
                Script::Follow { leader_id } => (
                    StatusCode::MISDIRECTED_REQUEST,
                    [(LEADER_HEADER, leader_id)],
                )
                    .into_response(),
                Script::Lead { delay } => {
                    tokio::time::sleep(delay).await;
                    Borsh(Vec::<AppendResult>::new()).into_response()
                }
            }
        };
        let answer_probe = async move || {
            if matches!(script, Script::Silent) {
                std::future::pending::<()>().await;
            }
        };
        let total_count = total_count.clone();
        let count_request = move |request: axum::extract::Request| {
            total_count.fetch_add(1, SeqCst);
            std::future::ready(request)
        };
        let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
        let url = listener.get_url();
        tokio::spawn(
            listener.serve(
                axum::Router::new()
                    .route(STATUS_PATH, axum::routing::get(answer_probe))
                    .route(ATTEST_PATH, axum::routing::post(answer_probe))
                    .route(KNOWN_AMENDMENTS_PATH, axum::routing::get(answer_probe))
                    .fallback(answer)
                    .layer(axum::middleware::map_request(count_request)),
                CancellationToken::new(),
            ),
        );
        (url, count)
    };
    let (urls, counts): (Vec<_>, _) = scripts.iter().map(start).unzip();
    let http = build_client(&ClientOptions::default()).unwrap();
    (
        LogClient::new(
            http,
            &crate::support::Network::new(&urls).genesis,
            Default::default(),
        ),
        counts,
    )
}

#[tokio::test]
async fn silent_replicas_are_overtaken_and_then_skipped() {
    let (log, counts) = start_replicas(&[
        Script::Silent,
        Script::Silent,
        Script::Lead {
            delay: Duration::ZERO,
        },
    ]);
    log.append_batch(&[]).await.unwrap();
    for _ in 0..10 {
        log.append_batch(&[]).await.unwrap();
    }
    assert_eq!([counts[0].load(SeqCst), counts[1].load(SeqCst)], [1, 1]);
}

#[tokio::test]
async fn a_slow_leader_gets_the_request_once() {
    let follower = Script::Follow { leader_id: 2 };
    let (log, counts) = start_replicas(&[
        follower,
        follower,
        Script::Lead {
            delay: Duration::from_millis(900),
        },
    ]);
    log.append_batch(&[]).await.unwrap();
    assert_eq!(counts[2].load(SeqCst), 1);
}

#[tokio::test]
async fn a_paced_client_adds_few_requests_to_a_slow_or_leaderless_log() {
    let mut slow_log = [Script::Follow { leader_id: 0 }; 5];
    slow_log[0] = Script::Lead {
        delay: Duration::from_secs(2),
    };
    for (scripts, succeeds) in [(slow_log, true), ([Script::Unavailable; 5], false)] {
        let total_count = Arc::default();
        let log = start_counted_replicas(&scripts, &total_count)
            .0
            .with_paced_retries();
        let timeout = Duration::from_secs(if succeeds { 30 } else { 3 });
        let result = log.with_timeout(timeout).append_batch(&[]).await;
        assert_eq!(result.is_ok(), succeeds);
        // The shortest delays give 15 attempts in 3 s.
        assert!(total_count.load(SeqCst) <= 16, "{total_count:?}");
    }
}

#[tokio::test]
async fn a_paced_client_overtakes_a_silent_leader() {
    let leader = Script::Lead {
        delay: Duration::ZERO,
    };
    let (log, counts) = start_replicas(&[Script::Silent, Script::Follow { leader_id: 2 }, leader]);
    log.with_paced_retries().append_batch(&[]).await.unwrap();
    assert_eq!(counts[0].load(SeqCst), 1);
}

#[tokio::test]
async fn an_overloaded_leader_gets_the_request_again_only_after_a_backoff() {
    let follower = Script::Follow { leader_id: 0 };
    let (log, counts) = start_replicas(&[Script::Overloaded, follower, follower]);
    let log = log.with_timeout(Duration::from_secs(1));
    log.append_batch(&[]).await.unwrap_err();
    // The delays are at least 125, 250 and 500 ms, and the last attempt is at the deadline.
    assert!(counts[0].load(SeqCst) <= 5, "{counts:?}");
}

#[tokio::test]
async fn a_follower_forwards_the_appends_of_a_client_that_cannot_reach_the_leader() {
    let mut cluster = Cluster::start(3, Default::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    let silent_url = start_replicas(&[Script::Silent]).0.list_urls().remove(0);
    let closed_url = cluster.urls[3].clone();
    for (action, url) in (0..).zip([silent_url, closed_url]) {
        let leader_url = cluster.urls[cluster.find_leader().await].clone();
        let overrides = UrlOverrides([(leader_url, url)].into());
        cluster.log = LogClient::new(cluster.http.clone(), &cluster.network.genesis, overrides);
        cluster.accept_actions(action..action + 1).await;
        cluster.wait_for_verdict(0, action, "accepted").await;
    }
    cluster.stop().await;
}

#[tokio::test]
async fn a_response_that_keeps_arriving_outlasts_the_timeout() {
    let log = start_replicas(&[Script::SlowLink])
        .0
        .with_timeout(Duration::from_secs(1));
    assert_eq!(log.get("/", Duration::ZERO).await.unwrap().len(), 1 << 20);
}

#[tokio::test]
async fn a_response_that_keeps_arriving_is_requested_once() {
    let (log, counts) = start_replicas(&[Script::SlowLink; 3]);
    log.get("/", Duration::ZERO).await.unwrap();
    assert_eq!(
        counts.iter().map(|count| count.load(SeqCst)).sum::<usize>(),
        1
    );
}

#[tokio::test]
async fn a_replica_that_streams_without_end_is_overtaken_and_then_skipped() {
    let leader = Script::Lead {
        delay: Duration::ZERO,
    };
    let (log, counts) = start_replicas(&[Script::Streaming, Script::Unavailable, leader]);
    for _ in 0..3 {
        let call = tokio::time::timeout(Duration::from_secs(30), log.append_batch(&[]));
        call.await.unwrap().unwrap();
    }
    assert_eq!(counts[0].load(SeqCst), 1);
}

#[tokio::test]
async fn a_call_ends_when_no_replica_can_answer() {
    for scripts in [
        [Script::Silent; 2],
        [
            Script::Follow { leader_id: 1 },
            Script::Follow { leader_id: 0 },
        ],
    ] {
        let log = start_replicas(&scripts)
            .0
            .with_timeout(Duration::from_millis(200));
        assert!(matches!(
            log.append_batch(&[]).await,
            Err(LogError::Unavailable { .. })
        ));
    }
}

#[tokio::test]
async fn a_minority_that_names_its_old_leader_does_not_hold_the_call() {
    let follower = Script::Follow { leader_id: 0 };
    let leader = Script::Lead {
        delay: Duration::ZERO,
    };
    for old_leader in [
        Script::Silent,
        Script::Unavailable,
        Script::Follow { leader_id: 1 },
    ] {
        start_replicas(&[old_leader, follower, leader])
            .0
            .append_batch(&[])
            .await
            .unwrap();
    }
}

/// Starts replica `id` of a log that gains an entry every 20 ms from `origin` on. It has each entry
/// after `lag`, and reads a request after `delay`. Returns its URL.
fn start_late_replica(id: u32, origin: Instant, lag: Duration, delay: Duration) -> String {
    let get_size = move || origin.elapsed().saturating_sub(lag).as_millis() as u64 / 20;
    let genesis = crate::support::Network::new(&["http://127.0.0.1:1".into()]).genesis;
    let leaf = hearth_core::encode(&hearth_core::Entry::Genesis(genesis.into()));
    let get_entries = async move |Query(query): Query<EntriesQuery>| {
        tokio::time::sleep(delay).await;
        while get_size() <= query.start {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let log_size = get_size();
        let leaves = vec![leaf; (log_size - query.start) as usize];
        Borsh(EntryPage { log_size, leaves })
    };
    let attest_claim =
        async move |headers: HeaderMap, Borsh(request): Borsh<AttestationRequest>| {
            tokio::time::sleep(delay).await;
            while get_size() < request.log_size {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
            let attestation = Attestation {
                request_hash: request.compute_hash(),
                is_true: true,
                is_latest: true,
                log_size: get_size(),
                ..Attestation::default()
            };
            let network = headers[NETWORK_HEADER].to_str().unwrap().parse().unwrap();
            let key = crate::support::create_key("replica", id);
            Borsh(hearth_core::Signed::new(&network, &key, attestation))
        };
    let get_status = async move || {
        axum::Json(serde_json::json!({
            "replica_id": 0, "verifier_key": "", "role": "follower", "term": 1, "voter_ids": [],
            "log_size": get_size(),
        }))
    };
    let router = axum::Router::new()
        .route(ENTRIES_PATH, axum::routing::get(get_entries))
        .route(ATTEST_PATH, axum::routing::post(attest_claim))
        .route(STATUS_PATH, axum::routing::get(get_status));
    let listener = Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let url = listener.get_url();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    url
}

#[tokio::test]
async fn a_follower_leaves_a_replica_that_answers_but_is_late() {
    let follow_log = async |lag, delay, requires_attestation| {
        let origin = Instant::now() - Duration::from_secs(6);
        // The late replica also attests late, so attestation needs a majority without it.
        let replica_count = if requires_attestation { 3 } else { 2 };
        let mut urls = vec![start_late_replica(0, origin, lag, delay)];
        urls.extend(
            (1..replica_count)
                .map(|id| start_late_replica(id, origin, Duration::ZERO, Duration::ZERO)),
        );
        let genesis = crate::support::Network::new(&urls).genesis;
        let http = build_client(&ClientOptions::default()).unwrap();
        let mut follower = loop {
            // A new client prefers a random replica.
            let log = LogClient::new(http.clone(), &genesis, Default::default());
            let min_size = (origin.elapsed() + delay / 2 - lag / 2).as_millis() as u64 / 20;
            let page = log.fetch_leaves(0, Duration::from_secs(1)).await.unwrap();
            if (page.log_size < min_size) == delay.is_zero() {
                break LogFollower::new(log, &genesis, 0);
            }
        };
        follower.set_attestation(requires_attestation);
        loop {
            let started_at = Instant::now();
            let page = follower.fetch_page().await;
            let age = origin.elapsed() - Duration::from_millis(20 * page.log_size);
            if age + started_at.elapsed() < lag + delay {
                return;
            }
        }
    };
    let faults = async {
        tokio::join!(
            follow_log(Duration::from_secs(3), Duration::ZERO, true),
            follow_log(Duration::ZERO, Duration::from_secs(1), true),
            follow_log(Duration::from_secs(3), Duration::ZERO, false),
            follow_log(Duration::ZERO, Duration::from_secs(1), false)
        )
    };
    tokio::time::timeout(Duration::from_secs(60), faults)
        .await
        .unwrap();
}
