#!/usr/bin/env python3
# Promises M7, O10 and B3: mirrors keep to max_bound_bytes by evicting old outputs, and new results become installable.
# Trigger: three mirrors of 100 MB with default settings have evicted history under 4ae497b. After the upgrade, a user
# installs each old release, as in a bisection. No key is needed.
# Expected: later releases become installable, as they do under 4ae497b.
# Got: a restored output of the earlier sandbox is never evicted again. Every disk stays full, and no release is installable.
# CONTROL=1 restarts the nodes with 4ae497b.
import mirror_devnet as base
from mirror_history import check_new_releases, create_evicted_history


def check_case(network):
    for sequence in reversed(create_evicted_history(network, not base.IS_CONTROL)):
        result = network.install_in_new_home("tool", "--release", sequence, timeout_seconds=15)
        base.log_message(f"install of release {sequence} exits {result.returncode}")
        if result.returncode:
            break
    return check_new_releases(network)


base.run_case(check_case)
