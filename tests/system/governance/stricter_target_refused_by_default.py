#!/usr/bin/env python3
# CI: required
"""Promises: V7, S8, U9.
Trigger: on a network of six operators, the curators raise `target_policy.min_operators` from 3 to 5. Packages with two
possible outputs are published, which agree under the `serial` profile.
Expected: a client with the laxer `default` policy installs whatever the network binds and `status` calls installable.
Got: the higher `min_operators` lowers the log's dispute proof to two dissenters, while the client needs three. It refuses
such packages as `below_policy` for good, although every operator may have built them.
CONTROL=1 omits the amendment.
"""
from operator_network import *

network = Network(operator_count=6)
if not IS_CONTROL:
    network.amend_charter(lambda charter: charter["services"]["target_policy"].update(min_operators=5))
synthetic = {"nondeterminism_kind": "two_valued", "nondeterminism_probability": 0.5, "nondeterminism_cause": "scheduling"}
packages = [create_package(f"package-{index}", synthetic=synthetic) for index in range(20)]
network.publish(packages, wait_seconds=120)
network.init_client("client")


def list_refusals():
    results = (network.run("install", package["name"], "--build-locally", home="client", check=False) for package in packages)
    return [summarize_result(result) for result in results if result.returncode and "inconclusive" not in result.stderr]


wait_until(lambda: not list_refusals(), 30, 5)
refusals, status = list_refusals(), network.run("status", home="client").stdout.splitlines()[0]
exit_with(1 if refusals else 0, f"{status}; the default policy refuses {len(refusals)} {refusals[:1]}")
