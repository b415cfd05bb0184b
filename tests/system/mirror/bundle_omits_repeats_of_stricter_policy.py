#!/usr/bin/env python3
# CI: skipped, it needs a released binary
# Promises: B3 and V6 (`accepted` and `built_locally` are final), B11 (a stricter policy also uses any further records).
# Trigger: of 20 operators, six build a nondeterministic package twice with different results, and the serial round then binds it. A client
#   with `min_operators = 5` installs it from a mirror of a58d3112, where the repeated runs complete its dispute proof. The mirror is upgraded.
# Expected: a client with the same policy still installs it.
# Got: the bundle omits repeated runs on a roster of this size, although a client counts them on every roster.
# CONTROL=1 omits the upgrade.
import os
import struct
from pathlib import Path

from core_network import MockedNetwork, Package
from operator_network import IS_CONTROL, exit_with, fetch_url, summarize_result, wait_until

OLD_BINARY = os.environ["HEARTH_A58D3112"]


def create_blob():
    return os.urandom(32) + struct.pack("<Q", 100)


def install_package(home, binary=None):
    size = network.fetch_replica_status(network.leader_name)["log_size"]
    if not wait_until(lambda: fetch_url(network.get_url("mirror-1") + "/v1/evidence-size")[1].strip() == str(size).encode(), 60):
        raise RuntimeError(f"the mirror lacks some of {size} entries after 60 s")
    network.init_client(home, "--policy", "strict.toml", binary=binary)
    return network.run("install", "application", home=home, check=False, binary=binary)


network = MockedNetwork(channels=("stable", "other"), has_mirror=False)
network.start_nodes("mirror-1", binary=OLD_BINARY)
network.admit_operators(20)
Path("strict.toml").write_text('version = 1\nbase = "default"\n[draw]\nmin_operators = 5\n')
# The mirror obtains the application's output as a source of another channel.
Path("recipes/content").mkdir(parents=True)
Path("recipes/content/file").write_text("application\n")
network.publish([{"name": "content", "version": "1", "import": {"path": "content"}}], channel="other", wait_seconds=0)
report = network.run_json("hash", "recipes/content")
blob = bytes.fromhex(report["id"]) + struct.pack("<Q", report["size"])

package = Package("application")
action_id = package.compute_action_id()
network.publish_packages("stable", [package])
network.schedule_actions([(package.compute_derivation_id(), action_id)])
keys, variants = network.builder_keys[:6], [create_blob() for _ in range(3)]
# Each of three variants has two vouchers, and so four dissenters. With the second runs it has six.
for offset in (0, 1):
    network.append_submissions([network.sign_record(key, action_id, [("out", variants[(index + offset) % 3])]) for index, key in enumerate(keys)])
network.append_submissions([network.sign_record(key, action_id, [("out", blob)], 1) for key in keys])
if not wait_until(lambda: network.fetch_verdict(network.leader_name, action_id) == "accepted", 30):
    raise RuntimeError("the action is not accepted after 30 s")
if (result := install_package("first", OLD_BINARY)).returncode:
    raise RuntimeError(f"the first install gave {summarize_result(result)}")

if not IS_CONTROL:
    network.stop_nodes("mirror-1")
    network.start_nodes("mirror-1")
results = {"old client": install_package("second", OLD_BINARY), "new client": install_package("third")}
for name, result in results.items():
    print(name, result.stdout, result.stderr)
print(network.run("why", "application", home="third", check=False).stdout)
exit_with(int(any(each.returncode for each in results.values())), "; ".join(f"{name}: {summarize_result(each)}" for name, each in results.items()))
