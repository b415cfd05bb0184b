#!/usr/bin/env python3
"""Rolls out a random sample of Debian's sources through one network on loopback. docs/benchmarks.md#debian describes the steps.

It needs `hearth`, apt, curl, Debian's mirror, and root for the steps after `prepare`.
"""

import argparse
import contextlib
import filecmp
import functools
import json
import lzma
import os
import random
import shlex
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any

SUITE = "trixie"
SECURITY_SUITE = "trixie-security"
KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"
MAX_SOURCE_BYTES = 5_000_000
MAX_LAYER_BYTES = 1_500_000_000
OPERATOR_COUNT = 4
REPLICA_COUNT = 3
MIRROR_COUNT = 2
MAX_ATTEMPT_COUNT = 5
CHANNEL = "stable"
DOWNLOADS = Path("home/cache/downloads")

Stanza = dict[str, str]
Download = dict[str, str]
Process = subprocess.Popen[bytes]


def run_hearth(*arguments: object, check: bool = True) -> Any:
    """Returns the JSON report of `hearth` with `arguments`. With `check`, it retries, since a pause of the machine causes timeouts."""
    command = ["hearth", "--quiet", "--json", *map(str, arguments)]
    for attempt_index in range(MAX_ATTEMPT_COUNT):
        time.sleep(10 * attempt_index)
        result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
        if not check or result.returncode == 0:
            return json.JSONDecoder().raw_decode(result.stdout.decode() or "null")[0]
    sys.exit(f"{shlex.join(command)} failed: {result.stdout.decode()}")


def wait_until(condition: Callable[[], bool], timeout_seconds: int, subject: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"timeout after {timeout_seconds} s while waiting for {subject}")
        time.sleep(2)


def read_json(name: str) -> Any:
    return json.loads(Path(f"{name}.json").read_text())


def write_json(name: str, value: object) -> None:
    Path(f"{name}.tmp").write_text(json.dumps(value, indent=1) + "\n")
    os.replace(f"{name}.tmp", f"{name}.json")


def parse_stanzas(text: str) -> Iterator[Stanza]:
    for paragraph in text.strip().split("\n\n"):
        lines = paragraph.replace("\n ", "\t").splitlines()
        yield {key: value.strip() for key, _, value in (line.partition(":") for line in lines)}


def fetch_index(mirror_url: str, suite: str, path: str) -> list[Stanza]:
    """Returns the stanzas of an index. They only select the sample: the importer verifies the archive."""
    url = f"{mirror_url}{'-security' * (suite == SECURITY_SUITE)}/dists/{suite}/main/{path}.xz"
    with urllib.request.urlopen(url, timeout=600) as response:
        return list(parse_stanzas(lzma.decompress(response.read()).decode()))


def import_sources(mirror_url: str, *arguments: str) -> Any:
    options = ["--mirror", mirror_url, "--rebuild", "changed", "--output-directory", "collection"]
    return run_hearth("import", "debian", "--suite", SUITE, *options, *arguments)


def read_packages(path: str) -> Any:
    return tomllib.loads(Path(f"collection/debian/{path}.toml").read_text())["package"]


@functools.cache
def read_pinned_binary(name: str) -> Any:
    return read_packages(f"binaries/{name.removesuffix('_archive')}")[0]["import"]


def list_layers(source: str) -> list[tuple[str, dict[str, Download]]]:
    """Returns the script of each layer above the base, with the download of each binary by its name."""
    package, *groups = read_packages(f"packages/{source}")
    members = {group["name"]: group["runtime_dependencies"] for group in groups}
    layers = []
    for layer in package["command"].get("root_layers", []):
        names = [name for dependency in layer["dependencies"] for name in members.get(dependency, [dependency])]
        layers.append((layer["script"], {name.split("_")[0]: read_pinned_binary(name) for name in names}))
    return layers


def list_source_files(source: str) -> list[Download]:
    sources = read_packages(f"packages/{source}")[0]["command"]["sources"]
    return [download for key, download in sources.items() if key.startswith("file")]


