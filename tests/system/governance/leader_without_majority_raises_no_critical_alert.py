#!/usr/bin/env python3
# CI: required
"""Promise: O32 (a log that has no leader or waits for an operator is critical; HearthLogHasNoLeader says "The log accepts no entry").

Trigger: both followers of three replicas crash, and the leader keeps running. The log accepts no entry.
Expected: the packaged rules give a critical alert for the nodes' real metrics, held for an hour.
CONTROL=1 crashes the leader and one follower instead, so that the survivor is a follower.
"""

import signal
import time

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result
from operators_alerts import find_leader, list_firing_alerts, scrape_nodes

network = Network(mirror_count=1, operator_count=0)
names = network.list_nodes("log", "scheduler", "mirror")
healthy_samples = scrape_nodes(network, names)
leader = find_leader(network)
replicas = network.list_nodes("log")
survivor = next(name for name in replicas if (name == leader) != IS_CONTROL)
network.stop_nodes(*(name for name in replicas if name != survivor), signal_number=signal.SIGKILL)
result = network.publish([create_package("example")], wait_seconds=0, check=False)
if result.returncode != 4:
    raise RuntimeError(f"publish without a majority: {summarize_result(result)}, expected exit 4")
time.sleep(30)
outage_samples = scrape_nodes(network, names)
alerts = list_firing_alerts(healthy_samples, outage_samples)
leader_gauges = [value for series, value in outage_samples.items() if series.startswith("hearth_log_is_leader")]
has_critical_alert = any(severity == "critical" for _, severity in alerts)
exit_with(int(not has_critical_alert), f"with 2 of 3 replicas down, hearth_log_is_leader is {leader_gauges} and these alerts fire: {alerts}")
