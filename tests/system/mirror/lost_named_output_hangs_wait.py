#!/usr/bin/env python3
# Promises S10 and U3: after 12 rebuilds with other bytes an output shows as `lost`, and `--wait` ends once every package
# has a result.
# Trigger: every mirror loses `library:data`, a runtime dependency of `application` that no rebuild reproduces.
# Expected: `status` reports the loss, and `status --wait` returns.
# Got: `application` stays "accepted but not served by a mirror" with no reason, and `status --wait` never returns.
# CONTROL=1 puts the same file in the output `out`.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.write_root_package("date")
    midnight = int(time.time()) + 15
    script = f"echo built on day $(($(date +%s) / {midnight})) >$out/data; echo code >$out/code"
    dependency, outputs = ("library", "") if IS_CONTROL else ("library:data", 'outputs = { data = ["data"] }')
    network.publish_release(
        format_command_package("library", 1, script, outputs, 'profile = "isolated"')
        + format_command_package("application", 1, "echo application >$out/file", f'runtime_dependencies = ["{dependency}"]'), "--strict")
    (blob_id,) = network.install_in_new_home(dependency).blob_ids
    require(time.time() < midnight, "the release took too long")
    time.sleep(midnight + 1 - time.time())
    mirrors = network.list_nodes("mirror")
    for name in mirrors:
        network.stop_node(name)
        os.remove(network.get_blob_path(name, blob_id))
    network.restart_nodes(mirrors)
    time.sleep(5)
    result = network.run_hearth("-q", "status", "--wait", "--timeout", 90)
    require(not network.list_holders(blob_id), "the output was restored")
    status = " ".join(network.run_hearth("status").stdout.split())
    return result.returncode != 4 and "lost" in status.lower(), f"status --wait exits {result.returncode}; {status}"


run_case(check_case)
