#!/usr/bin/env python3
"""Promises: B3, O1. docs/log.md: "A response that does not decode or verify is a failed attempt at that replica."
Trigger: one follower of five flips one bit of one cosignature line in its responses to GET /checkpoint.
Expected: the mirrors ask another replica, and a new release becomes installable.
Seen: every mirror moves to that follower and stays there, so no later release is installable.
Cause: crates/hearth-evidence/src/follower.rs, `run_round`, checks only the log signatures before it calls the writer. The invalid
  cosignature then fails `EvidenceWriter::publish`, and `run_rounds` treats that as damaged files and keeps the preferred replica.
CONTROL=1 leaves the response unchanged.
"""

import base64
import time

from log_devnet import IS_CONTROL, run_case
from propagation_checks import check_propagation
from replica_proxy import ReplicaProxy


def corrupt_cosignature(handler):
    status, body, headers = handler.forward_request()
    if status == 200:
        encoded = next(line for line in body.splitlines() if b"/replica-" in line).split()[-1]
        signature = bytearray(base64.b64decode(encoded))
        signature[20] ^= 1
        body = body.replace(encoded, base64.b64encode(signature))
    return status, body, headers


def check_promise(devnet):
    devnet.start_network()
    devnet.publish_package("tool", "--wait", channel="stable")
    proxy = ReplicaProxy(devnet, devnet.replicas[4])
    if not IS_CONTROL:
        proxy.routes["/checkpoint"] = corrupt_cosignature
    # On an idle log, each mirror polls a random replica every second or two.
    time.sleep(40)
    return check_propagation(devnet)


run_case(check_promise)
