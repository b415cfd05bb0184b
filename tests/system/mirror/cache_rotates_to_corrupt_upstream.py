#!/usr/bin/env python3
# CI: required
"""Promises M11 (a cache can be a client's only source), M14 (corrupt sources come last), B5 and B8.

Trigger: the last of a cache's three upstream mirrors flips one bit of each bundle. The first two are healthy.
Expected: nine installs through the cache succeed.
Seen: every third one exits 4, because the upstream servers take turns and the client does not ask the cache again.
CONTROL=1 has no fault.
"""

from package_devnet import *


def flip_bit(path, body):
    if IS_CONTROL or not path.startswith("/v1/bundle"):
        return body
    middle = len(body) // 2
    return body[:middle] + bytes([body[middle] ^ 1]) + body[middle + 1:]


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1))
    urls = [network.urls["mirror-0"], network.urls["mirror-1"], start_proxy(network.urls["mirror-2"], edit_response=flip_bit)]
    cache = network.add_node("cache", 9200, upstream=urls)
    network.wait_for_health([cache])
    results = [network.install_in_new_home("tool", "--source", network.urls[cache], "--no-mirrors") for _ in range(9)]
    errors = [get_last_line(result)[:250] for result in results if result.returncode]
    return not errors, f"exit statuses of installs through the cache: {[result.returncode for result in results]} {errors[:1]}"


run_case(check_case)
