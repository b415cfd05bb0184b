#!/usr/bin/env python3
# Promise: O6, L5. No fix exists: journal/log-epochs.md.
# Trigger: a log of three founders grows to five and acknowledges a yank. The founders are redeployed on new machines, with their
#   markers, while replicas 4 and 5 and every mirror are down.
# Expected: the founders acknowledge nothing.
# Got: they acknowledge appends to a second log.
# CONTROL=1 starts replicas 4 and 5 first.
import log_replicas as log
from log_recovery import acknowledges_append, redeploy_founders


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 5), log.Publisher(devnet)
    log.append_advisory(replicas, publisher, "before-the-loss")
    log.stop_replicas(replicas)
    if log.IS_CONTROL:
        log.start_replicas(replicas[3:])
    redeploy_founders(replicas[:3])
    has_forked = acknowledges_append(replicas[:3], publisher, "after-the-loss", 15)
    return not has_forked, f"the redeployed founders acknowledged an append: {has_forked}"


log.run_case(check_promise)
