#!/usr/bin/env python3
"""Times every command and endpoint on a devnet that holds a generated collection.

$HEARTH names a release binary. The workload comes from `hearth-bench generate deep`; its graph and
its nondeterminism are kept and its builds take no time. The run fails if it has missed a subcommand.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import endpoints
import timer
from timer import find_node, list_nodes, read_json, run_command, time_command, time_once

UNTIMED_COMMANDS = [
    # These run until a signal.
    *["dashboard", "node", "share", "watch", "operator join"],
    # These need a registry: time_imports.sh times them.
    *["import cargo", "import npm", "import pypi", "import toolchain", "serve pypi"],
    # These need Debian's archive or apt.
    *["import debian", "debian compare", "debian export-repository", "debian follow", "debian apt-method", "debian apt-hook"],
    # These write to /pkg and /etc.
    *["link", "debian setup-apt"],
]
IDLE_TIMEOUT_SECONDS = 600
PACKAGES_PER_FILE = 100
MAX_LOCK_ENTRY_COUNT = 20_000
MAX_APPLICANT_COUNT = 400
PUBLISH_COMMAND = "publish collection --channel staging"
WAIT_COMMAND = "status --channel staging --wait"
# Generated packages have no build log and no program, and a small workload may have no dispute.
EXTRA_RECIPES = """
[[package]]
name = "shell"
import.path = "sources/shell"

[[package]]
name = "logged"
command = { root = "shell", script = 'i=0; while [ $i -lt 10000 ]; do echo "line $i"; i=$((i+1)); done' }

[[package]]
name = "failed"
command = { root = "shell", script = "echo failing; exit 1" }

[[package]]
name = "disputed"
synthetic = { cpu_ms = 0, output_bytes = 1000000, nondeterminism_probability = 1.0, nondeterminism_kind = "unique" }
"""

Package = dict[str, Any]


def write_extra_packages() -> None:
    """Adds EXTRA_RECIPES to the collection, with this machine's shell as their root."""
    libraries = re.findall(r"(/\S+) \(0x", subprocess.check_output(["ldd", "/bin/sh"], text=True))
    for path in ["/bin/sh", *libraries]:
        destination = Path(f"collection/sources/shell{path}")
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, destination)
    Path("collection/extra.toml").write_text(EXTRA_RECIPES)


def write_collection(packages: list[Package], changed_name: str = "") -> None:
    for start in range(0, len(packages), PACKAGES_PER_FILE):
        recipes = (
            f'[[package]]\nname = "{package["name"]}"\nversion = "{2 if package["name"] == changed_name else 1}"\n'
            f"runtime_dependencies = {json.dumps(package['deps'])}\n[package.synthetic]\ncpu_ms = 0\noutput_bytes = 256\n"
            f"nondeterminism_probability = {float(package['nondeterminism_probability'])}\n"
            f'nondeterminism_kind = "{package["nondeterminism_kind"]}"\n'
            for package in packages[start : start + PACKAGES_PER_FILE]
        )
        Path(f"collection/{start}.toml").write_text("\n".join(recipes))


def find_largest_graph(packages: list[Package]) -> tuple[str, int]:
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
    run_command(WAIT_COMMAND)
    url = f"{find_node('scheduler')['url']}/v1/status"
    deadline = time.monotonic() + IDLE_TIMEOUT_SECONDS
    while json.loads(timer.send_request("GET", url).output)["open_action_count"] > 0:
        if time.monotonic() > deadline:
            sys.exit(f"the network is not idle after {IDLE_TIMEOUT_SECONDS} s")
        time.sleep(0.5)


def time_first_release(packages: list[Package], package: str) -> list[Package]:
    """Returns the closure of `package`."""
    write_extra_packages()
    write_collection(packages)
    time_once(PUBLISH_COMMAND, "everything")
    time_once(WAIT_COMMAND, "everything")
    wait_until_idle()
    time_command(PUBLISH_COMMAND, "no change")
    time_command("init --trust-file network/trust.toml --channel staging")
    run_command("--home new-home init --trust-file network/trust.toml --channel staging")
    time_once(f"why {package} --home new-home", "cold")
    time_once(f"install {package}", "cold")
    time_command(f"install {package}", "no change")
    closure = list(read_json(f"install {package}")["closure"])
    time_once("install shell", "one more package")
    return closure


