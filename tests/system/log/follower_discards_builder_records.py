#!/usr/bin/env python3
# Promise: B2 (an acknowledged record is never dropped), B4, O1. docs/threat-model.md trusts the replicas only "as a
#   majority".
# Trigger: replica 1, a follower, answers appends of records with well-formed receipts instead of 421. A builder that
#   starts asks replica 1 first.
# Expected: the records reach the log through the four honest replicas, and the release is built.
# Got: every builder deletes its records from its outbox and stays with replica 1. No record is logged.
# CONTROL=1 leaves the response unchanged.
import struct

from log_devnet import IS_CONTROL, run_case
from replica_proxy import ReplicaProxy, encode_list

RECORD_SUBMISSION, RECORD_ENTRY = b"\x08", 10


def check_promise(devnet):
    devnet.start_network()
    proxy, leader = ReplicaProxy(devnet, devnet.replicas[0]), devnet.find_leader()
    log_size, receipt_counts = len(leader.read_leaves()), []

    def forge_receipts(handler):
        if IS_CONTROL or handler.body[4:5] != RECORD_SUBMISSION:
            return handler.forward_request()
        (record_count,) = struct.unpack_from("<I", handler.body)
        receipt_counts.append(record_count)
        return 200, encode_list([struct.pack("<BQ?", 1, log_size + index, False) for index in range(record_count)]), []

    proxy.routes["/v1/append"] = forge_receipts
    for builder in devnet.list_nodes("builder"):
        builder.stop_process()
        builder.start_process()
    publish = devnet.publish_package("tool", "--wait", "--timeout", 60, channel="stable", check=False)
    logged_count = sum(leaf[1] == RECORD_ENTRY for leaf in leader.read_leaves()[log_size:])
    outbox_count = sum(len(list(builder.data_directory.rglob("*.record"))) for builder in devnet.list_nodes("builder"))
    return publish.returncode == 0, (
        f"publish --wait --timeout 60 exits {publish.returncode}; replica 1 acknowledged {sum(receipt_counts)} records, "
        f"the log gained {logged_count}, and the outboxes hold {outbox_count}"
    )


run_case(check_promise)
