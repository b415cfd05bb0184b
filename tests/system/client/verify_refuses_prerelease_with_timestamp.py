#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promise: docs/verifying.md: an entry is `not covered` only if the installer could take other contents.
# Trigger: a workspace requires `helper` at an exact prerelease with a timestamp in milliseconds (17 digits), and its entry is a directory
#   with that version. Another directory has a release of the same name.
# Expected: `hearth verify` succeeds, because `npm ci` installs the lock unchanged.
# CONTROL=1 has a timestamp in seconds (14 digits).
from npm_devnet import *


def check_promise(devnet):
    devnet.publish_library()
    version = "1.0.0-dev-20240101120000" + ("" if IS_CONTROL else "123")
    manifests = {
        "": {"name": "project", "version": "1.0.0", "workspaces": ["tool"], "dependencies": {"helper": "1", "library": "1"}},
        "vendor/release": {"name": "helper", "version": "1.0.0"},
        "tool": {"name": "tool", "version": "1.0.0", "dependencies": {"helper": version}},
        "vendor/prerelease": {"name": "helper", "version": version},
    }
    write_files(devnet.project, {Path(directory, "package.json"): json.dumps(manifest) for directory, manifest in manifests.items()})

    def edit_packages(packages):
        packages["node_modules/helper"] = {"link": True, "resolved": "vendor/release"}
        packages["node_modules/tool"] = {"link": True, "resolved": "tool"}
        packages["tool/node_modules/helper"] = {"link": True, "resolved": "vendor/prerelease"}
        packages.update(manifests)

    devnet.edit_lock(edit_packages)
    result = devnet.verify_lock()
    run_program(devnet.project, "npm", "ci", "--ignore-scripts")
    require((devnet.project / "tool/node_modules/helper").resolve().name == "prerelease", "`npm ci` did not install the lock")
    return result.returncode == 0, f"`hearth verify` exited with {result.returncode}: {format_output(result)}"


run_case(check_promise, NpmDevnet())
