use hearth_core::{ActionId, BlobRef, CharterChange, KeyIndex, Level, Outcome, Record};
use hearth_evidence::fixture::{TestLog, create_recipe, derive_key};
use hearth_io::{CancellationToken, Listener};

use super::*;
use crate::Config;
use crate::repair::MissingBlob;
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

#[tokio::test]
async fn a_handover_has_no_timeout() {
    let (mirror, _root) = open_mirror().await;
    let pass_days = async {
        for _ in 0..3 {
            while std::mem::take(&mut *mirror.scan_requests.awaited_urls.lock()).is_empty() {
                sleep(Duration::from_millis(10)).await;
            }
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
