#!/bin/bash
# CI: required
# Promise: C17 and docs/developers.md ("A profile's bin directory has a launcher for each program"), C12.
# Trigger: a recipe runs `ln -s $out/sbin $out/bin`, so `bin` is a symlink to /pkg/NAME/sbin.
# Expected: the program has a launcher, and `hearth run` starts it.
# Got: the client resolves the symlink on the host: no launcher, and "package has no program".
# CONTROL=1 uses a relative symlink.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_root_package
is_control && target=sbin || target='$out/sbin'
write_command_recipe tool 1 'mkdir $out/sbin; printf "#!/bin/sh\necho tool\n" >$out/sbin/tool; chmod +x $out/sbin/tool; ln -s '"$target"' $out/bin'
publish_collection stable
run_setup_command install tool
run_setup_command shell /pkg/tool/bin/tool
output=$(hearth run tool 2>&1) || report_bug "/pkg/tool/bin/tool works in hearth shell, but run fails: $(head -1 <<<"$output")"
"$HEARTH_HOME/data/profiles/default/current/bin/tool" || report_bug "the profile has no working launcher"
report_pass "tool runs"
