#!/usr/bin/env python3
# Promise M11: a cache can be a client's only source. docs/networks.md: any number of mirrors can be added later.
# Trigger: the curators add four mirrors to the three founding ones. A cache has the network's `trust_file`.
# Expected: an installable package installs through the cache.
# Got: "does not hold the blob", also after a restart of the cache. It never learns of the added mirrors, and a founding
# mirror answers 404 for a blob that is placed only on those.
# CONTROL=1 lists the added mirrors in the cache's `upstream`.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    added_urls = [f"http://127.0.0.1:{9300 + index}" for index in range(4)]
    for index, url in enumerate(added_urls):
        network.add_node("mirror", 9300 + index, trust_file=network.trust_file, url=url)
    network.amend_mirror_urls([network.urls[name] for name in network.list_nodes("mirror")])
    network.restart_nodes(network.list_nodes("builder"))
    cache = network.add_node("cache", 9200, trust_file=network.trust_file, upstream=added_urls if IS_CONTROL else [])
    network.wait_for_health(network.list_nodes("mirror") + [cache])
    names = [f"library-{index}" for index in range(100)]
    network.publish_release("".join(format_synthetic_package(name, "1") for name in names)
                            + format_synthetic_package("application", "1", 1000, f"runtime_dependencies = {json.dumps(names)}"))
    require(network.install_in_new_home("application").returncode == 0, "an install without the cache failed")
    install_package = lambda: network.install_in_new_home("application", "--source", network.urls[cache], "--no-mirrors")
    wait_until(lambda: install_package().returncode == 0, 30, 5)
    result = install_package()
    return result.returncode == 0, f"install through the cache: exit status {result.returncode}: {get_last_line(result)}"


run_case(check_case)
