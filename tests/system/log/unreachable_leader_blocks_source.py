#!/usr/bin/env python3
# Promise: O1. No bug was found.
# Trigger: the publisher cannot connect to the leader, which its peers can, and publishes a source. With FAULT=three_replicas it cannot
#   connect to two of the four followers either.
# Expected: the release is built if the publisher reaches a majority. Otherwise `publish` exits 4.
# CONTROL=1 lets the publisher connect.
import os
import subprocess

import log_replicas as log


def check_promise(devnet):
    devnet.start_network("--operators", 4)
    leader = devnet.find_leader()
    unreachable = sorted(devnet.replicas, key=lambda each: each is not leader)[: 3 if os.environ.get("FAULT") == "three_replicas" else 1]
    ports = ", ".join(each.url.rpartition(":")[2] for each in unreachable)
    rule = f"meta skgid 20000 tcp dport {{ {ports} }} drop"
    subprocess.run(["nft", f"table inet outside {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"], check=True)
    if not log.IS_CONTROL:
        os.setgid(20000)
    result = devnet.publish_package("source", "--wait", "--timeout", 30, source_bytes=1 << 20, check=False)
    return result.returncode == (0 if log.IS_CONTROL or len(unreachable) < 3 else 4), f"publish exits {result.returncode} {result.stderr}"


log.run_case(check_promise)