def download_files(downloads: list[Download]) -> None:
    DOWNLOADS.mkdir(parents=True, exist_ok=True)
    urls = {DOWNLOADS / download["sha256"]: download["url"] for download in downloads}
    config = "".join(f'url = "{url}"\noutput = "{path}"\n' for path, url in urls.items() if not path.exists())
    options = "--fail --no-progress-meter --location --retry 5 --remove-on-error --parallel --parallel-max 4 --config -"
    if config:
        subprocess.run(["curl", *options.split()], input=config, text=True, check=True)


def prepare_sample(arguments: argparse.Namespace) -> None:
    """Selects the sources, imports them from the suite without its updates, and downloads their files."""
    mirror_url = arguments.mirror_url.rstrip("/")
    source_bytes = {
        stanza["Package"]: sum(map(int, stanza["Checksums-Sha256"].split()[1::3]))
        for stanza in fetch_index(mirror_url, SUITE, "source/Sources")
        if "Extra-Source-Only" not in stanza
    }
    binaries = fetch_index(mirror_url, SUITE, "binary-amd64/Packages")
    installed_bytes = {stanza["SHA256"]: 1024 * int(stanza.get("Installed-Size", 0)) for stanza in binaries}
    refusals = import_sources(mirror_url, "--all")["unresolved"]
    imported_names = {path.stem for path in Path("collection/debian/packages").iterdir()}

    def is_small(name: str) -> bool:
        layers = list_layers(name) if name in imported_names else []
        layer_bytes = sum(installed_bytes[download["sha256"]] for _, files in layers for download in files.values())
        return source_bytes[name] <= MAX_SOURCE_BYTES and layer_bytes <= MAX_LAYER_BYTES

    candidates = sorted(imported_names | refusals.keys())
    random.Random(arguments.seed).shuffle(candidates)
    names: list[str] = []
    oversized_names: list[str] = []
    for name in candidates:
        if len(names) < arguments.count:
            (names if is_small(name) else oversized_names).append(name)
    # The security update needs a source, which is an additional one unless the sample has it.
    versions = {stanza["Package"]: stanza["Version"] for stanza in binaries}
    updates: dict[str, dict[str, str]] = {}
    for stanza in fetch_index(mirror_url, SECURITY_SUITE, "binary-amd64/Packages"):
        source = stanza.get("Source", stanza["Package"]).split()[0]
        old_version = versions.get(stanza["Package"])
        if source in imported_names and old_version and is_earlier_version(old_version, stanza["Version"]):
            updates.setdefault(source, {"source": source, "binary": stanza["Package"], "version": stanza["Version"]})
    updated_name = min(filter(is_small, updates), key=lambda name: (name not in names, source_bytes[name]))
    sources = sorted(imported_names & {*names, updated_name})
    shutil.rmtree("collection")
    import_sources(mirror_url, *sources)
    downloads = [read_pinned_binary(path.stem) for path in Path("collection/debian/binaries").iterdir()]
    download_files(downloads + [download for source in sources for download in list_source_files(source)])
    sample = {
        "mirror_url": mirror_url,
        "seed": arguments.seed,
        "names": names,
        "oversized_names": oversized_names,
        "refusals": {name: refusals[name] for name in names if name in refusals},
        "update": updates[updated_name],
    }
    write_json("sample", sample)
    byte_count = sum(path.stat().st_size for path in DOWNLOADS.iterdir())
    print(f"{len(names)} sources, {len(oversized_names)} skipped for their size, {byte_count / 1e9:.2f} GB of downloads")


def is_earlier_version(version: str, other_version: str) -> bool:
    return subprocess.run(["dpkg", "--compare-versions", version, "lt", other_version], check=False).returncode == 0


