#!/usr/bin/env python3
# Promises M7 and M6: an evicted output returns on request.
# Trigger: a site runs a mirror that the charter does not list. The first request for an evicted output reaches it during
# an outage of 3 s of its link to the listed mirrors.
# Expected: a request after the outage restores the output.
# Got: it answers 202 until it is restarted. Only the first request makes it send the GET that starts a restoration.
# CONTROL=1 leaves the outage out.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(mirrors, max_bound_bytes=3_000_000)
    unlisted = network.add_node("mirror", 9300, trust_file=network.trust_file, max_bound_bytes=3_000_000)
    network.wait_for_health(mirrors + [unlisted])
    network.publish_release(format_synthetic_package("library", "1", 2_000_000))
    (blob_id,) = network.install_in_new_home("library").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 4, 20), "the output has fewer than 4 copies")
    network.publish_release(format_synthetic_package("library", "2", 2_000_000))
    require(wait_until(lambda: not network.list_holders(blob_id), 20), "version 1 was not evicted")
    arguments = ["library", "--release", 2, "--source", network.urls[unlisted], "--no-mirrors"]
    if not IS_CONTROL:
        ports = ", ".join(network.urls[name].rsplit(":", 1)[1] for name in mirrors)
        rule = f"tcp dport {{ {ports} }} reject with tcp reset;"
        subprocess.run(["nft", f"table inet outage {{ chain input {{ type filter hook input priority 0; {rule} }}; }}"], check=True)
        network.install_in_new_home(*arguments, timeout_seconds=3)
        subprocess.run(["nft", "delete table inet outage"], check=True)
    result = network.install_in_new_home(*arguments, timeout_seconds=60)
    return result.returncode == 0, f"install through the unlisted mirror: exit status {result.returncode}: {get_last_line(result)}"


run_case(check_case)
