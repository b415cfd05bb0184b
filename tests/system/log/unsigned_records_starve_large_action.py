#!/usr/bin/env python3
# Tier: timed
# CI: required
# Promises: B7 and B4 (colluders cannot stall an action), L2 (invalid submissions use no quota), L9 (the excess of a flood gets 429).
# Trigger: the replicas are 60 ms apart. Two colluders of 20 operators append their 17 records to an open action with 100 outputs. One address
#   then sends 400 requests of 4 kB, each with records for that action and another one in turn, all with invalid signatures.
# Expected: an honest operator's record for the action, from another address, gets its receipt within 5 s.
# Got: every such request takes one exclusive round for each record, and holds the leader's only `exclusive_round` lock during a read barrier.
#   The honest record waits one round trip for each request in the queue, and leaves the queue when its client times out.
# CONTROL=1 omits the colluders' records.
import http.client
import os
import struct
import threading
import time
from types import SimpleNamespace

from core_network import MockedNetwork, Package, decode_results, encode_list
from delay_proxy import start_delay_proxy
from harness import send_request
from operator_network import IS_CONTROL, exit_with

REQUEST_COUNT, RECORDS_PER_REQUEST, MAX_LATENCY_SECONDS, FLOOD_SECONDS = 400, 28, 5, 40


def create_outputs():
    return [("out", os.urandom(32) + struct.pack("<Q", 100))]


def send_invalid_records(start_delay):
    """Repeats one request, at most once in 10 s."""
    time.sleep(start_delay)
    for _ in range(FLOOD_SECONDS // 10):
        next_time = time.monotonic() + 10
        connection = http.client.HTTPConnection(leader_url.removeprefix("http://"), timeout=FLOOD_SECONDS, source_address=("127.0.0.2", 0))
        try:
            connection.request("POST", "/v1/append", invalid_body)
            statuses.append(connection.getresponse().status)
        except OSError:
            statuses.append(0)
        connection.close()
        time.sleep(max(0, next_time - time.monotonic()))


network = MockedNetwork(has_mirror=False)
for number, name in enumerate(network.replicas, 1):
    network.stop_nodes(name)
    network.update_config(name, listen=f"127.0.0.1:{7490 + number}")
    start_delay_proxy(SimpleNamespace(allocate_url=lambda name=name: network.get_url(name)), SimpleNamespace(url=f"http://127.0.0.1:{7490 + number}"), 0.06)
    network.start_nodes(name)
network.admit_operators(20)
packages = [Package("suite", output_names=[f"part-{index:03}" for index in range(99)]), Package("tool")]
action_ids = [package.compute_action_id() for package in packages]
network.publish_packages("stable", packages)
network.schedule_actions((package.compute_derivation_id(), package.compute_action_id()) for package in packages)
if not IS_CONTROL:
    network.append_submissions([network.sign_record(key, action_ids[0], create_outputs()) for key in network.builder_keys[:2] for _ in range(17)])
# The clients bypass the proxy, so that the leader sees their addresses.
leader_url, statuses = f"http://{network.read_config(network.leader_name)['listen']}", []
records = (network.sign_record(network.builder_keys[2], action_ids[index % 2], create_outputs()) for index in range(RECORDS_PER_REQUEST))
invalid_body = encode_list(record[:-64] + bytes(64) for record in records)
for index in range(REQUEST_COUNT):
    threading.Thread(target=send_invalid_records, args=(10 * index / REQUEST_COUNT,), daemon=True).start()
time.sleep(11)

results = {}
for name, action_id in (("tool", action_ids[1]), ("suite", action_ids[0])):
    started_at = time.monotonic()
    status, body = send_request(leader_url + "/v1/append", encode_list([network.sign_record(network.builder_keys[-1], action_id, create_outputs())]), timeout_seconds=28)
    results[name] = (status == 200 and isinstance(decode_results(body)[0], int), round(time.monotonic() - started_at, 1))
has_receipt, latency_seconds = results["suite"]
exit_with(
    int(not has_receipt or latency_seconds > MAX_LATENCY_SECONDS),
    f"(has a receipt, seconds) of an honest record: {results}; {len(statuses)} invalid requests were answered, {statuses.count(429)} with 429",
)
