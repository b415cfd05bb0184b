//! Lost and damaged files, lost tables, and the replication of blobs that no rebuild reproduces.

use std::collections::BTreeSet;
use std::path::Path;

use futures::FutureExt;
use hearth_api::mirror::{
    HAS_BLOBS_PATH, MAX_QUERIED_BLOB_COUNT, MISSING_BLOBS_PATH, MissingBlobsPage, SYNC_BLOBS_PATH,
    SyncRequest,
};
use hearth_blob::{BlobDirectory, Durability, get_blob_path};
use hearth_core::{
    BlobRef, Entry, KeyIndex, Level, OperatorId, Outcome, Recipe, Record, Subscription,
};
use hearth_evidence::fixture::{TestLog, create_recipe, get_channel};
use hearth_io::RequestError;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_transfer::{ChunkRequest, ChunkResponse, Encoding};
use tower::ServiceExt;

use crate::common::{Network, OPERATOR_COUNT, append_vote, get_key, wait_until};
use crate::{AMPLE_BYTES, create_nar, list_lost_outputs, upload_output};

pub(crate) async fn check_blobs(
    network: &Network,
    mirror_index: usize,
    blobs: &[BlobRef],
) -> Vec<bool> {
    let body = encode(&Vec::from_iter(blobs.iter().map(|blob| blob.id)));
    let request = network
        .http
        .post(network.get_url(mirror_index, HAS_BLOBS_PATH));
    fetch_borsh(request.body(body), 1 << 20).await.unwrap()
}

async fn sync_blob(
    network: &Network,
    mirror_index: usize,
    key_number: u8,
    blob: BlobRef,
) -> Result<Vec<bool>, RequestError> {
    let body = encode(&network.sign(key_number, SyncRequest { blobs: vec![blob] }));
    let request = network
        .http
        .post(network.get_url(mirror_index, SYNC_BLOBS_PATH));
    fetch_borsh(request.body(body), 1 << 20).await
}

pub(crate) async fn list_missing_blobs(
    network: &Network,
    mirror_index: usize,
    key_number: u8,
) -> Vec<BlobRef> {
    let path = format!(
        "{MISSING_BLOBS_PATH}?key={}",
        get_key(key_number).public_key()
    );
    let request = network.http.get(network.get_url(mirror_index, &path));
    let page: MissingBlobsPage = fetch_borsh(request, 1 << 20).await.unwrap();
    page.blobs
}

pub(crate) async fn wait_for_health(network: &Network, mirror_index: usize, expected_text: &str) {
    wait_until(async || {
        network
            .fetch_text(mirror_index, "/health")
            .await
            .starts_with(expected_text)
    })
    .await;
}

pub(crate) async fn wait_for_copies(network: &Network, blobs: &[BlobRef]) {
    for index in 0..network.directories.len() {
        wait_until(async || !check_blobs(network, index, blobs).await.contains(&false)).await;
    }
    for &blob in blobs {
        assert_eq!(network.count_intact_copies(blob), network.directories.len());
    }
}

/// Uploads and binds an output of each size, and waits until every mirror holds them.
async fn store_outputs(network: &Network, sizes: impl IntoIterator<Item = usize>) -> Vec<BlobRef> {
    let mut outputs = Vec::new();
    for size in sizes {
        let output = upload_output(network, 0, size).await.unwrap();
        network.bind_output(output).await;
        outputs.push(output);
    }
    wait_for_copies(network, &outputs).await;
    outputs
}

const FILE_FAULTS: [fn(&Path); 4] = [
    |path| std::fs::remove_file(path).unwrap(),
    |path| std::fs::write(path, []).unwrap(),
    |path| std::fs::write(path, &std::fs::read(path).unwrap()[..4096]).unwrap(),
    |path| {
        let mut bytes = std::fs::read(path).unwrap();
        bytes[4096..].fill(0);
        std::fs::write(path, bytes).unwrap();
    },
];

