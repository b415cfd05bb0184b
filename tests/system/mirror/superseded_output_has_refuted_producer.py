#!/usr/bin/env python3
# Promise M7: an output is evicted only while another run can produce it, and returns on request.
# Trigger: a `sealed`, deterministic package is built against a speculative output that is then refuted. Its final action
# gives the same bytes, but the next release is published while that action runs. The mirrors later evict old outputs.
# Expected: the package, which installed from the superseded release, installs again.
# Got: it is lost. The refuted action is still its producer, and the mirrors evict that action's speculative input too.
# The trigger is random and depends on timing, so run the script more than once to confirm a fix.
# CONTROL=1 publishes the next release after the final actions have ended.
from concurrent.futures import ThreadPoolExecutor
from mirror_devnet import *

PAIR_COUNT = 16
# One run in three ends early with other bytes, so that some speculative outputs are refuted.
LIBRARY_SCRIPT = """if [ $(od -An -N1 -tu1 /dev/urandom) -lt 85 ]; then sleep 3; echo rare {0} >$out/file
else sleep 18; echo common {0} >$out/file; fi"""


def check_case(network):
    network.start_network("--slots", 32)
    mirrors = network.list_nodes("mirror")
    network.write_root_package("od", "sleep")
    network.publish_release("")
    open(f"{network.collection}/packages.toml", "w").write("".join(
        format_command_package(f"library-{index}", 1, LIBRARY_SCRIPT.format(index), "", 'profile = "isolated"')
        + format_command_package(f"application-{index}", 1, f"sleep 13; echo {index} >$out/file", f'build_dependencies = ["library-{index}"]')
        for index in range(PAIR_COUNT)))
    network.run_hearth("-q", "publish", network.collection, "--channel", "stable", must_succeed=True)
    # A refuted library is bound after two rounds of 18 s. The final action of its application then takes 13 s.
    time.sleep(62 if IS_CONTROL else 42)
    network.publish_release(format_synthetic_package("other", 1))
    time.sleep(15)
    install_package = lambda name: network.install_in_new_home(name, "--release", 3, timeout_seconds=50)
    results = {name: install_package(name) for name in (f"application-{index}" for index in range(PAIR_COUNT))}
    names = [name for name, result in results.items() if result.returncode == 0]
    require(names, "no package of the superseded release was accepted")
    network.restart_nodes(network.list_nodes("builder"), should_wipe=True)
    network.restart_nodes(mirrors, max_bound_bytes="1000 B")
    network.wait_for_health(mirrors)
    time.sleep(4)
    log_message("copies:", [len(network.list_holders(blob_id)) for name in names for blob_id in results[name].blob_ids])
    with ThreadPoolExecutor(PAIR_COUNT) as pool:
        lost_names = [name for name, result in zip(names, pool.map(install_package, names)) if result.returncode != 0]
    log_message(send_request(network.urls["scheduler-0"] + "/v1/status")[1].decode())
    for name in lost_names[:2]:
        log_message(network.run_hearth("status", name, "--release", 3).stdout)
    return not lost_names, f"{len(lost_names)} of {len(names)} packages that installed before the eviction no longer do: {lost_names}"


run_case(check_case)
