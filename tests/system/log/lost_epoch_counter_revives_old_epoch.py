#!/usr/bin/env python3
# CI: required
# Promise: L1, B2, O18 (docs/recovery.md names the trigger, and `--min-epoch` as its remedy; no command asks for that option).
# Trigger: replicas 1 and 2 accept two losses without replica 3, which gives epoch 2. The curator restores the key file without
#   `curator.key.last-epoch`. Replicas 2 and 3, with empty disks, accept a loss without replica 1 and acknowledge 20 yanks. Replica 1 returns.
# Expected: the log keeps the 20 yanks, or the third acceptance fails until the operator states the last epoch.
# Got: the third acceptance starts epoch 1, and the abandoned epoch 2 of replica 1 replaces it on both replicas. The log stops, and the
#   accepted loss that the replicas then ask for keeps none of the yanks.
# CONTROL=1 keeps the file.
import log_replicas as log
from log_recovery import wipe_replicas

YANK_COUNT = 20


def list_epochs(replicas):
    return [replica.get_status().get("epoch") for replica in replicas]


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 3), log.Publisher(devnet)
    for version in ("first-loss", "second-loss"):
        wipe_replicas(replicas, replicas[:2])
        devnet.accept_loss(replicas[0], 3)
        log.append_advisory(replicas[:2], publisher, version)
    print("epochs after two losses:", list_epochs(replicas))
    if not log.IS_CONTROL:
        (devnet.directory / "keys/curator.key.last-epoch").unlink(missing_ok=True)
    wipe_replicas(replicas, replicas[1:])
    result = devnet.accept_loss(replicas[1], 1, check=False)
    print("third acceptance:", result.returncode, log.format_output(result))
    if result.returncode != 0:
        log.require("--min-epoch" in result.stderr, f"the third acceptance failed: {log.format_output(result)}")
        devnet.accept_loss(replicas[1], 1, "--min-epoch", 3)
    for index in range(YANK_COUNT):
        log.append_advisory(replicas[1:], publisher, f"third-loss-{index}")
    print("epochs after the third loss:", list_epochs(replicas))
    log.start_replicas(replicas[:1])
    is_serving = bool(log.wait_until(lambda: all(each.is_healthy() for each in replicas), 30))
    epochs = list_epochs(replicas)
    if not is_serving:
        # The replicas' status asks for this command.
        print("fourth acceptance:", log.format_output(devnet.accept_loss(replicas[1])))
    yank_count = sum(b"third-loss" in leaf for leaf in devnet.find_leader().read_leaves())
    return is_serving and yank_count == YANK_COUNT, (
        f"after replica 1 returned, the epochs are {epochs}, and the log serves without another accepted loss: {is_serving}; "
        f"it then holds {yank_count} of {YANK_COUNT} acknowledged yanks")


log.run_case(check_promise)
