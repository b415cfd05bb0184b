#!/usr/bin/env python3
"""Promises: V15, S8, B4.
Trigger: one of five operators is offline while packages with two possible outputs are drawn. The curators suspend it.
Expected: the successful runs of all four remaining operators give each package an acceptance or a dispute proof.
Got: each package that splits two to two ends as inconclusive, and cannot be installed, built locally or waived.
CONTROL=1 suspends the operator before the publication.
"""
from operator_network import *

network = Network(operator_count=5)
network.stop_nodes("builder-5")
network.operators[4]["suspended"] = True
if IS_CONTROL:
    network.submit_roster()
synthetic = {"nondeterminism_kind": "two_valued", "nondeterminism_probability": 0.5}
packages = [create_package(f"package-{index}", synthetic=synthetic) for index in range(30)]
network.publish(packages, wait_seconds=0)
time.sleep(5)
if not IS_CONTROL:
    network.submit_roster()
network.init_client("client")


def list_failures():
    results = (network.run("install", package["name"], "--build-locally", home="client", check=False) for package in packages)
    return [summarize_result(result) for result in results if result.returncode]


wait_until(lambda: not list_failures(), 60, 5)
failures = list_failures()
exit_with(1 if failures else 0, f"{len(failures)} of {len(packages)} packages cannot be installed {failures[:1]}")
