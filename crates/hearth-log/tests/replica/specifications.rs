//! Requirements of C2SP, RFC 9381 and openraft, and the worked example in `docs/formats.md`.

use std::io::Read;
use std::time::Duration;

use curve25519_dalek::RistrettoPoint;
use hearth_api::log::Rejection;
use hearth_consensus::{Consensus, Member};
use hearth_core::{
    Amendment, Charter, CharterChange, Entry, MultiSigned, Replica, SeedEntry, Submission, VrfKey,
    VrfProof,
};
use hearth_log::{
    LogMachine, LogStore, MemoryLogStore, Operation, Options, ReplicaKeys, VerifiedShare,
    describe_replica,
};
use hearth_tlog::SignedCheckpoint;
use sha2::{Digest, Sha256, Sha512};

use crate::support::cluster::Cluster;
use crate::support::{Network, create_key, get_v1_action};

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
            let body = response.bytes().await.unwrap();
            let mut bundle = Vec::new();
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
        group_id: cluster.network.id,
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
    // `PeerRequest::SyncCheckpoint { published: None, proposed: Some((5, [0; 32])) }`
    let request = hearth_core::encode(&(1u8, None::<u8>, Some((5u64, [0u8; 32]))));
    let response = peer
        .call_peer(0, request.into(), Duration::from_secs(60))
        .await;
    let signed: Option<Result<SignedCheckpoint, [u8; 32]>> =
        borsh::from_slice(&response.unwrap()).unwrap();
    assert_eq!(signed.unwrap().unwrap().checkpoint.size, served_size);
    cluster.stop().await;
}

/// openraft: a node id identifies one node for the lifetime of the group.
#[test]
fn the_leader_refuses_to_reuse_a_replica_id() {
    let network = Network::new(&["http://a", "http://b", "http://c"].map(String::from));
    let mut machine = LogMachine::open(&network.genesis, MemoryLogStore::default()).unwrap();
    let keys = [0, 1].map(|index| create_key("replica", index));
    let replace_last = |charter: &Charter, id, key_index| {
        let last = describe_replica(id, "http://d", &create_key("replica", key_index));
        let replicas: Vec<Replica> = [&charter.replicas[..2], &[last]].concat();
        let amendment = Amendment {
            previous: charter.compute_hash(),
            change: CharterChange::Replicas(replicas),
        };
        Operation::Submit(Submission::Amendment(MultiSigned::new(
            &network.id,
            &keys,
            amendment,
        )))
    };
    let replacement = replace_last(&network.genesis, 3, 3);
    assert_eq!(machine.screen_operation(&replacement).unwrap(), None);
    machine.apply_operation(&replacement).unwrap().unwrap();
    let charter = machine.get_registry().get_charter().clone();
    for (id, key_index, is_refused) in [
        (2, 2, true),
        (2, 4, true),
        (3, 4, true),
        (3, 3, false),
        (4, 4, false),
    ] {
        let result = machine.screen_operation(&replace_last(&charter, id, key_index));
        match result.unwrap() {
            Some(Err(Rejection::Invalid(message))) if is_refused => {
                assert!(message.contains("use id 4"), "{message}");
            }
            None if !is_refused => {}
            other => panic!("id {id} with key {key_index}: {other:?}"),
        }
    }
    // An existing log may hold such an amendment, and must replay to the same leaves.
    let reuse = replace_last(&charter, 2, 4);
    machine.apply_operation(&reuse).unwrap().unwrap();
}

/// The test vector of C2SP `vrf-r255`.
#[test]
fn the_vrf_reproduces_the_published_vector() {
    let scalar = hex::decode("3431c2b03533e280b23232e280b34e2c3132c2b03238e280b23131e280b34500");
    let secret_key = vrf_r255::SecretKey::from_bytes(scalar.unwrap().try_into().unwrap()).unwrap();
    let key = vrf_r255::PublicKey::from(secret_key);
    let input = b"c2sp.org/vrf-r255";
    let proof = secret_key.prove(input);
    assert_eq!(
        hex::encode(key.to_bytes()),
        "54136cd90d99fbd1d4e855d9556efea87ba0337f2a6ce22028d0f5726fcb854e"
    );
    assert_eq!(
        hex::encode(proof.to_bytes()),
        "0a97d961262fb549b4175c5117860f42ae44a123f93c476c439eddd1c0cff926\
         5c805525233e2284dbed45e593b8eea31d5ca9734d72bcbba9738d5237f955f3\
         b2422351149d1312503b6441a47c940c"
    );
    assert_eq!(
        hex::encode(key.verify(input, &proof).unwrap()),
        "dd653f0879b48c3ef69e13551239bec4cbcc1c18fe8894de2e9e1c790e182736\
         03bf1c6c25d7a797aeff3c43fd32b974d3fcbd4bcce916007097922a3ea3a794"
    );
}

