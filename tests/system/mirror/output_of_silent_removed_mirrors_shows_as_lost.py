#!/usr/bin/env python3
"""Promises: S10 and M6. Restoration tries every holder before it says `lost`.

Trigger: an amendment replaces the mirrors while they are paused, and a client requests an output. No rebuild gives the same bytes.
Expected: the output never shows as lost, and the install succeeds once the removed mirrors continue.
Seen: `status` reports it as lost, while the new mirrors' `/health` says that they wait for the removed ones.
CONTROL=1 pauses no mirror.
"""

import os
import signal

import mirror_devnet as base
import mirror_history as history


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    history.create_last_copies(network, mirrors)
    new_mirrors = [network.add_node("mirror", port, trust_file=network.trust_file, url=f"http://127.0.0.1:{port}") for port in (7601, 7602, 7603)]
    paused_ids = [] if base.IS_CONTROL else [network.pids[name] for name in mirrors]
    for process_id in paused_ids:
        os.kill(process_id, signal.SIGSTOP)
    network.amend_mirror_urls([network.urls[name] for name in new_mirrors])

    def find_loss():
        text = " ".join(network.run_hearth("status").stdout.split())
        return "lost" in text and text[:300]

    loss, health = base.wait_until(find_loss, 45, 1), network.get_health(new_mirrors[0])
    for process_id in paused_ids:
        os.kill(process_id, signal.SIGCONT)
    result = network.install_in_new_home(*history.TOOL_NAMES)
    return not loss and result.returncode == 0, f"reported loss: {loss}; /health: {health}; a later install exits {result.returncode}"


base.run_case(check_case)
