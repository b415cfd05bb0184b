#!/usr/bin/env python3
# Needs: disk, because its trigger is a move to a tmpfs
# Promises B4 and U3 (`--wait` exits 0 once every package has a result or a known reason).
# Trigger: a library is bound as `Local`. Its self-test later fails on every builder, here because they have moved to another
# file system. A release adds a dependent.
# Expected: the dependent gets a result (failed or blocked), and `publish --wait` ends.
# Got: each run is a host error and is retried without end. Nothing is signed, and `publish --wait` times out.
# CONTROL=1 only empties the builders' directories.
from package_devnet import *


def check_case(network):
    network.start_network()
    network.write_root_package("stat", "cat")
    network.compile_program("stamp", STAMP_SOURCE)
    recipes = format_command_package("library", 1, 'stamp >$out/stamp; [ "$(stat -f -c %T .)" != tmpfs ] || { echo self-test failed; exit 1; }')
    network.publish_release(recipes)
    require("local" in network.run_hearth("status", "library").stdout, "the library is not local")
    for name in network.list_nodes("builder"):
        network.stop_node(name, signal.SIGTERM)
        shutil.rmtree(network.get_data_directory(name))
        os.mkdir(network.get_data_directory(name))
        if not IS_CONTROL:
            network.mount_tmpfs(name, 4 << 30)
        network.start_node(name)
    recipes += format_command_package("application", 1, "echo application >$out/result", 'runtime_dependencies = ["library"]')
    result = network.publish_release(recipes, must_succeed=False, timeout_seconds=120)
    error_count = sum(network.read_node_log(name).count("the local build of library failed") for name in network.list_nodes("builder"))
    status = format_output(network.run_hearth("status", "application"))
    return result.returncode in (0, 3), f"publish --wait --timeout 120: exit status {result.returncode}; {error_count} host errors; {status}"


run_case(check_case)
