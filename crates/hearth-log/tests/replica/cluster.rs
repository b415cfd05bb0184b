//! Replicas over real sockets and disks.

use std::ops::Range;
use std::time::Duration;

use hearth_api::LogError;
use hearth_api::log::{APPEND_PATH, AppendResult, Rejection};
use hearth_api::status::StatusClient;
use hearth_core::*;
use hearth_io::wire::{encode, fetch_borsh};
use hearth_log::{Options, Quota};
use hearth_tlog::{MemoryTree, hash_leaf, list_new_tiles, split_bundle};
use hearth_transfer::{Content, UploadAuthorization, Uploader};

use crate::support::cluster::{Cluster, wait_until};
use crate::support::*;

async fn start_cluster(replica_count: usize) -> Cluster {
    let cluster = Cluster::start(replica_count, Options::default()).await;
    cluster.append_all(&cluster.network.create_setup(4)).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn every_replica_serves_the_cosigned_tree() {
    let mut cluster = start_cluster(5).await;
    cluster.accept_actions(0..100).await;
    cluster.wait_for_verdict(0, 99, "accepted").await;
    let leaves = cluster
        .log
        .fetch_leaves(0, Duration::ZERO)
        .await
        .unwrap()
        .leaves;
    // Genesis, rules, roster, 4 delegations, objects, release, schedule, seed, and 3 records and 1 binding
    // per action.
    assert_eq!(leaves.len(), 411);
    let tree: MemoryTree = leaves.iter().map(|leaf| hash_leaf(leaf)).collect();
    for index in 0..5 {
        let signed = cluster.fetch_checkpoint(index).await;
        hearth_verify::verify_checkpoint(&signed, &cluster.network.genesis, &Default::default())
            .unwrap();
        assert_eq!(
            (signed.checkpoint.size, signed.checkpoint.root),
            (411, tree.compute_root())
        );
        for tile in list_new_tiles(0, 411) {
            let bytes = cluster.get(index, &format!("/{tile}")).await.unwrap();
            match tree.read_tile(tile) {
                Some(expected) => assert_eq!(bytes, expected),
                None => assert_eq!(
                    split_bundle(&bytes).unwrap(),
                    leaves[tile.index as usize * 256..][..tile.width.into()]
                ),
            }
        }
        for path in [
            "/tile/0/001",
            "/tile/entries/002.p/1",
            "/tile/7/000.p/1",
            "/tile/0/1",
        ] {
            assert_eq!(
                cluster
                    .get(index, path)
                    .await
                    .unwrap_err()
                    .get_status()
                    .unwrap(),
                404,
                "{path}"
            );
        }
    }
    assert_eq!(
        cluster
            .log
            .fetch_action(&get_action(7), Some(411))
            .await
            .unwrap()
            .entries
            .len(),
        6
    );
    let records = cluster
        .log
        .fetch_records(&(0..5_000).map(get_action).collect::<Vec<_>>())
        .await
        .unwrap();
    assert!(
        records
            .iter()
            .map(Vec::len)
            .eq((0..5_000).map(|action| if action < 100 { 3 } else { 0 }))
    );
    assert_eq!(cluster.fetch_verdict(1, 100).await.unwrap(), "unscheduled");
    cluster.stop().await;
}

/// Schedules further `actions` until one gets a seed of `share_count` shares, and returns its divisor.
async fn draw_until(cluster: &Cluster, actions: &mut Range<u32>, share_count: usize) -> f64 {
    for action in actions {
        let schedule = cluster.network.create_schedule([action]);
        let index = cluster.log.append(schedule).await.unwrap().index;
        let page = cluster
            .log
            .fetch_entries(index + 1, Duration::from_secs(20));
        if let [Entry::Seed(entry)] = &page.await.unwrap().0[..]
            && entry.shares.len() == share_count
        {
            return entry.seed.get_risk_divisor().unwrap().to_f64();
        }
    }
    panic!("no seed has {share_count} shares");
}

#[tokio::test(flavor = "multi_thread")]
async fn seeds_are_unanimous_while_every_replica_runs() {
    let mut cluster = start_cluster(5).await;
    let actions = &mut (0..100);
    assert_eq!(draw_until(&cluster, actions, 5).await, 1.0);
    let follower = (cluster.find_leader().await + 1) % 5;
    cluster.stop_replica(follower).await;
    assert_eq!(draw_until(&cluster, actions, 3).await, 20.0);
    cluster.start_replica(follower);
    cluster.fetch_checkpoint(follower).await;
    assert_eq!(draw_until(&cluster, actions, 5).await, 1.0);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_applied_in_order_and_repeats_append_nothing() {
    let mut cluster = start_cluster(1).await;
    let network = &cluster.network;
    let Submission::Record(mut forged) = network.create_record(1, 0, create_success(0)) else {
        unreachable!()
    };
    forged.signature.0[3] ^= 1;
    let submissions = [
        network.create_record(0, 0, create_success(0)),
        network.create_schedule([0]),
        network.create_delegation(0, 9),
        network.create_record(9, 0, create_success(1)),
        Submission::Record(forged),
        network.create_record(8, 0, create_success(0)),
        network.create_record(2, 0, create_success(0)),
    ];
    // `LogClient` would send the first record again, since no replica confirms its rejection afterwards.
    let url = [&cluster.urls[cluster.find_leader().await], APPEND_PATH].concat();
    let request = cluster.http.post(url).body(encode(&submissions.to_vec()));
    let results: Vec<AppendResult> = fetch_borsh(request, 1 << 20).await.unwrap();
    let repeated_results = cluster.log.append_batch(&submissions[4..]).await.unwrap();
    assert_eq!(repeated_results[..2], results[4..6]);
    assert_eq!(results[0], Err(Rejection::NotScheduled));
    assert_eq!(results[4], Err(Rejection::InvalidSignature));
    assert!(matches!(results[5], Err(Rejection::Unauthorized(_))));
    for index in [1, 2, 3, 6] {
        let repeated = cluster
            .log
            .append(submissions[index].clone())
            .await
            .unwrap();
        assert!(repeated.is_duplicate);
        assert_eq!(repeated.index, results[index].as_ref().unwrap().index);
    }
    cluster.append_all(&[network.create_revocation(0, 9)]).await;
    let (entries, _) = cluster.log.fetch_entries(0, Duration::ZERO).await.unwrap();
    let expected = entries.iter().find_map(|entry| match entry {
        hearth_core::Entry::Delegation {
            delegation,
            key_index,
        } if delegation.body.key == create_key("builder", 9).public_key() => Some(*key_index),
        _ => None,
    });
    let keys = Vec::from_iter((0..100_000).rev().map(hearth_core::KeyIndex));
    assert_eq!(
        cluster.log.fetch_revoked_keys(&keys).await.unwrap(),
        [expected.unwrap()]
    );
    for body in [vec![1, 0, 0, 0, 200], vec![255; 8], Vec::new()] {
        let response = cluster
            .http
            .post(format!("{}/v1/append", cluster.urls[0]))
            .body(body)
            .send()
            .await
            .unwrap();
        assert_eq!(response.status(), 400);
    }
    cluster.stop().await;
}

async fn count_commands(cluster: &Cluster) -> u64 {
    let metrics = cluster.get(0, "/metrics").await.unwrap();
    let mut lines = str::from_utf8(&metrics).unwrap().lines();
    let count = lines.find_map(|line| line.strip_prefix("hearth_log_command_length_count "));
    count.unwrap().parse().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn dependent_object_batches_share_one_command() {
    let mut cluster = start_cluster(1).await;
    let imported = create_recipe("zlib", create_blob(0));
    let job = Job::Synthetic(SyntheticJob::default());
    let synthetic = Recipe {
        job,
        ..imported.clone()
    };
    // A recipe, eight nodes that each link to the previous batch, and the release.
    let create_chain = |recipe: Recipe| {
        let mut link = TrieLink::Package(create_object(recipe.clone()).compute_id());
        let mut submissions = vec![cluster.network.create_objects(vec![create_object(recipe)])];
        for _ in 0..8 {
            let node = Object::Node(TrieNode {
                children: [link, TrieLink::Empty],
            });
            link = TrieLink::Node(node.compute_id());
            submissions.push(cluster.network.create_objects(vec![node]));
        }
        submissions.push(cluster.network.create_release(2, link));
        submissions
    };
    let initial_count = count_commands(&cluster).await;
    let without_source = create_chain(imported.clone());
    let results = cluster.log.append_batch(&without_source).await.unwrap();
    assert!(matches!(results[0], Err(Rejection::MissingBlob(_))));
    assert!(
        results[1..]
            .iter()
            .all(|result| matches!(result, Err(Rejection::MissingObject(_))))
    );
    assert_eq!(count_commands(&cluster).await, initial_count);
    cluster.append_all(&create_chain(synthetic)).await;
    assert_eq!(count_commands(&cluster).await, initial_count + 1);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn quotas_are_per_operator_and_replays_are_free() {
    let record_quota = Quota {
        per_second: 0,
        burst: 3,
    };
    let schedule_quota = Quota {
        per_second: 0,
        burst: 5,
    };
    let mut cluster = Cluster::start(
        1,
        Options {
            record_quota,
            schedule_quota,
            ..Options::default()
        },
    )
    .await;
    let network = &cluster.network;
    cluster.append_all(&network.create_setup(4)).await;
    cluster
        .append_all(&[
            network.create_delegation(0, 9),
            network.create_schedule(0..5),
        ])
        .await;
    let is_limited = async |submission| {
        matches!(
            cluster.log.append(submission).await,
            Err(LogError::Rejected(Rejection::RateLimited))
        )
    };
    assert!(is_limited(network.create_schedule([5])).await);
    for (builder, action) in [(0, 0), (0, 0), (0, 0), (0, 0), (9, 1), (0, 2), (1, 0)] {
        cluster
            .log
            .append(network.create_record(builder, action, create_success(0)))
            .await
            .unwrap();
    }
    assert!(is_limited(network.create_record(9, 3, create_success(0))).await);
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_continues_and_a_minority_never_answers_pending() {
    let mut cluster = start_cluster(3).await;
    cluster.accept_actions(0..1).await;
    let leader = cluster.find_leader().await;
    let survivor = (leader + 1) % 3;
    let third = (leader + 2) % 3;
    cluster.stop_replica(leader).await;
    cluster.accept_actions(1..2).await;
    cluster.wait_for_verdict(survivor, 1, "accepted").await;
    assert_eq!(cluster.fetch_verdict(third, 0).await.unwrap(), "accepted");
    let size = cluster.fetch_checkpoint(survivor).await.checkpoint.size;
    let unscheduled_path = format!("/v1/actions/{}?min_size=1", "0".repeat(64));
    cluster.get(survivor, &unscheduled_path).await.unwrap();
    cluster.stop_replica(third).await;
    assert_eq!(cluster.fetch_verdict(survivor, 1).await, None);
    assert!(cluster.get(survivor, &unscheduled_path).await.is_err());
    assert!(
        cluster
            .get(survivor, &format!("/checkpoint?min_size={size}"))
            .await
            .is_ok()
    );
    assert!(
        cluster
            .get(survivor, &format!("/checkpoint?min_size={}", size + 1))
            .await
            .is_err()
    );
    cluster.start_replica(leader);
    cluster.start_replica(third);
    let verdict = wait_until("an answer", async || cluster.fetch_verdict(leader, 1).await).await;
    assert_eq!(verdict, "accepted");
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn sources_need_a_majority_and_return_to_a_wiped_replica() {
    let mut cluster = start_cluster(3).await;
    let mut nar = Vec::new();
    hearth_blob::write_file_nar(6, &b"source"[..], &mut nar).unwrap();
    let blob = BlobRef::from_nar(&nar);
    let objects = cluster
        .network
        .create_objects(vec![create_object(create_recipe("zlib", blob))]);
    let refusal = cluster.log.append(objects.clone()).await;
    assert!(
        matches!(refusal, Err(LogError::Rejected(Rejection::MissingBlob(id))) if id == blob.id)
    );
    let uploader = Uploader::new(
        cluster.http.clone(),
        &cluster.network.genesis,
        str::to_owned,
    );
    let upload = async |role| {
        let authorization =
            UploadAuthorization::sign(&cluster.network.id, &create_key(role, 0), blob);
        uploader
            .upload_source(authorization, Content::Nar(nar.clone().into()))
            .await
    };
    assert!(upload("builder").await.is_err());
    upload("publisher").await.unwrap();
    cluster.log.append(objects).await.unwrap();
    let expected = cluster.fetch_checkpoint(0).await.checkpoint;
    cluster.stop_replica(2).await;
    std::fs::remove_dir_all(cluster.get_data_directory(2)).unwrap();
    cluster.start_replica(2);
    assert_eq!(cluster.fetch_checkpoint(2).await.checkpoint, expected);
    let path = format!("/{}", hearth_blob::get_blob_path(blob.id));
    let stored = cluster.get(2, &path).await.unwrap();
    std::fs::write(cluster.get_data_directory(1).join(&path[1..]), b"damaged").unwrap();
    assert_eq!(
        wait_until("the repair", async || cluster.get(1, &path).await.ok()).await,
        stored
    );
    cluster.stop().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_and_a_restarted_replica_finish_a_pending_release() {
    const PACKAGE_COUNT: u32 = 20_000;
    let mut cluster = Cluster::start(5, Options::default()).await;
    let mut submissions = cluster.network.create_setup_with_packages(4, PACKAGE_COUNT);
    let release = submissions.pop().unwrap();
    for submissions in submissions.chunks(16) {
        cluster.append_all(submissions).await;
    }
    let leader = cluster.find_leader().await;
    cluster.append_all(&[release]).await;
    cluster.stop_replica(leader).await;
    cluster.start_replica(leader);
    let genesis = cluster.network.genesis.clone();
    let client = StatusClient::new(cluster.http.clone(), &genesis, &genesis);
    let status = wait_until("the end of the release", async || {
        let result = client
            .fetch_logged_status(&get_channel(), &Default::default())
            .await;
        let status = result.ok()?.unwrap().status;
        assert_eq!(status.progress.count_open(), PACKAGE_COUNT);
        (!status.is_pending).then_some(status)
    })
    .await;
    assert_eq!(status.progress.building_count, PACKAGE_COUNT);
    cluster.accept_actions(0..100).await;
    cluster.wait_for_verdict(leader, 99, "accepted").await;
    let directory = tempfile::tempdir().unwrap();
    let audit = hearth_log::audit_log(&cluster.log, &genesis, None, directory.path(), |_, _| {});
    assert_eq!(audit.await.unwrap().0.evidence_count, 100);
    cluster.stop().await;
}
