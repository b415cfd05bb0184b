//! A whole builder against one mock node that is its scheduler, its log and its mirror.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use axum::Router;
use axum::body::Bytes;
use axum::extract::State;
use axum::routing::{get, post, put};
use hearth_api::attestation::{ATTEST_PATH, Attestation, AttestationRequest};
use hearth_api::closures::{ClosureEncoder, EncodedClosures, HashedNode, SentNodes};
use hearth_api::log::{APPEND_PATH, AppendResult, Receipt};
use hearth_api::mirror::{MISSING_BLOBS_PATH, MissingBlobsPage};
use hearth_api::scheduler::{
    Assignment, Build, LeaseId, POLL_PATH, Poll, PollResponse, RunResult, Task,
};
use hearth_core::{
    ActionId, BlobId, BlobRef, DrawPolicy, Format, Job, Level, Outcome, Quorum, Recipe, Record,
    Replica, Scheduler, Services, Signed, Submission, VrfKey, hash_in_domain,
};
use hearth_io::{Borsh, Listener};
use hearth_transfer::server::{BLOB_ROUTE, BlobPath};
use hearth_transfer::{ChunkRequest, ChunkResponse};

use super::*;
use crate::{BuildResult, ControlRequest, Run, RunError, send_control_request};

/// Returns a builder whose charter names `url` for every role.
pub(crate) fn create_builder(url: &str, data_directory: Option<&Path>) -> Builder {
    Builder::new(create_options(url, data_directory), None).unwrap()
}

pub(crate) fn create_options(url: &str, data_directory: Option<&Path>) -> BuilderOptions {
    let key = SecretKey::from_seed(KEY_SEED);
    let genesis = Charter {
        origin: String::new(),
        sequence: 0,
        curators: Quorum {
            threshold: 0,
            keys: [].into(),
        },
        channels: [].into(),
        replicas: vec![Replica {
            id: 1,
            url: url.into(),
            key: key.public_key(),
            cosigner_key: key.public_key(),
            vrf_key: VrfKey([0; 32]),
        }],
        services: Services {
            mirror_urls: vec![url.into()],
            schedulers: vec![Scheduler {
                url: url.into(),
                key: key.public_key(),
            }],
            target_policy: DrawPolicy::DEFAULT,
        },
    };
    BuilderOptions {
        genesis: genesis.into(),
        key,
        platform: Platform::get_host(),
        slot_count: 1,
        capacity: Resources::default(),
        profiles: Vec::new(),
        url_overrides: UrlOverrides::default(),
        cache_urls: Vec::new(),
        data_directory: data_directory.map(Path::to_owned),
        max_output_bytes: 1 << 20,
        traffic_shaper: None,
    }
}

const KEY_SEED: [u8; 32] = [1; 32];

pub(crate) fn create_assignment(lease_id: u64) -> Assignment {
    let job = Job::Import(BlobRef::from_nar(b""));
    let build = Build {
        recipe: Recipe::new("app".parse().unwrap(), "1", job).into(),
        inputs: Vec::new(),
        level: Level::Base,
        resources: Resources::default(),
    };
    Assignment {
        lease: LeaseId(lease_id),
        timeout_ms: 60_000,
        task: Arc::new(Task {
            build,
            closure: Vec::new(),
            local_builds: Vec::new(),
        }),
    }
}

#[derive(Default)]
struct MockNode {
    records: Mutex<Vec<Submission>>,
    stored_ids: Mutex<Vec<BlobId>>,
    missing_blobs: Mutex<Vec<BlobRef>>,
    /// While it is false, chunked uploads make no progress.
    accepts_chunks: AtomicBool,
    last_poll: Mutex<Option<Poll>>,
    assignments: Mutex<Vec<Assignment>>,
    closures: Mutex<EncodedClosures>,
    /// The responses to polls that list a finished run wait while a test holds it.
    report_lock: tokio::sync::Mutex<()>,
    /// Appends wait while a test holds it.
    append_lock: tokio::sync::Mutex<()>,
    /// The length of each append that has arrived.
    append_lengths: Mutex<Vec<usize>>,
    /// So many records are rate-limited next.
    limited_count: Mutex<usize>,
}

