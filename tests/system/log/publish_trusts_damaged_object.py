#!/usr/bin/env python3
# CI: skipped, its result under load is not known
# Promise: L1, O23 (an acknowledged release has its sources; a corrupt object is no copy).
# Trigger: the replicas share one `blob_store`, and the object of a source of 2 MiB is truncated. The maintainer publishes a new
#   version of its package, and has the intact source.
# Expected: once `publish` has exited 0, the log serves the source.
# Got: HEAD answers 200 for any nonempty object, so `publish` uploads nothing. The release is acknowledged without an intact copy.
# CONTROL=1 leaves the object intact.
import os

import log_replicas as log
from recovery_blob_store import list_blob_ids, list_stub_ids, restart_replicas, set_blob_store, write_source_packages

SOURCE_BYTES = 2 << 20


def check_promise(devnet):
    replicas, store = log.start_log(devnet), devnet.work_directory / "store"
    store.mkdir()
    restart_replicas(devnet, lambda each: set_blob_store(each, store, 0))
    devnet.run_hearth("publish", write_source_packages(devnet, "package", 1, SOURCE_BYTES), "--channel", "staging")
    paths = log.wait_until(lambda: [path for path in store.glob("*/blobs/*/*") if "#" not in path.name and path.stat().st_size >= SOURCE_BYTES], 60)
    (path,) = log.require(paths, "the store lacks the source")
    has_offloaded = log.wait_until(lambda: all(path.name in list_stub_ids(each) - list_blob_ids(each.data_directory) for each in replicas), 60)
    log.require(has_offloaded, "a replica has not offloaded the source")
    expected = path.read_bytes()
    if not log.IS_CONTROL:
        os.truncate(path, 4096)
    collection = write_source_packages(devnet, "package", 1, SOURCE_BYTES, version="2")
    result = devnet.run_hearth("publish", collection, "--channel", "staging", check=False)

    def count_holders():
        return sum(log.send_request(f"{each.url}/blobs/{path.name[:2]}/{path.name}") == (200, expected) for each in replicas)

    holder_count = log.wait_until(count_holders, 20, 1)
    devnet.run_hearth("publish", collection, "--channel", "staging", check=False)
    return result.returncode != 0 or holder_count > 0, (
        f"publish exits {result.returncode}; {holder_count} of {len(replicas)} replicas serve the source, and {count_holders()} after another publish"
    )


log.run_case(check_promise)
