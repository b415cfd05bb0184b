#!/usr/bin/env python3
# Promise: B3 (queries "catch up within 30 seconds"), O1, O8, L11.
# Trigger: a log of three replicas holds 150 MiB. A follower with a downlink of 20 Mbit/s is paused while the other follower is replaced.
#   The leader then crashes, and the paused follower continues. It lacks a few kB.
# Expected: the two remaining replicas acknowledge an append within 30 s.
# Got: the follower downloads the whole log again before it votes, so the log is down for over a minute.
# CONTROL=1 pauses the follower only after the replacement.
# RESET_SECONDS=N also resets the follower's connections at that interval.
import os
import signal
import time

import log_replicas as log
from log_recovery import acknowledges_append, wait_for_learner
from replica_downlink import Downlink, grow_log

RESET_SECONDS = float(os.environ.get("RESET_SECONDS", "inf"))


def check_promise(devnet):
    replicas, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    new, keys = devnet.create_replica()
    follower = next(each for each in replicas if each is not devnet.find_leader())
    downlink = Downlink(devnet, follower, [each.url for each in [*replicas, new]], 20)
    grow_log(devnet, 150)
    leader = devnet.find_leader()
    log.require(leader is not follower, "the replica with the limited downlink became the leader")
    old = next(each for each in replicas if each not in (leader, follower))
    devnet.wait_for_health()
    devnet.submit_replacement(old, new, keys)
    wait_for_learner(leader, follower, new, publisher)
    if not log.IS_CONTROL:
        follower.process.send_signal(signal.SIGSTOP)
    new.start_process()
    expected_ids = sorted(each.replica_id for each in devnet.replicas)
    log.require(log.wait_until(lambda: new.get_status().get("voter_ids") == expected_ids and new.is_healthy(), 120), "the replacement did not finish")
    old.stop_process()
    time.sleep(2)
    follower.process.send_signal(signal.SIGSTOP)
    log.append_advisory([leader], publisher, "before-the-crash")

    leader.stop_process()
    follower.process.send_signal(signal.SIGCONT)
    start_time, initial_byte_count = time.monotonic(), downlink.byte_count
    reset_time = start_time + RESET_SECONDS
    while not (is_up := acknowledges_append([new, follower], publisher, "after-the-crash", 1)) and time.monotonic() < start_time + 180:
        if time.monotonic() > reset_time:
            downlink.reset_connections()
            reset_time += RESET_SECONDS
    duration_seconds = time.monotonic() - start_time
    print(follower.read_log_tail(6))
    return duration_seconds < 30, (
        f"{duration_seconds:.0f} s after the crash the log acknowledges appends: {is_up}; "
        f"the follower downloaded {(downlink.byte_count - initial_byte_count) >> 20} MiB"
    )


log.run_case(check_promise)
