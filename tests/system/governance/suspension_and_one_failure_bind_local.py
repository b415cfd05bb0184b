#!/usr/bin/env python3
# CI: skipped, it is an open bug
"""Promises: S8, B4.
Trigger: a package differs between runs, and reproduces under `serial`. One of four operators is suspended during the serial round,
in which two operators agree and the third reports a failure. The curators then reinstate the fourth, whose serial run agrees.
Expected: three agreeing serial runs accept the package.
Got: the output is bound as local, permanently.
CONTROL=1 omits the suspension.
"""
import os
import struct
import time

from core_network import MockedNetwork, Package
from operator_network import IS_CONTROL, exit_with, wait_until

SERIAL_LEVEL = 1


def create_outputs():
    return [("out", os.urandom(32) + struct.pack("<Q", 100))]


def append_records(keys, create_outcome, level=0):
    network.append_submissions([network.sign_record(key, action_id, create_outcome(), level) for key in keys])


def set_suspended(is_suspended):
    if not IS_CONTROL:
        network.operators[3]["suspended"] = is_suspended
        network.submit_roster()


def fetch_verdict():
    return network.fetch_verdict(network.leader_name, action_id)


network, package = MockedNetwork(), Package("tool")
network.admit_operators(4)
action_id, keys, serial_outputs = package.compute_action_id(), network.builder_keys, create_outputs()
network.publish_packages("stable", [package])
network.schedule_actions([(package.compute_derivation_id(), action_id)])
append_records(keys, create_outputs)
if not wait_until(lambda: fetch_verdict() == "disputed", 60):
    raise RuntimeError(f"the verdict is {fetch_verdict()}, not disputed")
set_suspended(True)
append_records(keys[:2], lambda: serial_outputs, SERIAL_LEVEL)
append_records(keys[2:3], lambda: None, SERIAL_LEVEL)
time.sleep(5)
set_suspended(False)
append_records(keys[3:], lambda: serial_outputs, SERIAL_LEVEL)
wait_until(lambda: fetch_verdict() == "accepted", 20)
network.init_client("client")
status = network.run_json("why", "tool", home="client")["status"]
exit_with(int(fetch_verdict() != "accepted"), f"after three agreeing serial runs of four, the package is {status}")
