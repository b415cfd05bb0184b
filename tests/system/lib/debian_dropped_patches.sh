# shellcheck shell=bash source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/debian_i386.sh"
# Usage: install_and_drop_patch VERSION. Installs the patched `tool` as VERSION, and drops its source from the channel.
install_and_drop_patch() {
  set_up_demo 'tool\nArchitecture: any'
  echo patched >b/files/tool/content
  add_changelog_entry b demo "$1"
  publish_patch
  create_apt_root
  update_apt_lists
  install_packages tool
  rm -r collection
  for version in 1 2; do
    write_synthetic_package other $version
    publish_collection
  done
}
# Requires that `tool` keeps its patch until the archive has a security update, and then takes that.
check_security_update() {
  upgrade_packages
  [ "$(read_content tool)" = patched ] || report_failure "tool lost its patch without an update"
  echo 'echo secured >files/tool/content' >sources/demo/build.sh
  upload_security_update
  upgrade_packages
  [ "$(read_content tool)" = secured ] || report_failure "tool $(get_installed_version tool) hides the update: $(grep ^W: update.log)"
}
