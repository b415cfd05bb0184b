#!/usr/bin/env python3
# Promise: S12 ("the reference operator builds both levels of each dispute"), S6, V10.
# Trigger: the reference operator's builder is down for a few seconds, while a package that does not reproduce is disputed.
# Expected: after its return it builds the package, so a policy with a waiver for that operator installs it within 60 s.
# Got: it is never asked. The install exits 3 and demands a local build, also after the collection is published again.
import time
from partitioned_cluster import IS_CONTROL, format_synthetic_package, publish_packages, require_status_zero, run_case


def check_reference_operator(cluster):
    builder, policy_file = cluster.get_nodes("builder")[0], cluster.directory / "policy.toml"
    policy_file.write_text(f'version = 1\nbase = "default"\n[[waivers]]\nroot_key = "{cluster.operators["operator-0"]["root_key"]}"\n')
    options = ["--reference-operator", "operator-0", "--wait", "--timeout", 90]
    require_status_zero(publish_packages(cluster, format_synthetic_package("small", 1), *options))
    if not IS_CONTROL:
        builder.stop_process()
    time.sleep(4)
    text = format_synthetic_package("manual", 1, job_fields='cpu_ms = 0, output_bytes = 1000, nondeterminism_probability = 1.0, nondeterminism_kind = "unique"')
    require_status_zero(publish_packages(cluster, text, *options))
    if not IS_CONTROL:
        builder.start_process()
    time.sleep(3)
    require_status_zero(publish_packages(cluster, text + format_synthetic_package("small", 2), *options))
    start = time.time()
    while (result := cluster.run_command("install", "manual", "--policy", policy_file))[0] != 0 and time.time() < start + 60:
        time.sleep(2)
    outputs = require_status_zero(cluster.run_command("status", "manual"))["package"]["outputs"]
    record_count = sum("operator-0" in each["operators"] for each in outputs)
    return result[0] == 0, f"{time.time() - start:.0f} s later the reference operator has {record_count} records, and the install with its waiver exits {result[0]}: {result[2][:80]}"


run_case(check_reference_operator, operator_count=7, scheduler_count=1, mirror_count=3)
