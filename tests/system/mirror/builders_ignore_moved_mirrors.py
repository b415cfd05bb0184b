#!/usr/bin/env python3
# CI: required
"""Promises: M5, M9, B4.
Trigger: the three mirrors move to new URLs with their data, one amendment at a time. Then a release is published.
Expected: builders upload to the mirrors of the current charter, and the release is installable within seconds.
Got: builders upload to the old URLs until their periodic refresh, 5 to 10 minutes later. Meanwhile the log accepts an
output of which no mirror has a copy, its install fails, and its dependent is not built.
CONTROL=1 moves only two of the mirrors.
"""
from operator_network import *

network = Network()
network.publish([create_package("first")])
for index in range(2 if IS_CONTROL else 3):
    name, url = f"mirror-{index + 1}", network.get_url(f"mirror-{index + 11}")
    network.amend_charter(lambda charter: charter["services"]["mirror_urls"].__setitem__(index, url))
    network.stop_nodes(name)
    network.update_config(name, url=url, listen=url.removeprefix("http://"))
    network.start_nodes(name)
packages = [create_package("library"), create_package("application", runtime_dependencies=["library"])]
result = network.publish(packages, wait_seconds=120, check=False)
status = network.run("status", "--channel", "stable").stdout.splitlines()[0]
exit_with(1 if result.returncode else 0, f"publish --wait --timeout 120: exit {result.returncode}; {status}; mirror health: {network.fetch_health('mirror-1')}")
