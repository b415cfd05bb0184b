#!/usr/bin/env python3
# CI: required
# REGRESSION (works with 4ae497b). Promise O9: `fsck` exits 3 for a problem in the directory.
# Trigger: `fsck mirror` checks an intact mirror while TMPDIR has less space than blobs.redb takes.
# Expected: exit status 0, or 1 for a check that could not run.
# Got: exit status 3, "found 1 problem", and a hint to repair "the damaged data".
# CONTROL=1 gives TMPDIR 100 MB.
import os
import signal
import subprocess
import time

import mirror_devnet as base


def check_case(network):
    network.start_network("--operators", 3)
    time.sleep(3)
    network.wait_for_health(["mirror-0"])
    network.stop_node("mirror-0", signal.SIGTERM)
    directory = f"{network.work_directory}/temporary"
    os.mkdir(directory)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m" if base.IS_CONTROL else "size=16k", "tmpfs", directory], check=True)
    network.mounts.append(directory)
    os.environ["TMPDIR"] = directory
    result = network.run_hearth("fsck", "mirror", "--config", network.get_config_path("mirror-0"))
    return result.returncode != 3, f"fsck exits {result.returncode}: {' '.join((result.stdout + result.stderr).split())}"


base.run_case(check_case)
