#!/usr/bin/env python3
# CI: required
# Promise: I8; docs/verifying.md: an entry for which the installer could take other contents, from "a directory outside the project",
#   is `not covered`.
# Trigger: the project's `vendor` is a symlink to a directory outside it, and pyproject.toml takes `extra` from vendor/extra.
#   uv writes the lock, which nobody edits.
# Expected: `hearth verify` lists `extra` as `not covered`, because `uv sync --locked` builds and installs the outside directory.
# CONTROL=1 names that directory without the symlink.
from pypi_devnet import *


def check_promise(devnet):
    devnet.add_index_package("library", "1.0", {"library.py": 'VALUE = "witnessed"\n'})
    devnet.publish_rebuilds(["library"])
    project_file = '[project]\nname = "extra"\nversion = "1.0"\n[build-system]\nrequires = ["backend"]\nbuild-backend = "backend"\n'
    files = {"pyproject.toml": project_file, "PKG-INFO": "Metadata-Version: 2.2\nName: extra\nVersion: 1.0\n", "extra.py": 'VALUE = "unwitnessed"\n'}
    write_files(devnet.work_directory / "outside/extra", files)
    (devnet.project / "vendor").symlink_to("../outside")
    path = "../outside/extra" if IS_CONTROL else "vendor/extra"
    manifest_path = devnet.project / "pyproject.toml"
    manifest_path.write_text(manifest_path.read_text().replace('"library"', '"library", "extra"') + f'[tool.uv.sources]\nextra.path = "{path}"\n')
    run_program(devnet.project, "uv", "lock")
    run_program(devnet.project, "uv", "sync", "--locked")
    run_program(devnet.project, ".venv/bin/python", "-c", "import extra")
    result = devnet.verify_lock()
    require(result.returncode in (0, 3), f"hearth verify: {format_output(result)}")
    return result.returncode == 3, f"uv installed the outside directory, and `hearth verify` exited with {result.returncode}: {format_output(result)}"


run_case(check_promise, PypiDevnet())
