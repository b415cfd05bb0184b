#!/usr/bin/env python3
# CI: required
# Promise: M8; docs/blobs.md#running-a-mirror.
# Trigger: one builder votes for a variant that it cannot upload. Then one of four mirrors dies, and is removed from the charter.
# Expected: the other three become healthy, because each has every source and accepted output.
# CONTROL=1 lets the builder upload.
from operator_network import *

network = Network(mirror_count=4)
mirrors = network.list_nodes("mirror")
network.run("operator", "subscribe", "stable", "--root-key", "network/keys/operator-1.key")
if not IS_CONTROL:
    network.stop_nodes("builder-1")
    network.update_config("builder-1", url_overrides={network.get_url(name): "http://127.0.0.1:9" for name in mirrors})
    network.start_nodes("builder-1")
network.publish([create_package("tool", synthetic={"nondeterminism_probability": 1.0, "nondeterminism_kind": "unique"})], wait_seconds=120)
if not wait_until(lambda: "operator-1" in network.run("status", "tool", "--channel", "stable").stdout, 60):
    exit_with(2, "set-up error: operator-1 has not voted")
if not wait_for_health(network, mirrors):
    exit_with(2, "set-up error: the mirrors are unhealthy before the fault")
network.stop_nodes("builder-1", mirrors.pop(), signal_number=signal.SIGKILL)
network.amend_charter(lambda charter: charter["services"].update(mirror_urls=[network.get_url(name) for name in mirrors]))
is_waiting = lambda name: "waiting for blobs" in str(network.fetch_health(name)[1])
if not IS_CONTROL and not wait_until(lambda: any(map(is_waiting, mirrors)), 30):
    exit_with(2, "set-up error: no mirror waits for the removed one")
if not wait_for_health(network, mirrors, 120):
    exit_with(1, f"120 s after the removal of the dead mirror: {[network.fetch_health(name) for name in mirrors]}")
exit_with(0, "the three remaining mirrors are healthy")
