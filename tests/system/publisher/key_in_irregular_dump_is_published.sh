#!/bin/bash
# CI: required
# Promise: U14, U15; docs/sources.md: a Hearth key is never published, also not in "a dump with offsets, as from `xxd`, `hexdump -v` or `od -v`".
# Trigger: a file has a dump of the publisher's key with one space before the column of characters, as a browser shows the output of `xxd`.
#   VARIANT=named uses `od -t x1 -t a`, and VARIANT=growing has offsets that gain a digit.
# Expected: `publish` refuses the source.
# CONTROL=1 uses the unchanged output of `od -t x1z`.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_secrets.sh"
is_control && VARIANT=control
case ${VARIANT:-} in
  control) od -v -A x -t x1z "$KEY_FILE" ;;
  named) od -v -A x -t x1 -t a "$KEY_FILE" ;;
  growing) { head -c $((0xffffe0)) /dev/zero; cat "$KEY_FILE"; } | od -v -A x -t x1 -j $((0xffffe0)) ;;
  *) od -v -A x -t x2z --endian=big "$KEY_FILE" | sed -E 's/ +>/ /; s/<$//' ;;
esac >"$SOURCE/data" || fail_setup od
decoder="sed -n -E 's/^[0-9a-f]{6,} +//p' data | tr -s ' ' | cut -d ' ' -f 1-16"
[ -n "${VARIANT:-}" ] || decoder="cut -s -d ' ' -f 2- data | sed -E 's/ [^ ]*$//'"
check_publication "a dump" "$decoder | python3 -c 'import sys; print(bytes.fromhex(sys.stdin.read()).rstrip(bytes(1)).decode())'"
