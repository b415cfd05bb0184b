#!/usr/bin/env python3
"""Promise: O11 (an old client still installs accepted packages).
Trigger: one of five operators is offline. Packages with two possible outputs are accepted under `serial`.
  With TRIGGER=policy, six operators are online and `target_policy.min_operators` is 5.
Expected: a client of 4ae497b installs every package that a current client installs.
Got: `below_policy` for those whose dispute proof needs repeated runs, which it ignores on five or more operators.
CONTROL=1 keeps all operators online, under the default target policy.
"""

import os

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

old_binary = os.environ["HEARTH_4AE497B"]
has_strict_policy = os.environ.get("TRIGGER") == "policy"
network = Network(operator_count=6 if has_strict_policy else 5, mirror_count=1)
if not IS_CONTROL:
    if has_strict_policy:
        network.amend_charter(lambda charter: charter["services"]["target_policy"].update(min_operators=5))
    else:
        network.stop_nodes("builder-1")
synthetic = {"nondeterminism_kind": "two_valued", "nondeterminism_probability": 0.5, "nondeterminism_cause": "scheduling"}
names = [f"package-{index}" for index in range(30)]
network.publish([create_package(name, synthetic=synthetic) for name in names], wait_seconds=120)
network.init_client("new")
network.init_client("old", binary=old_binary)
accepted = [name for name in names if network.run("install", name, home="new", check=False).returncode == 0]
assert accepted, "the current client installed nothing"
results = [network.run("install", name, home="old", binary=old_binary, check=False) for name in accepted]
refusals = [summarize_result(result) for result in results if result.returncode]
exit_with(int(bool(refusals)), f"the old client refuses {len(refusals)} of {len(accepted)} accepted packages {refusals[:1]}")
