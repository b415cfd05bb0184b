"""Networks whose mirrors have evicted history."""

import os
import signal
import subprocess
import time

import mirror_devnet as base

RELEASE_COUNT = 14
TOOL_NAMES = [f"tool-{index}" for index in range(9)]


def format_tool_recipe(version):
    return base.format_command_package("tool", version, f"head -c 8000000 /dev/urandom >$out/data; echo {version} >$out/version")


def create_evicted_history(network, should_upgrade):
    """Publishes RELEASE_COUNT releases of 8 MB with 4ae497b, on mirrors of 100 MB. Returns their sequences."""
    network.binary = os.environ["HEARTH_4AE497B"]
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 100_000_000)
        network.start_node(name)
    network.wait_for_health(mirrors)
    network.write_root_package("head")
    sequences = []
    for version in range(RELEASE_COUNT):
        network.publish_release(format_tool_recipe(version), "--strict")
        sequences.append(network.get_latest_sequence())
        time.sleep(1)
    time.sleep(3)
    restart_network(network, "hearth" if should_upgrade else network.binary)
    network.publish_release(format_tool_recipe(RELEASE_COUNT), "--strict")
    base.log_message("free MB:", list_free_megabytes(network))
    return sequences


def list_free_megabytes(network):
    statuses = [os.statvfs(network.get_data_directory(name)) for name in network.list_nodes("mirror")]
    return [status.f_bavail * status.f_frsize // 1_000_000 for status in statuses]


def check_new_releases(network):
    """Publishes two releases. Returns whether both are installable and every mirror is healthy, and a description."""
    mirrors = network.list_nodes("mirror")
    for version in (RELEASE_COUNT + 1, RELEASE_COUNT + 2):
        result = network.publish_release(format_tool_recipe(version), "--strict", must_succeed=False, timeout_seconds=45)
        if result.returncode:
            break
    is_healthy = base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in mirrors), 15)
    return result.returncode == 0 and is_healthy, (
        f"publish --wait exits {result.returncode}; free MB: {list_free_megabytes(network)}; "
        f"/health: {[network.get_health(name) for name in mirrors]}; {base.get_last_line(result)}")


def format_host_dependent_recipes(version):
    script = "stat -f -c %b . >$out/block-count; head -c 300000 /dev/urandom >$out/data; echo {} {} >$out/version"
    return "".join(base.format_command_package(name, version, script.format(name, version)) for name in TOOL_NAMES)


def restart_network(network, binary):
    for name in reversed(network.urls):
        network.stop_node(name, signal.SIGTERM)
    network.binary = binary
    for name in network.urls:
        network.start_node(name)
    network.wait_for_health(network.list_nodes("log") + network.list_nodes("mirror"), 60)


def create_last_copies(network, evicting_mirrors):
    """Supersedes a release whose outputs no rebuild restores. Returns its sequence and its blob ids."""
    builders = network.list_nodes("builder")
    network.restart_nodes(evicting_mirrors, max_bound_bytes=1_000_000)
    for name in builders:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, 4 << 30)
    network.restart_nodes(builders, max_output_bytes=1)
    network.wait_for_health(evicting_mirrors)
    network.write_root_package("head", "stat")
    network.publish_release(format_host_dependent_recipes(1), "--strict")
    sequence, blob_ids = network.get_latest_sequence(), network.install_in_new_home(*TOOL_NAMES).blob_ids
    base.require(len(blob_ids) == len(TOOL_NAMES), "the first release did not install")
    is_replicated = base.wait_until(lambda: all(len(network.list_holders(blob_id)) == 3 for blob_id in blob_ids), 30)
    base.require(is_replicated, "an output has fewer than 3 copies")
    network.publish_release(format_host_dependent_recipes(2), "--strict")
    # The current version keeps two copies.
    max_count = 2 if network.binary == "hearth" else 1
    is_evicted = base.wait_until(
        lambda: all(len(set(network.list_holders(blob_id)) & set(evicting_mirrors)) <= max_count for blob_id in blob_ids), 30)
    base.require(is_evicted, "the redundant copies were not evicted")
    time.sleep(3)
    for name in builders:
        subprocess.run(["mount", "-o", "remount,size=5g", network.get_data_directory(name)], check=True)
    network.restart_nodes(builders)
    return sequence, blob_ids


def delete_copies(network, mirrors, blob_ids):
    """Eviction leaves two copies, so only a further loss makes one of them the last."""
    for name in mirrors:
        for blob_id in blob_ids & network.list_blob_ids(name):
            os.unlink(network.get_blob_path(name, blob_id))


def check_old_release(network, sequence, blob_ids, listed_mirrors):
    """Returns whether the release `sequence` installs, and a description."""
    missing_ids = blob_ids.difference(*map(network.list_blob_ids, listed_mirrors))
    result = network.install_in_new_home(*TOOL_NAMES, "--release", sequence, timeout_seconds=40)
    status = " ".join(network.run_hearth("status", "--release", sequence).stdout.split())[:300]
    return result.returncode == 0, (
        f"{len(missing_ids)} of {len(blob_ids)} outputs were on no listed mirror; install exits {result.returncode}; {status}")


def format_recipes(version, package_count):
    script = "head -c 2500000 /dev/urandom >$out/data; echo {} {} >$out/version"
    return "".join(base.format_command_package(f"tool-{index}", version, script.format(index, version)) for index in range(package_count))


def check_small_mirror(network, release_count, should_upgrade, should_delete_table):
    """Publishes `release_count` releases of 12.5 MB with 4ae497b, of which only a mirror of 100 MB evicts some."""
    network.binary, name = os.environ["HEARTH_4AE497B"], "mirror-0"
    network.start_network("--operators", 3)
    network.stop_node(name, signal.SIGTERM)
    network.mount_tmpfs(name, 100_000_000)
    network.start_node(name)
    network.wait_for_health([name])
    network.write_root_package("head")
    for version in range(release_count):
        network.publish_release(format_recipes(version, 5), "--strict")
        time.sleep(1)
    time.sleep(2)
    for node_name in reversed(network.urls):
        network.stop_node(node_name, signal.SIGTERM)
    network.binary = "hearth" if should_upgrade else network.binary
    for node_name in network.urls:
        network.start_node(node_name)
    network.wait_for_health(network.list_nodes("log") + network.list_nodes("mirror")[1:], 60)
    time.sleep(3)
    free_megabytes = list_free_megabytes(network)[0]
    network.stop_node(name, signal.SIGTERM)
    if should_delete_table:
        os.unlink(network.get_data_directory(name) + "/blobs.redb")
    network.start_node(name)
    time.sleep(6)
    result = network.publish_release(format_recipes(release_count, 3), "--strict", must_succeed=False, timeout_seconds=15)
    time.sleep(3)
    is_healthy = base.wait_until(lambda: network.get_health(name)[0] == 200, 20)
    return is_healthy and result.returncode == 0, (
        f"free MB: {free_megabytes} before, {list_free_megabytes(network)[0]} after; publish --wait exits {result.returncode}; "
        f"/health: {network.get_health(name)}"
    )
