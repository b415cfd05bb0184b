#!/usr/bin/env python3
# Promises M8 (`/health` is 503 while a mirror lags or lacks blobs) and M5 (three copies).
# Trigger: a network shrinks from six mirrors to three, one amendment at a time. After each amendment, the operator waits until every
# remaining mirror has read it and answers `/health` with 200, and only then stops the removed mirror.
# Expected: every accepted output is still on a mirror.
# Got: `/health` is 200 until a periodic scan notices the new placement, so outputs lose all of their copies.
# CONTROL=1 waits 10 s more after each amendment.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    ports = (7601, 7602, 7603)
    network.amend_mirror_urls([network.urls[name] for name in network.list_nodes("mirror")] + [f"http://127.0.0.1:{port}" for port in ports])
    for port in ports:
        network.add_node("mirror", port, trust_file=network.trust_file, url=f"http://127.0.0.1:{port}")
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    network.restart_nodes(builders)
    network.wait_for_health(mirrors, 60)
    network.publish_release("".join(format_synthetic_package(f"package-{index}", 1) for index in range(300)))
    time.sleep(5)
    network.wait_for_health(mirrors, 60)
    for name in builders:
        network.stop_node(name)
    blob_ids = set().union(*map(network.list_blob_ids, mirrors))
    short_counts = []
    for _ in range(3):
        removed_name = mirrors.pop()
        size = max(map(network.get_evidence_size, mirrors))
        network.amend_mirror_urls([network.urls[name] for name in mirrors])
        require(wait_until(lambda: min(map(network.get_evidence_size, mirrors)) > size, 30, 0.02), "a mirror lags")
        time.sleep(10 if IS_CONTROL else 0)
        network.wait_for_health(mirrors, 30)
        network.stop_node(removed_name)
        holdings = list(map(network.list_blob_ids, mirrors))
        short_counts.append(sum(sum(blob_id in each for each in holdings) < 3 for blob_id in blob_ids))
    time.sleep(10)
    lost_ids = blob_ids - set().union(*map(network.list_blob_ids, mirrors))
    return not lost_ids and not any(short_counts), (f"blobs below three copies while every /health was 200, after each amendment: {short_counts}; "
                                                    f"{len(lost_ids)} of {len(blob_ids)} are on no remaining mirror")


run_case(check_case)
