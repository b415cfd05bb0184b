# shellcheck shell=bash disable=SC2016
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "${BASH_SOURCE[0]}")/client.sh"
# Publishes `tool`, whose `doc` is local, the accepted `plugin`, which needs `tool`, and the accepted `suite`, which needs both
# outputs. The file `data` of `tool` holds "accepted", or "diverging" if it was built on XFS. The client builds on XFS.
start_diverging_client() {
  start_network --operators 3
  write_root_package date stat
  write_command_recipe tool 1 'date +%s%N >$out/manual
if [ $(stat -f -c %T $out) = xfs ]; then echo diverging; else echo accepted; fi >$out/data' \
    'skip_serial = true' 'outputs = { doc = ["manual"] }'
  use_isolated_profile tool
  write_source_file plugin/data plugin; write_import_recipe plugin 1 'runtime_dependencies = ["tool"]'
  write_source_file suite/data suite; write_import_recipe suite 1 'runtime_dependencies = ["tool", "tool:doc"]'
  publish_collection stable
  MOUNT_POINTS=("$HEARTH_HOME/data/local"); mkdir -p "${MOUNT_POINTS[0]}"; truncate -s 4G "$WORK/image"
  { mkfs.xfs -q "$WORK/image" && mount -o loop "$WORK/image" "${MOUNT_POINTS[0]}"; } || fail_setup "mkfs.xfs or the loop mount"
}
# Moves the client's local builds off XFS, so that further ones reproduce `tool`.
end_divergence() {
  { cp -a "${MOUNT_POINTS[0]}" "$WORK/local" && umount "${MOUNT_POINTS[0]}" && mv -T "$WORK/local" "${MOUNT_POINTS[0]}"; } || fail_setup "move of local/"
}
read_tool_data() { hearth shell "$@" cat /pkg/tool/data; }
install_diverging_tool() {
  run_setup_command install "$@" tool tool:doc --build-locally
  [ "$(read_tool_data "$@")" = diverging ] || fail_setup "the local run reproduced tool"
}
# Fails with the context $1 unless the profile that the further arguments select has the accepted `tool`.
assert_accepted() { [ "$(read_tool_data "${@:2}")" = accepted ] || report_bug "$1, tool holds '$(read_tool_data "${@:2}")'"; }
