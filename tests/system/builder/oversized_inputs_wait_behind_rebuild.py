#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promises: S23 (oversized builds move elsewhere), S3 (a small release waits behind no rebuild), S9, U3.

Trigger: 12 of 16 operators have `max_disk_bytes = "100 MB"`, which leaves 40 MB for inputs. The other four have no limit.
During a rebuild on another channel, a release adds three instant packages with 50 MB of inputs.
Expected: `publish --wait --strict` exits 0 within 90 s, and no package shows as `unbuildable`.
CONTROL=1 has 25 MB of inputs.
"""

import os
import threading
import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, create_root_package, exit_with, summarize_result, wait_until

SMALL_COUNT = int(os.environ.get("SMALL_COUNT", 12))

network = Network(operator_count=16, mirror_count=1, slot_count=1)
small_builders = network.list_nodes("builder")[:SMALL_COUNT]
network.stop_nodes(*small_builders)
for name in small_builders:
    network.update_config(name, max_disk_bytes="100 MB")
network.start_nodes(*small_builders)
if not wait_until(lambda: sum(group["machine_count"] for group in network.run_json("fleet")["builders"]) == 16):
    raise RuntimeError("fewer than 16 builders are online")
inputs = []
for index in range(1 if IS_CONTROL else 2):
    Path(f"recipes/sources/data-{index}").mkdir(parents=True)
    Path(f"recipes/sources/data-{index}/file").write_bytes(bytes([index]) * 25_000_000)
    inputs.append({"name": f"data-{index}", "version": "1", "import": {"path": f"sources/data-{index}"}})
network.publish(inputs, "--strict")
rebuild = [{"name": f"bulk-{index}", "version": "1", "command": {"root": "root", "profile": "isolated", "script": f"sleep 3; echo {index} >$out/file"}}
           for index in range(300)]
network.publish([create_root_package("sleep"), *rebuild], channel="staging", wait_seconds=0)
if not wait_until(lambda: network.run_json("status", "--channel", "staging")["progress"]["installable_count"] > 10, 60, 1):
    raise RuntimeError("the rebuild has not started")
unbuildable_times, is_finished = [], threading.Event()


def sample_status():
    while not is_finished.wait(1):
        if network.run_json("status", "--channel", "stable")["progress"].get("unbuildable_count"):
            unbuildable_times.append(time.monotonic())


threading.Thread(target=sample_status, daemon=True).start()
packages = [create_package(f"example-{index}", build_dependencies=[package["name"] for package in inputs]) for index in range(3)]
start = time.monotonic()
result = network.publish([*inputs, *packages], "--strict", wait_seconds=90, check=False)
is_finished.set()
print(result.stdout, result.stderr)
exit_with(int(bool(result.returncode or unbuildable_times)), f"publish --wait --strict: {summarize_result(result)}, after {time.monotonic() - start:.0f} s; "
                                                             f"{len(unbuildable_times)} samples showed an unbuildable package")
