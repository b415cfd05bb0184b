#!/usr/bin/env python3
# Promises S8 (a disputed output is bound as `Local`, "and dependents keep building") and B7.
# Trigger: plain use on three honest, identical operators. Each of 16 libraries has two equally likely outputs, and a dependent
# that embeds it. Most libraries are bound as `Local`.
# Expected: each dependent is accepted or local, as it is nondeterministic in the same way as its library.
# Got: the dependents split two to one. Each repeat reuses the builder's cached copy of the library, so no operator ever
# contradicts itself, and they end `inconclusive`, which nothing can install.
# CONTROL=1 gives the libraries a different output in every run.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    kind, probability = ("unique", 1.0) if IS_CONTROL else ("two_valued", 0.5)
    fields = f', nondeterminism_kind = "{kind}", nondeterminism_probability = {probability}'
    recipes = "".join(format_synthetic_package(f"library-{index}", 1, job_fields=fields)
                      + format_synthetic_package(f"application-{index}", 1, extra_lines=f'runtime_dependencies = ["library-{index}"]')
                      for index in range(16))
    result = network.publish_release(recipes, must_succeed=False, timeout_seconds=240)
    status = format_output(network.run_hearth("status"))
    return result.returncode == 0 and "inconclusive" not in status.lower(), f"publish --wait: exit status {result.returncode}; {status}"


run_case(check_case)
