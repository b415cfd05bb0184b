#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise: `promote` refuses a release with regressions with exit status 3 and names them, and `status` reports on a release
#   (docs/maintainers.md), also during the brief's rebuild of 40,000 packages (B6). The promotion of a replacement needs
#   the same report. L9: only an excess of requests gets 429.
# Trigger: `stable` has 60,000 accepted packages. `staging` changes libraries with about 40,000 dependents, and is not built
#   yet. Another channel appends entries meanwhile, as builders do.
# Expected: `hearth promote staging stable` exits 3, and `hearth status --channel staging` then exits 0.
# CONTROL=1 changes one library, with about 800 dependents.
import time

from core_network import AppendProbe, MockedNetwork, Package, build_collection, create_collection
from operator_network import IS_CONTROL, exit_with, summarize_result

CHANGED_COUNT = 1 if IS_CONTROL else 80

network = MockedNetwork(channels=("stable", "staging", "other"), has_mirror=False)
network.admit_operators(4)
packages = create_collection(60_000, base_count=1_500, dependency_count=20)
network.publish_packages("stable", packages)
build_collection(network, packages)
network.publish_packages("staging", [*(Package(each.name, "2") for each in packages[:CHANGED_COUNT]), *packages[CHANGED_COUNT:]])
time.sleep(5)

probe = AppendProbe(network, "other")
promotion = network.run("promote", "staging", "stable", check=False)
status = network.run("status", "--channel", "staging", check=False)
exit_with(
    int((promotion.returncode, status.returncode) != (3, 0)),
    f"`promote`: {summarize_result(promotion)}; the next `status`: {summarize_result(status)}",
)
