#!/usr/bin/env python3
"""Promise: O9 (`fsck` checks a stopped replica, and exits 3 for a problem).

Trigger: the redeployed founders of a grown log serve a fork until replicas 4 and 5 return. The operator runs `fsck log` on a
founder that has then exited.
CONTROL=1 restarts the founders with their disks, so that no fork exists, and stops one.
Expected: `fsck log` exits 3 for a data directory from which the replica refuses to start.
Seen: it exits 0 with "Checked a log of size N", and the next start exits with "holds a fork of the log".
Cause: `check_directory` in hearth-log/src/fsck.rs does not call `layout::check_fork_marker`.
"""

import subprocess

import log_replicas as log
import log_recovery as base


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 5), log.Publisher(devnet)
    founders, added_replicas = replicas[:3], replicas[3:]
    log.append_advisory(replicas, publisher, "before-the-loss")
    log.stop_replicas(replicas)
    if log.IS_CONTROL:
        log.start_replicas(added_replicas)
        log.start_replicas(founders)
        devnet.wait_for_health()
        candidates = founders
    else:
        base.redeploy_founders(founders)
        base.acknowledges_append(founders, publisher, "after-the-loss", 30)
        log.start_replicas(added_replicas)
        candidates = log.wait_until(lambda: [each for each in founders if (each.data_directory / "forked").exists()], 60)
        if not candidates:
            raise RuntimeError("no founder detected a fork within 60 s")
    replica = candidates[0]
    log.stop_replicas([replica])
    command = ["hearth", "fsck", "log", "--config", replica.directory / "config.toml"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    is_forked = (replica.data_directory / "forked").exists()
    output = " ".join((result.stdout + result.stderr).split())
    return result.returncode == (3 if is_forked else 0), f"forked: {is_forked}; fsck log exits {result.returncode}: {output}"


log.run_case(check_promise)
