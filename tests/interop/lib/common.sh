# shellcheck shell=bash
# Shared by the interop tests. tests/runner/environment.sh installs the programs that they need.

report_failure() {
  echo "FAILED: $*" >&2
  exit 1
}

# Runs "$@" until it succeeds, for at most about 60 s.
wait_until() {
  for _ in $(seq 300); do
    if "$@" >/dev/null 2>&1; then return; fi
    sleep 0.2
  done
  "$@" || report_failure "timed out waiting for: $*"
}

# Whether every thread of process "$1" has ended. Its command line empties earlier, while it can
# still hold its directory lock and its port.
has_exited() {
  ! grep -qs '^State:[[:space:]]*[^[:space:]ZX]' "/proc/$1"/task/*/status
}
