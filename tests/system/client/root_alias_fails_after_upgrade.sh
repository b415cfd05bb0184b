#!/bin/bash
# CI: skipped, it needs the released program
# Promise: launchers work however they are started (docs/developers.md).
# Trigger: under a58d3112, root starts a user's program through a symlink of another name, as `sudo vi` does. After the upgrade of hearth, root
#   starts it through a second symlink, as `sudo view` does. It needs HEARTH_A58D3112.
# Expected: the program sees the symlink's name, as it did before the upgrade. CONTROL=1 omits the first start.
. "$(dirname "$0")/../lib/client.sh"
[ -x "${HEARTH_A58D3112:-}" ] || fail_setup "HEARTH_A58D3112 is not set"
start_upgraded_network "$HEARTH_A58D3112" --operators 3
write_source_program vim/bin/vim 'echo "${0##*/}"'; write_import_recipe vim 1; publish_collection staging
chmod 755 "$WORK"; install -m 755 "$HEARTH_A58D3112" "$WORK/hearth"; install -m 644 "$NET/trust.toml" "$WORK/trust.toml"
install -d -o 65534 -g 65534 "$WORK/user"; HEARTH_HOME=$WORK/user; cd "$WORK/user" || exit 2
run_hearth() { setpriv --reuid 65534 --regid 65534 --clear-groups "$WORK/hearth" -q "$@" >"$WORK/command.log" 2>&1; }
{ run_hearth init --trust-file "$WORK/trust.toml" --channel staging && run_hearth install vim; } || fail_setup "$(cat "$WORK/command.log")"
for name in vi view; do ln -s "$HEARTH_HOME/data/profiles/default/current/bin/vim" "$WORK/$name"; done
is_control || [ "$("$WORK/vi")" = vi ] || fail_setup "vi fails under a58d3112"
install -m 755 "$HEARTH_EXECUTABLE" "$WORK/hearth"
output=$(for name in vi view; do "$WORK/$name" 2>&1; done | tr -s '\n ' ' ')
[ "$output" = "vi view " ] || report_bug "after the upgrade, root's vi and view print: $output"
report_pass "root starts both symlinks"
