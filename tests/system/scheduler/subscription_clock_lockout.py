#!/usr/bin/env python3
# CI: required
"""Promises: S12, O3.
Trigger: an operator runs `operator subscribe staging` once on a machine whose clock is a year ahead. The clock is corrected.
Expected: the operator can then subscribe to `stable`.
Got: the log refuses every subscription for a year, also after the curators rotate the operator's root key.
CONTROL=1 leaves the clock correct.
"""
from operator_network import *

network = Network()
prefix = [] if IS_CONTROL else ["faketime", "--exclude-monotonic", "-m", "-f", "+365d"]
subprocess.run([*prefix, "true"], check=True)
network.run("operator", "subscribe", "staging", "--root-key", "network/keys/operator-1.key", prefix=prefix, check=False)
network.operators[0]["root_key"] = network.generate_key("rotated.key")
network.submit_roster()
result = network.run("operator", "subscribe", "stable", "--root-key", "rotated.key", check=False)
exit_with(1 if result.returncode else 0, f"subscription with a correct clock and a new root key: {summarize_result(result)}")
