#!/usr/bin/env python3
# CI: skipped, its result under load is not known
# Promise: O6 (a replica with a corrupt disk recovers with its key file).
# Trigger: soon after an accepted loss one replica crashes, and loses the file `raft/certificate`, as to lost+found.
# Expected: it recovers from its peers.
# Got: its index has no snapshot yet, so the check for a missing certificate is skipped. The replica exits at every start.
# CONTROL=1 stops it with SIGTERM instead.
import shutil
import signal

import log_replicas as log


def check_promise(devnet):
    replica, *others = replicas = log.start_log(devnet)
    log.stop_replicas(replicas)
    for each in others:
        shutil.rmtree(each.data_directory)
    log.start_replicas(replicas)
    log.require(log.wait_until(lambda: "an operator" in (replica.get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    devnet.accept_loss(replica)
    devnet.wait_for_health()
    replica.stop_process(signal.SIGTERM if log.IS_CONTROL else signal.SIGKILL)
    (replica.data_directory / "raft/certificate").unlink()
    replica.start_process()
    log.wait_until(lambda: replica.is_healthy() or not replica.is_running(), 60)
    return replica.is_healthy(), f"the replica has recovered: {replica.is_healthy()}; {replica.read_log_tail()[:300]}"


log.run_case(check_promise)
