//! What an overloaded mirror admits. It fills the process's disk queue, so it has its own binary.

#[expect(dead_code)]
mod common;

use common::{Network, wait_until};
use futures::future::join_all;
use hearth_api::mirror::HAS_BLOBS_PATH;
use hearth_blob::{Tree, encode_nar, get_blob_path};
use hearth_core::BlobRef;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_transfer::{ChunkRequest, Content, DISK_QUEUE, Encoding, Uploader};

/// Returns an archive that is too large for a single request.
fn create_nar(seed: u8) -> (BlobRef, Vec<u8>) {
    let mut contents = vec![0; 18_000];
    let mut reader = blake3::Hasher::new().update(&[seed]).finalize_xof();
    reader.fill(&mut contents);
    let nar = Tree::from_contents(contents).to_nar();
    (BlobRef::from_nar(&nar), nar)
}

/// Begins an upload of operator 1 that sends no bytes, in an encoding that no other upload shares.
async fn announce_upload(network: &Network, seed: u8) {
    let (blob, nar) = create_nar(seed);
    let chunk = ChunkRequest {
        encoding: Encoding {
            header_hash: [0; 32],
            stored_size: encode_nar(blob, &nar).unwrap().len() as u64,
        },
        stream_index: 0,
        offset: 0,
        next_chunk_bytes: 0,
    };
    let url = network.get_url(0, &format!("/{}", get_blob_path(blob.id)));
    let authorization = network.sign_upload(1, blob).to_header_value();
    let request = network
        .http
        .patch(url)
        .header("hearth-authorization", authorization)
        .header("hearth-chunk", chunk.to_header_value());
    request.send().await.unwrap().error_for_status().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn optional_uploads_are_refused_before_queries_begun_uploads_and_needed_outputs() {
    let network = Network::start(1, 1 << 30).await;
    let uploader = Uploader::new(network.http.clone(), &network.charter, str::to_owned);
    let try_upload = async |seed| {
        let (blob, nar) = create_nar(seed);
        let authorization = network.sign_upload(0, blob);
        let content = Content::Nar(nar.into());
        uploader
            .upload_to_mirror(&authorization, content, None)
            .await
            .is_ok()
    };
    let optional_seed = 0;
    let begun_seed = 1;
    let needed_seed = 2;
    let wait_for_metric = async |line: &str| {
        wait_until(async || network.fetch_text(0, "/metrics").await.contains(line)).await
    };
    network.bind_output(create_nar(needed_seed).0).await;
    wait_for_metric("repair_queue_length 1\n").await;
    announce_upload(&network, begun_seed).await;

    let create_step = |_| tokio::spawn(DISK_QUEUE.wait_for(std::future::pending::<()>()));
    let mut steps = Vec::from_iter((0..300).map(create_step));
    wait_until(async || DISK_QUEUE.get_count() >= steps.len()).await;
    assert!(!try_upload(optional_seed).await);
    let query = network.http.post(network.get_url(0, HAS_BLOBS_PATH));
    let query = query.body(encode(&vec![create_nar(optional_seed).0.id]));
    assert_eq!(fetch_borsh::<Vec<bool>>(query, 64).await.unwrap(), [false]);

    steps.extend((0..600).map(create_step));
    wait_until(async || DISK_QUEUE.get_count() >= steps.len()).await;
    assert!(try_upload(begun_seed).await);
    assert!(try_upload(needed_seed).await);

    steps.iter().for_each(|step| step.abort());
    join_all(steps).await;
    assert!(try_upload(optional_seed).await);
    // Two unbound files of the minimum charge remain, without the announced upload's reservation.
    wait_for_metric("unbound_bytes 131072\n").await;
}
