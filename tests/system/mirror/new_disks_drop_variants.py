#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M15 (variants stay while their budget has space), M16 (`/health` fails until the handover is complete) and V10.

Trigger: in the network's history, `max_variant_bytes` has evicted over 1,024 variants of each operator. The mirrors' disks
are then replaced with larger ones, one at a time, each only while every mirror is healthy, as docs/blobs.md prescribes.
Expected: the variants of the latest release survive, and its waived install succeeds as it did before.
Seen: the evicted variants fill each operator's 1,024 entries of the repair queue, the scan drops all later ids, and
the mirror answers 200. After the third disk the variants with those ids are on no node.
CONTROL=1 has a history of 200 disputes instead of 3,000.
"""

import json
import time

import mirror_devnet as base

OLD_COUNT = 200 if base.IS_CONTROL else 3000
MAX_VARIANT_COUNT = 100
NAMES = [f"current-{index}" for index in range(12)]
DISPUTED = ', nondeterminism_probability = 1.0, nondeterminism_kind = "unique"'


def format_recipes(names):
    return "".join(base.format_synthetic_package(name, 1, 100, "skip_serial = true", DISPUTED) for name in names)


def count_blobs(network, mirrors):
    return [len(network.list_blob_ids(name)) for name in mirrors]


def has_copied_history(network, mirrors):
    first, *others = map(network.list_blob_ids, mirrors)
    return len(first) >= 2 * OLD_COUNT and all(each == first for each in others)


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    mirrors = network.list_nodes("mirror")
    # Every mirror copies the history before any evicts it. Otherwise the evicted variants already fill the repair queues of
    # the first disks, and the current variants never get three copies.
    network.restart_nodes(mirrors, max_variant_bytes=1 << 30)
    network.wait_for_health(mirrors)
    network.publish_release(format_recipes(f"old-{index}" for index in range(OLD_COUNT)), timeout_seconds=200)
    base.require(base.wait_until(lambda: has_copied_history(network, mirrors), 120, 1),
                 f"the mirrors did not copy the history: {count_blobs(network, mirrors)} blobs")
    base.log_message(f"the mirrors hold {count_blobs(network, mirrors)} blobs")
    network.restart_nodes(mirrors, max_variant_bytes=MAX_VARIANT_COUNT * 65536)
    # A builder has long evicted outputs of this age.
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.wait_for_health(mirrors, 60)
    network.publish_release(format_recipes(NAMES))
    base.require(base.wait_until(lambda: max(count_blobs(network, mirrors)) < 2 * MAX_VARIANT_COUNT, 60, 1),
                 f"the mirrors did not evict the history: {count_blobs(network, mirrors)} blobs")
    base.log_message(f"after the eviction the mirrors hold {count_blobs(network, mirrors)} blobs")
    policy_path = network.work_directory + "/policy.toml"
    operator = json.loads(network.run_hearth("--json", "roster", "show").stdout)["operators"][0]
    open(policy_path, "w").write(f'[[waivers]]\nroot_key = "{operator["root_key"]}"\n')
    result = network.install_in_new_home(*NAMES, "--policy", policy_path)
    base.require(result.returncode == 0 and len(result.blob_ids) == len(NAMES), f"first install: {base.get_last_line(result)}")
    blob_ids = result.blob_ids
    base.require(base.wait_until(lambda: all(len(network.list_holders(each)) == 3 for each in blob_ids), 30), "a variant lacks a copy")
    for name in mirrors:
        network.wait_for_health(mirrors, 60)
        network.restart_nodes([name], should_wipe=True, max_variant_bytes=1 << 30)
        network.wait_for_health(mirrors, 700)
        time.sleep(5)
        base.log_message(f"{name} is healthy with {len(blob_ids & network.list_blob_ids(name))} of {len(blob_ids)} variants")
    lost_count = sum(not network.list_holders(each) for each in blob_ids)
    result = network.install_in_new_home(*NAMES, "--policy", policy_path, timeout_seconds=40)
    return result.returncode == 0, (
        f"{lost_count} of {len(blob_ids)} variants of the latest release are on no mirror; "
        f"the waived install exits {result.returncode}: {base.get_last_line(result)[:200]}")


base.run_case(check_case)
