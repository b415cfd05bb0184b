#!/usr/bin/env python3
# Promise: O7, L1. No bug was found.
# Trigger: a log grows from three replicas to five. Founders 1 and 2 lose their disks and accept the loss alone, and then founders 2 and 3
#   do. Founder 1 and replicas 4 and 5 return, with two abandoned logs, while the others restart.
# Expected: the founders serve the yank that followed the second acceptance, and replicas 4 and 5 acknowledge nothing.
# CONTROL=1 omits the first loss. Founder 1 then holds amendments that the epoch gives up, and needs an empty directory.
import shutil

import log_replicas as log
from log_recovery import acknowledges_append, is_forked, reset_if_forked, serves_version


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 5), log.Publisher(devnet)
    for present, absent_id, version in ((replicas[:2], 3, "first-loss"), (replicas[1:3], 1, "second-loss"))[log.IS_CONTROL :]:
        log.stop_replicas(replicas)
        for replica in present:
            shutil.rmtree(replica.data_directory)
        log.start_replicas(present)
        devnet.accept_loss(present[0], absent_id)
        log.append_advisory(present, publisher, version)
    log.stop_replicas(replicas)
    for replica in replicas:
        replica.start_process()
    if log.IS_CONTROL:
        if not log.wait_until(lambda: is_forked(replicas[0]) and all(serves_version(each, "second-loss") for each in replicas[1:3]), 45):
            return False, "expected that founder 1 stops, and that founders 2 and 3 serve the yank without an operator"
        reset_if_forked(replicas[0])
    has_yank = bool(log.wait_until(lambda: all(serves_version(each, "second-loss") for each in replicas[:3]), 45))
    has_forked = acknowledges_append(replicas[3:], publisher, "abandoned", 5)
    for replica in replicas:
        print(replica.replica_id, replica.read_log_tail(3))
    return has_yank and not has_forked, f"the founders serve the yank: {has_yank}; replica 4 or 5 acknowledges appends: {has_forked}"


log.run_case(check_promise)
