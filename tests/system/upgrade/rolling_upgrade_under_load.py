#!/usr/bin/env python3
# CI: skipped, it needs a released binary
"""Promises: O25 (a rolling upgrade, with a rollback until its end), B2, B3, B4, L19, O9, X14.

Trigger: a network of a58d3112 is upgraded one node at a time, by CHANGELOG.md and docs/upgrades.md, while appends, releases and
installs of a58d3112 continue. All nodes but one mirror first return to a58d3112, and are then upgraded again.
SEED selects the order. FAULT=kill stops each node with SIGKILL instead of SIGTERM.
Expected: every receipt names its leaf on every replica, each checkpoint's root follows from the final leaves, clients of both
versions install every result that was shown, `hearth challenge` reproduces each command that a58d3112 built, and every `fsck` exits 0.
CONTROL=1 runs this version everywhere.
"""

import base64
import concurrent.futures
import hashlib
import json
import os
import random
import shutil
import signal
import struct
import threading
import time

from core_network import MockedNetwork, fetch_network_id, read_key_file
from operator_network import HEARTH, IS_CONTROL, Network, create_package, create_root_package, exit_with, fetch_url, summarize_result, wait_for_health, wait_until

RELEASED_HEARTH = HEARTH if IS_CONTROL else os.environ["HEARTH_A58D3112"]
SEED = int(os.environ.get("SEED") or random.randrange(1 << 30))
STOP_SIGNAL = signal.SIGKILL if os.environ.get("FAULT") == "kill" else signal.SIGTERM
LAYER = {"script": "mkdir -p /etc; echo value >/etc/settings; sleep 1; touch /etc/later", "dependencies": []}
SECOND_LAYER = {"script": "tar -cf /etc/defaults.tar /etc/settings /etc/later; stat -c '%n %a %y' /etc/* >/etc/listing", "dependencies": []}
# Prints the result of each call that version 5 changed, and the file times after it.
CALLS_SCRIPT = r"""perl -e '
for $call ([78, 3, $buffer = "x" x 4096, 4096], [90, "f", 384], [91, 4, 420], [92, "f", 1000, 1000], [92, "f", 0, 0], [93, 4, -1, 1000], [94, "f", 5, 5],
    [260, -100, "f", 1000, -1, 0], [268, -100, "f", 448], [105, 1000], [106, 0], [113, -1, 1000], [117, 1000, 0, 1000], [119, -1, -1, -1], [253], [294, 0],
    [254, 5, "d", 256], [87, "d/a"], [263, -100, "d/b", 0], [84, "d/e"], [84, "absent"]) {
  opendir(D, "d") unless $count; open(F, "<", "f") unless $count++;
  select(undef, undef, undef, 1.1) if $count % 5 == 1;
  ($number, @arguments) = @$call; $! = 0; $result = syscall($number, @arguments);
  print "$number $result ", $! + 0, " @{[(stat q(f))[2, 9, 10], (stat q(d))[9, 10]]}\n";
}' >$out/calls; date +%s.%N >>$out/calls"""
LINK_LAYER = {"script": "mkdir -p /opt/d; echo 1 >/opt/d/a; ln /opt/d/a /opt/d/b; touch -d @1500000000 /opt/d/a /opt/d", "dependencies": []}
# Each output shows a behavior that the sandbox's version pins.
COMMANDS = {
    "clock": {"script": "date +%s.%N >$out/dates; sleep 1; date +%s.%N >>$out/dates; head -c 300000 /dev/urandom >$out/random"},
    "metadata": {"script": "mkdir d; touch a b d/c; sleep 1; chmod 600 a; sleep 1; chown 1000 b; sleep 1; rm d/c; touch e; stat -c '%n %y %z' a b d e >$out/times"},
    "links": {"script": "mkdir -p d/e; echo 1 >d/e/a; ln d/e/a d/b; sleep 1; cp -al d f; cp -a d g; find . -printf '%p %n %T@ %C@\\n' >$out/times; tar -cf $out/tree.tar ."},
    "layers": {"script": "cp /etc/defaults.tar /etc/listing $out; stat -c '%n %a %y %z' /etc /etc/* >$out/times", "root_layers": [LAYER, SECOND_LAYER]},
    "inputs": {"script": "find /pkg/clock/ /pkg/data/ -printf '%p %n %m %T@ %C@ %A@\\n' >$out/listing", "dependencies": ["clock", "data"]},
    "calls": {"script": "mkdir -p d/e; touch f d/a d/b; " + CALLS_SCRIPT},
    "linked-layer": {"script": "find /opt -printf '%p %n %m %T@ %C@\\n' >$out/listing", "root_layers": [LINK_LAYER]},
    "isolated": {"script": "uname -m >$out/machine", "profile": "isolated"},
}
SYNTHETIC_JOBS = {"data": {"output_bytes": 500_000}, "racy": {"nondeterminism_probability": 1.0, "nondeterminism_kind": "unique", "nondeterminism_cause": "scheduling"}}
NAMES = sorted([*COMMANDS, *SYNTHETIC_JOBS])


