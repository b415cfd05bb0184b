#!/usr/bin/env python3
# Promise: A4 and C1 (exit 5 means a fork or an inconsistent log), B5. docs/threat-model.md trusts the replicas only
#   "as a majority".
# Trigger: one follower answers the linearizable GET /checkpoint with a genuine, older checkpoint.
# Expected: `audit --log` asks another replica, and exits 0, because the log is intact.
# Got: it exits 5 and reports a rolled-back log whenever it reads from that follower.
# CONTROL=1 leaves the response unchanged.
from collections import Counter

from log_devnet import IS_CONTROL, require, run_case, send_request
from replica_proxy import ReplicaProxy


def check_promise(devnet):
    devnet.start_network()
    replica = devnet.replicas[4]
    proxy = ReplicaProxy(devnet, replica)
    status, checkpoint = send_request(replica.url + "/checkpoint")
    require(status == 200, f"GET /checkpoint gave {status}")
    devnet.publish_package("tool", "--wait", channel="stable")
    devnet.run_hearth("install", "tool")
    if not IS_CONTROL:
        proxy.routes["/checkpoint"] = lambda handler: handler.forward_request() if "?" in handler.path else (200, checkpoint, [])
    audits = [devnet.run_hearth("audit", "--log", check=False) for _ in range(40)]
    errors = [audit.stderr for audit in audits if audit.returncode == 5]
    return not errors, f"exit statuses of 40 audits: {dict(Counter(audit.returncode for audit in audits))} {errors[:1]}"


run_case(check_promise)
