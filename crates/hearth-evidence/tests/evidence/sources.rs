//! The follower, the routes and the client over loopback HTTP.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::extract::{Query as UrlQuery, State};
use axum::routing::{get, post};
use hearth_api::attestation::{ATTEST_PATH, Attestation, AttestationRequest};
use hearth_api::log::{CHECKPOINT_PATH, CheckpointQuery, ENTRIES_PATH, EntriesQuery, EntryPage};
use hearth_api::{LogClient, UrlOverrides};
use hearth_core::{DrawPolicy, OperatorId, Signed};
use hearth_evidence::fixture::{TestLog, derive_key, get_channel};
use hearth_evidence::*;
use hearth_io::{
    Borsh, CancellationToken, ClientOptions, HttpClient, SourceLocation, build_client,
};
use hearth_verify::Policy;
use tempfile::TempDir;
use tokio::sync::watch;

use crate::files::create_tree;
use crate::{
    Status, VerifiedGraph, assemble_bundle, build_pair, create_default_verifier, publish_pair,
};

pub(crate) async fn serve_router(router: Router) -> SourceLocation {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, router).await });
    SourceLocation::parse(&url)
}

pub(crate) fn write_mirror(log: &TestLog) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    log.write_mirror(directory.path());
    directory
}

pub(crate) fn create_client() -> HttpClient {
    build_client(&ClientOptions::default()).unwrap()
}

async fn fetch_package(
    log: &TestLog,
    sources: &[SourceLocation],
    package: &str,
) -> Result<VerifiedGraph, FetchError> {
    let verifier = create_default_verifier(log, package);
    fetch_graph(&create_client(), sources, Arc::new(verifier), |_| {}).await
}

#[tokio::test]
async fn a_mirror_a_web_server_and_a_directory_give_the_same_closure() {
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    let recipes = create_tree(2000);
    log.publish_release(&recipes);
    for index in [0, 1, 2, 4, 8, 16] {
        log.build_recipe(&recipes[index]);
    }
    let directory = write_mirror(&log);
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    let sources = [
        serve_router(service.create_router()).await,
        serve_router(
            Router::new().fallback_service(tower_http::services::ServeDir::new(directory.path())),
        )
        .await,
        SourceLocation::parse(&format!("file://{}", directory.path().display())),
    ];
    let expected = crate::verify_package(&log, &Policy::default(), "p16")
        .to_closure()
        .unwrap();
    for source in sources.chunks(1) {
        assert_eq!(
            fetch_package(&log, source, "p16")
                .await
                .unwrap()
                .to_closure()
                .unwrap(),
            expected
        );
        let result = fetch_package(&log, source, "absent").await;
        assert!(
            matches!(
                result,
                Err(FetchError::NotFound {
                    claim: LookupError::UnknownPackage(_),
                    ..
                })
            ),
            "{source:?}"
        );
        let request = SearchRequest {
            channel: get_channel(),
            release_sequence: None,
            platform: hearth_core::Platform::get_host(),
            text: "p199".into(),
        };
        let summaries = search_packages(&create_client(), source, request)
            .await
            .unwrap();
        assert_eq!(summaries.len(), 11);
    }
}

#[tokio::test]
async fn a_web_server_may_refuse_a_post_in_any_way() {
    let (log, _) = build_pair(4);
    let directory = write_mirror(&log);
    for status in [200, 302, 400, 411, 500, 502] {
        let refuse = async move || {
            (
                reqwest::StatusCode::from_u16(status).unwrap(),
                "<html></html>",
            )
        };
        let router = Router::new()
            .route(BUNDLE_PATH, post(refuse))
            .fallback_service(tower_http::services::ServeDir::new(directory.path()));
        let graph = fetch_package(&log, &[serve_router(router).await], "app").await;
        assert!(graph.unwrap().to_closure().is_ok(), "{status}");
    }
}

