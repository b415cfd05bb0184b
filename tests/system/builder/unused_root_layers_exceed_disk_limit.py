#!/usr/bin/env python3
# CI: skipped, a Rust test covers it
"""Promise: S23 (`max_disk_bytes` caps the data directory).

Trigger: a builder has one slot and `max_disk_bytes = "200 MB"`. It builds a package whose two root layers each have 11,000 files of 2 KB,
and then an unrelated one with 40 MB of inputs that writes 75 MB of temporary files. Each build alone fits.
Expected: the data directory stays within 200 MB.
CONTROL=1 has layers of the same size in one file each.
"""

import subprocess
import threading
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_root_package, exit_with

MAX_DISK_BYTES, FILE_COUNT, FILE_BYTES = 200_000_000, 11_000, 2_000
BUILDER = "builder-3"


def sample_disk_usage():
    while not is_finished.wait(0.1):
        output = subprocess.run(["du", "-xB1", "-d1", f"network/{BUILDER}/data"], capture_output=True, text=True).stdout
        sizes = {Path(line.split("\t")[1]).name: int(line.split("\t")[0]) for line in output.splitlines()}
        samples.append((sizes.pop("data"), {name: size for name, size in sizes.items() if size > 1_000_000}))


network = Network(operator_count=3, mirror_count=1, slot_count=1)
network.stop_nodes(BUILDER)
network.update_config(BUILDER, max_disk_bytes=MAX_DISK_BYTES)
network.start_nodes(BUILDER)
split_bytes = FILE_COUNT * FILE_BYTES if IS_CONTROL else FILE_BYTES
layers = [{"script": f"head -c {FILE_COUNT * FILE_BYTES} /dev/zero | split -a 4 -b {split_bytes} - /layer-{index}-"} for index in range(2)]
packages = [create_root_package("head", "split", "sleep"),
            {"name": "first", "version": "1", "command": {"root": "root", "profile": "isolated", "root_layers": layers, "script": "echo done >$out/file"}}]
network.publish(packages, "--strict", wait_seconds=120)
Path("recipes/sources/data").write_bytes(bytes(40_000_000))
script = "head -c 75000000 /dev/zero >temporary; sleep 4; echo done >$out/file"
command = {"root": "root", "profile": "isolated", "script": script, "sources": {"data": {"path": "sources/data"}}}
samples, is_finished = [], threading.Event()
threading.Thread(target=sample_disk_usage, daemon=True).start()
network.publish([*packages, {"name": "second", "version": "1", "command": command}], "--strict", wait_seconds=120)
is_finished.set()
peak_bytes, directory_sizes = max(samples, key=lambda sample: sample[0])
exit_with(int(peak_bytes > MAX_DISK_BYTES), f"during the second build, the data directory reached {peak_bytes} of {MAX_DISK_BYTES} bytes ({directory_sizes})")
