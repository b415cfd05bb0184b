#!/usr/bin/env python3
# Promise S10: an output that no rebuild restores is reported as `lost`.
# Trigger: every mirror loses the output of `library`, which no rebuild reproduces, and `status` calls it lost.
# Expected: `install library` exits 4 within 30 s, and names the loss.
# Got: it waits for 130 s, and advises a retry in a few minutes.
# CONTROL=1 keeps the output.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.write_root_package("date")
    midnight = int(time.time()) + 15
    script = f"echo built on day $(($(date +%s) / {midnight})) >$out/data"
    network.publish_release(format_command_package("library", 1, script, "", 'profile = "isolated"'), "--strict")
    (blob_id,) = network.install_in_new_home("library").blob_ids
    require(time.time() < midnight, "the release took too long")
    time.sleep(midnight + 1 - time.time())
    if not IS_CONTROL:
        mirrors = network.list_nodes("mirror")
        for name in mirrors:
            network.stop_node(name)
            os.remove(network.get_blob_path(name, blob_id))
        network.restart_nodes(mirrors)
        require(wait_until(lambda: "lost" in network.run_hearth("status").stdout.lower(), 120, 1), "the output is not lost")
    home, start_time = network.create_home(), time.monotonic()
    result = network.run_hearth("-q", "--home", home, "install", "library", timeout_seconds=150)
    duration = time.monotonic() - start_time
    is_expected = result.returncode == 0 if IS_CONTROL else result.returncode == 4 and "is lost" in result.stderr
    return is_expected and duration < 30, f"install: exit status {result.returncode} after {duration:.1f} s: {result.stderr}"


run_case(check_case)
