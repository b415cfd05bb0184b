#!/usr/bin/env python3
# CI: required
"""Promises: L11 (a one-way partition cannot prevent an election), O1, B4.
Trigger: no follower can dial the leader, and the leader can dial only two. The four followers are fully connected.
Expected: another replica leads, and `publish` works again within 60 s.
Seen: the leader keeps its role, because it cannot tell that the other two followers run. No follower obtains a read index.
CONTROL=1 only prevents the leader from dialing two followers.
"""

from log_devnet import IS_CONTROL
from propagation_checks import run_leader_link_case


def cut_links(cluster, leader, followers):
    links = [(leader.group_id, follower.port) for follower in followers[:2]]
    if not IS_CONTROL:
        links += [(follower.group_id, leader.port) for follower in followers]
    cluster.set_links("leader", links)


run_leader_link_case(cut_links)
