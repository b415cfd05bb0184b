#!/usr/bin/env python3
# CI: required
# Promise: O6, L5.
# Trigger: a log of three founders grows to five and acknowledges a yank. The founders are redeployed with their markers while
#   replicas 4 and 5 are down.
# Expected: the founders acknowledge nothing.
# Got: they acknowledge appends to a second log.
# CONTROL=1 starts replicas 4 and 5 first.
import shutil

import log_replicas as log
from log_recovery import acknowledges_append


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 5), log.Publisher(devnet)
    log.append_advisory(replicas, publisher, "before-the-loss")
    log.stop_replicas(replicas)
    if log.IS_CONTROL:
        log.start_replicas(replicas[3:])
    for replica in replicas[:3]:
        shutil.rmtree(replica.data_directory)
        (replica.directory / "founding").touch()
    log.start_replicas(replicas[:3])
    has_forked = acknowledges_append(replicas[:3], publisher, "after-the-loss", 15)
    return not has_forked, f"the redeployed founders acknowledged an append: {has_forked}"


log.run_case(check_promise)
