#!/usr/bin/env python3
# CI: required
# Promise C17: "A launcher works from a shell, a symlink or a `#!` line."
# Trigger: plain use. A user links `rbash` to the launcher of `bash`, a program that selects its mode by `argv[0]`.
# Expected: a restricted shell, as with a symlink to the program itself.
# Got: `argv[0]` is the launcher's target, so the shell is unrestricted.
# CONTROL=1 has the symlink inside the package.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    os.makedirs(f"{network.collection}/sources/bash/bin")
    shutil.copy(shutil.which("bash"), f"{network.collection}/sources/bash/bin/bash")
    if IS_CONTROL:
        os.symlink("bash", f"{network.collection}/sources/bash/bin/rbash")
    network.publish_release('[[package]]\nname = "bash"\nversion = "1"\nimport = { path = "sources/bash" }\n')
    network.run_hearth("install", "bash", must_succeed=True)
    launcher = subprocess.check_output(["sh", "-c", 'eval "$(hearth env)"; command -v bash'], text=True).strip()
    require(launcher.startswith(network.work_directory), f"{launcher} is no launcher")
    path = f"{os.path.dirname(launcher) if IS_CONTROL else network.work_directory}/rbash"
    if not IS_CONTROL:
        os.symlink(launcher, path)
    output = format_output(subprocess.run([path, "-c", "echo $0; shopt restricted_shell"], capture_output=True, text=True))
    return output.endswith(" on"), f"through the symlink rbash: {output}"


run_case(check_case)
