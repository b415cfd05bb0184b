#!/usr/bin/env python3
# CI: required
# Promise: a builder's data directory stays within `max_disk_bytes`, and the builder still completes the runs that fit.
# Trigger: one of three builders, all of whose votes are needed, may use 200 MB. A release has 280 MB of inputs and 210 MB of outputs.
#   Then a build writes 150 MB.
# Expected: the release is built within the limit, and the large build is refused for its disk space.
import random, subprocess, threading
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, create_root_package, exit_with, wait_until

MAX_DISK_BYTES, PACKAGE_COUNT = 200_000_000, 7
BUILDER = "builder-3"


def sample_disk_usage():
    while not is_finished.wait(0.05):
        output = subprocess.run(["du", "-sxB1", f"network/{BUILDER}/data"], capture_output=True, text=True).stdout
        samples.append(int(output.split()[0]))


network = Network(operator_count=3, mirror_count=1)
network.stop_nodes(BUILDER)
network.update_config(BUILDER, max_disk_bytes="200 MB")
network.start_nodes(BUILDER)
samples, is_finished = [], threading.Event()
threading.Thread(target=sample_disk_usage, daemon=True).start()
packages = [create_root_package("head")]
for index in range(0 if IS_CONTROL else PACKAGE_COUNT):
    Path(f"recipes/sources/{index}").write_bytes(random.randbytes(40_000_000 + index))
    packages.append({"name": f"source-{index}", "version": "1", "import": {"path": f"sources/{index}"}})
    packages.append(create_package(f"output-{index}", synthetic={"output_bytes": 30_000_000}))
result = network.publish(packages, wait_seconds=300, check=False)
if result.returncode:
    exit_with(1, f"FAIL: the release was not built: {result.stderr[-300:]}")
large_package = {"name": "large", "version": "1", "command": {"root": "root", "script": "head -c 150000000 /dev/zero >$out/file"}}
network.publish([*packages, large_package], wait_seconds=0)
is_refused = wait_until(lambda: "disk_bytes" in network.read_log(BUILDER, 100), 120)
is_finished.set()
if not is_refused or max(samples) > MAX_DISK_BYTES:
    exit_with(1, f"FAIL: the builder used {max(samples)} bytes; refused the large build: {is_refused}")
exit_with(0, f"ok: the builder used at most {max(samples)} of {MAX_DISK_BYTES} bytes")
