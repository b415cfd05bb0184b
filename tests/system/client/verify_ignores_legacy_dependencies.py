#!/usr/bin/env python3
# CI: skipped, it needs npm 6, whose bin/npm-cli.js NPM_6_PROGRAM must name
# Promise: I8; docs/verifying.md: an entry for which the installer could take other contents is `not covered`.
# Trigger: a lock of version 2 has each package twice, in `packages` and, for npm 6, in `dependencies`. Only the second names another tarball.
# Expected: `hearth verify` fails, because `npm ci` of npm 6 installs code that no witness has rebuilt.
from npm_devnet import *


def check_promise(devnet):
    npm_program = require(os.environ.get("NPM_6_PROGRAM"), "NPM_6_PROGRAM is not set")
    devnet.publish_library()
    run_program(devnet.project, "npm", "install", "--package-lock-only", "--lockfile-version", "2")
    if not IS_CONTROL:
        url, integrity = devnet.create_tarball("other/library-1.0.0.tgz", {**devnet.library_files, "index.js": UNWITNESSED_CODE})
        lock = json.loads(devnet.lock_path.read_text())
        lock["dependencies"]["library"].update(resolved=url, integrity=integrity)
        devnet.lock_path.write_text(json.dumps(lock, indent=2))
    result = devnet.verify_lock()
    run_program(devnet.project, "node", npm_program, "ci", "--ignore-scripts")
    value = run_program(devnet.project, "node", "--print", 'require("library")').stdout.strip()
    require(value == ("witnessed" if IS_CONTROL else "unwitnessed"), f"npm 6 installed the {value} code")
    observation = f"npm 6 installed the {value} code, and `hearth verify` exited with {result.returncode}: {format_output(result)}"
    return (result.returncode == 0) == (value == "witnessed"), observation


run_case(check_promise, NpmDevnet())
