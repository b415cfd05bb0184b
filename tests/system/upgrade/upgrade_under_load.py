#!/usr/bin/env python3
"""Promises: O10 (the upgrade steps), B2 (no entry is lost), B3 (acceptance is final), B4 (actions finish), M5, O9.

Trigger: a network of 4ae497b is upgraded by the steps of CHANGELOG.md while releases and installs continue. The releases have
reproducible, disputed, unreproducible and failing packages. Nodes lose power or are killed during each step.
CONTROL=1 upgrades without those faults. SEED selects the faults, and STEP_SECONDS (8) is the delay between two steps.
Expected: the log keeps its leaves and activates the newest rules, every kept release finishes, every result that was shown
installs again with the same bytes, and `audit --log` and every `fsck` exit 0.
Seen: as expected.
"""

import concurrent.futures
import json
import os
import random
import signal
import struct
import subprocess
import threading
import time
from pathlib import Path

import mirror_devnet as base
import power_devnet as power
OLD_BINARY, NEW_BINARY = os.environ["HEARTH_4AE497B"], "hearth"
SEED = int(os.environ.get("SEED") or random.randrange(1 << 30))
STEP_SECONDS = float(os.environ.get("STEP_SECONDS", "8"))
UNIQUE = ', nondeterminism_probability = 1.0, nondeterminism_kind = "unique"'
TWO_VALUED = ', nondeterminism_probability = 0.5, nondeterminism_kind = "two_valued"'
INSTALLABLE, LOCAL = {"installable"}, {"needs_local_build"}
EXPECTED_STATES = {
    "library": INSTALLABLE, "program": INSTALLABLE, "isolated": INSTALLABLE, "data": INSTALLABLE, "racy": INSTALLABLE,
    "racy-user": INSTALLABLE, "unique": LOCAL, "unique-user": LOCAL, "unique-build-user": INSTALLABLE, "random": LOCAL,
    "random-build-user": INSTALLABLE, "two-valued": INSTALLABLE | LOCAL, "failing": {"failed"},
}


def format_recipes(versions):
    def format_command(name, script, *lines):
        return base.format_command_package(name, versions[name], f"{script}; echo {versions[name]} >$out/version-{name}", *lines)

    def format_synthetic(name, *arguments):
        return base.format_synthetic_package(name, versions[name], *arguments)

    return "".join([
        format_command("library", "sleep 2; head -c 300000 /dev/urandom >$out/library; echo text >$out/manual", 'outputs = { doc = ["manual"] }'),
        format_command("program", "head -c 200000 /pkg/library/library >$out/program", 'runtime_dependencies = ["library"]'),
        format_command("isolated", "sleep 1", "", 'profile = "isolated"'),
        format_command("random", "date +%N >$out/random", "skip_serial = true", 'profile = "isolated"'),
        format_command("random-build-user", "test -s /pkg/random/random", 'build_dependencies = ["random"]'),
        format_command("failing", "echo failure; exit 1"),
        format_synthetic("data", 500_000),
        format_synthetic("racy", 5000, "", UNIQUE + ', nondeterminism_cause = "scheduling"'),
        format_synthetic("racy-user", 5000, 'runtime_dependencies = ["racy", "data"]'),
        format_synthetic("unique", 5000, "", UNIQUE),
        format_synthetic("unique-user", 5000, 'runtime_dependencies = ["unique"]'),
        format_synthetic("unique-build-user", 5000, 'build_dependencies = ["unique"]', ", embedded_dependencies = []"),
        format_synthetic("two-valued", 5000, "", TWO_VALUED),
    ])