def time_queries(package: str) -> None:
    commands = ["list", "list --all", "list --generations", "search", f"search {package[:-1]}", "policy explain"]
    commands += ["status", f"status {package}", f"why {package}", "why disputed", "disputes", "diff disputed"]
    commands += ["logs logged", "logs failed", f"export {package}", "audit", "fsck", "run shell -c true"]
    commands += [f"info {package}", "env", "shell true", f"pin {package}", f"pin --remove {package}", "fleet", "roster export"]
    commands += ["hash collection", "completions bash", "roster show", "network show", "replica status"]
    for command in [*commands, "devnet status --directory network"]:
        time_command(command)
    time_once("audit --log")
    time_once(f"fsck mirror --config {get_config_path(find_node('mirror'))}")
    time_once(f"build collection {package}", "cold")
    time_command(f"build collection {package}", "cached")
    time_command(f"challenge {package}")
    time_once(f"export oci {package} --no-entrypoint --output-directory image")


def time_project(package: str, lock_entry_count: int) -> None:
    """Times the commands that read a project's files. The release covers no entry of its uv.lock."""
    Path("hearth.toml").write_text(f'packages = ["{package}"]\n')
    time_once("sync", "no lock file")
    time_command("sync --locked", "no change")
    Path("hearth.toml").unlink()
    entries = (
        f'[[package]]\nname = "library{index}"\nversion = "1"\nsource = {{ registry = "https://example.org/simple" }}\n'
        f'sdist = {{ url = "https://example.org/library{index}-1.tar.gz", hash = "sha256:{index:064x}" }}\n'
        f'wheels = [{{ url = "https://example.org/library{index}-1-py3-none-any.whl", hash = "sha256:{index:064x}" }}]\n'
        for index in range(lock_entry_count)
    )
    Path("uv.lock").write_text("version = 1\n" + "".join(entries))
    time_command("verify uv.lock", f"{lock_entry_count} entries")


def time_second_release(packages: list[Package], package: str) -> None:
    write_collection(packages, package)
    time_command("review collection --no-build", "one change")
    time_once("review collection", "one change")
    time_once(PUBLISH_COMMAND, "one change")
    wait_until_idle()
    time_once("upgrade", "one change")
    time_command("upgrade", "no change")
    time_once("promote staging stable")
    time_once(f"yank {package} 2 --channel staging --message benchmark")
    time_once(f"yank {package} 2 --channel staging --undo")
    time_once("rollback")
    time_command("gc", "no garbage")
    time_once(f"remove {package}")
    time_once("gc --keep 0", "a whole closure")


def time_builder_control() -> None:
    for command in ("status", "pause", "drain", "resume"):
        time_command(f"builder {command} --config {get_config_path(find_node('builder'))}")


def time_admission(applicant_count: int) -> None:
    Path("requests").mkdir()
    commands = [
        f"operator apply applicant-{index} --name applicant-{index} --root-key applicant-{index}.key -o requests/{index}.json"
        for index in range(applicant_count)
    ]
    time_once(commands[0])
    for command in commands[1:]:
        run_command(command)
    time_once("roster admit requests --output admission.json", f"{applicant_count} requests")
    time_once("roster measure --duration 1s --output weights.json")


def time_administration() -> None:
    time_once("key generate root.key")
    root_key = time_command("key show root.key")
    operators = [(each["name"], each["root_key"]) for each in read_json("roster show")["operators"]]
    tables = (
        f'[[operator]]\nname = "{name}"\nroot_key = "{key}"\ncapacity = {{ {os.uname().machine}-linux = 1 }}\n'
        for name, key in [*operators, ("added", root_key)]
    )
    Path("roster.toml").write_text("\n".join(tables))
    time_once("roster propose roster.toml --output roster.json")
    time_command("proposal show roster.json")
    time_once("proposal sign roster.json --key network/keys/curator.key")
    time_once("proposal submit roster.json")
    builder_key = run_command("key generate builder.key").output.decode().strip()
    for command in ("add-builder builder", f"delegate {builder_key}", f"revoke {builder_key}", "subscribe stable"):
        time_once(f"operator {command} --root-key root.key")
    charter = run_command("network show").output.decode()
    Path("charter.toml").write_text(charter.replace("mirror_urls = [", 'mirror_urls = ["http://127.0.0.1:7601", '))
    time_once("network propose charter.toml --output charter.json")
    time_once("network propose-domain staging --output domain.json")
    replica_keys = run_command("key generate --replica replica.key").output.decode().strip()
    time_once(f"replica replace 1 --url http://127.0.0.1:7602 --keys {replica_keys} --output replica.json")
    nodes = " ".join(f"--log http://127.0.0.1:{port}" for port in (7603, 7606, 7607))
    nodes += " --scheduler http://127.0.0.1:7604 --mirror http://127.0.0.1:7605"
    time_once(f"network create --origin example.org/hearth --directory created {nodes}")


def get_config_path(node: dict[str, Any]) -> Path:
    return Path(node["data_directory"]).with_name("config.toml")


def stop_node(node: dict[str, Any], signal_number: int) -> None:
    os.kill(node["pid"], signal_number)
    subprocess.run(["flock", node["data_directory"], "true"], check=True, timeout=IDLE_TIMEOUT_SECONDS)


