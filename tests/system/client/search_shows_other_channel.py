#!/usr/bin/env python3
# CI: required
# Promises B10 (no trust in the fetch source) and B5 (what cannot be verified is retried elsewhere or refused).
# Trigger: `search` with one extra source, a proxy that answers a search of `stable` with the listing of `staging`.
# The log and all mirrors are reachable.
# Expected: the packages of `stable` (tool 1.0 and tool-docs 1.0), or a refusal.
# Got: exit status 0 with tool 9.9 and tool-experimental, which `stable` never had, and without tool-docs.
# CONTROL=1 forwards the request unchanged.
from package_devnet import *


def edit_request(path, body):
    if IS_CONTROL or path != "/v1/search":
        return body
    return body.replace(encode_string("stable") + struct.pack("<BQ", 1, 2), encode_string("staging") + b"\0", 1)


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", "1.0") + format_synthetic_package("tool-docs", "1.0"))
    network.publish_release(format_synthetic_package("tool", "9.9") + format_synthetic_package("tool-experimental", "1"), channel="staging")
    home = network.create_home("--source", start_proxy(network.urls["mirror-0"], edit_request))
    result = network.run_hearth("--home", home, "--json", "search", "tool")
    if result.returncode in (3, 4):
        return True, f"search refused: {format_output(result)}"
    listing = sorted((package["name"], package["version"]) for package in json.loads(result.stdout))
    return listing == [("tool", "1.0"), ("tool-docs", "1.0")], f"search of stable: exit status {result.returncode}: {listing}; stderr {result.stderr!r}"


run_case(check_case)
