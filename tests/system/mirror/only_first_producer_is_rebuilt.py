#!/usr/bin/env python3
# Promises S10 and M6: a lost output is restored by a rebuild.
# Trigger: `application` was first built with an `isolated` tool that embeds the date. The tool was then made reproducible,
# and `application` was rebuilt to the same bytes. The mirrors then lose their disks; builders keep no outputs.
# Expected: the latest release, in which every action reproduces, becomes installable again.
# Got: `application` stays `lost`. Only the first action that ever produced the blob is run again, and it needs the old tool.
# CONTROL=1 leaves the first release out.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    network.write_root_package("date")
    application = format_command_package("application", 1, "echo application >$out/file", 'build_dependencies = ["tool"]')
    midnight = int(time.time()) + 20
    if not IS_CONTROL:
        script = f"echo built on day $(($(date +%s) / {midnight})) >$out/file"
        network.publish_release(format_command_package("tool", 1, script, "", 'profile = "isolated"') + application, "--strict")
        require(time.time() < midnight - 2, "the first release took too long")
    network.publish_release(format_command_package("tool", 2, "echo reproducible >$out/file") + application, "--strict")
    require(network.install_in_new_home("application").returncode == 0, "the install before the loss failed")
    time.sleep(max(0, midnight + 1 - time.time()))
    network.restart_nodes(mirrors, should_wipe=True)
    time.sleep(5)
    result = network.install_in_new_home("application", timeout_seconds=90)
    status = " ".join(network.run_hearth("status").stdout.split())
    return result.returncode == 0, f"install from the latest release: exit status {result.returncode}; {status}"


run_case(check_case)
