#!/bin/bash
# Promise: U4 (`promote` refuses if no mirror serves an output on the source channel that is installable on the target).
# Trigger: `library:doc` is lost on `stable`, where `library` installs. On `staging`, `out` of the next version is lost.
# Expected: `promote staging stable` exits with status 3, and `library` stays installable on `stable`.
# Seen: exit status 0, and `install library` from `stable` fails.
# CONTROL=1 keeps `library:doc`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection" date mkdir
change_time=$(($(date +%s) + 15))
# Arguments: channel, version, and the file whose content changes at change_time.
publish_library() {
  local script="mkdir -p \$out/share/doc; echo $2 >\$out/file; echo \$((\$(date +%s) / $change_time)) >>\$out/$3"
  write_package "$WORK/collection" library "$2" "command = { root = \"root\", profile = \"isolated\", script = \"$script\" }"
  hearth -q publish "$WORK/collection" --channel "$1" --wait --strict --timeout 12 >/dev/null || fail_setup "version $2 was not built"
}
publish_library stable 1 share/doc/manual
publish_library staging 2 file
blob_ids=("$(hearth --json status library --channel staging | jq -er .package.output.id)") || fail_setup "status shows no output"
is_control || blob_ids+=("$(hearth export library:doc --channel stable | jq -er '.subject[0].digest.blake3')") || fail_setup "export failed"
while [ "$(date +%s)" -le "$change_time" ]; do sleep 1; done
nodes=(mirror-{0..2} builder-{0..4})
for node in "${nodes[@]}"; do
  stop_node "${node%-*}" "${node#*-}"
  for blob_id in "${blob_ids[@]}"; do find "$NET/nodes/$node/data" -name "${blob_id:0:16}*" -prune -exec rm -rf {} +; done
done
for node in "${nodes[@]}"; do start_node "${node%-*}" "${node#*-}"; done
wait_until 150 has_package_status staging library lost || fail_setup "library 2 is $(get_package_status staging library), expected lost"
hearth -q install library --channel stable || fail_setup "library 1 is not installable"
hearth promote staging stable; promote_status=$?
sleep 2; timeout 60 hearth -q install library --channel stable; install_status=$?
echo "promote: exit status $promote_status; install from stable: exit status $install_status; library is $(get_package_status stable library) there"
[ "$install_status" = 0 ] || exit 1
