#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise M8, and docs/blobs.md on `min_free_bytes`: "An upload that would use it gets 507, and a copy waits".

Trigger: one mirror has 40 MB free, and an accepted output has 60 MB. The other mirrors store it.
Expected: the full mirror waits for space. In 30 s the others send it less than twice the output's size.
Seen: it downloads until its reserve is reached, deletes the file and starts again, twice a second and without an end.
CONTROL=1 gives it a disk with enough space.
"""

import re
import shutil
import signal
import time

import mirror_devnet as base

OUTPUT_BYTES = 60_000_000
MEASURED_SECONDS = 30


def check_case(network):
    network.start_network("--operators", 3)
    name, *other_names = network.list_nodes("mirror")
    network.stop_node(name, signal.SIGTERM)
    network.mount_tmpfs(name, 400_000_000)
    if not base.IS_CONTROL:
        directory = network.get_data_directory(name)
        open(directory + "/filler", "wb").write(bytes(shutil.disk_usage(directory).free - 40_000_000 - 25_000_000))
    network.start_node(name)
    network.wait_for_health([name])
    network.publish_release(base.format_synthetic_package("tool", 1, OUTPUT_BYTES))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    base.require(base.wait_until(lambda: set(other_names) <= set(network.list_holders(blob_id)), 30), "the output lacks a copy")
    time.sleep(3)

    def read_served_bytes():
        texts = [base.send_request(network.urls[each] + "/metrics")[1] for each in other_names]
        return sum(int(re.search(rb"\nhearth_mirror_blob_served_bytes_total (\d+)", text)[1]) for text in texts)

    def read_loopback_bytes():
        return int(re.search(r"lo:\s*(\d+)", open("/proc/net/dev").read())[1])

    start_served_bytes, start_loopback_bytes = read_served_bytes(), read_loopback_bytes()
    time.sleep(MEASURED_SECONDS)
    served_bytes = min(read_served_bytes() - start_served_bytes, read_loopback_bytes() - start_loopback_bytes)
    return served_bytes < 2 * OUTPUT_BYTES, (
        f"in {MEASURED_SECONDS} s without a client, the other mirrors sent {served_bytes // 10**6} MB for one output of "
        f"{OUTPUT_BYTES // 10**6} MB; /health answers {network.get_health(name)}")


base.run_case(check_case)
