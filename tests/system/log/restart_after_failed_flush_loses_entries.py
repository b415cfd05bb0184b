#!/usr/bin/env python3
# CI: required
# Promise: L1 and B2 (an acknowledged entry is fsynced on a majority, and survives the loss of a minority of disks), O14.
# Trigger: a replica on a full thinly provisioned disk is killed between a write and its fdatasync. Its next start fails to flush
#   and exits. The operator frees space and starts it again. It later acknowledges entries with two others, while two are paused.
#   Then all lose power, and the disks of those two others are lost.
# Expected: the log returns with every acknowledged entry, from the replica's intact disk.
# Got: the second start takes the entries in the page cache for durable, although their writeback failed. The segment has a hole
#   on disk, so every entry that the replica acknowledged afterwards is lost with it.
# CONTROL=1 kills the replica in the same way, but its disk is not full. The script needs a loop device and strace.
import os
import shutil
import signal
import subprocess
import time

from power_devnet import IS_CONTROL, Publisher, append_submissions, format_output, require, run_case, wait_until

ENTRY_COUNT = 20


def check_promise(devnet):
    devnet.start_network()
    devnet.run_hearth("status", "--wait", "--timeout", 60)
    publisher, leader = Publisher(devnet), devnet.find_leader()
    target = next(replica for replica in devnet.replicas if replica is not leader)
    devnet.move_to_disks([target])

    def append_advisories(package):
        submissions = [publisher.sign_advisory("staging", package, str(index), False, "x" * 3000) for index in range(ENTRY_COUNT)]
        indexes = wait_until(lambda: append_submissions(devnet.find_leader(), submissions)[1], 30)
        require(indexes and len(indexes) == ENTRY_COUNT, f"the advisories of {package} were not acknowledged")
        return list(zip(indexes, submissions))

    time.sleep(8)
    segment_path = next(target.data_directory.glob("raft/*.segment"))
    target.disk.flush_writes()
    tracer = subprocess.Popen(
        ["strace", "-f", "-o", os.devnull, "-P", segment_path, "-e", "inject=fdatasync,fsync:signal=KILL", "-p", str(target.pid)],
        stderr=subprocess.PIPE,
    )
    require(b"attached" in tracer.stderr.readline(), "strace did not attach")
    if not IS_CONTROL:
        target.disk.exhaust_backing_storage()
    append_advisories("first")
    require(wait_until(lambda: not target.is_running(), 10) and target.process.returncode == -signal.SIGKILL, "the replica was not killed")
    target.start_process()
    if wait_until(lambda: not target.is_running(), 5):
        print("first start:", target.read_log_tail(2))
    # The kernel's periodic writeback does the same within 30 s.
    subprocess.run(["sync", segment_path], capture_output=True)
    target.disk.extend_backing_storage()
    for _ in range(3):
        if not target.is_running():
            target.start_process()
        wait_until(lambda: target.is_healthy() or not target.is_running(), 20)
    devnet.wait_for_health()

    leader = devnet.find_leader()
    followers = [replica for replica in devnet.replicas if replica not in (leader, target)]
    paused_replicas = followers[:2]
    wiped_replicas = [replica for replica in devnet.replicas if replica not in (*paused_replicas, target)]
    for replica in paused_replicas:
        os.kill(replica.pid, signal.SIGSTOP)
    acknowledged = append_advisories("second") + append_advisories("third")
    target.disk.cut_power()
    for replica in devnet.replicas:
        replica.stop_process()
    target.disk.remount_image()
    print("fsck:", format_output(devnet.run_hearth("fsck", "log", "--config", target.config_path, check=False)))
    for replica in wiped_replicas:
        shutil.rmtree(replica.data_directory)
    for replica in devnet.replicas:
        replica.start_process()
    outcome = "the log returned"
    if not wait_until(lambda: all(replica.is_healthy() for replica in devnet.replicas), 25):
        outcome = f"the log waited for {target.get_status().get('waiting_for')!r}; after --accept-data-loss"
        devnet.accept_loss(target)
    leaves = devnet.find_leader().read_leaves()
    lost_count = sum(index >= len(leaves) or leaves[index][2:] != submission[1:] for index, submission in acknowledged)
    return lost_count == 0, f"{outcome}, {lost_count} of {len(acknowledged)} acknowledged entries are missing"


run_case(check_promise)
