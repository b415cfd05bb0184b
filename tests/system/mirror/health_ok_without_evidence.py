#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise M8: "/health answers 503 while the mirror lags behind the log".
# Trigger: a running mirror loses evidence/leaves and discards its evidence. The replicas are then paused, which stands for a long rebuild.
# Expected: /health answers 503 while the mirror serves no log entry.
# Got: 200 until its last checkpoint is 30 s old, while every install from it exits 4.
# CONTROL=1 leaves the file intact.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    network.publish_release(format_synthetic_package("package", "1"))
    network.wait_for_health(["mirror-0"])
    install_package = lambda: network.install_in_new_home("package", "--source", network.urls["mirror-0"], "--no-mirrors")
    require(wait_until(lambda: install_package().returncode == 0, 30), "the package is not installable from mirror-0")
    if not IS_CONTROL:
        os.remove(network.get_data_directory("mirror-0") + "/evidence/leaves")
        require(wait_until(lambda: network.get_evidence_size("mirror-0") == 0, 30, 0.01), "mirror-0 keeps its evidence")
    for name in network.list_nodes("log"):
        os.kill(network.pids[name], signal.SIGSTOP)
    time.sleep(5)
    health, size = network.get_health("mirror-0"), network.get_evidence_size("mirror-0")
    result = install_package()
    return health[0] != 200 or result.returncode == 0, (f"mirror-0 serves {size} of {network.get_evidence_size('mirror-1')} log entries, "
                                                        f"/health answers {health}, and an install from it exits {result.returncode}")


run_case(check_case)
