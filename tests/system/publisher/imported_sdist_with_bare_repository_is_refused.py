#!/usr/bin/env python3
# CI: required
# Promise: the recipes that `import pypi` writes can be published (docs/importing.md). An sdist of the index is public already.
# Trigger: the sdist has a bare Git repository as a test fixture, as that of Dulwich does.
# Expected: `publish` accepts the generated recipe.
# CONTROL=1 omits the fixture's `HEAD`.
from pypi_devnet import *

FIXTURE_FILES = {"testdata/a.git/refs/heads/master": "0" * 40 + "\n", "testdata/a.git/objects/info/packs": "\n"}
if not IS_CONTROL:
    FIXTURE_FILES["testdata/a.git/HEAD"] = "ref: refs/heads/master\n"


def check_promise(devnet):
    devnet.add_index_package("backend", "1.0", {"backend.py": format_backend()})
    devnet.add_index_package("library", "1.0", {"library.py": "", **FIXTURE_FILES})
    write_files(devnet.project, {"pyproject.toml": '[project]\nname = "project"\nversion = "0"\nrequires-python = ">=3.11"\ndependencies = ["library"]\n'})
    run_program(devnet.project, "uv", "lock")
    devnet.write_base_toolchain()
    devnet.start_network("--operators", 3)
    devnet.run_hearth("import", "pypi", "--lock", devnet.lock_path, "--output-directory", devnet.collection)
    result = devnet.run_hearth("publish", devnet.collection, "--channel", "stable", check=False, timeout_seconds=200)
    require(result.returncode == 0 or "version control data" in format_output(result), format_output(result))
    return result.returncode == 0, f"`publish` exited with {result.returncode}: {format_output(result)}"


run_case(check_promise, PypiDevnet())