@contextlib.contextmanager
def start_process(log_path: str | Path, *arguments: str | Path) -> Iterator[Process]:
    with open(log_path, "ab") as log, subprocess.Popen(["hearth", *arguments], stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.terminate()


def start_network(stack: contextlib.ExitStack, arguments: argparse.Namespace) -> dict[str, list[Process]]:
    """Starts every node, and returns the processes of each role. `stack` ends them."""
    ports = iter(range(arguments.port, arguments.port + 100))
    counts = {"log": REPLICA_COUNT, "scheduler": 1, "mirror": MIRROR_COUNT}
    options = [f"--{role}=http://127.0.0.1:{next(ports)}" for role, count in counts.items() for _ in range(count)]
    run_hearth("network", "create", "--origin", "example.org/benchmark", "--directory", "network", *options)
    processes: dict[str, list[Process]] = {}

    def start_nodes(role: str) -> None:
        configs = sorted(Path("network").glob(f"{role}-*/config.toml"))
        nodes = (start_process(config.with_name("log.txt"), "node", role, "--config", config) for config in configs)
        processes[role] = [stack.enter_context(node) for node in nodes]

    for role in counts:
        start_nodes(role)
    root_keys = [f"network/root-{index}.key" for index in range(OPERATOR_COUNT)]
    with open("network/roster.toml", "w") as roster:
        for index, path in enumerate(root_keys):
            key = subprocess.check_output(["hearth", "--quiet", "key", "generate", path], text=True).strip()
            roster.write(f'[[operator]]\nname = "operator-{index}"\nroot_key = "{key}"\n')
            roster.write(f"capacity = {{ x86_64-linux = {arguments.slots} }}\n")
    wait_until(lambda: "error" not in run_hearth("roster", "show", check=False), 120, "the log")
    run_hearth("roster", "propose", "network/roster.toml", "--output", "network/proposal.json")
    run_hearth("proposal", "sign", "network/proposal.json", "--key", next(Path("network/keys").glob("curator*.key")))
    run_hearth("proposal", "submit", "network/proposal.json")
    for index, path in enumerate(root_keys):
        run_hearth("operator", "add-builder", f"network/builder-{index}", "--root-key", path, "--slots", arguments.slots)
        config = Path(f"network/builder-{index}/config.toml")
        config.write_text(f"max_cache_bytes = {int(arguments.cache_gb * 1e9)}\n{config.read_text()}")
        if index < len(arguments.builder_directories):
            config.with_name("data").symlink_to(arguments.builder_directories[index])
    start_nodes("builder")
    os.environ["HEARTH_PUBLISHER_KEY_FILE"] = str(next(Path("network/keys").glob("publisher*.key")))
    run_hearth("init", "--trust-file", "network/trust.toml", "--channel", CHANNEL)
    return processes


def read_cpu_seconds(process: Process) -> float:
    """Includes the children of `process` that have ended."""
    if process.poll() is not None:
        sys.exit(f"the node with pid {process.pid} has ended with status {process.returncode}")
    fields = Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def link_duplicate_blobs(stop: threading.Event) -> None:
    """Replaces the nodes' copies of each blob with hard links to one, until `stop` is set."""
    while not stop.wait(10):
        first_paths: dict[str, Path] = {}
        for role in ("log", "mirror"):
            for path in sorted(Path("network").glob(f"{role}-*/data/blobs/??/{'?' * 64}")):
                first_path = first_paths.setdefault(path.name, path)
                with contextlib.suppress(FileNotFoundError):
                    if not path.samefile(first_path) and filecmp.cmp(path, first_path, shallow=False):
                        os.link(first_path, "link.tmp")
                        os.replace("link.tmp", path)


def describe_source(name: str, error_lines: dict[str, str]) -> dict[str, Any]:
    """Returns the status of a source, its number of recorded runs, and the cause unless it is accepted."""
    package = run_hearth("status", name)["package"]
    run_count = sum(len(group["operators"]) for group in package["outputs"] + package["failures"])
    cause = error_lines.get(name) or package["detail"]
    if package["status"] == "installable":
        cause = None
    elif not cause and len(package["outputs"]) > 1:
        cause = f"it does not reproduce: {run_count} runs gave {len(package['outputs'])} results"
    elif not cause:
        cause = f"it is {package['status']} at the end of the run"
    return {"status": package["status"], "run_count": run_count, "cause": cause}


def count_unfinished_packages() -> int:
    progress = run_hearth("status")["progress"]
    return int(progress["waiting_count"] + progress["building_count"])


def publish_batches(arguments: argparse.Namespace, processes: dict[str, list[Process]]) -> dict[str, Any]:
    """Publishes each batch once the builders have little left to do. Returns the content of rollout.json, which it keeps current."""
    sample = read_json("sample")
    sources = {name: {"status": "refused", "run_count": 0, "cause": cause} for name, cause in sample["refusals"].items()}
    result: dict[str, Any] = {"sources": sources, "checkpoints": []}
    published_names: list[str] = []
    publisher_cpu_seconds = 0.0
    start_time = time.monotonic()
    interrupt = threading.Event()
    signal.signal(signal.SIGUSR1, lambda *_: interrupt.set())
    for start in range(0, len(sample["names"]), arguments.batch_size):
        names = {*sample["names"][start : start + arguments.batch_size], sample["update"]["source"]} - sources.keys()
        start_usage = os.times()
        run_hearth("publish", "collection", *names, "--channel", CHANNEL)
        publisher_cpu_seconds += sum(os.times()[2:4]) - sum(start_usage[2:4])
        published_names += names
        is_last = start + arguments.batch_size >= len(sample["names"])
        max_unfinished_count = 0 if is_last else OPERATOR_COUNT * arguments.slots
        while not interrupt.wait(10) and count_unfinished_packages() > max_unfinished_count:
            if time.monotonic() - start_time > arguments.timeout:
                interrupt.set()
        cpu_seconds = {role: sum(map(read_cpu_seconds, nodes)) for role, nodes in processes.items()}
        error_lines = {name: group["error_line"] for group in run_hearth("disputes")["failure_groups"] for name in group["packages"]}
        open_names = [name for name in published_names if name not in sources or sources[name]["cause"]]
        with ThreadPoolExecutor(arguments.jobs) as pool:
            sources.update(zip(open_names, pool.map(functools.partial(describe_source, error_lines=error_lines), open_names)))
        checkpoint = {
            "seconds": round(time.monotonic() - start_time),
            "cpu_seconds": cpu_seconds | {"publisher": publisher_cpu_seconds},
            "run_counts": {name: source["run_count"] for name, source in sources.items() if source["run_count"]},
        }
        result["checkpoints"].append(checkpoint)
        write_json("rollout", result)
        if start == 0:
            copy_base_layer()
        if interrupt.is_set():
            break
    return result


def copy_base_layer() -> None:
    """Copies the smallest complete layer that a builder has, which is a Debian system."""
    statuses = Path("network").glob("builder-*/data/derived/*/trees/out/var/lib/dpkg/status")
    shutil.copytree(min(statuses, key=lambda path: path.stat().st_size).parents[3], "base.tmp", symlinks=True)
    subprocess.run(["chmod", "-R", "u+w", "base.tmp"], check=True)
    os.rename("base.tmp", "base")


def run_with_root(directory: str, lower_directories: list[str], script: str) -> float | None:
    """Runs `script` while `root` is an overlay whose changes go to `directory`. Returns its CPU seconds, or None if it fails."""
    for path in (f"{directory}/upper", f"{directory}/work", "root"):
        os.makedirs(path, exist_ok=True)
    options = f"lowerdir={':'.join(lower_directories)},upperdir={directory}/upper,workdir={directory}/work"
    setup = f"mount -t overlay -o {options} overlay root; mount --rbind /dev root/dev; mount -t proc proc root/proc"
    with open(f"{directory}.log", "ab") as log:
        command = ["unshare", "--mount", "sh", "-ec", f"{setup}\n{script}"]
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    _, process.returncode, usage = os.wait4(process.pid, 0)
    return usage.ru_utime + usage.ru_stime if process.returncode == 0 else None


def run_apt(script: str, directory: str = "machine") -> bool:
    """Returns whether `script` succeeds with apt in a root. The changes of another `directory` are discarded."""
    lower_directories = ["base"] if directory == "machine" else ["machine/upper", "base"]
    environment = "unset HEARTH_HOME; export APT_CONFIG=$PWD/apt.conf DEBIAN_FRONTEND=noninteractive"
    is_success = run_with_root(directory, lower_directories, f"{environment}\n{script}") is not None
    if directory != "machine":
        shutil.rmtree(directory)
    return is_success


def format_version_check(binary: str, version_prefix: str = "") -> str:
    """Returns a command that fails unless the installed `binary` is a build of the channel."""
    query = f"dpkg-query --admindir=root/var/lib/dpkg --show --showformat='${{Version}}' {binary}"
    return f"case $({query}) in {shlex.quote(version_prefix)}*+~r*) ;; *) exit 1 ;; esac"


def set_up_apt(mirror_url: str) -> None:
    """The archive supplies the dependencies, without its security suite."""
    root = Path("root").absolute()
    Path("apt.conf").write_text(
        f'Dir "{root}";\nDPkg::Options {{ "--root={root}"; "--log=/dev/null"; }};\nAcquire::Languages "none";\n'
        'APT::Get::Assume-Yes "true";\nAPT::Install-Recommends "false";\nAPT::Sandbox::User "root";\n'
    )
    script = f"""
        for name in apt.conf preferences sources.list; do mkdir -p root/etc/apt/$name.d; done
        mkdir -p root/var/cache/apt/archives/partial root/var/lib/apt root/var/log/apt
        echo 'deb [signed-by={KEYRING}] {mirror_url} {SUITE} main' >root/etc/apt/sources.list
        hearth --quiet --home "$PWD/apt-home" debian setup-apt --trust-file network/trust.toml --channel {CHANNEL}
        apt-get update --error-on=any"""
    if not run_apt(script):
        sys.exit("cannot set up apt: see machine.log")


def install_source(source: str) -> bool:
    """Installs one binary of `source` on a new machine."""
    binaries = read_packages(f"packages/{source}")[0]["outputs"]
    binary = source if source in binaries else min(binaries)
    return run_apt(f"apt-get install {binary}\n{format_version_check(binary)}", f"installs/{source}")


def measure_update(sample: dict[str, Any], published_names: Collection[str], timeout_seconds: int) -> int:
    """Returns the seconds from the start of `follow` until apt has installed the security update."""
    binary, version = sample["update"]["binary"], sample["update"]["version"]
    if not run_apt(f"apt-get install {binary}\n{format_version_check(binary)}"):
        sys.exit(f"apt cannot install {binary} from the channel: see machine.log")
    shutil.copytree("collection", "followed", symlinks=True)
    for name in set(sample["names"]).difference(published_names):
        Path(f"followed/debian/packages/{name}.toml").unlink()
    start_time = time.monotonic()
    options = [f"--suite={SUITE}", f"--suite={SECURITY_SUITE}", f"--mirror={sample['mirror_url']}", f"--channel={CHANNEL}"]
    with start_process("follow.log", "debian", "follow", "--output-directory=followed", *options):
        script = f"sleep 10; apt-get update; apt-get upgrade --with-new-pkgs\n{format_version_check(binary, version)}"
        wait_until(lambda: run_apt(script), timeout_seconds, f"{binary} {version} in apt: see follow.log and machine.log")
    return round(time.monotonic() - start_time)


def measure_rollout(arguments: argparse.Namespace) -> None:
    """Publishes the sample on a new network, installs from it, and follows the security suite."""
    sample = read_json("sample")
    for directory in ("network", "followed", "base", "base.tmp", "machine", "installs", "apt-home", "home/config", "home/data"):
        shutil.rmtree(directory, ignore_errors=True)
    with contextlib.ExitStack() as stack:
        processes = start_network(stack, arguments)
        stop = threading.Event()
        stack.callback(stop.set)
        threading.Thread(target=link_duplicate_blobs, args=[stop]).start()
        result = publish_batches(arguments, processes)
        set_up_apt(sample["mirror_url"])
        names = [name for name in sample["names"] if result["sources"].get(name, {}).get("status") == "installable"]
        names = names[: arguments.install_count]
        with ThreadPoolExecutor(arguments.jobs) as pool:
            result["installs"] = dict(zip(names, pool.map(install_source, names)))
        write_json("rollout", result)
        result["update_seconds"] = measure_update(sample, result["sources"], arguments.timeout)
        write_json("rollout", result)
    print_report(arguments)


def build_natively(source: str) -> float | None:
    """Returns the CPU seconds of dpkg-buildpackage in a plain chroot that has the root of `source`, or None."""
    directory = f"native/{source}"
    shutil.rmtree(directory, ignore_errors=True)
    environment = "env -i PATH=/usr/sbin:/usr/bin HOME=/build LC_ALL=C.UTF-8"
    commands = [f"mkdir -p root/build/files root/build/downloads; mount --bind {DOWNLOADS} root/build/downloads"]
    for script, files in list_layers(source):
        stages = [stage.split() for stage in shlex.split(script.partition("install-packages")[2])]
        stages.append(list(files.keys() - {name for stage in stages for name in stage}))
        for stage in stages:
            paths = " ".join(f"/build/downloads/{files[name]['sha256']}" for name in sorted(stage))
            commands.append(f"{environment} DEBIAN_FRONTEND=noninteractive chroot root dpkg --install {paths}")
    for download in list_source_files(source):
        commands.append(f"cp {DOWNLOADS / download['sha256']} root/build/files/{shlex.quote(download['url'].rpartition('/')[2])}")
    commands.append("chown 1000:1000 root/build; chmod 1777 root/tmp root/var/tmp")
    build = "cd /build; dpkg-source --no-check -x files/*.dsc source; cd source; dpkg-buildpackage -b --no-sign"
    build = f"{environment} DEB_BUILD_OPTIONS='parallel=4 nocheck' chroot --userspec=1000:1000 root sh -ec '{build}'"
    Path(f"{directory}.sh").write_text("\n".join(commands))
    cpu_seconds = run_with_root(directory, ["base"], f"sh -e {directory}.sh") and run_with_root(directory, ["base"], build)
    for path in Path(directory).glob("upper/build/*.buildinfo"):
        shutil.copy(path, f"{directory}.buildinfo")
    shutil.rmtree(directory)
    return cpu_seconds


def measure_native_builds(arguments: argparse.Namespace) -> None:
    """Builds the sources in the sample's order without Hearth. It can run beside `rollout` after its first batch, and resumes."""
    sample = read_json("sample")
    results = read_json("native") if Path("native.json").exists() else {}
    names = dict.fromkeys([sample["update"]["source"], *sample["names"][: arguments.count]])
    missing_names = [name for name in names if name not in results and name not in sample["refusals"]]
    os.makedirs("native", exist_ok=True)
    with ThreadPoolExecutor(arguments.jobs) as pool:
        futures = {pool.submit(build_natively, name): name for name in missing_names}
        for future in as_completed(futures):
            results[futures[future]] = future.result()
            write_json("native", results)
    print_report(arguments)


def rebuild_sources(arguments: argparse.Namespace) -> None:
    """Rebuilds the native builds from their .buildinfo, while the archive also has its security suite."""
    sample = read_json("sample")
    paths = [Path(f"native/{name}.buildinfo").absolute() for name in sample["names"] if name != sample["update"]["source"]]
    paths = [path for path in paths if path.exists()][: arguments.count]
    shutil.rmtree("rebuilds", ignore_errors=True)
    os.mkdir("rebuilds")
    Path("rebuilds/overrides.toml").write_text("".join(f'"{path.stem}".buildinfo = "{path}"\n' for path in paths))
    options = [f"--suite={SUITE}", f"--suite={SECURITY_SUITE}", f"--mirror={sample['mirror_url']}", "--output-directory=rebuilds"]
    del os.environ["HEARTH_TRUST_FILE"]
    os.environ["HEARTH_HOME"] = str(Path("rebuild-home").absolute())
    run_hearth("import", "debian", *options, *(path.stem for path in paths))

    def is_reproduced(path: Path) -> bool:
        report = run_hearth("build", "rebuilds", path.stem, check=False)
        packages = [package for package in report if package["name"] == path.stem] if isinstance(report, list) else []
        stanzas = [stanza for package in packages for stanza in parse_stanzas(Path(package["path"], "Packages").read_text())]
        return bool(stanzas) and all(stanza["SHA256"] in path.read_text() for stanza in stanzas)

    with ThreadPoolExecutor(arguments.jobs) as pool:
        write_json("rebuilds", dict(zip((path.stem for path in paths), pool.map(is_reproduced, paths))))
    print_report(arguments)


def compare_cpu_seconds(checkpoint: dict[str, Any], native: dict[str, float | None]) -> dict[str, float]:
    """Compares the CPU time of all roles until `checkpoint` with that of one native build for each recorded run."""
    network_seconds = sum(checkpoint["cpu_seconds"].values())
    native_seconds = sum((native[name] or 0) * run_count for name, run_count in checkpoint["run_counts"].items())
    return {
        "source_count": len(checkpoint["run_counts"]),
        "network_seconds": round(network_seconds),
        "native_seconds": round(native_seconds),
        "ratio": round(network_seconds / native_seconds, 2),
    }


def print_report(_arguments: argparse.Namespace) -> None:
    """Prints the figures of the steps that have run."""
    sample, result = read_json("sample"), read_json("rollout")
    sources = result["sources"]
    names = [name for name in sample["names"] if name in sources]
    causes = {name: sources[name]["cause"] for name in names if sources[name]["cause"]}
    checkpoint = result["checkpoints"][-1]
    installs = result.get("installs", {})
    report = {
        "seed": sample["seed"],
        "source_count": len(sample["names"]),
        "attempted_count": len(names),
        "accepted_count": len(names) - len(causes),
        "causes": causes,
        "rollout_seconds": checkpoint["seconds"],
        "run_count": sum(checkpoint["run_counts"].values()),
        "cpu_seconds": {role: round(seconds) for role, seconds in checkpoint["cpu_seconds"].items()},
        "installed_count": sum(installs.values()),
        "failed_installs": [name for name, is_installed in installs.items() if not is_installed],
        "update": sample["update"] | {"seconds": result.get("update_seconds")},
    }
    if Path("native.json").exists():
        native = read_json("native")
        report["native_failures"] = [name for name, seconds in native.items() if seconds is None]
        report["cpu_ratios"] = [
            compare_cpu_seconds(each, native) for each in result["checkpoints"] if each["run_counts"].keys() <= native.keys()
        ]
    if Path("rebuilds.json").exists():
        rebuilds = read_json("rebuilds")
        report["reproduced_count"] = sum(rebuilds.values())
        report["unreproduced"] = [name for name, is_reproduced in rebuilds.items() if not is_reproduced]
    print(json.dumps(report, indent=1))


def main() -> None:
    core_count = len(os.sched_getaffinity(0))
    parser = argparse.ArgumentParser(description=__doc__)
    steps = parser.add_subparsers(required=True)
    parsers = {}
    functions = {
        "prepare": prepare_sample,
        "rollout": measure_rollout,
        "native": measure_native_builds,
        "rebuild": rebuild_sources,
        "report": print_report,
    }
    for name, function in functions.items():
        parsers[name] = steps.add_parser(name, help=function.__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        parsers[name].add_argument("directory", type=Path)
        parsers[name].set_defaults(function=function)
    parsers["prepare"].add_argument("mirror_url")
    parsers["prepare"].add_argument("count", type=int)
    parsers["prepare"].add_argument("seed", type=int)
    rollout = parsers["rollout"]
    rollout.add_argument("--slots", type=int, default=max(1, core_count // OPERATOR_COUNT), help="of each builder")
    rollout.add_argument("--cache-gb", type=float, default=40, help="`max_cache_bytes` of each builder")
    rollout.add_argument(
        "--builder-directories", type=Path, nargs="*", default=[], help="absolute and empty; the first builders' data"
    )
    rollout.add_argument("--batch-size", type=int, default=100, help="sources that each release adds")
    rollout.add_argument("--install-count", type=int, default=100, help="sources that apt installs")
    rollout.add_argument(
        "--timeout", type=int, default=43_200, help="seconds for the sample, which SIGUSR1 ends earlier, and for the update"
    )
    rollout.add_argument("--port", type=int, default=7400, help="the first of the nodes' ports")
    parsers["native"].add_argument("--count", type=int, help="build only the sample's first sources")
    parsers["rebuild"].add_argument("--count", type=int, default=100, help="sources to rebuild")
    for name in ("rollout", "native", "rebuild"):
        parsers[name].add_argument("--jobs", type=int, default=core_count, help="installs or builds at once")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    os.chdir(arguments.directory)
    os.environ["HEARTH_HOME"] = str(Path("home").absolute())
    if arguments.function is not prepare_sample:
        os.environ["HEARTH_TRUST_FILE"] = str(Path("network/trust.toml").absolute())
    arguments.function(arguments)


if __name__ == "__main__":
    main()
