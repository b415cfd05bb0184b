#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises M5 and M6: a mirror finds damage, and derives a damaged `blobs.redb` again.

Trigger: one bit of `blobs.redb` flips on a file system with checksums, so a read of that page gives EIO.
Expected: the mirror replaces the table, as it does with unreadable evidence files, and stores the next release.
Seen: it fails `/health` without an end, applies no log entry and stores no blob.
CONTROL=1 mounts the file system without checksums, so the same bit is read without an error.
"""

import mirror_devnet as base
from mirrors_disks import flip_bit, is_readable, move_to_btrfs


def check_case(network):
    network.start_network("--operators", 3)
    name = "mirror-0"
    image_path = move_to_btrfs(network, name, not base.IS_CONTROL)
    path = network.get_data_directory(name) + "/blobs.redb"
    contents = open(path, "rb").read()
    # The row of a blob starts with the byte `b` and its id.
    flip_bit(image_path, path, max(contents.rfind(b"b" + bytes.fromhex(each)) for each in network.list_blob_ids(name)), 33)
    base.require(is_readable(path) == base.IS_CONTROL, "the flipped bit has the wrong effect")
    network.start_node(name)
    network.publish_release(base.format_synthetic_package("tool", 1))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    is_repaired = base.wait_until(lambda: network.get_health(name)[0] == 200 and name in network.list_holders(blob_id), 60)
    return is_repaired, f"the mirror stores the next release: {name in network.list_holders(blob_id)}; /health answers {network.get_health(name)}"


base.run_case(check_case)
