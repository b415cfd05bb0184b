#!/usr/bin/env python3
# CI: required
"""Promise: O21 (a backup is incremental; docs/history.md: "A later backup writes only what is new").

Trigger: a log with about 4 MB of recipes is backed up, and again after each of 5 subscriptions of about 200 bytes.
Expected: the 5 later backups together add less than the size of the first.
CONTROL=1 appends nothing between the backups.
"""

import base64
import random
import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, exit_with

network = Network(mirror_count=1)
network.stop_nodes(*network.list_nodes("scheduler", "builder"))
generator = random.Random(1)
network.publish([create_package(f"package-{index}", description=base64.b64encode(generator.randbytes(750)).decode()) for index in range(4000)], wait_seconds=0)
time.sleep(5)
Path("backup").mkdir()


def create_backup():
    """Returns the size of the location afterwards."""
    network.run("replica", "backup", "backup", "--config", "network/log-1/config.toml")
    return sum(path.stat().st_size for path in Path("backup").rglob("*") if path.is_file())


sizes = [create_backup()]
for _ in range(5):
    if not IS_CONTROL:
        network.run("operator", "subscribe", "--root-key", "network/keys/operator-1.key")
    sizes.append(create_backup())
exit_with(int(sizes[-1] >= 2 * sizes[0]), f"bytes in the location after each backup: {sizes}")
