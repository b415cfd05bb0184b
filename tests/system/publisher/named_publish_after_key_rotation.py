#!/usr/bin/env python3
# CI: required
"""Promises: O3, U2.
Trigger: the publisher key of both channels is rotated. The publisher publishes the whole, unchanged collection once with the
new key, as the error's hint says, and then publishes one named package.
Expected: the named package is published, and the channel's others stay.
Got: the whole publication is "Unchanged" and signs nothing, so the named one is refused again with the same hint.
CONTROL=1 omits the rotation.
"""
from operator_network import *

network = Network()
packages = [create_package("tool")]
network.publish(packages)
key_file = "network/keys/publisher.key" if IS_CONTROL else "rotated.key"
if not IS_CONTROL:
    key = network.generate_key(key_file)
    for channel in ("stable", "staging"):
        network.amend_charter(lambda charter: charter["channels"].update({channel: [key]}), ["network/keys/publisher.key"])
network.publish(packages, "--key-file", key_file)
result = network.publish([*packages, create_package("added")], "added", "--key-file", key_file, check=False)
exit_with(1 if result.returncode else 0, f"publish of one named package: {summarize_result(result)}")
