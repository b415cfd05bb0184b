//! This is its own process, because it lowers the limit on descriptors for good.

use std::sync::Arc;

use axum::body::Body;
use axum::http::{Request, StatusCode};
use hearth_blob::{BlobDirectory, Durability, Tree, get_blob_path};
use hearth_transfer::BASE_HEADER;
use hearth_transfer::server::BlobServer;
use rustix::process::{Resource, Rlimit, setrlimit};
use tower::ServiceExt;

#[tokio::test]
async fn unread_responses_are_shed_before_they_use_up_the_descriptors() {
    let limit = Some(128);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: limit,
            maximum: limit,
        },
    )
    .unwrap();
    let root = tempfile::tempdir().unwrap();
    let directory = BlobDirectory::open(root.path(), Durability::Unsynced).unwrap();
    let [base, small, large] = [20_000, 21_000, 2 << 20].map(|size| {
        let mut contents = vec![0; size];
        blake3::Hasher::new().finalize_xof().fill(&mut contents);
        directory
            .insert_nar(&Tree::from_contents(contents).to_nar())
            .unwrap()
    });
    let router = BlobServer::with_deltas(directory, 0, Arc::new(())).create_router();
    for (blob, base_id, expected) in [
        (large, String::new(), StatusCode::OK),
        (small, base.id.to_string(), StatusCode::IM_USED),
    ] {
        let mut responses = Vec::new();
        for _ in 0..200 {
            let request =
                Request::get(format!("/{}", get_blob_path(blob.id))).header(BASE_HEADER, &base_id);
            let request = request.body(Body::empty()).unwrap();
            responses.push(router.clone().oneshot(request).await.unwrap());
        }
        assert_eq!(responses[0].status(), expected);
        assert!(
            responses
                .iter()
                .map(|response| response.status())
                .all(|status| status.is_success() || status == StatusCode::TOO_MANY_REQUESTS)
        );
        Vec::from_iter((0..64).map(|_| tempfile::tempfile().unwrap()));
    }
}
