#!/usr/bin/env python3
# Needs: disk, because its trigger is a move to a tmpfs
# Promises M7 ("An evicted output returns on request") and B3.
# Trigger: a `sealed` recipe records the type of its build directory's file system, which sealing does not pin (like `cpuid`
# and the kernel). All operators agree. A later release exceeds max_bound_bytes, so every mirror evicts the output, and the
# builders drop it under max_output_bytes. The operators then move their data directories, intact, to another file system.
# No node loses a file by a fault.
# Expected: the old release still installs.
# Got: each rebuild gives other bytes, and the accepted output is on no node, permanently.
# CONTROL=1 keeps the default max_bound_bytes, so nothing is evicted.
from package_devnet import *


def check_case(network):
    holder_count = len(supersede_host_dependent_output(network, not IS_CONTROL))
    result = network.install_in_new_home("tool", "--release", 2, timeout_seconds=60)
    print(network.run_hearth("why", "tool", "--release", 2).stdout)
    status = format_output(network.run_hearth("status", "--release", 2))
    return result.returncode == 0, f"{holder_count} mirrors kept the output; install of the old release: exit status {result.returncode}; {status}"


run_case(check_case)
