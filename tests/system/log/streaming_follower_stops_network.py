#!/usr/bin/env python3
"""Promises: O1, B3, B4, S14. docs/threat-model.md trusts the replicas only as a majority.
Trigger: one follower of five answers GET /v1/entries and GET /checkpoint with 30 MB of zeros, at 40 kB/s.
Expected: the schedulers and the mirrors ask another replica, and a new release becomes installable.
Seen: within seconds all three schedulers and all mirrors wait for that follower, for 750 s per request. Nothing is built.
Cause: crates/hearth-api/src/replica_set.rs, `ReplicaSet::send` and `send_once`. A body that arrives at 25 kB/s postpones both the
  hedged request and the timeout until it has 32 MiB, and the call's deadline is checked only after an attempt ends.
CONTROL=1 leaves the responses unchanged.
"""

import time

from log_devnet import IS_CONTROL, run_case
from propagation_checks import check_propagation
from replica_proxy import ReplicaProxy

CHUNK_BYTES, CHUNK_COUNT = 4000, 7500


def stream_response(handler):
    handler.send_response_only(200)
    handler.send_header("Content-Length", CHUNK_BYTES * CHUNK_COUNT)
    handler.end_headers()
    for _ in range(CHUNK_COUNT):
        handler.wfile.write(bytes(CHUNK_BYTES))
        time.sleep(0.1)
    raise ConnectionAbortedError


def check_promise(devnet):
    devnet.start_network("--schedulers", 3)
    devnet.publish_package("tool", "--wait", channel="stable")
    proxy = ReplicaProxy(devnet, devnet.replicas[4])
    if not IS_CONTROL:
        proxy.routes = dict.fromkeys(["/v1/entries", "/checkpoint"], stream_response)
    # On an idle log, each mirror and scheduler polls another replica every second or two.
    time.sleep(40)
    return check_propagation(devnet)


run_case(check_promise)
