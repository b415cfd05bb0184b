//! Measures how long after a checkpoint a mirror serves it, while a simulated log on loopback
//! accepts 4,000 actions a second with 12 witnesses each.
//!
//! `cargo run --release -p hearth-evidence --example measure_follower`

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::{Query, State};
use axum::routing::get;
use hearth_api::log::{CHECKPOINT_PATH, CheckpointQuery, ENTRIES_PATH, EntriesQuery, EntryPage};
use hearth_api::{LogClient, UrlOverrides};
use hearth_core::DrawPolicy;
use hearth_evidence::fixture::{TestLog, create_recipe};
use hearth_evidence::{EvidenceService, check_directory, fetch_served_size};
use hearth_io::{Borsh, CancellationToken, ClientOptions, Listener, build_client};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

const CHECKPOINT_INTERVAL: Duration = Duration::from_millis(10);
const ACTIONS_PER_CHECKPOINT: usize = 40;
const CHECKPOINT_COUNT: usize = 2000;
const MAX_PAGE_LENGTH: u64 = 8192;

/// The leaves, and the size and text of the newest checkpoint.
type Log = (Arc<TestLog>, watch::Receiver<(u64, String)>);

async fn get_checkpoint(
    State((_, mut receiver)): State<Log>,
    Query(query): Query<CheckpointQuery>,
) -> Result<String, ()> {
    let checkpoint = receiver
        .wait_for(|(size, _)| Some(*size) >= query.min_size)
        .await;
    checkpoint
        .map(|checkpoint| checkpoint.1.clone())
        .map_err(drop)
}

async fn get_entries(
    State((log, receiver)): State<Log>,
    Query(query): Query<EntriesQuery>,
) -> Borsh<EntryPage> {
    let log_size = receiver.borrow().0;
    let end = log_size.min(query.start + MAX_PAGE_LENGTH);
    Borsh(EntryPage {
        log_size,
        leaves: log.leaves[query.start as usize..end as usize].to_vec(),
    })
}

fn serve_router(router: Router) -> String {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let url = listener.get_url().to_string();
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    url
}

#[tokio::main]
async fn main() {
    let mut log = TestLog::new(
        400,
        DrawPolicy {
            threshold: Some(12),
            ..DrawPolicy::DEFAULT
        },
    );
    let mut checkpoints = Vec::new();
    for index in 0..CHECKPOINT_COUNT * ACTIONS_PER_CHECKPOINT {
        log.build_recipe(&create_recipe(&format!("p{index}"), &[]));
        if (index + 1) % ACTIONS_PER_CHECKPOINT == 0 {
            checkpoints.push((log.leaves.len() as u64, log.sign_checkpoint().to_string()));
        }
    }
    let log = Arc::new(log);
    let directory = tempfile::tempdir().unwrap();
    let (sender, receiver) = watch::channel((0, String::new()));
    let router = Router::new()
        .route(CHECKPOINT_PATH, get(get_checkpoint))
        .route(ENTRIES_PATH, get(get_entries));
    let log_url = serve_router(router.with_state((log.clone(), receiver)));
    let overrides = log
        .genesis
        .replicas
        .iter()
        .map(|replica| (replica.url.clone(), log_url.clone()));
    let http = build_client(&ClientOptions::default()).unwrap();
    let client = LogClient::new(
        http.clone(),
        &log.genesis,
        UrlOverrides(overrides.collect()),
    );
    let service = EvidenceService::open(directory.path(), log.genesis.clone());
    let mirror_url = serve_router(service.create_router());
    tokio::spawn(service.follow_log(client, CancellationToken::new()));

    let start_time = Instant::now();
    let mut tasks = tokio::task::JoinSet::new();
    for (index, (size, text)) in (0..).zip(checkpoints) {
        let due_time = start_time + CHECKPOINT_INTERVAL * index;
        sleep_until(due_time).await;
        sender.send_replace((size, text));
        let http = http.clone();
        let url = mirror_url.clone();
        tasks.spawn(async move {
            assert!(
                fetch_served_size(&http, &url, size, Duration::from_secs(30))
                    .await
                    .unwrap()
                    >= size
            );
            due_time.elapsed()
        });
    }
    let mut delays = tasks.join_all().await;
    delays.sort_unstable();
    let leaf_count = check_directory(directory.path(), &log.genesis).unwrap();
    assert_eq!(leaf_count, log.leaves.len() as u64);
    let [p50, p99, p100] = [50, 99, 100].map(|percent| delays[(delays.len() - 1) * percent / 100]);
    println!("{leaf_count} leaves; served after: p50 {p50:.1?}, p99 {p99:.1?}, maximum {p100:.1?}");
}
