#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4, S2 (no scheduled action is given up), S3 (a small release waits behind no rebuild), and the isolation of channels.
# Trigger: 60 packages depend on 35 local packages whose recipes have 60 kB, below the limit of 64,000 bytes. Each builder has 40 slots.
# Expected: the release is built, and so is one instant package on another channel.
# Got: each assignment repeats the recipes of its local inputs, so the response to a poll has 84 MB. The builder refuses over 64 MiB, and the
#   dispatcher repeats the same response, so no builder gets a run of any channel.
# CONTROL=1 uses recipes of 20 kB.
from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

RECIPE_BYTES, LIBRARY_COUNT, APPLICATION_COUNT, SLOT_COUNT = 20_000 if IS_CONTROL else 60_000, 35, 60, 40

network = Network(operator_count=3, slot_count=SLOT_COUNT, options=["--channel=stable", "--channel=other"])
variation = {"nondeterminism_probability": 1.0, "nondeterminism_kind": "unique"}
# The long version stands for a long script.
libraries = [create_package(f"library-{index}", "1" * RECIPE_BYTES, variation, skip_serial=True) for index in range(LIBRARY_COUNT)]
network.publish(libraries)
names = [library["name"] for library in libraries]
applications = [create_package(f"application-{index}", synthetic={"embedded_dependencies": []}, build_dependencies=names) for index in range(APPLICATION_COUNT)]
own_result = network.publish(libraries + applications, wait_seconds=45, check=False)
other_result = network.publish([create_package("tool")], channel="other", wait_seconds=45, check=False)
exit_with(
    int(bool(own_result.returncode or other_result.returncode)),
    f"the release gave {summarize_result(own_result)}; one instant package on another channel then gave {summarize_result(other_result)}",
)
