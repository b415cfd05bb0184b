#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4 and B6 (scheduling does not stall), and docs/scheduler-rules.md ("The rest follows with the next poll").
# Trigger: while the mirror is down, three builders with 2 slots build 10 short packages with 380 outputs, the documented limit.
# Expected: each builder takes the queued runs, since its upload backlog is below the limit.
# Got: a finished run stays at the front of every poll until its uploads are done, although the scheduler has answered. Three such runs fill
#   the 128 KiB, and every later one is listed as building, so it holds its slot until the uploads end.
# CONTROL=1 gives each package 20 outputs.
from operator_network import IS_CONTROL, Network, create_root_package, exit_with, wait_until

PACKAGE_COUNT, OUTPUT_COUNT = 10, 20 if IS_CONTROL else 380
# The scheduler may not queue every package while no mirror confirms its input.
MIN_RUN_COUNT = 7


def read_status(name):
    return network.run_json("builder", "status", "--config", f"network/{name}/config.toml")


def count_runs():
    """Returns the number of finished runs of `suite` packages in the log of each builder."""
    logs = (network.read_log(name, 1_000_000).splitlines() for name in network.list_nodes("builder"))
    return [sum("finished a run" in line and "package=suite" in line for line in lines) for lines in logs]


network = Network(mirror_count=1, operator_count=3, slot_count=2)
root = create_root_package("sleep")
network.publish([root, {"name": "first", "version": "1", "command": {"root": "root", "script": 'echo first >"$out/main"'}}])
outputs = {f"{index:03}".ljust(120, "x"): [str(index)] for index in range(OUTPUT_COUNT - 1)}
script = f'sleep 3; index=0; while [ $index -lt {OUTPUT_COUNT - 1} ]; do echo part >"$out/$index"; index=$((index + 1)); done; echo main >"$out/main"'
packages = [{"name": f"suite-{index}", "version": "1", "outputs": outputs, "command": {"root": "root", "script": f"{script} # {index}"}} for index in range(PACKAGE_COUNT)]
network.publish([root, *packages], wait_seconds=0)
if not wait_until(lambda: all(read_status(name)["active_run_count"] for name in network.list_nodes("builder")), 30):
    raise RuntimeError("a builder has no active run after 30 s")
network.stop_nodes("mirror-1")
has_progressed = wait_until(lambda: min(count_runs()) >= MIN_RUN_COUNT, 30)
counts = count_runs()
print(network.run("status", "--channel", "stable", check=False).stdout, *map(read_status, network.list_nodes("builder")), sep="\n")
exit_with(int(not has_progressed), f"the builders finished {counts} of {PACKAGE_COUNT} runs, expected at least {MIN_RUN_COUNT} each within 30 s")
