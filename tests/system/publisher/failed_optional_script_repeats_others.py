#!/usr/bin/env python3
# CI: required
# Promise: docs/importing.md, "npm": install scripts run in the sandbox, and only "an optional package whose script fails is omitted".
# Trigger: the script of one optional dependency fails. The script of another succeeds once, because it creates a directory, and that of a
#   required dependency appends to a file.
# Expected: the package has the files that `npm ci` installs, or the build fails.
# CONTROL=1 lets the first script succeed.
from npm_devnet import *


def check_promise(devnet):
    for name, script in (("accelerator", "exit 0" if IS_CONTROL else "exit 1"), ("binding", "mkdir build"), ("library", "echo line >>settings")):
        devnet.add_registry_package(name, {"package.json": json.dumps({"name": name, "version": "1.0.0", "scripts": {"install": script}})})
    dependencies = {"dependencies": {"library": "1"}, "optionalDependencies": {"accelerator": "1", "binding": "1"}}
    result = devnet.build_project({"name": "project", "version": "1.0.0", **dependencies})
    if result.returncode != 0:
        require("command failed" in result.stdout + result.stderr and not IS_CONTROL, f"hearth build: {format_output(result)}")
        return True, "the build failed"

    def describe_modules(directory):
        return {"has binding": (directory / "binding/build").is_dir(), "settings": (directory / "library/settings").read_text()}

    expected, actual = map(describe_modules, (devnet.project / "node_modules", Path(result.stdout.split()[-1], "lib/node_modules")))
    return expected == actual, f"`npm ci` gives {expected}, and hearth build exits 0 with {actual}"


run_case(check_promise, NpmDevnet())
