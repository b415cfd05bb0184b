#!/usr/bin/env python3
# CI: required
# Promise: O7 ("`replica status` works while the log is down"; it "shows each replica's role and what it waits for").
# Trigger: replica 5 was replaced by replica 6 at a new URL. Later replicas 1 to 3 are down, and with them the log.
# Expected: `hearth replica status` lists replica 6, which runs and which replica 4 names in /v1/members.
# Got: it lists the removed replica 5 as unreachable, and omits replica 6.
# CONTROL=1 keeps the log up.
import json
import time

from log_devnet import IS_CONTROL, run_case


def check_promise(devnet):
    devnet.start_network()
    old, (new, keys) = devnet.replicas[4], devnet.create_replica()
    new.start_process()
    devnet.submit_replacement(old, new, keys)
    devnet.wait_for_voters()
    old.stop_process()
    devnet.wait_for_health()
    for replica in [] if IS_CONTROL else devnet.replicas[:3]:
        replica.stop_process()
    time.sleep(3)
    listed_ids = sorted(report["id"] for report in json.loads(devnet.run_hearth("--json", "replica", "status").stdout))
    return 6 in listed_ids, f"the voters are {new.get_status()['voter_ids']}, and `replica status` lists {listed_ids}"


run_case(check_promise)
