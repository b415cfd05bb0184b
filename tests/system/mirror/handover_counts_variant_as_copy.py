#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M7 (eviction leaves two copies) and M16 (a disk may be replaced while every mirror is healthy).

Trigger: mirror 0 evicts the output of a superseded release. One operator later produces the same bytes as a dissenting variant
of another action, which mirror 0 stores under `max_variant_bytes`. The disk of mirror 1 is replaced with one that has no space
for third copies. Later variants displace that of mirror 0. While every mirror is healthy, the disk of mirror 2 is replaced.
Expected: the superseded release still installs.
CONTROL=1 omits the dissent with the same bytes.
"""

import os
import shutil
import signal
import subprocess
import time

import mirror_devnet as base

# Less than twice `min_free_bytes` is free, so a mirror keeps no third copy beyond its budget.
DISK_BYTES = 400_000_000
SETTINGS = {"max_bound_bytes": 1_000_000, "min_free_bytes": 250_000_000, "max_variant_bytes": 2_500_000}


def format_package(name, version, retry=0):
    script = f"stat -f -c %b . >$out/block-count; head -c 1000000 /bin/data >$out/data; echo {name} {version} >$out/version"
    return base.format_command_package(name, version, script, f"retry = {retry}")


def resize_disks(network, builders, size):
    for name in builders:
        subprocess.run(["mount", "-o", f"remount,size={size}", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)


def publish_with_dissent(network, builders, recipes):
    """The last builder starts late, so that the first one votes before the binding."""
    network.stop_node(builders[-1], signal.SIGTERM)
    network.publish_release(recipes, must_succeed=False, timeout_seconds=6)
    network.start_node(builders[-1])
    network.run_hearth("-q", "status", "--wait", "--timeout", 60, must_succeed=True)


def replace_disk(network, name):
    network.stop_node(name, signal.SIGTERM)
    shutil.rmtree(network.get_data_directory(name))
    os.mkdir(network.get_data_directory(name))
    network.mount_tmpfs(name, DISK_BYTES)
    network.restart_nodes([name], **SETTINGS)


def check_case(network):
    network.start_network("--operators", 4)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    for name in builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 5 << 30)
    network.restart_nodes(builders, max_output_bytes=1)
    network.write_root_package("head", "stat")
    open(f"{network.collection}/sources/root/bin/data", "wb").write(os.urandom(1_000_000))
    network.publish_release(format_package("tool", 1), "--strict")
    sequence, (blob_id,) = network.get_latest_sequence(), network.install_in_new_home("tool").blob_ids
    base.require(base.wait_until(lambda: len(network.list_holders(blob_id)) == 3, 30), "the output lacks a copy")
    network.publish_release(format_package("tool", 2), "--strict")
    network.stop_node(mirrors[0], signal.SIGTERM)
    network.mount_tmpfs(mirrors[0], DISK_BYTES)
    network.restart_nodes(mirrors[:1], **SETTINGS)
    base.require(base.wait_until(lambda: mirrors[0] not in network.list_holders(blob_id), 60), "mirror 0 evicted nothing")

    resize_disks(network, builders if base.IS_CONTROL else builders[1:], "4g")
    publish_with_dissent(network, builders, format_package("tool", 1, retry=1))
    if not base.IS_CONTROL:
        base.require(base.wait_until(lambda: mirrors[0] in network.list_holders(blob_id), 30), "mirror 0 lacks the variant")
    network.wait_for_health(mirrors, 60)
    replace_disk(network, mirrors[1])
    network.wait_for_health(mirrors, 150)
    base.log_message("holders after the first replacement:", network.list_holders(blob_id))

    resize_disks(network, builders[:1], "6g")
    publish_with_dissent(network, builders, "".join(format_package(f"other-{index}", 1) for index in range(4)))
    time.sleep(10)
    network.wait_for_health(mirrors, 60)
    holder_count = len(network.list_holders(blob_id))
    base.log_message("holders before the second replacement:", network.list_holders(blob_id))
    network.restart_nodes(mirrors[2:], should_wipe=True)
    base.wait_until(lambda: network.get_health(mirrors[2])[0] == 200, 15)
    result = network.install_in_new_home("tool", "--release", sequence, timeout_seconds=40)
    return result.returncode == 0, (
        f"the output had {holder_count} copies while every /health was 200, and {len(network.list_holders(blob_id))} after "
        f"the second replacement; the install exits {result.returncode}: {base.get_last_line(result)[:150]}")


base.run_case(check_case)
