#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promise: S23 (`max_disk_bytes` caps the data directory).

Trigger: a builder has one slot and `max_disk_bytes = "200 MB"`. A source has 75,000 files of a few bytes, which take 307 MB in disk blocks.
Expected: the data directory stays within 200 MB.
Got: the builder refuses the run and evicts the source, but only after it has unpacked all of it.
CONTROL=1 has 5,000 files.
"""

import subprocess
import threading
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_root_package, exit_with, wait_until

MAX_DISK_BYTES, FILE_COUNT = 200_000_000, 5_000 if IS_CONTROL else 75_000
BUILDER = "builder-3"


def measure_disk_bytes():
    return int(subprocess.run(["du", "-sxB1", f"network/{BUILDER}/data"], capture_output=True, text=True).stdout.split()[0])


def sample_disk_usage():
    while not is_finished.wait(0.01):
        samples.append(measure_disk_bytes())


network = Network(operator_count=3, mirror_count=1, slot_count=1)
network.stop_nodes(BUILDER)
network.update_config(BUILDER, max_disk_bytes=MAX_DISK_BYTES)
network.start_nodes(BUILDER)
root_package = create_root_package("head")
source = Path("recipes/sources/data")
source.mkdir()
for index in range(FILE_COUNT):
    (source / str(index)).write_text(str(index))
job = {"root": "root", "script": "echo done >$out/file", "sources": {"tree": {"path": "sources/data"}}}
samples, is_finished = [], threading.Event()
threading.Thread(target=sample_disk_usage, daemon=True).start()
network.publish([root_package, {"name": "data", "version": "1", "command": job}], wait_seconds=0)
if not wait_until(lambda: network.run_json("status", "data", "--channel", "stable")["package"]["status"] in ("installable", "unbuildable"), 120, 1):
    raise RuntimeError("the package is neither installable nor unbuildable after 120 s")
is_finished.set()
exit_with(int(max(samples) > MAX_DISK_BYTES), f"the data directory reached {max(samples)} of {MAX_DISK_BYTES} bytes, and has {measure_disk_bytes()} afterwards")
