#!/usr/bin/env python3
# Promise: docs/importing.md, "npm": the package has the programs of the direct dependencies in `bin`.
# Trigger: an indirect dependency, whose name sorts first, has a program of the same name as a direct one. It declares it through
#   `directories.bin`, which the registry's document does not expand, so its lock entry has no `bin`.
# Expected: the program is the direct dependency's, as after `npm ci`.
# CONTROL=1 declares it through `bin`.
# CI: skipped, `npm_template_replaces_the_links_of_unlisted_conflicts` covers it
from npm_devnet import *


def check_promise(devnet):
    def add_package(name, **fields):
        manifest = {"name": name, "version": "1.0.0", **fields}
        devnet.add_registry_package(name, {"package.json": json.dumps(manifest), "bin/tool": f"// {name}\n"})

    programs = {"bin": {"tool": "bin/tool"}}
    add_package("legacy", **(programs if IS_CONTROL else {"directories": {"bin": "bin"}}))
    add_package("tool", **programs, dependencies={"legacy": "1"})
    result = devnet.build_project({"name": "project", "version": "1.0.0", "dependencies": {"tool": "1"}})
    require(result.returncode == 0, f"hearth build: {format_output(result)}")
    text = Path(result.stdout.split()[-1], "bin/tool").read_text()
    return text == "// tool\n", f"bin/tool has {text!r}"


run_case(check_promise, NpmDevnet())
