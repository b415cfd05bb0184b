#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M8 (`/health` is 503 while a mirror "lacks a blob that it should hold") and M5 (three holders).

Trigger: the links between the mirrors are slow, so an accepted output has one copy for minutes. 40 s after the acceptance
every mirror is healthy, and the operator replaces the disk with that copy, as docs/blobs.md allows.
Expected: the other holders fail `/health` until they have the output, so it survives.
Seen: a copy of a newly bound output never counts as missing, however long it takes. The output is lost.
CONTROL=1 has fast links.
"""

import signal
import subprocess
import time

import mirror_devnet as base
from mirrors_links import start_slow_proxy

RECIPE = base.format_command_package("tool", 1, "stat -f -c %b . >$out/block-count; head -c 30000000 /dev/urandom >$out/data")


def check_case(network):
    network.start_network("--operators", 3)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    network.write_root_package("head", "stat")
    network.publish_release("")
    rate = 100_000_000 if base.IS_CONTROL else 30_000
    overrides = ", ".join(f'"{network.urls[name]}" = "{start_slow_proxy(network.urls[name], rate)}"' for name in mirrors)
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        text = open(network.get_config_path(name)).read()
        open(network.get_config_path(name), "w").write(f"url_overrides = {{ {overrides} }}\n{text}")
        network.start_node(name)
    for name in builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 4 << 30)
    # The output exceeds `max_output_bytes`, so the builders delete it after its upload.
    network.restart_nodes(builders, max_output_bytes=10_000_000)
    network.wait_for_health(mirrors, 60)
    network.publish_release(RECIPE, "--strict")
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=5g", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)
    time.sleep(40)
    statuses, holders = [network.get_health(name)[0] for name in mirrors], network.list_holders(blob_id)
    if statuses != [200] * 3:
        return True, f"/health answers {statuses} while {len(holders)} mirrors have the output"
    network.restart_nodes(holders[:1], should_wipe=True)
    result = network.install_in_new_home("tool", timeout_seconds=60)
    return result.returncode == 0, (
        f"40 s after the acceptance, {len(holders)} of 3 holders had the output and every /health was 200; "
        f"after one disk was replaced, the install exits {result.returncode}: {base.get_last_line(result)[:150]}")


base.run_case(check_case)
