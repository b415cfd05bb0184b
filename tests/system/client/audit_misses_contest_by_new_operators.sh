#!/bin/bash
# Promise: A3 (exit 3 for contested: "the dissenters pass the draw rule themselves"), B2 (disagreements stay visible).
# Trigger: three operators join after an acceptance, subscribe, and all build another output. `policy explain` says that
#   "any 3 operators" pass, and docs/policy.md applies that count clause to later rosters.
# Expected: `audit` reports "contested" and exits 3.
# Got: plain dissent and exit 0, however many later operators disagree.
# CONTROL=1 admits the same operators before the draw, and starts their builders afterwards.
. "$(dirname "$0")/../lib/client.sh"
start_network
NEW_INDEXES="5 6 7"
admit_operators() {
  for index in $NEW_INDEXES; do hearth key generate "$NET/keys/operator-$index.key" >/dev/null; done
  for index in $(seq 0 7); do
    printf '[[operator]]\nname = "operator-%s"\nroot_key = "%s"\ncapacity = { x86_64-linux = 1 }\n' "$index" "$(get_root_key "operator-$index")"
  done >"$WORK/roster.toml"
  { run_publisher roster propose "$WORK/roster.toml" --output "$WORK/proposal.json" &&
    run_publisher proposal sign "$WORK/proposal.json" --key "$NET/keys/curator.key" &&
    run_publisher proposal submit "$WORK/proposal.json"; } >/dev/null || fail_setup roster
}
is_control && admit_operators
write_root_package date
change_time=$(($(date +%s) + 25))
write_command_recipe calendar 1 'if [ $(date +%s) -lt '$change_time' ]; then echo early; else echo late; fi >$out/data'; use_isolated_profile calendar
publish_collection stable
run_setup_command install calendar
while [ "$(date +%s)" -le $change_time ]; do sleep 0.5; done
is_control || admit_operators
for index in $NEW_INDEXES; do
  root_key=$NET/keys/operator-$index.key
  run_publisher operator --root-key "$root_key" add-builder "$WORK/builder-$index" >/dev/null || fail_setup add-builder
  hearth node builder --config "$WORK/builder-$index/config.toml" >/dev/null 2>&1 & EXTRA_PIDS+=($!)
  run_publisher operator --root-key "$root_key" subscribe stable >/dev/null || fail_setup subscribe
done
count_dissenters() { hearth --json why calendar 2>/dev/null | jq '.outputs[1].operators | length'; }
for _ in $(seq 60); do [ "$(count_dissenters)" = 3 ] && break; sleep 1; done
[ "$(count_dissenters)" = 3 ] || fail_setup "the new operators did not dissent"
hearth audit; audit_status=$?
[ $audit_status = 3 ] || report_bug "3 operators, enough for an acceptance, built another output, and audit exited $audit_status"
report_pass "audit exited 3"
