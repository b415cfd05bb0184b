#!/usr/bin/env python3
# CI: required
# Promises O1 (five replicas survive two failures) and O3 (changes need "no change on clients").
# Trigger: the mirrors of the trust file have all been replaced. Two of five replicas are unresponsive. New clients install a package.
# Expected: each learns the new mirror from one of the three healthy replicas.
# Got: the request for the charter has 1 s in all, and spends it on a silent replica. The install exits 4.
# CONTROL=1 pauses no replica.
from package_devnet import *


def check_case(network):
    network.start_network("--operators", 3)
    old_mirrors = network.list_nodes("mirror")
    name = network.add_node("mirror", 7601, trust_file=network.trust_file, url="http://127.0.0.1:7601")
    network.wait_for_health([name], 60)
    time.sleep(3)
    network.amend_mirror_urls([network.urls[name]])
    time.sleep(3)
    require(wait_until(lambda: network.list_blob_ids(name) >= network.list_blob_ids(old_mirrors[0]), 60), "the new mirror lacks blobs")
    for name in old_mirrors:
        network.stop_node(name)
    for name in [] if IS_CONTROL else network.list_nodes("log")[:int(os.environ.get("PAUSED_COUNT", 2))]:
        os.kill(network.pids[name], signal.SIGSTOP)
    time.sleep(10)
    network.run_hearth("status", must_succeed=True)
    failures = [result for result in (network.install_in_new_home("hello") for _ in range(50)) if result.returncode]
    return not failures, f"{len(failures)} of 50 installs failed" + "".join(f": {format_output(result)}" for result in failures[:1])


run_case(check_case)
