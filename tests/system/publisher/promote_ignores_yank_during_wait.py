#!/usr/bin/env python3
"""Promise: U4. `promote` refuses if a package is yanked on the source channel only.

Trigger: `promote` waits for the rebuild of an output of `staging`. Meanwhile another package is yanked there.
Expected: exit status 3, and `stable` keeps tool 1.
Seen: seconds after the yank was acknowledged, `promote` exits 0, and `stable` installs the yanked version.
CONTROL=1 yanks before `promote` starts.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import mirror_devnet as base
from mirror_losses import delete_outputs, get_package


def check_case(network):
    network.start_network("--operators", 3)
    for channel, version, cpu_ms in [("stable", 1, 0), ("staging", 2, 3000)]:
        library = base.format_synthetic_package("library", version, 300_000 + version).replace("cpu_ms = 0", f"cpu_ms = {cpu_ms}")
        network.publish_release(library + base.format_synthetic_package("tool", version), "--strict", channel=channel)
    delete_outputs(network, [get_package(network, "library", "staging")["output"]["id"]])
    sequence = network.get_latest_sequence()
    yank_arguments = ["yank", "tool", "2", "--channel", "staging", "--message", "backdoor"]
    if base.IS_CONTROL:
        network.run_hearth(*yank_arguments, must_succeed=True)
    with ThreadPoolExecutor() as executor:
        promotion = executor.submit(network.run_hearth, "promote", "staging", "stable")
        time.sleep(2)
        if not base.IS_CONTROL:
            network.run_hearth(*yank_arguments, must_succeed=True)
        yank_time = time.monotonic()
        time.sleep(1)
        base.require(network.get_latest_sequence() == sequence, "promote did not wait")
        result = promotion.result()
    duration, install = time.monotonic() - yank_time, network.install_in_new_home("tool")
    return result.returncode == 3 and network.get_latest_sequence() == sequence, (
        f"promote exits {result.returncode}, {duration:.0f} s after the yank; "
        f"install from stable exits {install.returncode}: {base.get_last_line(install)}"
    )


base.run_case(check_case)
