#!/bin/bash
# Promise: D6, and docs/apt.md#versions: exact dependencies on a patched binary hold.
# Trigger: the installed `plugin` 1 requires libdemo1 (= 1.0-1). `plugin` 2 of another apt source requires the patch's version,
# and a virtual package whose only provider is available but not installed.
# Expected: `apt-get full-upgrade` installs the patch, `plugin` 2 and the provider.
# Seen: the patch "would remove plugin" and is never offered, so `plugin` 2 is kept back too.
# CONTROL=1 makes `plugin` 2 name the provider.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_rebuilt_dependents.sh"
. "$(dirname "$0")/../lib/debian_own_versions.sh"
install_exact_dependent
dependency=mail-transport-agent
is_control && dependency=mailer
rm archive/pool/main/plugin_1_*
build_binary main mailer 1 amd64 'Provides: mail-transport-agent'
build_binary main plugin 2 amd64 "Depends: libdemo1 (= 1.0-1+local1), $dependency"
sleep 1
sign_suite main
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
for _ in 1 2; do upgrade_packages; done
cat update.log upgrade.log
[ "$(read_content libdemo1) $(get_installed_version plugin)" = 'patched 2' ] ||
  report_failure "libdemo1 is $(get_installed_version libdemo1) after two upgrades: $(grep -m 1 ^W: update.log)"
report_pass "the patch and plugin 2 are installed"
