#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promise: S23 (`max_disk_bytes` caps the data directory).

Trigger: a builder has one slot and `max_disk_bytes = "100 MB"`. The only mirror is down while it builds six outputs of 25 MB.
Expected: the data directory stays within 100 MB for 60 s.
Got: an output that no mirror has taken is never deleted, and does not stop further runs.
CONTROL=1 leaves the mirror running.
"""

import subprocess

from operator_network import IS_CONTROL, Network, create_package, exit_with, wait_until

MAX_DISK_BYTES, BUILDER = 100_000_000, "builder-3"

network = Network(operator_count=3, mirror_count=1, slot_count=1)
network.stop_nodes(BUILDER)
network.update_config(BUILDER, max_disk_bytes=MAX_DISK_BYTES)
network.start_nodes(BUILDER)
network.publish([create_package("first")])
if not IS_CONTROL:
    network.stop_nodes("mirror-1")
network.publish([create_package(f"large-{index}", synthetic={"output_bytes": 25_000_000}) for index in range(6)], wait_seconds=0)
samples = []


def exceeds_limit():
    samples.append(int(subprocess.run(["du", "-sxB1", f"network/{BUILDER}/data"], capture_output=True, text=True).stdout.split()[0]))
    return samples[-1] > MAX_DISK_BYTES


is_exceeded = wait_until(exceeds_limit, 60, 0.5)
exit_with(int(bool(is_exceeded)), f"the data directory reached {max(samples)} of {MAX_DISK_BYTES} bytes")
