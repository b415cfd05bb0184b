#!/usr/bin/env python3
# Promises M6 and M5: a mirror restores a deleted blob, and replaces a damaged table of blobs.
# Trigger: one bit of a blob's NAR size changes in blobs.redb of a stopped mirror, and that blob's file is lost.
# Expected: the mirror copies the blob from one of its two peers.
# Got: it never does. It requests the wrong size, and takes both peers' copies for corrupt.
# CONTROL=1 only deletes the file.
import blake3
from mirror_devnet import *

OUTPUT_BYTES = 1_234_567


def check_case(network):
    network.start_network()
    network.publish_release(format_synthetic_package("library", "1", OUTPUT_BYTES))
    (blob_id,) = network.install_in_new_home("library").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 20), "the output has fewer than 3 copies")
    # The last mirror of the placement order. An upload after a rebuild would correct the row of the first.
    compute_rank = lambda name: blake3.blake3(network.urls[name].encode(), key=bytes.fromhex(blob_id)).digest()
    mirror = max(network.list_nodes("mirror"), key=compute_rank)
    time.sleep(2)
    network.stop_node(mirror, signal.SIGTERM)
    blob_path, table_path = network.get_blob_path(mirror, blob_id), network.get_data_directory(mirror) + "/blobs.redb"
    encoded_size, table = open(blob_path, "rb").read(24)[16:], open(table_path, "rb").read()
    require(encoded_size in table, "the table does not hold the size")
    if not IS_CONTROL:
        # The other occurrences are in freed pages.
        open(table_path, "wb").write(table.replace(encoded_size, bytes([encoded_size[0] ^ 8]) + encoded_size[1:]))
    os.remove(blob_path)
    network.start_node(mirror)
    is_restored = wait_until(lambda: os.path.exists(blob_path), 60)
    return is_restored, f"the blob is restored: {is_restored}; /health answers {network.get_health(mirror)}"


run_case(check_case)
