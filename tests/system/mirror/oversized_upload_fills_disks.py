#!/usr/bin/env python3
# Promises M8, B3 and B6: one package does not stop the mirrors from serving new results of the others.
# Trigger: one accepted output is larger than the mirrors' free space. The maintainer then removes the package.
# Expected: that release, with only a package of 1 kB, becomes installable.
# Got: the partial file of the failed upload stays, so all three disks remain full and no mirror follows the log.
# CONTROL=1 uses an output that fits.
from mirror_devnet import *

DISK_BYTES = 40_000_000


def check_case(network):
    network.start_network()
    mirrors = network.list_nodes("mirror")
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        network.mount_tmpfs(name, DISK_BYTES)
        network.start_node(name)
    network.wait_for_health(mirrors)
    large_package = format_synthetic_package("large", "1", 15_000_000 if IS_CONTROL else 45_000_000)
    network.publish_release(large_package, must_succeed=False, timeout_seconds=85)
    result = network.publish_release(format_synthetic_package("small", "1"), must_succeed=False, timeout_seconds=100)
    install = network.install_in_new_home("small", timeout_seconds=20)
    log_message(get_last_line(result), get_last_line(install))
    partial_sizes = [sum(map(os.path.getsize, glob.glob(network.get_data_directory(name) + "/blobs/*/.tmp-*"))) for name in mirrors]
    return install.returncode == 0, (f"next release: publish --wait exits {result.returncode}, install exits {install.returncode}; "
                                     f"bytes of partial files on the mirrors: {partial_sizes}")


run_case(check_case)
