#!/usr/bin/env python3
# CI: skipped, it is slow
# Promises: B4, S2 (no scheduled action is given up), S6 (lost messages cost only time), S30.
# Trigger: three builders with 20 slots each finish 20 runs of packages with 380 outputs, the documented limit, while the scheduler restarts.
# Expected: the builders poll the restarted scheduler, and build the next release.
# Got: each poll lists the outputs of all 20 runs and exceeds 1 MiB. The scheduler answers 413, a builder keeps a run in its poll until a
#   poll is answered, and so no builder gets a run again until it restarts.
# CONTROL=1 gives each package 100 outputs.
import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_package, create_root_package, exit_with, summarize_result, wait_until

SLOT_COUNT, OUTPUT_COUNT = 20, 100 if IS_CONTROL else 380
network = Network(operator_count=3, slot_count=SLOT_COUNT)
builders = network.list_nodes("builder")


def list_builder_counts(field):
    return [network.run_json("builder", "status", "--config", f"network/{name}/config.toml")[field] for name in builders]


root = create_root_package("sleep")
network.publish([root])
outputs = {f"{index:03}".ljust(120, "x"): [str(index)] for index in range(OUTPUT_COUNT - 1)}
script = f'sleep 15; index=0; while [ $index -lt {OUTPUT_COUNT - 1} ]; do echo part >"$out/$index"; index=$((index + 1)); done; echo main >"$out/main"'
packages = [{"name": f"suite-{index}", "version": "1", "outputs": outputs, "command": {"root": "root", "script": script}} for index in range(SLOT_COUNT)]
network.publish([root, *packages], wait_seconds=0)
if not wait_until(lambda: min(list_builder_counts("active_run_count")) == SLOT_COUNT, 30):
    raise RuntimeError(f"expected {SLOT_COUNT} active runs on each builder, got {list_builder_counts('active_run_count')}")
network.stop_nodes("scheduler-1")
if not wait_until(lambda: not any(list_builder_counts("active_run_count") + list_builder_counts("unpublished_record_count")), 180):
    raise RuntimeError("the runs are not published after 180 s")
network.start_nodes("scheduler-1")
started_at = time.monotonic()
result = network.publish([root, *packages, create_package("tool")], wait_seconds=60, check=False)
errors = [line for line in Path("network/builder-1.log").read_text().splitlines() if "cannot poll" in line]
print(*errors[-3:], sep="\n")
exit_with(
    int(result.returncode != 0),
    f"after {time.monotonic() - started_at:.0f} s, the release of one instant package gave {summarize_result(result)}; builders' errors: {list_builder_counts('error')}",
)
