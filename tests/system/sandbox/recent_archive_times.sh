#!/bin/bash
# X4, U6, B9: the output of a sealed build depends on the machine's real clock.
# Trigger: the source is a pax archive (fractional file times, as in a Python sdist) whose files are less than one hour old. Here they are
# 59.5 minutes old, so that the hour ends during the case.
# Expected: the files have their archived times, and `hearth challenge` reproduces the accepted output later. Got: within the hour an
# extracted file shows 2024-01-01, the network accepts that, and no later build reproduces it. CONTROL=1 uses files that are two hours old.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package tar date
start_network
age=3570; is_control && age=7200
file_time=$(($(date +%s) - age)); mkdir "$WORK/upstream"; echo code >"$WORK/upstream/main.c"; echo text >"$WORK/upstream/manual.texi"
touch -d "@$((file_time + 2)).5" "$WORK/upstream/main.c"; touch -d "@$file_time.5" "$WORK/upstream/manual.texi"
tar --format=pax -C "$WORK/upstream" -cf "$COLLECTION/sources/upstream.tar" main.c manual.texi
write_recipe manual '' 'sources.archive.path = "sources/upstream.tar"' <<'SCRIPT'
tar -xf /src/archive
date -u -r manual.texi +%FT%T >$out/result
SCRIPT
SECONDS=0; publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
[ "$SECONDS" -lt 28 ] || fail_setup "the release took $SECONDS s"
accepted=$(install_result manual); sleep $((36 - SECONDS))
hearth -q challenge manual; challenge_status=$?
report_comparison "accepted date of manual.texi, and exit status of a later challenge" "$(date -u -d "@$file_time" +%FT%T) 0" "$accepted $challenge_status"
