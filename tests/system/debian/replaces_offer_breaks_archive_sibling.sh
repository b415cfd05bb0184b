#!/bin/bash
# Promise: D6, a revision keeps the relations between packages.
# Trigger: the archive's `successor` declares `Replaces: tool (<= 1.0-1)`, and its sibling `plugin` declares `Breaks: successor (>> 1)`.
# The channel has only the unpatched `tool`, which the machine has not installed.
# Expected: `apt-get install successor plugin` succeeds, as it does without the channel.
# Seen: it fails, because `successor` is offered as 1+~r0+~x+~r0.
# CONTROL=1 omits `Replaces`.
# shellcheck source=/dev/null disable=SC2154,SC2016
. "$(dirname "$0")/../lib/debian_i386.sh"
set_up_demo 'tool\nArchitecture: any'
relation='Replaces: tool (<= 1.0-1)'
! is_control || relation='Priority: optional'
build_binary main successor 1 amd64 "$relation"
build_binary main plugin 1 amd64 'Source: successor' 'Breaks: successor (<< 1), successor (>> 1)'
sign_suite main
publish_without_patch
create_apt_root
update_apt_lists
update_apt_lists
apt-get install -y successor plugin >install.log 2>&1 || report_failure "apt-get install exited $?:$(grep -m1 Breaks: install.log)"
report_pass "successor $(get_installed_version successor) and plugin are installed"