#[tokio::test]
async fn sources_that_stall_corrupt_deny_or_withhold_are_bypassed() {
    let (log, _) = build_pair(4);
    let verifier = create_default_verifier(&log, "app");
    let mut bundle = assemble_bundle(&log, &verifier);
    bundle.inclusion_proof.hashes[0][0] ^= 1;
    let serve_answer = |answer: Result<_, LookupError>| {
        let body = hearth_core::encode(&answer);
        serve_router(Router::new().route(BUNDLE_PATH, post(|| async { body })))
    };
    let old_mirror = write_mirror(&publish_pair(4, DrawPolicy::DEFAULT).0);
    let mirror = write_mirror(&log);
    let sources = [
        serve_router(Router::new().fallback(std::future::pending::<()>)).await,
        serve_answer(Ok(bundle)).await,
        serve_router(Router::new().fallback(|| async { "not evidence" })).await,
        serve_router(Router::new()).await,
        serve_answer(Err(LookupError::UnknownChannel(get_channel()))).await,
        SourceLocation::Directory(old_mirror.path().into()),
        SourceLocation::Directory(mirror.path().into()),
    ];
    assert!(
        fetch_package(&log, &sources, "app")
            .await
            .unwrap()
            .to_closure()
            .is_ok()
    );
    let refusal = fetch_package(&log, &sources[1..6], "app")
        .await
        .unwrap()
        .to_closure()
        .unwrap_err();
    assert_eq!(refusal.status, Status::Pending);
    let result = fetch_package(&log, &sources[1..4], "app").await;
    assert!(matches!(result, Err(FetchError::Unavailable(failures)) if failures.len() == 3));
}

#[tokio::test]
async fn oversized_and_stalled_responses_end_in_a_refusal() {
    use futures::{StreamExt, stream};
    let (log, _) = publish_pair(4, DrawPolicy::DEFAULT);
    // A bundle up to its number of leaves, and then 1 MiB of leaves in each chunk.
    let start = (log.sign_checkpoint(), None::<()>, 1u32 << 20);
    let start = hearth_core::encode(&Ok::<_, ()>(start));
    let leaf = borsh::to_vec(&(0u64, vec![0u8; (32 << 10) - 12])).unwrap();
    let [start, chunk] = [start, leaf.repeat(32)].map(|bytes| &*bytes.leak());
    let create_chunks = move |chunk_count| {
        let chunks = stream::repeat(chunk).take(chunk_count);
        stream::iter([start])
            .chain(chunks)
            .map(Ok::<_, std::convert::Infallible>)
    };
    let send_too_much = move || async move { axum::body::Body::from_stream(create_chunks(200)) };
    let stall_midstream = move || async move {
        axum::body::Body::from_stream(create_chunks(8).chain(stream::pending()))
    };
    let mirror = write_mirror(&log);
    let sources = [
        SourceLocation::Directory(mirror.path().into()),
        serve_router(Router::new().fallback(send_too_much)).await,
        serve_router(Router::new().fallback(send_too_much)).await,
        serve_router(Router::new().fallback(stall_midstream)).await,
    ];
    let refusal = fetch_package(&log, &sources, "app")
        .await
        .unwrap()
        .to_closure()
        .unwrap_err();
    assert_eq!(refusal.status, Status::Pending);
}

/// Serves the checkpoint and the entries of the latest log in `receiver`, three leaves at a time.
async fn serve_log(receiver: watch::Receiver<TestLog>) -> LogClient {
    type Log = State<watch::Receiver<TestLog>>;
    let get_checkpoint = |State(mut log): Log, UrlQuery(query): UrlQuery<CheckpointQuery>| async move {
        let has_size = |log: &TestLog| Some(log.leaves.len() as u64) >= query.min_size;
        log.wait_for(has_size)
            .await
            .map(|log| log.sign_checkpoint().to_string())
            .map_err(drop)
    };
    let get_entries = |State(log): Log, UrlQuery(query): UrlQuery<EntriesQuery>| async move {
        let leaves = &log.borrow().leaves;
        Borsh(EntryPage {
            log_size: leaves.len() as u64,
            leaves: leaves
                .iter()
                .skip(query.start as usize)
                .take(3)
                .cloned()
                .collect(),
        })
    };
    let genesis = receiver.borrow().genesis.clone();
    let router = Router::new()
        .route(CHECKPOINT_PATH, get(get_checkpoint))
        .route(ENTRIES_PATH, get(get_entries));
    let mut overrides = UrlOverrides::default();
    for replica in &genesis.replicas {
        let key = derive_key(&format!("replica-{}", replica.id));
        // These logs never diverge, so every claim is true.
        let attest_claim =
            async move |State(log): Log, Borsh(request): Borsh<AttestationRequest>| {
                let log = log.borrow();
                let attestation = Attestation {
                    request_hash: request.compute_hash(),
                    is_true: true,
                    log_size: log.leaves.len() as u64,
                    ..Attestation::default()
                };
                Borsh(Signed::new(&log.network, &key, attestation))
            };
        let router = router.clone().route(ATTEST_PATH, post(attest_claim));
        let url = serve_router(router.with_state(receiver.clone())).await;
        overrides.0.insert(replica.url.clone(), url.to_string());
    }
    LogClient::new(create_client(), &genesis, overrides)
}

