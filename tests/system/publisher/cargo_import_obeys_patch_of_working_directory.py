#!/usr/bin/env python3
# Promise: docs/importing.md, "Cargo": `import cargo NAME` imports the registry's crate and its dependencies.
# Trigger: the working directory's .cargo/config.toml patches a dependency with a local directory, and the crate has no Cargo.lock.
# Expected: the recipe has the dependency's archive from the registry.
# CONTROL=1 writes no configuration.
from cargo_registry import *


def check_promise(registry):
    registry.publish_crate("answer", {"src/lib.rs": ""})
    registry.publish_crate("tool", {"src/main.rs": "fn main() {}\n"}, '[dependencies]\nanswer = "1"\n')
    if not IS_CONTROL:
        write_files(registry.work_directory, {".cargo/config.toml": '[patch.crates-io]\nanswer.path = "crates/answer-1.0.0"\n'})
    registry.write_placeholder_toolchains()
    result = registry.run_hearth("import", "cargo", "tool", "--output-directory", registry.collection)
    archives = [path.name for path in registry.collection.rglob("answer-1.0.0.crate")]
    return bool(archives), f"the import exited with {result.returncode}, and the recipe has the crates {archives}"


run_registry_case(check_promise)
