#!/usr/bin/env python3
# CI: required
# Promise: O6, L10; docs/recovery.md#forks: only the replicas on a fork stop.
# Trigger: a log has had an `--accept-data-loss` at some time. Later replica 6 replaces replica 5 while replica 4 is down.
#   All replicas restart, and one bit of the first segment of replica 6 is flipped.
# Expected: replica 6 restores its log from its peers.
# Got: it writes `forked`, exits, and refuses to start. The message advises removing the directories of the whole group.
# CONTROL=1 flips no bit.
import shutil
import signal

import log_replicas as log
from log_recovery import is_forked


def check_promise(devnet):
    replicas, publisher = list(log.start_grown_log(devnet, 5)), log.Publisher(devnet)
    log.stop_replicas(replicas)
    for replica in replicas[2:]:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(replicas)
    log.require(log.wait_until(lambda: "an operator" in (replicas[0].get_status().get("waiting_for") or ""), 30), "replica 1 does not wait")
    devnet.accept_loss(replicas[0])
    devnet.wait_for_health()
    log.append_advisory(replicas, publisher, "after-the-loss")

    lagging, old = replicas[3:]
    lagging.stop_process(signal.SIGTERM)
    new, keys = devnet.create_replica()
    new.start_process()
    devnet.submit_replacement(old, new, keys)
    log.require(log.wait_until(lambda: new.get_status().get("voter_ids") == [1, 2, 3, 4, 6], 60), "replica 6 is no voter")
    devnet.wait_for_health([*replicas[:3], new])
    for replica in [new, old, *replicas[:3]]:
        replica.stop_process(signal.SIGTERM)
    if not log.IS_CONTROL:
        log.flip_bit(min(new.data_directory.glob("raft/*.segment")), 200)
    for replica in [new, lagging, *replicas[:3]]:
        replica.start_process()
        log.wait_until(lambda: is_forked(new), 1)
    log.wait_until(lambda: is_forked(new) or new.is_healthy(), 60)
    return new.is_healthy(), f"replica 6 stopped as forked: {is_forked(new)}; {new.read_log_tail()}"


log.run_case(check_promise)
