#!/usr/bin/env python3
"""Promise: M5, M8, and docs/blobs.md: while a mirror lacks a blob of its share, it fails /health and names each removed
mirror that has not answered, for an hour.

Trigger: an amendment replaces mirror-2 by a URL whose machine never starts, so the operator keeps mirror-2. A second
amendment removes that URL while mirror-2 is paused, and `url_overrides` skips the wait for that URL only, as documented.
The operator retires mirror-2 once all listed mirrors are healthy. If they are not within 120 s, mirror-2 resumes.
CONTROL=1 omits the first amendment, and has the same pause and the same final charter.
Expected: the listed mirrors stay unhealthy until mirror-2 has resumed and they have its last copies.
Seen: they are healthy after about 70 s, without those copies and without naming mirror-2. Retiring it loses the release.
Cause: hearth-mirror/src/repair/handover.rs, `run_handover`, saves every removed mirror in RETIRED_URLS as soon as this
mirror has its share of one charter, and does not await it when a later charter enlarges that share.
"""

import os
import signal
import time

import mirror_history as history
base = history.base
# One output in 6 has mirror-2 as its primary before the first amendment, and the absent mirror after it.
history.TOOL_NAMES[:] = [f"tool-{index}" for index in range(48)]
ABSENT_URL = "http://127.0.0.1:7699"


def amend_mirrors(network, urls, running_mirrors):
    previous_size = max(map(network.get_evidence_size, running_mirrors))
    network.amend_mirror_urls(urls)
    has_read = base.wait_until(lambda: all(network.get_evidence_size(name) > previous_size for name in running_mirrors), 30)
    base.require(has_read, "a mirror did not read the amendment")
    time.sleep(3)


def check_case(network):
    network.start_network("--operators", 3)
    mirrors = network.list_nodes("mirror")
    sequence, blob_ids = history.create_last_copies(network, mirrors)
    *listed_mirrors, removed_mirror = mirrors
    listed_urls = [network.urls[name] for name in listed_mirrors]
    if not base.IS_CONTROL:
        amend_mirrors(network, [*listed_urls, ABSENT_URL], listed_mirrors)
        # They may rightly wait for the absent mirror.
        base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in listed_mirrors), 20)
    os.kill(network.pids[removed_mirror], signal.SIGSTOP)
    history.delete_copies(network, listed_mirrors, blob_ids & network.list_blob_ids(removed_mirror))
    amend_mirrors(network, listed_urls, listed_mirrors)
    for name, peer_url in zip(listed_mirrors, reversed(listed_urls)):
        network.stop_node(name, signal.SIGTERM)
        network.restart_nodes([name], **{f'url_overrides."{ABSENT_URL}"': peer_url})
    time.sleep(8)
    base.log_message("/health after the last amendment:", [network.get_health(name) for name in listed_mirrors])
    is_healthy = base.wait_until(lambda: all(network.get_health(name)[0] == 200 for name in listed_mirrors), 120)
    base.log_message("/health at the end of the pause:", [network.get_health(name) for name in listed_mirrors])
    if not is_healthy:
        os.kill(network.pids[removed_mirror], signal.SIGCONT)
        network.wait_for_health(listed_mirrors, 60)
    network.stop_node(removed_mirror)
    return history.check_old_release(network, sequence, blob_ids, listed_mirrors)


base.run_case(check_case)
