#!/usr/bin/env python3
"""Promises: M5 and M8.

Trigger: a mirror of 100 MB with default settings runs beside two large ones, which keep every output. Eight releases
of 20 MB are published, 4 s apart. There is no fault.
CONTROL=1 gives the mirror 1 GB.
Expected: the mirror stays healthy, since the live outputs fit in `max_bound_bytes` and all others have two other copies.
Seen: the last releases each fill its disk, so it refuses blobs and fails /health.
Cause: hearth-mirror/src/eviction.rs, `evict_candidates`, keeps an output for which `is_preferred_holder` is true until
an eighth of the disk is free. That leaves only a sixteenth above `min_free_bytes` for the next release.
A second cause shows only under overload: `run_evictions` pauses for 20 times the duration of a pass, whatever is bound meanwhile.
"""

import signal
import time

import mirror_devnet as base
import mirror_history as history
from mirror_history import format_recipes


def check_case(network):
    network.start_network("--operators", 3)
    name, failures = "mirror-0", []
    network.stop_node(name, signal.SIGTERM)
    network.mount_tmpfs(name, 1_000_000_000 if base.IS_CONTROL else 100_000_000)
    network.start_node(name)
    network.wait_for_health([name])
    network.write_root_package("head")
    for version in range(8):
        network.publish_release(format_recipes(version, 8), "--strict")
        time.sleep(4)
        health = network.get_health(name)
        base.log_message(f"release {version}: {history.list_free_megabytes(network)[0]} MB are free; /health: {health}")
        if health[0] != 200:
            failures.append((version, health))
    return not failures, f"/health failed after {len(failures)} of 8 releases: {failures}"


base.run_case(check_case)
