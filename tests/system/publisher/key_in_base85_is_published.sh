#!/bin/bash
# CI: required
# Promise: U15 (a Hearth key is never published).
# Trigger: a file holds the publisher's key in base85.
# Expected: `publish` refuses the source.
# CONTROL=1 uses base32.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_secrets.sh"
base=85; is_control && base=32
python3 -c "import base64, sys; sys.stdout.buffer.write(base64.b${base}encode(sys.stdin.buffer.read()))" <"$KEY_FILE" >"$SOURCE/data" || fail_setup python3
check_publication "base$base" "python3 -c 'import base64, sys; sys.stdout.buffer.write(base64.b${base}decode(sys.stdin.read()))' <data"
