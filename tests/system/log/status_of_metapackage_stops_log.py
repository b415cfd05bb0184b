#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise: L9 (a request delays only its own kind), and docs/evidence.md#limits (a build graph may have 100,000 recipes).
# Trigger: the package `all` depends, through 40 groups, on 40,000 packages. A user runs `hearth status all` once.
# Expected: `status` exits 0, and another channel's appends keep getting receipts, with no gap over 2 s.
# CONTROL=1 asks for one of the groups.
from core_network import AppendProbe, MockedNetwork, Package, create_collection
from operator_network import IS_CONTROL, exit_with, summarize_result

PACKAGE_COUNT, GROUP_SIZE = 40_000, 1_000
MAX_GAP_SECONDS = 2

network = MockedNetwork(channels=("stable", "other"), has_mirror=False)
network.admit_operators(4)
packages = create_collection(PACKAGE_COUNT, base_count=1_500, dependency_count=3)
groups = [
    Package(f"group-{start}", dependencies=[package.name for package in packages[start : start + GROUP_SIZE]])
    for start in range(0, PACKAGE_COUNT, GROUP_SIZE)
]
network.publish_packages("stable", [*packages, *groups, Package("all", dependencies=[group.name for group in groups])])

probe = AppendProbe(network, "other")
result = network.run("status", groups[0].name if IS_CONTROL else "all", "--channel", "stable", check=False)
gap_seconds = probe.stop_probe()
exit_with(
    int(gap_seconds > MAX_GAP_SECONDS or result.returncode != 0),
    f"during one `hearth status PACKAGE`, no append of another channel got a receipt for {gap_seconds:.1f} s; {summarize_result(result)}",
)
