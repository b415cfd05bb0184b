#!/usr/bin/env python3
"""Promises: B4, S2.
Trigger: the curators suspend two of four operators. Release 1 is published, and release 2 supersedes it. The curators
reinstate both operators, and the publisher reverts to the packages of release 1.
Expected: the scheduled action of the reproducible package gets a third build, and the package installs.
Got: no builder is ever asked. `status` says inconclusive and `install` says pending, while four operators are idle.
CONTROL=1 omits release 2.
"""
from operator_network import *

network = Network(operator_count=4)


def set_suspended(is_suspended):
    for operator in network.operators[2:]:
        operator["suspended"] = is_suspended
    network.submit_roster()


def list_packages(version):
    return [create_package("library", version), create_package("application", runtime_dependencies=["library"])]


set_suspended(True)
network.publish(list_packages("1"), wait_seconds=10, check=False)
if not IS_CONTROL:
    network.publish(list_packages("2"), wait_seconds=10, check=False)
set_suspended(False)
network.init_client("client")
network.run("status", "--wait", "--timeout", 60, home="client")
network.publish(list_packages("1"), wait_seconds=0)
install_package = lambda: network.run("install", "application", home="client", check=False)
time.sleep(2)
is_installed = wait_until(lambda: install_package().returncode == 0, 75, 1)
status = network.run("status", home="client").stdout.splitlines()[0]
exit_with(0 if is_installed else 1, f"{status}; install: {summarize_result(install_package())}")
