#!/usr/bin/env python3
"""Promise: O7.
Trigger: three of five replicas lose their disks. The operator runs `replica declare-lost --accept-data-loss` on one waiting
replica, as docs/recovery.md says. The command prints "This replica passes it on to the others".
Expected: the log resumes.
Got: only that replica continues. The other four keep waiting for an operator, so the log stays down.
CONTROL=1 runs the command on every replica.
"""
from operator_network import *

network = Network(replica_count=5)
network.publish([create_package("tool")])
replicas = network.list_nodes("log")
network.stop_nodes(*replicas, signal_number=signal.SIGKILL)
for name in replicas[2:]:
    shutil.rmtree(f"network/{name}/data")
network.start_nodes(*replicas, wait=False)
assert wait_until(lambda: all(b"an operator" in network.fetch_health(name)[1] for name in replicas)), "the replicas do not wait for an operator"
for name in replicas if IS_CONTROL else replicas[:1]:
    network.run("replica", "declare-lost", "--accept-data-loss", "--data-directory", f"network/{name}/data", check=name == replicas[0])
count_healthy = lambda: sum(network.fetch_health(name)[0] == 200 for name in replicas)
has_resumed = wait_until(lambda: count_healthy() == 5, 40)
exit_with(0 if has_resumed else 1, f"{count_healthy()} of 5 replicas are healthy; replica 2: {network.fetch_health('log-2')[1][:120]}")
