use axum::routing::post;
use hearth_api::mirror::{BLOB_STATES_PATH, PRIMARY_BLOBS_PATH};
use hearth_core::{ActionId, CharterChange, KeyIndex, Level, OperatorId, Outcome, Record};
use hearth_evidence::fixture::{TestLog, create_recipe, derive_key};
use hearth_io::{Borsh, CancellationToken, Listener};

use super::*;
use crate::Config;
use crate::node::tests::open_mirror as open_unlisted_mirror;
use crate::store::Retention;

/// Opens the only listed mirror. It lacks an output, and a removed mirror fails each query.
async fn open_mirror() -> (Arc<Mirror>, tempfile::TempDir) {
    let root = tempfile::tempdir().unwrap();
    let address = ([127, 0, 0, 1], 0).into();
    let listener = Listener::bind(address, None).unwrap();
    let urls = ["/own", "/removed"].map(|path| listener.get_url() + path);
    tokio::spawn(listener.serve(axum::Router::new(), CancellationToken::new()));
    let mut log = TestLog::with_genesis(3, |genesis| genesis.services.mirror_urls = urls.to_vec());
    let mut services = log.genesis.services.clone();
    services.mirror_urls.pop();
    log.amend_charter(&[derive_key("curator")], CharterChange::Services(services));
    let recipe = create_recipe("broken", &[]);
    log.publish_release(std::slice::from_ref(&recipe));
    let outcome = Outcome::Failure {
        log: BlobRef::from_nar(b"log"),
    };
    let record = Record::new(log.schedule_recipe(&recipe), Level::Base, outcome);
    log.append_record(KeyIndex(0), record);
    log.write_mirror(root.path());
    let trust_file = root.path().join("trust.toml");
    std::fs::write(&trust_file, hearth_api::format_trust_file(&log.genesis)).unwrap();
    let mirror = Mirror::open(Config {
        url: Some(urls[0].clone()),
        ..Config::new(address, root.path().into(), trust_file)
    })
    .unwrap();
    let mut sizes = mirror.log_size.subscribe();
    tokio::select! {
        error = mirror.follow_log() => panic!("{error}"),
        _ = sizes.wait_for(|&size| size == log.leaves.len() as u64) => {}
    }
    mirror.store.mark_complete().unwrap();
    mirror.has_caught_up.store(true, SeqCst);
    mirror.scan_requests.scanned_count.store(u64::MAX, SeqCst);
    let missing = MissingBlob {
        blob: BlobRef::from_nar(b"output"),
        retention: Retention::Irreplaceable(ActionId([0; 32])),
    };
    mirror
        .repairs
        .lock()
        .add_blob(Instant::now().into(), missing, Cause::Damage);
    (mirror, root)
}

/// Opens a mirror with two peers. Both have the file of each id whose first byte is not 0, and only
/// the first peer confirms it.
fn open_mirror_with_peers() -> (Arc<Mirror>, tempfile::TempDir) {
    let listener = Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let urls = ["/first", "/second"].map(|path| listener.get_url() + path);
    let create_router = |is_confirmed: bool| {
        let get_states = async |Borsh(ids): Borsh<Vec<BlobId>>| {
            let states = [BlobState::Missing, BlobState::Stored];
            Borsh(Vec::from_iter(
                ids.iter().map(|id| states[usize::from(id.0[0] > 0)]),
            ))
        };
        let confirm_copies =
            async move |Borsh(ids): Borsh<Vec<BlobId>>| Borsh(vec![is_confirmed; ids.len()]);
        axum::Router::new()
            .route(BLOB_STATES_PATH, post(get_states))
            .route(PRIMARY_BLOBS_PATH, post(confirm_copies))
    };
    let router = axum::Router::new()
        .nest("/first", create_router(true))
        .nest("/second", create_router(false));
    tokio::spawn(listener.serve(router, CancellationToken::new()));
    let (root, mirror) = open_unlisted_mirror();
    let mut charter = mirror.placement.read().charter.clone();
    charter.services.mirror_urls = urls.to_vec();
    mirror.adopt_charter(charter, &[]);
    (mirror, root)
}

#[tokio::test]
async fn a_file_that_its_holder_does_not_confirm_is_a_source_but_no_copy() {
    let (mirror, _root) = open_mirror_with_peers();
    let mut attempt = Attempt::default();
    let locations = &mirror.count_copies(&[BlobId([1; 32])], &mut attempt).await[0];
    assert_eq!((locations.source_urls.len(), locations.copy_count), (2, 1));
    assert!(locations.has_too_few_copies());
}