class Upgrade:
    def __init__(self, network):
        self.network, self.random, self.stop_event = network, random.Random(SEED), threading.Event()
        self.client_binary = self.publisher_binary = OLD_BINARY
        self.disks, self.release_binaries, self.shown_outputs, self.failures, self.install_count = {}, {}, {}, [], 0
        self.first_sequences = {}
        network.disks = []

    def record_failure(self, message):
        base.log_message("FAILURE", message)
        self.failures.append(message)

    def run_command(self, binary, home, *arguments):
        command = ["timeout", "150", binary, "-q", "--json", "--home", f"{self.network.work_directory}/homes/{home}", *map(str, arguments)]
        result = subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)
        result.summary = f"{binary} {arguments} exits {result.returncode}: {' '.join((result.stdout + result.stderr).split())[:1200]}"
        return result

    def initialize_home(self, binary, home):
        result = self.run_command(binary, home, "init", "--trust-file", self.network.trust_file, "--channel", "stable")
        base.require(result.returncode == 0, result.summary)

    def record_output(self, sequence, name, blob_id):
        if (expected := self.shown_outputs.setdefault((sequence, name), blob_id)) != blob_id:
            self.record_failure(f"{name} of release {sequence} changed from {expected} to {blob_id}")

    def install_package(self, binary, home, sequence, name):
        result = self.run_command(binary, home, "install", name, "--release", sequence, "--build-locally", "--profile", name)
        if result.returncode == 0:
            self.install_count += 1
            for node in json.loads(result.stdout)["closure"]:
                self.record_output(sequence, node["name"], "local" if node["is_built_locally"] else node["output"]["id"])
        return result

    def publish_releases(self):
        generator, versions = random.Random(SEED + 1), dict.fromkeys(EXPECTED_STATES, 0)
        while not self.stop_event.wait(2):
            for name in generator.sample(sorted(versions), 4):
                versions[name] += 1
            Path(self.network.collection, "packages.toml").write_text(format_recipes(versions))
            binary = self.publisher_binary
            result = self.run_command(binary, "publisher", "publish", self.network.collection, "--channel", "stable", "--keep-previous")
            if result.returncode:
                base.log_message(result.summary)
                continue
            sequence = json.loads(result.stdout)["release"]["sequence"]
            self.release_binaries[sequence] = binary
            for name, version in versions.items():
                self.first_sequences.setdefault((name, version, binary), sequence)

    def install_packages(self, home):
        generator = random.Random(f"{SEED}{home}")
        self.initialize_home(OLD_BINARY, home)
        while not self.stop_event.wait(0.5):
            if not self.release_binaries:
                continue
            key = generator.choice(list(self.release_binaries)[-4:]), generator.choice(sorted(EXPECTED_STATES))
            if self.shown_outputs and generator.random() < 0.4:
                key = generator.choice(list(self.shown_outputs))
            was_shown = key in self.shown_outputs
            result = self.install_package(self.client_binary, home, *key)
            if result.returncode not in ((0, 4) if was_shown else (0, 3, 4)):
                self.record_failure(f"was_shown={was_shown}: {result.summary}")

    def stop_nodes(self, names, fault):
        base.log_message(fault, names)
        for name in names:
            if (child := self.network.children.get(name)) and child.poll() is not None:
                self.record_failure(f"{name} exited with status {child.returncode}")
            elif fault != "terminate":
                os.kill(self.network.pids[name], signal.SIGSTOP)
        for name in names:
            if fault == "power loss":
                self.disks[name].cut_power()
            self.network.stop_node(name, signal.SIGTERM if fault == "terminate" else signal.SIGKILL)
        for disk in [self.disks[name] for name in names if fault == "power loss"]:
            # A sandbox's mount namespace can keep the stopped superblock, so the image needs a new inode.
            power.run_command("mount", "-o", "remount,size=2g", disk.backing_directory)
            power.run_command("cp", "--sparse=always", disk.image_path, f"{disk.image_path}.copy")
            os.replace(f"{disk.image_path}.copy", disk.image_path)
            disk.remount_image()

    def upgrade_nodes(self, *roles):
        names = [name for role in roles for name in self.network.list_nodes(role)]
        self.stop_nodes(names, "terminate" if base.IS_CONTROL else self.random.choice(("terminate", "kill", "power loss")))
        for _ in range(0 if base.IS_CONTROL else 3):
            for name in names:
                self.network.start_node(name)
            time.sleep(0.02 * 200 ** self.random.random())
            self.stop_nodes(names, self.random.choice(("kill", "power loss")))
        for name in names:
            self.network.start_node(name)
        time.sleep(STEP_SECONDS)

    def fetch_leaves(self, name):
        url = self.network.urls[name]
        status, checkpoint = base.send_request(url + "/checkpoint")
        base.require(status == 200, f"{name}: /checkpoint answers {status}")
        size, leaves = int(checkpoint.split(b"\n")[1]), []
        for start in range(0, size, 256):
            status, data = base.send_request(f"{url}/tile/entries/{start // 256:03}" + (f".p/{size - start}" if size - start < 256 else ""))
            base.require(status == 200, f"{name}: the entry bundle at index {start} answers {status}")
            while data:
                end = 2 + int.from_bytes(data[:2], "big")
                leaves.append(data[2:end])
                data = data[end:]
        return leaves

    def check_package(self, key):
        sequence, name = key
        result = self.run_command(NEW_BINARY, "publisher", "status", name, "--channel", "stable", "--release", sequence)
        state = None if result.returncode else json.loads(result.stdout)["package"]["status"]
        # An evicted output has the state `accepted` until a client requests it.
        if ("installable" if state == "accepted" else state) not in EXPECTED_STATES[name]:
            return self.record_failure(f"state {state}: {result.summary}")
        needs_new_client = name == "random" and self.release_binaries[sequence] == NEW_BINARY
        for index, binary in enumerate(() if state == "failed" else (NEW_BINARY,) if needs_new_client else (NEW_BINARY, OLD_BINARY)):
            home = f"{sequence}-{name}-{index}"
            self.initialize_home(binary, home)
            if (result := self.install_package(binary, home, *key)).returncode:
                self.record_failure(result.summary)
            subprocess.run(["rm", "-rf", f"{self.network.work_directory}/homes/{home}"])

    def check_command(self, home, *arguments):
        result = self.run_command(NEW_BINARY, home, *arguments)
        if result.returncode:
            self.record_failure(result.summary)
        elif arguments[0] == "fsck":
            base.log_message(result.summary)
        return result.returncode == 0

    def check_health(self):
        def list_unhealthy():
            return [(name, health) for name, url in self.network.urls.items() if url and (health := self.network.get_health(name))[0] != 200]

        if not base.wait_until(lambda: not list_unhealthy(), 60):
            self.record_failure(f"unhealthy for 60 s: {list_unhealthy()}")


