#!/bin/bash
# Promise: C8 (adding a yanked version exits 3 without --allow-yanked), B3 (queries catch up within 30 s).
# Trigger: the mirrors are down, and the client's own source was copied before a yank. Its checkpoint is older than 30 s, so the
#   client asks the log, and a majority of replicas signs that this package has a yank which the evidence lacks.
# Expected: `install` and `upgrade` exit 3 or 4 and leave the profile alone.
# Got: `install` exits 0 with the yanked version, and `upgrade` replaces a good version with it.
# CONTROL=1 keeps the mirrors running.
. "$(dirname "$0")/../lib/client.sh"
start_network
write_synthetic_recipe library 1; publish_collection stable
run_setup_command install library
write_synthetic_recipe library 2; publish_collection stable
sleep 2; copy_mirror "$WORK/mirror-copy"; init_client --source "$WORK/mirror-copy"
run_publisher yank library 2 --channel stable -m backdoor || fail_setup yank
is_control || kill -9 $(list_node_pids mirror)
sleep 35
hearth install library --profile fresh; install_status=$?
hearth upgrade; upgrade_status=$?
version=$(hearth --json list | jq -r '.[0].version')
if [ $install_status = 0 ] || [ "$version" = 2 ]; then
  report_bug "install of the yanked version exited $install_status; upgrade exited $upgrade_status and left version $version"
fi
report_pass "install exited $install_status, and upgrade $upgrade_status"
