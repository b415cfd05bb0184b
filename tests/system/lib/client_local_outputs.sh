# shellcheck shell=bash
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "${BASH_SOURCE[0]}")/client.sh"
# Publishes `tool`, whose `doc` is local, and its accepted dependent `plugin`. The accepted `out` holds "accepted" in `data`.
# Unless CONTROL is set, a build that starts after this function returns writes "diverging" instead.
publish_diverging_tool() {
  write_root_package date
  local deadline=$(($(date +%s) + 15))
  is_control && deadline=$((deadline + 3600))
  write_command_recipe tool 1 "date +%s%N >\$out/manual
if [ \$(date +%s) -lt $deadline ]; then echo accepted; else echo diverging; fi >\$out/data" \
    'skip_serial = true' 'outputs = { doc = ["manual"] }'
  use_isolated_profile tool
  write_source_program plugin/bin/plugin 'cat /pkg/tool/data'; write_import_recipe plugin 1 'runtime_dependencies = ["tool"]'
  publish_collection stable
  [ "$(date +%s)" -lt $deadline ] || fail_setup "the release took over 15 s"
  is_control || sleep $((deadline + 1 - $(date +%s)))
}
# Publishes the programs `first` and `tool`. Besides its program, `tool` has 60 symlinks to one data file.
publish_symlink_package() {
  local index
  write_source_program first/bin/first 'echo first'; write_import_recipe first 1
  write_source_program tool/bin/tool 'cat /pkg/tool/links/60'; write_source_file tool/lib/data intact; write_import_recipe tool 1
  mkdir "$COLLECTION/sources/tool/links"
  for index in $(seq 60); do ln -s ../lib/data "$COLLECTION/sources/tool/links/$index"; done
  publish_collection stable
}
# Formats a loop device with the command "$@", and installs `first` and then `tool` into a new home on it. $WORK/snapshot
# receives every write that the device had completed when the second install exited, or, if CONTROL is set, after a `syncfs`.
install_before_power_loss() {
  mkdir -p "$WORK/disk"; MOUNT_POINTS=("$WORK/disk"); HEARTH_HOME=$WORK/disk/home
  rm -f "$WORK/image" "$WORK/snapshot"; truncate -s 320M "$WORK/image"
  { "$@" "$WORK/image" >/dev/null && mount -o loop "$WORK/image" "$WORK/disk"; } || fail_setup "$* or the loop mount"
  init_client --channel stable; run_setup_command install first
  [ -z "${IS_EXPORTED:-}" ] || run_setup_command env
  sync -f "$WORK/disk"
  run_setup_command install tool
  ! is_control || sync -f "$WORK/disk"
  cp --sparse=always "$WORK/image" "$WORK/snapshot"
  cmp -s "$WORK/image" "$WORK/snapshot" || cp --sparse=always "$WORK/image" "$WORK/snapshot"
  umount "$WORK/disk" || fail_setup umount
}
