#!/bin/bash
# Promise: B3 (queries catch up within 30 s), A2 (`why` and `export` verify what they show), C15.
# Trigger: the first source was copied before a voucher's key was revoked. The log and the mirrors are healthy.
# Expected: `export` shows the revocation, or refuses.
# Got: `"isRevoked": false` with no warning, because the log's confirmation does not cover revocations. `why` omits it too.
# CONTROL=1 does not use the copy.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
sleep 3; copy_mirror "$WORK/mirror-copy"
read -r operator builder_key < <(run_publisher export library --channel stable | jq -r '.predicate.runDetails.byproducts[0] | "\(.name[8:]) \(.annotations.key)"')
run_publisher operator --root-key "$NET/keys/$operator.key" revoke "$builder_key" >/dev/null || fail_setup revoke
sleep 35
is_control || init_client --source "$WORK/mirror-copy"
hearth export library >"$WORK/statement.json" 2>"$WORK/warnings"; exit_status=$?
if ! grep -q '"isRevoked": true' "$WORK/statement.json" && ! [[ $exit_status == [34] && -s $WORK/warnings ]]; then
  report_bug "35 s after the revocation, export says that the key of $operator is not revoked, and prints no warning"
fi
report_pass "export shows the revocation, or refuses"
