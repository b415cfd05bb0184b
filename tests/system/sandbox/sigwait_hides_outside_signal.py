#!/usr/bin/env python3
# Promise X7: a run that is hit by an outside signal is not signed and is reassigned.
# Trigger: a probe that takes signals with `sigtimedwait` gets SIGTERM from outside, as from earlyoom.
# Expected: the run is void.
# Got: the builder signs the output of the recipe's fallback path, a permanent false dissent.
# CONTROL=1 leaves SIGTERM unblocked, and sends the same signal.
from package_devnet import *

run_case(lambda network: check_outside_signal(network, "probe" if IS_CONTROL else "probe sigwait", signal.SIGTERM))
