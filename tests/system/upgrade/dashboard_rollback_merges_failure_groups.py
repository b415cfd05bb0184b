#!/usr/bin/env python3
# CI: skipped, it needs a released binary
"""Promise: O25 (any node can return to the previous binary), docs/dashboard.md (failures are grouped by cause).

Trigger: the dashboard reads the logs of three unrelated failures, and then returns to the binary in HEARTH_A58D3112.
Expected: its page of failures has three groups.
CONTROL=1 runs only the earlier binary.
"""

import os
import re
import subprocess

from operator_network import HEARTH, IS_CONTROL, Network, create_root_package, exit_with, fetch_url, wait_until

EARLIER_BINARY = os.environ["HEARTH_A58D3112"]
ERRORS = {"first": "zlib is missing", "second": "unexpected token", "third": "assertion failed"}


def list_group_links(binary):
    network.processes["dashboard-1"] = subprocess.Popen([binary, "--home", "homes/dashboard", "dashboard"], stdout=subprocess.DEVNULL)

    def fetch_page():
        page = fetch_url("http://127.0.0.1:7700/channels/stable/failures")[1].decode()
        return all(error in page for error in ERRORS.values()) and page

    if not (page := wait_until(fetch_page)):
        raise RuntimeError("the dashboard does not show every error")
    network.stop_nodes("dashboard-1")
    return sorted(set(re.findall(r'cause=([^"&]*)', page)))


network = Network(mirror_count=1, binary=EARLIER_BINARY)
packages = [{"name": name, "version": "1", "command": {"root": "root", "script": f"echo 'error: {error}'; exit 1"}} for name, error in ERRORS.items()]
network.publish([create_root_package(), *packages], check=False)
if len(causes := list_group_links(EARLIER_BINARY if IS_CONTROL else HEARTH)) != len(ERRORS):
    raise RuntimeError(f"the groups before the rollback are {causes}")
causes = list_group_links(EARLIER_BINARY)
exit_with(int(len(causes) != len(ERRORS)), f"after the rollback, three unrelated failures have the groups {causes}")
