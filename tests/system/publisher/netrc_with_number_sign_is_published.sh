#!/bin/bash
# CI: required
# Promise: U14; docs/sources.md: `publish` refuses "a `.netrc` or `_netrc` with a password".
# Trigger: the login before the password has a `#`, which starts no comment inside a word.
# Expected: `publish` refuses the source.
# CONTROL=1 uses a login without it.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
login='user#EXT#@example.org'; is_control && login=user@example.org
write_source_file bundle/.netrc "machine example.org login $login password correct-horse"
write_import_recipe bundle 1
if ! run_publisher publish "$COLLECTION" --channel stable --wait --timeout 120 >"$WORK/publish.log" 2>&1; then
  grep -q 'may be secret' "$WORK/publish.log" || fail_setup "publish: $(cat "$WORK/publish.log")"
  report_pass "publish refused the source"
fi
run_setup_command install bundle
path=$HEARTH_HOME/data/profiles/default/current/pkg/bundle/.netrc
password=$(python3 -c 'import netrc, sys; print(netrc.netrc(sys.argv[1]).hosts["example.org"][2])' "$path")
[ "$password" = correct-horse ] || fail_setup "Python's netrc module read the password '$password'"
report_bug "publish exited 0, and a client reads the password from the installed .netrc"