impl MockNode {
    fn start() -> (Arc<Self>, String) {
        type Node = State<Arc<MockNode>>;
        let handle_poll = async |node: Node, Borsh(poll): Borsh<Signed<Poll>>| {
            let has_finished_run = !poll.body.finished_runs.is_empty();
            *node.last_poll.lock() = Some(poll.body);
            if has_finished_run {
                drop(node.report_lock.lock().await);
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
            hearth_io::wire::encode_compressed(&PollResponse {
                assignments: std::mem::take(&mut *node.assignments.lock()),
                closures: std::mem::take(&mut *node.closures.lock()),
                ..PollResponse::default()
            })
        };
        let append_records = async |node: Node, Borsh(records): Borsh<Vec<Submission>>| {
            node.append_lengths.lock().push(records.len());
            let _guard = node.append_lock.lock().await;
            let receipt = Receipt {
                index: 0,
                is_duplicate: false,
            };
            let mut results: Vec<AppendResult> = vec![Ok(receipt); records.len()];
            let limited_count = std::mem::take(&mut *node.limited_count.lock());
            results[..limited_count].fill(Err(hearth_api::log::Rejection::RateLimited));
            node.records
                .lock()
                .extend(records.into_iter().skip(limited_count));
            Borsh(results)
        };
        let attest_claim =
            async |headers: axum::http::HeaderMap, Borsh(request): Borsh<AttestationRequest>| {
                let network = headers[hearth_api::log::NETWORK_HEADER].to_str().unwrap();
                let attestation = Attestation {
                    request_hash: request.compute_hash(),
                    is_true: true,
                    is_latest: true,
                    leader_id: Some(1),
                    ..Attestation::default()
                };
                Borsh(Signed::new(
                    &network.parse().unwrap(),
                    &SecretKey::from_seed(KEY_SEED),
                    attestation,
                ))
            };
        let put_blob = async |node: Node, BlobPath(id), _: Bytes| node.stored_ids.lock().push(id);
        let patch_blob = async |node: Node, headers| {
            Borsh(if node.accepts_chunks.load(Relaxed) {
                ChunkResponse::Stored
            } else {
                ChunkResponse::Incomplete {
                    assigned_range: 0..0,
                    remaining_bytes: ChunkRequest::from_headers(&headers)
                        .unwrap()
                        .encoding
                        .stored_size,
                    uploader_count: 1,
                }
            })
        };
        let list_missing_blobs = async |node: Node| {
            let blobs = std::mem::take(&mut *node.missing_blobs.lock());
            Borsh(MissingBlobsPage { blobs, cursor: 0 })
        };
        let node = Arc::new(Self::default());
        let router = Router::new()
            .route(POLL_PATH, post(handle_poll))
            .route(ATTEST_PATH, post(attest_claim))
            .route(APPEND_PATH, post(append_records))
            .route(BLOB_ROUTE, put(put_blob).patch(patch_blob))
            .route(MISSING_BLOBS_PATH, get(list_missing_blobs))
            .with_state(node.clone());
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let url = listener.get_url();
        tokio::spawn(listener.serve(router, CancellationToken::new()));
        (node, url)
    }
}

pub(crate) struct UnusedExecutor;

impl Executor for UnusedExecutor {
    async fn execute(&self, _: &Run) -> Result<BuildResult, RunError> {
        std::future::pending().await
    }
}

fn start_builder(url: &str, data_directory: Option<&Path>) -> Builder {
    let builder = create_builder(url, data_directory);
    let running = builder.clone();
    tokio::spawn(async move {
        running
            .run(Arc::new(UnusedExecutor), CancellationToken::new())
            .await
    });
    builder
}

/// The timeout only keeps a broken test from hanging.
async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll)
        .await
        .unwrap();
}

#[tokio::test]
async fn a_long_upload_stops_new_runs_but_not_its_record() {
    let (node, url) = MockNode::start();
    let mut log = vec![0; 32 << 20];
    blake3::Hasher::new().finalize_xof().fill(&mut log);
    let publisher = start_builder(&url, None).get_publisher();
    publisher
        .start_publishing(
            ActionId([1; 32]),
            Level::Base,
            BuildResult::from_failure_log(log),
        )
        .await;
    let is_accepting_runs = || {
        node.last_poll
            .lock()
            .as_ref()
            .map(|poll| poll.is_accepting_runs)
    };
    wait_until(|| node.records.lock().len() == 1 && is_accepting_runs() == Some(false)).await;
    node.accepts_chunks.store(true, Relaxed);
    wait_until(|| is_accepting_runs() == Some(true)).await;
}

