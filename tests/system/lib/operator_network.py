"""Founds and operates a network of separate processes with the commands of docs/networks.md."""
import atexit, json, os, re, shutil, signal, subprocess, sys, tempfile, time, tomllib, traceback, urllib.error, urllib.request  # noqa: F401
from pathlib import Path

import harness
from harness import IS_CONTROL, copy_root_programs, print_node_logs, send_request  # noqa: F401

HEARTH = shutil.which("hearth")


def exit_with(status, message):
    if status:
        print_node_logs(Path("network").glob("*.log"))
    print(message, flush=True)
    sys.exit(status)


def report_setup_error(kind, error, trace):
    print_node_logs(Path("network").glob("*.log"))
    traceback.print_exception(kind, error, trace)
    print(f"set-up error: {str(error).splitlines()[0] if str(error) else kind}", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = report_setup_error


def wait_until(predicate, timeout=30, interval=0.2):
    return harness.wait_until(predicate, timeout, interval)


def fetch_url(url, timeout=3):
    return send_request(url, timeout_seconds=timeout)


def format_toml(value, is_root=True):
    if isinstance(value, dict):
        pairs = [f"{json.dumps(key)} = {format_toml(item, False)}" for key, item in value.items() if item is not None]
        return "\n".join(pairs) + "\n" if is_root else "{ " + ", ".join(pairs) + " }"
    if isinstance(value, list):
        return "[" + ", ".join(format_toml(item, False) for item in value) + "]"
    return json.dumps(value)


def create_package(name, version="1", synthetic=None, **fields):
    return {"name": name, "version": version, "synthetic": {"cpu_ms": 0, "output_bytes": 100, **(synthetic or {})}, **fields}


def create_root_package(*programs):
    """Returns the package `root`: the host's shell and `programs`, with their shared libraries."""
    copy_root_programs("recipes", ("sh", *programs))
    return {"name": "root", "version": "1", "import": {"path": "sources/root"}}


def summarize_result(result):
    lines = [line.strip() for line in (result.stdout + result.stderr).splitlines() if line.strip()]
    errors = [line for line in lines if line.startswith("error")]
    return f"exit {result.returncode}: {(errors or lines or [''])[0][:220]}"


class Network:
    """Node NAME is ROLE-NUMBER, and listens on FIRST_PORTS[ROLE] + NUMBER."""

    FIRST_PORTS = {"log": 7400, "scheduler": 7500, "mirror": 7600, "cache": 7700}

    def __init__(self, replica_count=3, scheduler_count=1, mirror_count=3, operator_count=4, binary=None, options=(), slot_count=2):
        self.directory = Path(tempfile.mkdtemp())
        os.chdir(self.directory)
        self.binary, self.processes, self.operators, self.slot_count = binary or HEARTH, {}, [], slot_count
        atexit.register(self.clean_up)
        os.environ.update(HEARTH_TRUST_FILE=str(self.directory / "network/trust.toml"),
                          HEARTH_PUBLISHER_KEY_FILE=str(self.directory / "network/keys/publisher.key"),
                          HEARTH_CURATOR_KEY_FILE=str(self.directory / "network/keys/curator.key"))
        counts = {"log": replica_count, "scheduler": scheduler_count, "mirror": mirror_count}
        names = [f"{role}-{number}" for role, count in counts.items() for number in range(1, count + 1)]
        self.run("network", "create", "--origin", "example.org/hearth", "--directory", "network", *options,
                 *(f"--{name.split('-')[0]}={self.get_url(name)}" for name in names))
        self.start_nodes(*names[:replica_count])
        builders = self.add_operators(operator_count)
        self.start_nodes(*names[replica_count:], *builders)

    def clean_up(self):
        self.stop_nodes(*self.processes, signal_number=signal.SIGKILL)
        subprocess.run(["chmod", "-R", "u+rwx", self.directory], stderr=subprocess.DEVNULL)
        shutil.rmtree(self.directory, ignore_errors=True)

    def get_url(self, name):
        role, number = name.split("-")
        return f"http://127.0.0.1:{self.FIRST_PORTS[role] + int(number)}"

    def run(self, *arguments, home="admin", check=True, binary=None, timeout=120, prefix=(), cwd=None):
        command = [*prefix, binary or self.binary, "--home", str(self.directory / "homes" / home), *map(str, arguments)]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL, cwd=cwd)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(command, 124, "", f"no exit within {timeout} s")
        if check and result.returncode:
            raise RuntimeError(f"hearth {' '.join(map(str, arguments))}: exit {result.returncode}\n{result.stdout}{result.stderr}")
        return result

    def run_json(self, *arguments, **options):
        return json.loads(self.run("--json", *arguments, **options).stdout)

    def list_nodes(self, *roles):
        return sorted(name for name in self.processes if name.split("-")[0] in roles)

    def start_nodes(self, *names, binary=None, wait=True, environment=None):
        for name in names:
            with open(f"network/{name}.log", "ab") as log:
                self.processes[name] = subprocess.Popen(
                    [binary or self.binary, "node", name.split("-")[0], "--config", f"network/{name}/config.toml"],
                    stdout=log, stderr=log, stdin=subprocess.DEVNULL, env={**os.environ, **(environment or {})})
        for name in names if wait else ():
            if not name.startswith("builder") and not wait_until(lambda: self.fetch_health(name)[0] == 200, 60):
                raise RuntimeError(f"{name} is unhealthy: {self.fetch_health(name)}\n{self.read_log(name)}")

    def stop_nodes(self, *names, signal_number=signal.SIGTERM):
        processes = [self.processes.pop(name) for name in names]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait(60)

    def fetch_health(self, name):
        return fetch_url(f"http://{self.read_config(name)['listen']}/health")

    def read_log(self, name, line_count=8):
        return "\n".join(line[:300] for line in Path(f"network/{name}.log").read_text().splitlines()[-line_count:])

    def read_config(self, name):
        return tomllib.loads(Path(f"network/{name}/config.toml").read_text())

    def update_config(self, name, **values):
        Path(f"network/{name}/config.toml").write_text(format_toml({**self.read_config(name), **values}))

    def generate_key(self, path):
        return self.run_json("key", "generate", path)["public_key"]

    def create_node(self, name):
        """Writes the directory of a node that the charter does not list yet. Returns its public keys."""
        role, directory = name.split("-")[0], Path(f"network/{name}")
        directory.mkdir()
        shutil.copy("network/trust.toml", directory)
        config = {"data_directory": "data", "trust_file": "trust.toml", "listen": self.get_url(name).removeprefix("http://")}
        config.update({"mirror": {"url": self.get_url(name)}, "cache": {}}.get(role, {"key_file": "node.key"}))
        (directory / "config.toml").write_text(format_toml(config))
        if role == "log":
            return re.search(r"\w{64}:\w{64}:\w{64}", self.run("key", "generate", "--replica", directory / "node.key").stdout)[0]
        return self.generate_key(directory / "node.key") if role == "scheduler" else None

    def submit_proposal(self, key_files=("network/keys/curator.key",), check=True):
        for key_file in key_files:
            self.run("proposal", "sign", "proposal.json", "--key", key_file)
        return self.run("proposal", "submit", "proposal.json", check=check)

    def submit_roster(self):
        # Only a file with `sequence` reinstates an operator. The released binaries refuse that key.
        may_reinstate = any(operator.get("suspended") is False for operator in self.operators)
        header = self.run("roster", "export").stdout.partition("\n")[0] + "\n" if may_reinstate else ""
        Path("roster.toml").write_text(header + format_toml({"operator": self.operators}))
        self.run("roster", "propose", "roster.toml", "--output", "proposal.json")
        self.submit_proposal()

    def add_operators(self, count):
        """Admits count operators with one builder each. Returns the builders' names."""
        numbers = range(len(self.operators) + 1, len(self.operators) + count + 1)
        for number in numbers:
            root_key = self.generate_key(f"network/keys/operator-{number}.key")
            self.operators.append({"name": f"operator-{number}", "root_key": root_key, "capacity": {"x86_64-linux": 2}})
        if count:
            self.submit_roster()
        for number in numbers:
            self.run("operator", "add-builder", f"network/builder-{number}", "--root-key", f"network/keys/operator-{number}.key", "--slots", self.slot_count)
        return [f"builder-{number}" for number in numbers]

    def amend_charter(self, edit_charter, key_files=("network/keys/curator.key",), check=True):
        charter = tomllib.loads(self.run("network", "show").stdout)
        edit_charter(charter)
        Path("charter.toml").write_text(format_toml(charter))
        result = self.run("network", "propose", "charter.toml", "--output", "proposal.json", check=check)
        return result if result.returncode else self.submit_proposal(key_files, check)

    def list_replica_key_files(self):
        return [f"network/{name}/node.key" for name in self.list_nodes("log")]

    def fetch_replica_status(self, name):
        status, body = fetch_url(f"http://{self.read_config(name)['listen']}/v1/status")
        return json.loads(body) if status == 200 else {}

    def replace_replica(self, old_id, new_id, keeps_url=False):
        """Follows docs/recovery.md#replacing-a-replica, and stops the old replica."""
        name, key_files = f"log-{new_id}", self.list_replica_key_files()
        keys = self.create_node(name)
        if keeps_url:
            self.stop_nodes(f"log-{old_id}")
            self.update_config(name, listen=self.read_config(f"log-{old_id}")["listen"])
        self.start_nodes(name, wait=False)
        self.run("replica", "replace", old_id, "--url", f"http://{self.read_config(name)['listen']}", "--keys", keys, "--output", "proposal.json")
        self.submit_proposal(key_files)
        others = [each for each in self.list_nodes("log") if each != f"log-{old_id}"]

        def has_swapped_voters(each):
            voter_ids = self.fetch_replica_status(each).get("voter_ids", [])
            return new_id in voter_ids and old_id not in voter_ids and self.fetch_health(each)[0] == 200

        if not wait_until(lambda: all(map(has_swapped_voters, others)), 60):
            raise RuntimeError(f"replica {new_id} did not become a voter: {[self.fetch_replica_status(each) for each in others]}\n{self.read_log(name)}")
        if not keeps_url:
            self.stop_nodes(f"log-{old_id}")

    def publish(self, packages, *options, channel="stable", wait_seconds=60, **run_options):
        Path("recipes").mkdir(exist_ok=True)
        Path("recipes/all.toml").write_text(format_toml({"package": packages}))
        wait_options = ["--wait", "--timeout", wait_seconds] if wait_seconds else []
        return self.run("publish", "recipes", "--channel", channel, *wait_options, *options, timeout=wait_seconds + 60, **run_options)

    def init_client(self, home, *options, channel="stable", **run_options):
        self.run("init", "--trust-file", "network/trust.toml", "--channel", channel, *options, home=home, **run_options)


def wait_for_health(network, names, timeout=60):
    return wait_until(lambda: all(network.fetch_health(name)[0] == 200 for name in names), timeout)


def copy_data_directory(name, destination):
    shutil.copytree(f"network/{name}/data", destination, ignore=shutil.ignore_patterns("*.sock"))


def create_backup(network, name):
    network.stop_nodes(name)
    copy_data_directory(name, f"backup-{name}")
    network.start_nodes(name)


def restore_backup(name):
    shutil.rmtree(f"network/{name}/data")
    shutil.copytree(f"backup-{name}", f"network/{name}/data")


def is_healthy(network, *names):
    return all(network.fetch_health(name)[0] == 200 for name in names)
