#!/usr/bin/env python3
"""Promises: O8, B4.
Trigger: while the builders are idle, every replica is replaced and every mirror moves, one amendment at a time. 30 s later the
scheduler moves too.
Expected: the builders follow the amendments, and the next release is built.
Got: they know only URLs that no longer answer, and the release stays pending.
CONTROL=1 keeps the URL of one mirror.
"""
from operator_network import *


def move_node(name, new_name, edit_services):
    url = network.get_url(new_name)
    network.amend_charter(lambda charter: edit_services(charter["services"], url))
    network.stop_nodes(name)
    network.update_config(name, listen=url.removeprefix("http://"), url=url if name.startswith("mirror") else None)
    network.start_nodes(name)


network = Network()
network.publish([create_package("first")])
for replica_id in (3, 2, 1):
    network.replace_replica(replica_id, 7 - replica_id)
for index in range(2 if IS_CONTROL else 3):
    move_node(f"mirror-{index + 1}", f"mirror-{index + 11}", lambda services, url: services["mirror_urls"].__setitem__(index, url))
time.sleep(30)
move_node("scheduler-1", "scheduler-11", lambda services, url: services["schedulers"][0].update(url=url))
result = network.publish([create_package("second")], check=False)
exit_with(1 if result.returncode else 0, f"publish --wait: {summarize_result(result)}")
