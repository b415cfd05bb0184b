#!/usr/bin/env python3
# CI: required
# Promise: L10 and L16 (a lost `blobs/` is copied from the other replicas), O6, O1.
# Trigger: `blobs/` of the running leader is deleted. Later one follower restarts with an intact disk.
# Expected: the leader copies its sources again, and the follower recovers.
# Got: the leader restores nothing, with /health at 200, and the follower never recovers.
# CONTROL=1 deletes the content of `blobs/` and keeps the directory.
import shutil
import signal

from log_devnet import IS_CONTROL, require, run_case, wait_until


def list_blobs(replica):
    return {path.name for path in replica.data_directory.glob("blobs/*/[0-9a-f]*")}


def check_promise(devnet):
    devnet.start_network()
    devnet.publish_package("tool", "--wait", source_bytes=1000)
    leader = devnet.find_leader()
    follower = next(replica for replica in devnet.replicas if replica is not leader)
    require(wait_until(lambda: all(list_blobs(each) == list_blobs(leader) for each in devnet.replicas), 30), "the replicas hold different blobs")
    for directory in list(leader.data_directory.glob("blobs/*" if IS_CONTROL else "blobs")):
        shutil.rmtree(directory)
    follower.stop_process(signal.SIGTERM)
    follower.start_process()
    has_held = wait_until(lambda: follower.is_healthy() and list_blobs(leader) == list_blobs(follower), 75)
    return bool(has_held), (
        f"the leader holds {len(list_blobs(leader))} of {len(list_blobs(follower))} sources and is_healthy is {leader.is_healthy()}; "
        f"the restarted follower's role is {follower.get_status().get('role')}: {follower.read_log_tail()}"
    )


run_case(check_promise)
