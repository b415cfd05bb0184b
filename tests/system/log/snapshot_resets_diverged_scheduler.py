#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O20 (after an accepted loss, followers that hold lost entries fail `/health` and never reset themselves).
# Trigger: an accepted loss gives up entries that the scheduler has applied. The new epoch gains 205,000 entries, and the scheduler restarts.
# Expected: it still fails `/health`, and keeps its state.
# Got: it replaces its state by a snapshot, without checking that the snapshot extends its own tree, and becomes healthy.
# CONTROL=1 appends 1,000 entries.
import shutil
import signal

import log_replicas as log

BATCH_COUNT, BATCH_LENGTH = 1 if log.IS_CONTROL else 205, 1000


def reports_lost_entries(scheduler):
    return b"the log lacks entries" in log.send_request(scheduler.url + "/health")[1]


def check_promise(devnet):
    replicas = log.start_log(devnet)
    (scheduler,), publisher, backup = devnet.list_nodes("scheduler"), log.Publisher(devnet), devnet.work_directory / "backup"
    backup.mkdir()
    devnet.run_hearth("replica", "backup", backup, "--config", replicas[0].config_path)
    devnet.publish_package("lost", channel="stable")
    log_size = devnet.find_leader().get_status()["log_size"]
    scheduler.start_process()
    log.require(log.wait_until(lambda: scheduler.is_healthy() and devnet.find_leader().get_status()["log_size"] > log_size, 60), "the scheduler scheduled nothing")
    scheduler.stop_process(signal.SIGTERM)
    log.stop_replicas(replicas)
    for replica in replicas:
        shutil.rmtree(replica.data_directory)
    devnet.run_hearth("replica", "restore", backup, "--config", replicas[0].config_path)
    log.start_replicas(replicas)
    log.require(log.wait_until(lambda: "an operator" in (replicas[0].get_status().get("waiting_for") or ""), 30), "replica 1 does not wait for an operator")
    devnet.accept_loss(replicas[0])
    devnet.wait_for_health()
    scheduler.start_process()
    log.require(log.wait_until(lambda: reports_lost_entries(scheduler), 60), "the scheduler does not report the lost entries")
    for batch_index in range(BATCH_COUNT):
        submissions = [publisher.sign_advisory("stable", f"package{batch_index}", str(index), False) for index in range(BATCH_LENGTH)]
        is_appended = log.wait_until(lambda: len(log.append_submissions(devnet.find_leader(), submissions)[1]) == BATCH_LENGTH, 60)
        log.require(is_appended, "a batch was not acknowledged")
    scheduler.stop_process(signal.SIGTERM)
    scheduler.start_process()
    log.require(log.wait_until(lambda: reports_lost_entries(scheduler) or scheduler.is_healthy(), 90), "the scheduler has no verdict")
    has_kept_state = bool(log.wait_until(lambda: reports_lost_entries(scheduler), 15))
    return has_kept_state, f"after {BATCH_COUNT * BATCH_LENGTH} more entries and a restart, the scheduler still reports its lost entries: {has_kept_state}"


log.run_case(check_promise)
