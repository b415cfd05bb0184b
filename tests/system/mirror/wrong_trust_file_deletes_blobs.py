#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promise M7: the outputs of a latest release are never evicted.

Trigger: the mirrors are started once with the trust file of another running network, such as a staging network, and then
with their own again. Their disks are 40% full, and every limit has its default.
Expected: they refuse the data directory of another network, or at least keep its blobs.
Seen: they replace their evidence and tables, count every blob as an unbound upload, and delete what exceeds
`max_unbound_bytes`. Builders no longer have the outputs, and the rebuilds differ.
CONTROL=1 restarts them with their own trust file.
"""

import signal
import subprocess
import time

import mirror_devnet as base

NAMES = [f"tool-{index}" for index in range(8)]
SCRIPT = "stat -f -c %b . >$out/block-count; head -c 5000000 /dev/urandom >$out/data; echo {} >$out/name"


def check_case(network):
    other_directory = network.work_directory + "/staging"
    network.run_hearth("-q", "devnet", "--directory", other_directory, "up", "--operators", 3, must_succeed=True)
    try:
        return check_restart(network, other_directory + "/trust.toml")
    finally:
        network.run_hearth("-q", "devnet", "--directory", other_directory, "down")


def check_restart(network, other_trust_file):
    network.start_network("--operators", 3)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    for name in mirrors + builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 130_000_000 if name in mirrors else 4 << 30)
    network.restart_nodes(mirrors)
    network.restart_nodes(builders, max_output_bytes=1)
    network.write_root_package("head", "stat")
    network.publish_release("".join(base.format_command_package(name, 1, SCRIPT.format(name)) for name in NAMES), "--strict")
    blob_ids = network.install_in_new_home(*NAMES).blob_ids
    base.require(base.wait_until(lambda: all(len(network.list_holders(each)) == 3 for each in blob_ids), 30), "an output lacks a copy")
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=5g", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)

    network.restart_nodes(mirrors, trust_file=network.trust_file if base.IS_CONTROL else other_trust_file)
    time.sleep(15)
    statuses = [network.get_health(name)[0] for name in mirrors]
    lost_count = sum(not network.list_holders(each) for each in blob_ids)
    network.restart_nodes(mirrors, trust_file=network.trust_file)
    base.wait_until(lambda: all(network.get_evidence_size(name) > 0 for name in mirrors), 30)
    result = network.install_in_new_home(*NAMES, timeout_seconds=60)
    return result.returncode == 0, (
        f"/health answered {statuses} after the restart, and {lost_count} of {len(blob_ids)} outputs of the latest release were on no mirror; "
        f"with the right trust file, the install exits {result.returncode}: {base.get_last_line(result)[:150]}")


base.run_case(check_case)