#[tokio::test(flavor = "multi_thread")]
async fn files_damaged_between_runs_are_reported_and_copied_again() {
    let network = Network::start(2, AMPLE_BYTES).await;
    let outputs = store_outputs(&network, (0..5).map(|index| 1_200_000 + index)).await;
    (0..2).for_each(|index| network.stop_mirror(index));
    for (damage_file, output) in FILE_FAULTS.iter().zip(&outputs) {
        damage_file(&network.directories[0].get_path(output.id));
    }
    network.start_mirror(0);
    wait_until(async || {
        let text = network.fetch_text(0, "/health").await;
        assert_ne!(text, "ok\n");
        text.starts_with("missing or damaged blobs: 4;")
    })
    .await;
    assert_eq!(
        check_blobs(&network, 0, &outputs).await,
        [false, false, false, false, true]
    );
    network.start_mirror(1);
    wait_for_copies(&network, &outputs).await;
    wait_for_health(&network, 0, "ok").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn outputs_that_every_mirror_lost_are_requested_from_builders_and_then_rebuilt() {
    let network = Network::start(3, AMPLE_BYTES).await;
    let outputs = store_outputs(&network, [100, 101]).await;
    let trash = tempfile::tempdir().unwrap();
    network.stop_mirror(0);
    // The whole directory between runs, only the blobs during a run, and the whole directory during a run.
    for (index, name) in ["", "blobs", ""].iter().enumerate() {
        let path = network.directories[index].get_root().join(name);
        std::fs::rename(path, trash.path().join(index.to_string())).unwrap();
    }
    network.start_mirror(0);
    for index in 0..3 {
        wait_for_health(&network, index, "missing or damaged blobs: 2;").await;
        let blob_url = network.get_url(index, &format!("/{}", get_blob_path(outputs[0].id)));
        assert_eq!(
            network.http.get(blob_url).send().await.unwrap().status(),
            202
        );
        wait_until(async || list_missing_blobs(&network, index, 0).await.len() == 2).await;
    }
    upload_output(&network, 0, 100).await.unwrap();
    for index in 0..3 {
        wait_for_health(
            &network,
            index,
            "missing or damaged blobs: 1; outputs that need a rebuild: 1",
        )
        .await;
        assert_eq!(
            list_lost_outputs(&network, index).await[0].output,
            outputs[1]
        );
    }
    upload_output(&network, 1, 101).await.unwrap();
    wait_for_copies(&network, &outputs).await;
    for index in 0..3 {
        wait_for_health(&network, index, "ok").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_or_damaged_table_is_rebuilt_without_losing_a_bound_blob() {
    let network = Network::start(1, 150_000).await;
    let outputs = store_outputs(&network, (0..4).map(|index| 100_000 + index)).await;
    let root = network.directories[0].get_root();
    for (name, damage_file) in ["blobs.redb", "state.redb"]
        .into_iter()
        .flat_map(|name| FILE_FAULTS.map(|fault| (name, fault)))
    {
        network.stop_mirror(0);
        damage_file(&root.join(name));
        let directory = BlobDirectory::open(root, Durability::Unsynced).unwrap();
        for size in [110_000, 110_001] {
            directory.insert_nar(&create_nar(size).1).unwrap();
        }
        network.start_mirror(0);
        wait_for_health(&network, 0, "ok").await;
        // The quota has space for one of the two unbound files.
        wait_until(async || directory.list_ids().unwrap().len() <= outputs.len() + 1).await;
        assert_eq!(check_blobs(&network, 0, &outputs).await, [true; 4]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disputes_keep_their_variants_on_three_mirrors_through_a_flood_of_dissent() {
    let network = Network::start_with(3, |config| config.max_variant_bytes = Some(650_000)).await;
    let add_variant = async |key_number, action, size| {
        let variant = upload_output(&network, key_number, size).await.unwrap();
        network
            .update_log(|log| append_vote(log, key_number, action, variant.into()))
            .await;
        // The first vote is not yet a variant.
        if key_number > 0 {
            wait_for_copies(&network, &[variant]).await;
        }
        variant
    };
    let recipe = Recipe {
        skips_serial: true,
        ..create_recipe("disputed", &[])
    };
    let subscription = Subscription {
        operator: OperatorId(4),
        sequence: 1,
        channels: [get_channel()].into(),
    };
    let dispute = network
        .update_log(|log| {
            log.append_entry(&Entry::Subscription(network.sign(100, subscription)));
            log.publish_release(std::slice::from_ref(&recipe));
            log.schedule_recipe(&recipe)
        })
        .await;
    let mut variants = Vec::new();
    let mut dissents = Vec::new();
    for number in 0..OPERATOR_COUNT {
        variants.push(add_variant(number, dispute, 100_000 + usize::from(number)).await);
        if number > 0 {
            wait_for_copies(&network, &variants).await;
        }
    }
    for index in 0..5 {
        let output = upload_output(&network, 0, 1_000 + index).await.unwrap();
        dissents.push(add_variant(4, network.bind_output(output).await, 70_000 + index).await);
    }
    for index in 0..3 {
        // The first three and the subscriber's are primary. The fourth shares 250 kB with the dissents.
        assert_eq!(check_blobs(&network, index, &variants).await, [true; 5]);
        assert_eq!(
            check_blobs(&network, index, &dissents).await,
            [false, false, false, true, true]
        );
    }
    let recipe = create_recipe("later", &[]);
    let dispute = network
        .update_log(|log| {
            log.publish_release(std::slice::from_ref(&recipe));
            let action = log.schedule_recipe(&recipe);
            append_vote(log, 0, action, create_nar(0).0.into());
            action
        })
        .await;
    add_variant(1, dispute, 240_000).await;
    for index in 0..3 {
        assert_eq!(
            check_blobs(&network, index, &variants).await,
            [true, true, true, false, true]
        );
        assert_eq!(check_blobs(&network, index, &dissents).await, [false; 5]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_scheduler_gets_an_unbound_output_copied() {
    let network = Network::start(3, AMPLE_BYTES).await;
    let output = upload_output(&network, 0, 100).await.unwrap();
    let error = sync_blob(&network, 0, 0, output).await.unwrap_err();
    assert_eq!(error.get_status().unwrap(), 403);
    for index in 0..3 {
        wait_until(async || sync_blob(&network, index, 100, output).await.unwrap() == [true]).await;
        assert!(network.directories[index].verify(output.id).is_ok());
    }
    assert_eq!(
        sync_blob(&network, 0, 100, create_nar(101).0)
            .await
            .unwrap(),
        [false]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_blob_is_listed_only_for_the_builders_that_signed_it() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let [output, withheld] = [100, 101].map(|size| create_nar(size).0);
    let action = network.bind_output(output).await;
    network
        .update_log(|log| append_vote(log, 4, action, withheld.into()))
        .await;
    for (key_number, expected) in [(4, withheld), (0, output), (3, output), (4, withheld)] {
        wait_until(async || !list_missing_blobs(&network, 0, key_number).await.is_empty()).await;
        assert_eq!(
            list_missing_blobs(&network, 0, key_number).await,
            [expected]
        );
    }
    assert_eq!(list_missing_blobs(&network, 0, 7).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_log_is_copied_to_three_mirrors() {
    let network = Network::start(3, AMPLE_BYTES).await;
    let failure_log = upload_output(&network, 0, 100).await.unwrap();
    let recipe = create_recipe("broken", &[]);
    network
        .update_log(|log| {
            log.publish_release(std::slice::from_ref(&recipe));
            let outcome = Outcome::Failure { log: failure_log };
            let record = Record::new(log.schedule_recipe(&recipe), Level::Base, outcome);
            log.append_record(KeyIndex(0), record);
        })
        .await;
    wait_for_copies(&network, &[failure_log]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn long_queries_beyond_the_capacity_are_refused_while_uploads_go_on() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let body = bytes::Bytes::from(encode(&vec![create_nar(0).0.id; MAX_QUERIED_BLOB_COUNT]));
    let send_query = async |_| {
        let request = network.http.post(network.get_url(0, HAS_BLOBS_PATH));
        request
            .body(body.clone())
            .send()
            .await
            .unwrap()
            .status()
            .as_u16()
    };
    let queries = futures::future::join_all((0..12).map(send_query));
    let (statuses, outputs) = tokio::join!(queries, store_outputs(&network, [100]));
    assert_eq!(BTreeSet::from_iter(statuses), [200, 429].into());
    assert_eq!(check_blobs(&network, 0, &outputs).await, [true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_blob_is_listed_for_every_key_of_the_operators_that_signed_it() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let output = create_nar(100).0;
    network.bind_output(output).await;
    let rotate_keys = |log: &mut TestLog| [0, 4].map(|id| log.delegate_key(OperatorId(id)).0 as u8);
    let [signer_key, other_key] = network.update_log(rotate_keys).await;
    wait_until(async || list_missing_blobs(&network, 0, signer_key).await == [output]).await;
    assert_eq!(list_missing_blobs(&network, 0, other_key).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_short_queries_displaces_no_upload() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let body = bytes::Bytes::from(encode(&vec![create_nar(0).0.id; 500]));
    let router = network.get_router(0);
    let create_query = |_| {
        let request = axum::http::Request::post(HAS_BLOBS_PATH);
        let request = request.body(axum::body::Body::from(body.clone())).unwrap();
        Box::pin(tokio::task::unconstrained(router.clone().oneshot(request)))
    };
    // A query that is polled once holds its position in the queue until it is dropped.
    let mut queries = Vec::from_iter((0..2000).map(create_query));
    queries.retain_mut(|query| query.now_or_never().is_none());
    upload_output(&network, 0, 100).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_peer_that_answers_429_does_not_keep_builders_from_being_asked() {
    let network = Network::start(2, AMPLE_BYTES).await;
    *network.stopped_status.lock() = axum::http::StatusCode::TOO_MANY_REQUESTS;
    network.stop_mirror(1);
    let output = create_nar(100).0;
    network.bind_output(output).await;
    wait_until(async || list_missing_blobs(&network, 0, 0).await == [output]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_upload_uses_the_reserve_and_the_mirror_still_follows_the_log() {
    let network = Network::start_with(1, |config| config.min_free_bytes = Some(u64::MAX)).await;
    for size in [100, 2_000_000] {
        let error = upload_output(&network, 0, size).await.unwrap_err();
        assert!(error.to_string().contains("no storage space"), "{error}");
    }
    network.bind_output(create_nar(100).0).await;
    wait_until(async || {
        network
            .fetch_text(0, "/health")
            .await
            .contains("the disk is full")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_finds_a_deleted_blob_and_a_damaged_table() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let output = store_outputs(&network, [100]).await[0];
    let root = network.directories[0].get_root();
    let list_problems = || {
        hearth_mirror::check_table(root, &network.charter, network.charter.clone(), None, true)
            .unwrap()
    };
    wait_until(async || list_problems().is_empty()).await;
    network.stop_mirror(0);
    network.directories[0].remove(output.id).unwrap();
    assert_eq!(list_problems(), [format!("blob {} is missing", output.id)]);
    std::fs::write(root.join("blobs.redb"), [1; 4096]).unwrap();
    assert_eq!(list_problems().len(), 1);
    assert!(!root.join("blobs.redb").exists());

    // 8aa4b1e wrote neither table.
    std::fs::remove_file(root.join("state.redb")).unwrap();
    assert_eq!(list_problems(), [format!("blob {} is missing", output.id)]);
    network.directories[0]
        .insert_nar(&create_nar(100).1)
        .unwrap();
    assert_eq!(list_problems(), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_with_an_impossible_size_is_no_disk_error() {
    let network = Network::start(2, AMPLE_BYTES).await;
    let blob = upload_output(&network, 0, 100).await.unwrap();
    let index = usize::from(network.directories[0].contains(blob.id));
    wait_for_health(&network, index, "ok").await;
    let recipe = create_recipe("package", &[]);
    let outcome = Outcome::Failure {
        log: BlobRef { size: 0, ..blob },
    };
    network
        .update_log(|log| {
            log.publish_release(std::slice::from_ref(&recipe));
            let action = log.schedule_recipe(&recipe);
            log.append_record(KeyIndex(0), Record::new(action, Level::Base, outcome));
        })
        .await;
    let wait = wait_for_health(&network, index, "a disk operation failed");
    assert!(
        tokio::time::timeout(std::time::Duration::from_secs(2), wait)
            .await
            .is_err()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_record_with_a_false_size_does_not_prevent_the_replication_of_a_variant() {
    let network = Network::start(3, AMPLE_BYTES).await;
    let blob = upload_output(&network, 1, 100).await.unwrap();
    let recipe = create_recipe("package", &[]);
    network
        .update_log(|log| {
            log.publish_release(std::slice::from_ref(&recipe));
            let action = log.schedule_recipe(&recipe);
            let size = blob.size + 8;
            append_vote(log, 0, action, BlobRef { size, ..blob }.into());
            append_vote(log, 1, action, blob.into());
        })
        .await;
    wait_for_copies(&network, &[blob]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_output_that_a_silent_mirror_may_store_is_rebuilt_only_on_request() {
    let network = Network::start(2, AMPLE_BYTES).await;
    let outputs = store_outputs(&network, [100, 101]).await;
    network.stop_mirror(1);
    for (index, output) in outputs.iter().enumerate() {
        network.directories[0].remove(output.id).unwrap();
        wait_until(async || list_missing_blobs(&network, 0, 0).await.len() > index).await;
    }
    let path = format!("/{}", get_blob_path(outputs[1].id));
    network.fetch_text(0, &path).await;
    wait_until(async || !list_lost_outputs(&network, 0).await.is_empty()).await;
    let lost_outputs = list_lost_outputs(&network, 0).await;
    assert!(lost_outputs.iter().map(|lost| lost.output).eq([outputs[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_resumes_after_a_restart_with_its_intact_frames() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let (blob, nar) = create_nar(5_000_000);
    let stored = hearth_blob::encode_nar(blob, &nar).unwrap();
    let index = hearth_blob::FrameIndex::parse(blob, &stored).unwrap();
    let get_offset = |frame_index| index.get_stored_range(frame_index).start;
    let encoding = Encoding {
        header_hash: blake3::hash(&stored[..get_offset(0) as usize]).into(),
        stored_size: stored.len() as u64,
    };
    // Returns the next assigned range, and the missing bytes.
    let send_chunk = async |range: std::ops::Range<u64>| {
        let request = ChunkRequest {
            encoding,
            stream_index: 0,
            offset: range.start,
            next_chunk_bytes: 2_200_000,
        };
        let url = network.get_url(0, &format!("/{}", get_blob_path(blob.id)));
        let request = network
            .http
            .patch(url)
            .header(
                "hearth-authorization",
                network.sign_upload(0, blob).to_header_value(),
            )
            .header("hearth-chunk", request.to_header_value())
            .body(stored[range.start as usize..range.end as usize].to_vec());
        match fetch_borsh(request, 100).await.unwrap() {
            ChunkResponse::Incomplete {
                assigned_range,
                remaining_bytes,
                ..
            } => (assigned_range, remaining_bytes),
            ChunkResponse::Stored => panic!("the blob is stored"),
        }
    };
    let mut range = 0..0;
    while range.start < get_offset(4) {
        range = send_chunk(range).await.0;
    }
    network.stop_mirror(0);
    let upload_directory = network.directories[0].get_root().join("blobs/.uploads");
    let list_files = || std::fs::read_dir(&upload_directory).into_iter().flatten();
    for path in list_files().map(|entry| entry.unwrap().path()) {
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[get_offset(1) as usize + 100] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    network.start_mirror(0);
    wait_until(async || !send_chunk(0..0).await.0.is_empty()).await;
    let missing_bytes = encoding.stored_size - get_offset(4) + index.get_frame_size(1) as u64;
    assert_eq!(
        send_chunk(0..0).await,
        (index.get_stored_range(1), missing_bytes)
    );
    upload_output(&network, 0, 5_000_000).await.unwrap();
    assert_eq!(
        (network.count_intact_copies(blob), list_files().count()),
        (1, 0)
    );
}
