#!/usr/bin/env python3
# Promise: O7 ("`declare-lost` is run once"), O6.
# Trigger: a follower is paused during a replacement. Three other replicas of five then lose their disks, the follower resumes,
#   and the operator runs `declare-lost --accept-data-loss`.
# Expected: the log resumes from the disk of the other survivor.
# Got: the command exits 0, and the log stays down, because the acceptance restarts the lagging replica, which voids it.
# CONTROL=1 pauses the follower after the replacement.
# CI: required
import shutil
import signal
import time

import log_replicas as log
from log_recovery import acknowledges_append, replace_replica


def check_promise(devnet):
    log.start_grown_log(devnet, 5)
    publisher, leader = log.Publisher(devnet), devnet.find_leader()
    lagging, survivor, removed, _ = (each for each in devnet.replicas if each is not leader)
    if log.IS_CONTROL:
        replace_replica(devnet, removed)
    lagging.process.send_signal(signal.SIGSTOP)
    time.sleep(3)
    if not log.IS_CONTROL:
        new, keys = devnet.create_replica()
        new.start_process()
        devnet.submit_replacement(removed, new, keys)
        expected_ids = sorted(each.replica_id for each in devnet.replicas)
        log.require(log.wait_until(lambda: survivor.get_status().get("voter_ids") == expected_ids, 60), "the replacement did not finish")
    removed.stop_process()
    wiped = [each for each in devnet.replicas if each not in (lagging, survivor)]
    log.stop_replicas(wiped)
    for replica in wiped:
        shutil.rmtree(replica.data_directory)
    lagging.process.send_signal(signal.SIGCONT)
    log.start_replicas(wiped)
    log.require(log.wait_until(lambda: "--accept-data-loss" in wiped[0].get_status().get("waiting_for", ""), 30), "no replica waits for an operator")
    time.sleep(5)

    def accept_loss():
        devnet.accept_loss(wiped[0])
        return acknowledges_append(devnet.replicas, publisher, "after-the-loss", 30)

    if accept_loss():
        return True, "the log resumed after one command"
    reason = wiped[0].get_status().get("waiting_for")
    return False, f"the log is down 30 s after the command; it resumes after a second one: {accept_loss()}; it waited for {reason}"


log.run_case(check_promise)
