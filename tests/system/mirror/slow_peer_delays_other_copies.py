#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promise (docs/blobs.md#repair): a slow mirror delays only the copies that no other mirror can give.

Trigger: one of three mirrors answers the others' downloads after 5 s, while a release of 1,500 packages is built.
Expected: a blob that one of the two fast mirrors stores soon reaches the other.
CONTROL=1 omits the delay.
"""

import signal
import threading
import time

import mirror_devnet as base
from mirrors_links import override_url
from package_devnet import start_proxy

PACKAGE_COUNT, DELAY_SECONDS, MAX_LAG_SECONDS = 1500, 0 if base.IS_CONTROL else 5, 15


def delay_download(path, body):
    time.sleep(DELAY_SECONDS if path.startswith(("/blobs/", "/v1/blobs?")) else 0)
    return body


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    *fast_names, slow_name = network.list_nodes("mirror")
    for name in fast_names:
        network.stop_node(name, signal.SIGTERM)
        override_url(network, name, network.urls[slow_name], start_proxy(network.urls[slow_name], edit_request=delay_download))
        network.start_node(name)
    network.wait_for_health(fast_names)
    recipes = "".join(base.format_synthetic_package(f"package-{index}", 1, 70_000 + index) for index in range(PACKAGE_COUNT))
    threading.Thread(target=network.publish_release, args=(recipes,), kwargs={"must_succeed": False}, daemon=True).start()
    first_times, lags = {}, {}

    def are_copies_complete():
        first_ids, second_ids = ({each for each in network.list_blob_ids(name) if not each.startswith(".")} for name in fast_names)
        now = time.monotonic()
        for blob_id in first_ids ^ second_ids:
            lags[blob_id] = now - first_times.setdefault(blob_id, now)
        return len(first_ids & second_ids) >= PACKAGE_COUNT

    base.require(base.wait_until(are_copies_complete, 180, 0.25), "the fast mirrors lack outputs")
    sorted_lags = sorted(lags.values(), reverse=True) or [0]
    late_count = sum(lag > DELAY_SECONDS + 1 for lag in sorted_lags)
    return sorted_lags[0] < MAX_LAG_SECONDS, (
        f"one fast mirror lacked a blob of the other for up to {sorted_lags[0]:.1f} s, and {late_count} for over {DELAY_SECONDS + 1} s")


base.run_case(check_case)
