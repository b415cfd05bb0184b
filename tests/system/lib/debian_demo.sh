# shellcheck shell=bash source=/dev/null disable=SC2154
. "$(dirname "${BASH_SOURCE[0]}")/debian.sh"
# Usage: set_up_demo BINARY_STANZA... Starts a devnet, and an archive with the source demo 1.0-1, which it unpacks as `a` and `b`.
set_up_demo() {
  start_devnet "${operator_count:-3}"
  create_archive
  create_source demo 1.0-1 "$@"
  upload_source main demo
  sign_suite main
  unpack_source archive/pool/main/demo_1.0-1.dsc
}
publish_patch() { write_patch demo; import_sources demo; publish_collection; }
publish_without_patch() { rm -f collection/patches/demo.patch; import_sources demo; publish_collection; }
# Adds sources/demo to the archive as 1.0-1+deb13u1.
upload_security_update() {
  add_changelog_entry sources/demo demo 1.0-1+deb13u1
  upload_source main demo
  sleep 1
  sign_suite main
}
# An offer of the archive's file can take a second update.
upgrade_packages() {
  update_apt_lists
  update_apt_lists
  apt-get full-upgrade -y >upgrade.log 2>&1 || report_setup_error "full-upgrade failed: $(tail -n 5 upgrade.log)"
}
read_content() { cat "$apt_root/usr/share/$1/content"; }
yank_version() { hearth yank "$@" --channel staging --message faulty >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"; sleep 5; }
