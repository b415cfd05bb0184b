#!/usr/bin/env python3
"""Promise: a fault costs only time. A builder takes commands again once its machine can run them.

Trigger: one of three builders restarts while its disk is nearly full. The space is freed after its probes of the sandbox.
CONTROL=1 leaves the disk empty.
Expected: a release of a command, which needs all three builders, becomes installable.
Seen: the builder takes no command until its next restart.
Cause: `probe_profiles` in hearth-builder/src/node.rs runs once, and treats a temporary error as a lack of support.
"""

import shutil
import signal
from pathlib import Path

import mirror_devnet as base


def check_case(network):
    network.start_network("--operators", 3)
    name = "builder-0"
    network.stop_node(name, signal.SIGTERM)
    network.mount_tmpfs(name, 600_000_000)
    filler_path = Path(network.get_data_directory(name), "filler")
    filler_path.write_bytes(bytes(0 if base.IS_CONTROL else shutil.disk_usage(filler_path.parent).free - 500_000))
    network.start_node(name)
    # A synthetic job needs no sandbox. The builder takes it only after its probes.
    network.publish_release(base.format_synthetic_package("first", 1, 100), timeout_seconds=60)
    base.require(base.IS_CONTROL or "refusing builds" in network.read_node_log(name), "no probe failed")
    filler_path.unlink()
    network.write_root_package("head")
    result = network.publish_release(base.format_command_package("tool", 1, "echo tool >$out/file"), must_succeed=False, timeout_seconds=45)
    return result.returncode == 0, f"publish --wait exits {result.returncode}: {base.get_last_line(result)}"


base.run_case(check_case)
