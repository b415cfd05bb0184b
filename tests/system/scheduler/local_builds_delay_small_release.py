#!/usr/bin/env python3
# Promise: S15 ("Other actions and releases are unaffected"), S3 (channels share slots fairly), B6.
# Trigger: 100 instant builds on `staging` depend on a local library that takes 40 s, and the machines lack it (here because
#   their data directories are new). CONTROL=1 makes the library reproducible.
# Expected: a release of one package on `stable` gets a slot, and is installable within 15 s.
# Got: it waits until the machines have built the library, although three of each machine's four slots only wait for it.
import time
from overload_cluster import *


def format_package(name, dependency, script):
    return f'[[package]]\nname = "{name}"\nversion = "1"\nbuild_dependencies = ["{dependency}"]\ncommand = {{ root = "root", script = "{script}" }}\n'


def check_small_release(cluster):
    write_root_package(cluster.directory / "collection")
    nondeterminism = "" if IS_CONTROL else ', nondeterminism_probability = 1.0, nondeterminism_kind = "unique"'
    text = format_synthetic_package("generator", 1, job_fields="cpu_ms = 0, output_bytes = 100" + nondeterminism)
    text += format_package("library", "generator", "sleep 40; cat /pkg/generator /pkg/generator/* >$out/file || true")
    require_status_zero(publish_packages(cluster, text, "--wait", "--timeout", 200, channel="staging"))
    # These set the mean build time, as the many short packages of a collection do.
    text += "".join(format_synthetic_package(f"tool-{index}", 1) for index in range(300))
    require_status_zero(publish_packages(cluster, text, "--wait", "--timeout", 60, channel="staging"))
    local_count = cluster.require_success("status", "--channel", "staging")["progress"]["needs_local_build_count"]
    if local_count != (0 if IS_CONTROL else 2):
        raise SetupError(f"{local_count} packages are local")
    for builder in cluster.get_nodes("builder"):
        builder.stop_process(signal.SIGTERM)
        subprocess.call(["find", builder.data_directory, "-mindepth", "1", "-delete"])
        builder.start_process()
    idle_seconds = [time_small_release(cluster, 60) for _ in range(2)][-1]
    text += "".join(format_package(f"application-{index}", "library", "echo >$out/file") for index in range(100))
    require_status_zero(publish_packages(cluster, text, channel="staging"))
    time.sleep(5)
    print(cluster.get_nodes("scheduler")[0].get_status())
    seconds = time_small_release(cluster, 90)
    return seconds <= 15, f"the release on `stable` took {seconds} s beside the rebuild of `staging`, and {idle_seconds} s on the idle network"


run_case(check_small_release, operator_count=4, scheduler_count=1, mirror_count=3, slot_count=4)
