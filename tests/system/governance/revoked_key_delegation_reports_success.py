#!/usr/bin/env python3
# CI: required
"""Promises: O3, C1.
Trigger: `operator revoke KEY`, and then `operator delegate KEY`, or `operator add-builder` in the key's directory.
Expected: both are refused, as the log refuses a revoked key, or `add-builder` generates another key.
Got: both exit 0 with "Delegated to builder key KEY". The key stays revoked, and the builder never gets a run.
CONTROL=1 delegates to new keys after the revocation.
"""

from operator_network import IS_CONTROL, Network, exit_with, summarize_result

network = Network(mirror_count=1)
root_key = ("--root-key", "network/keys/operator-1.key")
revoked_key = network.run_json("operator", "add-builder", "network/builder-8", *root_key)["builder_key"]
network.run("operator", "revoke", revoked_key, *root_key)
results = [
    network.run("operator", "delegate", network.generate_key("new.key") if IS_CONTROL else revoked_key, *root_key, check=False),
    network.run("operator", "add-builder", f"network/builder-{9 if IS_CONTROL else 8}", *root_key, check=False),
]
wrong_results = [result for result in results if result.returncode == 0 and f"Delegated to builder key {revoked_key}" in result.stdout]
if wrong_results:
    exit_with(1, f"{len(wrong_results)} of 2 commands reported a delegation to a revoked key: {summarize_result(wrong_results[0])}")
exit_with(0, "no command reported a delegation to the revoked key")
