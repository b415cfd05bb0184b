#!/usr/bin/env python3
# CI: skipped, it is an open bug
"""Promise M17 (docs/blobs.md, "Full links"): an overloaded mirror costs time, and fails no install.

Trigger: 40 installs arrive from one address within 10 s. Their bundles need about 70 s of three mirrors' links.
Expected: the mirrors defer some installs, and all succeed.
Seen: the limit counts addresses, so it defers none. The installs share the links equally, and fall below their minimum rate.
CONTROL=1 has links that are 30 times as fast.
"""
# Tier: timed

from crowd_installs import *

INSTALL_COUNT, BACKLOG_SECONDS = 40, 70


def check_case(network):
    network.start_network("--operators", 3, "--slots", 16)
    mirrors = network.list_nodes("mirror")
    network.publish_release(format_graph(100, 2000), timeout_seconds=200)
    status, bundle = send_request(network.urls[mirrors[0]] + "/v1/bundle", encode_bundle_request(), timeout_seconds=20)
    require(status == 200 and len(bundle) > 200_000, f"POST /v1/bundle gave status {status} and {len(bundle)} bytes")
    crowd = Crowd(network, "app")
    bytes_per_second = INSTALL_COUNT * len(bundle) // BACKLOG_SECONDS // len(mirrors) * (30 if IS_CONTROL else 1)
    limit_links([get_port(network, name) for name in mirrors], bytes_per_second)
    crowd.start_arrivals(INSTALL_COUNT / 10, 10)
    wait_until(lambda: len(crowd.results) == INSTALL_COUNT, 240, 1)
    crowd.stop_installs()
    failures = [each for each in crowd.results if each.status]
    success_count = len(crowd.results) - len(failures)
    return success_count == INSTALL_COUNT, (
        f"on links of {bytes_per_second} bytes/s, {success_count} of {INSTALL_COUNT} installs succeeded and {len(failures)} failed; "
        f"{failures[0].message[:250] if failures else ''}")


run_case(check_case)
