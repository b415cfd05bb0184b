#!/bin/bash
# Promises: D5 ("`setup-apt` can be rerun" to change its options) and D6 ("apt sees a higher version exactly when the content changes").
# Trigger: a machine has tool 1.0-1+~r4 from staging. `setup-apt --channel stable` moves it, and stable's release 3 has a fix.
# Expected: `apt-get upgrade` installs the fix, or `setup-apt` refuses the change.
# Got: no message. stable's 1.0-1+~r3 is lower, so the machine gets no fix until stable's sequence passes staging's.
# CONTROL=1 follows stable from the start.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
for version in 1 2 3; do write_synthetic_package unrelated $version; publish_collection; done
import_sources demo
publish_collection
promote_release() { hearth -q promote staging stable >/dev/null && hearth -q status --channel stable --wait >/dev/null || report_setup_error "promote failed"; }
follow_stable() { hearth --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --channel stable >setup.log 2>&1; }
promote_release
create_apt_root
! is_control || follow_stable
update_apt_lists
install_packages tool
follow_stable || report_pass "setup-apt refused the change: $(head -n 1 setup.log)"
unpack_source archive/pool/main/demo_1.0-1.dsc
echo fixed >b/files/tool/content
write_patch demo
import_sources
publish_collection
promote_release
update_apt_lists
apt-get upgrade -y >upgrade.log 2>&1
grep -q fixed "$apt_root/usr/share/tool/content" ||
  report_failure "stable offers the fix as $(get_offered_version tool), and the machine keeps $(get_installed_version tool) without a warning"
report_pass "apt-get upgrade installed the fix as $(get_installed_version tool)"
