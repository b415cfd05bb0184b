#!/bin/bash
# Promises: D3, D4, D8, U9 (docs/apt.md#yank-a-build).
# Trigger: release 1 has a source with the binaries `tool` and `data`. Release 2 adds a patch without a changelog entry that
# changes only `data`, so apt still shows `tool` as 1.0-1+~r1. The maintainer runs `hearth yank tool 1.0-1+~r1`.
# Expected: if the yank exits 0, the channel no longer offers or delivers that version of `tool`.
# Got: "Yanked tool 1.0-1+~r1", and apt installs exactly that version from the channel without a warning.
# CONTROL=1 leaves out release 2.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any' 'data\nArchitecture: all'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
if ! is_control; then
  unpack_source archive/pool/main/demo_1.0-1.dsc
  echo patched >b/files/data/content
  write_patch demo
  import_sources
  publish_collection
fi
create_apt_root
update_apt_lists
version=$(get_offered_version tool)
[ -n "$version" ] || report_setup_error "the channel does not offer tool"
hearth yank tool "$version" --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
sleep 5
update_apt_lists
if apt-get install -y "tool=$version" >install.log 2>&1; then
  report_failure "after '$(cat yank.log)', apt installed tool $(get_installed_version tool) from the channel; warnings: $(cat update.log install.log | grep -c '^W:.*yank')"
fi
report_pass "apt cannot install the yanked tool $version"
