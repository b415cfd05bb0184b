#!/usr/bin/env python3
"""Promises: L11 (a one-way partition cannot prevent an election), O1, L15.
Trigger: the leader's port accepts connections and requests, but every packet of a response is dropped. The leader can still dial
  its peers, and the other four replicas are healthy and fully connected.
Expected: another replica leads, and `publish` works again within 60 s.
Seen: the leader keeps its role. Every append and linearizable read fails for as long as the fault lasts.
Cause: crates/hearth-consensus/src/server.rs, `create_router`, calls `record_request` when a request arrives, so
  `is_dialed_by_majority` in handover.rs holds although no follower obtains a read index.
CONTROL=1 drops nothing.
"""

import subprocess

from log_devnet import IS_CONTROL
from propagation_checks import run_leader_link_case


def drop_responses(_cluster, leader, _followers):
    rule = "" if IS_CONTROL else f"tcp sport {leader.port} meta length gt 80 drop;"
    rules = f"table inet firewall {{\nchain input {{ type filter hook input priority 0; {rule} }}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


run_leader_link_case(drop_responses)
