use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::extract::Request;
use axum::http::{Method, header::RANGE};
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use hearth_blob::{BlobDirectory, Durability, FRAME_BYTES, Tree, get_header_size};
use hearth_io::{Borsh, CancellationToken, Listener};
use hearth_transfer::Source;
use hearth_transfer::server::BlobServer;
use tempfile::TempDir;

use super::*;
use crate::node::tests::{open_configured_mirror, open_mirror};

/// Gives `mirror` one peer, which stores the returned blob of 40 frames. The peer answers 503 to each
/// download for which `should_fail` holds. Its argument is whether the range follows the first frame.
fn start_peer(
    mirror: &Mirror,
    should_fail: impl Fn(bool) -> bool + Clone + Send + Sync + 'static,
) -> (TempDir, BlobRef) {
    let root = tempfile::tempdir().unwrap();
    let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
    let nar = Tree::from_contents(vec![1; 40 * FRAME_BYTES]).to_nar();
    let blob = directory.insert_nar(&nar).unwrap();
    let filter_request = move |request: Request, next: Next| {
        let start = request.headers().get(RANGE).and_then(|range| {
            let text = range.to_str().ok()?.strip_prefix("bytes=")?;
            text.split_once('-')?.0.parse().ok()
        });
        let is_later_range = start > Some(get_header_size(blob.size));
        let is_failure = request.method() == Method::GET && should_fail(is_later_range);
        async move {
            if is_failure {
                StatusCode::SERVICE_UNAVAILABLE.into_response()
            } else {
                next.run(request).await
            }
        }
    };
    let router = BlobServer::new(directory, 0, Arc::new(())).create_router();
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let sources = vec![Source::parse(&listener.get_url())];
    mirror.output_fetcher.set_sources(sources);
    let router = router.layer(from_fn(filter_request));
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    (root, blob)
}

#[tokio::test]
async fn a_copy_continues_after_its_only_source_has_failed() {
    let (_root, mirror) = open_mirror();
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let should_fail = move |is_later_range| is_later_range && counter.fetch_add(1, SeqCst) < 3;
    let (_peer_root, blob) = start_peer(&mirror, should_fail);
    let result = mirror.fetch_blob(&mirror.output_fetcher, blob).await;
    result.unwrap();
    assert!(request_count.load(SeqCst) > 3);
}

#[tokio::test]
async fn a_blob_that_does_not_fit_is_not_downloaded() {
    let (_root, mirror) = open_configured_mirror(|config| config.min_free_bytes = Some(1 << 60));
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let count_request = move |_| {
        counter.fetch_add(1, SeqCst);
        false
    };
    let (_peer_root, blob) = start_peer(&mirror, count_request);
    let result = mirror.fetch_blob(&mirror.output_fetcher, blob).await;
    assert!(matches!(result, Err(FetchError::Destination { .. })));
    assert_eq!(request_count.load(SeqCst), 0);
}

/// Starts a peer that states which of its `blob_count` blobs it stores, and returns its URL and those blobs.
/// If it `is_slow`, it answers no download.
fn start_queried_peer(root: &TempDir, blob_count: usize, is_slow: bool) -> (String, Vec<BlobRef>) {
    let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
    let insert_blob = |number| {
        let nar = Tree::from_contents(format!("{is_slow} {number}").into_bytes()).to_nar();
        directory.insert_nar(&nar).unwrap()
    };
    let blobs = Vec::from_iter((0..blob_count).map(insert_blob));
    let stored_ids = HashSet::<_>::from_iter(blobs.iter().map(|blob| blob.id));
    let list_states = async move |Borsh(ids): Borsh<Vec<BlobId>>| {
        let get_state = |id| {
            stored_ids
                .get(id)
                .map_or(BlobState::Missing, |_| BlobState::Stored)
        };
        Borsh(Vec::from_iter(ids.iter().map(get_state)))
    };
    let router = if is_slow {
        axum::Router::new().fallback(std::future::pending::<()>)
    } else {
        BlobServer::new(directory, 0, Arc::new(())).create_router()
    };
    let router = router.route(BLOB_STATES_PATH, axum::routing::post(list_states));
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let url = listener.get_url();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    (url, blobs)
}

#[tokio::test]
async fn a_slow_peer_delays_only_the_blobs_that_no_other_peer_stores() {
    let (_root, mirror) = open_mirror();
    let peer_roots = [(); 2].map(|()| tempfile::tempdir().unwrap());
    // These would hold every slot for minutes.
    let (slow_url, slow_blobs) = start_queried_peer(&peer_roots[0], 3000, true);
    let (fast_url, fast_blobs) = start_queried_peer(&peer_roots[1], 100, false);
    let mut charter = mirror.placement.read().charter.clone();
    charter.services.mirror_urls = vec![slow_url, fast_url];
    mirror.adopt_charter(charter, &[]);
    let retention = Retention::Recomputable(hearth_core::ActionId([0; 32]));
    for &blob in slow_blobs.iter().chain(&fast_blobs) {
        let row = mirror
            .store
            .update(|update| update.retain_blob(blob, retention, || 0));
        mirror.queue_blob(blob.id, row.unwrap().unwrap(), Cause::Request);
    }
    let wait_for_copies = async {
        while !fast_blobs
            .iter()
            .all(|blob| mirror.store.is_stored(blob.id))
        {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = mirror.run_repairs() => unreachable!("the repairs run forever"),
        result = tokio::time::timeout(Duration::from_secs(60), wait_for_copies) => result.unwrap(),
    }
}
