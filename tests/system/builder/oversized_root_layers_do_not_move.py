#!/usr/bin/env python3
# CI: skipped, its result under load is not known
"""Promises: S23 (oversized builds move elsewhere), S9 (an `unbuildable` package is retried when a capable machine polls), B4.

Trigger: each of three operators has a machine with one slot and `max_disk_bytes = "200 MB"`, and one with four slots and "800 MB",
which is the same limit for one build's files. A recipe has 140 MB of root layers, which only the larger machines allow.
It is first offered to the smaller ones, because the others are paused for a few seconds.
Expected: the package is built.
CONTROL=1 gives the larger machines 801 MB.
"""

from operator_network import IS_CONTROL, Network, create_root_package, exit_with, wait_until

network = Network(operator_count=3, mirror_count=1, slot_count=1)
small_builders, large_builders = network.list_nodes("builder"), [f"builder-{number}" for number in range(4, 7)]
network.stop_nodes(*small_builders)
for number, (small_name, large_name) in enumerate(zip(small_builders, large_builders), 1):
    network.run("operator", "add-builder", f"network/{large_name}", "--root-key", f"network/keys/operator-{number}.key", "--slots", 4)
    limits = {"memory_bytes": "1 GiB"}
    network.update_config(small_name, max_disk_bytes="200 MB", limits=limits)
    network.update_config(large_name, max_disk_bytes="801 MB" if IS_CONTROL else "800 MB", limits=limits)
network.start_nodes(*small_builders, *large_builders)
if not wait_until(lambda: sum(group["machine_count"] for group in network.run_json("fleet")["builders"]) == 6):
    raise RuntimeError("fewer than 6 builders are online")
root_package = create_root_package("head")
network.publish([root_package])


def control_large_builders(command):
    for name in large_builders:
        network.run("builder", command, "--config", f"network/{name}/config.toml")


def fetch_package():
    return network.run_json("status", "example", "--channel", "stable")["package"]


control_large_builders("drain")
layers = [{"script": f"head -c {70_000_000 + index} /dev/zero >/layer-{index}"} for index in range(2)]
command = {"root": "root", "root_layers": layers, "script": "echo done >$out/file"}
network.publish([root_package, {"name": "example", "version": "1", "command": command}], wait_seconds=0)
if not wait_until(lambda: all("the root layers have" in network.read_log(name, 50) for name in small_builders) or fetch_package()["status"] == "installable"):
    raise RuntimeError("the smaller machines have neither built nor refused the package")
control_large_builders("resume")
wait_until(lambda: fetch_package()["status"] == "installable", 60, 1)
package = fetch_package()
exit_with(int(package["status"] != "installable"), f"with 3 idle machines on which it fits, the package is {package['status']}: {package.get('detail')}")
