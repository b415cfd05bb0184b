mod support;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use hearth_consensus::{
    ConsensusError, MAX_COMMAND_BYTES, Role, check_directory, create_founder_directory,
};
use support::{Group, MEMBERS_PREFIX, wait_until};

fn copy_directory(source: &Path, destination: &Path) {
    let _ = std::fs::remove_dir_all(destination);
    std::fs::create_dir(destination).unwrap();
    for entry in source.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

fn flip_segment_bit(directory: &Path) {
    let path = directory.join(format!("{:020}.segment", 0));
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();
}

async fn wait_for_reason(group: &Group, id: u64, reason: &str) {
    let consensus = &group.replicas[&id].consensus;
    wait_until(reason, async || {
        consensus
            .get_status()
            .waiting_for
            .is_some_and(|text| text.contains(reason))
    })
    .await;
    assert_eq!(consensus.get_status().role, Role::Recovering);
    assert!(consensus.wait_for_read_barrier().await.is_err());
}

impl Group {
    async fn declare_lost(&self, id: u64, lost_id: u64) {
        let consensus = &self.replicas[&id].consensus;
        consensus.declare_lost(&[lost_id].into()).await.unwrap();
    }

    /// Stops every replica, empties the disks of `wiped_ids` and starts `started_ids`.
    async fn restart_replicas(&mut self, wiped_ids: &[u64], started_ids: &[u64]) {
        for id in Vec::from_iter(self.replicas.keys().copied()) {
            self.stop_replica(id).await.unwrap();
        }
        for id in wiped_ids {
            std::fs::remove_dir_all(self.get_directory(*id)).unwrap();
        }
        started_ids.iter().for_each(|id| self.start_replica(*id));
    }

    /// Reads every running replica behind a barrier, and compares its commands without repeats.
    async fn assert_commands(&self, expected: &[&str]) {
        for (id, replica) in &self.replicas {
            wait_until(&format!("replica {id} passes a barrier"), async || {
                replica.consensus.wait_for_read_barrier().await.is_ok()
            })
            .await;
            let mut commands = replica.commands.lock().clone();
            commands.retain(|command| !command.starts_with(MEMBERS_PREFIX));
            commands.dedup();
            assert_eq!(commands, expected, "replica {id}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_survive_the_loss_of_two_leaders() {
    let mut group = Group::start(5);
    group.assert_commands(&[]).await;
    let mut stopped_ids = Vec::new();
    for command in ["a", "b"] {
        group.commit(command).await;
        let leader_id = group.wait_for_leader().await;
        group.stop_replica(leader_id).await.unwrap();
        stopped_ids.push(leader_id);
    }
    group.commit("c").await;
    stopped_ids
        .into_iter()
        .for_each(|id| group.start_replica(id));
    group.assert_commands(&["a", "b", "c"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_resigns_to_a_successor_that_has_every_command() {
    let mut group = Group::start(3);
    for command in ["a", "b", "c"] {
        group.commit(command).await;
        let leader_id = group.wait_for_leader().await;
        wait_until("another replica leads", async || {
            group.replicas[&leader_id]
                .consensus
                .resign_leadership()
                .await;
            group.wait_for_leader().await != leader_id
        })
        .await;
        group.stop_replica(leader_id).await.unwrap();
        group.start_replica(leader_id);
    }
    group.assert_commands(&["a", "b", "c"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn minority_acknowledges_nothing() {
    let mut group = Group::start(3);
    group.assert_commands(&[]).await;
    let leader_id = group.wait_for_leader().await;
    let result = group.replicas[&((leader_id + 1) % 3)]
        .consensus
        .propose("x".into())
        .await;
    assert!(matches!(result, Err(ConsensusError::NotLeader { .. })));
    for offset in [1, 2] {
        group.stop_replica((leader_id + offset) % 3).await.unwrap();
    }
    let leader = &group.replicas[&leader_id];
    let proposal =
        tokio::time::timeout(Duration::from_secs(1), leader.consensus.propose("x".into())).await;
    assert!(!matches!(proposal, Ok(Ok(_))));
    assert!(leader.consensus.wait_for_read_barrier().await.is_err());
    assert!(leader.commands.lock().is_empty());
    wait_until("the leader reports its lost majority", async || {
        leader.consensus.get_status().waiting_for.is_some()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follower_of_a_leader_without_a_majority_reports_it() {
    let mut group = Group::start(5);
    group.assert_commands(&[]).await;
    let leader_id = group.wait_for_leader().await;
    for offset in 2..5 {
        group.stop_replica((leader_id + offset) % 5).await.unwrap();
    }
    let follower = &group.replicas[&((leader_id + 1) % 5)].consensus;
    wait_until("the follower reports it", async || {
        follower.get_status().waiting_for.is_some()
    })
    .await;
    // The leader resumes its heartbeats within this time, and they must not clear the report.
    let mut statuses = follower.watch_status();
    let cleared = statuses.wait_for(|status| status.waiting_for.is_none());
    assert!(
        tokio::time::timeout(Duration::from_secs(4), cleared)
            .await
            .is_err()
    );
}

/// The listeners of a [`Group`] keep no client's connection open.
#[tokio::test(flavor = "multi_thread")]
async fn peer_connections_stay_open_beyond_the_limit_of_persistent_connections() {
    const CALL_COUNT: usize = 1_000;
    let group = Group::start(2);
    for _ in 0..CALL_COUNT {
        let consensus = &group.replicas[&1].consensus;
        let call = consensus.call_peer(0, "x".into(), Duration::from_secs(30));
        call.await.unwrap();
    }
    let connection_count = group.replicas[&0].peer_addresses.lock().len();
    assert!(connection_count < CALL_COUNT / 2, "{connection_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn peer_calls_are_authenticated_and_sizes_are_limited() {
    let mut group = Group::start(2);
    group.start_replica(2);
    let call = |id| {
        group.replicas[&id]
            .consensus
            .call_peer(0, "x".into(), Duration::from_secs(30))
    };
    assert_eq!(call(1).await.unwrap(), Bytes::from("\x01x"));
    assert!(
        call(2)
            .await
            .unwrap_err()
            .to_string()
            .contains("not a member")
    );
    let result = group.replicas[&0]
        .consensus
        .propose(vec![0; MAX_COMMAND_BYTES + 1].into())
        .await;
    assert!(matches!(result, Err(ConsensusError::TooLarge)));
}

/// Only replicas 0 and 1 store "b". Replica 1 then loses it, and must not form a majority with 2.
async fn check_that_a_lost_disk_cannot_vote(damage_disk: impl Fn(&Path, &Path)) {
    let mut group = Group::start(3);
    group.commit("a").await;
    group.assert_commands(&["a"]).await;
    let backup = group.get_directory(99);
    copy_directory(&group.get_directory(1), &backup);
    group.stop_replica(2).await.unwrap();
    group.commit("b").await;
    group.stop_replica(0).await.unwrap();
    group.stop_replica(1).await.unwrap();
    damage_disk(&group.get_directory(1), &backup);
    group.start_replica(1);
    group.start_replica(2);
    wait_for_reason(&group, 1, "an answer from replica 0").await;
    wait_for_reason(&group, 2, "an answer from replica 0").await;
    group.start_replica(0);
    group.assert_commands(&["a", "b"]).await;
    group.stop_replica(1).await.unwrap();
    assert!(
        check_directory(&group.get_directory(1), |_| Ok(()))
            .unwrap()
            .problems
            .is_empty()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn wiped_disk_cannot_vote() {
    check_that_a_lost_disk_cannot_vote(|directory, _| std::fs::remove_dir_all(directory).unwrap())
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_disk_cannot_vote() {
    check_that_a_lost_disk_cannot_vote(|directory, backup| copy_directory(backup, directory)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_disk_is_reported_and_cannot_vote() {
    check_that_a_lost_disk_cannot_vote(|directory, _| {
        flip_segment_bit(directory);
        assert!(
            check_directory(directory, |_| Ok(())).unwrap().problems[0]
                .contains("entry 0 is corrupt")
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn losing_a_majority_of_disks_needs_an_operator() {
    let mut group = Group::start(3);
    group.commit("a").await;
    group.assert_commands(&["a"]).await;
    for id in 0..3 {
        group.stop_replica(id).await.unwrap();
    }
    flip_segment_bit(&group.get_directory(0));
    std::fs::remove_dir_all(group.get_directory(1)).unwrap();
    (0..3).for_each(|id| group.start_replica(id));
    for id in 0..3 {
        wait_for_reason(&group, id, "--accept-data-loss").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_replica_is_declared_and_replaced() {
    let mut group = Group::start(3);
    group.commit("a").await;
    group.assert_commands(&["a"]).await;
    for id in 0..3 {
        group.stop_replica(id).await.unwrap();
    }
    for id in 0..2 {
        group.start_replica(id);
    }
    group.declare_lost(0, 2).await;
    group.start_replica(3);
    group.commit([MEMBERS_PREFIX, &[0, 1, 3]].concat()).await;
    let expected_ids = BTreeSet::from([0, 1, 3]);
    wait_until("replica 3 votes", async || {
        group
            .replicas
            .values()
            .all(|replica| replica.consensus.get_status().voter_ids == expected_ids)
    })
    .await;
    group.stop_replica(0).await.unwrap();
    group.commit("b").await;
    std::fs::remove_dir_all(group.get_directory(0)).unwrap();
    group.start_replica(0);
    group.assert_commands(&["a", "b"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn leader_can_be_replaced() {
    let mut group = Group::start(3);
    group.assert_commands(&[]).await;
    let leader_id = group.wait_for_leader().await;
    let ids: Vec<u8> = (0..4).filter(|id| u64::from(*id) != leader_id).collect();
    group.commit([MEMBERS_PREFIX, &ids].concat()).await;
    group.start_replica(3);
    wait_until("another replica leads", async || {
        group.wait_for_leader().await != leader_id
    })
    .await;
    group.stop_replica(leader_id).await.unwrap();
    group.commit("a").await;
    group.assert_commands(&["a"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_write_stops_the_replica_and_loses_nothing() {
    let mut group = Group::start(3);
    group.commit("a").await;
    group.assert_commands(&["a"]).await;
    let leader_id = group.wait_for_leader().await;
    let follower_id = (leader_id + 1) % 3;
    // The election makes the follower replace its vote file, which fails on a directory.
    let vote_path = group.get_directory(follower_id).join("vote");
    std::fs::remove_file(&vote_path).unwrap();
    std::fs::create_dir(&vote_path).unwrap();
    group.stop_replica(leader_id).await.unwrap();
    wait_until("the follower stops", async || {
        group.replicas[&follower_id].task.is_finished()
    })
    .await;
    assert!(
        format!("{:#}", group.stop_replica(follower_id).await.unwrap_err())
            .contains("cannot write")
    );
    std::fs::remove_dir(vote_path).unwrap();
    group.start_replica(follower_id);
    group.start_replica(leader_id);
    group.assert_commands(&["a"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn directory_is_released_although_a_handle_remains() {
    let mut group = Group::start(1);
    group.commit("a").await;
    let stopped = group.replicas[&0].consensus.clone();
    group.stop_replica(0).await.unwrap();
    group.start_replica(0);
    assert!(stopped.propose("b".into()).await.is_err());
    group.assert_commands(&["a"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn single_replica_replays_its_log() {
    let mut group = Group::start(1);
    group.commit("a").await;
    group.stop_replica(0).await.unwrap();
    group.start_replica(0);
    group.assert_commands(&["a"]).await;
    // A sole voter is its own majority, also after a long idle time.
    tokio::time::sleep(Duration::from_millis(2_500)).await;
    wait_until("the replica waits for nothing", async || {
        group.replicas[&0]
            .consensus
            .get_status()
            .waiting_for
            .is_none()
    })
    .await;
}

/// Past the known committed position, openraft would load the whole log as one batch.
#[tokio::test(flavor = "multi_thread")]
async fn a_long_log_is_replayed_in_small_batches() {
    const COMMAND_COUNT: usize = 500;
    let mut group = Group::start(3);
    let commands = (0..COMMAND_COUNT).map(|index| group.commit(index.to_string()));
    futures::future::join_all(commands).await;
    let check_replay = async |group: &Group, id| {
        let replica = &group.replicas[&id];
        wait_until("the log is replayed", async || {
            replica.consensus.wait_for_read_barrier().await.is_ok()
        })
        .await;
        assert!(replica.commands.lock().len() >= COMMAND_COUNT);
        let max_batch_length = replica.max_batch_length.load(Relaxed);
        assert!(max_batch_length <= 64, "replica {id}: {max_batch_length}");
    };

    // An empty disk takes the committed position from the leader.
    let follower_id = (group.wait_for_leader().await + 1) % 3;
    group.stop_replica(follower_id).await.unwrap();
    std::fs::remove_dir_all(group.get_directory(follower_id)).unwrap();
    group.start_replica(follower_id);
    check_replay(&group, follower_id).await;

    // Without a running peer, each replica takes it from its own file.
    for replica in group.replicas.values() {
        wait_until("the log is applied", async || {
            replica.consensus.wait_for_read_barrier().await.is_ok()
        })
        .await;
    }
    for id in 0..3 {
        group.stop_replica(id).await.unwrap();
    }
    (0..3).for_each(|id| group.start_replica(id));
    for id in 0..3 {
        check_replay(&group, id).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_declaration_survives_restarts_and_ends_when_the_replica_returns() {
    let mut group = Group::start(5);
    group.commit("a").await;
    group.assert_commands(&["a"]).await;
    let restart_four = async |group: &mut Group| {
        for id in Vec::from_iter(group.replicas.keys().copied()) {
            group.stop_replica(id).await.unwrap();
        }
        (0..4).for_each(|id| group.start_replica(id));
    };
    restart_four(&mut group).await;
    wait_for_reason(&group, 1, "`hearth replica declare-lost 4 ").await;
    group.declare_lost(1, 4).await;
    group.assert_commands(&["a"]).await;
    restart_four(&mut group).await;
    group.commit("b").await;
    group.start_replica(4);
    group.assert_commands(&["a", "b"]).await;
    for replica in group.replicas.values().take(4) {
        wait_until("the declaration ends", async || {
            replica.consensus.list_absent_ids().await.is_empty()
        })
        .await;
    }
    restart_four(&mut group).await;
    wait_for_reason(&group, 1, "an answer from replica 4").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_leader_hands_over() {
    let group = Group::start(3);
    group.assert_commands(&[]).await;
    let leader_id = group.wait_for_leader().await;
    group.replicas[&leader_id].is_slow.store(true, Relaxed);
    wait_until("another replica leads", async || {
        group.commit("a").await;
        group.wait_for_leader().await != leader_id
    })
    .await;
    group.assert_commands(&["a"]).await;
}

/// An expected failure: journal/bugs/log/majority_outage_waits_for_all.md proves that no safe rule resumes.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the log waits for an answer from replica 4")]
async fn four_of_five_replicas_resume_after_an_outage_without_an_operator() {
    let mut group = start_with_command(5).await;
    group.restart_replicas(&[], &[0, 1, 2, 3]).await;
    let mut statuses = group.replicas[&0].consensus.watch_status();
    let resumption = statuses.wait_for(|status| status.waiting_for.is_none());
    if tokio::time::timeout(Duration::from_secs(3), resumption)
        .await
        .is_err()
    {
        let reason = "an answer from replica 4";
        wait_for_reason(&group, 0, reason).await;
        panic!("the log waits for {reason}");
    }
}

async fn start_with_command(replica_count: u8) -> Group {
    let group = Group::start(replica_count);
    group.commit("a").await;
    group.assert_commands(&["a"]).await;
    group
}

#[tokio::test(flavor = "multi_thread")]
async fn only_founding_starts_an_empty_log() {
    let mut group = start_with_command(3).await;
    group.restart_replicas(&[0, 1], &[0, 1]).await;
    group.declare_lost(0, 2).await;
    wait_for_reason(&group, 0, "no replica that answers holds an entry").await;
    group.restart_replicas(&[0, 1, 2], &[0, 1, 2]).await;
    wait_for_reason(&group, 0, "no replica that answers holds an entry").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sole_founder_with_an_empty_disk_does_not_found_again() {
    let mut group = start_with_command(1).await;
    group.restart_replicas(&[0], &[0]).await;
    wait_for_reason(&group, 0, "no replica that answers holds an entry").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupt_or_missing_last_entry_is_damage_once_committed() {
    let mut group = start_with_command(3).await;
    group.restart_replicas(&[0], &[]).await;
    let path = group.get_directory(1).join(format!("{:020}.segment", 0));
    let mut bytes = std::fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    for length in [bytes.len() - 40, bytes.len()] {
        std::fs::write(&path, &bytes[..length]).unwrap();
        let report = check_directory(&group.get_directory(1), |_| Ok(())).unwrap();
        assert_eq!(report.problems.len(), 1);
    }
    group.restart_replicas(&[], &[0, 1, 2]).await;
    wait_for_reason(&group, 1, "--accept-data-loss").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_keeps_committed_entries_that_a_fork_of_the_same_epoch_lacks() {
    let mut group = start_with_command(3).await;
    group.restart_replicas(&[], &[]).await;
    let backup = group.get_directory(99);
    copy_directory(&group.get_directory(0), &backup);
    group.restart_replicas(&[], &[0, 1, 2]).await;
    group.commit("b").await;
    group.assert_commands(&["a", "b"]).await;
    let term = group.replicas[&2].consensus.get_status().term;
    group.restart_replicas(&[], &[]).await;
    (0..2).for_each(|id| copy_directory(&backup, &group.get_directory(id)));
    group.restart_replicas(&[], &[0, 1]).await;
    group.declare_lost(0, 2).await;
    wait_until("the fork has the higher term", async || {
        group.assert_commands(&["a"]).await;
        group.restart_replicas(&[], &[0, 1]).await;
        group.assert_commands(&["a"]).await;
        group.replicas[&0].consensus.get_status().term > term + 1
    })
    .await;
    group.start_replica(2);
    wait_for_reason(&group, 2, "holds a fork").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_start_with_a_given_log_and_refuse_a_replica_of_another_group() {
    let mut group = start_with_command(3).await;
    let abandoned = group.replicas.remove(&2).unwrap();
    group.restart_replicas(&[0, 1], &[]).await;
    group.group_id.0[0] ^= 1;
    for id in 0..2 {
        let directory = group.get_directory(id);
        let group_id = group.group_id;
        let members = group.members[..3].to_vec();
        let create = move || {
            let commands = [Ok(Bytes::from("base"))].into_iter();
            create_founder_directory(&directory, group_id, &members, &[2].into(), commands)
        };
        tokio::task::spawn_blocking(create).await.unwrap().unwrap();
        group.start_replica(id);
    }
    group.commit("b").await;
    group.assert_commands(&["base", "b"]).await;
    assert!(abandoned.consensus.wait_for_read_barrier().await.is_err());
    assert_eq!(*abandoned.commands.lock().last().unwrap(), "a");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_in_a_group_of_three_waits_for_both_remaining_voters() {
    let mut group = start_with_command(3).await;
    group.stop_replica(1).await.unwrap();
    group.start_replica(3);
    group.commit([MEMBERS_PREFIX, &[0, 1, 3]].concat()).await;
    group.assert_commands(&["a"]).await;
    // The leader would change the voters within this time.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let voter_ids = group.replicas[&0].consensus.list_logged_voter_ids();
    assert_eq!(voter_ids, [0, 1, 2].into());
    group.start_replica(1);
    change_voters(&group, &[0, 1, 3]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_missed_a_replacement_elects_the_new_member_without_a_recovery() {
    let mut group = start_with_command(3).await;
    let leader_id = group.wait_for_leader().await;
    let lagging_id = (leader_id + 1) % 3;
    let replaced_id = (leader_id + 2) % 3;
    let lagging = group.replicas.remove(&lagging_id).unwrap();
    let voter_ids = [leader_id as u8, lagging_id as u8, 3];
    let command = [MEMBERS_PREFIX, &voter_ids].concat().into();
    let leader = &group.replicas[&leader_id].consensus;
    let index = leader.propose(command).await.unwrap().index;
    wait_until("the entry that adds the learner", async || {
        lagging.consensus.get_applied_index() > index
    })
    .await;
    lagging.is_unreachable.store(true, Relaxed);
    group.start_replica(3);
    change_voters(&group, &voter_ids).await;
    group.commit("b").await;
    for id in [leader_id, replaced_id] {
        group.stop_replica(id).await.unwrap();
    }
    lagging
        .consensus
        .set_discovered_members(group.members.clone());
    lagging.is_unreachable.store(false, Relaxed);
    group.replicas.insert(lagging_id, lagging);
    group.assert_commands(&["a", "b"]).await;
}

/// Waits until the last of `ids` has them as its voters.
async fn change_voters(group: &Group, ids: &[u8]) {
    group.commit([MEMBERS_PREFIX, ids].concat()).await;
    let voter_ids = ids.iter().copied().map(u64::from).collect();
    let consensus = &group.replicas[&ids[ids.len() - 1].into()].consensus;
    wait_until("the voters change", async || {
        consensus.get_status().voter_ids == voter_ids
    })
    .await;
}

async fn wait_for_other_leader(group: &Group, leader_id: u64) {
    wait_until("another replica leads", async || {
        group.wait_for_leader().await != leader_id
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_its_peers_cannot_dial_hands_over() {
    let group = start_with_command(3).await;
    let leader_id = group.wait_for_leader().await;
    group.replicas[&leader_id]
        .is_unreachable
        .store(true, Relaxed);
    wait_for_other_leader(&group, leader_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_leader_hands_over_before_its_successor_joins() {
    let group = start_with_command(3).await;
    let leader_id = group.wait_for_leader().await;
    let ids: Vec<u8> = (0..4).filter(|id| u64::from(*id) != leader_id).collect();
    group.commit([MEMBERS_PREFIX, &ids].concat()).await;
    wait_for_other_leader(&group, leader_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_with_a_stuck_operation_hands_over() {
    let group = start_with_command(3).await;
    let leader_id = group.wait_for_leader().await;
    let leader = &group.replicas[&leader_id].consensus;
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    let consensus = leader.clone();
    let thread = std::thread::spawn(move || consensus.track_operation(|| receiver.recv()));
    wait_for_other_leader(&group, leader_id).await;
    wait_until("the failure is reported", async || {
        leader.find_service_failure().is_some()
    })
    .await;
    sender.send(()).unwrap();
    thread.join().unwrap().unwrap();
    wait_until("the failure ends", async || {
        leader.find_service_failure().is_none()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_command_commits_although_its_transfer_outlasts_the_timeout() {
    let group = start_with_command(3).await;
    group
        .replicas
        .values()
        .for_each(|replica| replica.has_slow_link.store(true, Relaxed));
    group.commit(vec![0; 100_000]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_responses_are_lost_hands_over() {
    let group = start_with_command(3).await;
    let leader_id = group.wait_for_leader().await;
    *group.replicas[&leader_id].unanswered_ids.lock() = vec![0, 1, 2];
    wait_for_other_leader(&group, leader_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_can_send_but_not_receive_is_replaced() {
    let group = start_with_command(3).await;
    let leader_id = group.wait_for_leader().await;
    group.replicas[&leader_id]
        .is_unreachable
        .store(true, Relaxed);
    group
        .replicas
        .values()
        .for_each(|replica| replica.unanswered_ids.lock().push(leader_id));
    wait_for_other_leader(&group, leader_id).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_gets_no_appends_reports_it() {
    let group = start_with_command(3).await;
    let follower = &group.replicas[&((group.wait_for_leader().await + 1) % 3)];
    follower.is_unreachable.store(true, Relaxed);
    wait_until("the follower reports it", async || {
        follower.consensus.get_status().waiting_for.is_some()
    })
    .await;
}

async fn wait_for_voter_count(group: &Group, id: u64, count: usize) {
    let consensus = &group.replicas[&id].consensus;
    wait_until("the voters change", async || {
        consensus.get_status().voter_ids.len() >= count
    })
    .await;
    // The leader would take another step within this time.
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(consensus.get_status().voter_ids.len(), count);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_of_three_gets_a_fifth_voter_only_once_every_founder_knows_the_fourth() {
    let mut group = start_with_command(3).await;
    (3..5).for_each(|id| group.start_replica(id));
    group.stop_replica(2).await.unwrap();
    group
        .commit([MEMBERS_PREFIX, &[0, 1, 2, 3, 4]].concat())
        .await;
    wait_for_voter_count(&group, 0, 4).await;
    group.start_replica(2);
    wait_for_voter_count(&group, 0, 5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_waits_for_a_live_majority_of_the_remaining_voters() {
    let mut group = start_with_command(3).await;
    group.stop_replica(2).await.unwrap();
    let leader_id = group.wait_for_leader().await;
    let leader = &group.replicas[&leader_id].consensus;
    wait_until("the leader notices", async || leader.has_peer_failed(2)).await;
    group
        .commit([MEMBERS_PREFIX, &[leader_id as u8, 2]].concat())
        .await;
    wait_for_voter_count(&group, leader_id, 3).await;
    group.commit("b").await;
}

/// Returns a group with an archive, its commands, and that archive's intact bytes on replica 0, which
/// then gets a bit flip.
async fn start_group_with_damaged_archive() -> (Group, Vec<String>, Vec<u8>) {
    let group = Group::start(3);
    let commands = Vec::from_iter(('a'..='j').map(|letter| letter.to_string().repeat(8 << 20)));
    for command in &commands {
        group.commit(command.clone()).await;
    }
    let paths = [0, 1, 2].map(|id| group.get_directory(id).join(format!("{:020}.archive", 0)));
    wait_until("the first segments are archived", async || {
        let is_archived = |path: &Path| path.exists() && !path.with_extension("segment").exists();
        paths.iter().all(|path| is_archived(path))
    })
    .await;
    let original = std::fs::read(&paths[0]).unwrap();
    let mut damaged = original.clone();
    damaged[40] ^= 1;
    std::fs::write(&paths[0], damaged).unwrap();
    (group, commands, original)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_archive_waits_for_unreachable_peers() {
    let (mut group, _, original) = start_group_with_damaged_archive().await;
    let consensus = group.replicas[&0].consensus.clone();
    group.stop_replica(1).await.unwrap();
    group.replicas[&2].is_unreachable.store(true, Relaxed);
    let mut read = std::pin::pin!(consensus.read_commands(1));
    let timeout = tokio::time::timeout(Duration::from_secs(3), &mut read);
    assert!(timeout.await.is_err());
    group.replicas[&2].is_unreachable.store(false, Relaxed);
    read.await.unwrap();
    assert!(!consensus.is_restoring_archive());
    let path = group.get_directory(0).join(format!("{:020}.archive", 0));
    assert!(std::fs::read(path).unwrap() == original);
}

#[tokio::test(flavor = "multi_thread")]
async fn archives_are_restored_from_peers_and_copied_to_an_empty_replica() {
    let (mut group, commands, original) = start_group_with_damaged_archive().await;
    let path = group.get_directory(0).join(format!("{:020}.archive", 0));
    group.restart_replicas(&[2], &[0, 1, 2]).await;
    group
        .assert_commands(&Vec::from_iter(commands.iter().map(String::as_str)))
        .await;
    wait_until("the archive is restored", async || {
        std::fs::read(&path).unwrap() == original
    })
    .await;
    group.stop_replica(0).await.unwrap();
    let report = check_directory(&group.get_directory(0), |_| Ok(())).unwrap();
    assert_eq!(report.problems, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_founder_and_an_empty_replica_archive_segments_before_they_apply_any() {
    let mut group = Group::start(3);
    group.restart_replicas(&[0, 1, 2], &[]).await;
    let commands = Vec::from_iter(('a'..='j').map(|letter| letter.to_string().repeat(8 << 20)));
    let paths = [0, 1, 2].map(|id| group.get_directory(id).join(format!("{:020}.archive", 0)));
    for id in 0..2 {
        let directory = group.get_directory(id);
        let group_id = group.group_id;
        let members = group.members[..3].to_vec();
        let commands = commands.clone().into_iter().map(|each| Ok(each.into()));
        let create =
            move || create_founder_directory(&directory, group_id, &members, &[].into(), commands);
        tokio::task::spawn_blocking(create).await.unwrap().unwrap();
        assert!(paths[id as usize].exists());
        group.start_replica(id);
    }
    group.start_replica(2);
    {
        // The lock blocks the replay, which precedes the archiver.
        let _commands = group.replicas[&2].commands.lock();
        let mut polls = (0..600).map(|_| std::thread::sleep(Duration::from_millis(100)));
        assert!(polls.any(|()| paths[2].exists()));
    }
    group
        .assert_commands(&Vec::from_iter(commands.iter().map(String::as_str)))
        .await;
}
