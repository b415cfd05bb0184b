#!/usr/bin/env python3
# Promises V13 ("Trust domains share no action") and V4 (the bound holds whatever other domains do).
# Trigger: release 2 of `stable` is superseded before its action is drawn. `stable` moves to a new domain, and `staging`, which keeps
# the old one, gets a key that could never publish on `stable`. That key publishes the same recipe on `staging`.
# Expected: it causes no draw for a release of `stable`. If the log refuses the key, it admits it after the step that the refusal names.
# Got: the draw decides release 2 of `stable`, which a lock file or `--release` then installs.
# CONTROL=1 moves `staging` to the new domain instead.
from package_devnet import *


def submit_as_publisher(network, *arguments, must_succeed=True):
    path = f"{network.work_directory}/proposal-{time.monotonic_ns()}.json"
    network.run_hearth("network", *arguments, "--output", path, must_succeed=True)
    network.run_hearth("proposal", "sign", path, "--key", f"{network.directory}/keys/publisher.key", must_succeed=True)
    return network.run_hearth("proposal", "submit", path, must_succeed=must_succeed)


def check_case(network):
    network.start_network()
    network.stop_node("scheduler-0")
    for version in (1, 2):
        open(f"{network.collection}/packages.toml", "w").write(format_synthetic_package("tool", version))
        network.run_hearth("publish", network.collection, "--channel", "stable", must_succeed=True)
    network.start_node("scheduler-0")
    network.run_hearth("status", "--wait", "--timeout", 90, must_succeed=True)
    submit_as_publisher(network, "propose-domain", "staging" if IS_CONTROL else "stable")
    key_file, charter_file = f"{network.work_directory}/other.key", f"{network.work_directory}/charter.toml"
    key = json.loads(network.run_hearth("--json", "key", "generate", key_file, must_succeed=True).stdout)["public_key"]
    charter = network.run_hearth("network", "show", must_succeed=True).stdout
    open(charter_file, "w").write(re.sub(r"(?m)^staging = \[[^\]]*\]", f'staging = ["{key}"]', charter))
    result = submit_as_publisher(network, "propose", charter_file, must_succeed=IS_CONTROL)
    if result.returncode:
        require("unfinished release of channel stable" in result.stderr, f"the refusal names another cause: {result.stderr}")
        submit_as_publisher(network, "propose-domain", "staging")
        charter = network.run_hearth("network", "show", must_succeed=True).stdout
        open(charter_file, "w").write(re.sub(r"(?m)^staging = \[[^\]]*\]", f'staging = ["{key}"]', charter))
        submit_as_publisher(network, "propose", charter_file)
    require(network.install_in_new_home("tool", "--release", 2).returncode == 3, "release 2 is not pending")
    network.publish_release(format_synthetic_package("tool", 1), "--key-file", key_file, channel="staging")
    result = network.install_in_new_home("tool", "--release", 2)
    domains = json.loads(network.run_hearth("--json", "network", "show").stdout)["domains"]
    return result.returncode != 0, f"domains {domains}; install of stable release 2: exit status 3 before the other key's release, {result.returncode} after it"


run_case(check_case)
