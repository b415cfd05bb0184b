#!/usr/bin/env python3
# CI: required
# Promise: docs/verifying.md: an entry for which the installer could take other contents is `not covered`.
# Trigger: fields of the uv.lock and the pylock.toml that uv wrote point to other code, or make uv build the sdist with a later backend.
# Expected: whenever `hearth verify` exits 0, uv fails or installs only witnessed code.
import tomllib

from lock_mutations import *

UNWITNESSED_MODULE = 'VALUE = "unwitnessed"\n'


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{json.dumps(key)} = {format_value(item)}" for key, item in value.items()) + "}"
    return "[" + ", ".join(map(format_value, value)) + "]" if isinstance(value, list) else json.dumps(value)


def list_mutations(devnet, entry, wheel_url, fork_path):
    fork_url = f"{devnet.index_url}/fork/{fork_path.name}"
    digest = hashlib.sha256(fork_path.read_bytes()).hexdigest()
    source_path, file_name = "../sources/library-1.0", wheel_url.rpartition("/")[2]
    wheel_fields = {
        "url": [None, fork_url, *(wheel_url.replace("py3-none-any", tags) for tags in ("py3-none-win32", "py2-none-any"))],
        "path": [str(fork_path)],
        "name": [file_name, file_name.replace("any", "win32")],
        "filename": [file_name, file_name.replace("any", "win32")],
        "hash": [None, f"sha256:{digest}"],
        "hashes": [None, {"sha256": digest}],
        "size": [1],
    }
    entry_fields = {
        "source": [{"registry": str(fork_path.parent)}, {"url": fork_url}, {"path": str(fork_path)}, {"directory": source_path}],
        "archive": [{"url": fork_url}],
        "directory": [{"path": source_path}, {"path": ".", "subdirectory": source_path}],
        "index": [str(fork_path.parent)],
        "version": [None, "2.0"],
        "sdist": [None],
        "marker": ["sys_platform == 'win32'"],
    }
    return [
        *(((*entry, "wheels", 0, field), value) for field, values in wheel_fields.items() for value in values),
        *(((*entry, field), value) for field, values in entry_fields.items() for value in values),
    ]


def check_promise(devnet):
    devnet.add_index_package("library", "1.0", {"library.py": 'VALUE = "witnessed"\n'})
    devnet.publish_rebuilds(["library"])
    run_program(devnet.project, "uv", "export", "--output-file", "pylock.toml")
    devnet.add_index_package("backend", "2.0", {"backend.py": format_backend(UNWITNESSED_MODULE)})
    backend = {}
    exec(format_backend(UNWITNESSED_MODULE), backend)
    fork_directory = devnet.work_directory / "registry/simple/fork"
    fork_directory.mkdir()
    fork_path = fork_directory / backend["build_wheel"](fork_directory, source=devnet.work_directory / "sources/library-1.0")
    results = []
    for lock_name, key, arguments in (
        ("uv.lock", "package", ["sync", "--frozen"]),
        ("pylock.toml", "packages", ["pip", "install", "--target", "installed", "--requirements", "pylock.toml"]),
    ):

        def write_project(directory, lock, lock_name=lock_name):
            shutil.rmtree(directory, ignore_errors=True)
            text = "".join(f"{key} = {format_value(value)}\n" for key, value in lock.items())
            write_files(directory, {lock_name: text, "pyproject.toml": (devnet.project / "pyproject.toml").read_text()})
            return directory / lock_name

        def install_project(directory, arguments=arguments):
            return run_program(directory, "uv", *arguments, check=False)

        lock = tomllib.loads((devnet.project / lock_name).read_text())
        mutations = list_mutations(devnet, (key, 0), lock[key][0]["wheels"][0]["url"], fork_path)
        results.append(check_mutations(devnet, lock, mutations, 200, write_project, install_project))
    return all(has_passed for has_passed, _ in results), "; ".join(observation for _, observation in results)


run_case(check_promise, PypiDevnet())
