#!/usr/bin/env python3
# CI: required
# Promise: docs/log.md#checkpoints: a minority cannot make an outside cosigner sign, and docs/upgrades.md.
# Trigger: a cosigner knows each replica's own key, while three replicas (of a58d3112, if HEARTH_A58D3112 is set) are upgraded one at a time. It then keeps its
#   state, and gets the keys of the majorities instead. The key of `log-3` alone signs a fork. Then each replica is down in turn, and one
#   is replaced without a change at the cosigner.
# Expected: the cosigner refuses the fork, and cosigns the log at every step.
# CONTROL=1 sends no fork.
import os
import threading
from http.server import HTTPServer

import operator_network
from core_network import MockedNetwork
from mock_cosigner import VERIFIER_KEY, Cosigner
from operator_network import HEARTH, IS_CONTROL, exit_with, wait_for_health
from outside_cosigner import WITNESS_ADDRESS, configure_cosigner, cosigns_append, submit_fork


def check_cosignature(step):
    if not cosigns_append(network):
        exit_with(1, f"no cosignature {step}")


operator_network.HEARTH = os.environ.get("HEARTH_A58D3112", HEARTH)
network = MockedNetwork(has_mirror=False)
names = list(network.replicas)
Cosigner.keys = [network.fetch_replica_status(name)["verifier_key"] for name in names]
threading.Thread(target=HTTPServer(("127.0.0.1", int(WITNESS_ADDRESS.split(":")[1])), Cosigner).serve_forever, daemon=True).start()
configure_cosigner(network, VERIFIER_KEY)
network.binary = HEARTH
for name in names:
    check_cosignature(f"before the upgrade of {name}")
    network.stop_nodes(name)
    network.start_nodes(name)
    wait_for_health(network, names)

Cosigner.keys = network.run_json("network", "verifier-keys")
if not IS_CONTROL and submit_fork(network, "log-3", Cosigner.size) != 403:
    exit_with(1, "the cosigner accepts the signature of one replica")
check_cosignature("with the keys of the majorities")
for name in names:
    network.stop_nodes(name)
    check_cosignature(f"while {name} is down")
    network.start_nodes(name)
    wait_for_health(network, names)
network.replace_replica(3, 4)
network.replicas = ["log-1", "log-2"]
check_cosignature("after a replacement")
exit_with(0, "the cosigner refused the fork, and cosigned the log at every step")