/// RFC 9381, sections 5.3 and 5.4.4: only the canonical encodings of a key and a proof verify.
#[test]
fn altered_and_noncanonical_shares_are_refused() {
    let secret_key = create_key("replica", 0);
    let input = [7; 32];
    let key = describe_replica(0, "http://a", &secret_key).vrf_key.0;
    let proof = ReplicaKeys::derive(&secret_key).prove_share(&input).0;
    let is_valid =
        |key, proof| VerifiedShare::verify(&input, 0, VrfKey(key), VrfProof(proof)).is_some();
    assert!(is_valid(key, proof));
    for bit in 0..(key.len() + proof.len()) * 8 {
        let mut key = key;
        let mut proof = proof;
        *key.iter_mut().chain(&mut proof).nth(bit / 8).unwrap() ^= 1 << (bit % 8);
        assert!(!is_valid(key, proof), "bit {bit}");
    }
    // `s + q` satisfies the verification equations, so only decoding can refuse it.
    let group_order =
        hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010");
    let mut unreduced = proof;
    let mut carry = 0;
    for (byte, addend) in unreduced[48..].iter_mut().zip(group_order.unwrap()) {
        [*byte, carry] = (u16::from(*byte) + u16::from(addend) + u16::from(carry)).to_le_bytes();
    }
    assert!(!is_valid(key, unreduced));
    // With the identity as the key and as Gamma and `s = 0`, U and V are the identity too. Only
    // key validation refuses this proof, whose output is the same for every input.
    let hash = |parts: &[&[u8]]| {
        Sha512::new_with_prefix(b"\xffc2sp.org/vrf-r255")
            .chain_update(parts.concat())
            .finalize()
    };
    let point = RistrettoPoint::from_uniform_bytes(&hash(&[&[0x82], &[0; 32], &input]).into());
    let challenge = hash(&[&[2], &[0; 32], point.compress().as_bytes(), &[0; 96], &[0]]);
    let mut identity_proof = [0; 80];
    identity_proof[32..48].copy_from_slice(&challenge[..16]);
    assert!(!is_valid([0; 32], identity_proof));
}

fn hash_parts(domain: &str, parts: &[&[u8]]) -> [u8; 32] {
    blake3::hash(&[b"hearth/", domain.as_bytes(), &[0, 1], &parts.concat()].concat()).into()
}

fn create_example_network() -> Network {
    Network::new(&["http://a", "http://b", "http://c"].map(String::from))
}

/// Returns the leaves of a log that ends with a `Schedule` entry and its seed.
fn create_example_log(rules_version: Option<u32>) -> Vec<Vec<u8>> {
    let network = create_example_network();
    let mut machine = LogMachine::open(&network.genesis, MemoryLogStore::default()).unwrap();
    let mut submissions: Vec<Submission> = network.create_registry(1);
    submissions.push(network.create_v1_schedule(0..1));
    let rules = rules_version.map(Operation::Rules).into_iter();
    for operation in rules.chain(submissions.into_iter().map(Operation::Submit)) {
        machine.apply_operation(&operation).unwrap().unwrap();
    }
    let (&schedule_index, &hearth_log::PendingSeed { input, .. }) =
        machine.get_pending_seeds().first_key_value().unwrap();
    let operation = network.create_seed(schedule_index, input, &[2, 0]);
    let seed_index = machine.apply_operation(&operation).unwrap().unwrap().index;
    (0..=seed_index)
        .map(|index| machine.get_store().read_leaf(index).unwrap())
        .collect()
}