#[tokio::test]
async fn a_record_whose_output_is_not_on_disk_waits_for_a_mirror() {
    let (node, url) = MockNode::start();
    let directory = tempfile::tempdir().unwrap();
    let publisher = create_builder(&url, Some(directory.path())).get_publisher();
    let blob_directory = directory.path().join("outputs/blobs");
    fs_err::remove_dir(&blob_directory).unwrap();
    fs_err::write(&blob_directory, "").unwrap();
    let publish_failure = async |seed: u8| {
        let mut log = vec![0; 1 << 20];
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[seed]).finalize_xof().fill(&mut log);
        let result = BuildResult::from_failure_log(log);
        publisher
            .clone()
            .start_publishing(ActionId([seed; 32]), Level::Base, result)
            .await;
    };
    publish_failure(1).await;
    fs_err::remove_file(&blob_directory).unwrap();
    publish_failure(2).await;
    let has_record = |seed: u8| {
        node.records.lock().iter().any(
            |each| matches!(each, Submission::Record(record) if record.body.action.0[0] == seed),
        )
    };
    wait_until(|| has_record(2)).await;
    assert!(!has_record(1));
    node.accepts_chunks.store(true, Relaxed);
    wait_until(|| has_record(1)).await;
}

#[tokio::test]
async fn uploads_a_lost_output_again_after_a_restart() {
    let (node, url) = MockNode::start();
    let directory = tempfile::tempdir().unwrap();
    let create_nar = |name: &str| {
        (
            name.parse().unwrap(),
            hearth_blob::Tree::from_contents(name).to_nar(),
        )
    };
    let build_result = BuildResult::from_nars(["doc", "out"].map(create_nar));
    let blobs = build_result.outcome.list_blobs();
    let publisher = create_builder(&url, Some(directory.path())).get_publisher();
    publisher
        .publish(ActionId([1; 32]), Level::Base, build_result)
        .await;
    assert_eq!(node.stored_ids.lock().drain(..).count(), 2);

    start_builder(&url, Some(directory.path()));
    *node.missing_blobs.lock() = vec![BlobRef::from_nar(b"another builder's"), blobs[1]];
    wait_until(|| !node.stored_ids.lock().is_empty()).await;
    assert_eq!(node.stored_ids.lock()[0], blobs[1].id);
    assert_eq!(node.records.lock().len(), 1);
}

#[tokio::test]
async fn delivers_a_version_1_outbox() {
    let (node, url) = MockNode::start();
    let directory = tempfile::tempdir().unwrap();
    let output = BlobRef::from_nar(&hearth_blob::Tree::from_contents("output").to_nar());
    let body = Record {
        format: Format::V1,
        ..Record::new(
            ActionId([1; 32]),
            Level::Base,
            Outcome::Success {
                outputs: output.into(),
            },
        )
    };
    let record = Signed::new(&NetworkId([2; 32]), &SecretKey::from_seed([1; 32]), body);
    let path = directory
        .path()
        .join("outbox")
        .join(blake3::Hash::from(hash_in_domain("outbox", &record)).to_string());
    hearth_io::fs::write_atomic(
        &path.with_extension("record"),
        &hearth_core::encode(&record),
    )
    .unwrap();
    fs_err::write(path.with_extension("output"), "output").unwrap();

    start_builder(&url, Some(directory.path()));
    wait_until(|| directory.path().join("outbox").read_dir().unwrap().count() == 0).await;
    assert_eq!(*node.records.lock(), [Submission::Record(record)]);
    assert_eq!(*node.stored_ids.lock(), [output.id]);
}

struct FailingExecutor;

impl Executor for FailingExecutor {
    async fn execute(&self, _: &Run) -> Result<BuildResult, RunError> {
        Ok(BuildResult::from_failure_log(Vec::new()))
    }
}

#[tokio::test]
async fn polls_list_a_finished_run_until_the_log_has_its_record() {
    let (node, url) = MockNode::start();
    let append_guard = node.append_lock.lock().await;
    node.assignments.lock().push(create_assignment(1));
    let builder = create_builder(&url, None);
    tokio::spawn(async move {
        builder
            .run(Arc::new(FailingExecutor), CancellationToken::new())
            .await
    });
    let count_listed_runs = || {
        node.last_poll
            .lock()
            .as_ref()
            .map(|poll| poll.finished_runs.len())
    };
    wait_until(|| count_listed_runs() == Some(1)).await;
    for _ in 0..5 {
        *node.last_poll.lock() = None;
        wait_until(|| count_listed_runs().is_some()).await;
        assert_eq!(count_listed_runs(), Some(1));
    }
    drop(append_guard);
    wait_until(|| count_listed_runs() == Some(0)).await;
    assert!(!node.records.lock().is_empty());
}

