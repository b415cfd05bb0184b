#!/usr/bin/env python3
"""Promises: L11 (a one-way partition cannot prevent an election), during a rolling upgrade.
Trigger: the followers run a318260f, and none can dial the leader, which runs this version. With FAULT=opposite, two
  followers cannot dial the leader, and it cannot dial the other two.
Expected: another replica leads, and `publish` works again within 60 s.
Seen: the leader keeps its role, because no follower can decode its question whether that follower can lead.
CONTROL=1 cuts no link.
"""

import os
import signal
from pathlib import Path
from unittest.mock import patch

from harness import IS_CONTROL, require, wait_until
from propagation_checks import run_leader_link_case


def cut_links(cluster, leader, followers):
    for follower in followers:
        follower.stop_process(signal.SIGTERM)
        with patch.dict(os.environ, PATH=str(Path(os.environ["HEARTH_A318260F"]).parent)):
            follower.start_process()
        require(wait_until(follower.is_healthy, 60), f"{follower.name} is unhealthy after its rollback")
    require(cluster.find_leader() is leader, "another replica leads")
    undialed_count = 2 if os.environ.get("FAULT") == "opposite" else 0
    links = [(leader.group_id, follower.port) for follower in followers[:undialed_count]]
    links += [(follower.group_id, leader.port) for follower in followers[undialed_count:]]
    cluster.set_links("leader", [] if IS_CONTROL else links)


run_leader_link_case(cut_links)
