#!/usr/bin/env python3
# Promise: S15 (in a day, differences propagate to at most a tenth of a release, or `min_propagation_budget`).
# Trigger: 60 dependents that do not embed a local library finish first. Then a wide layer that embeds it becomes ready.
#   CONTROL=1 gives the first 60 no local input. BUDGET=1000 WIDTH=3000 uses the default budget.
# Expected: at most BUDGET (50) packages of the layer of WIDTH (400) become local.
# Got: all of them do.
import time
from overload_cluster import *

BUDGET, WIDTH, TOOL_COUNT = get_setting("BUDGET", 50), get_setting("WIDTH", 400), 60
JOB = "cpu_ms = 0, output_bytes = 100"


def check_budget(cluster):
    tools = [f"tool-{index}" for index in range(TOOL_COUNT)]
    packages = [format_synthetic_package("library", 1, job_fields=JOB + ', nondeterminism_probability = 1.0, nondeterminism_kind = "unique"')]
    packages += [format_synthetic_package(name, 1, "" if IS_CONTROL else 'build_dependencies = ["library"]', JOB + ", embedded_dependencies = []") for name in tools]
    packages += [format_synthetic_package("toolchain", 1, f"build_dependencies = {json.dumps(tools)}", "cpu_ms = 500, output_bytes = 100")]
    packages += [format_synthetic_package(f"application-{index}", 1, 'build_dependencies = ["library", "toolchain"]', JOB) for index in range(WIDTH)]
    budget = max(BUDGET, len(packages) // 10)
    require_status_zero(publish_packages(cluster, "".join(packages)))
    replica, sizes, deadline = cluster.get_nodes("log")[0], [], time.monotonic() + 280
    while (len(sizes) < 12 or sizes[-1] != sizes[-12]) and time.monotonic() < deadline:
        time.sleep(1)
        sizes.append(replica.get_status().get("log_size", -len(sizes)))
    progress = cluster.require_success("status")["progress"]
    print(progress)
    propagated_count = progress["needs_local_build_count"] - 1
    if propagated_count < 1:
        raise SetupError("no difference propagated")
    return propagated_count <= budget, f"{propagated_count} of {len(packages)} packages became local by propagation, with a budget of {budget}"


run_case(check_budget, operator_count=5, scheduler_count=1, mirror_count=3, slot_count=4, scheduler_policy=f"min_propagation_budget = {BUDGET}")
