#!/usr/bin/env python3
# CI: skipped, it needs a released binary
# Promise: docs/evidence.md#files (a mirror upgrades its directory in place, and clients of both versions read both layouts).
# Trigger: a mirror of a58d3112 holds 3,000 revocations, a witness's among them, and is then upgraded.
# Expected: both versions' clients get the same revoked witness in `export` from the mirror and from a static copy, before and after. Nothing is rebuilt.
# CONTROL=1 runs this version everywhere.
import os
import shutil
from pathlib import Path

from colluder_network import OPERATOR_COUNT, ColluderNetwork
from core_network import DELEGATION, REVOCATION
from nacl.signing import SigningKey
from operator_network import HEARTH, IS_CONTROL, copy_data_directory, exit_with

RELEASED_HEARTH = HEARTH if IS_CONTROL else os.environ["HEARTH_A58D3112"]

network = ColluderNetwork()
network.stop_nodes("mirror-1")
shutil.rmtree("network/mirror-1/data/evidence")
network.start_nodes("mirror-1", binary=RELEASED_HEARTH)
network.accept_application()
keys = [SigningKey.generate() for _ in range(3_000)]
for kind in (DELEGATION, REVOCATION):
    network.append_submissions([network.sign_key_entry(kind, 0, key) for key in keys])
network.append_submissions([network.sign_key_entry(REVOCATION, OPERATOR_COUNT - 1, network.honest_keys[-1])])

revoked_counts = {}
for stage, mirror_binary in (("before", RELEASED_HEARTH), ("after", HEARTH)):
    network.stop_nodes("mirror-1")
    network.start_nodes("mirror-1", binary=mirror_binary)
    network.append_submissions([network.sign_advisory("other", stage, "1", False)])
    network.wait_for_mirror()
    network.stop_nodes("mirror-1")
    copy_data_directory("mirror-1", stage)
    network.start_nodes("mirror-1", binary=mirror_binary)
    for version, binary in (("old", RELEASED_HEARTH), ("new", HEARTH)):
        for kind, source in (("mirror", network.get_url("mirror-1")), ("copy", Path(stage).resolve())):
            home = f"{stage}-{version}-{kind}"
            network.init_client(home, binary=binary)
            options = ("--source", source, "--no-mirrors")
            network.run("install", "application", *options, home=home, binary=binary)
            report = network.run("export", "application", *options, home=home, binary=binary).stdout
            revoked_counts[home] = report.replace(" ", "").count('"isRevoked":true')
is_rebuilt = "damaged" in Path("network/mirror-1.log").read_text()
exit_with(int(is_rebuilt or len(set(revoked_counts.values())) != 1 or 0 in revoked_counts.values()), f"rebuilt: {is_rebuilt}; revoked witnesses shown: {revoked_counts}")
