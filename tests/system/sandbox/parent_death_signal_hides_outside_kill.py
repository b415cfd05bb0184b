#!/usr/bin/env python3
# Promise X7: a run that is hit by an outside signal is not signed and is reassigned.
# Trigger: a finished step of a build had set SIGKILL as its parent death signal. Later a probe gets SIGKILL from outside.
# Expected: the run is void.
# Got: the builder signs the output of the recipe's fallback path, a permanent false dissent.
# CONTROL=1 omits that step, and sends the same signal.
from package_devnet import *

run_case(lambda network: check_outside_signal(network, ("" if IS_CONTROL else "probe parent-death; ") + "probe", signal.SIGKILL))
