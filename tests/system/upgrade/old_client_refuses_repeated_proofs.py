#!/usr/bin/env python3
"""Promise: step 3 of CHANGELOG.md ("An old client still installs accepted packages", with an exception only for "a
dispute that was proved after the roster shrank").
Trigger: six operators and `target_policy.min_operators = 5`. Packages with two possible outputs are accepted under
`serial`. The roster never changes.
Expected: a 4ae497b client installs them, or step 3 names the target policy as a second exception.
Got: it refuses those whose dispute proof needs repeated runs.
CONTROL=1 keeps the default target policy.
"""

import os
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

step_text = Path("CHANGELOG.md").read_text().partition("\n3. ")[2].partition("\n4. ")[0]
is_documented = "target" in step_text or "min_operators" in step_text
old_binary = os.environ["HEARTH_4AE497B"]
network = Network(operator_count=6, mirror_count=1)
if not IS_CONTROL:
    network.amend_charter(lambda charter: charter["services"]["target_policy"].update(min_operators=5))
synthetic = {"nondeterminism_kind": "two_valued", "nondeterminism_probability": 0.5, "nondeterminism_cause": "scheduling"}
names = [f"package-{index}" for index in range(30)]
network.publish([create_package(name, synthetic=synthetic) for name in names], wait_seconds=120)
network.init_client("new")
network.init_client("old", binary=old_binary)
accepted = [name for name in names if network.run("install", name, home="new", check=False).returncode == 0]
assert accepted, "the new client installed nothing"
results = [network.run("install", name, home="old", binary=old_binary, check=False) for name in accepted]
refusals = [summarize_result(result) for result in results if result.returncode]
exit_with(
    int(bool(refusals) and not is_documented),
    f"the old client refuses {len(refusals)} of {len(accepted)} accepted packages {refusals[:1]}",
)
