#!/usr/bin/env python3
# CI: required
# Promise: L1, L16.
# Trigger: every replica has its own prefix in a SeaweedFS bucket as its `blob_store`, and keeps no blob on its disk. One object is then
#   corrupted, one replica loses its disk, the server is paused, and a replica is backed up to the bucket and restored from it.
# Expected: the replicas serve the same bytes throughout, the log works without the server, and a new mirror gets every source.
import shutil
import signal

import log_replicas as log
from s3_devnet import S3Devnet, list_blobs, send_s3_request


def fetch_blob(replica, blob_id):
    """Returns None unless the replica serves the blob within 90 s."""

    def fetch_once():
        code, body = log.send_request(f"{replica.url}/blobs/{blob_id[:2]}/{blob_id}", timeout_seconds=30)
        return body if code == 200 else None

    return log.wait_until(fetch_once, 90)


def check_promise(devnet):
    devnet.start_server()
    replicas = log.start_log(devnet)
    first, second = replicas[:2]
    devnet.publish_package("small", source_bytes=1_000)
    devnet.publish_package("multipart", source_bytes=20 << 20)
    blob_ids = set.union(*map(list_blobs, replicas))
    expected = {blob_id: fetch_blob(first, blob_id) for blob_id in blob_ids}
    log.stop_replicas(replicas)
    for replica in replicas:
        setting = f'\n[options]\nblob_store = "s3://hearth/replica-{replica.replica_id}"\nmax_local_blob_bytes = 0'
        replica.config_path.write_text(replica.config_path.read_text() + setting)
    log.start_replicas(replicas)

    def has_only_stubs():
        return all(not list_blobs(replica) and list_blobs(replica, "offloaded/blobs") == blob_ids for replica in replicas)

    def serves_blobs(replica):
        return all(fetch_blob(replica, blob_id) == content for blob_id, content in expected.items())

    if not log.wait_until(has_only_stubs, 120):
        return False, f"blobs remain on a disk: {first.read_log_tail(3)}"
    network_id, damaged_id = log.Publisher(devnet).network_id.hex(), min(blob_ids, key=lambda blob_id: len(expected[blob_id]))
    damaged_path = devnet.work_directory / "damaged"
    damaged_path.write_bytes(expected[damaged_id])
    log.flip_bit(damaged_path, len(expected[damaged_id]) - 10)
    result = send_s3_request("PUT", f"/replica-1/{network_id}/blobs/{damaged_id[:2]}/{damaged_id}", "--upload-file", damaged_path)
    log.require(result.returncode == 0, "cannot replace an object")
    if not serves_blobs(first):
        return False, f"a corrupt object was not copied from a peer: {first.read_log_tail(3)}"

    log.require(log.wait_until(has_only_stubs, 120), "the blobs did not leave the disks again")
    second.stop_process()
    shutil.rmtree(second.data_directory)
    second.start_process()
    devnet.wait_for_health()
    if not has_only_stubs():
        return False, "an empty replica copied the blobs that its blob store holds"

    devnet.server.send_signal(signal.SIGSTOP)
    second.stop_process()
    second.start_process()
    devnet.wait_for_health()
    devnet.publish_package("during-the-outage", source_bytes=1_000)
    devnet.server.send_signal(signal.SIGCONT)

    devnet.run_hearth("replica", "backup", "s3://hearth/backup", "--config", first.config_path)
    second.stop_process()
    devnet.run_hearth("fsck", "log", "--config", second.config_path)
    shutil.rmtree(second.data_directory)
    second.config_path.write_text(second.config_path.read_text().replace("blob_store = ", "# blob_store = "))
    devnet.run_hearth("replica", "restore", "s3://hearth/backup", "--config", second.config_path)
    if not list_blobs(second) >= blob_ids:
        return False, "the backup lacks the blobs that had left the disk"
    log.require(log.wait_until(lambda: not any(list_blobs(replica) for replica in replicas if replica is not second), 120), "blobs remain on a disk")
    mirror = devnet.list_nodes("mirror")[0]
    mirror.start_process()
    has_sources = bool(log.wait_until(lambda: list_blobs(mirror) >= blob_ids, 120))
    second.start_process()
    devnet.wait_for_health()
    is_served = all(map(serves_blobs, replicas))
    return has_sources and is_served, f"a mirror copied the sources from the bucket: {has_sources}; every replica serves them: {is_served}"


log.run_case(check_promise, S3Devnet())
