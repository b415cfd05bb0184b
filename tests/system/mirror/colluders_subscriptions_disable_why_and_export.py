#!/usr/bin/env python3
# CI: skipped, it needs 4 GB of temporary space
# Promises: A2, A7 and I11 (`why`, `export` and `export oci` answer), B2 (disagreements stay visible), B7, L14 (the entries are within every quota).
# Trigger: each of 40 colluders among 400 operators replaces its subscription 230 times, with 14.5 MB of its burst of 16 MiB.
# Expected: `why`, `info`, `export` and `export oci` of an installed package, which no colluder has touched, still exit 0.
# Got: each detailed bundle reads every subscription of the log's history, which exceeds the 512 MiB that one assembly may read.
#   Every mirror refuses these commands for every package and channel, permanently.
# CONTROL=1 appends one subscription for each colluder.
import struct

from colluder_network import COLLUDER_COUNT, ColluderNetwork
from core_network import encode_list
from harness import encode_string
from operator_network import IS_CONTROL, exit_with, summarize_result, wait_until

SUBSCRIPTION, SUBSCRIPTION_COUNT = 4, 1 if IS_CONTROL else 230

network = ColluderNetwork()
network.accept_application()
channels = encode_list(encode_string(f"{index:04}".ljust(59, "x")) for index in range(1_000))
admitted_count = 0
for sequence in range(1, SUBSCRIPTION_COUNT + 1):
    submissions = [
        network.sign_submission(SUBSCRIPTION, "subscription", 1, struct.pack("<IQ", operator_id, sequence) + channels, network.root_keys[operator_id])
        for operator_id in range(COLLUDER_COUNT)
    ]
    # A fix may refuse them.
    results = wait_until(lambda submissions=submissions: network.try_append(submissions), 60)
    if results is None:
        raise RuntimeError("no replica answered an append within 60 s")
    admitted_count += sum(isinstance(each, int) for each in results)
network.wait_for_mirror()
commands = ["why application", "info application", "export application", "export oci application --no-entrypoint --output-directory image"]
results = {command.partition(" application")[0]: network.run(*command.split(), home="first", check=False) for command in commands}
results["install"] = network.install_application("second")
exit_with(
    int(any(result.returncode for result in results.values())),
    f"after {admitted_count} subscriptions: " + "; ".join(f"{name}: {summarize_result(result)[:70]}" for name, result in results.items()),
)
