#!/usr/bin/env python3
# CI: required
# Promises M7, M5 and B3: mirrors keep to max_bound_bytes by evicting old outputs, and new results become installable.
# Trigger: three mirrors with default settings on file systems of 100 MB. A user installs each of 24 old releases of a
# package of 5 MB, as in a bisection. No key is needed.
# Expected: the next release becomes installable.
# Got: every restored output is protected for an hour with no limit on their bytes, so all mirrors fill their disks at
# once, stop following the log and refuse uploads.
# CONTROL=1 installs only three of the old releases.
from concurrent.futures import ThreadPoolExecutor
from mirror_devnet import *

RELEASE_COUNT, OUTPUT_BYTES, DISK_BYTES = 24, 5_000_000, 100_000_000


def check_case(network):
    network.start_network()
    mirrors = network.list_nodes("mirror")
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, DISK_BYTES)
        network.start_node(name)
    network.wait_for_health(mirrors)
    list_free_bytes = lambda: [shutil.disk_usage(network.get_data_directory(name)).free for name in mirrors]
    sequences = []
    for version in range(RELEASE_COUNT):
        network.publish_release(format_synthetic_package("library", version, OUTPUT_BYTES))
        sequences.append(network.get_latest_sequence())
        time.sleep(0.5)
    time.sleep(3)
    log_message("free bytes before the installs:", list_free_bytes())
    install_release = lambda sequence: network.install_in_new_home("library", "--release", sequence, timeout_seconds=20).returncode
    with ThreadPoolExecutor(4) as pool:
        log_message("exit statuses:", list(pool.map(install_release, sequences[:3] if IS_CONTROL else sequences)))
    time.sleep(10)
    log_message("free bytes after the installs:", list_free_bytes(), [network.get_health(name) for name in mirrors])
    result = network.publish_release(format_synthetic_package("library", "next", OUTPUT_BYTES), must_succeed=False, timeout_seconds=90)
    log_message(get_last_line(result))
    install = network.install_in_new_home("library", "--release", sequences[-1] + 1, timeout_seconds=20)
    log_message(get_last_line(install))
    return result.returncode == 0 and install.returncode == 0, (
        f"next release: publish --wait exits {result.returncode}, install exits {install.returncode}; free bytes: {list_free_bytes()}")


run_case(check_case)
