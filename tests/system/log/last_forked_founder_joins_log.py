#!/usr/bin/env python3
# Promise: O6, L5, B2; docs/recovery.md#forks.
# Trigger: a log of three founders grows to five. While replicas 4 and 5 are paused, the founders are redeployed and acknowledge
#   a yank under the same term and leader. Replicas 4 and 5 continue, and their summary reaches one founder after the others have stopped.
# Expected: that founder stops or waits, or serves the entries of replicas 4 and 5.
# Got: it votes for replica 4 or 5, appends the end of the first log to the second, and serves other entries than they do.
# CONTROL=1 starts that founder with an empty directory too, not only the two that stopped.
import os
import shutil
import signal

import log_replicas as log
from log_recovery import is_forked, redeploy_founders


def get_ballot(replicas):
    log.require(log.wait_until(lambda: all(each.is_healthy() for each in replicas), 60), "the founders are unhealthy")
    status = replicas[0].get_status()
    return status["term"], status["leader_id"]


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    ballot = get_ballot(founders)
    for index in range(20):
        log.append_advisory(founders, publisher, f"first-log-{index}")
    for _ in range(2):
        log.add_replica(devnet)
    added = devnet.replicas[3:]
    expected_leaves = added[0].read_leaves()
    for replica in added:
        os.kill(replica.pid, signal.SIGSTOP)
    for _ in range(15):
        log.stop_replicas(founders)
        redeploy_founders(founders)
        if get_ballot(founders) == ballot:
            break
    index = log.append_advisory(founders, publisher, "second-log")
    log.require(get_ballot(founders) == ballot, "the second log has another term or leader")
    log.require(log.wait_until(lambda: all(each.get_status()["log_size"] > index for each in founders), 30), "a founder lacks the yank")
    last = next(each for each in founders if each.replica_id != ballot[1])
    others = [each for each in founders if each is not last]
    os.kill(last.pid, signal.SIGSTOP)
    for replica in added:
        os.kill(replica.pid, signal.SIGCONT)
    log.require(log.wait_until(lambda: any(map(is_forked, others)), 30), "no founder stopped as forked")
    # The two often stop together. Otherwise the second one would form a majority with `last`.
    log.stop_replicas(others)
    os.kill(last.pid, signal.SIGCONT)
    log.wait_until(lambda: is_forked(last), 10)
    wiped = [each for each in founders if each in others or is_forked(each) or log.IS_CONTROL]
    log.stop_replicas(wiped)
    for replica in wiped:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(wiped)

    def find_wrong_read():
        for founder in founders:
            try:
                leaves = founder.read_leaves() if founder.get_status().get("voter_ids") == [1, 2, 3, 4, 5] else expected_leaves
            except log.SetupError:
                continue
            if leaves[: len(expected_leaves)] != expected_leaves:
                missing_count = len(set(expected_leaves) - set(leaves))
                return f"founder {founder.replica_id} joined the five voters, and its log lacks {missing_count} acknowledged leaves"
        return None

    observation = log.wait_until(find_wrong_read, 30)
    for replica in devnet.replicas:
        print(replica.replica_id, is_forked(replica), replica.get_status(), replica.read_log_tail(6), sep="\n")
    return not observation, observation or "no founder served other entries as a member of the five"


log.run_case(check_promise)
