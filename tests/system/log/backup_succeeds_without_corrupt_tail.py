#!/usr/bin/env python3
# CI: required
# Promise: O21 (a backup of a crashed replica holds every entry that was durable at its start), L1.
# Trigger: the replicas crash less than 3 s after an acknowledged yank, and one bit of that entry flips in the leader's segment.
#   The other replicas have intact copies. The leader is backed up, every disk is lost, and the log is restored from that backup.
# Expected: the backup fails, as for a corrupt committed entry or blob, or the restored log has the yank.
# CONTROL=1 flips no bit.
import log_replicas as log
from losses_backups import check_damaged_backup


def corrupt_entry(replica, version):
    path = max(replica.data_directory.glob("raft/*.segment"))
    offset = path.read_bytes().find(version.encode())
    log.require(offset >= 0, f"{path.name} lacks the yank")
    log.flip_bit(path, offset)


log.run_case(lambda devnet: check_damaged_backup(devnet, corrupt_entry))
