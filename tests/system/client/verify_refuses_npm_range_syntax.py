#!/usr/bin/env python3
# CI: skipped, it is slow, and `ranges_follow_npm` covers it
# Promise: I7, I8: `verify` passes a lock that npm wrote, if each entry is rebuilt and the installer can take no other contents.
# Trigger: a workspace has the name of a registry package, of which another workspace needs an earlier version through ">= 1.0.0 < 2".
#   npm allows a space after an operator. "1 - 2", "v1.0.0" and "~> 1.0" have the same effect, and so has an alias instead of the workspace.
# Expected: `hearth verify` exits 0.
# CONTROL=1 writes the range without these spaces.
from npm_devnet import *


def check_promise(devnet):
    devnet.publish_library()
    manifests = {
        "package.json": {"name": "project", "version": "1.0.0", "workspaces": ["packages/*"]},
        "packages/library/package.json": {"name": "library", "version": "3.0.0"},
        "packages/tool/package.json": {"name": "tool", "version": "1.0.0", "dependencies": {"library": ">=1.0.0 <2" if IS_CONTROL else ">= 1.0.0 < 2"}},
    }
    write_files(devnet.project, {path: json.dumps(manifest) for path, manifest in manifests.items()})
    devnet.lock_path.unlink()
    run_program(devnet.project, "npm", "install", "--package-lock-only")
    run_program(devnet.project, "npm", "ci")
    require((devnet.project / "packages/tool/node_modules/library/index.js").read_text() == WITNESSED_CODE, "`npm ci` installed other code")
    result = devnet.verify_lock()
    require(result.returncode in (0, 3), f"hearth verify: {format_output(result)}")
    return result.returncode == 0, f"`npm ci` installed the witnessed code, and `hearth verify` exited with {result.returncode}: {format_output(result)}"


run_case(check_promise, NpmDevnet())
