#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M5 (`blobs.redb` can be deleted) and M7 (the outputs of the latest release are never evicted).

Trigger: an output that exceeds `max_variant_bytes` is a dissenting variant of one action. After the entries of other packages,
the action of a raised `retry` binds it, and it is stored three times. The mirrors then restart without `blobs.redb`, with
an intact `state.redb`, and are asked `has-blobs` during the replay. Builders no longer have the output, and the rebuild differs.
Expected: the mirrors derive the table again, and the output still installs.
CONTROL=1 restarts the mirrors with their tables.
"""

import os
import signal
import subprocess

import mirror_devnet as base

FILLER_COUNT = 3000


def format_tool_package(retry):
    return base.format_command_package("tool", 1, "stat -f -c %b . >$out/block-count; head -c 3000000 /bin/data >$out/data", f"retry = {retry}")


def resize_disks(network, builders, size):
    for name in builders:
        subprocess.run(["mount", "-o", f"remount,size={size}", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)


def check_case(network):
    network.start_network("--operators", 4, "--slots", 16)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    network.restart_nodes(mirrors, max_variant_bytes=2_000_000)
    for name in builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, (5 if name == builders[0] else 4) << 30)
        network.configure_node(name, max_output_bytes=1)
    for name in builders[:3]:
        network.start_node(name)
    network.wait_for_health(mirrors)
    network.write_root_package("head", "stat")
    open(f"{network.collection}/sources/root/bin/data", "wb").write(os.urandom(3_000_000))
    network.publish_release(format_tool_package(0), must_succeed=False, timeout_seconds=8)
    network.start_node(builders[3])
    network.run_hearth("-q", "status", "--wait", "--timeout", 60, must_succeed=True)
    base.log_message(network.run_hearth("why", "tool").stdout)
    fillers = "".join(base.format_synthetic_package(f"filler-{index}", 1, 10) for index in range(FILLER_COUNT))
    network.publish_release(format_tool_package(0) + fillers, timeout_seconds=120)
    resize_disks(network, builders, "5g")
    network.publish_release(format_tool_package(1) + fillers)
    result = network.install_in_new_home("tool")
    base.require(result.returncode == 0, f"first install: {base.get_last_line(result)}")
    (blob_id,) = result.blob_ids
    base.require(base.wait_until(lambda: len(network.list_holders(blob_id)) == 3, 30), "the output has fewer than 3 copies")
    network.wait_for_health(mirrors)
    resize_disks(network, builders, "6g")
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        if not base.IS_CONTROL:
            os.unlink(f"{network.get_data_directory(name)}/blobs.redb")
    for name in mirrors:
        network.start_node(name)
    base.log_message("restarted")

    def have_replayed():
        # As a scheduler or another mirror does.
        for name in mirrors:
            base.send_request(network.urls[name] + "/v1/has-blobs", b"\1\0\0\0" + bytes.fromhex(blob_id))
        return all(status == 200 or status == 503 and "catching up" not in text for status, text in map(network.get_health, mirrors))

    base.require(base.wait_until(have_replayed, 60, 0.02), "the replay did not end")
    base.log_message("replayed", list(map(network.get_health, mirrors)))
    result = network.install_in_new_home("tool", timeout_seconds=40)
    holder_count = len(network.list_holders(blob_id))
    return result.returncode == 0 and holder_count > 0, (
        f"{holder_count} of 3 mirrors have the accepted output after the restart; "
        f"the install exits {result.returncode}: {base.get_last_line(result)[:200]}")


base.run_case(check_case)
