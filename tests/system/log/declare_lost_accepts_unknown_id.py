#!/usr/bin/env python3
# CI: required
"""Promise: O7 (`declare-lost`); bad input gets a clear error that names the cause.

Trigger: replicas 1 and 2 wait for replica 3, and the operator mistypes its id as 33.
Expected: the command fails, or the log resumes.
CONTROL=1 passes the id 3.
"""

import signal

from operator_network import IS_CONTROL, Network, exit_with, summarize_result, wait_for_health, wait_until

network = Network(mirror_count=1, operator_count=0)
network.stop_nodes("log-1", "log-2", "log-3", signal_number=signal.SIGKILL)
network.start_nodes("log-1", "log-2", wait=False)
if not wait_until(lambda: b"declare-lost 3 " in network.fetch_health("log-1")[1]):
    raise RuntimeError(f"replica 1 does not wait for replica 3: {network.fetch_health('log-1')}")
result = network.run("replica", "declare-lost", 3 if IS_CONTROL else 33, "--data-directory", "network/log-1/data", check=False)
has_resumed = result.returncode == 0 and wait_for_health(network, ["log-1", "log-2"], 15)
exit_with(int(result.returncode == 0 and not has_resumed), f"{summarize_result(result)}; has_resumed = {has_resumed}")
