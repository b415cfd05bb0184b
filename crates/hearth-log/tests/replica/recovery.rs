//! Damaged indexes, `fsck`, replica replacement and outside cosigners.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use hearth_core::*;
use hearth_log::{
    AuditError, CosignerConfig, Options, audit_log, check_directory, describe_replica,
};
use hearth_store::{DiskStore, Store};
use hearth_tlog::{KeyType, NoteSigner, SignedCheckpoint};

use crate::support::cluster::{Cluster, wait_until};
use crate::support::*;

async fn start_cluster(options: Options) -> Cluster {
    let cluster = Cluster::start(3, options).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster.accept_actions(0..80).await;
    for index in 0..3 {
        cluster.wait_for_verdict(index, 79, "accepted").await;
    }
    cluster
}

fn flip_bits(path: &Path, stride: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes
        .iter_mut()
        .skip(stride / 2)
        .step_by(stride)
        .for_each(|byte| *byte ^= 4);
    std::fs::write(path, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_index_is_found_by_fsck_and_rebuilt_by_the_replica() {
    let mut cluster = start_cluster(Options::default()).await;
    let expected = cluster.fetch_checkpoint(0).await.checkpoint;
    let directory = cluster.get_data_directory(2);
    let paths = ["/v1/entries?start=0", "/tile/0/000"];
    let expected_bodies = [
        cluster.get(0, paths[0]).await.unwrap(),
        cluster.get(0, paths[1]).await.unwrap(),
    ];
    assert!(
        check_directory(&directory, &cluster.network.genesis, false).is_err(),
        "the replica is running"
    );
    for (name, stride) in [
        ("leaves", 9_001),
        ("offsets", 25),
        ("hashes-1", 32),
        ("rows.redb", 2_001),
    ] {
        cluster.stop_replica(2).await;
        let report = check_directory(&directory, &cluster.network.genesis, false).unwrap();
        assert_eq!(
            (report.problems, report.leaf_count),
            (Vec::new(), expected.size)
        );
        flip_bits(&directory.join("index").join(name), stride);
        assert_eq!(
            check_directory(&directory, &cluster.network.genesis, false)
                .unwrap()
                .problems
                .len(),
            1,
            "{name}"
        );
        cluster.start_replica(2);
        for (path, expected_body) in paths.iter().zip(&expected_bodies) {
            let fetch = async || {
                cluster
                    .get(2, "/checkpoint")
                    .await
                    .and(cluster.get(2, path).await)
                    .ok()
            };
            assert_eq!(wait_until(path, fetch).await, expected_body, "{name}");
        }
        assert_eq!(cluster.fetch_checkpoint(2).await.checkpoint, expected);
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_that_outlived_its_raft_log_is_rebuilt() {
    let mut cluster = start_cluster(Options::default()).await;
    let expected = cluster.fetch_checkpoint(0).await.checkpoint;
    cluster.stop_replica(2).await;
    let layout = hearth_log::Layout::new(&cluster.get_data_directory(2));
    std::fs::remove_dir_all(layout.raft_directory).unwrap();
    let marker = layout.index_directory.join("marker");
    std::fs::write(&marker, b"").unwrap();
    cluster.start_replica(2);
    assert_eq!(cluster.fetch_checkpoint(2).await.checkpoint, expected);
    assert!(!marker.exists());
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn fsck_removes_its_scratch_index_after_a_failure() {
    let mut cluster = Cluster::start(1, Options::default()).await;
    cluster.fetch_checkpoint(0).await;
    cluster.stop().await;
    let directory = cluster.get_data_directory(0);
    std::fs::create_dir(directory.join("raft/99.segment")).unwrap();
    check_directory(&directory, &cluster.network.genesis, false).unwrap_err();
    assert!(!directory.join("index.fsck").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_refuses_a_log_that_lacks_its_leaves() {
    let mut cluster = Cluster::start(3, Options::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    let log = &cluster.log;
    let genesis = &cluster.network.genesis;
    let entry = Entry::Genesis(genesis.clone().into());
    for (leaf, count, is_prefix) in [
        (vec![7], 1, false),
        (encode(&entry), 999, false),
        (encode(&entry), 1, true),
    ] {
        let mut state =
            hearth_state::State::open(genesis, hearth_store::MemoryStore::default()).unwrap();
        (0..count).for_each(|_| drop(state.apply_entry(&entry).unwrap()));
        hearth_api::record_applied_leaves(&mut state, &vec![leaf; count]).unwrap();
        let result = hearth_api::LogFollower::resume(log.clone(), &state)
            .try_fetch_page()
            .await;
        assert_eq!(result.is_ok(), is_prefix, "{result:?}");
        assert_eq!(log.check_divergence().is_ok(), is_prefix);
    }
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_signs_neither_a_disputed_root_nor_an_old_size_after_a_restart() {
    let mut cluster = Cluster::start(3, Options::default()).await;
    let old = cluster.fetch_checkpoint(2).await.checkpoint;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    let current = cluster.fetch_checkpoint(2).await.checkpoint;
    let directory = tempfile::tempdir().unwrap();
    let peer = hearth_consensus::Consensus::open(hearth_consensus::Config {
        directory: directory.path().to_owned(),
        group_id: cluster.network.id,
        id: 0,
        key: create_key("replica", 0),
        genesis_members: cluster
            .network
            .genesis
            .replicas
            .iter()
            .map(Into::into)
            .collect(),
        known_members: Vec::new(),
        url_overrides: Default::default(),
    })
    .unwrap();
    let propose = async |size: u64, root: hearth_tlog::Hash| {
        // `PeerRequest::SyncCheckpoint`.
        let request = encode(&(1_u8, None::<()>, Some((size, root))));
        let response = peer
            .call_peer(2, request.into(), Duration::from_secs(5))
            .await;
        borsh::from_slice::<Option<Result<SignedCheckpoint, hearth_tlog::Hash>>>(&response.ok()?)
            .unwrap()
    };
    let disputed = wait_until("an answer", async || propose(current.size, [0; 32]).await).await;
    assert_eq!(disputed, Err(current.root));
    cluster.stop().await;
    (0..3).for_each(|index| cluster.start_replica(index));
    let answer = wait_until("an answer", async || propose(old.size, old.root).await).await;
    assert_eq!(answer.unwrap().checkpoint, current);
    cluster.stop().await;
}

pub(crate) fn copy_directory(source: &Path, destination: &Path) {
    hearth_io::remove_tree(destination).unwrap();
    let mut command = std::process::Command::new("cp");
    assert!(
        command
            .arg("-a")
            .args([source, destination])
            .status()
            .unwrap()
            .success()
    );
}

/// Returns the founders' amendment that adds the next replica.
fn sign_addition(cluster: &Cluster) -> MultiSigned<Amendment> {
    let genesis = &cluster.network.genesis;
    let count = genesis.replicas.len();
    let keys = Vec::from_iter(
        (0..)
            .map(|index| create_key("replica", index))
            .take(count + 1),
    );
    let added = describe_replica(count as u64, &cluster.urls[count], &keys[count]);
    let amendment = Amendment {
        previous: genesis.compute_hash(),
        change: CharterChange::Replicas([&genesis.replicas[..], &[added]].concat()),
    };
    MultiSigned::new(&cluster.network.id, &keys[..count], amendment)
}

/// Waits until replica 0 needs an answer from `missing_id`, and fails if it serves the log first.
async fn wait_for_missing_replica(cluster: &Cluster, missing_id: u64) {
    let reason = format!("declare-lost {missing_id} ");
    wait_until(&reason, async || {
        assert!(cluster.get(0, "/health").await.is_err());
        let status = cluster.get(0, "/v1/status").await.ok()?;
        String::from_utf8_lossy(&status)
            .contains(&reason)
            .then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_waits_for_a_replica_that_only_a_logged_amendment_lists() {
    let mut cluster = Cluster::start(1, Options::default()).await;
    cluster.start_replica(1);
    let amendment = Submission::Amendment(sign_addition(&cluster));
    cluster.append_all(&[amendment]).await;
    let url = cluster.urls[1].clone().into_bytes();
    wait_until("the entry that adds the learner", async || {
        let members = cluster.get(0, "/v1/members").await.ok()?;
        members.windows(url.len()).position(|each| each == url)
    })
    .await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster.stop().await;

    // Ends the log within that entry, as a crash does.
    let layout = hearth_log::Layout::new(&cluster.get_data_directory(0));
    let path = layout.raft_directory.join(format!("{:020}.segment", 0));
    let bytes = std::fs::read(&path).unwrap();
    let mut offsets = (0..bytes.len()).filter(|offset| bytes[*offset..].starts_with(&url));
    std::fs::write(&path, &bytes[..offsets.nth(1).unwrap()]).unwrap();
    std::fs::remove_dir_all(layout.index_directory).unwrap();
    for name in ["committed", "durable-count"] {
        std::fs::remove_file(layout.raft_directory.join(name)).unwrap();
    }
    cluster.start_replica(0);
    wait_for_missing_replica(&cluster, 1).await;
    cluster.start_replica(1);
    cluster.fetch_checkpoint(0).await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_waits_for_a_replica_that_only_a_summary_lists() {
    check_recovery_after_summary(&[0, 1], &[2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_waits_for_a_replica_that_only_a_summary_sent_to_a_peer_lists() {
    check_recovery_after_summary(&[1], &[0, 2]).await;
}

/// Restarts three founders. Only `receiver_indexes` get a summary that adds replica 3.
async fn check_recovery_after_summary(receiver_indexes: &[usize], other_indexes: &[usize]) {
    /// The epoch, the amendments and the number of commit statements.
    #[derive(borsh::BorshSerialize)]
    struct HistorySummary(u64, Vec<MultiSigned<Amendment>>, u32);
    impl Signable for HistorySummary {
        const DOMAIN: &'static str = "history-summary";
    }
    let mut cluster = Cluster::start(3, Options::default()).await;
    for index in 0..3 {
        cluster.fetch_checkpoint(index).await;
    }
    cluster.stop().await;
    let summary = HistorySummary(0, vec![sign_addition(&cluster)], 0);
    let body = hearth_io::wire::encode(&Signed::new(
        &cluster.network.id,
        &create_key("replica", 3),
        summary,
    ));
    for &index in receiver_indexes {
        cluster.start_replica(index);
        let url = format!("{}/v1/history-summary", cluster.urls[index]);
        wait_until("the summary is received", async || {
            let response = cluster.http.post(&url).body(body.clone()).send().await;
            response.ok()?.error_for_status().ok()
        })
        .await;
    }
    for &index in other_indexes {
        cluster.start_replica(index);
    }
    wait_for_missing_replica(&cluster, 3).await;
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_founder_recovers_from_a_later_member_or_stops() {
    let mut cluster = Cluster::start(1, Options::default()).await;
    let directory = cluster.get_data_directory(0);
    let backup = cluster.get_data_directory(9);
    cluster.fetch_checkpoint(0).await;
    cluster.stop_replica(0).await;
    copy_directory(&directory, &backup);
    (0..2).for_each(|index| cluster.start_replica(index));
    let amendment = sign_addition(&cluster);
    cluster
        .append_all(&[Submission::Amendment(amendment)])
        .await;
    let expected = cluster.fetch_checkpoint(1).await.checkpoint;
    cluster.stop().await;

    copy_directory(&backup, &directory);
    cluster.start_replica(0);
    cluster.fetch_checkpoint(0).await;
    cluster.start_replica(1);
    for _ in 0..2 {
        let error = cluster.wait_for_failure(0).await;
        assert!(format!("{error:#}").contains("holds a fork"), "{error:#}");
        cluster.start_replica(0);
    }
    cluster.wait_for_failure(0).await;
    let report = check_directory(&directory, &cluster.network.genesis, false).unwrap();
    assert!(report.problems.concat().contains("holds a fork"));

    copy_directory(&backup, &directory);
    cluster.start_replica(0);
    assert_eq!(cluster.fetch_checkpoint(0).await.checkpoint, expected);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_replica_gives_shares_and_signatures() {
    let mut cluster = start_cluster(Options::default()).await;
    let old_checkpoint = cluster.fetch_checkpoint(0).await;
    cluster.stop_replica(0).await;
    cluster.start_replica(3);
    let genesis = cluster.network.genesis.clone();
    let replacement = describe_replica(3, &cluster.urls[3], &create_key("replica", 3));
    let change = CharterChange::Replicas([&genesis.replicas[1..], &[replacement]].concat());
    let keys = [1, 2].map(|index| create_key("replica", index));
    let amendment = MultiSigned::new(
        &cluster.network.id,
        &keys,
        Amendment {
            previous: genesis.compute_hash(),
            change,
        },
    );
    cluster
        .append_all(&[Submission::Amendment(amendment)])
        .await;
    cluster.wait_for_verdict(3, 0, "accepted").await;
    let is_voter = async || {
        let status: hearth_api::log::ReplicaStatus =
            serde_json::from_slice(&cluster.get(3, "/v1/status").await.ok()?).unwrap();
        (status.voter_ids == [1, 2, 3].into()).then_some(())
    };
    wait_until("the membership change", is_voter).await;
    cluster.log.fetch_heads().await.unwrap();
    cluster.stop_replica(1).await;
    cluster.accept_actions(80..81).await;
    cluster.wait_for_verdict(3, 80, "accepted").await;
    let scratch_directory = tempfile::tempdir().unwrap();
    let (audit, signed) = audit_log(
        &cluster.log,
        &genesis,
        Some(old_checkpoint.clone()),
        scratch_directory.path(),
        |_, _| {},
    )
    .await
    .unwrap();
    assert_eq!((audit.seed_count, audit.evidence_count), (2, 81));
    let mut forked = old_checkpoint;
    let mut larger = signed;
    forked.checkpoint.root[0] ^= 1;
    larger.checkpoint.size += 1;
    let audit_against = async |known| {
        audit_log(
            &cluster.log,
            &genesis,
            Some(known),
            tempfile::tempdir().unwrap().path(),
            |_, _| {},
        )
        .await
    };
    assert!(matches!(
        audit_against(forked).await,
        Err(AuditError::Fork(_))
    ));
    assert!(matches!(
        audit_against(larger).await,
        Err(AuditError::RolledBack { .. })
    ));
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoints_carry_outside_cosignatures_and_outlive_a_failing_cosigner() {
    let signer = Arc::new(NoteSigner::new("example.org/cosigner", [7; 32]));
    let key = signer.get_key(KeyType::Cosignature);
    // The cosigner starts at size 1, as if an earlier leader had been there.
    let size = Arc::new(parking_lot::Mutex::new(1));
    let add_checkpoint = async move |body: String| {
        let (proof, note) = body.split_once("\n\n").unwrap();
        let (checkpoint, mut size) = (
            note.parse::<SignedCheckpoint>().unwrap().checkpoint,
            size.lock(),
        );
        if proof.lines().next() != Some(&format!("old {size}")) {
            return (StatusCode::CONFLICT, format!("{size}\n"));
        }
        *size = checkpoint.size;
        (
            StatusCode::OK,
            format!("{}\n", signer.cosign(&checkpoint.to_string(), 1)),
        )
    };
    let listener = hearth_io::Listener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let url = listener.get_url();
    let shutdown = hearth_io::CancellationToken::new();
    let router = axum::Router::new().route("/add-checkpoint", axum::routing::post(add_checkpoint));
    let server = tokio::spawn(listener.serve(router, shutdown.clone()));
    let cosigners = vec![CosignerConfig {
        url: url.parse().unwrap(),
        key: key.to_string(),
    }];
    let cosigner_wait_ms = Duration::from_secs(3_600).as_millis() as u64;
    let mut cluster = start_cluster(Options {
        cosigners,
        cosigner_wait_ms,
        ..Options::default()
    })
    .await;
    assert_eq!(
        cluster
            .fetch_checkpoint(1)
            .await
            .count_signers(std::slice::from_ref(&key)),
        Ok(1)
    );
    shutdown.cancel();
    server.await.unwrap();
    for action in 80..83 {
        cluster.accept_actions(action..action + 1).await;
        cluster.wait_for_verdict(1, action, "accepted").await;
    }
    assert_eq!(
        cluster.fetch_checkpoint(1).await.count_signers(&[key]),
        Ok(0)
    );
    cluster.stop().await;
}

/// Replaces replica `old_id` of `charter` by replica `index`, and returns the new charter.
pub(crate) async fn submit_replacement(
    cluster: &Cluster,
    charter: &Charter,
    old_id: u64,
    index: usize,
) -> Charter {
    let mut replicas = charter.replicas.clone();
    let keys = Vec::from_iter(
        replicas
            .iter()
            .map(|replica| create_key("replica", replica.id as u32)),
    );
    replicas.retain(|replica| replica.id != old_id);
    let key = create_key("replica", index as u32);
    replicas.push(describe_replica(index as u64, &cluster.urls[index], &key));
    let amendment = Amendment {
        previous: charter.compute_hash(),
        change: CharterChange::Replicas(replicas),
    };
    let amendment = MultiSigned::new(&cluster.network.id, &keys, amendment);
    cluster
        .append_all(&[Submission::Amendment(amendment)])
        .await;
    cluster.log.fetch_heads().await.unwrap().0
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_recover_after_every_key_and_url_was_replaced() {
    let mut cluster = start_cluster(Options::default()).await;
    let mut charter = cluster.network.genesis.clone();
    for index in 3..6 {
        cluster.start_replica(index);
        charter = submit_replacement(&cluster, &charter, index as u64 - 3, index).await;
        let has_new_voters = async || {
            let status: hearth_api::log::ReplicaStatus =
                serde_json::from_slice(&cluster.get(index, "/v1/status").await.ok()?).unwrap();
            let expected_ids = charter.replicas.iter().map(|replica| replica.id);
            expected_ids.eq(status.voter_ids).then_some(())
        };
        wait_until("the membership change", has_new_voters).await;
        cluster.stop_replica(index - 3).await;
    }
    let expected = cluster.fetch_checkpoint(5).await.checkpoint;
    for lost_names in [["index"; 3], ["index", "index", ""]] {
        for index in 3..6 {
            assert_eq!(cluster.fetch_checkpoint(index).await.checkpoint, expected);
        }
        cluster.stop().await;
        for (index, name) in (3..6).zip(lost_names) {
            std::fs::remove_dir_all(cluster.get_data_directory(index).join(name)).unwrap();
            cluster.start_replica(index);
        }
    }
    assert_eq!(cluster.fetch_checkpoint(5).await.checkpoint, expected);
    cluster.stop().await;
}

/// The header of the index starts with its version and ends with its root.
pub(crate) fn flip_header_bit(data_directory: &Path, offset: usize) {
    let mut rows = DiskStore::open(&data_directory.join("index/rows.redb")).unwrap();
    let mut header = rows.read_row(&[0; 33], <[u8]>::to_vec).unwrap().unwrap();
    header[offset] ^= 0x80;
    rows.write_row([0; 33], Some(header));
    rows.sync().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_of_another_version_must_replay_to_the_same_root() {
    let mut cluster = start_cluster(Options::default()).await;
    cluster.stop_replica(2).await;
    let directory = cluster.get_data_directory(2);
    for (offset, expected_problem_count) in [(0, 0), (51, 1)] {
        flip_header_bit(&directory, offset);
        let report = check_directory(&directory, &cluster.network.genesis, false).unwrap();
        assert_eq!(report.problems.len(), expected_problem_count);
    }
    for _ in 0..2 {
        cluster.start_replica(2);
        let error = cluster.wait_for_failure(2).await;
        assert!(
            error.to_string().contains("replay to another root"),
            "{error}"
        );
    }
    cluster.stop().await;
}