#[tokio::test]
async fn a_mirror_follows_the_log_and_rebuilds_damaged_files() {
    let (mut log, recipes) = publish_pair(4, DrawPolicy::DEFAULT);
    let (sender, receiver) = watch::channel(log.clone());
    let directory = tempfile::tempdir().unwrap();
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    let sources = [serve_router(service.create_router()).await];
    tokio::spawn(service.follow_log(serve_log(receiver).await, CancellationToken::new()));
    let wait_for_log = async |log: &TestLog| {
        sender.send_replace(log.clone());
        let size = log.leaves.len() as u64;
        let served_size = fetch_served_size(
            &create_client(),
            &sources[0].to_string(),
            size,
            Duration::from_secs(30),
        )
        .await;
        assert_eq!(served_size.unwrap(), size);
    };
    for recipe in &recipes {
        wait_for_log(&log).await;
        assert!(
            fetch_package(&log, &sources, "app")
                .await
                .unwrap()
                .to_closure()
                .is_err()
        );
        log.build_recipe(recipe);
    }
    wait_for_log(&log).await;
    assert!(
        fetch_package(&log, &sources, "app")
            .await
            .unwrap()
            .to_closure()
            .is_ok()
    );

    // That bundle is final, so it may be reused after a record, but not after a release.
    let cached_size = log.leaves.len() as u64;
    let action = log.schedule_recipe(&recipes[0]);
    log.add_record(hearth_core::KeyIndex(0), action, Some(6));
    wait_for_log(&log).await;
    let graph = fetch_package(&log, &sources, "app").await.unwrap();
    assert!(graph.checkpoint.checkpoint.size >= cached_size && graph.to_closure().is_ok());
    log.publish_release(&recipes);
    wait_for_log(&log).await;
    assert_eq!(
        fetch_package(&log, &sources, "app")
            .await
            .unwrap()
            .release
            .sequence,
        2
    );

    let hash_path = directory.path().join("evidence/hashes/0");
    let original_hashes = std::fs::read(&hash_path).unwrap();
    std::fs::write(&hash_path, [0; 4096]).unwrap();
    // The client retries, so the repair may end before its last attempt.
    match fetch_package(&log, &sources, "lib").await {
        Ok(_) => assert_eq!(std::fs::read(&hash_path).unwrap(), original_hashes),
        Err(error) => assert!(error.to_string().contains("repairing"), "{error}"),
    }
    for _ in 0..2 {
        log.delegate_key(OperatorId(0));
        wait_for_log(&log).await;
    }
    assert!(
        fetch_package(&log, &sources, "app")
            .await
            .unwrap()
            .to_closure()
            .is_ok()
    );
}

#[tokio::test]
async fn a_mirror_repairs_damage_that_no_request_meets() {
    let (log, _) = build_pair(4);
    let directory = write_mirror(&log);
    let leaf_path = directory.path().join("evidence/leaves");
    let expected_bytes = std::fs::read(&leaf_path).unwrap();
    let mut damaged_bytes = expected_bytes.clone();
    *damaged_bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&leaf_path, damaged_bytes).unwrap();
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    assert_eq!(service.get_served_size(), log.leaves.len() as u64);
    let (_sender, receiver) = watch::channel(log.clone());
    tokio::spawn(
        service
            .clone()
            .follow_log(serve_log(receiver).await, CancellationToken::new()),
    );
    let wait_for_repair = async || {
        while !std::fs::read(&leaf_path).is_ok_and(|bytes| bytes == expected_bytes) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        while !service.read_leaves(0, false).await.unwrap().is_current {}
    };
    for _ in 0..2 {
        tokio::time::timeout(Duration::from_secs(60), wait_for_repair())
            .await
            .unwrap();
        assert_eq!(
            service.read_leaves(0, true).await.unwrap().leaves,
            log.leaves
        );
        std::fs::remove_dir_all(directory.path().join("evidence")).unwrap();
    }
}

