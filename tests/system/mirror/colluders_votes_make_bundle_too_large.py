#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promises: B3 (an accepted result stays accepted), B7, V8 (colluders alone cannot fail a reproducible output).
# Trigger: the build graph of `application` has 60 packages with 240 outputs, of which one each is honestly nondeterministic.
#   The 40 colluders among 400 operators append a success and a failure at both levels of each, before the honest operators vote.
# Expected: a new client installs `application`.
# Got: a bundle must hold every vote before a binding. It exceeds 128 MiB, so every mirror refuses it.
# CONTROL=1 omits the colluders' votes.
import os
import struct

from colluder_network import ColluderNetwork
from core_network import Package
from operator_network import IS_CONTROL, exit_with, summarize_result

ACTION_COUNT, OUTPUT_COUNT = 60, 240


def create_blob():
    return os.urandom(32) + struct.pack("<Q", 100)


network = ColluderNetwork()
names = [f"part-{index:03}".ljust(120, "x") for index in range(OUTPUT_COUNT - 1)]
suites = [Package(f"suite-{index:02}", output_names=names) for index in range(ACTION_COUNT)]
action_ids = [suite.compute_action_id() for suite in suites]
network.publish_packages("stable", suites)
network.schedule_actions((suite.compute_derivation_id(), suite.compute_action_id()) for suite in suites)
colluder_keys, outputs = [] if IS_CONTROL else network.colluder_keys, [(name, create_blob()) for name in ["out", *names]]
for level in (0, 1):
    network.append_submissions(
        [network.sign_record(key, action_id, outcome, level) for action_id in action_ids for key in colluder_keys for outcome in (None, outputs)]
    )
    network.append_submissions(
        [network.sign_record(key, action_id, [("out", network.blob), (names[0], create_blob())], level) for action_id in action_ids for key in network.honest_keys]
    )
network.wait_until_accepted(action_ids[-1])
network.bind_application(suites)
result = network.install_application("client")
exit_with(int(result.returncode != 0), f"with the votes of {len(colluder_keys)} colluders, the install of the accepted package gave {summarize_result(result)}")
