#!/usr/bin/env python3
"""Promise: M5, M6, M8, and docs/blobs.md: "To keep three copies, set `max_bound_bytes` above the size of the history."

Trigger: three mirrors with default settings use a fraction of `max_bound_bytes` and have evicted nothing. The outputs
compress, and their uncompressed size exceeds that limit. Each mirror in turn gets an empty disk of the same size,
and the next one waits for /health and `fsck mirror` of all three. CONTROL=1 uses outputs of equal stored size that do not compress.
Expected: every output has three copies again after each replacement.
Seen: a mirror with a new disk copies a superseded output only as its primary. The third replacement deletes the last
copies, and the release is lost, because its recipes record a property of the builders that has changed.
Cause: hearth-mirror/src/eviction.rs, `estimate_disk_size`, charges an absent blob with its uncompressed size.
`finish_catch_up` in node.rs then evicts absent outputs that would fit, and nothing expects them again.
"""

import signal
import subprocess
import time

import mirror_history as history
base = history.base
DISK_BYTES = 200_000_000
TOOL_NAMES = [f"tool-{index}" for index in range(16)]


def format_recipes(version):
    zero_bytes = 0 if base.IS_CONTROL else 3_000_000
    script = f"stat -f -c %b . >$out/block-count; head -c 1000000 /dev/urandom >$out/data; head -c {zero_bytes} /dev/zero >$out/padding"
    return "".join(base.format_command_package(name, version, f"{script}; echo {name} {version} >$out/version") for name in TOOL_NAMES)


def replace_disk(network, name):
    network.stop_node(name, signal.SIGTERM)
    directory = network.get_data_directory(name)
    subprocess.run(["umount", directory], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", directory], check=True)
    network.start_node(name)


def check_case(network):
    network.start_network("--operators", 3)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    for name in mirrors + builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, DISK_BYTES if name in mirrors else 4 << 30)
    network.restart_nodes(mirrors)
    network.restart_nodes(builders, max_output_bytes=1)
    network.wait_for_health(mirrors)
    network.write_root_package("head", "stat")
    network.publish_release(format_recipes(1), "--strict")
    sequence, blob_ids = network.get_latest_sequence(), network.install_in_new_home(*TOOL_NAMES).blob_ids
    base.require(len(blob_ids) == len(TOOL_NAMES), "the first release did not install")
    for version in (2, 3):
        network.publish_release(format_recipes(version), "--strict")

    def count_copies():
        return sorted(len(network.list_holders(blob_id)) for blob_id in blob_ids)

    time.sleep(5)
    base.require(base.wait_until(lambda: min(count_copies()) == 3, 30), f"copies before the replacements: {count_copies()}")
    base.log_message("copies:", count_copies(), "free MB:", history.list_free_megabytes(network))
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=5g", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)
    for name in mirrors:
        replace_disk(network, name)
        network.wait_for_health(mirrors, 150)
        base.wait_until(lambda: min(count_copies()) == 3, 15)
        statuses = [network.run_hearth("fsck", "mirror", "--config", network.get_config_path(each)).returncode for each in mirrors]
        base.log_message(f"replaced {name}; fsck exits {statuses}; copies: {count_copies()}; free MB:", history.list_free_megabytes(network))
        base.require(name == mirrors[-1] or not any(statuses), f"fsck mirror exits {statuses}")
    missing_count = count_copies().count(0)
    result = network.install_in_new_home(*TOOL_NAMES, "--release", sequence, timeout_seconds=30)
    status = " ".join(network.run_hearth("status", "--release", sequence).stdout.split())[:200]
    return result.returncode == 0, f"{missing_count} of {len(blob_ids)} accepted outputs are on no mirror; install exits {result.returncode}; {status}"


base.run_case(check_case)
