#!/bin/bash
# Promise: D3 and D6.
# Trigger: 30 installed binaries of the archive require libdemo1 (= 1.0-1), which the channel patches.
# Expected: `apt-get update` offers the patch without running apt-cache, each run of which parses all lists again.
# CI: required
# CONTROL=1 has one dependent.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/debian_dropped_patches.sh"
names=(plugin{1..30}); is_control && names=(plugin1)
set_up_demo 'libdemo1\nArchitecture: any'
for name in "${names[@]}"; do build_binary main "$name" 1 amd64 'Depends: libdemo1 (= 1.0-1)'; done
sign_suite main
publish_without_patch
create_apt_root
update_apt_lists
install_packages "${names[@]}"
echo patched >b/files/libdemo1/content
add_changelog_entry b demo 1.0-1+local1
publish_patch
strace -f -z --seccomp-bpf -e trace=execve -o trace.log apt-get update >update.log 2>&1
[ "$(get_offered_version libdemo1)" = 1.0-1+~r2 ] || report_failure "the patch is not offered: $(tail -n 3 update.log)"
run_count=$(grep -c 'execve("[^"]*/apt-cache"' trace.log)
((run_count == 0)) || report_failure "apt-get update ran apt-cache $run_count times"
report_pass "apt-get update ran apt-cache $run_count times"
