//! The cache between mock upstream servers and its readers.

mod volunteers;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn};
use axum::response::Html;
use axum::routing::get;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use hearth_blob::{BlobDirectory, Durability, Tree, get_blob_path};
use hearth_core::BlobId;
use hearth_evidence::fixture::TestLog;
use hearth_io::{CancellationToken, Listener, build_client};
use hearth_mirror::cache;
use hearth_transfer::server::{BlobServer, Fill, ServerHooks};
use hearth_transfer::{Fetcher, PlacementKey, Source, SourceRole};

fn bind_listener() -> Listener {
    Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap()
}

fn start_server(router: Router) -> String {
    let listener = bind_listener();
    let url = listener.get_url();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    url
}

fn start_cache(upstream: Vec<String>) -> (String, tempfile::TempDir) {
    start_cache_on(bind_listener(), upstream)
}

fn start_cache_on(listener: Listener, upstream: Vec<String>) -> (String, tempfile::TempDir) {
    let root = tempfile::tempdir().unwrap();
    let config = cache::Config {
        listen: listener.get_address(),
        tls: None,
        data_directory: root.path().into(),
        upstream: upstream.iter().map(|text| text.parse().unwrap()).collect(),
        trust_file: None,
        url_overrides: Default::default(),
        max_bytes: 1 << 20,
        memory_cache_bytes: 0,
    };
    let url = listener.get_url();
    tokio::spawn(cache::serve(config, listener, CancellationToken::new()));
    (url, root)
}

/// Returns the status and the `Cache-Control` header.
async fn fetch_head(url: String) -> (u16, String) {
    let http = build_client(&Default::default()).unwrap();
    let response = http.get(url).send().await.unwrap();
    let cache_control = response.headers()[header::CACHE_CONTROL].to_str().unwrap();
    (response.status().as_u16(), cache_control.to_owned())
}

