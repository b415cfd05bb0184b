#!/usr/bin/env python3
"""Measures what users see while mirrors lose power or their disks under load.

`create` founds a network for the given URLs. Start its nodes, then run `admit` and start the builders that it writes.
`load` publishes releases and installs from them; inject the faults meanwhile. `report` summarizes its record.
"""

import argparse
import http.client
import json
import random
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

Event = dict[str, Any]

SAMPLE_INTERVAL_SECONDS = 0.25
COMMAND_TIMEOUT_SECONDS = 240
MAX_DEPENDENCY_COUNT = 3
LEVEL_COUNT = 4


def run_command(directory: Path, *arguments: object, home: Path | None = None) -> tuple[int, str]:
    command = ["hearth", "--json", "--quiet", "--home", str(home or directory / "home"), *map(str, arguments)]
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS, check=False)
    except subprocess.TimeoutExpired:
        return -1, f"timeout after {COMMAND_TIMEOUT_SECONDS} s"
    return result.returncode, result.stdout or result.stderr


def require_success(directory: Path, *arguments: object, home: Path | None = None) -> str:
    exit_status, output = run_command(directory, *arguments, home=home)
    if exit_status != 0:
        raise RuntimeError(f"hearth {arguments} exited with status {exit_status}: {output}")
    return output


