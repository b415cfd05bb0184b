#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4, S8 (a disputed output is rebuilt under `serial`, and becomes local only if those runs differ too), S2.
# Trigger: a package differs in parallel builds, and reproduces under `serial`. During the serial level, one of three builders
#   restarts while its disk is nearly full. The space is freed 45 s later, and the builder's next probe of the sandbox passes.
# Expected: the serial level waits for that builder, as it does for one that is offline or has host errors. The package is accepted.
# Got: the planner abandons the level after 30 s, although the serial runs agree. The package is permanently a local build.
# CONTROL=1 keeps the builder offline for those 45 s instead.
import shutil
from pathlib import Path

from package_devnet import *

OUTAGE_SECONDS = 45


def check_case(network):
    network.start_network("--operators", 3)
    name = "builder-2"
    network.stop_node(name, signal.SIGTERM)
    network.mount_tmpfs(name, 600_000_000)
    network.start_node(name)
    network.write_root_package("sleep")
    network.compile_program("stamp", STAMP_SOURCE)
    script = 'if [ "$JOBS" = 1 ]; then sleep 5; echo ordered; else stamp; fi >$out/result'
    open(f"{network.collection}/tool.toml", "w").write(format_command_package("tool", 1, script))
    network.run_hearth("publish", network.collection, "--channel", "stable", must_succeed=True)
    require(wait_until(lambda: "escalated" in network.run_hearth("status", "tool").stdout, 60, 0.3), "the action was not escalated")
    network.stop_node(name, signal.SIGTERM)
    # The builder has nothing left to evict, as after a longer shortage.
    for directory in ("scratch", "inputs", "derived"):
        subprocess.run(["rm", "-rf", f"{network.get_data_directory(name)}/{directory}"], check=True)
    filler_path = Path(network.get_data_directory(name), "filler")
    filler_path.write_bytes(bytes(shutil.disk_usage(filler_path.parent).free - 500_000))
    if not IS_CONTROL:
        network.start_node(name)
    time.sleep(OUTAGE_SECONDS)
    filler_path.unlink()
    if IS_CONTROL:
        network.start_node(name)
    network.run_hearth("status", "--wait", "--timeout", 90)
    print(network.read_node_log(name)[-3000:], network.run_hearth("why", "tool").stdout)
    package = network.get_status("tool")["package"]
    return package["status"] == "installable", f"the package is {package['status']}; the builder logged {network.read_node_log(name).count('refusing builds')} failed probes"


run_case(check_case)
