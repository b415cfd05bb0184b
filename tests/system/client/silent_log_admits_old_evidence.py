#!/usr/bin/env python3
# CI: skipped, it is an open bug
# Promises C8 ("Adding a yanked version exits 3 without --allow-yanked") and B10 (no trust in the fetch source).
# Trigger: release 3 corrects tool 1.0, which is then yanked. While the replicas and the mirrors are stopped, a new client installs
#   `tool` from a static copy of a mirror that ends at release 2.
# Expected: the install is refused.
# Got: exit status 0 and the yanked version, with a warning.
# CONTROL=1 leaves the replicas running.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    network.publish_release(format_synthetic_package("tool", "1.0"))
    (blob_id,) = require(network.install_in_new_home("tool").blob_ids, "the first install failed")
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 60), "the output has fewer than 3 copies")
    source_directory = network.work_directory + "/copy"
    require(wait_until(lambda: len(set(map(network.get_evidence_size, network.list_nodes("mirror")))) == 1, 60), "a mirror lags")
    network.stop_node("mirror-0", signal.SIGTERM)
    subprocess.run(["cp", "-a", network.get_data_directory("mirror-0"), source_directory], check=True)
    network.publish_release(format_synthetic_package("tool", "1.1"))
    network.run_hearth("yank", "tool", "1.0", "--channel", "stable", "--release", 2, "--message", "vulnerable", must_succeed=True)
    # No checkpoint from before the yank is current after 30 s.
    time.sleep(35)
    home = network.create_home("--source", source_directory)
    for name in network.list_nodes("mirror") + ([] if IS_CONTROL else network.list_nodes("log")):
        network.stop_node(name)
    result = network.run_hearth("--home", home, "install", "tool")
    require(result.returncode in (0, 3, 4), format_output(result))
    is_yanked_version = re.search(r"tool\s+1\.0", network.run_hearth("--home", home, "list").stdout)
    return not is_yanked_version, f"tool 1.0 is yanked; install: exit status {result.returncode}: {format_output(result)}"


run_case(check_case)
