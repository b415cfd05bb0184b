#!/usr/bin/env python3
# CI: required
# Needs: disk, because its trigger is a move to a tmpfs
# Promises C5, C7 and A7.
# Trigger: the client does not reproduce the accepted `tool`, whose `doc` is local. One profile gets a dependent of each output
# from separate installs, and another profile gets both outputs. An unrelated release follows.
# Expected: `upgrade` changes nothing and needs no consent, `audit` passes, and `export` describes the installed `tool`.
# CONTROL=1 gives the client the operators' file system.
from package_devnet import *


def check_case(network):
    network.start_network()
    network.write_root_package("stat")
    network.compile_program("stamp", STAMP_SOURCE)
    recipes = format_command_package("tool", 1, "stat -f -c %T . >$out/file-system; stamp >$out/manual", 'outputs = { doc = ["manual"] }')
    for name, dependency in (("reader", "tool:doc"), ("plugin", "tool")):
        recipes += format_command_package(name, 1, "echo >$out/file", f'runtime_dependencies = ["{dependency}"]')
    network.publish_release(recipes)
    home = f"{network.work_directory}/client"
    os.mkdir(home)
    if not IS_CONTROL:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", home], check=True)
        network.mounts.append(home)

    def run_client(*arguments, **options):
        return network.run_hearth("-q", "--json", "--home", home, *arguments, **options)

    def list_outputs(profile):
        rows = json.loads(run_client("list", "--all", "--profile", profile, must_succeed=True).stdout)
        return {(row["name"], row["output_name"]): row["output"]["id"] for row in rows}

    run_client("init", "--trust-file", network.trust_file, "--channel", "stable", must_succeed=True)
    for profile, installs in (("separate", [["reader"], ["plugin"]]), ("together", [["tool", "tool:doc"]])):
        for names in installs:
            run_client("install", *names, "--build-locally", "--profile", profile, must_succeed=True)
        expected_outputs = list_outputs(profile)
        network.publish_release(recipes + format_synthetic_package(profile, 1))
        run_client("gc", "--keep", 0, must_succeed=True)
        for arguments in (["upgrade"], ["audit"], ["export", "tool"]):
            result = run_client(*arguments, "--profile", profile)
            if result.returncode != 0:
                return False, f"{arguments[0]} of profile {profile}: exit status {result.returncode}: {format_output(result)}"
        exported_id = json.loads(result.stdout)["subject"][0]["digest"]["blake3"]
        if list_outputs(profile) != expected_outputs or exported_id != expected_outputs["tool", "out"]:
            return False, f"profile {profile} changed, or export describes another output"
    return True, "both profiles keep their outputs"


run_case(check_case)
