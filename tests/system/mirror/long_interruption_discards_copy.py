#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promise M3 (docs/blobs.md: "a download resumes after a failure").

Trigger: a mirror with a new disk copies an output of 20 MB at 2 MB/s, and its link is down for 15 s after 12 MB.
Expected: the copy continues.
Seen: after 10 s the mirror discards the partial file, and downloads all of it again.
CONTROL=1 has an interruption of 3 s.
"""

import signal
import time

import mirror_devnet as base
from mirrors_links import InterruptedLink

OUTPUT_BYTES = 20_000_000


def check_case(network):
    network.start_network("--operators", 3)
    name, *other_names = network.list_nodes("mirror")
    network.publish_release(base.format_synthetic_package("tool", 1, OUTPUT_BYTES))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    base.require(base.wait_until(lambda: len(network.list_holders(blob_id)) == 3, 30), "the output has fewer than 3 copies")
    for each in [name, *network.list_nodes("builder")]:
        network.stop_node(each, signal.SIGTERM)
    link = InterruptedLink(2_000_000, 1, 0)
    overrides = ", ".join(f'"{network.urls[each]}" = "{link.start_proxy(network.urls[each])}"' for each in other_names)
    text = open(network.get_config_path(name)).read()
    open(network.get_config_path(name), "w").write(f"url_overrides = {{ {overrides} }}\n{text}")
    network.restart_nodes([name], should_wipe=True)
    base.require(base.wait_until(lambda: link.received_bytes > 12_000_000, 60), "the copy does not start")
    link.outage_seconds = 1
    time.sleep(3 if base.IS_CONTROL else 15)
    link.outage_seconds = 0
    base.require(base.wait_until(lambda: name in network.list_holders(blob_id), 90), "the copy does not finish")
    return link.received_bytes < 1.4 * OUTPUT_BYTES, f"the mirror received {link.received_bytes // 10**6} MB for {OUTPUT_BYTES // 10**6} MB"


base.run_case(check_case)
