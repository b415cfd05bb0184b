#!/usr/bin/env python3
"""Promises: O10, M7, B9, A5.
Trigger: f65d1ca builds a sealed, reproducible package whose second root layer archives a file of the first. The network is
upgraded, a new version is published, and the mirrors evict the old output. The builders keep no outputs.
Expected: the evicted output returns on request, so release 1 still installs, and `challenge` reproduces it.
Got: the new binary runs the same version 2 action in another environment (mode 444 instead of 644). Every rebuild gives other
bytes, so the accepted output is lost for good, and `challenge` says that it differs from the local build.
CONTROL=1 runs the current binary from the start.
"""
from operator_network import *

network = Network(binary=HEARTH if IS_CONTROL else os.environ["HEARTH_F65D1CA"])
root = create_root_package("mkdir", "tar", "cp")


def list_packages(version):
    scripts = [f"mkdir /lib/data; echo {version} >/lib/data/file", "tar -cf /lib/data.tar --mtime=@0 /lib/data"]
    layers = [{"script": script, "dependencies": []} for script in scripts]
    return [root, {"name": "image", "version": version, "command": {"root": "root", "root_layers": layers, "script": "cp /lib/data.tar $out/"}}]


network.publish(list_packages("1"))
network.init_client("auditor")
network.run("challenge", "image", home="auditor")
blob_id = re.search(r"output +(\w+) by", network.run("why", "image", home="auditor").stdout)[1]
count_copies = lambda: len(list(Path("network").glob(f"mirror-*/data/blobs/**/*{blob_id[2:]}*")))
assert wait_until(lambda: count_copies() == 3), "the output does not have three copies"

network.binary = HEARTH
for roles in (["log"], ["mirror", "scheduler", "builder"]):
    names = network.list_nodes(*roles)
    network.stop_nodes(*names)
    for name in names:
        network.update_config(name, **{"mirror": {"max_bound_bytes": 1}, "builder": {"max_output_bytes": 0}}.get(name.split("-")[0], {}))
    network.start_nodes(*names)
challenge = network.run("challenge", "image", home="auditor", check=False)
is_falsely_challenged = "differs from the network's output" in challenge.stderr
# Each builder drops its kept outputs after a run.
network.publish(list_packages("2") + [create_package(f"other-{index}") for index in range(20)])
wait_until(lambda: count_copies() == 0, 20)
print(f"copies of the output of release 1 on the mirrors: {count_copies()}")
network.init_client("client")
install = network.run("install", "image", "--release", 1, home="client", check=False, timeout=170)
print(network.run("status", "--release", 1, home="client", check=False).stdout)
exit_with(1 if install.returncode or is_falsely_challenged else 0, f"install --release 1: {summarize_result(install)}; challenge: {summarize_result(challenge)}")
