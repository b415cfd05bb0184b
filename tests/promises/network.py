"""A devnet whose processes the test controls, reached through the binary and loopback HTTP only."""

import contextlib
import http.client
import json
import os
import select
import shutil
import signal
import subprocess
import time
import tomllib
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

OPERATOR_COUNT = 7
COMMAND_TIMEOUT_SECONDS = 180
RECOVERY_TIMEOUT_SECONDS = 30


def send_request(
    url: str, body: bytes | None = None, headers: dict[str, str] | None = None, timeout: float = 3
) -> tuple[int, bytes]:
    """Returns the status and body, with status 0 if no complete response arrived."""
    parts = urlsplit(url)
    if parts.hostname != "127.0.0.1":
        raise ValueError(f"url {url} is not on loopback")
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
    try:
        target = url.removeprefix(f"http://{parts.netloc}")
        connection.request("GET" if body is None else "POST", target, body, headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def wait_until(condition: Callable[[], bool], timeout: float) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Node:
    """One process. Signals go through a pidfd, so a reused process id is never signalled."""

    def __init__(self, binary: Path, role: str, url: str | None, pid: int, data_directory: Path) -> None:
        self.binary, self.role, self.url, self.data_directory = binary, role, url or "", data_directory
        self.name = data_directory.parent.name
        self.backup_directory = data_directory.with_name("backup")
        self.config_file = data_directory.with_name("config.toml")
        self.pidfd = os.pidfd_open(pid)
        self.process: subprocess.Popen[bytes] | None = None
        self.unexpected_exit_count = 0

    def has_exited(self, timeout: float = 0) -> bool:
        return bool(select.select([self.pidfd], [], [], timeout)[0])

    def send_signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, number)

    def kill_process(self) -> None:
        self.unexpected_exit_count += self.has_exited()
        self.send_signal(signal.SIGKILL)
        if not self.has_exited(60):
            raise TimeoutError(f"{self.name} still runs 60 s after SIGKILL")
        if self.process:
            self.process.wait()

    def start_process(self) -> None:
        command = [str(self.binary), "node", self.role, "--config", str(self.config_file), "--exit-with-stdin"]
        with self.config_file.with_name("node.log").open("ab") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        os.close(self.pidfd)
        self.pidfd = os.pidfd_open(self.process.pid)

    def wipe_disk(self) -> None:
        shutil.rmtree(self.data_directory, ignore_errors=True)

    def back_up_disk(self) -> None:
        shutil.rmtree(self.backup_directory, ignore_errors=True)
        self.backup_directory.mkdir()
        if self.data_directory.exists():
            sockets = shutil.ignore_patterns("control.sock")
            shutil.copytree(self.data_directory, self.backup_directory, symlinks=True, ignore=sockets, dirs_exist_ok=True)

    def restore_disk(self) -> None:
        self.wipe_disk()
        shutil.copytree(self.backup_directory, self.data_directory, symlinks=True)

    def is_healthy(self) -> bool:
        return not self.url or send_request(f"{self.url}/health")[0] == 200


class Network:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary, self.directory = binary, directory
        self.dashboard_url = ""
        self.devnet_directory = directory / "devnet"
        self.trust_file = self.devnet_directory / "trust.toml"
        self.key_directory = self.devnet_directory / "keys"
        self.require_success("devnet", "up", "--directory", self.devnet_directory, "--schedulers", 2,
                             "--operators", OPERATOR_COUNT)  # fmt: skip
        manifest = json.loads((self.devnet_directory / "devnet.json").read_text())
        self.nodes = [
            Node(binary, node["role"], node["url"], node["pid"], Path(node["data_directory"]))
            for node in manifest["nodes"]
        ]
        replicas = tomllib.loads(self.trust_file.read_text())["genesis"]["replicas"]
        self.replica_keys = [bytes.fromhex(replica["key"]) for replica in replicas]

    def start_dashboard(self) -> "subprocess.Popen[str]":
        command = [str(self.binary), "dashboard", "--listen", "127.0.0.1:0", "--trust-file", str(self.trust_file)]
        command += ["--home", str(self.directory / "dashboard")]
        with (self.directory / "dashboard.log").open("ab") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        assert process.stdout
        self.dashboard_url = process.stdout.readline().strip()
        return process

    def get_nodes(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def run_command(self, *arguments: object, home: str = "admin", kill_after: float | None = None) -> tuple[int, str]:
        """Runs `hearth --json`, and returns its exit status and stdout."""
        command = [str(self.binary), "--json", "--quiet", "--home", str(self.directory / home), *map(str, arguments)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
            try:
                stdout, stderr = process.communicate(timeout=kill_after or COMMAND_TIMEOUT_SECONDS)
            except subprocess.TimeoutExpired:
                process.kill()
                if kill_after is None:
                    raise
                stdout, stderr = process.communicate()
        return process.returncode, stdout or stderr

    def require_success(self, *arguments: object, home: str = "admin") -> None:
        exit_status, output = self.run_command(*arguments, home=home)
        if exit_status != 0:
            raise RuntimeError(f"hearth {arguments} exited with status {exit_status}: {output}")

    def restart_nodes(self, binary: Path) -> None:
        """Kills every node, and uses `binary` for all later nodes and commands."""
        self.binary = binary
        for node in self.nodes:
            node.kill_process()
        for node in self.nodes:
            node.binary = binary
            node.start_process()
        if not wait_until(lambda: all(node.is_healthy() for node in self.nodes), RECOVERY_TIMEOUT_SECONDS):
            raise TimeoutError(f"a node is unhealthy {RECOVERY_TIMEOUT_SECONDS} s after a restart with {binary}")

    def list_sample_packages(self) -> list[str]:
        """Returns the names in the devnet's own release. Call it before any other is published."""
        self.require_success("init", "--trust-file", self.trust_file, "--channel", "stable", home="sample")
        return [package["name"] for package in json.loads(self.run_command("search", "", home="sample")[1])]

    def fetch_sample_actions(self, names: list[str]) -> set[str]:
        """Asks `hearth status`, because this check does not model the recipes of the devnet's own release."""
        reports = (json.loads(self.run_command("status", name, "--release", 1, home="sample")[1]) for name in names)
        actions = {report["package"]["action"] for report in reports}
        if not actions or None in actions:
            raise RuntimeError(f"the packages {names} of the devnet's release resolve to the actions {actions}")
        return actions

    def list_planners(self) -> list[Node]:
        replies = {node: send_request(f"{node.url}/v1/status", timeout=1) for node in self.get_nodes("scheduler")}
        return [node for node, (status, body) in replies.items() if status == 200 and json.loads(body)["is_planner"]]

    def find_leader(self) -> Node | None:
        for node in self.get_nodes("log"):
            status, body = send_request(f"{node.url}/v1/status", timeout=1)
            if status == 200 and json.loads(body)["role"] == "leader":
                return node
        return None
