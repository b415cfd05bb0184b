#!/bin/bash
# Promise: U1, an unknown dependency "stops `publish` with file, line and hint".
# Trigger: a dependency on an output that its package does not declare, `library:devel`.
# Expected: an error with the recipe's file and line, and a hint.
# Got: an error that names only the collection's directory.
# CONTROL=1 depends on an unknown package instead.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
dependency=library:devel
! is_control || dependency=libary
write_synthetic_package library 1
write_synthetic_package application 1 "build_dependencies = [\"$dependency\"]"
! hearth publish collection --channel staging >publish.log 2>&1 || report_failure "publish exited 0"
grep -q 'application.toml:5' publish.log && grep -q '^hint' publish.log || report_failure "no file, line or hint: $(paste -sd' ' publish.log)"
report_pass "$(head -n 1 publish.log)"