#[tokio::test(flavor = "multi_thread")]
async fn leaves_an_upstream_that_refuses_in_any_way() {
    let get_head = async || ([(header::CACHE_CONTROL, "no-cache")], "head");
    let healthy_url = start_server(Router::new().route("/evidence/head", get(get_head)));
    for status in [200, 302, 400, 401, 403, 404, 410, 429, 500] {
        let status = StatusCode::from_u16(status).unwrap();
        let refusing_url = start_server(Router::new().fallback(async move || (status, Html(""))));
        let (url, _root) = start_cache(vec![refusing_url, healthy_url.clone()]);
        assert_eq!(
            fetch_head(format!("{url}/evidence/head")).await,
            (200, "no-cache".into())
        );
        assert_eq!(
            fetch_head(format!("{url}/evidence/absent")).await,
            (404, "no-store".into())
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn machines_behind_one_cache_download_a_slow_blob_once() {
    let root = tempfile::tempdir().unwrap();
    let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
    let blob = directory
        .insert_nar(&Tree::from_contents("input").to_nar())
        .unwrap();
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let delay_response = from_fn(move |request: axum::extract::Request, next: Next| {
        counter.fetch_add(
            usize::from(request.uri().path() != "/evidence/head"),
            Relaxed,
        );
        async {
            // Longer than the cache holds a request.
            tokio::time::sleep(Duration::from_secs(3)).await;
            next.run(request).await
        }
    });
    let router = BlobServer::new(directory, 0, Arc::new(())).create_router();
    let mirror_url = start_server(router.layer(delay_response));
    let (url, _root) = start_cache(vec![mirror_url.clone()]);
    let fetch_input = async |_| {
        let sources = vec![
            Source::parse(&mirror_url),
            Source::new(&url, SourceRole::Cache),
        ];
        let fetcher = Fetcher::new(build_client(&Default::default()).unwrap(), sources);
        fetcher.fetch_nar(blob).await.unwrap();
    };
    futures::future::join_all((0..4).map(fetch_input)).await;
    assert_eq!(request_count.load(Relaxed), 1);

    let get_url = |id| format!("{url}/{}", get_blob_path(id));
    assert!(fetch_head(get_url(blob.id)).await.1.contains("immutable"));
    assert_eq!(
        fetch_head(get_url(BlobId([0; 32]))).await,
        (404, "no-store".into())
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn reaches_a_healthy_upstream_after_two_hung_ones_within_the_timeout_of_a_client() {
    let mut urls = Vec::from(
        [(); 2].map(|()| start_server(Router::new().fallback(std::future::pending::<()>))),
    );
    urls.push(start_server(Router::new().fallback(async || "head")));
    let (url, _root) = start_cache(urls);
    let response = tokio::time::timeout(
        Duration::from_secs(8),
        fetch_head(format!("{url}/evidence/head")),
    );
    assert_eq!(response.await.unwrap().0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn caches_that_list_each_other_end_a_request_after_one_cycle() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let mirror_url = start_server(Router::new().fallback(async move || {
        counter.fetch_add(1, Relaxed);
        StatusCode::NOT_FOUND
    }));
    let listener = bind_listener();
    let (other_url, _other_root) = start_cache(vec![listener.get_url(), mirror_url.clone()]);
    let (url, _root) = start_cache_on(listener, vec![other_url, mirror_url]);
    let http = build_client(&Default::default()).unwrap();
    let blob_url = format!("{url}/{}", get_blob_path(BlobId([0; 32])));
    let create_requests: [&dyn Fn() -> hearth_io::RequestBuilder; 3] = [
        &|| http.get(&blob_url).header("hearth-size", 100),
        &|| http.get(&blob_url),
        &|| http.get(format!("{url}/evidence/head")),
    ];
    for create_request in create_requests {
        // A cache answers 202 after 2 s, which a loaded machine may need.
        let mut status = StatusCode::ACCEPTED;
        for _ in 0..4 {
            if status == StatusCode::ACCEPTED {
                status = create_request().send().await.unwrap().status();
            }
        }
        assert_eq!(status, StatusCode::NOT_FOUND);
    }
    assert!(request_count.load(Relaxed) <= 20, "{request_count:?}");
}

#[tokio::test]
async fn a_blob_that_is_evicted_right_after_its_fill_is_pending() {
    struct EvictingHooks;
    impl ServerHooks for EvictingHooks {
        fn fill_blob(
            &self,
            _: BlobId,
            _: Option<u64>,
            _: Option<PlacementKey>,
        ) -> BoxFuture<'_, Fill> {
            Box::pin(async { Fill::Done })
        }
    }
    let root = tempfile::tempdir().unwrap();
    let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
    let url = start_server(BlobServer::new(directory, 0, Arc::new(EvictingHooks)).create_router());
    let (status, _) = fetch_head(format!("{url}/{}", get_blob_path(BlobId([0; 32])))).await;
    assert_eq!(status, 202);
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_no_evidence_of_a_lagging_upstream_although_the_current_one_is_slow() {
    let mut log = TestLog::new(3, hearth_core::DrawPolicy::DEFAULT);
    let root = tempfile::tempdir().unwrap();
    let mut urls = Vec::new();
    let mut heads = Vec::new();
    for (cosigned_at, delay_ms) in [(1000, 0), (1060, 700)] {
        log.admit_operators(1);
        log.cosigned_at = Some(cosigned_at);
        log.write_mirror(root.path());
        let head = std::fs::read(root.path().join("evidence/head")).unwrap();
        heads.push(head.clone());
        urls.push(start_server(Router::new().fallback(async move || {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            head
        })));
    }
    let (url, _root) = start_cache(urls);
    let http = build_client(&Default::default()).unwrap();
    for request in [
        http.get(format!("{url}/evidence/head")),
        http.post(format!("{url}/v1/bundle")),
    ] {
        assert!(request.send().await.unwrap().bytes().await.unwrap() == heads[1]);
    }
}

/// Returns the body of a `POST` through the cache at `url`, or `None` if it fails.
async fn fetch_bundle(url: &str) -> Option<String> {
    let http = build_client(&Default::default()).unwrap();
    let request = http
        .post(format!("{url}/v1/bundle"))
        .timeout(Duration::from_secs(60));
    request
        .send()
        .await
        .ok()?
        .error_for_status()
        .ok()?
        .text()
        .await
        .ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn bundle_requests_reach_every_upstream() {
    let names = ["first", "second", "third"];
    let urls = names.map(|name| start_server(Router::new().fallback(async move || name)));
    let (url, _root) = start_cache(urls.into());
    let mut bodies = std::collections::BTreeSet::new();
    for _ in 0..12 {
        bodies.extend(fetch_bundle(&url).await);
    }
    assert_eq!(Vec::from_iter(bodies), names);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upstream_whose_body_stalls_is_left() {
    let stall_body = async || {
        Body::from_stream(stream::iter([std::io::Result::Ok("start")]).chain(stream::pending()))
    };
    let (url, _root) = start_cache(vec![
        start_server(Router::new().route("/v1/bundle", axum::routing::post(stall_body))),
        start_server(Router::new().fallback(async || "bundle")),
    ]);
    fetch_bundle(&url).await;
    for _ in 0..2 {
        assert_eq!(fetch_bundle(&url).await.as_deref(), Some("bundle"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bundle_request_outlasts_the_queue_of_a_busy_upstream() {
    let delay_bundle = async || {
        tokio::time::sleep(Duration::from_secs(7)).await;
        "bundle"
    };
    let (url, _root) = start_cache(vec![start_server(Router::new().fallback(delay_bundle))]);
    assert_eq!(fetch_bundle(&url).await.as_deref(), Some("bundle"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_small_fill_does_not_wait_behind_large_ones() {
    let root = tempfile::tempdir().unwrap();
    let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
    let blob = directory
        .insert_nar(&Tree::from_contents("small").to_nar())
        .unwrap();
    // It never delivers a large blob, and never fails.
    let defer_large_blobs = from_fn(
        move |request: axum::extract::Request, next: Next| async move {
            if request
                .headers()
                .get("hearth-size")
                .is_some_and(|size| size == "200000")
            {
                return Err(StatusCode::ACCEPTED);
            }
            Ok(next.run(request).await)
        },
    );
    let router = BlobServer::new(directory, 0, Arc::new(())).create_router();
    let (url, _root) = start_cache(vec![start_server(router.layer(defer_large_blobs))]);
    let http = build_client(&Default::default()).unwrap();
    let request_blob = async |id, size: u64| {
        let request = http.get(format!("{url}/{}", get_blob_path(id)));
        request
            .header("hearth-size", size)
            .send()
            .await
            .unwrap()
            .status()
    };
    futures::future::join_all((0..8).map(|index| request_blob(BlobId([index; 32]), 200_000))).await;
    let mut statuses = Vec::new();
    while statuses.len() < 10 && statuses.last() != Some(&StatusCode::OK) {
        statuses.push(request_blob(blob.id, blob.size).await);
    }
    assert_eq!(statuses.last(), Some(&StatusCode::OK));
}
