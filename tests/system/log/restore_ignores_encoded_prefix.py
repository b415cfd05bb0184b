#!/usr/bin/env python3
# CI: skipped, it needs the program of a58d3112 in HEARTH_A58D3112
# Promise: O22 (`restore` takes the backup with the most committed entries), O25 (nodes upgrade one at a time, and can roll back).
# Trigger: an upgraded replica makes the first backup at `s3://hearth/zürich`. A yank is acknowledged, and a replica that still
#   has a58d3112 is backed up to the same location. The upgraded program restores from that location.
# Expected: it restores the later backup, or fails.
# Got: the two programs use different keys, and `restore` reads only the literal ones. It exits 0 without the yank.
# CONTROL=1 uses the prefix `zurich`.
import json
import os
import shutil

from s3_devnet import IS_CONTROL, Publisher, S3Devnet, append_advisory, require, run_case, start_log, stop_replicas, wait_until

LOCATION = "s3://hearth/zurich" if IS_CONTROL else "s3://hearth/zürich"


def check_promise(devnet):
    released_program = require(os.environ.get("HEARTH_A58D3112"), "HEARTH_A58D3112 is not set")
    devnet.start_server()
    upgraded, released, *_ = replicas = start_log(devnet)

    def count_entries(command, replica, binary="hearth"):
        result = devnet.run_hearth("replica", command, LOCATION, "--config", replica.config_path, "--json", binary=binary)
        return json.loads(result.stdout)["raft_entry_count"]

    first_count = count_entries("backup", upgraded)
    index = append_advisory(replicas, Publisher(devnet), "1")
    require(wait_until(lambda: released.get_status().get("log_size", 0) > index, 30), "replica 2 lacks the yank")
    second_count = count_entries("backup", released, released_program)
    stop_replicas(replicas)
    shutil.rmtree(upgraded.data_directory)
    restored_count = count_entries("restore", upgraded)
    return restored_count == second_count, f"the backups have {first_count} and {second_count} Raft entries; restore exits 0 with {restored_count}"


run_case(check_promise, S3Devnet())
