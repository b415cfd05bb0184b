#!/bin/bash
# CI: skipped, it needs xxd, and `key_is_refused_in_any_transcription` covers it
# Promise: U14, U15; docs/sources.md: a Hearth key is never published, also not "as the output of `xxd`".
# Trigger: a file has the output of `xxd` for the publisher's key as a comment. VARIANT=wide uses `xxd -c 32` without the comment marks.
# Expected: `publish` refuses the source.
# CONTROL=1 omits the comment marks.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_secrets.sh"
prefix='# '; column_count=16
[ "${VARIANT:-}" = wide ] && prefix='' column_count=32
is_control && prefix='' column_count=16
xxd -c "$column_count" "$KEY_FILE" | sed "s/^/$prefix/" >"$SOURCE/data" || fail_setup xxd
check_publication "a dump of xxd" "sed 's/^# //' data | xxd -r -c $column_count"
