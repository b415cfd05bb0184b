#!/usr/bin/env python3
"""Usage: tests/runner/isolate benchmarks/dashboard_pages.py DIRECTORY PACKAGE_COUNT BUILD_SECONDS

Publishes PACKAGE_COUNT packages with about ten dependencies each on a devnet in the new DIRECTORY, and then a small
change. Times every page of the dashboard while they build, and again after BUILD_SECONDS or once they are built.
It needs `hearth` and `busybox` in PATH.
"""

import os
import random
import shutil
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

DIRECTORY = Path(sys.argv[1]).absolute()
PACKAGE_COUNT, BUILD_SECONDS = map(int, sys.argv[2:])
URL = "http://127.0.0.1:7700"
CHANNEL_PATH = "/channels/staging"
LIBRARY_COUNT = 300
FAILURE_COUNT = 300
REQUEST_COUNT = 7
PATHS = [
    "/",
    CHANNEL_PATH,
    f"{CHANNEL_PATH}?status=needs_local_build",
    "/search?name=package12",
    f"{CHANNEL_PATH}/packages/package0",
    f"{CHANNEL_PATH}/packages/package{PACKAGE_COUNT - 1}",
    f"{CHANNEL_PATH}/packages/package{PACKAGE_COUNT - 1}/history",
    f"{CHANNEL_PATH}/failures",
    f"{CHANNEL_PATH}/failures?text=missing",
    f"{CHANNEL_PATH}/disputes",
    f"{CHANNEL_PATH}/releases/2",
    f"{CHANNEL_PATH}/watch?packages=broken*",
    f"{CHANNEL_PATH}/feed?packages=broken*",
    "/trends",
    "/operators",
]


def format_package(index: int, version: int) -> str:
    """One package in 500 does not reproduce, and one in 100 depends on a failure."""
    generator = random.Random(index)
    names = {f"package{generator.randrange(min(index, LIBRARY_COUNT))}" for _ in range(10 * (index > 0))}
    job = "cpu_ms = 0, output_bytes = 100"
    if index >= LIBRARY_COUNT and index % 100 == 50:
        names.add(f"broken{generator.randrange(FAILURE_COUNT)}")
    if index >= LIBRARY_COUNT and index % 500 == 1:
        job += ", nondeterminism_probability = 1.0, nondeterminism_kind = 'unique'"
    return (
        f"[[package]]\nname = 'package{index}'\nversion = '{version}'\ndescription = 'The library number {index}'\n"
        f"skip_serial = true\nruntime_dependencies = {sorted(names)}\nsynthetic = {{ {job} }}\n"
    )


def write_collection(version: int) -> None:
    """The last 1,000 packages get `version`."""
    for start in range(0, PACKAGE_COUNT, 1_000):
        indexes = range(start, min(start + 1_000, PACKAGE_COUNT))
        recipes = (format_package(index, version if index >= PACKAGE_COUNT - 1_000 else 1) for index in indexes)
        Path(f"collection/{start}.toml").write_text("".join(recipes))


def write_failures() -> None:
    Path("collection/sources/shell/bin").mkdir(parents=True)
    shutil.copy(str(shutil.which("busybox")), "collection/sources/shell/bin/sh")
    recipes = ["[[package]]\nname = 'shell'\nimport.path = 'sources/shell'\n"]
    for index in range(FAILURE_COUNT):
        script = f"echo error: header{index % 20}.h is missing; exit 1"
        recipes.append(f"[[package]]\nname = 'broken{index}'\ncommand = {{ root = 'shell', script = '{script}' }}\n")
    Path("collection/failures.toml").write_text("".join(recipes))


def run_hearth(line: str, check: bool = True) -> None:
    subprocess.run(["hearth", "--quiet", *line.split()], check=check, stdout=subprocess.DEVNULL)


def fetch_page(path: str) -> str:
    """Returns an empty text unless the page is current."""
    try:
        return str(urllib.request.urlopen(URL + path).read().decode())
    except urllib.error.URLError:
        return ""


def wait_for_history() -> None:
    while "release 2<" not in fetch_page(PATHS[6]):
        time.sleep(0.5)


def time_pages(title: str) -> None:
    print(f"{title}, load {os.getloadavg()[0]:.0f}", flush=True)
    subprocess.run("hearth status --channel staging | head -n 1", shell=True, check=False)
    print("first\tmedian\tmax\tnot current\tpath (times in ms)")
    for path in PATHS:
        times, failure_count = [], 0
        for _ in range(REQUEST_COUNT):
            start_time = time.monotonic()
            failure_count += not fetch_page(path)
            times.append(round(1_000 * (time.monotonic() - start_time)))
            time.sleep(0.1)
        print(times[0], sorted(times)[REQUEST_COUNT // 2], max(times), failure_count, path, sep="\t", flush=True)


def main() -> None:
    DIRECTORY.mkdir()
    os.chdir(DIRECTORY)
    os.environ.update(HEARTH_HOME="home", HEARTH_TRUST_FILE="network/trust.toml")
    os.environ["HEARTH_PUBLISHER_KEY_FILE"] = "network/keys/publisher.key"
    write_failures()
    run_hearth("devnet up --directory network --operators 3 --slots 32")
    with subprocess.Popen(["hearth", "dashboard"], stdout=subprocess.DEVNULL) as dashboard:
        try:
            run_hearth("publish collection --channel stable --allow-removals --wait")
            for version in (1, 2):
                write_collection(version)
                run_hearth("publish collection --channel staging")
            wait_for_history()
            time_pages("During the build")
            run_hearth(f"status --channel staging --wait --timeout {BUILD_SECONDS}", check=False)
            time_pages("Afterwards")
            print(next(line for line in Path(f"/proc/{dashboard.pid}/status").read_text().splitlines() if "RssAnon" in line))
        finally:
            dashboard.terminate()
            run_hearth("devnet down --directory network")


if __name__ == "__main__":
    main()
