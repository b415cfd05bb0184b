#!/usr/bin/env python3
# Promise: O7 ("`declare-lost` is run once"), O8.
# Trigger: founder 3 is replaced, and its process keeps running. Founders 1 and 2 lose their disks, replica 4 restarts, and the
#   operator runs `declare-lost --accept-data-loss` on founder 1.
# Expected: the log resumes from the disk of replica 4.
# Got: the command exits 0, and the log stays down, because the acceptance names the removed founder, which the others never ask.
# CONTROL=1 stops the removed founder.
import shutil
import time

import log_replicas as log
from log_recovery import acknowledges_append, replace_replica


def check_promise(devnet):
    *founders, removed = log.start_grown_log(devnet, 3)
    publisher = log.Publisher(devnet)
    replace_replica(devnet, removed)
    log.append_advisory(devnet.replicas, publisher, "before-the-loss")
    log.stop_replicas([*devnet.replicas, removed] if log.IS_CONTROL else devnet.replicas)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(devnet.replicas)
    log.require(log.wait_until(lambda: "--accept-data-loss" in founders[0].get_status().get("waiting_for", ""), 30), "founder 1 waits for no operator")
    time.sleep(3)

    def accept_loss():
        devnet.accept_loss(founders[0])
        return acknowledges_append(devnet.replicas, publisher, "after-the-loss", 30)

    if accept_loss():
        return True, "the log resumed after one command"
    reason = devnet.replicas[-1].get_status().get("waiting_for")
    return False, f"the log is down 30 s after the command; it resumes after a second one: {accept_loss()}; replica 4 waited for {reason}"


log.run_case(check_promise)
