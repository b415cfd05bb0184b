#!/usr/bin/env python3
# REGRESSION (works with 4ae497b). Promises M7 and O10.
# Trigger: a mirror of 100 MB with default settings has evicted most of 175 MB of history under 4ae497b, which its larger peers
#   keep. The network is upgraded. There is no fault.
# Expected: it stays healthy and stores the next release.
# Got: it copies the evicted history until its disk is full, and never evicts it.
# CONTROL=1 restarts the nodes with 4ae497b.
import mirror_devnet as base
from mirror_history import check_small_mirror

base.run_case(lambda network: check_small_mirror(network, 14, should_upgrade=not base.IS_CONTROL, should_delete_table=False))
