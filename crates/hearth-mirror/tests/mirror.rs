//! Uploads, replication, repair, quotas, hints and the cache, over sockets.

mod common;
mod disk_replacement;
mod durability;
mod handover;
mod releases;

use common::{Network, bind_listener, get_key, wait_until};
use futures::future::join_all;
use hearth_api::mirror::{LOST_OUTPUTS_PATH, LostOutput};
use hearth_blob::{BlobDirectory, FRAME_BYTES, Tree, encode_nar, get_blob_path, hash_path};
use hearth_core::{BlobRef, Job, KeyIndex, Recipe};
use hearth_io::CancellationToken;
use hearth_io::wire::fetch_borsh;
use hearth_mirror::{cache, check_directory};
use hearth_transfer::peers::{announce_peer, fetch_peer_hints};
use hearth_transfer::{
    Content, Destination, Fetcher, Source, SourceRole, UploadError, Uploader, rank_mirrors,
};

const AMPLE_BYTES: u64 = 1 << 30;

/// Returns an archive of `size` incompressible bytes that depend on `size`.
fn create_nar(size: usize) -> (BlobRef, Vec<u8>) {
    let mut contents = vec![0; size];
    blake3::Hasher::new()
        .update(&size.to_le_bytes())
        .finalize_xof()
        .fill(&mut contents);
    let nar = Tree::from_contents(contents).to_nar();
    (BlobRef::from_nar(&nar), nar)
}

fn create_uploader(network: &Network) -> Uploader {
    Uploader::new(network.http.clone(), &network.charter, str::to_owned)
}

async fn upload_output(
    network: &Network,
    key_number: u8,
    size: usize,
) -> Result<BlobRef, UploadError> {
    let (blob, nar) = create_nar(size);
    let authorization = network.sign_upload(key_number, blob);
    create_uploader(network)
        .upload_to_mirror(&authorization, Content::Nar(nar.into()), None)
        .await
        .map(|()| blob)
}

async fn list_lost_outputs(network: &Network, mirror_index: usize) -> Vec<LostOutput> {
    fetch_borsh(
        network
            .http
            .get(network.get_url(mirror_index, LOST_OUTPUTS_PATH)),
        1 << 20,
    )
    .await
    .unwrap()
}

