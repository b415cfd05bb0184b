use hearth_blob::{Tree, encode_nar, get_header_size};
use hearth_core::ActionId;
use hearth_transfer::Encoding;

use super::*;
use crate::node::tests::open_mirror;
use crate::repair::Cause;
use crate::store::Retention;

const OPERATOR: OperatorId = OperatorId(0);

/// Returns a bound output that is in the repair queue of `mirror`, and its archive.
fn queue_output(mirror: &Mirror) -> (BlobRef, Vec<u8>) {
    let nar = Tree::from_contents(b"output".to_vec()).to_nar();
    let blob = BlobRef::from_nar(&nar);
    let retention = Retention::Recomputable(ActionId([0; 32]));
    let row = mirror
        .store
        .update(|update| update.retain_blob(blob, retention, || 0));
    mirror.queue_blob(blob.id, row.unwrap().unwrap(), Cause::Replication);
    (blob, nar)
}

#[tokio::test]
async fn a_file_that_is_evicted_before_it_is_recorded_is_no_disk_error() {
    let (_root, mirror) = open_mirror();
    let (blob, nar) = queue_output(&mirror);
    let insertions = mirror.insertions.subscribe();
    mirror.store.directory.insert_nar(&nar).unwrap();
    mirror
        .store
        .update(|update| update.evict_output(blob.id, true))
        .unwrap();
    assert_eq!(
        mirror.record_insertion(blob, None).unwrap(),
        Insertion::Deleted
    );
    let result = mirror.end_upload(OPERATOR, blob, Some(100)).await;
    assert_eq!(result.unwrap_err().status, StatusCode::SERVICE_UNAVAILABLE);
    assert!(insertions.is_empty());
    assert!(mirror.repairs.lock().is_needed(blob.id));
    assert_eq!(mirror.check_health(), Ok(()));
}

#[tokio::test]
async fn an_exceeded_quota_is_no_disk_error_but_a_failed_write_is() {
    let (_root, mirror) = open_mirror();
    mirror.report_write_error(&mirror.confirm_upload(Insertion::Evicted, 100).unwrap_err());
    assert_eq!(mirror.check_health(), Ok(()));
    let write_error = std::io::Error::from(std::io::ErrorKind::StorageFull);
    mirror.report_write_error(&convert_upload_error(write_error.into()));
    assert!(mirror.check_health().is_err());
}

#[tokio::test(start_paused = true)]
async fn the_last_chunk_fails_if_its_file_is_deleted_before_it_is_recorded() {
    let (_root, mirror) = open_mirror();
    let (blob, nar) = queue_output(&mirror);
    let receiver = &mirror.uploads.receiver;
    let stored = encode_nar(blob, &nar).unwrap();
    let stored_size = stored.len() as u64;
    let encoding = Encoding {
        header_hash: blake3::hash(&stored[..get_header_size(blob.size)]).into(),
        stored_size,
    };
    // The open transaction delays the recording, and a blocking task keeps the clock paused.
    let evictor = mirror.clone();
    let (lock_sender, lock_receiver) = tokio::sync::oneshot::channel();
    tokio::task::spawn_blocking(move || {
        evictor.store.update(|update| {
            lock_sender.send(()).unwrap();
            while !evictor.store.directory.contains(blob.id) && Arc::strong_count(&evictor) > 1 {
                std::thread::sleep(Duration::from_millis(1));
            }
            update.evict_output(blob.id, true)
        })
    });
    lock_receiver.await.unwrap();
    let upload = receiver.begin_upload(blob, encoding).unwrap().unwrap();
    let eviction = CancellationToken::new();
    tokio::spawn(
        mirror
            .clone()
            .complete_upload(OPERATOR, blob, stored_size, upload, eviction),
    );
    let send_chunk = |body| {
        let request = ChunkRequest {
            encoding,
            stream_index: 0,
            offset: 0,
            next_chunk_bytes: stored_size,
        };
        receiver.receive_chunk(blob, 0, request, body)
    };
    send_chunk(Body::empty()).await.unwrap();
    let error = send_chunk(Body::from(stored)).await.unwrap_err();
    assert!(error.to_string().contains("evicted"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_small_upload_that_has_timed_out_counts_as_a_new_one() {
    let (_root, mirror) = open_mirror();
    let (blob, _) = queue_output(&mirror);
    let receiver = &mirror.uploads.receiver;
    let encoding = Encoding {
        header_hash: [0; 32],
        stored_size: 100,
    };
    let _upload = receiver.begin_upload(blob, encoding).unwrap();
    for expected in [true, true, false] {
        assert_eq!(receiver.is_upload_worth_continuing(blob.id), expected);
        tokio::time::advance(Duration::from_secs(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_uploaders_keep_out_no_needed_blob_and_no_operator_for_long() {
    use std::io::{Read, Write};

    use axum::extract::ConnectInfo;

    let (_root, mirror) = open_mirror();
    let (needed_blob, _) = queue_output(&mirror);
    let listener = hearth_io::Listener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = listener.get_address();
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let report_request = async move |extensions: Extensions| sender.send(extensions).unwrap();
    let router = axum::Router::new().fallback(report_request);
    let limits = hearth_io::ServerLimits {
        header_timeout: Duration::from_secs(1200),
        ..Default::default()
    };
    tokio::spawn(
        listener
            .with_limits(limits)
            .serve(router, Default::default()),
    );
    let stream = Arc::new(std::net::TcpStream::connect(address).unwrap());
    // The paused clock does not advance during a blocking task.
    let mut send_request = async || {
        let stream = stream.clone();
        let exchange = move || {
            (&*stream).write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
            assert!((&*stream).read(&mut [0; 1024]).unwrap() > 0);
        };
        tokio::task::spawn_blocking(exchange).await.unwrap();
        receiver.recv().await.unwrap()
    };
    let optional_id = BlobId([1; 32]);
    let mut extensions = send_request().await;
    // Eight addresses share the connection, so each seems to send its bytes.
    let _guards = Vec::from_iter((1..=8).map(|host| {
        extensions.insert(ConnectInfo(std::net::SocketAddr::from((
            [10, 0, 0, host],
            1,
        ))));
        mirror
            .admit_chunk(OPERATOR, optional_id, &extensions)
            .unwrap()
    }));
    let mut admitted_seconds = Vec::new();
    for second in 1..=150 {
        send_request().await;
        tokio::time::advance(Duration::from_secs(1)).await;
        // This takes the admission that follows each gap.
        drop(mirror.admit_chunk(OPERATOR, optional_id, &extensions));
        if mirror
            .admit_chunk(OperatorId(1), optional_id, &extensions)
            .is_ok()
            && second > 5
        {
            admitted_seconds.push(second);
        }
    }
    assert!(
        matches!(admitted_seconds[..], [120..=126]),
        "{admitted_seconds:?}"
    );
    assert!(
        mirror
            .admit_chunk(OperatorId(1), needed_blob.id, &extensions)
            .is_ok()
    );
}
