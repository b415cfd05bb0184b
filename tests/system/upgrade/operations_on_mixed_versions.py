#!/usr/bin/env python3
# CI: skipped, it needs a released binary
"""Promises: O25, O6, O8, O9, O18, O21, O22, B2.

Trigger: each node runs a58d3112 or this version, while appends continue and an operator runs random procedures with either version:
restarts, backups, restores, replacements, amendments, joins by snapshot, outages and accepted losses. SEED selects them.
Expected: each command exits 0, every node becomes healthy, every receipt keeps its leaf, and every source installs.
CONTROL=1 runs this version everywhere.
"""

import os
import random
import shutil
import signal
import struct
import threading
import time
from pathlib import Path

from core_network import MockedNetwork, fetch_network_id, read_key_file
from operator_network import HEARTH, IS_CONTROL, Network, exit_with, fetch_url, send_request, wait_for_health, wait_until

RELEASED_HEARTH = HEARTH if IS_CONTROL else os.environ["HEARTH_A58D3112"]
SEED = int(os.environ.get("SEED") or random.randrange(1 << 30))
generator, append_lock, receipts, packages = random.Random(SEED), threading.Lock(), {}, []


class MixedNetwork(MockedNetwork):
    def __init__(self):
        Network.__init__(self, generator.choice((3, 5)), 1, 2, 3, binary=RELEASED_HEARTH, options=["--channel=stable", "--channel=staging"])
        self.replicas, self.leader_name = self.list_nodes("log"), "log-1"
        self.network_id = fetch_network_id(self.get_url("log-1"))
        self.publisher_key = read_key_file("network/keys/publisher.key")
        self.last_replica_id = len(self.replicas)

    def start_nodes(self, *names, binary=None, wait=True, environment=None):
        for name in names:
            selected = select_binary() if hasattr(self, "replicas") else self.binary
            print(f"  {name} starts with {selected}", flush=True)
            super().start_nodes(name, binary=selected, wait=False)
        if wait:
            check_health(self, [name for name in names if not name.startswith("builder")])


def select_binary():
    return generator.choice((RELEASED_HEARTH, HEARTH, HEARTH))


def report_failure(message):
    exit_with(1, f"FAIL: SEED={SEED}: {' '.join(message.split())[:900]}")


def check_health(network, names):
    if not wait_for_health(network, names, 70):
        report_failure(f"unhealthy: {[(name, network.fetch_health(name)) for name in names if network.fetch_health(name)[0] != 200]}")


def check_command(*arguments, **options):
    if (result := network.run(*arguments, check=False, **options)).returncode:
        report_failure(f"{options.get('binary', network.binary)} {arguments} exits {result.returncode}: {result.stdout}{result.stderr}")


def append_advisories():
    for number in range(100_000):
        with append_lock:
            advisory = network.sign_advisory("staging", f"package-{number}", "1")
            for name in list(network.replicas):
                status, body = send_append(name, advisory)
                if status == 200 and body[4]:
                    receipts.setdefault(struct.unpack_from("<Q", body, 5)[0], []).append(advisory)
                    break
        time.sleep(0.02)


def send_append(name, submission):
    return send_request(network.get_url(name) + "/v1/append", struct.pack("<I", 1) + submission, timeout_seconds=2)


def check_receipts(name):
    expected, leaves, log_size = dict(receipts), [], 1
    while len(leaves) < log_size:
        status, body = wait_until(lambda: (response := fetch_url(f"{network.get_url(name)}/v1/entries?start={len(leaves)}&min_size={max(expected, default=0) + 1}"))[0] == 200 and response, 20) or (0, b"")
        if not status:
            report_failure(f"{name} serves no entries up to {max(expected)}")
        (log_size, leaf_count), offset = struct.unpack_from("<QI", body), 12
        for _ in range(leaf_count):
            (length,) = struct.unpack_from("<I", body, offset)
            leaves.append(body[offset + 4 : offset + 4 + length])
            offset += 4 + length
    return [index for index, each in expected.items() if index >= len(leaves) or any(advisory[1:] not in leaves[index] for advisory in each)]


def list_servers():
    return network.list_nodes("log", "mirror", "scheduler")


def get_config_options(name):
    return "--config", f"network/{name}/config.toml"


