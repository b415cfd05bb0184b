#!/bin/bash
# Promises: U4 ("An unchanged output rebuilds nothing above it"), S4 ("a long build finishes").
# Trigger: the first build of a package of 100 s has run for 25 s. The next release edits a comment in the script of its
#   dependency, whose output stays the same. Most slots are idle, and no node fails.
# Expected: the runs continue, because the new release resolves to the same action.
# Got: the planner cancels all of them while the dependency is rebuilt, and starts the same action again from zero.
# CONTROL=1 passes --keep-previous.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection" sleep
write_package "$WORK/collection" long 1 'build_dependencies = ["library"]' 'command = { root = "root", script = "sleep 100; echo 1 >$out/file" }'
publish_comment() {
  write_package "$WORK/collection" library 1 "command = { root = \"root\", script = \"echo 1 >\$out/file # $1\" }"
  hearth -q publish "$WORK/collection" --channel staging "${@:2}" || fail_setup "publish"
}
get_action() { hearth --json status long --channel staging | jq -r .package.action; }
list_build_pids() { ps -eo pid,args | awk '$2 == "sleep" && $3 == 100 { print $1 }' | sort; }
has_three_builds() { [ "$(list_build_pids | wc -l)" -ge 3 ]; }
publish_comment first; wait_until 60 has_three_builds || fail_setup "the builds did not start"
sleep 25; list_build_pids >"$WORK/before"; action=$(get_action)
publish_comment second $(is_control && echo --keep-previous)
wait_until 40 has_package_status staging library installable || fail_setup "the library was not rebuilt"
sleep 5; [ "$(get_action)" = "$action" ] || fail_setup "the action changed"
surviving_count=$(list_build_pids | comm -12 "$WORK/before" - | wc -l)
echo "$surviving_count of $(wc -l <"$WORK/before") build processes of the unchanged action survived the release"
[ "$surviving_count" -ge 3 ] || exit 1
