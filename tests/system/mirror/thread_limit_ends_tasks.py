#!/usr/bin/env python3
# CI: required
"""Promises: M6 and M9. A brief lack of process ids costs only time.

Trigger: during eight releases, RLIMIT_NPROC keeps every node from starting threads for half of each second.
ROLES selects fewer roles, separated by commas.
Expected: no node panics or exits, no output is listed as lost, and the last release becomes installable.
Got: tasks panicked with "OS can't spawn worker thread", and nodes exited.
CONTROL=1 sets no limit.
"""

import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import mirror_devnet as base
from mirror_losses import publish_packages, sample_lost_counts

# The limit does not apply to root.
USER_ID = 23114
USER_PREFIX = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]


def alternate_limits(pids, stop_event):
    while not stop_event.is_set() and not base.IS_CONTROL:
        for limit in (1, 10_000):
            for pid in pids:
                result = subprocess.run([*USER_PREFIX, "prlimit", f"--pid={pid}", f"--nproc={limit}:"], check=False)
                base.require(result.returncode == 0 or not os.path.exists(f"/proc/{pid}"), f"cannot limit process {pid}")
            time.sleep(0.5)


def check_case(network):
    network.start_network("--operators", 3)
    names = [name for role in os.environ.get("ROLES", "log,scheduler,mirror,builder").split(",") for name in network.list_nodes(role)]
    for name in names:
        network.stop_node(name)
    subprocess.run(["chown", "-R", str(USER_ID), network.work_directory], check=True)
    for name in names:
        command = [*USER_PREFIX, "hearth", "node", name.split("-")[0], "--config", network.get_config_path(name)]
        network.start_process(name, command, f"{network.directory}/nodes/{name}/node.log")
    network.wait_for_health(network.list_nodes("log") + network.list_nodes("mirror"))
    network.publish_release(base.format_synthetic_package("tool", 1))
    stop_event = threading.Event()

    def list_exited_nodes():
        return [f"{name}: {network.read_node_log(name)[-150:]}" for name in names if network.children[name].poll() is not None]

    with sample_lost_counts(network) as lost_counts, ThreadPoolExecutor() as executor:
        limiter = executor.submit(alternate_limits, [network.pids[name] for name in names], stop_event)
        try:
            for version in range(8):
                if not list_exited_nodes():
                    publish_packages(network, version, 20)
                time.sleep(1.3)
        finally:
            stop_event.set()
        limiter.result()
        exit_status = network.run_hearth("-q", "status", "--wait", "--timeout", 60).returncode
    exited_names = list_exited_nodes()
    panics = [f"{name}: {text[:200]}" for name in names for text in network.read_node_log(name).split("panicked")[1:]]
    return not (exited_names or panics or max(lost_counts) or exit_status), (
        f"exited: {exited_names}; listed as lost: {max(lost_counts)}; `status --wait` exits {exit_status}; {len(panics)} panics: {panics[:2]}")


base.run_case(check_case)
