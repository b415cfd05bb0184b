#!/usr/bin/env python3
# Promises C8 ("A seen yank holds for all profiles until its withdrawal") and O10.
# Trigger: a client of f65d1ca has seen the yank of an installed package. After the client's upgrade, its first query is
# `why --trust-file OTHER`, about another network.
# Expected: `list` still marks the package as yanked.
# Got: the migration moves the yanks into the other network's state and deletes the old file, so the mark is lost.
# CONTROL=1 queries the client's own network.
from package_devnet import *


def check_case(network):
    network.binary = os.environ["HEARTH_F65D1CA"]
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", 1))
    network.run_hearth("install", "tool", must_succeed=True)
    network.run_hearth("yank", "tool", 1, "--channel", "stable", "--message", "deletes files", must_succeed=True)

    def is_marked():
        return "yanked" in format_output(network.run_hearth("list", must_succeed=True))

    require(wait_until(lambda: network.run_hearth("upgrade") and is_marked(), 30, 1), "the old client did not see the yank")
    network.binary = "hearth"
    require(is_marked(), "the new client does not read the old yank")
    other_directory = f"{network.work_directory}/other"
    network.run_hearth("devnet", "--directory", other_directory, "up", "--operators", 3, must_succeed=True)
    log_message(format_output(network.run_hearth("why", "hello", "--trust-file", network.trust_file if IS_CONTROL else f"{other_directory}/trust.toml", "--channel", "stable")))
    network.run_hearth("devnet", "--directory", other_directory, "down")
    return is_marked(), f"list after the query: {format_output(network.run_hearth('list'))}"


run_case(check_case)
