#!/usr/bin/env python3
# CI: required
"""Promise: O9 (`fsck` exits 3 for a problem), O21 (a backup of a crashed replica holds every durable entry).

Trigger: one flipped bit in `raft/committed` of a crashed replica whose segments are intact.
Expected: `fsck log` reports a problem, or the damage is harmless and `replica backup` succeeds.
CONTROL=1 flips no bit.
"""

import signal
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

network = Network(mirror_count=1)
network.publish([create_package("example")])
options = ("--config", "network/log-1/config.toml")
for directory in ("first-backup", "backup"):
    Path(directory).mkdir()
# This waits until the replica has saved its committed position.
network.run("replica", "backup", "first-backup", *options)
network.stop_nodes("log-1", signal_number=signal.SIGKILL)
if not IS_CONTROL:
    path = Path("network/log-1/data/raft/committed")
    content = bytearray(path.read_bytes())
    content[len(content) // 2] ^= 1
    path.write_bytes(content)
check = network.run("fsck", "log", *options, check=False)
backup = network.run("replica", "backup", "backup", *options, check=False)
exit_with(int(check.returncode == 0 and backup.returncode != 0), f"fsck: {summarize_result(check)}; backup: {summarize_result(backup)}")
