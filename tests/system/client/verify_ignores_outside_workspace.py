#!/usr/bin/env python3
# CI: required
# Promise: I8; docs/verifying.md: an entry for which the installer could take other contents, from "a directory outside the project",
#   is `not covered`.
# Trigger: `workspaces` of package.json names ../outside, a package with the name and the version of `library`. The lock has an entry
#   for that directory, and still the rebuilt tarball at node_modules/library. `npm ci` compares only the versions, and links the directory.
# Expected: `hearth verify` fails, because `npm ci --ignore-scripts` installs code that no witness has rebuilt.
from npm_devnet import *


def check_promise(devnet):
    devnet.publish_library()
    write_files(devnet.work_directory / "outside", {**devnet.library_files, "index.js": UNWITNESSED_CODE})
    if not IS_CONTROL:
        manifest_path = devnet.project / "package.json"
        manifest_path.write_text(json.dumps({**json.loads(manifest_path.read_text()), "workspaces": ["../outside"]}))
        devnet.edit_lock(lambda packages: packages.update({"../outside": {"name": "library", "version": "1.0.0"}}))
    return devnet.compare_verdict_with_installation("--ignore-scripts")


run_case(check_promise, NpmDevnet())
