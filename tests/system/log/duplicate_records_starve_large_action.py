#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promises: B7 and B4 (colluders cannot stall an action), L9 (the excess of a flood gets 429).
# Trigger: the 40 colluders among 400 operators each append 17 distinct outcomes to 8 open actions with 100 outputs. They then
#   repeat one short logged record of each action, on 30 connections each.
# Expected: an honest operator's record for such an action, from another address, gets its receipt within 2 s.
# Got: it waits behind the flood's exclusive rounds, each of which reads one large row.
# CONTROL=1 omits the colluders' distinct outcomes.
# Tier: timed
import contextlib
import http.client
import os
import struct
import threading
import time

from core_network import MockedNetwork, Package, decode_results, encode_list
from harness import send_request
from operator_network import IS_CONTROL, exit_with

COLLUDER_COUNT, OUTCOME_COUNT, ACTION_COUNT, CONNECTION_COUNT, MAX_LATENCY_SECONDS, FLOOD_SECONDS = 40, 17, 8, 1200, 2, 40
OUTPUT_NAMES = [f"part-{index:03}" for index in range(99)]


def create_outputs():
    return [(name, os.urandom(32) + struct.pack("<Q", 100)) for name in ("out", *OUTPUT_NAMES)]


def send_duplicates(index):
    """Repeats one request, at most once in 10 s."""
    time.sleep(10 * index / CONNECTION_COUNT)
    for _ in range(FLOOD_SECONDS // 10):
        next_time = time.monotonic() + 10
        connection = http.client.HTTPConnection(leader_url.removeprefix("http://"), timeout=FLOOD_SECONDS, source_address=(f"127.0.1.{1 + index % COLLUDER_COUNT}", 0))
        with contextlib.closing(connection), contextlib.suppress(OSError):
            connection.request("POST", "/v1/append", encode_list(duplicates * 4))
            statuses.append(connection.getresponse().status)
        time.sleep(max(0, next_time - time.monotonic()))


network = MockedNetwork(has_mirror=False)
network.admit_operators(400)
packages = [Package(f"suite-{index}", output_names=OUTPUT_NAMES) for index in range(ACTION_COUNT)]
action_ids = [package.compute_action_id() for package in packages]
network.publish_packages("stable", packages)
network.schedule_actions((package.compute_derivation_id(), package.compute_action_id()) for package in packages)
duplicates = [network.sign_record(network.builder_keys[0], action_id, None) for action_id in action_ids]
network.append_submissions(duplicates)
for action_id in [] if IS_CONTROL else action_ids:
    network.append_submissions([network.sign_record(key, action_id, create_outputs()) for key in network.builder_keys[:COLLUDER_COUNT] for _ in range(OUTCOME_COUNT)])
leader_url, statuses = network.get_url(network.leader_name), []
for index in range(CONNECTION_COUNT):
    threading.Thread(target=send_duplicates, args=(index,), daemon=True).start()
time.sleep(11)
start_time = time.monotonic()
record = network.sign_record(network.builder_keys[-1], action_ids[0], create_outputs())
status, body = send_request(leader_url + "/v1/append", encode_list([record]), timeout_seconds=28)
has_receipt, latency_seconds = status == 200 and isinstance(decode_results(body)[0], int), time.monotonic() - start_time
exit_with(
    int(not has_receipt or latency_seconds > MAX_LATENCY_SECONDS),
    f"an honest record got status {status} after {latency_seconds:.1f} s; {len(statuses)} requests of the flood were answered, {statuses.count(429)} with 429",
)
