#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise: `promote` publishes a release without regressions (docs/maintainers.md), and L9 (only an excess of requests gets 429),
#   at the brief's size of 60,000 packages.
# Trigger: `stable` has 60,000 accepted packages and one yank, of a version that no release holds any more. `staging` adds
#   one package. Another channel appends entries meanwhile, as builders do.
# Expected: `hearth promote staging stable` exits 0, at the latest in a second attempt after 40 s.
# CONTROL=1 omits the yank.
import time

from core_network import AppendProbe, MockedNetwork, Package, build_collection, create_collection
from operator_network import IS_CONTROL, exit_with, summarize_result

RETRY_DELAY_SECONDS = 40

network = MockedNetwork(channels=("stable", "staging", "other"), has_mirror=False)
network.admit_operators(4)
packages = create_collection(60_000, base_count=1_500, dependency_count=20)
network.publish_packages("stable", packages)
build_collection(network, packages)
network.publish_packages("staging", [*packages, Package("new")])
if not IS_CONTROL:
    network.append_submissions([network.sign_advisory("stable", packages[-1].name, "0.9")])

probe = AppendProbe(network, "other")
result = network.run("promote", "staging", "stable", check=False)
if result.returncode:
    time.sleep(RETRY_DELAY_SECONDS)
    result = network.run("promote", "staging", "stable", check=False)
exit_with(int(result.returncode != 0), f"`promote` of 60,000 accepted packages: {summarize_result(result)}")
