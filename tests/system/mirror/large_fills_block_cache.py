#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M11 (a cache can be a client's only source) and M3.

Trigger: two users install two large packages through a cache. Each fits in the quarter of `max_bytes` for downloads, but
both do not. The upstream sends each response at 40 kB/s, so the first download takes minutes. A third user installs 1 kB.
Expected: that blob fits beside the running download, so its install succeeds within seconds.
Seen: it waits behind the second large blob in a FIFO semaphore, gets 202 for over two minutes, and is refused.
CONTROL=1 installs only one large package.
"""

import time

import mirror_devnet as base
from mirrors_links import start_slow_proxy


def check_case(network):
    network.start_network("--operators", 3)
    sizes = {"large-0": 7_000_000, "large-1": 7_000_000, "small": 1000}
    network.publish_release("".join(base.format_synthetic_package(name, 1, size) for name, size in sizes.items()))
    network.wait_for_health(network.list_nodes("mirror"))
    time.sleep(2)
    cache = network.add_node("cache", 9200, upstream=[start_slow_proxy(network.urls["mirror-0"], 40_000)], max_bytes=40_000_000)
    network.wait_for_health([cache])
    options = ("--source", network.urls[cache], "--no-mirrors")
    for name in ["large-0"] if base.IS_CONTROL else ["large-0", "large-1"]:
        network.start_process(name, ["hearth", "-q", "--home", network.create_home(), "install", name, *options])
        time.sleep(3)
    start_time = time.monotonic()
    result = network.install_in_new_home("small", *options, timeout_seconds=150)
    duration = time.monotonic() - start_time
    return result.returncode == 0 and duration < 30, (
        f"the install of 1 kB exits {result.returncode} after {duration:.0f} s; /health answers {network.get_health(cache)}; "
        f"{base.get_last_line(result)[:200]}")


base.run_case(check_case)
