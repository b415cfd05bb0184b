#!/usr/bin/env python3
# CI: skipped, it depends on timing
# Promise: O18 (`--accept-data-loss` keeps the newest history, and fails if two sources hold different histories), O15, L1.
# Trigger: a first loss is accepted while the mirrors are down, and gives up a yank that they hold. The new epoch acknowledges
#   another yank, and the replicas crash less than 3 s later. The leader keeps its disk, and the others lose theirs. The mirrors
#   are back with the abandoned history when the second loss is accepted.
# Expected: the command fails until the mirrors are omitted, or keeps the replica's history. The log has the second yank.
# CONTROL=1 leaves the mirrors stopped. FROM_BACKUP=1 replaces the leader's disk by its restored backup.
import shutil
import signal

import log_replicas as log
from losses_backups import crash_after_yank, wait_for_operator


def check_promise(devnet):
    devnet.start_network("--operators", 3)
    replicas, mirrors, publisher = devnet.replicas, devnet.list_nodes("mirror"), log.Publisher(devnet)
    for node in devnet.nodes:
        if node.role not in ("log", "mirror"):
            node.stop_process()
    first, backup = devnet.find_leader(), devnet.work_directory / "backup"
    backup.mkdir()
    log.append_advisory(replicas, publisher, "common")
    devnet.run_hearth("replica", "backup", backup, "--config", first.config_path)
    index = log.append_advisory(replicas, publisher, "abandoned")

    def have_mirrors_caught_up():
        answers = [log.send_request(mirror.url + "/v1/evidence-size") for mirror in mirrors]
        return all(code == 200 and int(body) > index for code, body in answers)

    log.require(log.wait_until(have_mirrors_caught_up, 30), "the mirrors lag")
    for mirror in mirrors:
        mirror.stop_process(signal.SIGTERM)
    log.stop_replicas(replicas)
    for replica in replicas:
        shutil.rmtree(replica.data_directory)
    devnet.run_hearth("replica", "restore", backup, "--config", first.config_path)
    log.start_replicas(replicas)
    wait_for_operator(first)
    print(devnet.accept_loss(first).stdout)
    devnet.wait_for_health()

    survivor, index = crash_after_yank(devnet, publisher, "acknowledged")
    # The index is saved at intervals too, and shows that the yank was committed if one ended just before the crash.
    shutil.rmtree(survivor.data_directory / "index")
    if log.os.environ.get("FROM_BACKUP"):
        devnet.run_hearth("replica", "backup", backup, "--config", survivor.config_path)
        shutil.rmtree(survivor.data_directory)
        devnet.run_hearth("replica", "restore", backup, "--config", survivor.config_path)
    for replica in replicas:
        if replica is not survivor:
            shutil.rmtree(replica.data_directory)
    log.start_replicas(replicas)
    if not log.IS_CONTROL:
        for mirror in mirrors:
            mirror.start_process()
        log.require(log.wait_until(lambda: all(log.send_request(mirror.url + "/v1/version")[0] == 200 for mirror in mirrors), 30), "a mirror does not listen")
    wait_for_operator(survivor)
    result = devnet.accept_loss(survivor, check=False)
    print(result.stdout, result.stderr)
    if result.returncode != 0:
        for mirror in mirrors:
            mirror.stop_process()
        devnet.accept_loss(survivor)
    devnet.wait_for_health()
    leaves = b"".join(devnet.find_leader().read_leaves())
    has_entry, has_abandoned_entry = (log.encode_string(version) in leaves for version in ("acknowledged", "abandoned"))
    return has_entry, (
        f"the second acceptance exits {result.returncode}; the log has the acknowledged leaf {index}: {has_entry}, "
        f"and the yank that the first loss gave up: {has_abandoned_entry}"
    )


log.run_case(check_promise)
