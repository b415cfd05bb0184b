#!/bin/bash
# Promise: D4 (a bad `.deb` hides no other), and invariant 3 in hearth-debian/src/method/offers.rs.
# Trigger: the publisher key is rotated. The new key releases the patch 1.0-1+local1, in which `tool` is disputed. It requires the exact
# version of its sibling libdemo1.
# Expected: an existing machine keeps `tool`, and a new one can install it, from the channel or the archive.
# Seen: only libdemo1 1.0-1+local1 is offered, so `apt-get install tool` fails.
# CONTROL=1 omits the rotation.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
operator_count=4
set_up_demo 'libdemo1\nArchitecture: any' 'tool\nArchitecture: any\nDepends: libdemo1 (= ${binary:Version})'
publish_without_patch
create_apt_root
update_apt_lists
install_packages tool
if ! is_control; then
  key=$(hearth --json key generate rotated.key | jq -r .public_key)
  for channel in stable staging; do
    hearth network show | sed "s/^$channel = \[.*/$channel = [\"$key\"]/" >charter.toml
    {
      hearth network propose charter.toml --output proposal.json && hearth proposal sign proposal.json --key "$HEARTH_PUBLISHER_KEY_FILE" &&
        hearth proposal submit proposal.json
    } >amend.log 2>&1 || report_setup_error "the amendment failed: $(cat amend.log)"
  done
  export HEARTH_PUBLISHER_KEY_FILE=$work_directory/rotated.key
fi
write_irreproducible_build b
add_changelog_entry b demo 1.0-1+local1
write_patch demo
import_sources demo
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
upgrade_packages
[ -n "$(get_installed_version tool)" ] || report_failure "apt-get full-upgrade removed tool"
create_apt_root new-apt
update_apt_lists
cat update.log
apt-get install -y tool >install.log 2>&1 || report_failure "apt-get install tool failed: $(grep -m1 Depends install.log)"
report_pass "a new machine installed tool $(get_installed_version tool)"