def check_case(network):
    base.log_message("SEED", SEED)
    network.binary = OLD_BINARY
    network.start_network("--operators", 5, "--schedulers", 2)
    network.write_root_package("head", "sleep", "date")
    upgrade, homes = Upgrade(network), ("client-0", "client-1")
    for name in network.urls:
        network.stop_node(name, signal.SIGTERM)
        disk = upgrade.disks[name] = power.Disk(network, network.get_data_directory(name))
        network.mounts += [disk.mount_point, disk.backing_directory]
        network.restart_nodes([name])
    network.wait_for_health([name for name, url in network.urls.items() if url], 90)
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        tasks = [pool.submit(upgrade.publish_releases), *(pool.submit(upgrade.install_packages, home) for home in homes)]
        try:
            base.require(base.wait_until(lambda: len(upgrade.shown_outputs) >= 15, 60), "4ae497b installed fewer than 15 outputs")
            old_leaves = upgrade.fetch_leaves("log-0")
            network.binary = NEW_BINARY
            upgrade.upgrade_nodes("log")
            upgrade.upgrade_nodes("mirror", "scheduler")
            upgrade.upgrade_nodes("builder")
            upgrade.client_binary = NEW_BINARY
            time.sleep(STEP_SECONDS)
            upgrade.publisher_binary = NEW_BINARY
            if not base.wait_until(lambda: NEW_BINARY in list(upgrade.release_binaries.values()), 60):
                upgrade.record_failure("the new publisher published nothing within 60 s")
            time.sleep(STEP_SECONDS)
        finally:
            upgrade.stop_event.set()
        for task in tasks:
            task.result()
        base.log_message("waiting for", len(upgrade.release_binaries), "releases")
        all(upgrade.check_command("publisher", "status", "--channel", "stable", "--release", sequence, "--wait", "--timeout", 120)
            for sequence in upgrade.release_binaries)
        upgrade.check_health()
        keys = set(upgrade.shown_outputs) | {(sequence, name) for (name, _, _), sequence in upgrade.first_sequences.items()}
        base.log_message("checking", len(keys), "packages")
        list(pool.map(upgrade.check_package, sorted(keys)))
    for name in network.list_nodes("log") if not upgrade.failures else ():
        leaves = upgrade.fetch_leaves(name)
        if leaves[:len(old_leaves)] != old_leaves:
            upgrade.record_failure(f"{name} changed one of the first {len(old_leaves)} leaves")
        rules_version = json.loads(base.send_request(network.urls[name] + "/v1/version")[1])["max_rules_version"]
        rules_leaf = struct.pack("<BI", 16, rules_version)
        if (leaf_count := sum(len(leaf) < 32 and leaf.endswith(rules_leaf) for leaf in leaves)) != 1:
            upgrade.record_failure(f"{name} has {leaf_count} Rules leaves of version {rules_version}, expected 1")
    upgrade.check_command(homes[0], "audit", "--log", "--explain-actions")
    for home in homes:
        upgrade.check_command(home, "fsck")
    upgrade.check_health()
    for name in network.list_nodes("mirror") + network.list_nodes("log"):
        upgrade.stop_nodes([name], "terminate")
        upgrade.check_command("operator", "fsck", name.split("-")[0], "--config", network.get_config_path(name))
    for name in network.urls if upgrade.failures else ():
        print(f"--- {name}\n{network.read_node_log(name)[-8000:]}")
    return not upgrade.failures, (f"SEED={SEED}: {len(upgrade.release_binaries)} releases, {upgrade.install_count} installs, "
                                  f"{len(upgrade.failures)} failures: {upgrade.failures[:2]}")


if __name__ == "__main__":
    base.run_case(check_case)
