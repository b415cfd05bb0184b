#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise: L9 (a request delays only its own kind), B6 (one channel's work does not stall other work), L5.
# Trigger: a channel has 20,000 packages, each with a build graph of 1,500. Over time, single files of 100 of them were
#   yanked (`VERSION+build.DIGITS`, which `hearth yank` writes for Debian packages). A user runs `hearth status` once.
# Expected: `status` exits 0, and another channel's appends keep getting receipts, with no gap over 3 s.
# CONTROL=1 yanks the versions of the same packages instead of their files.
import os
import random

from core_network import AppendProbe, MockedNetwork, Package
from operator_network import IS_CONTROL, exit_with, summarize_result

PACKAGE_COUNT, GRAPH_SIZE, YANK_COUNT = 20_000, 1_500, 100
MAX_GAP_SECONDS = 3

network = MockedNetwork(channels=("stable", "other"), has_mirror=False)
network.admit_operators(4)
generator = random.Random(1)
names = [f"p{index:05}" for index in range(PACKAGE_COUNT)]
packages = []
for index, name in enumerate(names):
    base_names = names[: min(index, GRAPH_SIZE)]
    packages.append(Package(name, dependencies={*base_names[-1:], *generator.sample(base_names, min(index, 5))}))
network.publish_packages("stable", packages)
versions = ["1" if IS_CONTROL else f"1+build.{os.urandom(8).hex()}" for _ in range(YANK_COUNT)]
network.append_submissions([network.sign_advisory("stable", name, version) for name, version in zip(names[-YANK_COUNT:], versions)])

probe = AppendProbe(network, "other")
result = network.run("status", "--channel", "stable", check=False)
gap_seconds = probe.stop_probe(100)
exit_with(
    int(gap_seconds > MAX_GAP_SECONDS or result.returncode != 0),
    f"during one `hearth status`, no append of another channel got a receipt for {gap_seconds:.1f} s; {summarize_result(result)}",
)
