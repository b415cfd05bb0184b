#!/usr/bin/env python3
# CI: required
# Promise: I8; docs/verifying.md: an entry for which the installer could take other contents, "through a dependency or an override that
#   names another source than the entry", is `not covered`.
# Trigger: package.json has the override "$extra", which stands for its optional dependency on a URL. The top entry of `extra` has that
#   URL and the rebuilt tarball's hash, and a nested entry has the registry's URL. npm resolves the URL again for the nested one,
#   and the result, without the lock's hash, replaces the top entry.
# Expected: `hearth verify` fails, because `npm ci --ignore-scripts` installs code that no witness has rebuilt.
# CONTROL=1 edits neither file.
from npm_devnet import *


def check_promise(devnet):
    devnet.publish_library()
    url, _ = devnet.create_tarball("forks/library.tgz", {**devnet.library_files, "index.js": UNWITNESSED_CODE})

    def edit_packages(packages):
        entry = packages["node_modules/library"]
        packages["node_modules/library/node_modules/extra"] = {**entry, "name": "library"}
        packages["node_modules/extra"] = {**entry, "name": "library", "resolved": url, "optional": True}
        entry["dependencies"] = {"extra": "npm:library@1"}

    if not IS_CONTROL:
        devnet.edit_lock(edit_packages)
        manifest_path = devnet.project / "package.json"
        manifest = {**json.loads(manifest_path.read_text()), "optionalDependencies": {"extra": url}, "overrides": {"extra": "$extra"}}
        manifest_path.write_text(json.dumps(manifest))
    result = devnet.verify_lock()
    require(result.returncode in (0, 1, 2, 3), f"hearth verify: {format_output(result)}")
    run_program(devnet.project, "npm", "ci", "--ignore-scripts")
    paths = [path for path in devnet.project.glob("node_modules/**/index.js") if path.read_text() == UNWITNESSED_CODE]
    require(bool(paths) != IS_CONTROL, f"`npm ci` installed unwitnessed code in {paths}")
    observation = f"`npm ci` installed {len(paths)} unwitnessed packages, and `hearth verify` exited with {result.returncode}: {format_output(result)}"
    return (result.returncode == 0) == (not paths), observation


run_case(check_promise, NpmDevnet())
