#!/bin/bash
# Promise: C2 (an install "changes no other package"), C5 ("A pinned package stays").
# Trigger: the waived `lib` is installed and pinned. Then its local dependent `application` is installed, whose builds another
#   profile has already made.
# Expected: `lib` keeps its bytes, as with 4ae497b, or the install reports that it changes them.
# Got: exit 0, the pinned `lib` has other bytes, and the output does not name it.
# CONTROL=1 installs the accepted dependent `plugin` instead.
# shellcheck disable=SC1091
. "$(dirname "$0")/../lib/client_waivers.sh"
start_network; publish_local_library; set_waivers "$FIRST_OPERATOR"
run_setup_command install application --build-locally --profile other
install_waived_package lib
run_setup_command pin lib
old_id=$(get_installed_id lib)
package=application; is_control && package=plugin
output=$(hearth install $package 2>&1 </dev/null); echo "$output"
hearth list
new_id=$(get_installed_id lib)
[ "$new_id" = "$old_id" ] || grep -qw lib <<<"$output" || report_bug "install $package changed the pinned lib from ${old_id:0:16} to ${new_id:0:16}, and did not name it"
report_pass "lib is unchanged, or its change is reported"
