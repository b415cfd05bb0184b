#!/usr/bin/env python3
# CI: required
"""Promises: O13, O4, V13.
Trigger: `staging` is handed to another publisher. `stable` then rotates its key and publishes in its own trust domain. The
publisher of `staging`, who never had a key of `stable`, signs an amendment that gives `staging` the public key of `stable`.
Expected: only half of the publishers of `stable` can change its domain, so publishing it again changes nothing.
Got: `stable` moves back to the domain of its retired key, and its next publication rebuilds every package.
CONTROL=1 gives `staging` an unrelated key.
"""
from operator_network import *

network = Network()
keys = {name: network.generate_key(f"{name}.key") for name in ("other", "stable", "unrelated")}


def set_publisher(channel, name, key_file, check=True):
    return network.amend_charter(lambda charter: charter["channels"].update({channel: [keys[name]]}), [key_file], check)


set_publisher("staging", "other", "network/keys/publisher.key")
set_publisher("stable", "stable", "network/keys/publisher.key")
packages = [create_package(f"package-{index}") for index in range(10)]
network.publish(packages, "--key-file", "stable.key")
fetch_domain = lambda: next(domain for domain, channels in network.run_json("network", "show")["domains"].items() if "stable" in channels)
expected_domain = fetch_domain()
set_publisher("staging", "unrelated" if IS_CONTROL else "stable", "other.key", check=False)
result = network.publish(packages, "--key-file", "stable.key", wait_seconds=0)
exit_with(int(fetch_domain() != expected_domain), f"the domain of stable was {expected_domain} and is {fetch_domain()}; publish: {summarize_result(result)}")