#[tokio::test]
async fn variants_that_no_mirror_stores_hide_no_stored_one() {
    let (mirror, _root) = open_mirror_with_peers();
    let retention = Retention::Variant([0; 32], OperatorId(0));
    let create_blob = |number: u32| {
        let mut id = BlobId([0; 32]);
        id.0[..4].copy_from_slice(&number.to_be_bytes());
        BlobRef { id, size: 100 }
    };
    for blob in (0..2000).chain([u32::MAX]).map(create_blob) {
        let row = mirror
            .store
            .update(|update| update.retain_blob(blob, retention, || 0));
        mirror.queue_blob(blob.id, row.unwrap().unwrap(), Cause::Damage);
    }
    let is_queued = |number| mirror.repairs.lock().contains(create_blob(number).id);
    let missing = MissingBlob {
        blob: create_blob(2000),
        retention,
    };
    let now = Instant::now().into();
    mirror
        .repairs
        .lock()
        .add_blob(now, missing, Cause::Replication);
    assert_eq!([2000, u32::MAX].map(is_queued), [true, false]);
    let mut attempt = Attempt::default();
    let requests = &mirror.scan_requests;
    requests.needs_file_check.store(false, SeqCst);
    let requested_count = requests.requested_count.load(SeqCst);
    mirror.query_missing_blobs(&mut attempt).await.unwrap();
    assert_eq!([1999, u32::MAX].map(is_queued), [false, true]);
    // A further handover follows the copy, but no further pass over the files.
    assert!(requests.requested_count.load(SeqCst) > requested_count);
    assert!(!requests.needs_file_check.load(SeqCst));
}

#[tokio::test]
async fn a_handover_has_no_timeout() {
    let (mirror, _root) = open_mirror().await;
    let pass_days = async {
        for day in 0..3 {
            while std::mem::take(&mut *mirror.scan_requests.awaited_urls.lock()).is_empty() {
                sleep(Duration::from_millis(10)).await;
            }
            let has_timed_out = mirror.scan_requests.has_silence_timed_out.load(SeqCst);
            assert_eq!(has_timed_out, day > 0);
            tokio::time::pause();
            tokio::time::advance(Duration::from_secs(86_400)).await;
            tokio::time::resume();
        }
    };
    tokio::select! {
        result = mirror.run_handover() => panic!("the handover ended with {result:?}"),
        () = pass_days => assert_eq!(mirror.read_handover_progress().unwrap().own_sequence, None),
    }
}

#[tokio::test]
async fn a_mirror_that_was_removed_before_the_upgrade_is_not_awaited() {
    let (mirror, _root) = open_mirror().await;
    let database = &mirror.store.database;
    database
        .write(|writer| writer.remove(UPGRADE_LOG_SIZE, &()))
        .unwrap();
    mirror.record_upgrade(*mirror.log_size.borrow()).unwrap();
    let handover = timeout(Duration::from_secs(30), mirror.run_handover());
    handover.await.unwrap().unwrap();
    assert_eq!(
        mirror.read_handover_progress().unwrap().own_sequence,
        Some(1)
    );
}

#[tokio::test]
async fn a_failure_log_that_an_earlier_version_skipped_is_retained_once() {
    let (mirror, _root) = open_mirror().await;
    let id = BlobRef::from_nar(b"log").id;
    for expected in [true, false] {
        mirror
            .store
            .update(|update| update.evict_output(id, false))
            .unwrap();
        mirror.retain_earlier_failure_logs().await.unwrap();
        assert_eq!(mirror.store.find_row(id).unwrap().is_some(), expected);
    }
}

#[tokio::test]
async fn a_table_from_another_mirror_needs_its_own_handover() {
    let (mirror, _root) = open_mirror().await;
    let progress = HandoverProgress {
        own_sequence: Some(1),
        common_sequence: 0,
    };
    mirror.record_handover_progress(progress).unwrap();
    let other_url = Some("http://127.0.0.1:1".to_owned());
    for (url, expected) in [(mirror.config.url.clone(), Some(1)), (other_url, None)] {
        let copy = tempfile::tempdir().unwrap();
        let name = crate::store::DATABASE_FILE;
        std::fs::copy(
            mirror.config.data_directory.join(name),
            copy.path().join(name),
        )
        .unwrap();
        let config = Config {
            url,
            data_directory: copy.path().into(),
            ..mirror.config.clone()
        };
        let progress = Mirror::open(config).unwrap().read_handover_progress();
        assert_eq!(progress.unwrap().own_sequence, expected);
    }
}
