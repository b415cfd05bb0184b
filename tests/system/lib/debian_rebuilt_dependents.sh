# shellcheck shell=bash source=/dev/null disable=SC2016
. "$(dirname "${BASH_SOURCE[0]}")/debian_exact_dependents.sh"
# Installs the patched libdemo1 1.0-1+local1 and the channel's rebuild of `application`, which requires that exact version.
install_rebuilt_dependent() {
  set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
  create_source application 1.0-1 'application\nArchitecture: any\nDepends: ${shlibs:Depends}'"${1:-}" "${@:2}"
  sed -i '1a Build-Depends: libdemo1' sources/application/debian/control
  cat >sources/application/build.sh <<'BUILD'
echo "shlibs:Depends=libdemo1 (= $(dpkg-query -W -f '${Version}' libdemo1 || echo 1.0-1))" >debian/substvars
BUILD
  upload_source main application
  sign_suite main
  import_sources demo application
  publish_collection
  echo patched >b/files/libdemo1/content
  add_changelog_entry b demo 1.0-1+local1
  write_patch demo
  import_sources demo application
  publish_collection
  create_apt_root
  update_apt_lists
  install_packages application tool
  [ "$(read_content libdemo1)" = patched ] || report_setup_error "apt installed libdemo1 $(get_installed_version libdemo1)"
}
# Drops `application` and the patch from the channel, and requires that an upgrade removes the patch and no binary.
check_patch_removal() {
  rm -r collection
  import_sources demo
  publish_collection
  for _ in 1 2; do
    upgrade_packages
    cat update.log upgrade.log
  done
  [ -n "$(get_installed_version application)" ] || report_failure "apt-get full-upgrade removed application"
  [ "$(read_content libdemo1)" != patched ] || report_failure "libdemo1 keeps the removed patch: $(grep -m 1 ^W: update.log)"
  report_pass "libdemo1 $(get_installed_version libdemo1) has no patch, beside application $(get_installed_version application)"
}
