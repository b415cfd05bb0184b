#!/usr/bin/env python3
# CI: required
"""Promises: O1, U1. docs/threat-model.md trusts the replicas only as a majority.
Trigger: one follower answers POST /v1/has-objects with `true` for every id.
Expected: `publish` succeeds through the other replicas.
Got: each run that reads from that follower exits 3 with "the log does not hold object", and blames the key.
CONTROL=1 leaves the response unchanged.
"""

import struct

import replica_proxy as proxy_lib


def forge_flags(handler):
    (id_count,) = struct.unpack_from("<I", handler.body)
    return 200, proxy_lib.encode_list([b"\1"] * id_count), []


def check_promise(devnet):
    devnet.start_network()
    proxy = proxy_lib.ReplicaProxy(devnet, devnet.replicas[0])
    if not proxy_lib.IS_CONTROL:
        proxy.routes["/v1/has-objects"] = forge_flags
    results = [devnet.publish_package(f"package-{index}", check=False) for index in range(50)]
    errors = [result.stderr.strip() for result in results if result.returncode]
    return not errors, f"{len(errors)} of {len(results)} publications failed {errors[:1]}"


proxy_lib.run_case(check_promise)