fn flip_last_byte(directory: &BlobDirectory, blob: BlobRef) {
    let mut stored = std::fs::read(directory.get_path(blob.id)).unwrap();
    *stored.last_mut().unwrap() ^= 1;
    std::fs::write(directory.get_path(blob.id), stored).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn bound_outputs_and_sources_reach_their_three_holders() {
    let network = Network::start(5, AMPLE_BYTES).await;
    let tree = tempfile::tempdir().unwrap();
    std::fs::write(tree.path().join("file"), create_nar(20 << 20).1).unwrap();
    let large_output = hash_path(tree.path()).unwrap();
    let authorization = network.sign_upload(0, large_output);
    create_uploader(&network)
        .upload_to_mirror(&authorization, Content::Path(tree.path().into()), None)
        .await
        .unwrap();
    let small_output = upload_output(&network, 0, 100).await.unwrap();
    network.bind_output(large_output).await;
    network.bind_output(small_output).await;
    let output = network.log_blobs.insert_nar(&create_nar(200).1).unwrap();
    let recipe = Recipe::new("imported".parse().unwrap(), "1", Job::Import(output));
    network
        .update_log(|log| log.publish_release(&[recipe]))
        .await;

    for blob in [large_output, small_output, output] {
        for &index in &rank_mirrors(blob.id, &network.charter.services.mirror_urls)[..3] {
            wait_until(async || network.directories[index].verify(blob.id).is_ok()).await;
        }
    }
    assert_eq!(network.count_intact_copies(output), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_unauthorized_and_wrong_uploads() {
    let network = Network::start(1, AMPLE_BYTES).await;
    network.update_log(|log| log.revoke_key(KeyIndex(1))).await;
    let (blob, nar) = create_nar(100);
    let (other_blob, other_nar) = create_nar(101);
    let stored = encode_nar(blob, &nar).unwrap();
    let other_stored = encode_nar(other_blob, &other_nar).unwrap();
    let create_header = |key_number, blob| network.sign_upload(key_number, blob).to_header_value();
    let [signer, victim] = [7, 0].map(|number| get_key(number).public_key().to_string());
    let forged_header = create_header(7, blob).replace(&signer, &victim);
    assert!(forged_header.contains(&victim));
    let valid_header = create_header(0, blob);
    let cases = [
        (None, stored.clone(), 403),
        (Some(create_header(7, blob)), stored.clone(), 403),
        (Some(create_header(1, blob)), stored.clone(), 403),
        (Some(forged_header), stored.clone(), 403),
        (Some(create_header(0, other_blob)), stored.clone(), 403),
        (Some(valid_header.clone()), other_stored, 400),
        (
            Some(valid_header.clone()),
            stored[..stored.len() - 1].to_vec(),
            400,
        ),
        (Some(valid_header.clone()), vec![0; 2000], 413),
        (Some(valid_header), stored, 200),
    ];
    for (index, (header, body, expected_status)) in cases.into_iter().enumerate() {
        assert_eq!(
            network.directories[0].list_ids().unwrap(),
            [],
            "before case {index}"
        );
        let mut request = network
            .http
            .put(network.get_url(0, &format!("/{}", get_blob_path(blob.id))));
        if let Some(header) = header {
            request = request.header("hearth-authorization", header);
        }
        assert_eq!(
            request.body(body).send().await.unwrap().status(),
            expected_status,
            "case {index}"
        );
    }
    assert_eq!(network.count_intact_copies(blob), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn repairs_damaged_and_deleted_copies() {
    let network = Network::start(3, AMPLE_BYTES).await;
    let blob = upload_output(&network, 0, 3 * FRAME_BYTES).await.unwrap();
    network.bind_output(blob).await;
    wait_until(async || network.count_intact_copies(blob) == 3).await;

    flip_last_byte(&network.directories[0], blob);
    let root = network.directories[0].get_root();
    assert_eq!(
        Vec::from_iter(
            check_directory(root, false)
                .unwrap()
                .damaged_blobs
                .into_keys()
        ),
        [blob.id]
    );
    network.directories[1].remove(blob.id).unwrap();
    // A read, a scan or the scrubber finds each fault, and meanwhile no bad byte is served.
    let fetcher = Fetcher::new(
        network.http.clone(),
        Source::list_mirrors(&network.charter, str::to_owned),
    );
    let first_mirror = Fetcher::new(
        network.http.clone(),
        vec![Source::parse(&network.get_url(0, ""))],
    );
    let _ = first_mirror.fetch(blob, Destination::Discard).await;
    assert_eq!(first_mirror.get_source_reports()[0].corrupt_count, 0);
    fetcher.fetch(blob, Destination::Discard).await.unwrap();
    wait_until(async || network.count_intact_copies(blob) == 3).await;
    assert_eq!(check_directory(root, false).unwrap().blob_count, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn lists_a_lost_output_until_it_is_uploaded_whatever_the_quota() {
    let network = Network::start(3, 100_000).await;
    let (output, _) = create_nar(200_000);
    let error = upload_output(&network, 0, 200_000).await.unwrap_err();
    assert!(matches!(error, UploadError::Unavailable { .. }), "{error}");
    let expected = [LostOutput {
        action: network.bind_output(output).await,
        output,
    }];
    wait_until(async || list_lost_outputs(&network, 0).await == expected).await;
    upload_output(&network, 0, 200_000).await.unwrap();
    for index in 0..3 {
        wait_until(async || list_lost_outputs(&network, index).await.is_empty()).await;
    }
    wait_until(async || network.count_intact_copies(output) == 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_stays_within_the_quota_and_displaces_nobody_else() {
    let network = Network::start(1, 1_000_000).await;
    let honest_blob = upload_output(&network, 0, 200_000).await.unwrap();
    let bound_blob = upload_output(&network, 1, 300_000).await.unwrap();
    network.bind_output(bound_blob).await;
    for round in 0..5 {
        let flood = (0..20).map(|index| upload_output(&network, 1, 100_000 + 20 * round + index));
        join_all(flood).await;
    }
    let later_blob = upload_output(&network, 0, 200_001).await.unwrap();
    for blob in [honest_blob, bound_blob, later_blob] {
        assert_eq!(network.count_intact_copies(blob), 1);
    }
    let get_total_size = || {
        check_directory(network.directories[0].get_root(), false)
            .unwrap()
            .byte_count
    };
    wait_until(async || get_total_size() <= 1_000_000 + bound_blob.size).await;
}

#[tokio::test]
async fn hints_name_the_announcers_own_address() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let url = network.get_url(0, "");
    announce_peer(&network.http, &url, 4000).await.unwrap();
    assert!(announce_peer(&network.http, &url, 22).await.is_err());
    let expected = [Source::new("http://127.0.0.1:4000", SourceRole::Nearby)];
    assert_eq!(
        fetch_peer_hints(&network.http, &url).await.unwrap(),
        expected
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn cache_joins_requests_verifies_and_evicts() {
    let network = Network::start(1, AMPLE_BYTES).await;
    let root = tempfile::tempdir().unwrap();
    let listener = bind_listener();
    let url = listener.get_url();
    let directory = BlobDirectory::open_read_only(root.path());
    let config = cache::Config {
        listen: listener.get_address(),
        tls: None,
        data_directory: root.path().into(),
        upstream: vec![
            network
                .log_blobs
                .get_root()
                .display()
                .to_string()
                .parse()
                .unwrap(),
            network.get_url(0, "").parse().unwrap(),
        ],
        trust_file: None,
        url_overrides: Default::default(),
        max_bytes: 1_000_000,
        memory_cache_bytes: 0,
    };
    tokio::spawn(cache::serve(config, listener, CancellationToken::new()));
    let fetcher = Fetcher::new(network.http.clone(), vec![Source::parse(&url)]);

    // The first upstream source has a corrupt copy.
    let popular_blob = upload_output(&network, 0, 100_000).await.unwrap();
    network
        .log_blobs
        .insert_nar(&create_nar(100_000).1)
        .unwrap();
    flip_last_byte(&network.log_blobs, popular_blob);
    let results =
        join_all((0..20).map(|_| fetcher.fetch(popular_blob, Destination::Discard))).await;
    assert!(results.iter().all(Result::is_ok));
    let metrics = network
        .http
        .get(format!("{url}/metrics"))
        .send()
        .await
        .unwrap()
        .text()
        .await
        .unwrap();
    assert!(
        metrics.contains("hearth_cache_downloads_total 1\n"),
        "{metrics}"
    );

    flip_last_byte(&directory, popular_blob);
    for index in 0..10 {
        let blob = upload_output(&network, 0, 100_001 + index).await.unwrap();
        let jobs = [blob, popular_blob].map(|blob| (blob, Destination::Discard));
        fetcher.fetch_many(jobs.into(), drop).await.unwrap();
        assert!(directory.verify(popular_blob.id).is_ok());
    }
    assert_eq!(fetcher.get_source_reports()[0].corrupt_count, 0);
    assert_eq!(directory.list_ids().unwrap().len(), 7);

    let blob = upload_output(&network, 0, 50).await.unwrap();
    let plain_response = network
        .http
        .get(format!("{url}/{}", get_blob_path(blob.id)))
        .send()
        .await
        .unwrap();
    assert!(hearth_blob::decode_nar(blob, &plain_response.bytes().await.unwrap()).is_ok());
    assert!(
        fetcher
            .fetch_nar(create_nar(51).0)
            .await
            .unwrap_err()
            .is_missing()
    );
}
