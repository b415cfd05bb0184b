#!/usr/bin/env python3
# Promise: S12 ("A subscriber builds every action of its channels"), U10 (--keep-previous).
# Trigger: no fault. Release 3 follows release 2, with --keep-previous, while release 2 is still being built.
# Expected: the subscriber builds every action of release 2, so a client whose policy names the
#   subscriber can install that release within 60 s.
# Got: the subscriber builds only what the draw gave it. Its slots are idle, and the other packages stay `below_policy`.
import time
from partitioned_cluster import IS_CONTROL, publish_packages, require_status_zero, run_case, write_root_package

NAMES = [f"program{index}" for index in range(16)]


def format_packages(version):
    return "".join(f'[[package]]\nname = "{name}"\nversion = "{version}"\ncommand = {{ root = "root", script = "sleep 1; echo {name} {version} >$out/file" }}\n' for name in NAMES)


def check_subscriber(cluster):
    policy_file = cluster.directory / "policy.toml"
    policy_file.write_text('version = 1\nbase = "default"\n[[rules]]\nname = "rebuilder"\nthreshold = 1\n'
                           f'root_keys = ["{cluster.operators["operator-0"]["root_key"]}"]\n')
    cluster.require_success("operator", "subscribe", "stable", "--root-key", cluster.key_directory / "operator-0.key")
    write_root_package(cluster.directory / "collection")
    require_status_zero(publish_packages(cluster, "", "--wait", "--timeout", 60))
    require_status_zero(publish_packages(cluster, format_packages(1)))
    if not IS_CONTROL:
        require_status_zero(publish_packages(cluster, format_packages(2), "--keep-previous"))
    cluster.require_success("status", "--release", 2, "--wait", "--timeout", 120)
    start, refused_names = time.time(), NAMES
    while refused_names and time.time() < start + 60:
        time.sleep(3)
        refused_names = [name for name in refused_names if cluster.run_command("install", name, "--release", 2, "--policy", policy_file)[0] != 0]
    latest_status = cluster.run_command("install", *NAMES, "--policy", policy_file, "--profile", "latest")[0]
    return not refused_names, (f"{time.time() - start:.0f} s after release 2 was built, {len(refused_names)} of {len(NAMES)} packages lack the subscriber's record; "
                               f"an install of the latest release exits {latest_status}")


run_case(check_subscriber, operator_count=7, scheduler_count=1, mirror_count=3)