def send_request(url: str, body: bytes | None = None) -> tuple[int, bytes]:
    """Returns the status and the body, with status 0 if no complete response arrived."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=3)
    try:
        connection.request("GET" if body is None else "POST", parts.path, body)
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def create_network(options: argparse.Namespace) -> None:
    urls = [text for role in ("log", "scheduler", "mirror") for url in vars(options)[role] for text in (f"--{role}", url)]
    network = options.directory / "network"
    require_success(options.directory, "network", "create", "--origin", "test.invalid/log", "--directory", network, *urls)
    roster = ""
    for index in range(options.operator_count):
        key = json.loads(require_success(options.directory, "key", "generate", network / f"keys/operator-{index}.key"))
        roster += f'[[operator]]\nname = "operator-{index}"\nroot_key = "{key["public_key"]}"\n'
        roster += f"capacity = {{ x86_64-linux = {options.slot_count} }}\n"
        builder = network / f"builder-{index + 1}"
        require_success(options.directory, "key", "generate", builder / "node.key")
        (builder / "trust.toml").write_text((network / "trust.toml").read_text())
        settings = 'data_directory = "data"\nkey_file = "node.key"\ntrust_file = "trust.toml"\n'
        (builder / "config.toml").write_text(f"{settings}slot_count = {options.slot_count}\n")
    (network / "roster.toml").write_text(roster)


def admit_operators(options: argparse.Namespace) -> None:
    directory, network, proposal = options.directory, options.directory / "network", options.directory / "proposal.json"
    require_success(directory, "init", "--trust-file", network / "trust.toml", "--channel", "stable")
    require_success(directory, "roster", "propose", network / "roster.toml", "--output", proposal)
    require_success(directory, "proposal", "sign", proposal, "--key", network / "keys/curator.key")
    require_success(directory, "proposal", "submit", proposal)
    for index in range(len(list(network.glob("builder-*")))):
        key = json.loads(require_success(directory, "key", "show", network / f"builder-{index + 1}/node.key"))
        root_key = network / f"keys/operator-{index}.key"
        require_success(directory, "operator", "delegate", key["public_key"], "--root-key", root_key)


def format_collection(version: int, package_count: int) -> str:
    """Returns packages in four levels, and the package `all`, whose runtime closure holds them all."""
    generator, width, text = random.Random(version), package_count // LEVEL_COUNT, ""
    names = [f"package-{index}" for index in range(package_count)]
    for index, name in enumerate([*names, "all"]):
        lower_names = names[: index // width * width]
        dependencies = generator.sample(lower_names, min(MAX_DEPENDENCY_COUNT, len(lower_names)))
        size = min(int(generator.lognormvariate(10, 1.5)) + 100, 20_000_000)
        text += f'[[package]]\nname = "{name}"\nversion = "{version}"\n'
        text += f"runtime_dependencies = {json.dumps(names if name == 'all' else dependencies)}\n"
        text += f"synthetic = {{ cpu_ms = 5, output_bytes = {size} }}\n"
    return text


class Load:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.directory = options, options.directory
        self.trust_file = self.directory / "network/trust.toml"
        self.mirror_urls: list[str] = tomllib.loads(self.trust_file.read_text())["genesis"]["services"]["mirror_urls"]
        self.installable_sequences: list[int] = []
        self.has_ended = threading.Event()
        self.lock = threading.Lock()

    def record_event(self, kind: str, **fields: object) -> None:
        with self.lock:
            print(json.dumps({"time": time.time(), "kind": kind, **fields}), flush=True)

    def publish_releases(self) -> None:
        collection, end_time = self.directory / "collection", time.time() + self.options.duration_seconds
        collection.mkdir(exist_ok=True)
        arguments = ["publish", collection, "--channel", "stable", "--key-file", self.directory / "network/keys/publisher.key"]
        while (start_time := time.time()) < end_time:
            (collection / "packages.toml").write_text(format_collection(time.time_ns(), self.options.package_count))
            exit_status, output = run_command(self.directory, *arguments, "--wait")
            self.record_event("publish", start_time=start_time, error=output[:500] if exit_status else None)
            if exit_status == 0:
                self.installable_sequences.append(json.loads(output)["status"]["sequence"])

    def install_release(self, sequence: int, kind: str) -> list[str]:
        """Installs every package of the release into a new store, and returns the ids of their outputs."""
        with tempfile.TemporaryDirectory(dir=self.directory) as home:
            require_success(self.directory, "init", "--trust-file", self.trust_file, home=Path(home))
            start_time, arguments = time.time(), ["install", "all", "--channel", "stable", "--release", sequence]
            exit_status, output = run_command(self.directory, *arguments, home=Path(home))
        self.record_event(kind, start_time=start_time, sequence=sequence, error=output[:500] if exit_status else None)
        return [] if exit_status else [member["output"]["id"] for member in json.loads(output)["closure"]]

    def install_releases(self, is_latest: bool) -> None:
        while not self.has_ended.wait(SAMPLE_INTERVAL_SECONDS):
            if sequences := self.installable_sequences:
                self.install_release(sequences[-1] if is_latest else random.choice(sequences), "install")

    def sample_mirror(self, url: str) -> None:
        while not self.has_ended.wait(SAMPLE_INTERVAL_SECONDS):
            status, text = send_request(f"{url}/health")
            self.record_event("health", url=url, status=status, text=text.decode())

    def check_releases(self) -> None:
        """Installs every release that was reported installable, and counts the copies of its outputs."""
        with ThreadPoolExecutor(4) as pool:
            closures = pool.map(lambda sequence: self.install_release(sequence, "check"), self.installable_sequences)
            ids = sorted({blob for closure in closures for blob in closure})
        body = struct.pack("<I", len(ids)) + bytes.fromhex("".join(ids))
        copy_count = sum(sum(send_request(f"{url}/v1/has-blobs", body)[1][4:]) for url in self.mirror_urls)
        self.record_event("copies", output_count=len(ids), copy_count=copy_count)

    def run_load(self) -> None:
        with ThreadPoolExecutor(len(self.mirror_urls) + 2) as pool:
            tasks = [pool.submit(self.sample_mirror, url) for url in self.mirror_urls]
            tasks += [pool.submit(self.install_releases, is_latest) for is_latest in (True, False)]
            try:
                self.publish_releases()
            finally:
                self.has_ended.set()
            for task in tasks:
                task.result()
        self.check_releases()


def summarize_interval(events: list[Event], start_time: float, end_time: float) -> dict[str, object]:
    events = [event for event in events if start_time <= event["time"] < end_time]
    publishes, installs, samples = (
        [event for event in events if event["kind"] == kind] for kind in ("publish", "install", "health")
    )
    durations = sorted(round(event["time"] - event["start_time"], 1) for event in publishes)
    failures = [event for event in installs if event["error"]]

    def list_offsets(selected: list[Event]) -> list[float]:
        return [round(event["time"] - start_time, 1) for event in selected[:1] + selected[-1:]]

    return {
        "release_count": len(publishes),
        "failed_release_count": sum(event["error"] is not None for event in publishes),
        "median_and_max_release_seconds": durations[len(durations) // 2 :][:1] + durations[-1:],
        "install_count": len(installs),
        "failed_install_count": len(failures),
        "first_and_last_failed_install_seconds": list_offsets(failures),
        "first_and_last_unhealthy_seconds": {
            url: list_offsets([event for event in samples if event["url"] == url and event["status"] != 200])
            for url in sorted({event["url"] for event in samples})
        },
    }


def report_events(options: argparse.Namespace) -> None:
    events = [json.loads(line) for line in sys.stdin]
    times = [events[0]["time"], *options.fault_time, events[-1]["time"]]
    checks, copies = [event for event in events if event["kind"] == "check"], events[-1]
    failed_count = sum(event["error"] is not None for event in checks)
    intervals = [summarize_interval(events, *interval) for interval in pairwise(times)]
    report = {"intervals": intervals, "release_count": len(checks), "uninstallable_release_count": failed_count}
    print(json.dumps(report | {key: copies[key] for key in ("output_count", "copy_count")}, indent=1))
    sys.exit(not checks or failed_count > 0 or copies["copy_count"] < 3 * copies["output_count"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("mirror-faults"))
    commands = parser.add_subparsers(required=True)
    create = commands.add_parser("create")
    create.set_defaults(run=create_network)
    for role in ("log", "scheduler", "mirror"):
        create.add_argument(f"--{role}", nargs="+", required=True, metavar="URL")
    create.add_argument("--operator-count", type=int, default=8)
    create.add_argument("--slot-count", type=int, default=8)
    commands.add_parser("admit").set_defaults(run=admit_operators)
    load = commands.add_parser("load", help="prints one JSON event a line")
    load.set_defaults(run=lambda options: Load(options).run_load())
    load.add_argument("--duration-seconds", type=float, default=300)
    load.add_argument("--package-count", type=int, default=200)
    report = commands.add_parser("report", help="reads the events from standard input")
    report.set_defaults(run=report_events)
    report.add_argument("--fault-time", nargs="*", type=float, default=[], help="the Unix time of each fault")
    options = parser.parse_args()
    options.run(options)


if __name__ == "__main__":
    main()
