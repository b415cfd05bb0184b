"""Imports ../mirror/lib.py as `base`, and samples the lists of lost outputs."""

import contextlib
import runpy
import threading
from pathlib import Path
from types import SimpleNamespace

base = SimpleNamespace(**runpy.run_path(str(Path(__file__).absolute().parent / "../mirror/lib.py")))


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
