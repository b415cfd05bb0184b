#!/usr/bin/env python3
# CI: required
"""Promise: O27 (while the log is down, `hearth fleet` prints the table and exits 4).

Trigger: two of three replicas crash while a builder is online.
Expected: once the log has not confirmed the charter, `fleet` does not wait for it again to name the operators.
CONTROL=1 has no builder, and so no operator to name.
"""

import signal

from operator_network import IS_CONTROL, Network, exit_with, summarize_result, wait_until

network = Network(mirror_count=1, operator_count=int(not IS_CONTROL))
if not IS_CONTROL and not wait_until(lambda: network.run_json("fleet")["builders"], 60):
    raise RuntimeError("no builder is online")
network.stop_nodes(*network.list_nodes("log")[1:], signal_number=signal.SIGKILL)
result = network.run("fleet", check=False)
if result.returncode != 4:
    raise RuntimeError(f"fleet: {summarize_result(result)}, expected exit 4")
exit_with(int("no log replica answered" in result.stderr), f"fleet printed: {result.stderr!r}")
