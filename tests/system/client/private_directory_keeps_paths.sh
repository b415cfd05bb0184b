#!/bin/bash
# CI: required
# Promise: C17 (a launcher works from a shell).
# Trigger: the user cannot search the working directory, its parent, or several of its ancestors.
# Expected: the program has the same working directory, and reaches the same files, as when it is started directly.
# Got: exit 126.
# CONTROL=1 makes every directory searchable.
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
write_source_program tool/bin/tool '/bin/pwd -P
for path in . .. ../.. ../../.. ../../../.. "$@"; do cat "$path/document" 2>/dev/null || echo denied; done
touch new 2>/dev/null || echo read-only'
write_import_recipe tool 1; publish_collection stable
chmod 755 "$WORK"; install -m 644 "$NET/trust.toml" "$WORK/trust.toml"
install -m 755 "$HEARTH_EXECUTABLE" "$COLLECTION/sources/tool/bin/tool" "$WORK"
mkdir -m 777 "$WORK/user"; export HEARTH_HOME=$WORK/user/home
run_unprivileged() { setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; }
{ run_unprivileged "$WORK/hearth" -q init --trust-file "$WORK/trust.toml" && run_unprivileged "$WORK/hearth" -q install tool; } >/dev/null || fail_setup install
cd "$WORK" || fail_setup cd
for name in a b c d; do mkdir $name; cd $name || fail_setup cd; echo $name >document; done
record_effects() { run_unprivileged "$@" "$PWD" 2>&1; ls; rm -f new; }
for private_directories in a a/b/c a/b/c/d "a a/b/c" "a/b a/b/c/d"; do
  chmod -R 777 "$WORK/a"
  is_control || for path in $private_directories; do chmod 700 "$WORK/$path"; done
  expected=$(record_effects "$WORK/tool"); actual=$(record_effects "$WORK/hearth" run tool)
  [ "$actual" = "$expected" ] || report_bug "with private $private_directories: got ${actual//$'\n'/ }; expected ${expected//$'\n'/ }"
done
report_pass "the program behaves as when it is started directly"
