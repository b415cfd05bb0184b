#!/bin/bash
# Promise: D2, "A patch is applied completely or a command fails." docs/debian.md: the build fails for "A binary package that the patch adds".
# Trigger: a source has only the `Architecture: any` binary `tool`. A patch moves a file into the new `Architecture: all` binary
# `tool-data`, which `tool` recommends.
# Expected: a command or the build fails, or the channel offers tool-data.
# Seen: every command succeeds, tool-data is never built, and no package has the file.
# Cause: hearth-debian/src/recipe.rs, format_source, takes `build_types` from the archive's binaries, and scripts/patch.sh,
# check_patched_build, checks only the .deb files that were built.
# CONTROL=1 gives the new binary `Architecture: any`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/debian_irreproducible.sh"
architecture=all
! is_control || architecture=any
set_up_demo 'tool\nArchitecture: any'
printf 'Recommends: tool-data\n\nPackage: tool-data\nArchitecture: %s\nDescription: data\n' $architecture >>b/debian/control
mkdir b/files/tool-data
mv b/files/tool/content b/files/tool-data/
echo program >b/files/tool/program
write_patch demo
publish_or_pass
create_apt_root
update_apt_lists
install_packages --install-recommends tool
[ -n "$(find "$apt_root/usr/share" -name content)" ] ||
  report_failure "every command succeeded; apt installed tool $(get_installed_version tool) without the file, and the channel has no tool-data"
report_pass "the file is installed"
