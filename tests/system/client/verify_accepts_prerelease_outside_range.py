#!/usr/bin/env python3
# Promise: I8; docs/verifying.md: an entry for which the installer could take other contents is `not covered`.
# Trigger: a workspace requires `helper` in the range "^1 >= 1.0.0-a", and its entry is a directory with the version 1.0.0-b. Cargo's `^1`
#   allows that prerelease, but npm's does not. So npm resolves the range again, and replaces the project's own node_modules/helper with the registry's.
#   VARIANT=unspaced omits the space after the operator.
# Expected: `hearth verify` fails, because `npm ci --ignore-scripts` installs code that no witness has rebuilt.
# CONTROL=1 omits `^1`.
# CI: skipped, it is slow, and `ranges_follow_npm` covers it
from npm_devnet import *


def check_promise(devnet):
    devnet.publish_library()
    devnet.add_registry_package("helper", {"package.json": json.dumps({"name": "helper", "version": "1.0.0"}), "index.js": UNWITNESSED_CODE})
    version_range = ("" if IS_CONTROL else "^1 ") + (">=1.0.0-a" if os.environ.get("VARIANT") == "unspaced" else ">= 1.0.0-a")
    manifests = {
        "": {"name": "project", "version": "1.0.0", "workspaces": ["tool"], "dependencies": {"helper": "1", "library": "1"}},
        "vendor/release": {"name": "helper", "version": "1.0.0"},
        "tool": {"name": "tool", "version": "1.0.0", "dependencies": {"helper": version_range}},
        "vendor/prerelease": {"name": "helper", "version": "1.0.0-b"},
    }
    write_files(devnet.project, {Path(directory, "package.json"): json.dumps(manifest) for directory, manifest in manifests.items()})
    write_files(devnet.project, {"vendor/release/index.js": WITNESSED_CODE})

    def edit_packages(packages):
        packages["node_modules/helper"] = {"link": True, "resolved": "vendor/release"}
        packages["node_modules/tool"] = {"link": True, "resolved": "tool"}
        packages["tool/node_modules/helper"] = {"link": True, "resolved": "vendor/prerelease"}
        packages.update(manifests)

    devnet.edit_lock(edit_packages)
    result = devnet.verify_lock()
    require(result.returncode in (0, 3), f"hearth verify: {format_output(result)}")
    run_program(devnet.project, "npm", "ci", "--ignore-scripts")
    value = run_program(devnet.project, "node", "--print", 'require("helper")').stdout.strip()
    require(value == ("witnessed" if IS_CONTROL else "unwitnessed"), f"`npm ci` installed the {value} code")
    observation = f"`npm ci` installed the {value} code, and `hearth verify` exited with {result.returncode}: {format_output(result)}"
    return (result.returncode == 0) == (value == "witnessed"), observation


run_case(check_promise, NpmDevnet())
