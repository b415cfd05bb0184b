# shellcheck shell=bash source=/dev/null disable=SC2016
. "$(dirname "${BASH_SOURCE[0]}")/debian_dropped_patches.sh"
# Installs the channel's unpatched libdemo1 1.0-1 and the archive's `plugin` 1, which requires that exact version.
install_exact_dependent() {
  set_up_demo 'libdemo1\nArchitecture: any\nProvides: demo-abi (= ${binary:Version})' \
    {tool,extra}'\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
  build_binary main plugin 1 amd64 'Depends: libdemo1 (= 1.0-1)'
  sign_suite main
  publish_without_patch
  create_apt_root
  update_apt_lists
  install_packages tool plugin
}
# Usage: check_patch_keeps_binary NAME DEPENDS. Adds `plugin` 2 with DEPENDS to the archive, publishes
# libdemo1 1.0-1+local1, and requires that NAME is still installed after `apt-get full-upgrade`.
check_patch_keeps_binary() {
  rm archive/pool/main/plugin_1_*
  build_binary main plugin 2 amd64 "Depends: $2"
  sleep 1
  sign_suite main
  echo patched >b/files/libdemo1/content
  add_changelog_entry b demo 1.0-1+local1
  publish_patch
  upgrade_packages
  cat update.log upgrade.log
  [ -n "$(get_installed_version "$1")" ] ||
    report_failure "apt-get full-upgrade removed $1, and apt-get update gave $(grep -c '^W:' update.log) warnings"
  report_pass "$1 stays beside libdemo1 $(get_installed_version libdemo1)"
}
