//! The follower against replicas of which the first that it asks is faulty.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::extract::Query;
use axum::routing::get;
use hearth_api::log::{CHECKPOINT_PATH, ENTRIES_PATH, EntriesQuery, EntryPage};
use hearth_api::{LogClient, UrlOverrides};
use hearth_evidence::EvidenceService;
use hearth_io::{Borsh, CancellationToken, build_client};

use crate::build_pair;
use crate::sources::serve_router;

#[tokio::test]
async fn a_mirror_leaves_a_replica_that_corrupts_a_cosignature() {
    let (mut log, recipes) = build_pair(4);
    log.cosigned_at = Some(1);
    let wrong_cosignature = log.sign_checkpoint().signatures.remove(1);
    log.publish_release(&recipes);
    let faulty_id = Arc::new(OnceLock::new());
    let mut overrides = UrlOverrides::default();
    for replica in &log.genesis.replicas {
        let id = replica.id;
        let faulty_id = faulty_id.clone();
        let leaves = log.leaves.clone();
        let mut signed = log.sign_checkpoint();
        let wrong_cosignature = wrong_cosignature.clone();
        let get_checkpoint = move || async move {
            if *faulty_id.get_or_init(|| id) == id {
                signed.signatures[1] = wrong_cosignature;
            }
            signed.to_string()
        };
        let get_entries = move |Query(query): Query<EntriesQuery>| async move {
            Borsh(EntryPage {
                log_size: leaves.len() as u64,
                leaves: leaves[query.start as usize..].to_vec(),
            })
        };
        let router = Router::new()
            .route(CHECKPOINT_PATH, get(get_checkpoint))
            .route(ENTRIES_PATH, get(get_entries));
        let url = serve_router(router).await.to_string();
        overrides.0.insert(replica.url.clone(), url);
    }
    let http = build_client(&Default::default()).unwrap();
    let client = LogClient::new(http, &log.genesis, overrides);
    let directory = tempfile::tempdir().unwrap();
    let service = EvidenceService::open(directory.path(), log.genesis.clone()).unwrap();
    tokio::spawn(service.clone().follow_log(client, CancellationToken::new()));
    let wait_for_head = async {
        while service.get_served_size() < log.leaves.len() as u64 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait_for_head)
        .await
        .unwrap();
}
