//! Requirements of the C2SP specifications, and the worked example in `docs/formats.md`.

mod support;

use std::io::Read;
use std::time::Duration;

use hearth_consensus::{Consensus, Member};
use hearth_core::{Entry, SeedEntry, Submission};
use hearth_log::{LogMachine, MemoryStore, Operation, Options, Store};
use hearth_tlog::SignedCheckpoint;
use sha2::{Digest, Sha256};
use support::cluster::Cluster;
use support::{Network, create_key, get_action};

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(3, Options::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster.accept_actions(0..100).await;
    cluster.wait_for_verdict(0, 99, "accepted").await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn responses_have_the_headers_of_tlog_tiles() {
    const IMMUTABLE: &str = "public, max-age=31536000, immutable";
    const BINARY: &str = "application/octet-stream";
    const TEXT: &str = "text/plain; charset=utf-8";
    let mut cluster = start_cluster().await;
    for (path, content_type, cache_control, is_compressed) in [
        ("/checkpoint?min_size=1", TEXT, "no-store", false),
        ("/tile/0/000", BINARY, IMMUTABLE, false),
        ("/tile/1/000.p/1", BINARY, IMMUTABLE, false),
        ("/tile/entries/000", BINARY, IMMUTABLE, true),
        ("/tile/entries/001.p/7", BINARY, IMMUTABLE, true),
        ("/tile/0/001", TEXT, "no-store", false),
    ] {
        let request = cluster.http.get(format!("{}{path}", cluster.urls[0]));
        let response = request
            .header("accept-encoding", "gzip")
            .send()
            .await
            .unwrap();
        let headers = response.headers();
        assert_eq!(headers["content-type"], content_type, "{path}");
        assert_eq!(headers["cache-control"], cache_control, "{path}");
        assert_eq!(
            headers.contains_key("content-encoding"),
            is_compressed,
            "{path}"
        );
        if is_compressed {
            assert_eq!(headers["vary"], "accept-encoding");
            let (body, mut bundle) = (response.bytes().await.unwrap(), Vec::new());
            flate2::read::GzDecoder::new(&body[..])
                .read_to_end(&mut bundle)
                .unwrap();
            assert_eq!(bundle, cluster.get(0, path).await.unwrap());
        }
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_does_not_cosign_less_than_it_serves() {
    let mut cluster = start_cluster().await;
    let served_size = cluster.fetch_checkpoint(0).await.checkpoint.size;
    let directory = tempfile::tempdir().unwrap();
    let peer = Consensus::open(hearth_consensus::Config {
        directory: directory.path().to_owned(),
        network: cluster.network.id,
        id: 1,
        key: create_key("replica", 1),
        genesis_members: cluster
            .network
            .genesis
            .replicas
            .iter()
            .map(Member::from)
            .collect(),
        known_members: Vec::new(),
        url_overrides: Default::default(),
    })
    .unwrap();
    // `PeerRequest::SyncCheckpoint { published: None, proposed_size: Some(5) }`
    let request = hearth_core::encode(&(1u8, None::<u8>, Some(5u64)));
    let response = peer
        .call_peer(0, request.into(), Duration::from_secs(60))
        .await;
    let signed: Option<SignedCheckpoint> = borsh::from_slice(&response.unwrap()).unwrap();
    assert_eq!(signed.unwrap().checkpoint.size, served_size);
    cluster.stop().await;
}

fn hash_parts(domain: &str, parts: &[&[u8]]) -> [u8; 32] {
    blake3::hash(&[b"hearth/", domain.as_bytes(), &[0, 1], &parts.concat()].concat()).into()
}

/// Follows "Recomputing a seed" on raw leaves, and compares every value with the page.
#[test]
fn the_documented_seed_example_is_what_the_log_derives() {
    let network = Network::new(&["http://a", "http://b", "http://c"].map(String::from));
    let mut machine = LogMachine::open(&network.genesis, MemoryStore::default()).unwrap();
    let mut submissions: Vec<Submission> = network.create_setup(1);
    submissions.push(network.create_schedule(0..1));
    for submission in submissions {
        machine
            .apply_operation(&Operation::Submit(submission))
            .unwrap()
            .unwrap();
    }
    let (&schedule_index, &input) = machine.get_pending_seeds().first_key_value().unwrap();
    let operation = network.create_seed(schedule_index, input, &[2, 0]);
    machine.apply_operation(&operation).unwrap().unwrap();
    let seed_index = schedule_index + 1;
    let read_leaf = |index| machine.get_store().read_leaf(index).unwrap();
    let (schedule_leaf, seed_leaf) = (read_leaf(schedule_index), read_leaf(seed_index));

    let network_id = hash_parts("charter", &[&read_leaf(0)[2..]]);
    let leaf_hash = Sha256::new_with_prefix([0])
        .chain_update(&schedule_leaf)
        .finalize();
    let input = hash_parts("seed-input", &[&network_id, &seed_leaf[2..10], &leaf_hash]);
    let (shares, seed) = seed_leaf[14..].as_chunks::<88>();
    let mut values = vec![
        network_id.to_vec(),
        schedule_leaf.clone(),
        input.to_vec(),
        seed.to_vec(),
    ];
    let mut outputs = 2u32.to_le_bytes().to_vec();
    for share in shares {
        let (key, proof) = (
            network.genesis.replicas[usize::from(share[0])].vrf_key.0,
            &share[8..],
        );
        values.extend([key.to_vec(), proof.to_vec()]);
        let proof = vrf_r255::Proof::from_bytes(proof.try_into().unwrap()).unwrap();
        outputs.extend(
            vrf_r255::PublicKey::from_bytes(key)
                .unwrap()
                .verify(&input, &proof)
                .unwrap(),
        );
    }
    assert_eq!(hash_parts("seed", &[&input, &outputs]), seed);
    let Ok(Entry::Seed(SeedEntry { seed, .. })) = hearth_core::decode(&seed_leaf) else {
        panic!("leaf {seed_index} is not a Seed entry");
    };
    let action = hash_parts("action", &[&schedule_leaf[2..18], &schedule_leaf[22..54]]);
    assert_eq!(action, get_action(0).0);
    values.push(action.to_vec());

    let page: String = include_str!("../../../docs/formats.md")
        .split_whitespace()
        .collect();
    let values: Vec<String> = values.iter().map(hex::encode).collect();
    assert!(
        values.iter().all(|value| page.contains(value)),
        "{schedule_index} {values:#?}"
    );
    let table = hearth_verify::DrawTable::new(vec![1, 2, 3, 4, 5, 6]);
    let order: Vec<_> = table
        .draw(&seed, &get_action(0))
        .map(|id| id.0.to_string())
        .collect();
    assert!(
        page.contains(&format!("order{}", order.join(","))),
        "{order:?}"
    );
}
