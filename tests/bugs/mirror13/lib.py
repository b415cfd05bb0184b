"""Imports ../mirror3/lib.py as `history` and ../mirror/lib.py as `base`."""

import glob
import runpy
import subprocess
from pathlib import Path

library = runpy.run_path(str(Path(__file__).absolute().parent / "../log5/lib.py"))
base, history = library["base"], library["history"]


def delete_outputs(network, blob_ids):
    """Deletes `blob_ids` from every builder and mirror, and restarts those nodes."""
    names = network.list_nodes("builder") + network.list_nodes("mirror")
    for name in names:
        network.stop_node(name)
    for name in names:
        for blob_id in blob_ids:
            paths = glob.glob(f"{network.get_data_directory(name)}/**/{blob_id[:16]}*", recursive=True)
            subprocess.run(["rm", "-rf", *paths], check=True)
    for name in reversed(names):
        network.start_node(name)
    for name in network.list_nodes("mirror"):
        base.require_condition(base.wait_until(lambda name=name: network.get_evidence_size(name) > 0, 30), f"{name} did not start")


def get_package(network, name, channel):
    return network.get_status(name, "--channel", channel)["package"]
