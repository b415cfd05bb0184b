#!/usr/bin/env python3
# CI: skipped, it depends on timing
"""Promise: a planner hands over only to a node that can do better (S14, docs/scheduler-rules.md#failures).

Trigger: the log's leader answers, but takes over 6 s to commit, for every scheduler alike. The script delays each fsync and
fdatasync of every replica by 3 s, while 30 chains of packages are being built. No scheduler or link fails.
Expected: the planner changes at most once in 60 s.
CONTROL=1 delays no call.
"""
# Tier: timed

from mirror_devnet import *

DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", "3"))
CHAIN_COUNT = 30


def count_takeovers(network):
    return sum(network.read_node_log(name).count("this node is now the planner") for name in network.list_nodes("scheduler"))


def list_log_lines(network, role, text):
    return [line for name in network.list_nodes(role) for line in network.read_node_log(name).splitlines() if text in line]


def check_case(network):
    network.start_network("--operators", 5, "--schedulers", 3)
    chain = [format_synthetic_package(f"link-{index}", 1) for index in range(CHAIN_COUNT)]
    chain += [format_synthetic_package(f"link-{index}", 1, extra_lines=f'build_dependencies = ["link-{index - CHAIN_COUNT}"]') for index in range(CHAIN_COUNT, 3000)]
    open(f"{network.collection}/packages.toml", "w").writelines(chain)
    network.run_hearth("-q", "publish", network.collection, "--channel", "stable", must_succeed=True)
    time.sleep(1)
    earlier_count = count_takeovers(network)
    injection = [] if IS_CONTROL else ["-e", f"inject=fdatasync,fsync:delay_enter={int(DELAY_SECONDS * 1000)}ms"]
    for name in network.list_nodes("log"):
        command = ["strace", "-f", "-qq", "-o", os.devnull, "-p", str(network.pids[name]), "-e", "trace=fdatasync,fsync", *injection]
        network.start_process(f"tracer-{name}", command)
    time.sleep(60)
    require(all(child.poll() is None for child in network.children.values()), "strace has exited")
    change_count = count_takeovers(network) - earlier_count
    causes = [line.split("planner: ")[1] for line in list_log_lines(network, "scheduler", "no longer the planner")]
    return change_count <= 1, f"the planner changed {change_count} times in 60 s, with the causes {sorted(set(causes))}"


run_case(check_case)