def restart_node():
    name = generator.choice(list_servers())
    network.stop_nodes(name, signal_number=generator.choice((signal.SIGTERM, signal.SIGKILL)))
    if name.startswith("log"):
        check_command("fsck", "log", *get_config_options(name), binary=HEARTH)
    network.start_nodes(name)


def publish_source():
    name = f"source-{len(packages)}"
    Path(f"recipes/sources/{name}").mkdir(parents=True)
    Path(f"recipes/sources/{name}/data").write_bytes(os.urandom(100_000))
    packages.append({"name": name, "version": "1", "import": {"path": f"sources/{name}"}})
    if (result := network.publish(packages, check=False)).returncode:
        report_failure(f"publish exits {result.returncode}: {result.stderr}")
    check_command("install", name, "--profile", name)


def restore_replica():
    check_command("replica", "backup", "backups", *get_config_options(generator.choice(network.replicas)))
    name = generator.choice(network.replicas)
    network.stop_nodes(name, signal_number=signal.SIGKILL)
    shutil.rmtree(f"network/{name}/data")
    check_command("replica", "restore", "backups", *get_config_options(name), binary=HEARTH)
    check_command("fsck", "log", *get_config_options(name), binary=HEARTH)
    network.start_nodes(name)


def join_by_snapshot():
    name = generator.choice(network.list_nodes("log", "mirror"))
    network.stop_nodes(name)
    shutil.rmtree(f"network/{name}/data")
    network.update_config(name, **({"options": {"min_snapshot_lag": 10}} if name.startswith("log") else {"min_snapshot_lag": 10}))
    network.start_nodes(name)


def replace_replica():
    network.last_replica_id += 1
    network.replace_replica(int(generator.choice(network.replicas).split("-")[1]), network.last_replica_id)
    network.replicas = network.list_nodes("log")


def add_mirror():
    if len(mirrors := network.list_nodes("mirror")) < 4:
        network.create_node(name := f"mirror-{len(mirrors) + 1}")
        network.start_nodes(name, wait=False)
        network.amend_charter(lambda charter: charter["services"]["mirror_urls"].append(network.get_url(name)))


def crash_replicas():
    network.stop_nodes(*network.replicas, signal_number=signal.SIGKILL)
    network.start_nodes(*network.replicas)


def accept_loss():
    """Every replica crashes and is backed up, so no receipt may be lost."""
    network.stop_nodes(*network.replicas, signal_number=signal.SIGKILL)
    for name in network.replicas:
        check_command("replica", "backup", "backups", *get_config_options(name), binary=HEARTH)
        shutil.rmtree(f"network/{name}/data")
    restored_names = generator.sample(network.replicas, generator.randint(1, len(network.replicas)))
    for name in restored_names:
        check_command("replica", "restore", "backups", *get_config_options(name), binary=HEARTH)
    network.start_nodes(*network.replicas, wait=False)
    time.sleep(3)
    name = generator.choice(network.replicas)
    print(f"  restored {restored_names}, accepting on {name}")
    arguments = "replica", "declare-lost", "--accept-data-loss", "--data-directory", f"network/{name}/data"
    if not wait_until(lambda: (result := network.run(*arguments, check=False), print(result.stdout, result.stderr))[0].returncode == 0, 30, 3):
        report_failure(f"the accepted loss fails: {network.run('replica', 'status', check=False).stdout}")


network = MixedNetwork()
network.init_client("admin")
Path("backups").mkdir()
threading.Thread(target=append_advisories, daemon=True).start()
OPERATIONS = [restart_node, restart_node, publish_source, restore_replica, join_by_snapshot, replace_replica, add_mirror, crash_replicas, accept_loss]
STEP_COUNT = int(os.environ.get("STEP_COUNT", "25"))
for operation in [publish_source, *generator.choices(OPERATIONS, k=STEP_COUNT), publish_source]:
    network.binary = select_binary()
    print(time.strftime("%T"), operation.__name__, network.binary, flush=True)
    operation()
    check_health(network, list_servers())
    time.sleep(generator.uniform(0, 1.5))
    if not wait_until(lambda: not check_receipts(generator.choice(network.replicas)), 5):
        report_failure(f"after {operation.__name__}, the log lacks the receipts {check_receipts(network.replicas[0])[:10]}")
network.init_client("final")
check_command("install", *(package["name"] for package in packages), home="final")
check_command("audit", "--log", binary=HEARTH)
exit_with(0, f"PASS: SEED={SEED}: {STEP_COUNT} operations kept {len(receipts)} receipts")