/// Verifies the shares of `seed_leaf`. Returns the hash of their outputs, and their keys and proofs.
fn combine_shares(input: &[u8; 32], seed_leaf: &[u8]) -> ([u8; 32], Vec<Vec<u8>>) {
    let replicas = create_example_network().genesis.replicas;
    let mut values = Vec::new();
    let mut outputs = 2u32.to_le_bytes().to_vec();
    for share in seed_leaf[14..].as_chunks::<88>().0 {
        let key = replicas[usize::from(share[0])].vrf_key.0;
        let proof = &share[8..];
        values.extend([key.to_vec(), proof.to_vec()]);
        let proof = vrf_r255::Proof::from_bytes(proof.try_into().unwrap()).unwrap();
        let key = vrf_r255::PublicKey::from_bytes(key).unwrap();
        outputs.extend(key.verify(input, &proof).unwrap());
    }
    (hash_parts("seed", &[input, &outputs]), values)
}

fn read_formats_page() -> String {
    include_str!("../../../../docs/formats.md")
        .split_whitespace()
        .collect()
}

fn assert_documented(values: &[Vec<u8>]) {
    let page = read_formats_page();
    let values: Vec<String> = values.iter().map(hex::encode).collect();
    assert!(
        values.iter().all(|value| page.contains(value)),
        "{values:#?}"
    );
}

/// Follows "Recomputing a seed" on raw leaves, and compares every value with the page.
#[test]
fn the_documented_seed_example_is_what_the_log_derives() {
    let leaves = create_example_log(None);
    let [.., schedule_leaf, seed_leaf] = &leaves[..] else {
        panic!("the log has fewer than two leaves");
    };
    let network_id = hash_parts("charter", &[&leaves[0][2..]]);
    let leaf_hash = compute_tree_root(std::slice::from_ref(schedule_leaf));
    let input = hash_parts("seed-input", &[&network_id, &seed_leaf[2..10], &leaf_hash]);
    let (hash, mut values) = combine_shares(&input, seed_leaf);
    values.extend([
        network_id.to_vec(),
        schedule_leaf.clone(),
        input.to_vec(),
        hash.to_vec(),
    ]);
    let Ok(Entry::Seed(SeedEntry { seed, .. })) = hearth_core::decode(seed_leaf) else {
        panic!("the last leaf is not a Seed entry");
    };
    assert_eq!(seed.0, hash);
    let action = hash_parts("action", &[&schedule_leaf[2..18], &schedule_leaf[22..54]]);
    assert_eq!(action, get_v1_action(0).0);
    values.push(action.to_vec());
    assert_documented(&values);
    let table = hearth_verify::DrawTable::new(vec![1, 2, 3, 4, 5, 6]);
    let order: Vec<_> = table
        .draw(&seed, &get_v1_action(0))
        .map(|id| id.0.to_string())
        .collect();
    assert!(
        read_formats_page().contains(&format!("order{}", order.join(","))),
        "{order:?}"
    );
}

/// RFC 6962, section 2.1.
fn compute_tree_root(leaves: &[Vec<u8>]) -> Vec<u8> {
    let parts = match leaves {
        [leaf] => [vec![0], leaf.clone(), Vec::new()],
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            [vec![1], compute_tree_root(left), compute_tree_root(right)]
        }
    };
    Sha256::digest(parts.concat()).to_vec()
}

#[test]
fn the_documented_seed_example_of_version_3_is_what_the_log_derives() {
    let leaves = create_example_log(Some(3));
    let (seed_leaf, prefix) = leaves.split_last().unwrap();
    let network_id = hash_parts("charter", &[&leaves[0][2..]]);
    let root = compute_tree_root(prefix);
    let input = hash_parts("seed-root-input", &[&network_id, &seed_leaf[2..10], &root]);
    let (hash, mut values) = combine_shares(&input, seed_leaf);
    let divisor: f64 = 1.25 * 3.0;
    let seed = [&hash[..16], &divisor.to_le_bytes(), b"divisor1"].concat();
    assert!(seed_leaf.ends_with(&seed));
    values.extend([root, input.to_vec(), seed]);
    assert_documented(&values);
}
