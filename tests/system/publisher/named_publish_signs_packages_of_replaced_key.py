#!/usr/bin/env python3
# CI: required
"""Promise: O3, and "replaced publisher keys never count again" in docs/threat-model.md.
Trigger: the holder of a stolen publisher key releases `planted`. The key is replaced, and the publisher runs `publish NAME` and `promote`.
Expected: both are refused with the cause, until the whole collection has been published.
Seen: the new key signs `planted`.
CONTROL=1 publishes the whole collection first.
"""

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

network = Network()
packages = [create_package("tool"), create_package("added")]
network.publish([packages[0], create_package("planted")])
key = network.generate_key("rotated.key")
for channel in ("stable", "staging"):
    network.amend_charter(lambda charter, channel=channel: charter["channels"].update({channel: [key]}), ["network/keys/publisher.key"])
if not IS_CONTROL:
    for result in (
        network.publish(packages, "added", "--key-file", "rotated.key", check=False),
        network.run("promote", "stable", "staging", "--key-file", "rotated.key", check=False),
    ):
        if result.returncode != 3 or "replaced" not in result.stderr:
            exit_with(1, f"a command reused the replaced key's release: {summarize_result(result)}")
network.publish(packages[:1], "--key-file", "rotated.key")
result = network.publish(packages, "added", "--key-file", "rotated.key", check=False)
exit_with(int(result.returncode != 0), f"publish NAME after a whole publication: {summarize_result(result)}")
