#!/usr/bin/env python3
# Promise M11, and docs/blobs.md: "On a full disk it evicts blobs early. If it still cannot store one, it answers 429 and fails /health".
# Trigger: a cache on a file system of 8 MB, below its max_bytes, is the only source for an install of 30 outputs of 1 MB.
# Expected: the install succeeds, or the cache reports its full disk.
# Got: an install exits 4 at once with "does not hold the blob". It is a race, so the script installs up to ten times.
# CONTROL=1 gives the cache 100 MB.
import mirror_devnet as base


def check_case(network):
    network.start_network("--operators", 3)
    names = [f"package-{index}" for index in range(30)]
    network.publish_release("".join(base.format_synthetic_package(name, 1, 1_000_000) for name in names))
    cache = network.add_node("cache", 7999, trust_file=network.trust_file)
    network.wait_for_health([cache])
    network.stop_node(cache)
    network.mount_tmpfs(cache, 100_000_000 if base.IS_CONTROL else 8_000_000)
    network.start_node(cache)
    network.wait_for_health([cache])
    for _ in range(10):
        result = network.install_in_new_home(*names, "--source", network.urls[cache], "--no-mirrors", timeout_seconds=20)
        description = f"install exits {result.returncode}; /health: {network.get_health(cache)}; {base.get_last_line(result)}"
        if "does not hold the blob" in result.stderr:
            return False, description
    return True, description


base.run_case(check_case)
