#!/usr/bin/env python3
"""Promises: O10 (the upgrade steps), S10 (an output that no rebuild reproduces shows as `lost`), U3.

Trigger: the mirrors' reverse proxy passes a route that 4ae497b lacks only if CHANGELOG.md names it. Every mirror then
loses an output that no rebuild reproduces.
CONTROL=1 passes every route.
Expected: `status` reports the loss, and `status --wait` returns.
Seen: the package is never `lost`, and `status --wait` exits 4 at its timeout.
Cause: step 1 of CHANGELOG.md omits /v1/handover, /v1/handover-wait and /v1/within-budget. `check_handover` in
hearth-scheduler/src/mirror_tasks.rs treats a refused /v1/handover-wait as a handover in progress.
"""

import os
import time
from pathlib import Path

DIRECTORY = Path(__file__).absolute().parent
import mirror_devnet as base
NEW_ROUTES = ["/v1/packages", "/v1/known-amendments", "/v1/primary-blobs", "/v1/handover", "/v1/handover-wait", "/v1/within-budget"]
CHANGELOG = (DIRECTORY / "../../../CHANGELOG.md").read_text()
REFUSED_ROUTES = [route for route in NEW_ROUTES if not base.IS_CONTROL and f"`{route}`" not in CHANGELOG]


def start_proxy(network, mirrors):
    servers = ""
    refusals = "".join(f"location = {route} {{ return 404; }}" for route in REFUSED_ROUTES)
    for port, name in enumerate(mirrors, 7601):
        network.restart_nodes([name], listen=f"127.0.0.1:{port}")
        address = network.urls[name].removeprefix("http://")
        servers += f"server {{ listen {address}; {refusals} location / {{ proxy_pass http://127.0.0.1:{port}; }} }}"
    directory = network.work_directory
    paths = "".join(f"{kind}_temp_path {directory}/{kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    Path(directory, "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/nginx.pid; events {{}} http {{ access_log off; {paths} {servers} }}")
    network.start_process("proxy", ["nginx", "-e", "stderr", "-c", f"{directory}/nginx.conf"])
    network.wait_for_health(mirrors)


def check_case(network):
    network.start_network()
    mirrors = network.list_nodes("mirror")
    start_proxy(network, mirrors)
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.write_root_package("date")
    change_time = int(time.time()) + 20
    script = f"echo $(($(date +%s) / {change_time})) >$out/data"
    network.publish_release(base.format_command_package("library", 1, script, "", 'profile = "isolated"'), "--strict")
    (blob_id,) = network.install_in_new_home("library").blob_ids
    base.require(time.time() < change_time, "the release took over 20 s")
    time.sleep(change_time + 1 - time.time())
    for name in mirrors:
        network.stop_node(name)
        os.remove(network.get_blob_path(name, blob_id))
    network.restart_nodes(mirrors)
    time.sleep(5)
    result = network.run_hearth("-q", "status", "--wait", "--timeout", 90)
    base.require(not network.list_holders(blob_id), f"blob {blob_id} was restored")
    status = " ".join(network.run_hearth("status").stdout.split())
    return result.returncode != 4 and "lost" in status.lower(), f"refused: {REFUSED_ROUTES}; status --wait exits {result.returncode}; {status}"


base.run_case(check_case)