#[tokio::test]
async fn only_index_runs_are_cacheable() {
    let mut log = TestLog::new(4, DrawPolicy::DEFAULT);
    log.publish_release(&create_tree(2000));
    let directory = write_mirror(&log);
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    let url = serve_router(service.create_router()).await;
    let mut runs = directory.path().join("evidence/index").read_dir().unwrap();
    let run_path = format!(
        "index/{}",
        runs.next().unwrap().unwrap().file_name().display()
    );
    for (path, status, cache_control) in [
        ("head", 200, "no-store"),
        ("leaves", 200, "no-store"),
        ("hashes/0", 200, "no-store"),
        ("index/missing", 404, "no-store"),
        (&run_path, 200, "public, max-age=31536000, immutable"),
    ] {
        let request = create_client().get(format!("{url}/evidence/{path}"));
        let response = request.send().await.unwrap();
        assert_eq!(response.status(), status, "{path}");
        assert_eq!(response.headers()["cache-control"], cache_control, "{path}");
    }
}

#[tokio::test]
async fn an_overloaded_source_is_asked_four_more_times() {
    let (log, _) = build_pair(4);
    let directory = write_mirror(&log);
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    for (refusal_count, expected_success) in [(1, true), (4, true), (5, false)] {
        let request_count = Arc::new(std::sync::atomic::AtomicUsize::new(0));
        let refuse_first = move |request, next: axum::middleware::Next| {
            let request_index = request_count.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            async move {
                if request_index < refusal_count {
                    return Err(hearth_io::HttpError::unavailable("overloaded"));
                }
                Ok(next.run(request).await)
            }
        };
        let router = service
            .create_router()
            .layer(axum::middleware::from_fn(refuse_first));
        let result = fetch_package(&log, &[serve_router(router).await], "app").await;
        assert_eq!(result.is_ok(), expected_success);
    }
}

#[tokio::test]
async fn deferring_source_costs_only_time_and_delays_no_other_answer() {
    use axum::response::IntoResponse;
    use hearth_api::mirror::{DEFERRABLE_HEADER, DEFERRED_STATUS};

    let (log, _) = build_pair(4);
    let directory = write_mirror(&log);
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    let deferral_count = Arc::new(AtomicUsize::new(0));
    let counter = deferral_count.clone();
    let defer_all = move |request: axum::extract::Request, next: axum::middleware::Next| {
        let is_deferrable = request.headers().contains_key(DEFERRABLE_HEADER);
        counter.fetch_add(is_deferrable.into(), Relaxed);
        async move {
            if is_deferrable {
                return (DEFERRED_STATUS, [("retry-after", "3600")]).into_response();
            }
            next.run(request).await
        }
    };
    let router = service.create_router();
    let deferring_router = router.clone().layer(axum::middleware::from_fn(defer_all));
    let sources = [
        serve_router(deferring_router).await,
        serve_router(router).await,
    ];
    let options = ClientOptions {
        network_timeout: Some("2s".parse().unwrap()),
        ..ClientOptions::default()
    };
    let http = build_client(&options).unwrap();
    let verifier = Arc::new(create_default_verifier(&log, "app"));
    fetch_graph(&http, &sources[..1], verifier, |_| {})
        .await
        .unwrap();
    assert_eq!(deferral_count.load(Relaxed), 1);

    let fetch_both = async {
        fetch_package(&log, &sources, "app").await.unwrap();
        fetch_package(&log, &sources, "absent").await
    };
    let result = tokio::time::timeout(Duration::from_secs(100), fetch_both).await;
    assert!(matches!(result, Ok(Err(FetchError::NotFound { .. }))));
}

#[tokio::test]
async fn a_source_cannot_hide_all_matches_of_a_search() {
    let (log, _) = build_pair(4);
    let directory = write_mirror(&log);
    let unrelated = hearth_evidence::PackageSummary {
        name: "unrelated".parse().unwrap(),
        version: "1".into(),
        description: String::new(),
    };
    for summaries in [Vec::new(), vec![unrelated]] {
        let body = hearth_core::encode(&Ok::<_, LookupError>(summaries));
        let router = axum::Router::new().fallback(async move || body);
        let sources = [
            serve_router(router).await,
            SourceLocation::Directory(directory.path().into()),
        ];
        let request = SearchRequest {
            channel: get_channel(),
            release_sequence: Some(1),
            platform: hearth_core::Platform::get_host(),
            text: "lib".into(),
        };
        let matches = search_packages(&create_client(), &sources, request)
            .await
            .unwrap();
        assert_eq!(matches[0].name.as_str(), "lib");
    }
}

