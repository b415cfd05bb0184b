#!/usr/bin/env python3
# CI: skipped, it needs a58d3112 in HEARTH_A58D3112
# Promise: O18, and a rollback to the previous release.
# Trigger: this release accepts a loss. The network is rolled back to a58d3112, and loses a majority of its disks again.
# Expected: a58d3112 accepts that loss, with a higher epoch.
# Got: it cannot parse the third word of `curator.key.last-epoch`.
# CONTROL=1 omits the rollback.
import os
import shutil

import log_replicas as log
from losses_backups import wait_for_operator


def lose_majority(replicas):
    log.stop_replicas(replicas)
    for replica in replicas[1:]:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(replicas)
    wait_for_operator(replicas[0])
    log.require(log.wait_until(lambda: len({each.get_status().get("epoch") for each in replicas}) == 1, 30), "the replicas' epochs differ")


def check_promise(devnet):
    replicas = log.start_log(devnet)
    lose_majority(replicas)
    devnet.accept_loss(replicas[0])
    devnet.wait_for_health()
    if not log.IS_CONTROL:
        directory = devnet.work_directory / "previous"
        directory.mkdir()
        (directory / "hearth").symlink_to(os.environ["HEARTH_A58D3112"])
        os.environ["PATH"] = f"{directory}:{os.environ['PATH']}"
    lose_majority(replicas)
    result = devnet.accept_loss(replicas[0], check=False)
    return result.returncode == 0, f"the second acceptance exits {result.returncode}: {log.format_output(result)}"


log.run_case(check_promise)
