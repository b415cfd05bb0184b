#!/usr/bin/env python3
# CI: required
"""Promises: M11, O3 ("No client has to change anything").
Trigger: a cache is configured with `trust_file`. The three mirrors move to new URLs, one amendment at a time.
Expected: the cache fetches from the mirrors of the current charter, at the latest after a restart.
Got: it dials only the URLs of the trust file. Its /health says ok, and a client with no other source installs nothing.
CONTROL=1 moves only two of the mirrors.
"""
from operator_network import *

network = Network()
network.publish([create_package("tool")])
network.create_node("cache-1")
for index in range(2 if IS_CONTROL else 3):
    name, url = f"mirror-{index + 1}", network.get_url(f"mirror-{index + 11}")
    network.amend_charter(lambda charter: charter["services"]["mirror_urls"].__setitem__(index, url))
    network.stop_nodes(name)
    network.update_config(name, url=url, listen=url.removeprefix("http://"))
    network.start_nodes(name)
network.start_nodes("cache-1")
network.init_client("client")
install_package = lambda: network.run("install", "tool", "--no-mirrors", "--source", network.get_url("cache-1"), home="client", check=False)
is_installed = wait_until(lambda: install_package().returncode == 0, 40, 2)
exit_with(0 if is_installed else 1, f"install through the cache: {summarize_result(install_package())}; cache health: {network.fetch_health('cache-1')}")
