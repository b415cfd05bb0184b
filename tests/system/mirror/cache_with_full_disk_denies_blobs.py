#!/usr/bin/env python3
# Promises M11, M8 and O1: a cache can be a client's only source, and /health answers 503 with the reason for a failure.
# Trigger: a cache's file system fills before the cache reaches max_bytes.
# Expected: the cache evicts old blobs and serves the new one, or at least fails /health.
# Got: it answers 404 ("does not hold the blob") for every new blob, evicts nothing, logs nothing and reports healthy.
# CONTROL=1 sets max_bytes below the size of the file system.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    names = [f"package-{index}" for index in range(12)]
    network.publish_release("".join(format_synthetic_package(name, "1", 2_000_000) for name in names))
    cache = network.add_node("cache", 9200, trust_file=network.trust_file, **({"max_bytes": 15_000_000} if IS_CONTROL else {}))
    network.wait_for_health([cache])
    network.stop_node(cache)
    network.mount_tmpfs(cache, 20_000_000)
    network.start_node(cache)
    network.wait_for_health([cache])
    results = [network.install_in_new_home(name, "--source", network.urls[cache], "--no-mirrors") for name in names]
    log_message(get_last_line(results[-1]))
    statuses = [result.returncode for result in results]
    has_held = not any(statuses) or wait_until(lambda: network.get_health(cache)[0] == 503, 5)
    return has_held, f"exit statuses of installs through the cache: {statuses}; /health answers {network.get_health(cache)}"


run_case(check_case)
