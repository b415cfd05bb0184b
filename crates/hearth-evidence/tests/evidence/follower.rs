//! The follower against replicas of which the first that it asks is faulty.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::extract::Query;
use axum::routing::{MethodRouter, get};
use hearth_api::log::{CHECKPOINT_PATH, CheckpointQuery, ENTRIES_PATH, EntriesQuery, EntryPage};
use hearth_api::{LogClient, UrlOverrides};
use hearth_evidence::EvidenceService;
use hearth_evidence::fixture::TestLog;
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
        let mut signed = log.sign_checkpoint();
        let wrong_cosignature = wrong_cosignature.clone();
        let get_checkpoint = move || async move {
            if *faulty_id.get_or_init(|| id) == id {
                signed.signatures[1] = wrong_cosignature;
            }
            signed.to_string()
        };
        let url = serve_replica(&log, get(get_checkpoint)).await;
        overrides.0.insert(replica.url.clone(), url);
    }
    wait_for_head(&log, overrides, Duration::from_secs(30)).await;
}

#[tokio::test]
async fn a_mirror_finds_the_only_current_replica_after_one_that_is_cut_off() {
    let (mut log, recipes) = build_pair(4);
    let old_checkpoint = log.sign_checkpoint().to_string();
    log.publish_release(&recipes);
    let first_index = Arc::new(OnceLock::new());
    let replica_count = log.genesis.replicas.len();
    let mut overrides = UrlOverrides::default();
    for (index, replica) in log.genesis.replicas.iter().enumerate() {
        let first_index = first_index.clone();
        let old_checkpoint = old_checkpoint.clone();
        let checkpoint = log.sign_checkpoint().to_string();
        let get_checkpoint = move |Query(query): Query<CheckpointQuery>| async move {
            match (index + replica_count - first_index.get_or_init(|| index)) % replica_count {
                0 => {
                    tokio::time::sleep(Duration::from_millis(query.wait_ms)).await;
                    old_checkpoint
                }
                1 => checkpoint,
                _ => std::future::pending().await,
            }
        };
        let url = serve_replica(&log, get(get_checkpoint)).await;
        overrides.0.insert(replica.url.clone(), url);
    }
    wait_for_head(&log, overrides, Duration::from_secs(90)).await;
}

/// Returns the URL of a replica that has every leaf of `log`.
async fn serve_replica(log: &TestLog, get_checkpoint: MethodRouter) -> String {
    let leaves = log.leaves.clone();
    let get_entries = move |Query(query): Query<EntriesQuery>| async move {
        Borsh(EntryPage {
            log_size: leaves.len() as u64,
            leaves: leaves[query.start as usize..].to_vec(),
        })
    };
    let router = Router::new()
        .route(CHECKPOINT_PATH, get_checkpoint)
        .route(ENTRIES_PATH, get(get_entries));
    serve_router(router).await.to_string()
}

/// Follows the replicas at `overrides` until the mirror serves all of `log`.
async fn wait_for_head(log: &TestLog, overrides: UrlOverrides, timeout: Duration) {
    let http = build_client(&Default::default()).unwrap();
    let client = LogClient::new(http, &log.genesis, overrides);
    let directory = tempfile::tempdir().unwrap();
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    tokio::spawn(service.clone().follow_log(client, CancellationToken::new()));
    let wait = async {
        while service.get_served_size() < log.leaves.len() as u64 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(timeout, wait).await.unwrap();
}
