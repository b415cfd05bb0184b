#!/usr/bin/env python3
# REGRESSION (works with 4ae497b). Promises M5 (`blobs.redb` can be deleted), M7 and O10.
# Trigger: a mirror of 100 MB with default settings has evicted history under 4ae497b, which its larger peers keep. After the
#   upgrade, its blobs.redb is deleted. All of its blobs are intact.
# Expected: it becomes healthy and stores the next release.
# Got: it copies the evicted history until its disk is full, and never evicts it.
# CONTROL=1 keeps the table. KEEP_VERSION=1 deletes it without the upgrade.
import os

import mirror_devnet as base
from mirror_history import check_small_mirror

base.run_case(lambda network: check_small_mirror(network, 7, should_upgrade="KEEP_VERSION" not in os.environ, should_delete_table=not base.IS_CONTROL))