/// Records the version of each task that it runs.
#[derive(Default)]
struct RecordingExecutor {
    run_versions: Mutex<Vec<String>>,
}

impl Executor for RecordingExecutor {
    async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
        let version = &run.assignment.task.build.recipe.version;
        self.run_versions.lock().push(version.to_string());
        Ok(BuildResult::from_failure_log(Vec::new()))
    }
}

#[tokio::test]
async fn a_paused_builder_returns_a_late_assignment() {
    let (node, url) = MockNode::start();
    let report_guard = node.report_lock.lock().await;
    let builder = create_builder(&url, None);
    builder
        .suspension
        .send_modify(|suspension| suspension.is_paused = true);
    // The scheduler has granted this lease before it learned of the pause.
    node.assignments.lock().push(create_assignment(1));
    let executor = Arc::new(RecordingExecutor::default());
    let running = (builder.clone(), executor.clone());
    tokio::spawn(async move { running.0.run(running.1, CancellationToken::new()).await });
    let list_results = || {
        let poll = node.last_poll.lock();
        let runs = poll.iter().flat_map(|poll| &poll.finished_runs);
        Vec::from_iter(runs.map(|run| (run.lease, run.result.clone())))
    };
    wait_until(|| builder.is_poller_drained.load(Relaxed) || !list_results().is_empty()).await;
    assert!(!builder.is_poller_drained.load(Relaxed));
    assert_eq!(list_results(), [(LeaseId(1), RunResult::Cancelled)]);
    drop(report_guard);
    wait_until(|| builder.is_poller_drained.load(Relaxed)).await;
    assert!(executor.run_versions.lock().is_empty());
    assert_eq!(builder.metrics.abandoned_runs.get(), 1);
}

/// A [`FailingExecutor`] whose runs wait while a test holds the lock.
#[derive(Default)]
struct BlockedExecutor(tokio::sync::Mutex<()>);

impl Executor for BlockedExecutor {
    async fn execute(&self, run: &Run) -> Result<BuildResult, RunError> {
        drop(self.0.lock().await);
        FailingExecutor.execute(run).await
    }
}

#[tokio::test]
async fn a_drain_waits_for_a_run_and_its_record() {
    let (node, url) = MockNode::start();
    let append_guard = node.append_lock.lock().await;
    let directory = tempfile::tempdir().unwrap();
    // Longer than a socket's address.
    let path = directory.path().join("x".repeat(120));
    let builder = create_builder(&url, Some(&path));
    tokio::spawn(crate::control::bind_control_socket(builder.clone(), path.clone(), None).unwrap());
    let send_request = async |request| send_control_request(&path, request).await.unwrap();
    assert!(!send_request(ControlRequest::Pause).await.is_drained);
    send_request(ControlRequest::Resume).await;

    node.assignments.lock().push(create_assignment(1));
    let executor = Arc::new(BlockedExecutor::default());
    let run_guard = executor.0.lock().await;
    let running = (builder.clone(), executor.clone());
    tokio::spawn(async move { running.0.run(running.1, CancellationToken::new()).await });
    let is_accepting_runs = || {
        node.last_poll
            .lock()
            .as_ref()
            .map(|poll| poll.is_accepting_runs)
    };
    let assert_not_drained = async |expected_record_count| {
        for _ in 0..3 {
            *node.last_poll.lock() = None;
            wait_until(|| is_accepting_runs() == Some(false)).await;
            let status = send_request(ControlRequest::Status).await;
            assert_eq!(
                (status.is_drained, status.unpublished_record_count),
                (false, expected_record_count)
            );
        }
    };
    wait_until(|| builder.metrics.active_runs.get() == 1).await;
    assert!(!send_request(ControlRequest::Pause).await.is_drained);
    assert_not_drained(0).await;
    drop(run_guard);
    while node.append_lengths.lock().is_empty() {
        assert!(!send_request(ControlRequest::Status).await.is_drained);
    }
    assert_not_drained(1).await;
    drop(append_guard);
    wait_until(|| builder.is_poller_drained.load(Relaxed)).await;
    assert!(send_request(ControlRequest::Status).await.is_drained);
    assert!(!node.records.lock().is_empty());

    assert!(!send_request(ControlRequest::Resume).await.is_drained);
    wait_until(|| is_accepting_runs() == Some(true)).await;
}

