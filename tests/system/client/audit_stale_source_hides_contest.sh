#!/bin/bash
# Promise: A3 (exit 3 for contested; `audit` asks the log for the records "because a mirror can omit them").
# Trigger: three operators join after an acceptance and build another output. The client's only source was copied after they
#   joined and before they built. The log is reachable.
# Expected: "contested" and exit 3, or exit 4.
# Got: plain dissent by all three, and exit 0.
# CONTROL=1 copies the source after their builds.
# shellcheck disable=SC1091,SC2016
. "$(dirname "$0")/../lib/client_waivers.sh"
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
write_root_package date
change_time=$(($(date +%s) + 25))
write_command_recipe calendar 1 'if [ $(date +%s) -lt '$change_time' ]; then echo early; else echo late; fi >$out/data'; use_isolated_profile calendar
publish_collection stable
run_setup_command install calendar
while [ "$(date +%s)" -le $change_time ]; do sleep 0.5; done
admit_operators
sleep 3; is_control || copy_mirror "$WORK/mirror-copy"
for index in $NEW_INDEXES; do
  root_key=$NET/keys/operator-$index.key
  run_publisher operator --root-key "$root_key" add-builder "$WORK/builder-$index" >/dev/null || fail_setup add-builder
  hearth node builder --config "$WORK/builder-$index/config.toml" >/dev/null 2>&1 & EXTRA_PIDS+=($!)
  run_publisher operator --root-key "$root_key" subscribe stable >/dev/null || fail_setup subscribe
done
count_dissenters() { run_publisher --json why calendar --channel stable 2>/dev/null | jq '.outputs[1].operators | length'; }
for _ in $(seq 60); do [ "$(count_dissenters)" = 3 ] && break; sleep 1; done
[ "$(count_dissenters)" = 3 ] || fail_setup "the new operators did not dissent"
is_control && copy_mirror "$WORK/mirror-copy"
init_client --source "$WORK/mirror-copy" --no-mirrors
hearth audit; audit_status=$?
[[ $audit_status == [34] ]] || report_bug "3 operators, enough for an acceptance, built another output, and audit exited $audit_status"
report_pass "audit exited $audit_status"
