#!/usr/bin/env python3
"""Promise: M7, M8, and docs/blobs.md: "A mirror that is not listed there copies every blob", "Two copies of a command's output always stay".

Trigger: three new mirrors replace the old ones, with a history above `max_bound_bytes`. Their `url` names them as localhost, and the
charter as 127.0.0.1. The old mirrors stop once every new one has read the amendment and answers /health with 200.
CONTROL=1 omits `url`.
Expected: the new mirrors copy the last copies, or fail /health.
Seen: they are healthy without any copy, and the superseded release is lost.
"""

import signal
import time

import mirror_history as history
base = history.base


def add_mirror(network, port):
    settings = {} if base.IS_CONTROL else {"url": f"http://localhost:{port}"}
    return network.add_node("mirror", port, trust_file=network.trust_file, max_bound_bytes=1_000_000, **settings)


def check_case(network):
    network.start_network("--operators", 3)
    old_mirrors = network.list_nodes("mirror")
    sequence, blob_ids = history.create_last_copies(network, old_mirrors)
    new_mirrors = [add_mirror(network, port) for port in (7697, 7698, 7699)]
    network.wait_for_health(new_mirrors)
    network.amend_mirror_urls([network.urls[name] for name in new_mirrors])
    time.sleep(15)
    if not base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in new_mirrors), 30):
        return True, f"the old mirrors must keep running: {[network.get_health(name) for name in new_mirrors]}"
    for name in old_mirrors:
        network.stop_node(name, signal.SIGTERM)
    missing_ids = blob_ids.difference(*map(network.list_blob_ids, new_mirrors))
    result = network.install_in_new_home(*history.TOOL_NAMES, "--release", sequence, "--source", network.urls[new_mirrors[0]], timeout_seconds=150)
    return result.returncode == 0, (
        f"all new mirrors were healthy; {len(missing_ids)} of {len(blob_ids)} outputs are on none; install exits {result.returncode}: {base.get_last_line(result)}")


base.run_case(check_case)
