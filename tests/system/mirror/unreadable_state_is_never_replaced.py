#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M5 and M6: a mirror finds damage, and derives a damaged `state.redb` again.

Trigger: one bit of the header of `state.redb` flips on a file system with checksums, so a read of that page gives EIO.
Expected: the mirror replaces the state, and stores the next release.
CONTROL=1 flips no bit.
"""

import mirror_devnet as base
from mirrors_disks import flip_bit, is_readable, move_to_btrfs


def check_case(network):
    network.start_network("--operators", 3)
    name = "mirror-0"
    image_path = move_to_btrfs(network, name, True)
    path = network.get_data_directory(name) + "/state.redb"
    if not base.IS_CONTROL:
        flip_bit(image_path, path, 0, 320)
    base.require(is_readable(path) == base.IS_CONTROL, "the flipped bit has the wrong effect")
    network.start_node(name)
    network.publish_release(base.format_synthetic_package("tool", 1))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    is_repaired = base.wait_until(lambda: network.get_health(name)[0] == 200 and name in network.list_holders(blob_id), 30)
    return is_repaired, f"the mirror stores the next release: {name in network.list_holders(blob_id)}; /health answers {network.get_health(name)}"


base.run_case(check_case)
