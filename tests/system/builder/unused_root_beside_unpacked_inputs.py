#!/usr/bin/env python3
# CI: skipped, a Rust test covers it
"""Promise: S23 (`max_disk_bytes` caps the data directory).

Trigger: a builder has one slot and `max_disk_bytes = "200 MB"`. It builds a package with 90 MB of root layers, and then one with the same first
layer, which unpacks 80 MB from two small inputs before a layer's script writes 60 MB of temporary files. Each build alone fits.
Expected: the data directory stays within 200 MB.
CONTROL=1 gives the first package 2 MB of root layers.
"""

import subprocess
import threading
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, create_root_package, exit_with

MAX_DISK_BYTES = 200_000_000
BUILDER = "builder-3"


def sample_disk_usage():
    while not is_finished.wait(0.1):
        output = subprocess.run(["du", "-xB1", "-d1", f"network/{BUILDER}/data"], capture_output=True, text=True).stdout
        sizes = {Path(line.split("\t")[1]).name: int(line.split("\t")[0]) for line in output.splitlines()}
        samples.append((sizes.pop("data"), {name: size for name, size in sizes.items() if size > 1_000_000}))


def create_layered_package(name, layers):
    return {"name": name, "version": "1", "command": {"root": "root", "profile": "isolated", "root_layers": layers, "script": "echo done >$out/file"}}


network = Network(operator_count=3, mirror_count=1, slot_count=1)
network.stop_nodes(BUILDER)
network.update_config(BUILDER, max_disk_bytes=MAX_DISK_BYTES)
network.start_nodes(BUILDER)
layers = [{"script": f"head -c {1_000_000 if IS_CONTROL else 45_000_000} /dev/zero >/layer-{index}"} for index in range(2)]
packages = [create_root_package("head", "sleep", "rm"), create_package("input-0"), create_package("input-1")]
network.publish(packages, "--strict")
unpack_layer = {"script": "true", "unpack_script": 'for path in /pkg/input-*; do head -c 40000000 /dev/zero >"$out/${path##*/}"; done'}
packages += [create_layered_package("first", [unpack_layer, *layers])]
network.publish(packages, "--strict")
layers = [unpack_layer, {"script": "head -c 60000000 /dev/zero >/temporary; sleep 3; rm /temporary", "dependencies": ["input-0", "input-1"]}]
packages.append(create_layered_package("second", layers))
samples, is_finished = [], threading.Event()
threading.Thread(target=sample_disk_usage, daemon=True).start()
network.publish(packages, "--strict")
is_finished.set()
peak_bytes, directory_sizes = max(samples, key=lambda sample: sample[0])
exit_with(int(peak_bytes > MAX_DISK_BYTES), f"during the second build, the data directory reached {peak_bytes} of {MAX_DISK_BYTES} bytes ({directory_sizes})")
