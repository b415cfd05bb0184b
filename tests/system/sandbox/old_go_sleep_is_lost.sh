#!/bin/bash
# CI: required
# Needs: host network
# X4, X5. Unless the Go in PATH is older than 1.14, the script installs Go 1.13 with micromamba.
# Trigger: such a program sleeps, or waits for a timer, while other goroutines use pipes.
# Expected: the wall clock advances by each duration. Seen: it hardly advances. CONTROL=1 exchanges no bytes.
# Cause: a goroutine of the runtime serves its timers, for which seal/go_timers.rs had no breakpoint.
if [[ $(go list -f '{{context.ReleaseTags}}' runtime) == *go1.14* ]]; then
  prefix=$(mktemp -d); trap 'rm -rf "$prefix"' EXIT
  micromamba create --quiet --yes --no-deps --prefix "$prefix/old" --channel conda-forge go=1.13.15 >/dev/null ||
    { echo "set-up error: cannot install Go 1.13"; exit 2; }
  export CC=gcc GOROOT=$prefix/old/go PATH=$prefix/old/go/bin:$PATH
fi
"$(dirname "$0")/go_sleep_is_lost_during_io.sh" && "$(dirname "$0")/go_timers_advance_clock.sh"
