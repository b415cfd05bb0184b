#!/usr/bin/env python3
"""Promises: M6 and M9. An output that its builders hold and can upload is not listed as lost.

Trigger: the mirrors answer builders, but their requests to each other time out, as under overload.
PAUSE=1 also pauses every mirror for 20 s after each release.
Expected: no mirror lists a lost output.
Got: a mirror listed new outputs before their builders had polled it and offered them.
CONTROL=1 lets the mirrors reach each other.
"""

import os
import signal
import socket
import time

import mirror_devnet as base
from mirror_losses import publish_packages, sample_lost_counts

SHOULD_PAUSE = os.environ.get("PAUSE") == "1"


def check_case(network):
    network.start_network("--operators", 3)
    mirrors, silent_server = network.list_nodes("mirror"), socket.create_server(("127.0.0.1", 0))
    silent_url = f"http://127.0.0.1:{silent_server.getsockname()[1]}"
    for name in () if base.IS_CONTROL else mirrors:
        with open(network.get_config_path(name), "a") as config_file:
            config_file.write("\n[url_overrides]\n" + "".join(f'"{network.urls[peer]}" = "{silent_url}/{peer}"\n' for peer in mirrors if peer != name))
    network.restart_nodes(mirrors)
    base.require(base.wait_until(lambda: all(network.get_evidence_size(name) > 0 for name in mirrors), 30), "a mirror did not start")
    with sample_lost_counts(network) as lost_counts:
        for version in range(3 if SHOULD_PAUSE else 8):
            publish_packages(network, version, 10)
            time.sleep(5 + 3 * version if SHOULD_PAUSE else 0.7)
            for signal_number, delay_seconds in ((signal.SIGSTOP, 20), (signal.SIGCONT, 20)) if SHOULD_PAUSE else ():
                for name in mirrors:
                    os.kill(network.pids[name], signal_number)
                time.sleep(delay_seconds)
        network.run_hearth("-q", "status", "--wait", "--timeout", 90, must_succeed=True)
        is_replicated = base.wait_until(lambda: len({frozenset(network.list_blob_ids(name)) for name in mirrors}) == 1, 120)
    return is_replicated and max(lost_counts) == 0, f"a mirror listed up to {max(lost_counts)} outputs as lost; all have three copies: {is_replicated}"


base.run_case(check_case)
