#!/usr/bin/env python3
# CI: required
"""Promises: O3, B4, S2.
Trigger: the curators remove the only scheduler, for example because its key was stolen, and add another 40 s later.
Expected: the builders poll the new scheduler within seconds, as they do after a single amendment.
Got: a builder that knows a charter without schedulers stops polling, and so requests no refresh. Nothing is built
until the periodic refresh, 5 to 10 minutes later.
If that removal is refused, the scheduler is replaced in one amendment instead.
CONTROL=1 stops the scheduler for the same time, and replaces it in one amendment.
"""

import time

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

network = Network(mirror_count=1)
network.publish([create_package("tool")])
if not IS_CONTROL:
    result = network.amend_charter(lambda charter: charter["services"].update(schedulers=[]), check=False)
    assert result.returncode == 0 or "`schedulers` is empty" in result.stderr, summarize_result(result)
network.stop_nodes("scheduler-1")
time.sleep(40)
scheduler = {"url": network.get_url("scheduler-2"), "key": network.create_node("scheduler-2")}
network.amend_charter(lambda charter: charter["services"].update(schedulers=[scheduler]))
network.start_nodes("scheduler-2")
result = network.publish([create_package("tool", "2")], wait_seconds=90, check=False)
exit_with(int(result.returncode != 0), f"publish with a healthy new scheduler and four idle builders: {summarize_result(result)}")
