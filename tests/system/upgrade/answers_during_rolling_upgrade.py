#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: docs/upgrades.md (the replicas are upgraded one at a time), and docs/log.md#attestations.
# Trigger: none, one, two and then all three replicas of a network of a58d3112 run this version.
# Expected: at each step, the commands of both versions publish, promote, install and audit, and report two true rejections.
#   From two upgraded replicas on, a proxy that makes them look old hides no record and forges no rejection.
# CONTROL=1 runs this version everywhere.
import os
import struct

from answers_network import ProxiedNetwork
from core_network import ClientProxy, ProxyHandler, encode_list
from harness import encode_string
from operator_network import HEARTH, IS_CONTROL, create_package, exit_with, summarize_result, wait_for_health, wait_until

RELEASED_HEARTH = HEARTH if IS_CONTROL else os.environ["HEARTH_A58D3112"]
INVALID = 7
failures = []


class DowngradingHandler(ProxyHandler):
    def do_POST(self):
        del self.headers["hearth-nonce"]
        self.forward_request()


def omit_records(request_body, response_body):
    return encode_list([encode_list([])] * struct.unpack_from("<I", request_body)[0])


def reject_submissions(request_body, response_body):
    return encode_list([bytes([0, INVALID]) + encode_string("forged")] * struct.unpack_from("<I", request_body)[0])


def check_result(description, result, expected_status, expected_text=""):
    if result.returncode != expected_status or expected_text not in result.stderr:
        failures.append(f"{description}: {summarize_result(result)}")


def replace_cosigner_key(charter):
    charter["replicas"][0]["cosigner_key"] = network.operators[0]["root_key"]


def check_commands(home):
    check_result(f"{home}: publish", network.publish([create_package("tool", home)], channel="staging", check=False), 0)
    check_result(f"{home}: promote", network.run("promote", "staging", "stable", check=False), 0)
    network.init_client(home)
    wait_until(lambda: network.run("install", "tool", home=home, check=False).returncode == 0)
    check_result(f"{home}: audit", network.run("audit", home=home, check=False), 0)
    result = network.run("operator", "--root-key", "network/keys/operator-1.key", "revoke", other_builder_key, check=False)
    check_result(f"{home}: revocation of another operator's key", result, 3, "the log refused")
    # Only the leader refuses this one.
    result = network.amend_charter(replace_cosigner_key, network.list_replica_key_files(), check=False)
    check_result(f"{home}: amendment with a wrong key", result, 3, "cannot confirm the new keys")


network = ProxiedNetwork(mirror_count=1, binary=RELEASED_HEARTH)
other_builder_key = network.generate_key("other-builder.key")
network.run("operator", "--root-key", "network/keys/operator-2.key", "delegate", other_builder_key)
proxy = ClientProxy()
proxy.RequestHandlerClass = DowngradingHandler
proxy.routes = {"/v1/records": omit_records, "/v1/append": reject_submissions}
for upgraded_count in range(4):
    if upgraded_count:
        network.stop_nodes(f"log-{upgraded_count}")
        network.start_nodes(f"log-{upgraded_count}", binary=HEARTH)
        wait_for_health(network, network.list_nodes("log"))
    for label, network.binary in (("old", RELEASED_HEARTH), ("new", HEARTH)):
        check_commands(f"{label}.{upgraded_count}")
    if upgraded_count >= 2:
        options = {"check": False, "prefix": proxy.COMMAND_PREFIX}
        check_result(f"{upgraded_count} upgraded: audit through the proxy", network.run("audit", home=f"new.{upgraded_count}", **options), 4)
        result = network.publish([create_package("tool", f"proxied.{upgraded_count}")], channel="staging", wait_seconds=0, **options)
        check_result(f"{upgraded_count} upgraded: publish through the proxy", result, 4)
exit_with(int(bool(failures)), "; ".join(failures) or "both versions' commands work with 0 to 3 upgraded replicas, and the proxy downgrades none")
