#!/usr/bin/env python3
# Promises B10 (no trust in the fetch source) and B3 (queries catch up within 30 s).
# Trigger: release 2 has tool 1.0, and release 3 its correction 1.1. 35 s later a new client installs `tool` with one extra
# source, a proxy that turns the request for the latest release into one for release 2. The log and all mirrors are reachable.
# Expected: tool 1.1, or a refusal.
# Got: exit status 0 and tool 1.0, with no warning, under a current checkpoint that contains release 3.
# CONTROL=1 forwards the request unchanged.
from package_devnet import *


def edit_request(path, body):
    channel = encode_string("stable")
    if IS_CONTROL or path != "/v1/bundle":
        return body
    return body.replace(channel + b"\0", channel + b"\1" + struct.pack("<Q", 2), 1)


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", "1.0"))
    network.publish_release(format_synthetic_package("tool", "1.1"))
    time.sleep(35)
    home = network.create_home("--source", start_proxy(network.urls["mirror-0"], edit_request))
    result = network.run_hearth("--home", home, "install", "tool")
    is_old = re.search(r"tool\s+1\.0", network.run_hearth("--home", home, "list").stdout)
    return not is_old, f"latest version 1.1; install: exit status {result.returncode}: {format_output(result)}"


run_case(check_case)
