#!/usr/bin/env python3
# Promises S10 and B6: "when a mirror lists an output as lost, three operators rebuild it at once", and scheduling does not stall.
# Trigger: every copy of a library of 60 MB is lost while 60 dependents are being built.
# Expected: the library is rebuilt within 60 s. Its build takes about a second.
# Got: runs of the dependents wait for it in all 20 slots, and its rebuild gets none for about three minutes.
# CONTROL=1 loses the library just before the dependents are published.
from mirror_devnet import *


def check_case(network):
    network.start_network()
    network.write_root_package("sleep")
    library = format_synthetic_package("library", 1, 60_000_000)
    network.publish_release(library)
    (blob_id,) = network.install_in_new_home("library").blob_ids
    require(wait_until(lambda: len(network.list_holders(blob_id)) == 3, 30), "the output has fewer than 3 copies")

    def publish_dependents():
        open(f"{network.collection}/packages.toml", "w").write(library + "".join(
            format_command_package(f"dependent-{index}", 1, f"sleep 1; echo {index} >$out/file", 'build_dependencies = ["library"]')
            for index in range(60)))
        network.run_hearth("-q", "publish", network.collection, "--channel", "stable", must_succeed=True)
        time.sleep(2)

    def delete_library():
        network.restart_nodes(network.list_nodes("builder"), should_wipe=True)
        for name in network.list_nodes("mirror"):
            os.remove(network.get_blob_path(name, blob_id))

    for run_step in (delete_library, publish_dependents) if IS_CONTROL else (publish_dependents, delete_library):
        run_step()
    is_restored = bool(wait_until(lambda: network.list_holders(blob_id), 60))
    status = json.loads(send_request(network.urls["scheduler-0"] + "/v1/status")[1])
    return is_restored, (f"the library is restored within 60 s: {is_restored}; "
                         f"{status['running_run_count']} of {status['online_slot_count']} slots are in use")


run_case(check_case)
