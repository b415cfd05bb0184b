#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Open bug: intermittent, it depends on which mirror delivers first
"""Promises M6 and M14, and docs/blobs.md#repair: "a slow mirror delays only the copies that no other can give".

Trigger: a mirror gets a new disk. Both other mirrors store every output, and the nearer one sends each response at 200 kB/s.
The fast one answers 50 ms later.
Expected: the outputs arrive within 30 s, since the fast mirror alone sends them in about 1 s.
CONTROL=1 has two fast links.
"""

import signal
import time

import mirror_devnet as base
from mirrors_links import start_slow_proxy
from package_devnet import start_proxy

PACKAGE_COUNT, OUTPUT_BYTES, TRIAL_COUNT, TIMEOUT_SECONDS = 8, 20_000_000, 3, 30
BYTES_PER_SECOND = 1_000_000_000 if base.IS_CONTROL else 200_000


def delay_request(path, body):
    time.sleep(0.05)
    return body


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = name, fast_name, slow_name = network.list_nodes("mirror")
    network.publish_release("".join(base.format_synthetic_package(f"package-{index}", 1, OUTPUT_BYTES + index) for index in range(PACKAGE_COUNT)))
    blob_ids = network.install_in_new_home(*(f"package-{index}" for index in range(PACKAGE_COUNT))).blob_ids
    base.require(len(blob_ids) == PACKAGE_COUNT, "the release does not install")
    base.require(base.wait_until(lambda: all(blob_ids <= network.list_blob_ids(each) for each in mirrors), 60), "an output has fewer than 3 copies")
    # A builder would upload its own copy.
    for builder in network.list_nodes("builder"):
        network.stop_node(builder)
    network.stop_node(name, signal.SIGTERM)
    fast_url, slow_url = network.urls[fast_name], network.urls[slow_name]
    with open(network.get_config_path(name), "a") as config:
        config.write(f'[url_overrides]\n"{fast_url}" = "{start_proxy(fast_url, edit_request=delay_request)}"\n'
                     f'"{slow_url}" = "{start_slow_proxy(slow_url, BYTES_PER_SECOND)}"\n')
    durations = []
    for _ in range(TRIAL_COUNT):
        started_at = time.monotonic()
        network.restart_nodes([name], should_wipe=True)
        if not base.wait_until(lambda: blob_ids <= network.list_blob_ids(name), TIMEOUT_SECONDS):
            return False, (f"after {TIMEOUT_SECONDS} s the mirror lacks {len(blob_ids - network.list_blob_ids(name))} of {PACKAGE_COUNT} outputs "
                           f"that the fast mirror stores, and /health answers {network.get_health(name)}")
        durations.append(round(time.monotonic() - started_at, 1))
    return True, f"the outputs arrived after {durations} s"


base.run_case(check_case)
