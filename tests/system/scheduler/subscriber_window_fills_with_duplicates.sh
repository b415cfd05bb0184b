#!/bin/bash
# CI: skipped, it is slow
# Promises: S12 ("Subscribers build every action of live releases, on idle slots"), S18.
# Trigger: a subscriber with one slot has host errors for a single package, whose scratch files do not fit on its disk. Its builder
#   is paused and resumed three times, as `idle_only` and `active_hours` do. The next release adds one instant package.
# Expected: the subscriber builds that package within 60 s, so a client whose policy names the subscriber installs it.
# Got: each change of the builder's offer, like each hourly retry, adds the same failing job to the subscriber's window again.
#   With four copies the subscriber gets no other action.
# CONTROL=1 pauses the builder only once.
FAILING_COUNT=1 PAUSE_COUNT=2 exec "$(dirname "$0")/subscriber_blocked_by_host_errors.py"