#[tokio::test]
async fn a_backlog_of_records_shares_one_append_and_survives_a_cancelled_one() {
    let (node, url) = MockNode::start();
    let append_guard = node.append_lock.lock().await;
    let builder = create_builder(&url, None);
    let start_publishing = |index: u8| {
        let publisher = Publisher::new(builder.clone());
        let result = BuildResult::from_nars([]);
        let action = ActionId([index; 32]);
        tokio::spawn(async move { publisher.publish(action, Level::Base, result).await })
    };
    let first_task = start_publishing(0);
    wait_until(|| node.append_lengths.lock().len() == 1).await;
    let tasks = Vec::from_iter((1..20).map(start_publishing));
    wait_until(|| builder.metrics.unpublished_records.get() == 20).await;
    assert_eq!(*node.append_lengths.lock(), [1]);

    first_task.abort();
    wait_until(|| node.append_lengths.lock().len() == 2).await;
    *node.limited_count.lock() = 1;
    drop(append_guard);
    futures::future::try_join_all(tasks).await.unwrap();
    assert_eq!(node.append_lengths.lock()[..2], [1, 15]);
    assert_eq!(node.append_lengths.lock().len(), 3);
    let records = node.records.lock();
    let distinct_records =
        std::collections::BTreeSet::from_iter(records.iter().map(hearth_core::encode));
    assert_eq!(distinct_records.len(), 20);
}

#[tokio::test]
async fn an_assignment_with_a_lost_closure_node_is_not_run_and_resets_the_decoder() {
    let (node, url) = MockNode::start();
    start_builder(&url, None);
    wait_until(|| node.last_poll.lock().is_some()).await;
    let get_poll = || node.last_poll.lock().clone().unwrap();
    let first_decoder_id = get_poll().closure_decoder_id;
    let mut encoder = ClosureEncoder::default();
    let mut encode_assignment = |sent_nodes: &mut SentNodes| {
        let mut assignment = create_assignment(1);
        let closure_node = hearth_core::ClosureNode {
            format: hearth_core::Format::V2,
            name: "zlib".parse().unwrap(),
            output: "out".parse().unwrap(),
            content: hearth_core::Content::Empty,
            runtime_dependencies: Vec::new(),
        };
        Arc::make_mut(&mut assignment.task).closure = vec![HashedNode::new(closure_node).into()];
        let closures = encoder.encode_closures(sent_nodes, [&mut assignment.task].into_iter());
        (vec![assignment], closures)
    };
    let sent_nodes = &mut SentNodes::default();
    let _lost_response = encode_assignment(sent_nodes);
    (*node.assignments.lock(), *node.closures.lock()) = encode_assignment(sent_nodes);
    wait_until(|| get_poll().closure_decoder_id != first_decoder_id).await;
    assert!(get_poll().active_runs.is_empty());
    (*node.assignments.lock(), *node.closures.lock()) =
        encode_assignment(&mut SentNodes::default());
    wait_until(|| get_poll().active_runs.len() == 1).await;
}

#[tokio::test]
async fn a_cache_fills_from_the_mirror_that_receives_the_upload() {
    let builder = create_builder("", None);
    for index in 0..20_u8 {
        let bind_listener = |_| tokio::net::TcpListener::bind("127.0.0.1:0");
        let listeners = futures::future::try_join_all((0..3).map(bind_listener));
        let listeners = listeners.await.unwrap();
        let addresses = listeners.iter().map(|each| each.local_addr().unwrap());
        let urls = Vec::from_iter(addresses.map(|address| format!("http://{address}")));
        let mut charter = Charter::clone(&builder.get_charter());
        charter.sequence += 1;
        charter.services.mirror_urls = urls.clone();
        builder.adopt_charter(charter.into());
        let blob = BlobRef::from_nar(&[index]);
        // In rank order, so that a hedge to another mirror is never seen first.
        let ranks = hearth_transfer::rank_mirrors(blob.id, &urls);
        let connections = ranks.iter().map(|&rank| Box::pin(listeners[rank].accept()));
        tokio::select! {
            (_, position, _) = futures::future::select_all(connections) => assert_eq!(position, 0),
            result = builder.fill_fetcher.fetch_nar(blob) => panic!("no mirror was asked: {result:?}"),
        }
    }
}
