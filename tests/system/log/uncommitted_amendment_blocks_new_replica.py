#!/usr/bin/env python3
# CI: required
# Promise: O8; docs/recovery.md#replacing-a-replica.
# Trigger: in an outage, a replacement reaches only the leader's disk and is never committed. That replica restarts and recovers.
#   The operator repeats the documented replacement with another machine.
# Expected: the new replica becomes a voter.
# Got: it waits without end for "an amendment that adds it", although that amendment is committed.
# CONTROL=1 does not submit the first replacement.
import json
import os
import signal
import struct
import time

import log_replicas as log

AMENDMENT_TAG = b"\x00"


def encode_submission(proposal):
    amendment = json.loads(proposal.read_text())["change"]["amendment"]
    (replicas,) = amendment["body"]["change"].values()
    encoded = AMENDMENT_TAG + bytes.fromhex(amendment["body"]["previous"]) + struct.pack("<BI", 1, len(replicas))
    for each in replicas:
        encoded += struct.pack("<Q", each["id"]) + log.encode_string(each["url"]) + bytes.fromhex(each["key"] + each["cosigner_key"] + each["vrf_key"])
    signatures = sorted(amendment["signatures"].items())
    return encoded + struct.pack("<I", len(signatures)) + b"".join(bytes.fromhex(key + signature) for key, signature in signatures)


def check_promise(devnet):
    replicas = list(log.start_grown_log(devnet, 3))
    leader = devnet.find_leader()
    followers = [each for each in replicas if each is not leader]
    (first, keys), proposal = devnet.create_replica(), devnet.work_directory / "first-proposal"
    devnet.run_hearth("replica", "replace", followers[0].replica_id, "--url", first.url, "--keys", keys, "--output", proposal)
    for replica in replicas:
        devnet.run_hearth("proposal", "sign", proposal, "--key", replica.directory / "node.key")
    submission = encode_submission(proposal)
    for replica in followers:
        replica.process.kill()
        replica.process.wait()
    log.start_replicas(followers)
    if not log.IS_CONTROL:
        print(log.append_submissions(leader, [submission], 1.5))
    leader.stop_process()
    is_logged = any(first.url.encode() in path.read_bytes() for path in leader.data_directory.glob("raft/*.segment"))
    log.require(is_logged or log.IS_CONTROL, "the leader did not log the first replacement")
    devnet.run_hearth("replica", "declare-lost", leader.replica_id, "--data-directory", followers[0].data_directory)
    devnet.wait_for_health(followers)
    for replica in followers:
        os.kill(replica.pid, signal.SIGSTOP)
    log.start_replicas([leader])
    time.sleep(3)
    for replica in followers:
        os.kill(replica.pid, signal.SIGCONT)
    devnet.wait_for_health()

    second, keys = devnet.create_replica()
    second.start_process()
    time.sleep(2)
    devnet.submit_replacement(followers[0], second, keys)
    has_joined = bool(log.wait_until(lambda: 4 in second.get_status().get("voter_ids", []), 40))
    return has_joined, f"the new replica is a voter: {has_joined}; {second.read_log_tail()}"


log.run_case(check_promise)
