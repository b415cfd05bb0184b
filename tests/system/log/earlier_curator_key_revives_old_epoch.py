#!/usr/bin/env python3
# CI: skipped, it is slow
# Promise: L1, B2, O18, O19, and docs/recovery.md: the new number is at least the Unix time.
# Trigger: a replica is backed up, the curator rotates the key, and the new key accepts a loss. Replicas 1 to 3 then lose their disks while
#   4 and 5 and the mirrors are down. The backup is restored. Its charter lists the earlier key, which accepts that loss. The log
#   acknowledges 20 yanks, and replicas 4 and 5 return.
# Expected: the log continues with the 20 yanks.
# Got: the restored history has no change of curators and the earlier key's counter is current, so it signs epoch 1. The abandoned epoch
#   of replicas 4 and 5, whose number is a Unix time, replaces it.
# CONTROL=1 omits the rotation.
import os
import re
import shutil

import log_replicas as log
from losses_backups import wait_for_operator

YANK_COUNT = 20


def list_epochs(replicas):
    return [replica.get_status().get("epoch") for replica in replicas]


def rotate_curator_key(devnet):
    key_path, charter, proposal = (devnet.work_directory / name for name in ("new-curator.key", "charter.toml", "proposal"))
    old_key = re.search("[0-9a-f]{64}", devnet.run_hearth("key", "show", devnet.directory / "keys/curator.key").stdout)[0]
    new_key = re.search("[0-9a-f]{64}", devnet.run_hearth("key", "generate", key_path).stdout)[0]
    charter.write_text(devnet.run_hearth("network", "show").stdout.replace(old_key, new_key))
    devnet.run_hearth("network", "propose", charter, "--output", proposal)
    devnet.run_hearth("proposal", "sign", proposal, "--key", devnet.directory / "keys/curator.key")
    devnet.run_hearth("proposal", "submit", proposal)
    os.environ["HEARTH_CURATOR_KEY_FILE"] = str(key_path)


def check_promise(devnet):
    replicas = log.start_log(devnet)
    publisher, backup, earlier_key_path = log.Publisher(devnet), devnet.work_directory / "backup", os.environ["HEARTH_CURATOR_KEY_FILE"]
    backup.mkdir()
    devnet.run_hearth("replica", "backup", backup, "--config", replicas[0].config_path)
    if not log.IS_CONTROL:
        rotate_curator_key(devnet)
    index = log.append_advisory(replicas, publisher, "before-first-loss")
    log.require(log.wait_until(lambda: replicas[0].get_status().get("log_size", 0) > index, 30), "replica 1 lags")
    log.stop_replicas(replicas)
    for replica in replicas[1:]:
        shutil.rmtree(replica.data_directory)
    log.start_replicas(replicas)
    wait_for_operator(replicas[0])
    devnet.accept_loss(replicas[0])
    devnet.wait_for_health()
    first_epoch = list_epochs(replicas)[0]

    log.stop_replicas(replicas)
    for replica in replicas[:3]:
        shutil.rmtree(replica.data_directory)
    devnet.run_hearth("replica", "restore", backup, "--config", replicas[0].config_path)
    log.start_replicas(replicas[:3])
    if not log.IS_CONTROL:
        print("with the new key:", log.format_output(devnet.accept_loss(replicas[0], 4, 5, check=False)))
    os.environ["HEARTH_CURATOR_KEY_FILE"] = earlier_key_path
    devnet.accept_loss(replicas[0], 4, 5)
    for index in range(YANK_COUNT):
        log.append_advisory(replicas[:3], publisher, f"after-second-loss-{index}")
    second_epoch = list_epochs(replicas)[0]
    log.start_replicas(replicas[3:])
    is_serving = bool(log.wait_until(lambda: all(each.is_healthy() for each in replicas), 30))
    epochs = list_epochs(replicas)
    if not is_serving:
        print("replica 1:", replicas[0].get_status())
        if not log.IS_CONTROL:
            os.environ["HEARTH_CURATOR_KEY_FILE"] = str(devnet.work_directory / "new-curator.key")
        print("third acceptance:", log.format_output(devnet.accept_loss(replicas[0], check=False)))
    leader = log.wait_until(lambda: next((each for each in replicas if each.is_healthy()), None), 30)
    yank_count = sum(b"after-second-loss" in leaf for leaf in leader.read_leaves()) if leader else None
    return is_serving and yank_count == YANK_COUNT, (
        f"the losses got the epochs {first_epoch} and {second_epoch}; after replicas 4 and 5 returned, the epochs are {epochs}, and the log serves "
        f"without another accepted loss: {is_serving}; it then holds {yank_count} of {YANK_COUNT} acknowledged yanks")


log.run_case(check_promise)
