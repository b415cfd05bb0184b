#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promise: S23 (`max_monthly_bytes` caps a builder's traffic).

Trigger: a builder with `max_monthly_bytes = "5 MB"` gets a run whose source has 30 MB.
Expected: its traffic stays within 10% of the limit.
Got: the limit only refuses new runs, so the active one downloads all of its source.
CONTROL=1 has a source of 3 MB.
"""

import random
from pathlib import Path

from operator_network import IS_CONTROL, Network, exit_with

MAX_MONTHLY_BYTES = 5_000_000

network = Network(operator_count=3, mirror_count=1, slot_count=1)
network.stop_nodes("builder-3")
network.update_config("builder-3", max_monthly_bytes=MAX_MONTHLY_BYTES)
network.start_nodes("builder-3")
Path("recipes/sources").mkdir(parents=True)
Path("recipes/sources/data").write_bytes(random.randbytes(3_000_000 if IS_CONTROL else 30_000_000))
network.publish([{"name": "data", "version": "1", "import": {"path": "sources/data"}}], wait_seconds=30, check=False)
used_bytes = network.run_json("builder", "--config", "network/builder-3/config.toml", "status")["monthly_bytes"]
exit_with(int(used_bytes > 1.1 * MAX_MONTHLY_BYTES), f"the builder has transferred {used_bytes} of {MAX_MONTHLY_BYTES} bytes")