#[tokio::test]
async fn a_source_cannot_add_alter_or_omit_a_match() {
    let (log, _) = build_pair(4);
    let directory = write_mirror(&log);
    let release = crate::verify_package(&log, &Policy::default(), "app").release;
    let http = create_client();
    let platform = hearth_core::Platform::get_host();
    let honest_source = SourceLocation::Directory(directory.path().into());
    let search = async |sources: &[SourceLocation]| {
        search_release(&http, sources, &release, &platform, "").await
    };
    let expected = search(std::slice::from_ref(&honest_source)).await.unwrap();
    assert_eq!(expected.len(), 2);
    for name in ["lib", "forged"] {
        let body = hearth_core::encode(&Ok::<_, LookupError>(vec![PackageSummary {
            name: name.parse().unwrap(),
            version: "9.9".into(),
            description: String::new(),
        }]));
        let served_directory = write_mirror(&log);
        let service = EvidenceService::open(served_directory.path(), log.genesis.clone());
        let router = Router::new()
            .route(SEARCH_PATH, post(async move || body))
            .fallback_service(service.create_router());
        let sources = [serve_router(router).await, honest_source.clone()];
        assert_eq!(search(&sources).await.unwrap(), expected);
        assert_eq!(
            search(&sources[..1]).await.ok(),
            (name == "lib").then(|| expected[1..].to_vec())
        );
    }
}

#[tokio::test]
async fn a_server_is_asked_again_for_a_signature_that_the_policy_requires() {
    let (log, _) = build_pair(4);
    let mut policy = Policy::default();
    policy.checkpoint.min_replicas = 4;
    let verifier = crate::create_verifier(
        &log,
        &policy,
        &Default::default(),
        crate::create_query("app"),
    );
    let early_bundle = assemble_bundle(&log, &verifier);
    let mut late_bundle = early_bundle.clone();
    let key = fixture::derive_key(&format!("replica-{}", log.charter.replicas[3].id));
    let signer = hearth_tlog::NoteSigner::new(&log.charter.origin, *key.expose_seed());
    late_bundle
        .checkpoint
        .signatures
        .push(signer.sign(&early_bundle.checkpoint.checkpoint.to_string()));
    let bodies = [late_bundle, early_bundle]
        .map(|bundle| hearth_core::encode(&Ok::<_, LookupError>(bundle)));
    let bodies = Arc::new(std::sync::Mutex::new(Vec::from(bodies)));
    let router = Router::new().route(
        BUNDLE_PATH,
        post(async move || bodies.lock().unwrap().pop().unwrap()),
    );
    let sources = [serve_router(router).await];
    fetch_graph(&create_client(), &sources, Arc::new(verifier), |_| {})
        .await
        .unwrap();
}

#[tokio::test]
async fn load_balancer_with_a_lagging_or_busy_server_is_asked_again() {
    let (log, _) = build_pair(4);
    let verifier = create_default_verifier(&log, "app");
    let encode_answer = |answer: Result<_, LookupError>| hearth_core::encode(&answer);
    let directory = write_mirror(&log);
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    let old_log = publish_pair(4, DrawPolicy::DEFAULT).0;
    for (status, body) in [
        (
            200,
            encode_answer(Err(LookupError::UnknownPackage("app".parse().unwrap()))),
        ),
        (200, encode_answer(Ok(assemble_bundle(&old_log, &verifier)))),
        (429, Vec::new()),
    ] {
        let failure = (reqwest::StatusCode::from_u16(status).unwrap(), body);
        let failure = Arc::new(parking_lot::Mutex::new(Some(failure)));
        let fail_once = move |request, next: axum::middleware::Next| {
            let failure = failure.lock().take();
            async move {
                match failure {
                    Some(failure) => Err(failure),
                    None => Ok(next.run(request).await),
                }
            }
        };
        let source = serve_router(
            service
                .create_router()
                .layer(axum::middleware::from_fn(fail_once)),
        )
        .await;
        let graph = fetch_package(&log, &[source], "app").await;
        assert!(graph.unwrap().to_closure().is_ok(), "{status}");
    }
}

