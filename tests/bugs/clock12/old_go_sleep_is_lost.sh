#!/bin/bash
# X4, X5. It needs a Go before 1.14 in PATH.
# Trigger: such a program sleeps for 3 s while other goroutines use pipes.
# Expected: the wall clock advances by 3 s. Seen: it hardly advances. CONTROL=1 exchanges no bytes.
# Cause: a goroutine of the runtime serves its timers, for which seal/go_timers.rs has no breakpoint.
[[ $(go list -f '{{context.ReleaseTags}}' runtime) != *go1.14* ]] || { echo "set-up error: go is 1.14 or later"; exit 2; }
exec "$(dirname "$0")/../clients2/go_sleep_is_lost_during_io.sh"
