#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise M7: a mirror evicts superseded outputs, and stores those of the latest release.
# Trigger: a mirror's file system has inodes for about 200 more blobs, and three releases each have 100 new outputs.
# Expected: the mirror evicts superseded outputs, stores every output of the latest release, and passes `/health`.
# Got: it evicts nothing, because only `max_bound_bytes` starts an eviction.
# CONTROL=1 has inodes for about 2,000 more blobs.
from package_devnet import *

MIRROR_NAME, PACKAGE_COUNT = "mirror-0", 100
FREE_INODE_COUNT = 2000 if IS_CONTROL else 230


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    directory = network.get_data_directory(MIRROR_NAME)
    network.stop_node(MIRROR_NAME, signal.SIGTERM)
    network.mount_tmpfs(MIRROR_NAME, 1 << 30)
    for prefix in range(256):
        os.makedirs(f"{directory}/blobs/{prefix:02x}", exist_ok=True)
    status = os.statvfs(directory)
    subprocess.run(["mount", "-o", f"remount,nr_inodes={status.f_files - status.f_ffree + FREE_INODE_COUNT}", directory], check=True)
    network.start_node(MIRROR_NAME)
    network.wait_for_health([MIRROR_NAME], 60)
    names = [f"package-{index}" for index in range(PACKAGE_COUNT)]
    for version in range(3):
        network.publish_release("".join(format_synthetic_package(name, version, 100) for name in names), timeout_seconds=200)
    latest_ids = network.install_in_new_home(*names).blob_ids
    require(len(latest_ids) == PACKAGE_COUNT, f"the install has {len(latest_ids)} outputs")
    is_complete = wait_until(lambda: latest_ids <= network.list_blob_ids(MIRROR_NAME) and network.get_health(MIRROR_NAME)[0] == 200, 60, 1)
    stored_ids = network.list_blob_ids(MIRROR_NAME)
    return is_complete, (f"the mirror stores {len(stored_ids & latest_ids)} of {PACKAGE_COUNT} outputs of the latest release and "
                         f"{len(stored_ids - latest_ids)} other blobs; /health answers {network.get_health(MIRROR_NAME)}")


run_case(check_case)
