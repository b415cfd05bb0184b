#!/bin/bash
# CI: required
# Promise: docs/developers.md, "Repair": `fsck client --repair` removes a damaged unseen-yanks.json.
# Trigger: the file is truncated to 0 bytes.
# Expected: fsck names the file and keeps it, and an install exits 0 after `fsck client --repair`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_synthetic_recipe library 2; publish_collection stable
home=$WORK/damaged-home
run_setup_command --home "$home" init --trust-file "$NET/trust.toml" --channel stable
run_setup_command --home "$home" install library
state_path=$(find "$home" -path '*/networks/*' -name state)
[ -f "$state_path" ] || fail_setup "no state file in $home"
yanks_path=$(dirname "$state_path")/unseen-yanks.json
: >"$yanks_path"
hearth --home "$home" fsck client >"$WORK/check.log" 2>&1 && report_bug "fsck exits 0 with a damaged file"
grep -q unseen-yanks.json "$WORK/check.log" || report_bug "fsck does not name the file: $(cat "$WORK/check.log")"
[ -f "$yanks_path" ] || report_bug "fsck removed the file without --repair"
hearth --home "$home" fsck client --repair >"$WORK/repair.log" 2>&1
hearth --home "$home" install library >"$WORK/install.log" 2>&1 || report_bug "after the repair: $(cat "$WORK/install.log")"
report_pass "the install exits 0 after the repair"
