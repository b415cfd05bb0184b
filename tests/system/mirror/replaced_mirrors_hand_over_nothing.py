#!/usr/bin/env python3
# Promises M5 and M15: accepted outputs have three copies, and a change of placement loses nothing.
# Trigger: one amendment replaces all three holders of an `isolated` output that builders no longer keep. The old mirrors
# run until all six are healthy. A reduction from six mirrors to three does the same to one blob in twenty.
# Expected: the new mirrors copy the output from the old ones, or the amendment is refused.
# Got: no node asks a mirror that the charter no longer lists, and the package shows as `lost`.
# CONTROL=1 replaces the mirrors with one amendment each.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.write_root_package("date")
    midnight = int(time.time()) + 15
    script = f"echo built on day $(($(date +%s) / {midnight})) >$out/file"
    network.publish_release(format_command_package("tool", 1, script, "", 'profile = "isolated"'), "--strict")
    (blob_id,) = network.install_in_new_home("tool").blob_ids
    require(time.time() < midnight, "the release took too long")
    time.sleep(midnight + 1 - time.time())
    old_urls, new_urls = [network.urls[name] for name in network.list_nodes("mirror")], [f"http://127.0.0.1:{9300 + index}" for index in range(3)]
    for index, url in enumerate(new_urls):
        try:
            if IS_CONTROL or index == 0:
                network.amend_mirror_urls(new_urls[:index + 1] + old_urls[index + 1:] if IS_CONTROL else new_urls)
        except SetupError as error:
            require(not IS_CONTROL, error)
            return network.install_in_new_home("tool").returncode == 0, f"the amendment was refused: {error}"
        name = network.add_node("mirror", 9300 + index, trust_file=network.trust_file, url=url)
        if IS_CONTROL:
            network.wait_for_health([name])
    network.restart_nodes(network.list_nodes("builder"))
    time.sleep(10)
    mirrors = network.list_nodes("mirror")
    if wait_until(lambda: all(network.get_health(name)[0] == 200 for name in mirrors), 120):
        log_message("all six mirrors are healthy; stopping the old ones. Holders:", network.list_holders(blob_id))
        for name in mirrors[:3]:
            network.stop_node(name, signal.SIGTERM)
    result = network.install_in_new_home("tool", timeout_seconds=15)
    status = " ".join(network.run_hearth("status").stdout.split())
    return result.returncode == 0 and " lost" not in status, f"install exits {result.returncode}; {status}"


run_case(check_case)
