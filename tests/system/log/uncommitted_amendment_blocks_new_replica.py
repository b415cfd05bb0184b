#!/usr/bin/env python3
# Tier: timed
# CI: required
# Promise: O8; docs/recovery.md#replacing-a-replica.
# Trigger: in an outage, a replacement reaches only the leader's disk and is never committed. That replica restarts and recovers.
#   The operator repeats the documented replacement with another machine.
# Expected: the new replica becomes a voter.
# Got: it waits without end for "an amendment that adds it", although that amendment is committed.
# CONTROL=1 does not submit the first replacement.
import os
import signal
import threading
import time

import log_replicas as log
from replica_proxy import ReplicaProxy

AMENDMENT_TAG = b"\x00"


def sign_replacement(devnet, old, new, keys):
    proposal = devnet.work_directory / f"proposal-without-{old.replica_id}"
    devnet.run_hearth("replica", "replace", old.replica_id, "--url", new.url, "--keys", keys, "--output", proposal)
    for replica in devnet.replicas:
        devnet.run_hearth("proposal", "sign", proposal, "--key", replica.directory / "node.key")
    return AMENDMENT_TAG + log.encode_amendment(proposal)


def has_logged(replica, new):
    return any(new.url.encode() in path.read_bytes() for path in replica.data_directory.glob("raft/*.segment"))


def log_replacement_on_leader(devnet):
    """Stops all replicas once a follower's replacement is on the leader's disk and on no other. Returns the leader and the followers."""
    replicas, (new, keys), have_stopped = list(devnet.replicas), devnet.create_replica(), threading.Event()
    submissions = {each: sign_replacement(devnet, each, new, keys) for each in replicas}
    configs = {each: each.config_path.read_text() for each in replicas}
    proxies = [ReplicaProxy(devnet, each) for each in replicas]

    # The leader proposes the amendment only while its followers answer. Peer requests are encrypted, so the proxies hold
    # each one that is large enough to contain it, and every one from the moment that it is logged.
    def forward_until_replication(handler):
        if len(handler.body) < len(submission) and not has_logged(leader, new):
            return handler.forward_request()
        have_stopped.wait()
        return 502, b"", []

    leader = devnet.find_leader()
    followers = [each for each in replicas if each is not leader]
    submission = submissions[followers[0]]
    if not log.IS_CONTROL:
        for proxy in proxies:
            proxy.routes["/v1/peer"] = forward_until_replication
        threading.Thread(target=lambda: print(log.append_submissions(leader, [submission])), daemon=True).start()
        log.require(log.wait_until(lambda: has_logged(leader, new), 30), "the leader did not log the first replacement")
    log.stop_replicas(replicas)
    have_stopped.set()
    log.require(not any(has_logged(each, new) for each in followers), "a follower logged the first replacement")
    for replica, proxy in zip(replicas, proxies):
        proxy.shutdown()
        proxy.server_close()
        replica.config_path.write_text(configs[replica])
    return leader, followers


def check_promise(devnet):
    log.start_grown_log(devnet, 3)
    leader, followers = log_replacement_on_leader(devnet)
    log.start_replicas(followers)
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
