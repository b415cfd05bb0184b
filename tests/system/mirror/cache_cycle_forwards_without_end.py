#!/usr/bin/env python3
"""Promise: M11.
Trigger: each of two caches lists the other and then a mirror as `upstream`. A client installs once through one of them.
Expected: the install succeeds, and the caches are idle afterwards.
Got: the caches forward the request to each other until they have no descriptors left.
CONTROL=1 lists only the mirror in the second cache.
"""

import os
import resource
import threading
import time

from operator_network import IS_CONTROL, Network, create_package, exit_with, summarize_result

MAX_DESCRIPTOR_COUNT = 4096
network = Network(mirror_count=1)
network.publish([create_package("tool")])
for name, peer in (("cache-1", "cache-2"), ("cache-2", "cache-1")):
    network.create_node(name)
    upstream = ["mirror-1"] if IS_CONTROL and name == "cache-2" else [peer, "mirror-1"]
    network.update_config(name, trust_file=None, upstream=[network.get_url(each) for each in upstream])
    network.start_nodes(name)
    resource.prlimit(network.processes[name].pid, resource.RLIMIT_NOFILE, (MAX_DESCRIPTOR_COUNT, MAX_DESCRIPTOR_COUNT))
network.init_client("client", "--source", network.get_url("cache-1"), "--no-mirrors")
results, peak_count = [], 0
thread = threading.Thread(target=lambda: results.append(network.run("install", "tool", home="client", check=False)))
thread.start()
while thread.is_alive():
    peak_count = max(peak_count, len(os.listdir(f"/proc/{network.processes['cache-1'].pid}/fd")))
    time.sleep(0.05)
has_failed = results[0].returncode != 0 or peak_count > 500
exit_with(int(has_failed), f"one install took {peak_count} of the cache's {MAX_DESCRIPTOR_COUNT} descriptors; {summarize_result(results[0])}")