@contextlib.contextmanager
def run_replica(replica: dict[str, Any]) -> Iterator[None]:
    command = [timer.HEARTH, "node", "log", "--config", str(get_config_path(replica))]
    with open("replicas.log", "a") as log_file, subprocess.Popen(command, stderr=log_file) as process:
        try:
            yield
        finally:
            process.terminate()


def time_stopped_replica(replicas: list[dict[str, Any]]) -> None:
    stop_node(replicas[0], signal.SIGTERM)
    time_once(f"fsck log --config {get_config_path(replicas[0])}")
    # Without three recovered peers, the restarted replica waits for a declaration.
    for peer in replicas[1:3]:
        stop_node(peer, signal.SIGKILL)
    with run_replica(replicas[0]):
        time_once(f"replica declare-lost 2 3 --data-directory {replicas[0]['data_directory']}")


def time_new_epoch(replicas: list[dict[str, Any]]) -> None:
    """Loses the disks of all `replicas`, of which the first three are stopped, and continues from the backup."""
    for replica in replicas[3:]:
        stop_node(replica, signal.SIGKILL)
    for replica in replicas:
        shutil.rmtree(replica["data_directory"])
    time_once(f"replica restore backups --config {get_config_path(replicas[0])}")
    with contextlib.ExitStack() as stack:
        for replica in replicas:
            stack.enter_context(run_replica(replica))
        data_directory = replicas[0]["data_directory"]
        time_once(f"replica declare-lost --accept-data-loss --output epoch.json --data-directory {data_directory}")
        run_command("proposal sign epoch.json --key network/keys/curator.key")
        time_once(f"replica start-epoch epoch.json --data-directory {data_directory}")


def time_recovery() -> None:
    replicas = list_nodes("log")
    Path("backups").mkdir()
    backup_command = f"replica backup backups --config {get_config_path(replicas[0])}"
    time_once(backup_command, "everything")
    time_once(backup_command, "no change")
    time_stopped_replica(replicas)
    time_new_epoch(replicas)


def list_subcommands(command: str = "") -> list[str]:
    """Returns the commands at or below `command` that have no subcommands."""
    help_text = run_command(f"{command} --help").output.decode()
    section = re.search(r"^Commands:\n(.*?)\n\n", help_text, re.MULTILINE | re.DOTALL)
    if section is None:
        return [command.strip()]
    names = [name for name in re.findall(r"^  (\S+)", section[1], re.MULTILINE) if name != "help"]
    return [leaf for name in names for leaf in list_subcommands(f"{command} {name}")]


def check_coverage() -> None:
    missed_commands = [
        name
        for name in list_subcommands()
        if not any(f"{timed} ".startswith(f"{name} ") for timed in [*timer.timed_commands, *UNTIMED_COMMANDS])
    ]
    if missed_commands:
        sys.exit(f"neither timed nor in UNTIMED_COMMANDS: {', '.join(missed_commands)}")


def time_network(packages: list[Package], package: str, dashboard_url: str) -> None:
    closure = time_first_release(packages, package)
    time_queries(package)
    time_project(package, min(len(packages) // 10, MAX_LOCK_ENTRY_COUNT))
    endpoints.time_log(closure)
    endpoints.time_scheduler(package)
    endpoints.time_mirror(package, closure)
    endpoints.time_dashboard(dashboard_url, package)
    time_second_release(packages, package)
    time_builder_control()
    time_admission(min(1 + len(packages) // 50, MAX_APPLICANT_COUNT))
    time_administration()
    time_recovery()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload_directory", type=Path)
    parser.add_argument("--operator-count", type=int, default=5)
    arguments = parser.parse_args()
    packages = [json.loads(line) for line in (arguments.workload_directory / "packages.jsonl").read_text().splitlines()]
    package, graph_size = find_largest_graph(packages)
    print(f"{len(packages)} packages; {package} has {graph_size} in its build graph\n{timer.HEADER}")
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        os.environ["HEARTH_HOME"] = f"{directory}/home"
        os.environ["HEARTH_TRUST_FILE"] = "network/trust.toml"
        os.environ["HEARTH_PUBLISHER_KEY_FILE"] = "network/keys/publisher.key"
        time_once("demo")
        time_once(f"devnet up --directory network --slots 32 --operators {arguments.operator_count}")
        command = [timer.HEARTH, "dashboard", "--listen", "127.0.0.1:0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as dashboard:
            try:
                assert dashboard.stdout is not None
                time_network(packages, package, dashboard.stdout.readline().strip())
            finally:
                dashboard.terminate()
                time_once("devnet down --directory network")
        check_coverage()


if __name__ == "__main__":
    main()
