"""Deletes outputs, and samples the mirrors' lists of lost outputs."""

import contextlib
import glob
import subprocess
import threading
from pathlib import Path

import mirror_devnet as base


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
        base.require(base.wait_until(lambda name=name: network.get_evidence_size(name) > 0, 30), f"{name} did not start")


def get_package(network, name, channel):
    return network.get_status(name, "--channel", channel)["package"]


@contextlib.contextmanager
def sample_lost_counts(network):
    """Yields a list that receives the length of each mirror's list of lost outputs every 50 ms."""
    lost_counts, stop_event = [], threading.Event()

    def sample_mirror(name):
        while not stop_event.wait(0.05):
            status, body = base.send_request(network.urls[name] + "/v1/lost-outputs")
            if status == 200:
                lost_counts.append(int.from_bytes(body[:4], "little"))

    for name in network.list_nodes("mirror"):
        threading.Thread(target=sample_mirror, args=(name,), daemon=True).start()
    yield lost_counts
    stop_event.set()


def publish_packages(network, version, package_count):
    """Does not wait for the builds."""
    recipes = [base.format_synthetic_package(f"package-{index}", version, 40_000) for index in range(package_count)]
    Path(network.collection, "packages.toml").write_text("".join(recipes))
    network.run_hearth("-q", "publish", network.collection, "--channel", "stable", must_succeed=True)
