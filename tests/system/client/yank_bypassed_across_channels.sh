#!/bin/bash
# Promise: C8 (adding a yanked version exits 3 without --allow-yanked), U9 (a yank covers one channel).
# Trigger: `library` 1 is installed from stable. Staging has other bytes under the same version, and yanks them.
# Expected: `install library --channel staging` exits 3, as it does in a fresh profile.
# Got: exit 0, "Rebuilt library 1", and the profile has the yanked bytes.
# CONTROL=1 does not install from stable first.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_source_program library/bin/library 'echo good'; write_import_recipe library 1; publish_collection stable
write_source_program library/bin/library 'echo yanked-build'; publish_collection staging
run_publisher yank library 1 --channel staging -m "corrupts data" || fail_setup yank
sleep 2
is_control || run_setup_command install library
hearth install library --channel staging; install_status=$?
[ "$(hearth run library 2>/dev/null)" != yanked-build ] || report_bug "install without --allow-yanked exited $install_status and replaced the good build with the yanked one"
report_pass "install exited $install_status"
