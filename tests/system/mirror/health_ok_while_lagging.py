#!/usr/bin/env python3
# Promise M8: "/health is 503 while a mirror lags".
# Trigger: a running mirror loses its links to the log's replicas, and a release is published.
# Expected: its /health answers 503 within 60 s.
# Got: 200 "ok" for as long as the partition lasts, while it serves old evidence and copies no new output.
# CONTROL=1 leaves the links intact.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    network.stop_node("mirror-0")
    with open(network.get_config_path("mirror-0"), "a") as config:
        config.write("[url_overrides]\n")
        for index, name in enumerate(network.list_nodes("log")):
            target = network.urls[name].removeprefix("http://")
            network.start_process(f"proxy-{index}", ["socat", f"TCP-LISTEN:{9100 + index},bind=127.0.0.1,fork,reuseaddr", f"TCP:{target}"])
            config.write(f'"{network.urls[name]}" = "http://127.0.0.1:{9100 + index}"\n')
    network.start_node("mirror-0")
    network.wait_for_health(["mirror-0"])
    if not IS_CONTROL:
        rules = "table inet partition { chain input { type filter hook input priority 0; tcp dport 9100-9104 reject with tcp reset; }; }"
        subprocess.run(["nft", rules], check=True)
    network.publish_release("".join(format_synthetic_package(f"package-{index}", "1") for index in range(20)))
    has_caught_up = lambda: network.get_evidence_size("mirror-0") >= network.get_evidence_size("mirror-1")
    has_held = wait_until(lambda: network.get_health("mirror-0")[0] == 503 or has_caught_up(), 60)
    missing_count = len(network.list_blob_ids("mirror-1") - network.list_blob_ids("mirror-0"))
    return has_held, (f"mirror-0 has {network.get_evidence_size('mirror-0')} of {network.get_evidence_size('mirror-1')} log entries, "
                      f"lacks {missing_count} accepted outputs, and /health answers {network.get_health('mirror-0')}")


run_case(check_case)
