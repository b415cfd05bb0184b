#!/usr/bin/env python3
# CI: required
"""Promises: O8, O1. docs/threat-model.md trusts the replicas only as a majority.
Trigger: the follower that is being replaced answers GET /v1/members with its successor's public key under id 99. As
  docs/recovery.md describes, the successor starts before the amendment is submitted.
Expected: the successor takes id 6 from the signed amendment, and becomes a voter within 60 s.
Seen: it keeps id 99, every peer refuses it, and the replaced replica stays a voter.
Cause: crates/hearth-log/src/node/discovery.rs. `wait_for_id` accepts one replica's unsigned answer, and `run_discovery`
  corrects the id only to a higher one.
CONTROL=1 leaves the response unchanged.
"""

import re
import struct
import time

from log_devnet import IS_CONTROL, require, run_case, send_request, wait_until
from replica_proxy import ReplicaProxy


def check_promise(devnet):
    devnet.start_network()
    old = devnet.replicas[4]
    proxy = ReplicaProxy(devnet, old)
    new, keys = devnet.create_replica()
    _, members = send_request(old.url + "/v1/members")
    charter_keys = map(bytes.fromhex, re.findall("[0-9a-f]{64}", (devnet.directory / "trust.toml").read_text()))
    first_key = min((key for key in charter_keys if key in members), key=members.find)
    require(members[4:12] == struct.pack("<Q", 1), "the first member does not start with id 1")
    forged = members[:4] + struct.pack("<Q", 99) + members[12:].replace(first_key, bytes.fromhex(re.search("[0-9a-f]{64}", keys)[0]))
    if not IS_CONTROL:
        proxy.routes["/v1/members"] = lambda _: (200, forged, [])
    new.start_process()
    time.sleep(3)
    devnet.submit_replacement(old, new, keys)
    is_voter = wait_until(lambda: new.is_healthy() and new.replica_id in devnet.find_leader().get_status().get("voter_ids", []), 60)
    return is_voter, f"the successor has id {new.get_status().get('replica_id')}, and the voters are {devnet.find_leader().get_status().get('voter_ids')}"


run_case(check_promise)
