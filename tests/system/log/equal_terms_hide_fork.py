#!/usr/bin/env python3
# Promise: O6, L5; docs/recovery.md#forks.
# Trigger: a log of three founders grows to five. The redeployed founders acknowledge a yank under the same term and leader. Then
#   they stop, and all five replicas start.
# Expected: the founders wait and name the fork, or stop.
# Got: each appends the end of the first log to the second, and joins the group.
# CONTROL=1 does not restart the founders.
import log_replicas as log
from log_recovery import redeploy_founders


def get_ballot(devnet):
    status = devnet.find_leader().get_status()
    return status["term"], status["replica_id"]


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    ballot = get_ballot(devnet)
    for index in range(5):
        log.append_advisory(founders, publisher, f"first-log-{index}")
    for _ in range(2):
        log.add_replica(devnet)
    for _ in range(15):
        log.stop_replicas(devnet.replicas)
        redeploy_founders(founders)
        if get_ballot(devnet) == ballot:
            break
    index = log.append_advisory(founders, publisher, "second-log")
    log.require(get_ballot(devnet) == ballot, "the second log has another term or leader")
    log.require(log.wait_until(lambda: all(each.get_status()["log_size"] > index for each in founders), 30), "a founder lacks the yank")
    restarted = [] if log.IS_CONTROL else founders
    log.stop_replicas(restarted)
    log.start_replicas(devnet.replicas[3:])
    log.start_replicas(restarted)

    def names_fork(replica):
        return (replica.data_directory / "forked").exists() or "holds a fork" in (replica.get_status().get("waiting_for") or "")

    is_noticed = log.wait_until(lambda: all(map(names_fork, founders)), 20)
    return bool(is_noticed), f"the founders name the fork: {bool(is_noticed)}; roles: {[each.get_status().get('role') for each in devnet.replicas]}"


log.run_case(check_promise)
