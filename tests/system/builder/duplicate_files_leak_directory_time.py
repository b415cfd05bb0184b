#!/usr/bin/env python3
# CI: required
"""Promises: B9 and docs/sealing.md (inputs are dated 1980-01-02), M25 (builds see copies of equal files), V8 (a reproducible
output does not become local).

Trigger: a source has two equal files of 100 kB. After the builders have downloaded it for one package, 2 of 4 restart.
A second package then archives that source with `tar`, in the default sealed profile.
Expected: all builders give one output, and the package installs without a local build.
CONTROL=1 makes the two files differ in one byte.
"""

import re
import time
from pathlib import Path

from operator_network import IS_CONTROL, Network, create_root_package, exit_with, summarize_result, wait_until

network = Network(mirror_count=1)
builders = network.list_nodes("builder")
root_package = create_root_package("tar")
source_directory = Path("recipes/sources/data")
source_directory.mkdir()
(source_directory / "first").write_text("x" * 100_000)
(source_directory / "second").write_text("x" * 99_999 + ("y" if IS_CONTROL else "x"))


def create_command_package(name, script):
    return {"name": name, "version": "1", "command": {"root": "root", "sources": {"data": {"path": "sources/data"}}, "script": script}}


def list_outputs(builder, package):
    return set(re.findall(rf"package={package} outcome=.*?BlobId\((\w+)", Path(f"network/{builder}.log").read_text()))


# A subscriber builds every action, so each builder downloads the source.
for number in range(1, len(builders) + 1):
    network.run("operator", "subscribe", "stable", "--root-key", f"network/keys/operator-{number}.key")
packages = [root_package, create_command_package("earlier", "echo done >$out/file")]
network.publish(packages)
if not wait_until(lambda: all(list_outputs(builder, "earlier") for builder in builders)):
    raise RuntimeError("not every builder has built the package `earlier`")
network.stop_nodes(*builders[:2])
network.start_nodes(*builders[:2])
time.sleep(3)
network.publish([*packages, create_command_package("example", "tar --sort=name -cf $out/data.tar -C /src data")], check=False)
wait_until(lambda: all(list_outputs(builder, "example") for builder in builders))
outputs = [sorted(list_outputs(builder, "example")) for builder in builders]
status = network.run_json("status", "example", "--channel", "stable")["package"]["status"]
network.init_client("client")
result = network.run("install", "example", home="client", check=False)
has_held = status == "installable" and result.returncode == 0 and all(each == outputs[0] for each in outputs)
exit_with(int(not has_held), f"the package is {status}; install: {summarize_result(result)}; the builders' outputs: {outputs}")
