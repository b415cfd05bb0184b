#!/usr/bin/env python3
# Promises M7 and O10: an evicted output returns on request, and releases of f65d1ca still install after the upgrade.
# Trigger: a deterministic `sealed` recipe with two root layers is accepted under f65d1ca. The network is upgraded and the
# channel is published again, as the changelog says. The second set of outputs exceeds max_bound_bytes.
# Expected: the old release still installs.
# Got: every mirror evicts the version 2 output. The new builders run its action under other rules (a root script after
# the first sees read-only modes), so each rebuild gives other bytes and the output is lost.
# CONTROL=1 publishes the first release with the current binary. That output is evicted too, and returns.
from mirror_devnet import *

ROOT_LAYERS = """root_layers = [
  { script = 'mkdir -p /etc; echo value >/etc/settings', dependencies = [] },
  { script = 'tar -cf /etc/defaults.tar /etc/settings', dependencies = [] },
]"""


def format_recipe(version):
    script = f"cat /etc/defaults.tar >$out/defaults.tar; head -c 4000000 /dev/urandom >$out/data; echo {version} >$out/version"
    return format_command_package("tool", version, script, "", ROOT_LAYERS)


def check_case(network):
    network.binary = "hearth" if IS_CONTROL else os.environ["HEARTH_F65D1CA"]
    network.start_network()
    mirrors = network.list_nodes("mirror")
    network.restart_nodes(mirrors, max_bound_bytes=7_000_000)
    network.restart_nodes(network.list_nodes("builder"), max_output_bytes=1_000_000)
    network.wait_for_health(mirrors)
    network.write_root_package("cat", "head", "mkdir", "tar")
    network.publish_release(format_recipe(1))
    (blob_id,) = network.install_in_new_home("tool", "--release", 2).blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 20), "the output has fewer than 3 copies")
    for name in network.urls:
        network.stop_node(name, signal.SIGTERM)
    network.binary = "hearth"
    for name in network.urls:
        network.start_node(name)
    network.wait_for_health(network.list_nodes("log") + mirrors + network.list_nodes("scheduler"))
    network.publish_release(format_recipe(2))
    wait_until(lambda: not network.list_holders(blob_id), 15)
    log_message("mirrors that hold the old output:", network.list_holders(blob_id))
    result = network.install_in_new_home("tool", "--release", 2, timeout_seconds=60)
    status = " ".join(network.run_hearth("status", "--release", 2).stdout.split())
    return result.returncode == 0, f"install of the old release: exit status {result.returncode}; {status}"


run_case(check_case)
