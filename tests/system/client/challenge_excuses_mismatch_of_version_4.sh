#!/bin/bash
# CI: skipped, it needs a released binary
# B10, KD19 (a mismatch proves nothing only in sandbox versions 2 and 3).
# Trigger: a58d3112 publishes and builds a package, whose accepted output then differs from a local build.
# Expected: `hearth challenge` advises to report it, as a58d3112 does. Got: "this is no evidence against an operator", although no
# result of version 4 depends on the machine more than one of version 5. CONTROL=1 publishes and builds with this version.
. "$(dirname "$0")/../lib/sandbox.sh"
CURRENT_HEARTH=$(type -P hearth)
is_control || { mkdir "$WORK/released" && ln -s "$HEARTH_A58D3112" "$WORK/released/hearth" && PATH=$WORK/released:$PATH; }
write_root_package cat date
start_network
deadline=$(($(date +%s) + 20))
write_recipe clock '' 'profile = "isolated"' <<<"echo \$((\$(date +%s) > $deadline)) >\$out/result"
publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
while (($(date +%s) <= deadline)); do sleep 1; done
output=$("$CURRENT_HEARTH" -q challenge clock 2>&1) && fail_setup "the outputs are equal"
[[ $output == *"no evidence"* ]] && report_bug "$(tail -1 <<<"$output")"
report_pass "$(tail -1 <<<"$output")"
