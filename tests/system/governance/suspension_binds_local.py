#!/usr/bin/env python3
"""Promises: S8, B4.
Trigger: a package differs between runs, and reproduces under `serial`. Two of four operators go offline when its dispute is
proved. The curators suspend them, and reinstate them when they return.
Expected: the serial round waits for a third operator, as it does without the suspension, and the package is accepted.
Got: the two agreeing serial runs count as "every operator has answered", and the output is bound as `Local` for good.
CONTROL=1 omits the suspension.
"""
from operator_network import *

network = Network(operator_count=4)
network.init_client("client")
synthetic = {"cpu_ms": 2000, "nondeterminism_kind": "unique", "nondeterminism_cause": "scheduling"}
network.publish([create_package("tool", synthetic=synthetic)], wait_seconds=0)


def fetch_status():
    result = network.run("--json", "why", "tool", home="client", check=False)
    status = json.loads(result.stdout)["status"] if result.returncode == 0 else None
    return status["status"] if isinstance(status, dict) else status


def set_suspended(is_suspended):
    for operator in network.operators[2:]:
        operator["suspended"] = is_suspended
    if not IS_CONTROL:
        network.submit_roster()


assert wait_until(lambda: fetch_status() == "disputed", 90), "the package was never disputed"
network.stop_nodes("builder-3", "builder-4", signal_number=signal.SIGKILL)
set_suspended(True)
is_final = lambda: fetch_status() in ("accepted", "built_locally")
wait_until(is_final, 20, 1)
set_suspended(False)
network.start_nodes("builder-3", "builder-4")
wait_until(is_final, 90, 1)
exit_with(0 if fetch_status() == "accepted" else 1, f"with all four operators back, the package is {fetch_status()}")
