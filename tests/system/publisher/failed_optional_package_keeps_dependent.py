#!/usr/bin/env python3
# CI: required
# Promise: docs/importing.md, "npm": an optional package whose script fails is omitted, with the packages that require it, and `bin` has the
#   programs of the direct dependencies.
# Trigger: an optional dependency with a program requires a package whose `preinstall` fails. Another optional package handles the failure
#   of a nested `npm run` itself. An indirect dependency, whose name sorts first, has a program of the same name as a direct one.
# Expected: the package has the directories and the file that `npm ci` gives, and only the direct dependency's program.
from npm_devnet import *


def check_promise(devnet):
    def add_package(name, **fields):
        manifest = {"name": name, "version": "1.0.0", **fields}
        devnet.add_registry_package(name, {"package.json": json.dumps(manifest), "cli.js": f"// {name}\n"})

    add_package("binding", scripts={"preinstall": "exit 1", "postinstall": "echo binding >>../fallback/result"})
    add_package("wrapper", bin={"wrapper": "cli.js"}, dependencies={"binding": "1"})
    add_package("fallback", scripts={"install": "npm run native || echo fallback >>result", "native": "exit 1"})
    add_package("legacy", bin={"tool": "cli.js"})
    add_package("tool", bin={"tool": "cli.js"}, dependencies={"legacy": "1"})
    dependencies = {"dependencies": {"tool": "1"}, "optionalDependencies": {"wrapper": "1", "fallback": "1"}}
    result = devnet.build_project({"name": "project", "version": "1.0.0", **dependencies})
    require(result.returncode == 0, f"hearth build: {format_output(result)}")
    output_directory = Path(result.stdout.split()[-1])

    def describe_modules(directory):
        return sorted(path.name for path in directory.glob("[!.]*")), (directory / "fallback/result").read_text()

    expected, actual = map(describe_modules, (devnet.project / "node_modules", output_directory / "lib/node_modules"))
    programs = {path.name: path.read_text() for path in (output_directory / "bin").iterdir()}
    return expected == actual and programs == {"tool": "// tool\n"}, f"`npm ci` gives {expected}, and hearth {actual} with {programs}"


run_case(check_promise, NpmDevnet())
