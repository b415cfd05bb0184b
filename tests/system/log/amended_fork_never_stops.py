#!/usr/bin/env python3
# Promise: O6, L5; docs/recovery.md#forks: after a contact, "the replicas on the fork then write the file `forked` ... exit".
# Trigger: as in ../log/refounded_log_outlasts_contact.py, but the redeployed founders log one amendment (a further publisher key)
#   before replicas 4 and 5 start.
# Expected: the founders stop once replicas 4 and 5 reach them.
# Got: they stay healthy, and acknowledge appends to a second log that lacks an acknowledged yank.
# Cause: check_summary in crates/hearth-log/src/node/forks.rs. Within one epoch it acts only if the peer's amendments extend the
#   replica's own. Two committed chains that contradict each other are ignored.
# CONTROL=1 omits the amendment.
# CI: required
import re
import shutil

import log_replicas as log


def add_publisher_key(devnet):
    key = re.search("[0-9a-f]{64}", devnet.run_hearth("key", "generate", devnet.work_directory / "other.key").stdout)[0]
    charter, proposal = devnet.work_directory / "charter.toml", devnet.work_directory / "proposal"
    home = ("--home", devnet.work_directory / "new_home")
    charter.write_text(devnet.run_hearth(*home, "network", "show").stdout.replace("staging = [", f'staging = ["{key}", '))
    devnet.run_hearth(*home, "network", "propose", charter, "--output", proposal)
    devnet.run_hearth(*home, "proposal", "sign", proposal, "--key", devnet.directory / "keys/publisher.key")
    devnet.run_hearth(*home, "proposal", "submit", proposal)


def check_promise(devnet):
    replicas, publisher = log.start_grown_log(devnet, 5), log.Publisher(devnet)
    founders = replicas[:3]
    index = log.append_advisory(replicas, publisher, "before-the-loss")
    log.require(log.wait_until(lambda: all(each.get_status()["log_size"] > index for each in replicas), 30), "a replica lacks the yank")
    log.stop_replicas(replicas)
    for replica in founders:
        shutil.rmtree(replica.data_directory)
        log.restore_founding_marker(replica)
    log.start_replicas(founders)
    devnet.wait_for_health(founders)
    if not log.IS_CONTROL:
        add_publisher_key(devnet)
    log.start_replicas(replicas[3:])
    if log.wait_until(lambda: not any(each.is_healthy() for each in founders), 30):
        return True, "the founders stopped serving"
    log.append_advisory(founders, publisher, "after-the-contact")
    has_yank = any(b"before-the-loss" in leaf for leaf in founders[0].read_leaves())
    return has_yank, f"30 s after replicas 4 and 5 started, the founders acknowledge appends; their log holds the earlier yank: {has_yank}"


log.run_case(check_promise)
