#!/usr/bin/env python3
# Promise: O7 ("`declare-lost` is run once ... and is safe if the replica returns"), O6.
# Trigger: founder 2 of five replicas stops and is replaced. During an outage founders 1 and 3 lose their disks, and founder 2 starts again.
#   The operator declares the other voters lost and accepts the loss. Founder 3 then cannot open connections.
#   The other current replicas then return with intact disks.
# Expected: the log resumes. Replicas 4 and 5 hold an amendment that the epoch gives up, so they exit, and get empty directories.
# Got: they wait for "replica 2 (not asked yet)", which is running and which they never probe.
# CONTROL=1 lets founder 3 open connections.
import shutil
import subprocess
import time

import log_replicas as log
from log_recovery import ALLOWS_RESET, FIRST_GROUP_ID, acknowledges_append, enable_partitions, is_forked, replace_replica, reset_if_forked


def check_promise(devnet):
    enable_partitions()
    first, retired, third, *_ = log.start_grown_log(devnet, 5)
    publisher, wiped = log.Publisher(devnet), [first, third]
    retired.stop_process()
    devnet.find_leader()
    replace_replica(devnet, retired)
    log.stop_replicas(devnet.replicas)
    for replica in wiped:
        shutil.rmtree(replica.data_directory)
    log.start_replicas([*wiped, retired])
    devnet.accept_loss(first, 4, 5)
    if not log.IS_CONTROL:
        rule = f"meta skgid {FIRST_GROUP_ID + third.replica_id} tcp sport != {third.url.rpartition(':')[2]} drop"
        subprocess.run(["nft", f"table inet one_way {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    time.sleep(5)
    returning = [each for each in devnet.replicas if each not in wiped]
    for replica in returning:
        replica.start_process()
    if ALLOWS_RESET:
        log.wait_until(lambda: all(map(is_forked, returning)), 15)
        if any(map(is_forked, [*wiped, retired])) or not all(map(is_forked, (each for each in returning if each.replica_id in (4, 5)))):
            return False, f"replicas {[each.replica_id for each in devnet.nodes if is_forked(each)]} have stopped; expected 4 and 5, and no signer of the epoch"
        for replica in returning:
            reset_if_forked(replica)
    # The epoch has given up the replacement, so founder 2 is a member and may lead.
    if acknowledges_append(devnet.nodes, publisher, "after-the-return", 40):
        return True, "the log resumed"
    reasons = {each.replica_id: (each.get_status().get("waiting_for") or "").partition(";")[0] for each in devnet.replicas}
    return False, f"the log is down 40 s after every current replica returned; they wait for {reasons}"


log.run_case(check_promise)
