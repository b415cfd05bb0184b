#!/usr/bin/env python3
"""Promises: L11 (a one-way partition cannot prevent an election), O1, B4.
Trigger: the leader cannot dial two followers, and the other two cannot dial the leader. The four followers are fully
  connected, and clients, builders, mirrors and the scheduler reach all five replicas.
Expected: another replica leads, and `publish` works again within 60 s.
Seen: the leader keeps its role with /health at 200. Two followers receive no entries and two obtain no read index, so after
  the next append no majority attests the log's state. Every `publish` exits 4 for as long as the fault lasts.
Cause: crates/hearth-consensus/src/handover.rs, `is_dialed_by_majority`, counts any request, also of the two followers that
  receive no entries. It does not require one majority that is connected in both directions.
CONTROL=1 only prevents the leader from dialing two followers.
"""

from log_devnet import IS_CONTROL
from propagation_checks import run_leader_link_case


def cut_links(cluster, leader, followers):
    links = [(leader.group_id, follower.port) for follower in followers[:2]]
    if not IS_CONTROL:
        links += [(follower.group_id, leader.port) for follower in followers[2:]]
    cluster.set_links("leader", links)


run_leader_link_case(cut_links)
