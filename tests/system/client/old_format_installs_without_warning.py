#!/usr/bin/env python3
# Promise V4: under `default`, a build carries a forgery risk of at most 1e-7, whatever the scheduler and other domains do.
# Trigger: plain use. A release of format version 2, for which that bound does not hold, is installed after the upgrade.
# Expected: `install`, `why` or `audit` refuses the release, warns, or names its older format.
# Got: all exit 0 and say nothing, and `why` states the same risk as for a version 3 release.
# CONTROL=1 publishes with the current binary, so no notice is due.
from package_devnet import *


def check_case(network):
    network.binary = "hearth" if IS_CONTROL else os.environ["HEARTH_F65D1CA"]
    network.start_network()
    network.publish_release(format_synthetic_package("tool", 1))
    for name in network.urls:
        network.stop_node(name, signal.SIGTERM)
    network.binary = "hearth"
    for name in network.urls:
        network.start_node(name)
    network.wait_for_health(network.list_nodes("log") + network.list_nodes("mirror"), 90)
    home = network.create_home()
    results = [network.run_hearth("--home", home, *arguments) for arguments in (["install", "tool"], ["why", "tool"], ["audit"])]
    text = "".join(result.stdout + result.stderr for result in results)
    print(text)
    require(results[0].returncode in (0, 3), format_output(results[0]))
    has_notice = results[0].returncode == 3 or bool(re.search(r"warning|format|weaker|per draw|trust domain", text, re.I))
    return IS_CONTROL or has_notice, f"install, why and audit exited {[result.returncode for result in results]}; notice of an older format: {has_notice}"


run_case(check_case)
