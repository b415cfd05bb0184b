#!/usr/bin/env python3
"""Upgrades a network one node at a time during a rollout, and prints the longest pause of appends in each step.

NEW must implement one more version of the rules than OLD; build_next_release.sh makes such a binary. The run fails if the
rules start early or never, if a rollback fails before they start, or if a node of OLD keeps running afterwards.
"""

import argparse
import json
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http.client import HTTPException
from itertools import pairwise
from pathlib import Path
from typing import Any

FIRST_PORTS = {"log": 7401, "scheduler": 7501, "mirror": 7601}
NODE_COUNTS = {"log": 5, "scheduler": 2, "mirror": 3, "builder": 4}
SAMPLE_INTERVAL_SECONDS = 0.02
# Longer than two of the leader's requests for the nodes' versions.
GATE_SECONDS = 5


def list_names(role: str) -> list[str]:
    return [f"{role}-{index + 1}" for index in range(NODE_COUNTS[role])]


URLS = {name: f"http://127.0.0.1:{port + index}" for role, port in FIRST_PORTS.items() for index, name in enumerate(list_names(role))}


def fetch_body(name: str, path: str) -> bytes | None:
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(URLS[name] + path, timeout=1) as response:
            return bytes(response.read())
    except (OSError, HTTPException):
        return None


