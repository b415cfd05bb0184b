#!/usr/bin/env python3
"""Promises: M5 and M7. Every output that was installable can be installed again.

Trigger: for FAULT_SECONDS (default 90), releases are published to mirrors with small budgets, while mirrors lose power,
schedulers are killed and the list of mirrors changes. Builders keep no outputs. SEED selects the faults.
Expected: each package of each release then installs.
CONTROL=1 injects no fault.
"""

import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import mirror_devnet as base

from power_devnet import Disk
PACKAGE_NAMES = ["library", "tool", "program", "plugin"]


def format_recipes(version):
    recipes = []
    for index, name in enumerate(PACKAGE_NAMES):
        key = "build_dependencies" if index % 2 else "runtime_dependencies"
        dependency_line = f'{key} = ["{PACKAGE_NAMES[index - 1]}"]' if index else ""
        recipes.append(base.format_synthetic_package(name, version if index else version // 3, 300_000 * (index + 1), dependency_line))
    return "".join(recipes)


def inject_faults(network, disks, deadline):
    generator, mirrors = random.Random(os.environ.get("SEED", "1")), list(disks)
    while time.monotonic() < deadline and not base.IS_CONTROL:
        time.sleep(generator.uniform(1, 4))
        names = generator.sample(mirrors, generator.randint(1, 3))
        for name in names:
            disks[name].cut_power()
            network.stop_node(name)
        for name in names:
            disks[name].remount_image()
            network.start_node(name)
        if generator.random() < 0.3:
            network.amend_mirror_urls([network.urls[name] for name in generator.sample(mirrors, generator.randint(3, 5))])
        if generator.random() < 0.2:
            network.restart_nodes([generator.choice(network.list_nodes("scheduler"))])


def check_case(network):
    network.start_network("--operators", 3)
    for port in (7698, 7699):
        network.add_node("mirror", port, url=f"http://127.0.0.1:{port}", trust_file=network.trust_file)
    mirrors, disks = network.list_nodes("mirror"), {}
    network.wait_for_health(mirrors)
    for name in mirrors:
        network.stop_node(name, signal.SIGTERM)
        disk = disks[name] = Disk(SimpleNamespace(work_directory=network.work_directory, disks=[]), network.get_data_directory(name), 192)
        network.mounts += [disk.mount_point, disk.backing_directory]
    network.restart_nodes(mirrors, max_bound_bytes=6_000_000)
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1)
    deadline, sequences = time.monotonic() + int(os.environ.get("FAULT_SECONDS", 90)), []
    with ThreadPoolExecutor(16) as executor:
        faults = executor.submit(inject_faults, network, disks, deadline)
        while time.monotonic() < deadline:
            result = network.publish_release(format_recipes(len(sequences)), "--strict", must_succeed=False)
            if result.returncode:
                faults.result()
                return False, f"publish --wait exits {result.returncode}: {base.get_last_line(result)}"
            sequences.append(len(sequences) + 2)
            time.sleep(1)
        faults.result()
        jobs = [(name, "--release", sequence) for name in PACKAGE_NAMES for sequence in sequences]
        random.shuffle(jobs)
        results = executor.map(lambda job: network.install_in_new_home(*job), jobs)
        failures = [(job, base.get_last_line(result)) for job, result in zip(jobs, results, strict=True) if result.returncode]
    return not failures, f"{len(failures)} of {len(jobs)} installs failed: {failures[:3]}; /health: {[network.get_health(name) for name in mirrors]}"


base.run_case(check_case)
