#!/usr/bin/env python3
"""Promises: O13 (the curators have no authority over the log), L9, L12.
Trigger: an amendment of `services.target_policy` sets `min_operators = 4294967295` while one action is open.
Expected: the amendment is refused, or the log keeps answering.
Got: every replica spins in a loop of that many iterations while it applies the entry. The log answers nothing, so no
amendment can correct the value, and a restart or a later replay applies the entry again.
CONTROL=1 sets `min_operators = 5`.
"""
from operator_network import *

network = Network()
network.stop_nodes(*network.list_nodes("builder"))
network.publish([create_package("tool")], wait_seconds=0)
time.sleep(4)
min_operators = 5 if IS_CONTROL else 2**32 - 1
result = network.amend_charter(lambda charter: charter["services"]["target_policy"].update(min_operators=min_operators), check=False)
print(f"amendment: {summarize_result(result)}")
result = network.run("network", "show", check=False)
exit_with(1 if result.returncode else 0, f"network show after the amendment: {summarize_result(result)}")
