#!/usr/bin/env python3
# CI: required
# Promise: L1, B2, O3 (every key rotates), O18.
# Trigger: a log of five has accepted two losses, which kept every entry from the mirrors. The curator then rotates the key, as
#   docs/networks.md describes, and keeps every file. Replicas 1 to 3 lose their disks while 4 and 5 are down, and the new key accepts
#   that loss. The log acknowledges 20 yanks while the mirrors restart, and replicas 4 and 5 return.
# Expected: the log continues with the 20 yanks, or the third acceptance fails until the operator states the last epoch.
# Got: the new key has no `.last-epoch`, so it starts epoch 1, which the abandoned epoch 2 of replicas 4 and 5 replaces. The log stops, and
#   the accepted loss that the replicas then ask for keeps none of the yanks.
# CONTROL=1 omits the rotation. With KEEP_MIRRORS=1 the mirrors keep running: the log still stops, but they hold the yanks.
import os
import re
import shutil

import log_replicas as log

YANK_COUNT = 20


def list_epochs(replicas):
    return [replica.get_status().get("epoch") for replica in replicas]


def wait_for_mirrors(devnet, size):
    def has_size(mirror):
        status, body = log.send_request(mirror.url + "/v1/evidence-size")
        return status == 200 and int(body) >= size

    log.require(log.wait_until(lambda: all(map(has_size, devnet.list_nodes("mirror"))), 30), f"a mirror has fewer than {size} entries")


def wipe_replicas(replicas, present):
    log.stop_replicas(replicas)
    for replica in replicas[:3]:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(present)
    # A replica that learns an epoch from its peers restarts, which fails a pending command.
    log.require(log.wait_until(lambda: len(set(epochs := list_epochs(present))) == 1 and None not in epochs, 30), "the replicas' epochs differ")


def rotate_curator_key(devnet):
    key_path, charter, proposal = (devnet.work_directory / name for name in ("new-curator.key", "charter.toml", "proposal"))
    old_key = re.search("[0-9a-f]{64}", devnet.run_hearth("key", "show", devnet.directory / "keys/curator.key").stdout)[0]
    new_key = re.search("[0-9a-f]{64}", devnet.run_hearth("key", "generate", key_path).stdout)[0]
    charter.write_text(devnet.run_hearth("network", "show").stdout.replace(old_key, new_key))
    devnet.run_hearth("network", "propose", charter, "--output", proposal)
    devnet.run_hearth("proposal", "sign", proposal, "--key", devnet.directory / "keys/curator.key")
    print("rotation:", log.format_output(devnet.run_hearth("proposal", "submit", proposal)))
    os.environ["HEARTH_CURATOR_KEY_FILE"] = str(key_path)


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    replicas, mirrors, publisher = devnet.replicas, devnet.list_nodes("mirror"), log.Publisher(devnet)
    log.stop_replicas(devnet.list_nodes("builder") + devnet.list_nodes("scheduler"))
    for version in ("first-loss", "second-loss"):
        wait_for_mirrors(devnet, log.append_advisory(replicas, publisher, f"before-{version}") + 1)
        wipe_replicas(replicas, replicas)
        print(version, log.format_output(devnet.accept_loss(replicas[0])))
        devnet.wait_for_health()
    if not log.IS_CONTROL:
        rotate_curator_key(devnet)
    wait_for_mirrors(devnet, log.append_advisory(replicas, publisher, "before-third-loss") + 1)
    wipe_replicas(replicas, replicas[:3])
    result = devnet.accept_loss(replicas[0], 4, 5, check=False)
    print("third acceptance:", result.returncode, log.format_output(result))
    if result.returncode != 0:
        log.require("--min-epoch" in result.stderr, f"the third acceptance failed: {log.format_output(result)}")
        devnet.accept_loss(replicas[0], 4, 5, "--min-epoch", 3)
    stopped_mirrors = [] if os.environ.get("KEEP_MIRRORS") else mirrors
    log.stop_replicas(stopped_mirrors)
    for index in range(YANK_COUNT):
        leaf_index = log.append_advisory(replicas[:3], publisher, f"after-third-loss-{index}")
    if not stopped_mirrors:
        wait_for_mirrors(devnet, leaf_index + 1)
    print("epochs after the third loss:", list_epochs(replicas))
    log.start_replicas(replicas[3:])
    is_serving = bool(log.wait_until(lambda: all(each.is_healthy() for each in replicas), 30))
    epochs = list_epochs(replicas)
    for mirror in stopped_mirrors:
        mirror.start_process()
    wait_for_mirrors(devnet, 1)
    if not is_serving:
        # The replicas' status asks for this command.
        print("replica 1:", replicas[0].get_status())
        print("fourth acceptance:", log.format_output(devnet.accept_loss(replicas[0])))
    yank_count = sum(b"after-third-loss" in leaf for leaf in devnet.find_leader().read_leaves())
    return is_serving and yank_count == YANK_COUNT, (
        f"after replicas 4 and 5 returned, the epochs are {epochs}, and the log serves without another accepted loss: {is_serving}; "
        f"it then holds {yank_count} of {YANK_COUNT} acknowledged yanks")


log.run_case(check_promise)
