#!/usr/bin/env python3
# Promise: O3, and docs/recovery.md (the second rule needs "every voter"; "the log returns when all replicas have").
# Trigger: a replacement at the same URL is submitted to rotate the key of founder 3. All three machines restart before that founder
#   has its new key. No disk is lost.
# Expected: the log resumes, because every voter answers with an intact disk.
# Got: it waits for replica 4. With the new key it waits for replica 3, and the two cannot listen at once, so it needs `declare-lost`.
# CONTROL=1 restarts the machines before the submission.
import re

import log_replicas as log
from log_recovery import acknowledges_append


def check_promise(devnet):
    founders, publisher = list(log.start_grown_log(devnet, 3)), log.Publisher(devnet)
    old, (new, keys) = founders[2], devnet.create_replica()
    new.url = old.url
    new.config_path.write_text(re.sub(r'listen = ".*"', f'listen = "{old.url[7:]}"', new.config_path.read_text()))
    if not log.IS_CONTROL:
        devnet.submit_replacement(old, new, keys)
        log.require(log.wait_until(lambda: log.send_request(old.url + "/v1/members")[1].count(old.url.encode()) == 2, 30), "replica 4 is no learner")
    log.stop_replicas(founders)
    log.start_replicas(founders)
    if acknowledges_append(founders, publisher, "old-key", 30):
        return True, "the log resumed with the old key"
    first_reason = founders[0].get_status().get("waiting_for")
    old.stop_process()
    old.data_directory.rename(new.data_directory)
    new.start_process()
    has_resumed = acknowledges_append(devnet.replicas, publisher, "new-key", 30)
    return has_resumed, f"with the old key the log waits for {first_reason}; with the new key for {founders[0].get_status().get('waiting_for')}"


log.run_case(check_promise)
