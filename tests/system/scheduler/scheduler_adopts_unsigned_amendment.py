#!/usr/bin/env python3
# Promise: O13 (an amendment of the replicas needs a majority of them), O1, B4. docs/threat-model.md trusts the
#   replicas only "as a majority", and the network for nothing.
# Trigger: for a few seconds, one follower answers GET /v1/entries with an amendment that has no signature and lists
#   only that follower. Its operator then stops it, and the schedulers are restarted.
# Expected: the schedulers ignore the amendment, and the four honest replicas keep the network building.
# Got: each scheduler stores the amendment in state.redb and dials only the stopped replica, also after a restart.
#   Nothing is built until the schedulers' data directories are deleted.
# CONTROL=1 leaves the responses unchanged.
import json
import signal
import struct
import time
import tomllib
from urllib.parse import parse_qs, urlsplit

from log_devnet import IS_CONTROL, Publisher, append_submissions, encode_string, run_case, send_request
from replica_proxy import ReplicaProxy, encode_list


def check_promise(devnet):
    devnet.start_network("--schedulers", 2)
    replica, schedulers = devnet.replicas[4], devnet.list_nodes("scheduler")
    proxy, leader, publisher = ReplicaProxy(devnet, replica), devnet.find_leader(), Publisher(devnet)
    member = tomllib.loads((devnet.directory / "trust.toml").read_text())["genesis"]["replicas"][4]
    keys = bytes.fromhex(member["key"] + member["cosigner_key"] + member["vrf_key"])
    change = b"\1" + encode_list([struct.pack("<Q", member["id"]) + encode_string(member["url"]) + keys])
    amendment = leader.read_leaves()[0][:1] + b"\1" + publisher.network_id + change + encode_list([])

    def forge_page(handler):
        time.sleep(0.3)
        start = int(parse_qs(urlsplit(handler.path).query)["start"][0])
        return 200, struct.pack("<QII", start + 1, 1, len(amendment)) + amendment, []

    def inflate_log_size(handler):
        """A reader of the log moves to a replica that reports more entries than its current one."""
        status, body, headers = handler.forward_request()
        report = json.loads(body)
        return status, json.dumps({**report, "log_size": report["log_size"] + 100}).encode(), headers

    if not IS_CONTROL:
        proxy.routes.update({"/v1/entries": forge_page, "/v1/status": inflate_log_size})
    for index in range(40):
        append_submissions(leader, [publisher.sign_advisory("staging", "unused", str(index), True)])
        time.sleep(0.25)
    proxy.routes.clear()
    replica.stop_process()
    # The mirrors restart too, so that the result depends on the schedulers alone.
    for node in schedulers + devnet.list_nodes("mirror"):
        node.stop_process(signal.SIGTERM)
        node.start_process()
    publish = devnet.publish_package("tool", "--wait", "--timeout", 45, channel="stable", check=False)
    health = [send_request(scheduler.url + "/health") for scheduler in schedulers]
    for scheduler in schedulers:
        scheduler.stop_process()
        (scheduler.data_directory / "state.redb").unlink(missing_ok=True)
        scheduler.start_process()
    status = devnet.run_hearth("status", "--channel", "stable", "--wait", "--timeout", 45, check=False)
    return publish.returncode == 0, (
        f"with the follower stopped and the schedulers restarted, publish --wait --timeout 45 exits {publish.returncode}, "
        f"and their /health is {health}; after state.redb is deleted, status --wait exits {status.returncode}"
    )


run_case(check_promise)
