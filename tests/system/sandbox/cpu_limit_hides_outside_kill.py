#!/usr/bin/env python3
# Promise X7: a run that is hit by an outside signal is not signed and is reassigned.
# Trigger: a build sets `ulimit -t 9999` in a subshell. Later one of its probes gets SIGKILL from outside, as from earlyoom.
# Expected: the run is void.
# Got: the builder signs the output of the recipe's fallback path, a permanent false dissent.
# CONTROL=1 sets no limit, and sends the same signal.
from package_devnet import *

run_case(lambda network: check_outside_signal(network, ("" if IS_CONTROL else "(ulimit -t 9999); ") + "probe", signal.SIGKILL))
