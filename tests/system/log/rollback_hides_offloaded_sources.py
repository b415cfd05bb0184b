#!/usr/bin/env python3
# CI: skipped, it needs the program of a58d3112 in HEARTH_A58D3112
# Promise: O25 (until the last node is upgraded, any node can return to the previous binary), O23.
# Trigger: upgraded replicas offload their first source to `s3://hearth/zürich`, and then return to a58d3112.
# Expected: they serve the source.
# Got: a58d3112 looks below the percent-encoded prefix and takes the store for another one. No replica serves the source.
# CONTROL=1 uses the prefix `zurich`.
import os
from pathlib import Path

from recovery_blob_store import restart_replicas, set_blob_store
from s3_devnet import IS_CONTROL, S3Devnet, list_blobs, require, run_case, send_request, start_log, stop_replicas, wait_until

LOCATION = "s3://hearth/zurich" if IS_CONTROL else "s3://hearth/zürich"


def check_promise(devnet):
    released_program = require(os.environ.get("HEARTH_A58D3112"), "HEARTH_A58D3112 is not set")
    devnet.start_server()
    replicas = start_log(devnet)
    blob_id, content = devnet.publish_source()
    restart_replicas(devnet, lambda each: set_blob_store(each, LOCATION, 0))
    require(wait_until(lambda: not any(map(list_blobs, replicas)), 60), "a replica has not offloaded its sources")
    stop_replicas(replicas)
    released_directory = devnet.work_directory / "released"
    released_directory.mkdir()
    (released_directory / "hearth").symlink_to(Path(released_program).resolve())
    for replica in replicas:
        replica.start_process(prefix=("env", f"PATH={released_directory}"))
    devnet.wait_for_health()
    holder_count = wait_until(lambda: sum(send_request(f"{each.url}/blobs/{blob_id[:2]}/{blob_id}") == (200, content) for each in replicas), 20, 1)
    return holder_count > 0, f"{holder_count} of {len(replicas)} replicas serve the source after the rollback"


run_case(check_promise, S3Devnet())
