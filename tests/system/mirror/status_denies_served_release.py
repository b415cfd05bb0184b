#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: docs/maintainers.md#read-the-status and docs/evidence.md (a package is `installable` if "a mirror serves its whole closure").

Trigger: a finished release has 30,000 packages, and one is yanked. 100 users run `hearth status` at once.
With PACKAGE_COUNT=60000, 30 users suffice, and with 120000, seven.
Expected: each reports the packages as installable, or fails because it does not know. Every mirror is healthy and installs succeed.
Seen: several exit 0 with "0 of 30000 packages installable, 30000 accepted but not served by a mirror". Each command makes all three mirrors
read the whole release, a mirror runs two such requests and refuses the others after 2 s, and the client takes a refusal for "not served".
CONTROL=1 runs three commands one after the other, and omits the yank.
"""

from concurrent.futures import ThreadPoolExecutor

from crowd_installs import *

PACKAGE_COUNT, USER_COUNT = get_setting("PACKAGE_COUNT", 30_000), 3 if IS_CONTROL else get_setting("USER_COUNT", 100)


def check_case(network):
    network.start_network("--operators", 3, "--slots", 32)
    mirrors = network.list_nodes("mirror")
    network.publish_release("".join(format_synthetic_package(f"package-{index}", 1, 100) for index in range(PACKAGE_COUNT)), timeout_seconds=400)
    if not IS_CONTROL:
        network.run_hearth("yank", "--channel", "stable", "package-0", 1, "-m", "It crashes.", must_succeed=True)
    network.wait_for_health(mirrors, 60)
    start_cpu_seconds = sum(read_cpu_seconds(network.pids[name]) for name in mirrors)
    with ThreadPoolExecutor(1 if IS_CONTROL else USER_COUNT) as executor:
        results = list(executor.map(lambda _: network.run_hearth("-q", "status"), range(USER_COUNT)))
    cpu_seconds = sum(read_cpu_seconds(network.pids[name]) for name in mirrors) - start_cpu_seconds
    require(network.install_in_new_home("package-1").returncode == 0, "an install failed")
    denials = [result for result in results if result.returncode == 0 and "not served by a mirror" in result.stdout]
    return not denials, (f"{len(denials)} of {USER_COUNT} commands deny that a mirror serves the release, for {cpu_seconds:.0f} s of the mirrors' CPU; "
                         f"health {[network.get_health(name)[0] for name in mirrors]}; {format_output((denials or results)[0])[:200]}")


run_case(check_case)
