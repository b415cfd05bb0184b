#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: L9 (a request delays only its own kind), at 240,000 packages.
# Trigger: `stable` has PACKAGE_COUNT accepted packages, a build graph of GRAPH_SIZE and YANK_COUNT yanks, half of them of current
#   versions. `staging` changes a package. `status`, `status PACKAGE`, `disputes` and `promote` each run in a loop, beside appends.
# Expected: every answer is right, and the appends' p99 is within twice the undisturbed one. The two phases alternate.
# CONTROL=1 runs no command.
import json
import os
import threading
import time
from collections import Counter, defaultdict
from statistics import median, quantiles

from core_network import MockedNetwork, Package, build_collection, create_collection
from operator_network import IS_CONTROL, exit_with, wait_until

PACKAGE_COUNT, GRAPH_SIZE, YANK_COUNT, PHASE_SECONDS = (
    int(os.environ.get(name, default)) for name, default in [("PACKAGE_COUNT", 240_000), ("GRAPH_SIZE", 40_000), ("YANK_COUNT", 10_000), ("PHASE_SECONDS", 15)]
)

network = MockedNetwork(channels=("stable", "staging", "other"))
network.admit_operators(4)
packages = create_collection(PACKAGE_COUNT - 1, base_count=GRAPH_SIZE, dependency_count=3)
groups = [Package(f"group-{start}", dependencies=[each.name for each in packages[start : min(start + 1000, GRAPH_SIZE)]]) for start in range(0, GRAPH_SIZE, 1000)]
suite = Package("suite", dependencies=[group.name for group in groups])
network.publish_packages("stable", [*packages, *groups, suite])
build_collection(network, packages + groups)
network.publish_packages("staging", [*packages[:-1], Package(packages[-1].name, "2"), *groups, suite])
yanked = packages[GRAPH_SIZE : GRAPH_SIZE + YANK_COUNT]
network.append_submissions([network.sign_advisory("stable", each.name, "1" if index % 2 else "0.9") for index, each in enumerate(yanked)])

# The name of each command, its arguments, and a check of its result. No mirror stores the mock output.
has_report = lambda check: lambda result: result.returncode == 0 and check(json.loads(result.stdout))
COMMANDS = {
    "status": (("--json", "status", "--channel", "stable"), has_report(lambda report: report["progress"]["yanked_count"] == YANK_COUNT // 2)),
    "status PACKAGE": (("--json", "status", "suite", "--channel", "stable"), has_report(lambda report: report["progress"]["package_count"] == GRAPH_SIZE + len(groups) + 1)),
    "disputes": (("--json", "disputes", "--channel", "stable"), has_report(lambda report: not report["disputes"])),
    "promote": (("promote", "staging", "stable"), lambda result: result.returncode == 3 and packages[-1].name in result.stderr),
}
if not wait_until(lambda: network.run("-q", "disputes", "--channel", "stable", check=False).returncode == 0, 120, 2):
    print("`disputes` has not succeeded in 120 s")
latencies, durations, outcomes = defaultdict(list), defaultdict(list), defaultdict(Counter)


def repeat_command(name, deadline):
    arguments, is_right = COMMANDS[name]
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        result = network.run(*arguments, home=name, check=False)
        durations[name].append(time.monotonic() - start_time)
        is_unknown = result.returncode == 4 or "is_availability_unknown" in result.stdout
        outcomes[name]["right" if is_right(result) else "unknown" if is_unknown else "wrong"] += 1


for is_disturbed in [False, True] * 3:
    deadline = time.monotonic() + PHASE_SECONDS
    threads = [threading.Thread(target=repeat_command, args=(name, deadline)) for name in COMMANDS if is_disturbed and not IS_CONTROL]
    for thread in threads:
        thread.start()
    while time.monotonic() < deadline or any(thread.is_alive() for thread in threads):
        submission, start_time = network.sign_advisory("other", "probe", "1", False), time.monotonic()
        network.append_submissions([submission])
        latencies[is_disturbed].append(time.monotonic() - start_time)
        time.sleep(0.02)

p99 = {is_disturbed: quantiles(values, n=100)[98] for is_disturbed, values in latencies.items()}
for is_disturbed, values in latencies.items():
    print(f"appends, {is_disturbed=}: {len(values)}, median {median(values) * 1000:.0f} ms, p99 {p99[is_disturbed] * 1000:.0f} ms, max {max(values) * 1000:.0f} ms")
for name, values in durations.items():
    print(f"{name}: {dict(outcomes[name])}, median {median(values):.1f} s, max {max(values):.1f} s")
failure_count = sum(counts["wrong"] + counts["unknown"] for counts in outcomes.values())
exit_with(int(failure_count > 0 or p99[True] > 2 * p99[False]), f"{failure_count} answers are wrong or unknown; the appends' p99 grew {p99[True] / p99[False]:.1f} times; load {os.getloadavg()[0]:.0f}")
