#!/usr/bin/env python3
# CI: required
# Promise: docs/importing.md, "npm": the package has the programs of the direct dependencies in `bin`, after their install scripts.
# Trigger: one install script points its link in node_modules/.bin at another file. Two direct dependencies have a program of one name,
#   and npm's collation orders their names otherwise than their bytes. A third program quotes its one option for `env -S`.
# Expected: each program is the file that `npm ci` links, and node gets the option without the quotes.
# CONTROL=1 has no script, names with one order, and no quotes.
from npm_devnet import *


def check_promise(devnet):
    def add_package(name, program, first_line="#!/usr/bin/env node", **fields):
        manifest = {"name": name, "version": "1.0.0", "bin": {program: "cli.js"}, **fields}
        devnet.add_registry_package(name, {"package.json": json.dumps(manifest), **dict.fromkeys(("cli.js", "native.js"), f"{first_line}\n")})
        return name

    names = [
        add_package("relinked", "one", scripts={} if IS_CONTROL else {"postinstall": "ln -sf ../relinked/native.js ../.bin/one"}),
        add_package("tool-cli", "two"),
        add_package("toolkit" if IS_CONTROL else "tool_kit", "two"),
        add_package("quoted", "three", "#!/usr/bin/env -S node " + ("--no-warnings" if IS_CONTROL else '"--no-warnings"')),
    ]
    result = devnet.build_project({"name": "project", "version": "1.0.0", "dependencies": dict.fromkeys(names, "1")})
    require(result.returncode == 0, f"hearth build: {format_output(result)}")
    directories = (devnet.project / "node_modules/.bin", Path(result.stdout.split()[-1], "bin"))
    expected, actual = ([str((directory / name).resolve()).split("node_modules/")[1] for name in ("one", "two")] for directory in directories)
    first_line = (directories[1] / "three").read_text().strip()
    has_literal_quotes = '"' in first_line and "env -S" not in first_line
    return expected == actual and not has_literal_quotes, f"npm links {expected}, and hearth {actual}; `three` starts with `{first_line}`"


run_case(check_promise, NpmDevnet())
