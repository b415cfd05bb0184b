#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O21 and O22 (a backup of a crashed replica holds every durable entry, and `restore` takes the newest backup), L1.
# Trigger: the leader crashes with appends that no follower has. Its successor acknowledges a yank, and the other replicas crash less
#   than 3 s after the election. Every replica is backed up to one location, with exit status 0. All are restored from it on new
#   disks, and the loss is accepted.
# Expected: the log has the acknowledged yank, which a majority of the backups holds.
# CONTROL=1 omits the backup of the first leader.
import shutil
import signal
import threading
import time

import log_replicas as log


def crash_replicas(devnet, publisher, version):
    """Returns the first leader and the yank's index, or None if a replica has saved a later committed position."""
    replicas, leader = devnet.replicas, devnet.find_leader()
    followers = [replica for replica in replicas if replica is not leader]
    time.sleep(4)
    position = (leader.data_directory / "raft/committed").read_bytes()
    for follower in followers:
        log.os.kill(follower.pid, signal.SIGSTOP)
    time.sleep(0.15)
    for index in range(40):
        submission = publisher.sign_advisory("stable", "package", f"unacknowledged-{version}-{index}", True)
        threading.Thread(target=log.append_submissions, args=(leader, [submission], 1)).start()
        time.sleep(0.01)
    leader.stop_process()
    for follower in followers:
        log.os.kill(follower.pid, signal.SIGCONT)
    index = log.append_advisory(followers, publisher, version)
    for follower in followers:
        log.os.kill(follower.pid, signal.SIGKILL)
    log.stop_replicas(followers)
    if all((replica.data_directory / "raft/committed").read_bytes() == position for replica in replicas):
        return leader, index
    log.start_replicas(replicas)
    devnet.wait_for_health()


def check_promise(devnet):
    replicas = log.start_log(devnet)
    publisher, backup = log.Publisher(devnet), devnet.work_directory / "backup"
    backup.mkdir()
    for attempt in range(6):
        if result := crash_replicas(devnet, publisher, version := f"acknowledged-{attempt}"):
            break
    leader, index = log.require(result, "in each of 6 attempts, a replica saved its committed position before the crash")
    counts = []
    for replica in [leader] * (not log.IS_CONTROL) + [replica for replica in replicas if replica is not leader]:
        report = devnet.run_hearth("--json", "replica", "backup", backup, "--config", replica.config_path).stdout
        counts.append(log.json.loads(report)["raft_entry_count"])

    for replica in replicas:
        shutil.rmtree(replica.data_directory)
        devnet.run_hearth("replica", "restore", backup, "--config", replica.config_path)
    log.start_replicas(replicas)
    log.require(log.wait_until(lambda: "an operator" in (leader.get_status().get("waiting_for") or ""), 30), "the replicas wait for no operator")
    devnet.accept_loss(leader)
    devnet.wait_for_health()
    leaves = devnet.find_leader().read_leaves()
    has_entry = any(log.encode_string(version) in leaf for leaf in leaves)
    observation = (
        f"the backups have {counts} Raft entries; the restored log has the acknowledged leaf {index}: {has_entry}, "
        f"and {sum(b'unacknowledged-' + version.encode() in leaf for leaf in leaves)} unacknowledged ones"
    )
    return has_entry, observation


log.run_case(check_promise)