def wait_until(description: str, condition: Callable[[], object], timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


class Network:
    def __init__(self, directory: Path, options: argparse.Namespace) -> None:
        self.directory, self.options = directory, options
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.log_size = 0
        self.append_times: list[float] = []
        self.pauses: list[float] = []
        self.has_ended = threading.Event()

    def run_command(self, *arguments: object) -> str:
        command = [self.options.new, "--quiet", "--home", "home", *map(str, arguments)]
        return subprocess.check_output(command, cwd=self.directory, text=True)

    def start_node(self, name: str, binary: Path) -> None:
        command = [str(binary), "node", name.split("-")[0], "--exit-with-stdin", "--config", f"network/{name}/config.toml"]
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, cwd=self.directory, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def stop_node(self, name: str) -> None:
        self.processes[name].send_signal(signal.SIGKILL if self.options.kill else signal.SIGTERM)
        self.processes[name].wait()

    def wait_for_health(self, name: str) -> None:
        wait_until(f"{name} is healthy", lambda: name not in URLS or fetch_body(name, "/health"))

    def found_network(self) -> None:
        urls = [f"--{name.split('-')[0]}={url}" for name, url in URLS.items()]
        self.run_command("network", "create", "--origin", "test.invalid/log", "--directory", "network", *urls)
        self.run_command("init", "--trust-file", "network/trust.toml", "--channel", "stable")
        for name in URLS:
            self.start_node(name, self.options.old)
        for name in URLS:
            self.wait_for_health(name)
        entry = '[[operator]]\nname = "{}"\nroot_key = "{}"\ncapacity = {{ x86_64-linux = 1 }}\n'
        keys = {name: self.run_command("key", "generate", f"{name}.key").strip() for name in list_names("builder")}
        (self.directory / "roster.toml").write_text("".join(entry.format(*item) for item in keys.items()))
        self.run_command("roster", "propose", "roster.toml", "--output", "proposal.json")
        self.run_command("proposal", "sign", "proposal.json", "--key", "network/keys/curator.key")
        self.run_command("proposal", "submit", "proposal.json")
        for name in keys:
            self.run_command("operator", "add-builder", f"network/{name}", "--root-key", f"{name}.key", "--slots", 1)
            self.start_node(name, self.options.old)

    def publish_release(self) -> None:
        recipe = '[[package]]\nname = "package-{}"\nsynthetic = {{ cpu_ms = 50, output_bytes = 1000 }}\n'
        (self.directory / "recipes").mkdir()
        (self.directory / "recipes/all.toml").write_text("".join(map(recipe.format, range(self.options.package_count))))
        self.run_command("publish", "recipes", "--channel", "stable", "--key-file", "network/keys/publisher.key")

    def sample_log_size(self, name: str) -> None:
        while not self.has_ended.wait(SAMPLE_INTERVAL_SECONDS):
            size = json.loads(fetch_body(name, "/v1/status") or "{}").get("log_size", 0)
            if size > self.log_size:
                self.log_size = size
                self.append_times.append(time.monotonic())

    def wait_for_appends(self) -> None:
        size = self.log_size
        wait_until("the log grows; raise --package-count if the rollout has ended", lambda: self.log_size > size + 50)

    @contextmanager
    def measure_step(self, description: str) -> Iterator[None]:
        first_index = len(self.append_times) - 1
        yield
        self.wait_for_appends()
        self.pauses.append(max(later - earlier for earlier, later in pairwise(self.append_times[first_index:])))
        print(f"{self.pauses[-1]:5.2f} s  {description}", flush=True)

    def fetch_fleet(self) -> Any:
        return json.loads(self.run_command("--json", "fleet"))

    def find_leader(self) -> str | None:
        statuses = {name: json.loads(fetch_body(name, "/v1/status") or "{}") for name in list_names("log")}
        return next((name for name, status in statuses.items() if status.get("role") == "leader"), None)

    def restart_node(self, name: str, binary: Path) -> None:
        note = ", the leader" if name == self.find_leader() else ""
        with self.measure_step(f"{'upgrade' if binary == self.options.new else 'roll back'} {name}{note}"):
            self.stop_node(name)
            self.start_node(name, binary)
            self.wait_for_health(name)

    def require_blockers(self, rules_version: int, names: list[str]) -> None:
        with self.measure_step(f"the rules wait for {names}"):
            time.sleep(GATE_SECONDS)
            fleet = self.fetch_fleet()
        urls = {blocker.split()[1] for blocker in fleet["rules_blockers"]}
        if (fleet["rules_version"], urls) != (rules_version, {URLS[name] for name in names}):
            raise RuntimeError(f"expected version {rules_version} of the rules, and that later ones wait for {names}: {fleet}")

    def upgrade_nodes(self) -> None:
        old, new = self.options.old, self.options.new
        rules_version = self.fetch_fleet()["rules_version"]
        self.require_blockers(rules_version, [])
        *mirrors, last_mirror = list_names("mirror")
        replicas = list_names("log")
        while replicas:
            leader = self.find_leader()
            self.restart_node(replicas.pop(replicas.index(leader) if leader in replicas else 0), new)
        for name in list_names("scheduler") + mirrors + list_names("builder"):
            self.restart_node(name, new)
        self.require_blockers(rules_version, [last_mirror])
        print(self.run_command("fleet"))

        samples = [self.find_leader() or "log-1", "scheduler-1", "mirror-1"]
        for name in samples:
            self.restart_node(name, old)
        self.restart_node(last_mirror, new)
        while samples:
            self.require_blockers(rules_version, samples)
            self.restart_node(samples.pop(), new)
        with self.measure_step("the rules start"):
            wait_until("the rules start", lambda: self.fetch_fleet()["rules_version"] == rules_version + 1)

        for name in ("log-1", "scheduler-1", "mirror-1"):
            with self.measure_step(f"{name} refuses a rollback"):
                self.stop_node(name)
                self.start_node(name, old)
                exit_status = self.processes[name].wait(timeout=60)
                message = (self.directory / f"{name}.log").read_text()[-500:]
                if exit_status == 0 or f"version {rules_version + 1} of the rules" not in message:
                    raise RuntimeError(f"{name} exited with status {exit_status}: {message}")
                self.start_node(name, new)
                self.wait_for_health(name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", metavar="OLD", type=lambda text: Path(text).resolve())
    parser.add_argument("new", metavar="NEW", type=lambda text: Path(text).resolve())
    parser.add_argument("--package-count", type=int, default=3000)
    parser.add_argument("--kill", action="store_true", help="stop nodes with SIGKILL, so that no leader resigns")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        network = Network(Path(directory), options)
        try:
            network.found_network()
            network.publish_release()
            for name in list_names("log"):
                threading.Thread(target=network.sample_log_size, args=[name], daemon=True).start()
            for _ in range(2):
                network.wait_for_appends()
            network.upgrade_nodes()
            network.has_ended.set()
            print(network.run_command("status", "--wait", "--timeout", 600), network.run_command("audit", "--log"))
            print(f"longest pause: {max(network.pauses):.2f} s")
        except Exception:
            for path in sorted(network.directory.glob("*.log")):
                print(f"--- {path.name}\n{path.read_text()[-1500:]}")
            raise
        finally:
            for process in network.processes.values():
                process.kill()
                process.wait()


if __name__ == "__main__":
    main()
