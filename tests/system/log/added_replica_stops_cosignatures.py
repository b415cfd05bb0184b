#!/usr/bin/env python3
# CI: required
# Promise: docs/log.md#checkpoints: until a cosigner replaces its keys, it cosigns while one of the earlier majorities runs.
# Trigger: a cosigner knows the keys from `network verifier-keys` for three replicas. A fourth replica is added, and all four run.
# Expected: the cosigner cosigns the next checkpoint.
# Got: it answers 403 for good, because the replicas sign only with majorities of the new size.
# CONTROL=1 gives the cosigner each replica's own key, as earlier releases did.
import threading
from http.server import HTTPServer

from core_network import MockedNetwork
from mock_cosigner import VERIFIER_KEY, Cosigner
from operator_network import IS_CONTROL, exit_with, wait_for_health, wait_until
from outside_cosigner import WITNESS_ADDRESS, configure_cosigner, cosigns_append


def add_replica(replica_id):
    name, key_files = f"log-{replica_id}", network.list_replica_key_files()
    key, cosigner_key, vrf_key = network.create_node(name).split(":")
    network.update_config(name, options=network.read_config("log-1")["options"])
    network.start_nodes(name, wait=False)
    replica = {"id": replica_id, "url": network.get_url(name), "key": key, "cosigner_key": cosigner_key, "vrf_key": vrf_key}
    network.amend_charter(lambda charter: charter["replicas"].append(replica), key_files)
    network.replicas.append(name)
    if not wait_until(lambda: replica_id in network.fetch_replica_status("log-1").get("voter_ids", []), 60) or not wait_for_health(network, network.replicas):
        raise RuntimeError(f"replica {replica_id} did not become a voter")


network = MockedNetwork(has_mirror=False)
own_keys = [network.fetch_replica_status(name)["verifier_key"] for name in network.replicas]
Cosigner.keys = own_keys if IS_CONTROL else network.run_json("network", "verifier-keys")
threading.Thread(target=HTTPServer(("127.0.0.1", int(WITNESS_ADDRESS.split(":")[1])), Cosigner).serve_forever, daemon=True).start()
configure_cosigner(network, VERIFIER_KEY)
if not cosigns_append(network):
    raise RuntimeError("no cosignature before the change")
add_replica(4)
is_cosigned = cosigns_append(network)
exit_with(int(not is_cosigned), f"with all earlier majorities running, the cosigner cosigns within 30 s of a fourth replica's addition: {is_cosigned}")
