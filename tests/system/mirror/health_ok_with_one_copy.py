#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise M5 (blobs have three holders): while every mirror passes `/health`, an operator may replace the disk of one.
# Trigger: the links between the mirrors carry 10 kB/s, and a new output has 2 MB.
# Expected: 10 s after it is installable, the output has a second copy, or a mirror fails `/health`.
# Got: it has one copy, and every mirror is healthy, because a copy is overdue only after 30 s.
# CONTROL=1 has links of 10 MB/s.
from mirrors_links import start_slow_proxy
from package_devnet import *

BYTES_PER_SECOND = 10_000_000 if IS_CONTROL else 10_000


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    proxy_urls = {network.urls[name]: start_slow_proxy(network.urls[name], BYTES_PER_SECOND) for name in mirrors}
    for name in mirrors:
        with open(network.get_config_path(name), "a") as config_file:
            config_file.write("\n[url_overrides]\n" + "".join(f'"{url}" = "{proxy_url}"\n' for url, proxy_url in proxy_urls.items()))
    network.restart_nodes(mirrors)
    network.wait_for_health(mirrors, 60)
    network.publish_release(format_synthetic_package("tool", 1, 2_000_000))
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    list_statuses = lambda: [network.get_health(name)[0] for name in mirrors]
    has_held = wait_until(lambda: len(network.list_holders(blob_id)) > 1 or 503 in list_statuses(), 10, 0.5)
    return has_held, f"the output is on {network.list_holders(blob_id)}, and /health answers {list_statuses()}"


run_case(check_case)
