# shellcheck shell=bash
# Shared by the interop tests. tests/runner/environment.sh installs the programs that they need.

report_failure() {
  echo "FAILED: $*" >&2
  exit 1
}

# Usage: assert_equal DESCRIPTION EXPECTED ACTUAL
assert_equal() {
  [ "$2" = "$3" ] || report_failure "$1: expected ${2@Q}, got ${3@Q}"
}

# Runs "$2"..., which must exit with status "$1". Its stderr is left in stderr.txt.
expect_status() {
  local status=0
  "${@:2}" 2>stderr.txt || status=$?
  [ "$status" = "$1" ] || report_failure "${*:2} exited with $status, not $1: $(cat stderr.txt)"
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
