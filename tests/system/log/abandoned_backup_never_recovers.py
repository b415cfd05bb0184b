#!/usr/bin/env python3
# Promise: O6; docs/recovery.md: a replica that returns with the abandoned history "recovers ... and archives its abandoned segments".
# Trigger: founders 2 and 3 are replaced by replicas 4 and 5, and founder 1 is backed up. Every disk is lost, and the founders resume
#   with `--accept-data-loss`. Replicas 4 and 5 never return. Later, founder 1 alone is restored from the backup.
# Expected: founder 1 recovers from the healthy founders 2 and 3, or exits as forked.
# Got: it waits without end for replicas 4 and 5, and advises `declare-lost 4 5`.
# CONTROL=1 gives founder 1 an empty disk instead.
import shutil
import signal

import log_replicas as log
from log_recovery import abandon_log, is_forked, replace_replica, serves_yank


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    added = [replace_replica(devnet, founder) for founder in founders[1:]]
    restored = founders[0]
    restored.stop_process(signal.SIGTERM)
    backup = shutil.copytree(restored.data_directory, devnet.work_directory / "backup")
    log.stop_replicas(added)
    abandon_log(devnet, founders, [], publisher)

    restored.stop_process()
    shutil.rmtree(restored.data_directory)
    if not log.IS_CONTROL:
        shutil.copytree(backup, restored.data_directory)
    restored.start_process()
    has_held = bool(log.wait_until(lambda: serves_yank(restored) or is_forked(restored), 45))
    log.require(all(map(serves_yank, founders[1:])), "founder 2 or 3 does not serve the yank")
    return has_held, f"founder 1 recovered or stopped: {has_held}; its /health: {log.send_request(restored.url + '/health')}"


log.run_case(check_promise)
