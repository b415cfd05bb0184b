#!/usr/bin/env python3
# CI: required
# Promise: docs/importing.md, "Cargo": the recipe builds the program, and keeps only the manifest of a crate that other platforms compile.
# Trigger: a dependency for Windows has `links` and a build.rs that its manifest does not name, as Cargo published it before 1.80.
#   Cargo refuses that manifest without the file. VARIANT=default-run tests a `default-run` of an inferred program instead.
# Expected: `hearth build` builds the imported program, as `cargo check --locked` does.
# CONTROL=1 names the file in the manifest.
from cargo_registry import *


def check_promise(registry):
    lines = 'links = "native"\n' + ('build = "build.rs"\n' if IS_CONTROL else "")
    if os.environ.get("VARIANT") == "default-run":
        lines = 'default-run = "helper"\n[[bin]]\nname = "helper"\n' + ('path = "src/bin/helper.rs"\n' if IS_CONTROL else "")
    registry.publish_crate("windows-only", {"src/lib.rs": "", "build.rs": "fn main() {}\n", "src/bin/helper.rs": "fn main() {}\n"}, lines)
    registry.create_project("[target.'cfg(windows)'.dependencies]\nwindows-only = \"1\"\n")
    run_program(registry.project, "cargo", "check", "--locked")
    registry.write_base_toolchain()
    result = registry.import_project()
    require(result.returncode == 0, f"hearth import: {format_output(result)}")
    result = registry.run_hearth("build", registry.collection, "tool")
    output = " ".join((result.stdout + result.stderr).split())
    require(result.returncode == 0 or "windows-only" in output, f"hearth build: {output[-500:]}")
    return result.returncode == 0, f"hearth build exited with {result.returncode}: {output[max(output.find('failed to parse'), 0) :][:300]}"


run_registry_case(check_promise)
