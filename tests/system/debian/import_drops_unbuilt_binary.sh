#!/bin/bash
# CI: required
# Promises: D2 and D11 ("A patch carries over to a security update"). docs/debian.md: a repeated import "fails, and changes nothing, if
# one of those sources is in no suite or cannot be resolved".
# Trigger: a patch changes `tool`. The archive then has a new source version with its `Architecture: all` binary, while the amd64 build is
# outstanding, so `tool` still has the old version. The maintainer imports and publishes.
# Expected: the import fails, as it does if no binary is built yet, or the channel still offers a patched `tool`.
# Seen: both commands succeed without a warning, the channel has no `tool`, and apt installs the archive's old, unpatched file.
# Cause: hearth-debian/src/index.rs, Index::parse, gives a source only the binaries of its own version, and plan.rs, resolve_source,
# requires only one of them.
# CONTROL=1 has both binaries of the new version in the archive.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
set_up_demo 'tool\nArchitecture: any' 'tool-doc\nArchitecture: all'
echo patched >b/files/tool/content
publish_patch
add_changelog_entry sources/demo demo 1.0-2
upload_source main demo
is_control || rm archive/pool/main/tool_1.0-2_amd64.deb
sleep 1
sign_suite main
publish_or_pass
create_apt_root
update_apt_lists
install_packages tool
[ "$(read_content tool)" = patched ] ||
  report_failure "apt installed the unpatched tool $(get_installed_version tool); the import printed: $(cat import.log)"
report_pass "apt installed the patched tool $(get_installed_version tool)"
