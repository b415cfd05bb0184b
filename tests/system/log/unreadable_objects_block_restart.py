#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: O1 (a killed replica rejoins), O24 (a failure of the store affects only its blobs).
# Trigger: one replica is down while a source is published and the others offload it. Their S3 server then answers HEAD, and fails each
#   GET of an object with 500, as when its data nodes are down. The replica starts on its intact disk.
# Expected: it rejoins and copies that source later, as it does if the whole server is down.
# Got: the peers describe the source because HEAD succeeds, none can deliver it, and the recovery repeats for as long as that lasts.
# CONTROL=1 makes the server answer every request with 503 instead.
import log_replicas as log
from recovery_blob_store import *
from recovery_s3_server import start_s3_server

TIMEOUT_SECONDS = 90


def check_promise(devnet):
    server = start_s3_server()
    *peers, replica = log.start_log(devnet)
    restart_replicas(devnet, lambda each: set_blob_store(each, f"s3://hearth/replica-{each.replica_id}", 0))
    earlier_ids = set.union(*(list_blob_ids(each.data_directory) | list_stub_ids(each) for each in devnet.replicas))
    replica.stop_process()
    devnet.publish_package("tool", source_bytes=1000)
    has_offloaded = log.wait_until(lambda: all(list_stub_ids(each) > earlier_ids and not list_blob_ids(each.data_directory) for each in peers), 60)
    log.require(has_offloaded, "the peers did not offload the source")
    server.is_content_unavailable = True
    if log.IS_CONTROL:
        server.is_down = True
    replica.start_process()
    is_healthy = bool(log.wait_until(replica.is_healthy, TIMEOUT_SECONDS))
    warnings = [line for line in replica.read_log_tail(20).splitlines() if "WARN" in line]
    return is_healthy, f"the replica rejoined within {TIMEOUT_SECONDS} s: {is_healthy}; its last warning: {''.join(warnings[-1:])[28:400]}"


log.run_case(check_promise)
