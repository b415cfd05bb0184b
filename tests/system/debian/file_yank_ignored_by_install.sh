#!/bin/bash
# Promises: U9, C8, A3 ("Adding a yanked version exits 3"; `audit` exits 3 for a yank).
# Trigger: an unpatched Debian binary is yanked by the version that apt shows.
# Expected: `hearth install demo:tool` exits 3.
# Got: only the apt method knows such a yank. `install` adds the file, `audit` exits 0 and `status` shows no yank.
# CONTROL=1 yanks by the recipe's version.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
import_sources demo
publish_collection
version=1.0-1+~r1
! is_control || version=1.0-1
hearth yank demo $version --channel staging --message 'deletes files' >yank.log 2>&1 || report_setup_error "yank failed: $(cat yank.log)"
sleep 5
hearth install demo:tool >install.log 2>&1
case $? in
  0) hearth audit >/dev/null 2>&1; report_failure "audit exited $?, and install added demo:tool after '$(cat yank.log)'; status: $(hearth status --channel staging | xargs)" ;;
  3) report_pass "install refused: $(head -n 1 install.log)" ;;
  *) report_setup_error "install failed: $(cat install.log)" ;;
esac
