#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: docs/history.md: a backup fails only if a blob has no intact copy, and a corrupt object is copied from a peer.
# Trigger: one replica has moved a source to its `blob_store`. One bit of that object flips on the disk of the SeaweedFS server, which
#   then ends each response for the object before the body. The other replicas have intact copies.
# Expected: a backup of that replica succeeds.
# Got: it fails, because nothing makes the replica read the object.
# CONTROL=1 flips no bit.
from s3_devnet import *


def check_promise(devnet):
    devnet.start_server()
    replica = start_log(devnet)[0]
    blob_id, content = devnet.publish_source()
    replica.stop_process()
    replica.config_path.write_text(replica.config_path.read_text() + '\n[options]\nblob_store = "s3://hearth/replica"\nmax_local_blob_bytes = 0\n')
    start_replicas([replica])
    require(wait_until(lambda: not list_blobs(replica) and blob_id in list_blobs(replica, "offloaded/blobs"), 120), "the blob stays on the disk")
    devnet.wait_for_health()
    if not IS_CONTROL:
        devnet.corrupt_volume(content)
    backup_directory = devnet.work_directory / "backup"
    backup_directory.mkdir()
    result = devnet.run_hearth("replica", "backup", backup_directory, "--config", replica.config_path, check=False, timeout_seconds=300)
    return result.returncode == 0, f"the backup exited with {result.returncode}: {format_output(result)}"


run_case(check_promise, S3Devnet())
