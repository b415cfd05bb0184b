#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: S12 ("Subscribers build every action of live releases, on idle slots"), B4.
# Trigger: a subscriber has one builder with one slot, the default, and 50 MB of free disk space. Five packages need 80 MB of scratch
#   space, so its runs of them end with host errors. The next release adds one instant package.
# Expected: the subscriber builds that package within 60 s, so a client whose policy names the subscriber installs it.
# Got: four failing actions fill the subscriber's window for good. It is idle between their retries, and gets no other action.
# CONTROL=1 has one such package instead of five. subscriber_window_fills_with_duplicates.sh sets the two variables.
import os, subprocess, time
from harness import require
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case, wait_until, write_root_package

FAILING_COUNT = 1 if IS_CONTROL else int(os.environ.get("FAILING_COUNT", 5))
PAUSE_COUNT = 0 if IS_CONTROL else int(os.environ.get("PAUSE_COUNT", 0))


def check_subscriber(cluster):
    planner, builder = cluster.find_planner(), cluster.get_nodes("builder")[3]
    require(wait_until(lambda: planner.get_status().get("online_operator_count") == 4, 60), "a builder is offline")
    subprocess.run(["mount", "-o", "remount,size=50m", builder.data_directory], check=True)
    cluster.require_success("operator", "subscribe", "stable", "--root-key", cluster.key_directory / "operator-3.key")
    write_root_package(cluster.directory / "collection", ("sh", "head"))
    text = "".join(f'[[package]]\nname = "large-{index}"\nversion = "1"\n'
                   f'command = {{ root = "root", script = "head -c 80000000 /dev/zero >scratch; echo {index} >$out/file" }}\n'
                   for index in range(FAILING_COUNT))
    require_status_zero(publish_packages(cluster, text, "--wait", "--timeout", 90))
    time.sleep(5)
    config_path = builder.directory / "config.toml"
    for command in ("pause", "resume") * PAUSE_COUNT:
        cluster.require_success("builder", command, "--config", config_path)
        time.sleep(1.5)
    # The subscriber gets no run for the quorum, as when the draw omits it.
    cluster.require_success("builder", "pause", "--config", config_path)
    time.sleep(1)
    require_status_zero(publish_packages(cluster, text + format_synthetic_package("small", 1), "--wait", "--timeout", 60))
    cluster.require_success("builder", "resume", "--config", config_path)
    policy_path = cluster.directory / "policy.toml"
    policy_path.write_text(f'version = 1\nbase = "default"\n[[rules]]\nname = "own"\nthreshold = 1\nroot_keys = ["{cluster.operators["operator-3"]["root_key"]}"]\n')
    start, results = time.time(), []

    def install_package():
        results.append(cluster.run_command("install", "small", "--channel", "stable", "--policy", policy_path))
        return results[-1][0] == 0

    has_held = wait_until(install_package, 60, 2)
    error_count = (builder.directory / "node.log").read_text().count("abandoned a run")
    return has_held, f"the install exits {results[-1][0]} after {time.time() - start:.0f} s; the subscriber had {error_count} host errors"


run_case(check_subscriber, operator_count=4, scheduler_count=1, mirror_count=3, slot_count=1, has_firewall=False)