class UpgradedNetwork(MockedNetwork):
    def __init__(self):
        Network.__init__(self, 5, 2, 3, 4, binary=RELEASED_HEARTH, options=["--channel=stable", "--channel=staging"])
        self.replicas, self.leader_name = self.list_nodes("log"), "log-1"
        self.network_id = fetch_network_id(self.get_url("log-1"))
        self.publisher_key = read_key_file("network/keys/publisher.key")


network, stop_event, generator = UpgradedNetwork(), threading.Event(), random.Random(SEED)
root_package = create_root_package("sleep", "mkdir", "head", "date", "touch", "chmod", "chown", "rm", "stat", "ln", "cp", "find", "tar", "uname", "perl")
versions = dict.fromkeys(NAMES, 0)
failures, receipts, checkpoints, shown_outputs, release_versions, install_statuses = [], {}, set(), {}, {}, []


def log_message(*values):
    print(time.strftime("%T"), *values, flush=True)


def record_failure(message):
    log_message("FAILURE", message)
    failures.append(message)


def list_packages():
    packages = [root_package, *(create_package(name, str(versions[name]), job) for name, job in SYNTHETIC_JOBS.items())]
    for name, fields in COMMANDS.items():
        command = {"root": "root", **fields, "script": f"{fields['script']}; echo {versions[name]} >$out/version-{name}"}
        packages.append({"name": name, "version": str(versions[name]), "build_dependencies": command.pop("dependencies", []), "command": command})
    return packages


def publish_release(binary):
    for name in generator.sample(NAMES, 2):
        versions[name] += 1
    result = network.publish(list_packages(), "--json", "--keep-previous", wait_seconds=0, binary=binary, check=False)
    if result.returncode:
        return record_failure(f"publish: {summarize_result(result)}")
    sequence = json.loads(result.stdout)["release"]["sequence"]
    release_versions[sequence] = dict(versions)
    return sequence


def publish_releases():
    while not stop_event.wait(4):
        publish_release(RELEASED_HEARTH)


def append_advisories():
    for number in range(100_000):
        advisory = network.sign_advisory("staging", f"package-{number}", "1")
        if (results := network.try_append([advisory])) and isinstance(results[0], int) and receipts.setdefault(results[0], advisory) != advisory:
            record_failure(f"two receipts have index {results[0]}")
        status, note = fetch_url(network.get_url(network.replicas[number % 5]) + "/checkpoint", 1)
        if status == 200:
            checkpoints.add((int(note.split(b"\n")[1]), base64.b64decode(note.split(b"\n")[2])))
        if stop_event.wait(0.05):
            return


def install_package(binary, home, sequence, name):
    result = network.run("--json", "install", name, "--release", sequence, "--profile", name, home=home, binary=binary, check=False)
    for node in json.loads(result.stdout)["closure"] if result.returncode == 0 else ():
        if (expected := shown_outputs.setdefault((sequence, node["name"]), node["output"]["id"])) != node["output"]["id"]:
            record_failure(f"{node['name']} of release {sequence} changed from {expected} to {node['output']['id']}")
    return result


def install_packages(binary, home):
    network.init_client(home, binary=binary)
    while not stop_event.wait(0.3):
        key = random.choice(list(release_versions)[-3:]), random.choice(NAMES)
        key = random.choice(list(shown_outputs)) if shown_outputs and random.random() < 0.4 else key
        expected_statuses = (0,) if key in shown_outputs else (0, 3, 4)
        install_statuses.append((result := install_package(binary, home, *key)).returncode)
        if result.returncode not in expected_statuses:
            record_failure(f"{home} installs {key}: {result.returncode} {result.stdout[:400]}")


def restart_nodes(names, binary):
    for name in names:
        if (status := network.processes[name].poll()) is not None:
            record_failure(f"{name} exited with status {status}: {network.read_log(name)}")
        start_time = time.monotonic()
        network.stop_nodes(name, signal_number=STOP_SIGNAL)
        network.start_nodes(name, binary=binary, wait=False)
        if not name.startswith("builder") and not wait_for_health(network, [name], 90):
            exit_with(1, f"FAIL: SEED={SEED}: {name} of {binary} is unhealthy: {network.fetch_health(name)}")
        log_message(name, "runs", binary, f"after {time.monotonic() - start_time:.1f} s")
        time.sleep(1)


