#!/bin/sh
# Usage: run-suite.sh python|go OUTPUT_DIRECTORY [NAME...]
#
# Runs the named test modules or packages, or all of them, $JOBS at a time. Writes the log and the exit
# status of each to OUTPUT_DIRECTORY. A hang has status 124.
set -eu
export SUITE="$1" OUTPUT_DIRECTORY="$2" GOMAXPROCS=2
shift 2

list_names() {
  case $SUITE:$# in
    python:0) python3 -m test --list-tests ;;
    go:0) go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}' std ;;
    *) printf '%s\n' "$@" ;;
  esac
}

# shellcheck disable=SC2016 # The inner shell expands the variables.
list_names "$@" | xargs -P "$JOBS" -n 1 sh -c '
  path=$OUTPUT_DIRECTORY/$(echo "$1" | tr / .)
  case $SUITE in
    python) timeout 900 python3 -m test -W "$1" ;;
    go) timeout 900 go test -short -vet=off "$1" ;;
  esac > "$path.log" 2>&1
  echo $? > "$path.status"' sh
