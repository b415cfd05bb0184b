#!/usr/bin/env python3
# CI: required
"""Promise: L23 (the leader refuses amendments that repeat a URL).

Trigger: an amendment adds a mirror at the URL of a replica, as after a typo in the port. `network create` refuses that.
Expected: `network propose` or `proposal submit` refuses it.
CONTROL=1 adds the mirror at the URL of the scheduler instead.
"""

from operator_network import IS_CONTROL, Network, exit_with, summarize_result

network = Network(mirror_count=1, operator_count=0)
url = network.get_url("scheduler-1" if IS_CONTROL else "log-1")
result = network.amend_charter(lambda charter: charter["services"]["mirror_urls"].append(url), check=False)
exit_with(int(result.returncode == 0), f"the amendment that lists {url} twice: {summarize_result(result)}")
