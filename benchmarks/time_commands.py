#!/usr/bin/env python3
"""Times each read-only command and dashboard page on a devnet that holds a generated collection.

Usage: time_commands.py WORKLOAD_DIRECTORY, with $HEARTH set to a release binary. The workload comes
from `hearth-bench generate deep`; its graph and its nondeterminism are kept and its builds take no time.
"""

import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

HEARTH = os.path.abspath(os.environ["HEARTH"])
REPEAT_COUNT = 7
IDLE_TIMEOUT_SECONDS = 300
PACKAGES_PER_FILE = 100


def run_hearth(arguments: str) -> str:
    """Returns stdout. Exit status 3 is an answer: the package is refused."""
    result = subprocess.run([HEARTH, *arguments.split()], capture_output=True, text=True, check=False)
    if result.returncode not in (0, 3):
        sys.exit(f"hearth {arguments}: {result.stderr}")
    return result.stdout


def fetch_page(url: str) -> str:
    with urllib.request.urlopen(url, timeout=30) as response:
        return str(response.read().decode())


def write_collection(packages: list[dict[str, Any]], last_version: int) -> None:
    Path("collection").mkdir(exist_ok=True)
    for start in range(0, len(packages), PACKAGES_PER_FILE):
        recipes = (
            f'[[package]]\nname = "{package["name"]}"\nversion = "{last_version if package is packages[-1] else 1}"\n'
            f"runtime_dependencies = {json.dumps(package['deps'])}\n[package.synthetic]\ncpu_ms = 0\noutput_bytes = 256\n"
            f"nondeterminism_probability = {float(package['nondeterminism_probability'])}\n"
            f'nondeterminism_kind = "{package["nondeterminism_kind"]}"\n'
            for package in packages[start : start + PACKAGES_PER_FILE]
        )
        Path(f"collection/{start}.toml").write_text("\n".join(recipes))


def print_timing(label: str, operation: Callable[[], str], repeat_count: int = REPEAT_COUNT) -> None:
    milliseconds = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        operation()
        milliseconds.append(1000 * (time.perf_counter() - start))
    print(f"{statistics.median(milliseconds):9.1f} {max(milliseconds):9.1f}  {label[:70]}", flush=True)


def find_largest_graph(packages: list[dict[str, Any]]) -> tuple[str, int]:
    """Returns the deterministic package with the most packages in its build graph, and that number."""
    graphs: dict[str, int] = {}
    for index, package in enumerate(packages):
        if package["nondeterminism_kind"] == "none" and all(name in graphs for name in package["deps"]):
            graphs[package["name"]] = 1 << index
            for name in package["deps"]:
                graphs[package["name"]] |= graphs[name]
    largest = max(graphs, key=lambda name: graphs[name].bit_count())
    return largest, graphs[largest].bit_count()


def wait_until_idle() -> None:
    """Waits for the dependents of disputes, whose builds would take the commands' cores."""
    nodes = json.loads(Path("network/devnet.json").read_text())["nodes"]
    url = next(node["url"] for node in nodes if node["role"] == "scheduler")
    deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
    while json.loads(fetch_page(f"{url}/v1/status"))["open_action_count"] > 0:
        if time.monotonic() > deadline:
            sys.exit(f"the network is not idle after {IDLE_TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def find_link(url: str, path: str, pattern: str) -> str:
    return str(re.findall(f'href="([^"]*{pattern}[^"]*)"', fetch_page(url + path))[0])


def time_interfaces(packages: list[dict[str, Any]], url: str) -> None:
    large, graph_size = find_largest_graph(packages)
    print(f"{len(packages)} packages; {large} has {graph_size} in its build graph\nmedian ms    max ms")
    publish = "publish collection --channel staging"
    write_collection(packages, 1)
    print_timing("publish everything", partial(run_hearth, publish), 1)
    print_timing("build everything", partial(run_hearth, "status --channel staging --wait"), 1)
    Path(os.environ.get("OVERVIEW_FILE", os.devnull)).write_text(fetch_page(url))
    wait_until_idle()
    write_collection(packages, 2)
    print_timing("publish one change", partial(run_hearth, publish), 1)
    run_hearth("status --channel staging --wait")
    run_hearth("init --trust-file network/trust.toml --channel staging")
    print_timing(f"install {large}, cold", partial(run_hearth, f"install {large}"), 1)
    disputed_path = find_link(url, "/channels/staging/disputes", "/packages/")
    disputed = disputed_path.rsplit("/", 1)[1]
    commands = (
        f"install {large},list,search {large[:-1]},policy explain,status,status {large},why {large},why {disputed},"
        f"disputes,diff {disputed},export {large},audit,roster show,network show,replica status"
    )
    for command in commands.split(","):
        print_timing(command, partial(run_hearth, command))
    paths = ["/", "/channels/staging", f"/channels/staging?name={large[:-1]}", "/channels/staging/disputes"]
    paths += [f"/channels/staging/packages/{large}", disputed_path, "/operators", "/cluster"]
    paths += [find_link(url, disputed_path, pattern) for pattern in ("/actions/", "/diff/")]
    for path in paths:
        print_timing(f"GET {path}", partial(fetch_page, url + path))


def main() -> None:
    lines = (Path(sys.argv[1]) / "packages.jsonl").read_text().splitlines()
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["HEARTH_HOME"] = f"{directory}/home"
        os.environ["HEARTH_TRUST_FILE"] = "network/trust.toml"
        os.environ["HEARTH_PUBLISHER_KEY_FILE"] = "network/keys/publisher.key"
        run_hearth("devnet up --directory network --slots 32")
        command = [HEARTH, "dashboard", "--listen", "127.0.0.1:0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dashboard:
            try:
                assert dashboard.stdout is not None
                time_interfaces([json.loads(line) for line in lines], dashboard.stdout.readline().strip())
            finally:
                dashboard.terminate()
                run_hearth("devnet down --directory network")


if __name__ == "__main__":
    main()
