#!/usr/bin/env python3
# CI: required
"""Promises: O13, O2.
Trigger: the curators amend `target_policy.max_forgery_risk` to 1e-30, or to 2^-30.
Expected: the signed proposal is logged with that value.
Got: each command that reads the proposal file parses the number inexactly. For 1e-30, `submit` reads another value than
`sign` signed, and the log answers "the signature is invalid". For 2^-30, it logs another value than the proposed one.
CONTROL=1 uses 1e-9 and 1e-12.
"""
from operator_network import *

network, problems = Network(), []
for expected in (1e-9, 1e-12) if IS_CONTROL else (1e-30, 2**-30):
    result = network.amend_charter(lambda charter: charter["services"]["target_policy"].update(max_forgery_risk=expected), check=False)
    actual = tomllib.loads(network.run("network", "show").stdout)["services"]["target_policy"]["max_forgery_risk"]
    if actual != expected:
        problems.append(f"proposed {expected}, the charter has {actual}, submit: {summarize_result(result)}")
exit_with(1 if problems else 0, f"problems: {problems}")
