#!/usr/bin/env python3
# CI: required
# Promise: docs/history.md, "Sources in an object store": a missing or corrupt object is copied from a peer.
# Trigger: one replica has moved a source to its `blob_store`. One bit of that object flips on the disk of the SeaweedFS server, which
#   verifies its own checksums, and so ends each response for the object before the body. The replica is restarted with the object due for
#   its verification, and the blob is requested. The other replicas have intact copies.
# Expected: the replica serves the blob within 120 s, as it does if the server sends the corrupt bytes.
from s3_devnet import *

TIMEOUT_SECONDS = 120
STUB_AGE_SECONDS = 31 * 24 * 60 * 60


def check_promise(devnet):
    devnet.start_server()
    replica = start_log(devnet)[0]
    blob_id, content = devnet.publish_source()
    replica.stop_process()
    replica.config_path.write_text(replica.config_path.read_text() + '\n[options]\nblob_store = "s3://hearth/replica"\nmax_local_blob_bytes = 0\n')
    start_replicas([replica])
    require(wait_until(lambda: not list_blobs(replica) and blob_id in list_blobs(replica, "offloaded/blobs"), 120), "the blob stays on the disk")
    replica.stop_process()
    if not IS_CONTROL:
        devnet.corrupt_volume(content)
    os.utime(replica.data_directory / "offloaded/blobs" / blob_id[:2] / blob_id, (time.time() - STUB_AGE_SECONDS,) * 2)
    start_replicas([replica])
    devnet.wait_for_health()
    url = f"{replica.url}/blobs/{blob_id[:2]}/{blob_id}"
    if wait_until(lambda: send_request(url, timeout_seconds=30) == (200, content), TIMEOUT_SECONDS, 2):
        return True, "the replica serves the blob"
    has_stub = blob_id in list_blobs(replica, "offloaded/blobs")
    return False, f"after {TIMEOUT_SECONDS} s the blob's status is {send_request(url)[0]}, and the replica keeps its stub: {has_stub}"


run_case(check_promise, S3Devnet())
