#!/usr/bin/env python3
"""Promise: O11 ("A restarted node waits 5 s for its directory").
Trigger: a node is started while its previous process is still exiting: (a) a scheduler right after SIGTERM; (b) a mirror and
a cache whose old process, delayed by SIGSTOP, is gone one second later.
Expected: the new process waits and then runs, as a replica does.
Got: the scheduler exits with "Database already open", and the mirror and the cache with "Address already in use".
CONTROL=1 starts each node after the old process has exited.
"""
from operator_network import *

network, problems = Network(operator_count=3), {}
network.publish([create_package("tool")])
network.create_node("cache-1")
network.start_nodes("cache-1")


def restart_node(name, signal_number):
    old_process = network.processes[name]
    if IS_CONTROL:
        network.stop_nodes(name)
    else:
        old_process.send_signal(signal_number)
    network.start_nodes(name, wait=False)
    if signal_number == signal.SIGSTOP:
        time.sleep(1)
        old_process.kill()
    old_process.wait()
    wait_until(lambda: network.processes[name].poll() is not None or network.fetch_health(name)[0] == 200)
    if network.processes[name].poll() is not None:
        problems[name] = [line[:90] for line in network.read_log(name).splitlines() if line.startswith("error")][-1:]
        network.start_nodes(name)


for name in ("log-1", "mirror-1", "cache-1"):
    restart_node(name, signal.SIGSTOP)
for _ in range(60):
    if "scheduler-1" not in problems:
        restart_node("scheduler-1", signal.SIGTERM)
exit_with(1 if problems else 0, f"nodes that exited at their start: {problems}")
