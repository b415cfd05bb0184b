#!/usr/bin/env python3
"""Promises: S10 and M6. Restoration tries every holder before it says `lost`.

Trigger: the mirrors that store an old output are paused, and a client requests it. No rebuild gives the same bytes.
Expected: the output never shows as lost, and the install succeeds once the mirrors continue.
Seen: `status` reports it as lost, and the install fails.
CONTROL=1 pauses no mirror.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import mirror_devnet as base
import mirror_history as history


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    sequence, blob_ids = history.create_last_copies(network, mirrors)
    mirrors.sort(key=lambda name: len(blob_ids & network.list_blob_ids(name)))
    paused_ids = [] if base.IS_CONTROL else [network.pids[name] for name in mirrors[1:]]

    def find_loss():
        text = " ".join(network.run_hearth("status", "--release", sequence).stdout.split())
        return "lost" in text and text[:200]

    with ThreadPoolExecutor() as executor:
        for process_id in paused_ids:
            os.kill(process_id, signal.SIGSTOP)
        install = executor.submit(network.install_in_new_home, *history.TOOL_NAMES, "--release", sequence)
        loss = base.wait_until(find_loss, 45, 1)
        for process_id in paused_ids:
            os.kill(process_id, signal.SIGCONT)
        result = install.result()
    return not loss and result.returncode == 0, f"install exits {result.returncode}; reported loss: {loss}"


base.run_case(check_case)
