#!/bin/bash
# CI: required
# Promise: C1 (`--json` prints errors as JSON too).
# Trigger: an invalid package name.
# Expected: a JSON error on stdout.
# Got: stdout is empty.
# CONTROL=1 uses a valid name, which fails later.
. "$(dirname "$0")/../lib/client.sh"
is_control && name=valid || name='not valid'
output=$(hearth --json install "$name" 2>/dev/null)
[ "$(jq -r type <<<"$output")" = object ] || report_bug "stdout is '$output'"
report_pass "stdout is a JSON object"
