#!/usr/bin/env python3
# CI: required
# Promise: docs/importing.md, "npm": the package has the programs of the direct dependencies in `bin`, after their install scripts.
# Trigger: a direct dependency's install script relinks its program to a file of a platform package, whose manifest has `directories.bin`
#   with programs of other names. VARIANT=keyword gives it only the keyword "directories" before its `bin`.
# Expected: the program is the platform package's file, as after `npm ci`.
# CONTROL=1 omits `directories`.
from npm_devnet import *


def check_promise(devnet):
    fields = {"directories": {"bin": "bin"}}
    if os.environ.get("VARIANT") == "keyword":
        fields = {"keywords": ["files", "directories"], "bin": {"tool-linux": "bin/tool-linux"}}
    manifest = {"name": "tool-linux", "version": "1.0.0", **({} if IS_CONTROL else fields)}
    devnet.add_registry_package("tool-linux", {"package.json": json.dumps(manifest), "bin/tool-linux": "// native\n"})
    manifest = {"name": "tool", "version": "1.0.0", "bin": {"tool": "stub"}, "dependencies": {"tool-linux": "1"}}
    manifest["scripts"] = {"postinstall": "ln -sf ../tool-linux/bin/tool-linux ../.bin/tool"}
    devnet.add_registry_package("tool", {"package.json": json.dumps(manifest), "stub": "// stub\n"})
    result = devnet.build_project({"name": "project", "version": "1.0.0", "dependencies": {"tool": "1"}})
    require(result.returncode == 0, f"hearth build: {format_output(result)}")
    expected_text = (devnet.project / "node_modules/.bin/tool").read_text()
    text = Path(result.stdout.split()[-1], "bin/tool").read_text()
    return text == expected_text, f"bin/tool has {text!r}, and after `npm ci` it has {expected_text!r}"


run_case(check_promise, NpmDevnet())
