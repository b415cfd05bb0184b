#!/usr/bin/env python3
# CI: required
# Promise: docs/recovery.md: a mirror's checkpoint stops a restart only if the recovered log lacks it, and its epoch is not abandoned.
# Trigger: all replicas crash and restart: without their indexes while the mirror is current, while the mirror holds a longer
#   history that an accepted loss gave up, while that history contradicts the log, and while the mirror is paused.
# Expected: the log resumes each time.
# CONTROL=1 stops the mirror for good before the accepted loss.
import shutil
import signal

import log_replicas as log
from log_recovery import start_mirror, wait_for_mirror, wipe_replicas


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    mirror = start_mirror(devnet)

    def resumes_log():
        log.stop_replicas(replicas)
        log.start_replicas(replicas)
        return log.wait_until(lambda: all(replica.is_healthy() for replica in replicas), 60)

    index = max(log.append_advisory(replicas, publisher, f"abandoned-{number}") for number in range(5))
    wait_for_mirror(mirror, index)
    log.stop_replicas(replicas)
    for replica in replicas:
        shutil.rmtree(replica.data_directory / "index")
    if not resumes_log():
        return False, "the log does not resume while only the Raft logs hold the mirror's checkpoint"
    mirror.stop_process()
    wipe_replicas(replicas, replicas)
    devnet.accept_loss(replicas[0])
    devnet.wait_for_health()
    if not log.IS_CONTROL:
        mirror.start_process()
        wait_for_mirror(mirror, index)
    if not resumes_log():
        return False, "the log does not resume beside a longer abandoned history"
    for number in range(index + 1):
        log.append_advisory(replicas, publisher, f"current-{number}")
    log.require(log.wait_until(lambda: all(each.get_status().get("log_size", 0) > index for each in replicas), 30), "a replica lags")
    for replica in replicas:
        # A clean stop saves the index, which the next start compares with the checkpoint.
        replica.stop_process(signal.SIGTERM)
    if not resumes_log():
        return False, "the log does not resume beside an abandoned history that contradicts it"
    if not log.IS_CONTROL:
        mirror.process.send_signal(signal.SIGSTOP)
    has_resumed = bool(resumes_log())
    return has_resumed, f"the log resumes beside an abandoned history, and beside a silent mirror: {has_resumed}"


log.run_case(check_promise)
