#!/usr/bin/env python3
# CI: skipped, it is slow
"""Promises: S22 (a builder works under `max_download_rate`, down to 1 Mbit/s), B4 (every action gets its builds).

Trigger: the builders have `max_download_rate = "1 Mbit/s"`. A synthetic package has a build closure of 10,000 small
packages, so its assignment has about 0.8 MB and takes 7 s at that rate.
Expected: the package is built within 90 s.
CONTROL=1 sets 4 Mbit/s.
"""

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

GROUP_COUNT, GROUP_LENGTH = 20, 500

network = Network(mirror_count=1, slot_count=8)
packages = []
for group in range(GROUP_COUNT):
    names = [f"leaf-{group}-{index}" for index in range(GROUP_LENGTH)]
    packages += [create_package(name, synthetic={"output_bytes": 10}) for name in names]
    packages.append(create_package(f"group-{group}", runtime_dependencies=names))
network.publish(packages, wait_seconds=300)
builders = network.list_nodes("builder")
network.stop_nodes(*builders)
for name in builders:
    network.update_config(name, slot_count=1, max_download_rate="4 Mbit/s" if IS_CONTROL else "1 Mbit/s")
network.start_nodes(*builders)
packages.append(create_package("application", build_dependencies=[f"group-{group}" for group in range(GROUP_COUNT)]))
result = network.publish(packages, wait_seconds=90, check=False)
print(network.run("status", "--channel", "stable").stdout)
statuses = [network.run_json("builder", "status", "--config", f"network/{name}/config.toml") for name in builders]
exit_with(int(result.returncode != 0), f"publish --wait gives {summarize_result(result)}; completed runs: "
          f"{[status['completed_run_count'] for status in statuses]}; the builders' errors: { {status['error'] for status in statuses} }")
