#!/bin/bash
# Promise: V12, O3, and "a client that has seen the amendment never counts them again" in docs/threat-model.md.
# Trigger: the holder of a stolen publisher key releases a patch. The key is replaced, and the new one publishes the whole collection, in
# which `tool` is not reproducible. A new machine installs `tool`.
# Expected: it gets no build that only the replaced key has released.
# Seen: the method falls back to that build, and apt prefers it to the archive's file.
# CONTROL=1 omits the stolen key's release.
# CI: required
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
operator_count=4
set_up_demo 'tool\nArchitecture: any'
echo planted >b/files/tool/content
is_control || publish_patch
key=$(hearth --json key generate rotated.key | jq -r .public_key)
for channel in stable staging; do
  hearth network show | sed "s/^$channel = \[.*/$channel = [\"$key\"]/" >charter.toml
  {
    hearth network propose charter.toml --output proposal.json && hearth proposal sign proposal.json --key "$HEARTH_PUBLISHER_KEY_FILE" &&
      hearth proposal submit proposal.json
  } >amend.log 2>&1 || report_setup_error "the amendment failed: $(cat amend.log)"
done
export HEARTH_PUBLISHER_KEY_FILE=$work_directory/rotated.key
unpack_source archive/pool/main/demo_1.0-1.dsc
write_irreproducible_build b
write_patch demo
import_sources demo
hearth -q publish collection --channel staging --wait --timeout 200 >publish.log 2>&1 || report_setup_error "publish failed: $(cat publish.log)"
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" != planted ] ||
  report_failure "a new machine installed tool $(get_installed_version tool) of the replaced key: $(grep -m1 '^W:' update.log)"
report_pass "a new machine installed tool $(get_installed_version tool)"
