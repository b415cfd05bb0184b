#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promises M3 (docs/blobs.md: mirrors use the same fetcher, and "a download resumes after a failure"), M5 and M16.

Trigger: a mirror gets a new disk. Its link of 2 MB/s drops all connections for 0.5 s in every 6 s, and one old output has
20 MB. A client installs that output over the same link.
Expected: the mirror resumes its copy as the client does, and becomes healthy.
Seen: each interruption discards the whole copy, so the handover never ends and the link stays full.
CONTROL=1 has no interruptions.
"""

import signal
import time

import mirror_devnet as base
from mirrors_links import InterruptedLink

OUTPUT_BYTES = 20_000_000


def check_case(network):
    network.start_network("--operators", 3)
    name, *other_names = network.list_nodes("mirror")
    network.publish_release(base.format_synthetic_package("tool", 1, OUTPUT_BYTES))
    link = InterruptedLink(2_000_000, 6, 0 if base.IS_CONTROL else 0.5)
    proxy_urls = {network.urls[each]: link.start_proxy(network.urls[each]) for each in other_names}
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    base.require(base.wait_until(lambda: len(network.list_holders(blob_id)) == 3, 30), "the output has fewer than 3 copies")
    start_time = time.monotonic()
    result = network.install_in_new_home("tool", "--no-mirrors", *(f"--source={url}" for url in proxy_urls.values()))
    base.require(result.returncode == 0, f"the client's install: {base.get_last_line(result)}")
    client_seconds = time.monotonic() - start_time

    # No builder keeps or rebuilds an old output.
    for each in [name, *network.list_nodes("builder")]:
        network.stop_node(each, signal.SIGTERM)
    text = open(network.get_config_path(name)).read()
    overrides = ", ".join(f'"{url}" = "{proxy_url}"' for url, proxy_url in proxy_urls.items())
    open(network.get_config_path(name), "w").write(f"url_overrides = {{ {overrides} }}\n{text}")
    link.received_bytes, start_time = 0, time.monotonic()
    network.restart_nodes([name], should_wipe=True)
    is_copied = base.wait_until(lambda: name in network.list_holders(blob_id), 90)
    return is_copied, (
        f"a client got the {OUTPUT_BYTES // 10**6} MB in {client_seconds:.0f} s; after {time.monotonic() - start_time:.0f} s and "
        f"{link.received_bytes // 10**6} MB the mirror has them: {is_copied}; /health answers {network.get_health(name)}")


base.run_case(check_case)
