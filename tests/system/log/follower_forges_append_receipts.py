#!/usr/bin/env python3
# Promise: U1 (publish returns once a majority holds the release), U9, C8, L1, B2. docs/threat-model.md trusts the
#   replicas only "as a majority", and the network for nothing.
# Trigger: replica 1, a follower, answers POST /v1/append with a well-formed receipt instead of 421. Its peer traffic
#   is unchanged.
# Expected: a command that exits 0 has its entry in the log.
# Got: `yank` prints "Yanked" and `publish` prints a new release, both with exit 0. Neither is logged, and the yanked
#   version installs. Every command sends its append to replica 1 first.
# CONTROL=1 leaves the response unchanged.
import struct
import time

from log_devnet import IS_CONTROL, run_case
from replica_proxy import ReplicaProxy, encode_list


def check_promise(devnet):
    devnet.start_network()
    devnet.publish_package("tool", "--wait", channel="stable")
    proxy, leader = ReplicaProxy(devnet, devnet.replicas[0]), devnet.find_leader()
    log_size = len(leader.read_leaves())

    def forge_receipts(handler):
        (submission_count,) = struct.unpack_from("<I", handler.body)
        return 200, encode_list([struct.pack("<BQ?", 1, log_size + index, False) for index in range(submission_count)]), []

    if not IS_CONTROL:
        proxy.routes["/v1/append"] = forge_receipts
    yank = devnet.run_hearth("yank", "tool", "1", "--channel", "stable", "-m", "vulnerable", check=False)
    publish = devnet.publish_package("fix", channel="stable", check=False)
    proxy.routes.clear()
    time.sleep(5)
    kinds = [leaf[1] for leaf in leader.read_leaves()[log_size:]]
    install = devnet.run_hearth("install", "tool", check=False)
    return (yank.returncode != 0 or 15 in kinds) and (publish.returncode != 0 or 7 in kinds), (
        f"yank exits {yank.returncode} with {yank.stdout.strip()!r}, publish exits {publish.returncode} with {publish.stdout.strip()!r}; "
        f"the log gained {kinds.count(15)} advisories and {kinds.count(7)} releases; install of the yanked version exits {install.returncode}"
    )


run_case(check_promise)
