use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use axum::extract::Request;
use axum::http::{Method, header::RANGE};
use axum::middleware::{Next, from_fn};
use axum::response::IntoResponse;
use hearth_blob::{BlobDirectory, Durability, FRAME_BYTES, Tree, get_header_size};
use hearth_io::{CancellationToken, Listener};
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