def fetch_leaves(name):
    leaves = []
    while True:
        body = fetch_url(f"{network.get_url(name)}/v1/entries?start={len(leaves)}")[1]
        (log_size, leaf_count), offset = struct.unpack_from("<QI", body), 12
        for _ in range(leaf_count):
            (length,) = struct.unpack_from("<I", body, offset)
            leaves.append(body[offset + 4 : offset + 4 + length])
            offset += 4 + length
        if len(leaves) >= log_size:
            return leaves


def compute_roots(leaves):
    """Returns the RFC 6962 root of each prefix of `leaves`, as pairs of size and root."""
    roots, stack = set(), []
    for size, leaf in enumerate(leaves, 1):
        stack.append(hashlib.sha256(b"\0" + leaf).digest())
        for _ in range((size & -size).bit_length() - 1):
            stack[-2:] = [hashlib.sha256(b"\1" + stack[-2] + stack[-1]).digest()]
        root = stack[-1]
        for left in reversed(stack[:-1]):
            root = hashlib.sha256(b"\1" + left + root).digest()
        roots.add((size, root))
    return roots


def check_command(*arguments, **options):
    result = network.run(*arguments, check=False, **options)
    if result.returncode:
        record_failure(f"{arguments} {options}: {summarize_result(result)}")


def check_package(key):
    sequence, name = key
    for index, binary in enumerate((RELEASED_HEARTH, HEARTH)):
        network.init_client(home := f"{sequence}-{name}-{index}", binary=binary)
        if (result := install_package(binary, home, *key)).returncode:
            record_failure(f"{binary} installs {key}: {result.stdout[:400]}")
    if name in COMMANDS:
        check_command("challenge", name, "--release", sequence, home=home, binary=HEARTH)
    for index in range(2):
        shutil.rmtree(f"homes/{sequence}-{name}-{index}", ignore_errors=True)


log_message("SEED", SEED)
network.init_client("admin")
check_command("status", "--release", publish_release(RELEASED_HEARTH), "--wait", "--timeout", 100)
for name in NAMES:
    if (result := network.run("install", name, "--profile", name, check=False)).returncode:
        raise RuntimeError(f"{name} is not installable: {result.stderr}{network.run('challenge', '-v', name, check=False).stderr}")
servers = generator.sample(network.list_nodes("log", "scheduler", "mirror"), 10)
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    tasks = [pool.submit(publish_releases), pool.submit(append_advisories)]
    tasks += [pool.submit(install_packages, RELEASED_HEARTH, "released"), pool.submit(install_packages, HEARTH, "current")]
    try:
        time.sleep(8)
        check_command("fleet")
        for binary in (HEARTH, RELEASED_HEARTH):
            restart_nodes([name for name in servers if name != "mirror-3"], binary)
            generator.shuffle(servers)
        restart_nodes(servers + network.list_nodes("builder"), HEARTH)
        time.sleep(5)
    finally:
        stop_event.set()
    for task in tasks:
        task.result()
    keys = {(name, version): (sequence, name) for sequence, each in sorted(release_versions.items(), reverse=True) for name, version in each.items()}
    last_sequence = publish_release(HEARTH)
    for sequence in release_versions:
        check_command("status", "--release", sequence, "--wait", "--timeout", 100, binary=HEARTH)
    keys = sorted({*keys.values(), *shown_outputs, *((last_sequence, name) for name in NAMES)})
    log_message("checking", len(keys), "packages")
    list(pool.map(check_package, keys))

for name in network.replicas:
    leaves = fetch_leaves(name)
    if lost_indexes := [index for index, advisory in receipts.items() if index >= len(leaves) or advisory[1:] not in leaves[index]]:
        record_failure(f"{name} lacks the acknowledged leaves {lost_indexes[:5]}")
    if other_checkpoints := checkpoints - compute_roots(leaves):
        record_failure(f"the leaves of {name} do not give {len(other_checkpoints)} checkpoints")
for binary, home in ((RELEASED_HEARTH, "released"), (HEARTH, "released"), (HEARTH, "current")):
    check_command("audit", "--log", home=home, binary=binary)
    check_command("fsck", home=home, binary=binary)
if not wait_until(lambda: wait_for_health(network, servers, 1), 60):
    record_failure(f"unhealthy nodes: {[(name, network.fetch_health(name)) for name in servers]}")
for name in network.list_nodes("log", "mirror"):
    network.stop_nodes(name)
    check_command("fsck", name.split("-")[0], "--config", f"network/{name}/config.toml", binary=HEARTH)
exit_with(int(bool(failures)), f"{'FAIL' if failures else 'PASS'}: SEED={SEED}: {len(receipts)} receipts, {len(checkpoints)} checkpoints, {len(release_versions)} releases, "
          f"{install_statuses.count(0)} installs, {sum(name in COMMANDS for _, name in keys)} challenges, {len(failures)} failures: {failures[:2]}")
