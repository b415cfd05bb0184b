#!/usr/bin/env python3
# CI: skipped, it is slow and its set-up depends on chance
# Promise M6: a lost accepted output is restored from mirrors, then from builders, and then by a rebuild.
# Trigger: 12 libraries finish early with another output in 15% of their runs, so some applications are built speculatively on an output that the log
#   does not bind. Such an application's output is accepted, although no release resolves to it. Every mirror loses it, and no builder has it.
# Expected: it is rebuilt within 90 s.
# CONTROL=1 deletes an output that the release resolves to.
from log_devnet import Node
from package_devnet import *

PACKAGE_COUNT, APPLICATION_BYTES, BINDING_ENTRY, TIMEOUT_SECONDS = 12, 50_000, 14, 90
LIBRARY_SCRIPT = "value=$(od -An -N2 -tu2 /dev/urandom); if [ $value -lt 10000 ]; then sleep 5; echo $value; else sleep 20; echo usual; fi >$out/value"


def format_recipes(index):
    library = format_command_package(f"library-{index}", 1, f"{LIBRARY_SCRIPT}; echo {index} >$out/index", command_lines='profile = "isolated"')
    return library + format_synthetic_package(f"application-{index}", 1, APPLICATION_BYTES, f'build_dependencies = ["library-{index}"]')


def list_accepted_applications(network):
    """Returns the blob ids of the applications' stored outputs that a binding names."""
    bindings = b"".join(leaf for leaf in Node("log", Path(), network.urls["log-0"]).read_leaves() if leaf[1] == BINDING_ENTRY)
    return {blob_id for blob_id in network.list_blob_ids("mirror-0") if bytes.fromhex(blob_id) in bindings
            and APPLICATION_BYTES <= os.path.getsize(network.get_blob_path("mirror-0", blob_id)) < APPLICATION_BYTES + 1000}


def check_case(network):
    network.start_network("--operators", 5, "--slots", 32)
    mirrors, builders = network.list_nodes("mirror"), network.list_nodes("builder")
    network.write_root_package("od", "sleep")
    network.publish_release("".join(map(format_recipes, range(PACKAGE_COUNT))), timeout_seconds=300)
    resolved_ids = network.install_in_new_home(*(f"application-{index}" for index in range(PACKAGE_COUNT))).blob_ids
    require(len(resolved_ids) == PACKAGE_COUNT, f"the install has {len(resolved_ids)} outputs")
    candidate_ids = resolved_ids if IS_CONTROL else wait_until(lambda: list_accepted_applications(network) - resolved_ids, 20, 1)
    blob_id = min(require(candidate_ids, "no speculative output was accepted"))
    for name in mirrors + builders:
        network.stop_node(name, signal.SIGTERM)
    for name in network.list_holders(blob_id):
        os.remove(network.get_blob_path(name, blob_id))
    network.restart_nodes(builders, should_wipe=True)
    network.restart_nodes(mirrors)
    is_restored = wait_until(lambda: send_request(f"{network.urls[mirrors[0]]}/blobs/{blob_id[:2]}/{blob_id}")[0] == 200, TIMEOUT_SECONDS, 1)
    is_listed = bytes.fromhex(blob_id) in send_request(network.urls[mirrors[0]] + "/v1/lost-outputs")[1]
    return is_restored, f"one of {len(candidate_ids)} such outputs was deleted; restored: {is_restored}; listed as lost: {is_listed}"


run_case(check_case)
