#!/usr/bin/env python3
# Promise X7: a run that is hit by an outside signal is not signed and is reassigned.
# Trigger: a build's clean-up sends SIGKILL to a process group that no longer exists. Within 10 s a probe gets SIGKILL from outside.
# Expected: the run is void.
# Got: the builder signs the output of the recipe's fallback path, a permanent false dissent.
# CONTROL=1 omits the clean-up, and sends the same signal.
from package_devnet import *

run_case(lambda network: check_outside_signal(network, ("" if IS_CONTROL else "kill -9 -3000 || true; ") + "probe", signal.SIGKILL))
