#!/usr/bin/env python3
# Needs: disk, because its trigger is a move to a tmpfs
# Promises B4 (acceptance "never hinges on one builder") and S8 (an output that does not reproduce is built locally).
# Trigger: three operators. A recipe records the type of its build directory's file system, which differs on one builder.
# Expected: the package is installable, at least as a local build.
# Got: it is `inconclusive`. Neither consent to a local build nor a waiver installs it or its dependent.
# CONTROL=1 has a fourth operator, and the same dissenter.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 4 if IS_CONTROL else 3)
    network.stop_node("builder-0", signal.SIGTERM)
    network.mount_tmpfs("builder-0", 4 << 30)
    network.start_node("builder-0")
    network.write_root_package("stat")
    network.publish_release(format_command_package("tool", 1, "stat -f -c %T . >$out/file-system"), must_succeed=False, timeout_seconds=240)
    log_message(network.run_hearth("why", "tool").stdout)
    result = network.install_in_new_home("tool", "--build-locally")
    require(result.returncode != 2, format_output(result))
    return result.returncode == 0, f"install: exit status {result.returncode}: {format_output(result)}"


run_case(check_case)
