#!/usr/bin/env python3
# Promises M7 and O10: a lost output is restored by a rebuild, and earlier releases still install after the upgrade.
# Trigger: builders of 4ae497b build a recipe of format 2 with two root layers, which f65d1ca has published. The network is
# upgraded, and no mirror or builder has the output, as after an eviction by 4ae497b.
# Expected: the release still installs, and `hearth challenge` confirms it.
# Got: each rebuild composes the root as f65d1ca did, and gives other bytes. CONTROL=1 lets builders of f65d1ca build it.
from mirror_devnet import *

ROOT_LAYERS = """root_layers = [
  { script = 'mkdir -p /etc; echo value >/etc/settings', dependencies = [] },
  { script = 'tar -cf /etc/defaults.tar /etc/settings', dependencies = [] },
]"""


def upgrade_nodes(network, binary, running_names):
    for name in running_names:
        network.stop_node(name, signal.SIGTERM)
    network.binary = binary
    for name in network.urls:
        network.start_node(name)
    network.wait_for_health(network.list_nodes("log") + network.list_nodes("mirror") + network.list_nodes("scheduler"))


def check_case(network):
    network.binary = os.environ["HEARTH_F65D1CA"]
    network.start_network()
    builders = network.list_nodes("builder")
    network.restart_nodes(builders, max_output_bytes=1)
    network.write_root_package("cat", "mkdir", "tar")
    # 4ae497b builds only those actions of format 2 that are already scheduled, so the root must be accepted first.
    network.publish_release(format_command_package("tool", 0, "echo >$out/file"))
    for name in builders:
        network.stop_node(name, signal.SIGTERM)
    recipe = format_command_package("tool", 1, "cat /etc/defaults.tar >$out/defaults.tar", "", ROOT_LAYERS)
    network.publish_release(recipe, must_succeed=False, timeout_seconds=5)
    upgrade_nodes(network, network.binary if IS_CONTROL else os.environ["HEARTH_4AE497B"], set(network.urls) - set(builders))
    require(wait_until(lambda: network.install_in_new_home("tool").returncode == 0, 90), "the release was not built")
    upgrade_nodes(network, "hearth", network.urls)
    network.restart_nodes(network.list_nodes("mirror") + builders, should_wipe=True)
    time.sleep(5)
    install = network.install_in_new_home("tool", timeout_seconds=60)
    challenge = network.run_hearth("challenge", "tool")
    return (install.returncode, challenge.returncode) == (0, 0), f"exit status {install.returncode} of install, {challenge.returncode} of challenge"


run_case(check_case)
