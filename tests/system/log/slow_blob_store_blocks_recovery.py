#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O6 (a replica with an empty disk recovers), O24 (a failure of the store affects only its blobs).
# Trigger: four replicas have offloaded 800 sources to an S3 server, which then answers each request after 900 ms. The fifth replica,
#   which keeps its sources on its disk, loses that disk.
# Expected: it recovers, as it does at once if the server is down.
# Got: a peer needs 11.7 s to confirm the objects, and the request times out after 9.2 s. Each retry starts from the beginning, so the
#   replica never copies a source and never recovers.
# CONTROL=1 sets the latency to 100 ms.
import shutil

import log_replicas as log
from recovery_blob_store import *
from recovery_s3_server import start_s3_server

SOURCE_COUNT, LATENCY_SECONDS, TIMEOUT_SECONDS = 800, 0.1 if log.IS_CONTROL else 0.9, 110


def check_promise(devnet):
    server = start_s3_server()
    *peers, replica = log.start_log(devnet)
    restart_replicas(devnet, lambda each: each is replica or set_blob_store(each, f"s3://hearth/replica-{each.replica_id}", 0))
    devnet.run_hearth("publish", write_source_packages(devnet, "package", SOURCE_COUNT, 100), "--channel", "staging")
    has_offloaded = log.wait_until(lambda: all(len(list_stub_ids(each)) >= SOURCE_COUNT and not list_blob_ids(each.data_directory) for each in peers), 120, 1)
    log.require(has_offloaded, "the peers did not offload their sources")
    server.latency_seconds = LATENCY_SECONDS
    replica.stop_process()
    shutil.rmtree(replica.data_directory)
    replica.start_process()
    is_healthy = bool(log.wait_until(replica.is_healthy, TIMEOUT_SECONDS))
    return is_healthy, (
        f"the replica recovered within {TIMEOUT_SECONDS} s: {is_healthy}; it has {len(list_blob_ids(replica.data_directory))} sources; "
        f"its status: {replica.get_status().get('waiting_for')}"
    )


log.run_case(check_promise)
