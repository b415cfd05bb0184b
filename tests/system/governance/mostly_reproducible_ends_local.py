#!/usr/bin/env python3
# CI: required
# Promise S8, and docs/scheduler.md#disputes (a few unlucky runs must not make a mostly reproducible package local).
# Trigger: plain use. Five operators, the default of a devnet, build 300 packages that each give the same output in 70% of runs.
# Expected: no package is bound as `Local`; the design's chance is about 1e-5 for each.
# Got: about 3% are, permanently. Five votes cannot reach the test's 3.75 standard deviations, and each level ends without it.
# CONTROL=1 has 20 operators.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 20 if IS_CONTROL else 5, "--slots", 2)
    fields = ', nondeterminism_kind = "unique", nondeterminism_probability = 0.3'
    network.publish_release("".join(format_synthetic_package(f"package-{index}", 1, job_fields=fields) for index in range(300)), timeout_seconds=200)
    return network.get_status()["progress"]["needs_local_build_count"] == 0, format_output(network.run_hearth("status"))


run_case(check_case)
