#!/usr/bin/env python3
# Promises B4 and S8 (a disputed output is rebuilt under `serial`, and only "failing that" bound as `Local`).
# Trigger: a package differs in parallel builds, and reproduces under `serial`, where it takes longer than the time limit of two of
# five operators. One of the three capable builders is offline for 90 s, as for a reboot.
# Expected: the serial level waits for it, and the package is accepted.
# Got: the planner abandons the level after 30 s, although both serial runs agree. The package is permanently `Local`.
# CONTROL=1 keeps that builder online.
from package_devnet import *


def check_case(network):
    network.start_network()
    network.restart_nodes(["builder-0", "builder-1"], **{"limits.timeout_seconds": 4})
    network.write_root_package("sleep")
    network.compile_program("stamp", STAMP_SOURCE)
    script = 'if [ "$JOBS" = 1 ]; then sleep 8; echo ordered; else stamp; fi >$out/result'
    open(f"{network.collection}/tool.toml", "w").write(format_command_package("tool", 1, script))
    if not IS_CONTROL:
        network.stop_node("builder-2", signal.SIGTERM)
    network.run_hearth("publish", network.collection, "--channel", "stable", "--wait", "--timeout", 90)
    if not IS_CONTROL:
        network.start_node("builder-2")
    network.run_hearth("status", "--wait", "--timeout", 120)
    print(network.run_hearth("why", "tool").stdout)
    return network.get_status()["progress"]["installable_count"] == 2, format_output(network.run_hearth("status"))


run_case(check_case)
