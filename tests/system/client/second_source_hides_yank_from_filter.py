#!/usr/bin/env python3
# CI: required
# Promise: C15 and B10; docs/developers.md: an install checks that "the log, if it answers within 1 s, knows of [...] no yank that the sources omit".
# Trigger: the mirrors are down and the log is healthy. The first source has an earlier release, whose `tool` does not depend on `library`.
#   The second has the latest checkpoint, but its index omits two yanks: that of `library`, and one of an earlier version of a build
#   dependency. The log is asked only about the packages of the first source's graph.
# Expected: the install exits 3 or 4.
# CONTROL=1 omits the first source.
from pathlib import Path

from hidden_advisories import hide_advisories
from package_devnet import *

MESSAGES = ("remote-code-execution", "miscompiles-loops")


def copy_mirror(network, name):
    source, destination = network.get_data_directory("mirror-0"), f"{network.work_directory}/{name}"
    head = open(f"{source}/evidence/head", "rb").read()
    subprocess.run(["cp", "-a", source, destination], check=False)
    open(f"{destination}/evidence/head", "wb").write(head)
    return destination


def edit_head(directory):
    head, leaves = (Path(directory, "evidence", name) for name in ("head", "leaves"))
    head.write_bytes(hide_advisories(head.read_bytes(), leaves.read_bytes(), MESSAGES))


def check_case(network):
    network.start_network("--operators", 3)
    build_dependency = 'build_dependencies = ["compiler"]'
    network.publish_release(format_synthetic_package("compiler", 1) + format_synthetic_package("tool", 1, extra_lines=build_dependency))
    old_sequence = network.get_latest_sequence()
    time.sleep(2)
    old_source = copy_mirror(network, "old-source")
    tool = format_synthetic_package("tool", 2, extra_lines=f'{build_dependency}\nruntime_dependencies = ["library"]')
    network.publish_release(format_synthetic_package("compiler", 2) + format_synthetic_package("library", 1) + tool)
    network.run_hearth("yank", "library", 1, "--channel", "stable", "--message", MESSAGES[0], must_succeed=True)
    network.run_hearth("yank", "compiler", 1, "--channel", "stable", "--release", old_sequence, "--message", MESSAGES[1], must_succeed=True)
    for name in network.list_nodes("builder"):
        network.stop_node(name)
    time.sleep(3)
    new_source = copy_mirror(network, "new-source")
    edit_head(new_source)
    for name in network.list_nodes("mirror"):
        network.stop_node(name)
    options = ["--source", new_source] if IS_CONTROL else ["--source", old_source, "--source", new_source]
    result = network.run_hearth("--home", network.create_home(*options), "install", "tool")
    output = format_output(result)
    require(result.returncode == 0 or result.returncode in (3, 4) and "yanked" in output, output)
    require("did not answer" not in output, output)
    return result.returncode != 0, f"install of a closure with the yanked library: exit status {result.returncode}: {output}"


run_case(check_case)
