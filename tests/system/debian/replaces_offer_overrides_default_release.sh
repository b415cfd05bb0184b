#!/bin/bash
# Promise: D6, versions decide between the channel and the archive, and the channel changes no other choice of apt.
# Trigger: a machine with `APT::Default-Release "main"` also lists the suite `testing`. It has `successor` 1 from `main`; `testing` has 2.
# Both declare `Replaces: tool (<= 1.0-1)`. The channel has only the unpatched `tool`, which the machine has not installed.
# Expected: `apt-get upgrade` keeps the build of `main`.
# Seen: it installs the build of `testing`, as 2+~r0+~x+~r0.
# CONTROL=1 omits `Replaces`.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
set_up_demo 'tool\nArchitecture: any'
relation='Replaces: tool (<= 1.0-1)'
! is_control || relation='Priority: optional'
for suite_version in main:1 testing:2; do
  mkdir -p trees/successor/usr/share/successor
  echo "${suite_version%:*}" >trees/successor/usr/share/successor/content
  build_binary "${suite_version%:*}" successor "${suite_version#*:}" amd64 "$relation"
  sign_suite "${suite_version%:*}"
done
publish_without_patch
mkdir -p apt/etc/apt/apt.conf.d
echo 'APT::Default-Release "main";' >apt/etc/apt/apt.conf.d/10default
create_apt_root
echo "deb [signed-by=$work_directory/keyring.gpg] $mirror_url testing main" >>"$apt_root/etc/apt/sources.list"
update_apt_lists
install_packages successor=1
upgrade_packages
[ "$(read_content successor)" = main ] || report_failure "apt installed successor $(get_installed_version successor) from $(read_content successor)"
report_pass "successor $(get_installed_version successor) is from main"
