#!/usr/bin/env python3
# Promise X7: a run that is hit by an outside signal is not signed and is reassigned.
# Trigger: in an `isolated` build, a probe that the build itself traces gets SIGKILL from outside.
# Expected: the run is void.
# Got: the builder signs the output of the recipe's fallback path, a permanent false dissent.
# CONTROL=1 does not trace the probe, and sends the same signal.
from package_devnet import *

run_case(lambda network: check_outside_signal(network, "probe" if IS_CONTROL else "probe traced", signal.SIGKILL, 'profile = "isolated"'))
