#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M5 (`blobs.redb` and `state.redb` can be deleted) and M7 (an output with dissent before its binding is always kept).

Trigger: one operator dissents from an output that exceeds `max_variant_bytes`. The deciding vote comes after the entries of
other packages. The output is accepted and stored three times. Later the mirrors restart without their two tables,
as docs/recovery.md prescribes after an accepted loss, and are asked `has-blobs` during the replay.
Expected: the mirrors derive the tables again, and the output still installs.
Seen: between the dissent and the binding, the replay charges the accepted file to the variants' quota and deletes it.
Builders no longer have it, and the rebuild differs.
CONTROL=1 restarts the mirrors with their tables.
"""

import os
import signal
import subprocess

import mirror_devnet as base

FILLER_COUNT = 4000
TOOL_RECIPE = base.format_command_package("tool", 1, "stat -f -c %b . >$out/block-count; head -c 3000000 /dev/urandom >$out/data")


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
    network.publish_release(TOOL_RECIPE, must_succeed=False, timeout_seconds=10)
    fillers = "".join(base.format_synthetic_package(f"filler-{index}", 1, 10) for index in range(FILLER_COUNT))
    network.publish_release(TOOL_RECIPE + fillers, must_succeed=False, timeout_seconds=1)
    is_built = lambda: len(network.list_blob_ids(mirrors[0])) > FILLER_COUNT
    base.require(base.wait_until(is_built, 120, 1), "the other packages were not built")
    network.start_node(builders[3])
    network.run_hearth("-q", "status", "--wait", "--timeout", 60, must_succeed=True)
    result = network.install_in_new_home("tool")
    base.require(result.returncode == 0, f"first install: {base.get_last_line(result)}")
    (blob_id,) = result.blob_ids
    base.require(base.wait_until(lambda: len(network.list_holders(blob_id)) == 3, 30), "the output has fewer than 3 copies")
    network.wait_for_health(mirrors)
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=6g", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        for file_name in [] if base.IS_CONTROL else ["blobs.redb", "state.redb"]:
            os.unlink(f"{network.get_data_directory(name)}/{file_name}")
    for name in mirrors:
        network.start_node(name)
    base.log_message("restarted at", network.get_evidence_size(mirrors[0]))

    def have_replayed():
        # As a scheduler or another mirror does.
        for name in mirrors:
            base.send_request(network.urls[name] + "/v1/has-blobs", b"\1\0\0\0" + bytes.fromhex(blob_id))
        return all(status == 200 or status == 503 and "catching up" not in text for status, text in map(network.get_health, mirrors))

    base.require(base.wait_until(have_replayed, 60, 0.02), "the replay did not end")
    holder_count = len(network.list_holders(blob_id))
    base.log_message("replayed")
    result = network.install_in_new_home("tool", timeout_seconds=40)
    return result.returncode == 0 and holder_count > 0, (
        f"{holder_count} of 3 mirrors have the accepted output after the restart; "
        f"the install exits {result.returncode}: {base.get_last_line(result)[:200]}")


base.run_case(check_case)
