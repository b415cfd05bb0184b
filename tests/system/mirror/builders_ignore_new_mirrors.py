#!/usr/bin/env python3
# Promises M9, M5 and B3: an upload survives a mirror that does not serve, and accepted outputs reach the mirrors.
# Trigger: the curators replace the three mirrors one at a time, and stop each old one once its successor is healthy.
# Expected: the next release becomes installable within 60 s.
# Got: it is accepted, but no mirror gets its output for 5 to 10 minutes. Builders keep the old charter, and failed uploads
# do not make them read it again.
# CONTROL=1 restarts the builders after the replacement.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    urls = [network.urls[name] for name in network.list_nodes("mirror")]
    for index in range(3):
        urls[index] = f"http://127.0.0.1:{9300 + index}"
        name = network.add_node("mirror", 9300 + index, trust_file=network.trust_file, url=urls[index])
        network.amend_mirror_urls(urls)
        time.sleep(2)
        network.wait_for_health([name])
        network.stop_node(f"mirror-{index}", signal.SIGTERM)
    if IS_CONTROL:
        network.restart_nodes(network.list_nodes("builder"))
    result = network.publish_release(format_synthetic_package("library", "1"), must_succeed=False, timeout_seconds=60)
    return result.returncode == 0, f"publish --wait exits {result.returncode}; {' '.join(network.run_hearth('status').stdout.split())}"


run_case(check_case)
