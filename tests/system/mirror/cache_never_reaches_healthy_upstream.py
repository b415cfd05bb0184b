#!/usr/bin/env python3
# Promises M11, B5 and B8: a cache can be a client's only source, and a stalled source is bypassed.
# Trigger: the first two of a cache's three upstream mirrors hang (SIGSTOP). The third is healthy and holds everything.
# Expected: an install through the cache succeeds, at the latest on a retry.
# Got: every install fails. The cache waits 5 s for each hung mirror in turn, the client disconnects after 8 s, and the
# cancelled request leaves the cache's preferred upstream server unchanged.
# CONTROL=1 stops the last two mirrors instead.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    network.publish_release(format_synthetic_package("library", "1"))
    (blob_id,) = network.install_in_new_home("library").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 20), "the output has fewer than 3 copies")
    cache = network.add_node("cache", 9200, trust_file=network.trust_file)
    network.wait_for_health([cache])
    for name in ["mirror-1", "mirror-2" if IS_CONTROL else "mirror-0"]:
        os.kill(network.pids[name], signal.SIGSTOP)
    require(network.install_in_new_home("library").returncode == 0, "an install without the cache failed")
    statuses = []
    while len(statuses) < 6 and 0 not in statuses:
        result = network.install_in_new_home("library", "--source", network.urls[cache], "--no-mirrors")
        statuses.append(result.returncode)
        log_message(get_last_line(result))
    return 0 in statuses, f"exit statuses of installs through the cache, with one healthy upstream mirror: {statuses}"


run_case(check_case)
