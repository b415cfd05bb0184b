#!/usr/bin/env python3
# CI: required
"""Promises: O3, V9, V17.
Trigger: the curators rotate an operator's root key. The operator runs `operator delegate` for its builder key with the new
root key, and subscribes. A client pins the new root key, as docs/networks.md says.
Expected: the operator's later builds satisfy the named rule, or `operator delegate` refuses.
Got: `operator delegate` prints "Delegated" and logs nothing. The operator builds every package, and the rule counts 0 of 1.
CONTROL=1 omits the rotation.
"""
from operator_network import *

network = Network(operator_count=3)
key_file = "network/keys/operator-1.key" if IS_CONTROL else "rotated.key"
if not IS_CONTROL:
    network.operators[0]["root_key"] = network.generate_key(key_file)
    network.submit_roster()
builder_key = network.run_json("key", "show", "network/builder-1/node.key")["public_key"]
delegation = network.run("operator", "delegate", builder_key, "--root-key", key_file, check=False)
if delegation.returncode:
    exit_with(0 if delegation.returncode in (2, 3) else 2, f"operator delegate: {summarize_result(delegation)}")
network.run("operator", "subscribe", "stable", "--root-key", key_file)
network.publish([create_package("tool")])
rule = {"name": "pinned", "threshold": 1, "root_keys": [network.operators[0]["root_key"]]}
Path("policy.toml").write_text(format_toml({"version": 1, "rules": [rule]}))
network.init_client("client", "--policy", network.directory / "policy.toml")
install_package = lambda: network.run("install", "tool", home="client", check=False)
is_installed = wait_until(lambda: install_package().returncode == 0, 15, 1)
exit_with(0 if is_installed else 1, f"operator delegate: {summarize_result(delegation)[:40]}; install: {summarize_result(install_package())}")
