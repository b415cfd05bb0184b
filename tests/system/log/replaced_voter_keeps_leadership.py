#!/usr/bin/env python3
# CI: required
# Promise: O1 ("Five replicas survive two failures"), O8.
# Trigger: a replica is replaced, and is still a voter because its successor has not started. Two other founders fail, and only the
#   replaced replica holds their last entry, so it wins the election. The successor then starts.
# Expected: a replica of the charter takes over with the replaced one's vote, and `publish` works.
# Got: the replaced replica keeps the leadership, because the other live voters are no majority, and no client knows its URL.
# CONTROL=1 lets only the leader fail.
import log_replicas as log


def check_promise(devnet):
    log.start_log(devnet)
    publisher, leader = log.Publisher(devnet), devnet.find_leader()
    old, other_founder, *lagging = (replica for replica in devnet.replicas if replica is not leader)
    new, keys = devnet.create_replica()
    devnet.submit_replacement(old, new, keys)
    log.cut_off_replicas(lagging)
    # A paused replica has no more than the leader's requests in flight, which end before the second entry.
    for version in ("1", "2"):
        log.append_advisory([leader, other_founder, old], publisher, version)
    log.stop_replicas([leader] if log.IS_CONTROL else [leader, other_founder])
    log.reconnect_replicas(lagging)
    new.start_process()
    has_published = log.wait_until(lambda: devnet.publish_package("after", check=False).returncode == 0, 60)
    roles = {replica.replica_id: replica.get_status().get("role") for replica in (old, *lagging, new)}
    return has_published, f"publish succeeds: {bool(has_published)}; replica {old.replica_id} is replaced; roles: {roles}"


log.run_case(check_promise)
