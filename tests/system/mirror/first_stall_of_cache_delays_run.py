#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: M14 (a failed source delays no download).

Trigger: the only listed cache is paused before its first request, just before a release of one small source.
Expected: the release takes less than 0.8 s longer than the fastest of three earlier ones.
Got: each builder waits 1 s for the cache before it asks the mirror. See journal/cache-overload.md.
CONTROL=1 pauses nothing.
"""

import os
import signal
import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with, wait_until

CACHE = "builder-4"

network = Network(mirror_count=1)
Path("recipes/sources").mkdir(parents=True)


def time_release(version):
    Path("recipes/sources/data").write_bytes(os.urandom(1000))
    start = time.monotonic()
    network.publish([{"name": "data", "version": str(version), "import": {"path": "sources/data"}}])
    return time.monotonic() - start


usual_duration = min(map(time_release, range(3)))
network.stop_nodes(CACHE)
network.update_config(CACHE, serve_cache={"listen": "127.0.0.1:7490"})
network.start_nodes(CACHE)
if not wait_until(lambda: "serving a cache" in network.read_log(CACHE, 100)):
    raise RuntimeError("no scheduler accepted the cache")
network.run("builder", "drain", "--config", f"network/{CACHE}/config.toml")
time.sleep(8)
if not IS_CONTROL:
    network.processes[CACHE].send_signal(signal.SIGSTOP)
duration = time_release(3)
exit_with(int(duration >= usual_duration + 0.8), f"the release took {duration:.2f} s, and an earlier one {usual_duration:.2f} s")
