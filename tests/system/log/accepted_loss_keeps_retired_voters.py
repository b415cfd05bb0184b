#!/usr/bin/env python3
# Promise: O6, O7, docs/recovery.md#what-to-do ("The log resumes in a new epoch").
# Trigger: two of three founders are replaced and shut down. The three current replicas lose their disks and start with their keys.
#   The operator runs the commands that the status names.
# Expected: the log acknowledges an append, or `--accept-data-loss` names the voters that it lacks, and succeeds with one more of them.
# Got: it exits 0, and the remaining founder waits for "a majority to elect a leader" among the voters of the genesis.
# CONTROL=1 replaces one founder.
import re
import shutil
import time

import log_replicas as log
from log_recovery import acknowledges_append, replace_replica


def check_promise(devnet):
    founder, *others = log.start_grown_log(devnet, 3)
    publisher = log.Publisher(devnet)
    for retired in others[: 1 if log.IS_CONTROL else 2]:
        replace_replica(devnet, retired)
        retired.stop_process()
    log.stop_replicas(devnet.replicas)
    for replica in devnet.replicas:
        shutil.rmtree(replica.data_directory)
        replica.start_process()
    log.require(log.wait_until(founder.get_status, 30), "the founder serves no status")
    for _ in range(3):
        time.sleep(5)
        if hint := re.search(r"declare-lost ([\d ]+|--accept-data-loss)", founder.get_status().get("waiting_for") or ""):
            options = devnet.list_acceptance_options() if hint[1].startswith("--") else hint[1].split()
            result = devnet.run_hearth("replica", "declare-lost", *options, "--data-directory", founder.data_directory, check=False)
            if result.returncode:
                log.require("of which only {1} answered" in result.stderr, result.stderr)
                shutil.rmtree(others[0].data_directory)
                devnet.replicas = [founder, others[0]]
                log.start_replicas(others[:1])
                devnet.accept_loss(founder)
                break
    if acknowledges_append(devnet.replicas, publisher, "after-the-loss", 30):
        return True, "the log resumed"
    status = founder.get_status()
    return False, f"every command exited 0; 30 s later the founder has voter_ids {status.get('voter_ids')} and waits for {status.get('waiting_for')}"


log.run_case(check_promise)