/// Serves `body` at 100 kB/s, and counts the bytes in `sent_bytes`.
async fn serve_slowly(body: bytes::Bytes, sent_bytes: Arc<AtomicUsize>) -> SourceLocation {
    use futures::{StreamExt, stream};
    let send_body = async move || {
        let length = [(reqwest::header::CONTENT_LENGTH, body.len())];
        let chunks = Vec::from_iter(body.chunks(5_000).map(|chunk| body.slice_ref(chunk)));
        let chunks = stream::iter(chunks).then(async |chunk| {
            tokio::time::sleep(Duration::from_millis(50)).await;
            chunk
        });
        let chunks = chunks.inspect(move |chunk| _ = sent_bytes.fetch_add(chunk.len(), Relaxed));
        (
            length,
            axum::body::Body::from_stream(chunks.map(std::io::Result::Ok)),
        )
    };
    serve_router(Router::new().route(SEARCH_PATH, post(send_body))).await
}

#[tokio::test]
async fn slow_sources_send_a_large_answer_about_once_and_a_leading_liar_is_overtaken() {
    let summaries = vec![PackageSummary {
        name: "lib".parse().unwrap(),
        version: "1".into(),
        description: "x".repeat(500_000),
    }];
    let body = bytes::Bytes::from(hearth_core::encode(&Ok::<_, LookupError>(&summaries)));
    let search = async |first_body: bytes::Bytes| {
        let sent_bytes = Arc::new(AtomicUsize::new(0));
        let mut sources = Vec::new();
        for body in [first_body, body.clone(), body.clone()] {
            sources.push(serve_slowly(body, sent_bytes.clone()).await);
        }
        let request = SearchRequest {
            channel: get_channel(),
            release_sequence: Some(1),
            platform: hearth_core::Platform::get_host(),
            text: "lib".into(),
        };
        assert_eq!(
            search_packages(&create_client(), &sources, request)
                .await
                .unwrap(),
            summaries
        );
        sent_bytes.load(Relaxed)
    };
    let (honest_bytes, liar_bytes) =
        tokio::join!(search(body.clone()), search(vec![0; 8 << 20].into()));
    assert!(honest_bytes < 2 * body.len(), "{honest_bytes}");
    assert!(liar_bytes < 8 * body.len(), "{liar_bytes}");
}

#[tokio::test]
async fn a_mirror_downloads_leaves_without_a_head_again_once_the_log_answers() {
    let (log, _) = build_pair(4);
    let directory = write_mirror(&log);
    std::fs::remove_file(directory.path().join("evidence/head")).unwrap();
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    let (_sender, receiver) = watch::channel(log.clone());
    let client = serve_log(receiver).await;
    tokio::spawn(service.clone().follow_log(client, CancellationToken::new()));
    wait_for_size(&service, log.leaves.len()).await;
}

async fn wait_for_size(service: &EvidenceService, size: usize) {
    let wait = async {
        while service.get_served_size() != size as u64 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait)
        .await
        .unwrap();
}

#[tokio::test]
async fn a_head_whose_last_leaf_is_lost_does_not_replace_the_synced_head() {
    let (mut log, _) = build_pair(4);
    let directory = write_mirror(&log);
    let get_path = |name| directory.path().join("evidence").join(name);
    let synced_head = std::fs::read(get_path("head")).unwrap();
    let synced_size = log.leaves.len();
    std::fs::write(get_path("synced-head"), &synced_head).unwrap();
    log.delegate_key(OperatorId(0));
    log.write_mirror(directory.path());
    let mut leaves = std::fs::read(get_path("leaves")).unwrap();
    *leaves.last_mut().unwrap() ^= 1;
    std::fs::write(get_path("leaves"), leaves).unwrap();
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    assert_eq!(service.get_served_size(), log.leaves.len() as u64);
    // Every replica has lost its data.
    let url = serve_router(Router::new()).await.to_string();
    let urls = log
        .genesis
        .replicas
        .iter()
        .map(|each| (each.url.clone(), url.clone()));
    let client = LogClient::new(create_client(), &log.genesis, UrlOverrides(urls.collect()));
    let client = client.with_timeout(Duration::from_millis(100));
    tokio::spawn(service.clone().follow_log(client, CancellationToken::new()));
    wait_for_size(&service, synced_size).await;
    assert_eq!(std::fs::read(get_path("synced-head")).unwrap(), synced_head);
}
