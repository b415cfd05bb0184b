#!/usr/bin/env python3
# CI: required
# Promise: I8; docs/verifying.md: an entry for which the installer could take other contents, "through a dependency [...] that names
#   another source than the entry", is `not covered`.
# Trigger: a lock entry depends on the URL of another tarball of `library`. The lock also has node_modules/node_modules/library, with
#   that URL and the rebuilt tarball's hash. Node.js and npm never search that directory, so npm replaces node_modules/library.
# Expected: `hearth verify` fails, because `npm ci --ignore-scripts` installs code that no witness has rebuilt.
from npm_devnet import *


def check_promise(devnet):
    devnet.publish_library()
    url, _ = devnet.create_tarball("forks/library.tgz", {**devnet.library_files, "index.js": UNWITNESSED_CODE})

    def edit_packages(packages):
        entry = packages["node_modules/library"]
        packages["node_modules/node_modules/library"] = {**entry, "resolved": url, "optional": True}
        entry["dependencies"] = {"library": url}

    if not IS_CONTROL:
        devnet.edit_lock(edit_packages)
    return devnet.compare_verdict_with_installation("--ignore-scripts")


run_case(check_promise, NpmDevnet())
