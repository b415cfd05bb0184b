#!/usr/bin/env python3
# Tier: timed
# Promises: L15, O1; docs/log.md#attestations requires only that a command reaches a majority of the replicas.
# Trigger: the partition of ../log/partial_partition_refuses_sources.py. The leader is cut from the client and from two followers.
#   It still has a majority, and the client reaches four of five replicas.
# Expected: `status`, `audit`, `promote` and `publish --wait` succeed, as `publish` does.
# Got: they exit 4.
# Cause: post_to_majority in crates/hearth-api/src/log_client/majority.rs needs direct responses of a majority of current replicas.
#   Unlike collect_attestations, it does not ask the leader through a follower.
# CONTROL=1 cuts the leader from the two followers only.
# CI: required
import subprocess
import time

import log_replicas as log

FIRST_GROUP_ID = 54320


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    devnet.publish_package("first", "--wait", channel="stable")
    devnet.run_hearth("install", "first")
    devnet.publish_package("second", "--wait")
    log.stop_replicas(devnet.replicas)
    for replica in devnet.replicas:
        replica.start_process(["setpriv", "--regid", str(FIRST_GROUP_ID + replica.replica_id), "--clear-groups"])
    devnet.wait_for_health()
    leader = devnet.find_leader()
    links = [] if log.IS_CONTROL else [(0, leader)]
    for follower in [each for each in devnet.replicas if each is not leader][:2]:
        links += [(leader.replica_id, follower), (follower.replica_id, leader)]
    rules = " ".join(f"meta skgid {FIRST_GROUP_ID + source_id} tcp dport {target.url.split(':')[2]} drop;" for source_id, target in links)
    table = "table ip partition { chain output { type filter hook output priority 0; " + rules + " }; }"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    time.sleep(3)
    exit_statuses = {}
    for arguments in (["status"], ["audit"], ["promote", "staging", "stable"], ["publish", devnet.work_directory / "collection", "--channel", "stable", "--wait", "--timeout", "20"]):
        result = subprocess.run(["hearth", "-q", *arguments], capture_output=True, text=True, group=FIRST_GROUP_ID, timeout=90, check=False)
        print(arguments[0], result.returncode, result.stderr)
        exit_statuses[arguments[0]] = result.returncode
    log.require(devnet.find_leader() is leader, "the leader changed")
    return not any(exit_statuses.values()), f"exit statuses: {exit_statuses}"


log.run_case(check_promise)
