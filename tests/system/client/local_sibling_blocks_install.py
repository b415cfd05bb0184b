#!/usr/bin/env python3
# CI: required
# Needs: disk, because its trigger is a move to a tmpfs
# Promises S8 and B3: a package whose outputs are accepted or `built_locally` is installable. K32 documents the exception.
# Trigger: `doc` differs in every run. `out` records the type of the build directory's file system, on which all operators agree.
# A client with another file system installs both outputs.
# Expected: the install succeeds, with a local build.
# Got: it fails after three builds, and no option or retry helps.
# CONTROL=1 gives the client the operators' file system.
from package_devnet import *


def check_case(network):
    network.start_network()
    network.write_root_package("stat")
    network.compile_program("stamp", STAMP_SOURCE)
    network.publish_release(format_command_package("tool", 1, "stat -f -c %T . >$out/file-system; stamp >$out/manual", 'outputs = { doc = ["manual"] }'))
    require(wait_until(lambda: "built_locally" in network.run_hearth("--json", "why", "tool:doc").stdout, 90, 1), "doc is not local")
    time.sleep(3)
    home = f"{network.work_directory}/client"
    os.mkdir(home)
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", home], check=True)
        network.mounts.append(home)
    network.run_hearth("--home", home, "init", "--trust-file", network.trust_file, "--channel", "stable", must_succeed=True)
    result = network.run_hearth("-q", "--home", home, "install", "tool", "tool:doc", "--build-locally")
    return result.returncode == 0, f"install: exit status {result.returncode}: {format_output(result)}"


run_case(check_case)
