#!/usr/bin/env python3
# Needs: two CPUs
# Promise O11: a node that is restarted right after a kill waits 5 s for the old process to end.
# Trigger: `kill -9 PID; hearth node mirror --config FILE`, repeated up to 100 times.
# Expected: the new process always serves.
# Got: it often exits with "Address already in use". It binds its port, with no retry, before it waits for its directory.
# CONTROL=1 waits for the old process to end first.
from mirror_devnet import *

MIRROR = "mirror-0"


def check_case(network):
    network.start_network()
    network.restart_nodes([MIRROR])
    network.wait_for_health([MIRROR])
    for restart_index in range(100):
        old_process = network.children[MIRROR]
        old_process.kill()
        if IS_CONTROL:
            old_process.wait()
        network.start_node(MIRROR)
        old_process.wait()
        has_exited = lambda: network.children[MIRROR].poll() is not None
        wait_until(lambda: has_exited() or network.get_health(MIRROR)[0] != 0, 20, 0.02)
        if has_exited():
            return False, f"restart {restart_index + 1} exited: {network.read_node_log(MIRROR).splitlines()[-2]}"
    return True, "100 of 100 restarts served"


run_case(check_case)
