#!/usr/bin/env python3
# Needs: disk, because its trigger is a move to a tmpfs
# Promise S10: after 12 runs with other bytes, an output "shows as `lost`".
# Trigger: the output of a superseded release is on no node, and each rebuild gives other bytes. A client requests it for 90 s.
# Expected: `status --release 2` counts it as lost.
# Got: after about 100 such runs it is still "accepted but not served by a mirror", and the install is still waiting.
# CONTROL=1 first publishes that recipe again, and asks for the status of that latest release.
from package_devnet import *


def check_case(network):
    for path in supersede_host_dependent_output(network, True):
        os.unlink(path)
    sequence = 4 if IS_CONTROL else 2
    if IS_CONTROL:
        network.publish_release(format_file_system_recipe(1), must_succeed=False, timeout_seconds=30)
    result = network.install_in_new_home("tool", "--release", sequence, timeout_seconds=90)
    run_count = sum(network.read_node_log(name).count("finished a run") for name in network.list_nodes("builder"))
    lost_count = network.get_status("--release", sequence)["progress"]["lost_count"]
    status = format_output(network.run_hearth("status", "--release", sequence))
    return result.returncode == 0 or lost_count > 0, f"{run_count} runs in all; install: exit status {result.returncode}; {status}"


run_case(check_case)
