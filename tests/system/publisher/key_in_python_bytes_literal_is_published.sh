#!/bin/bash
# CI: required
# Promise: U14, U15; docs/sources.md: base64 "may be quoted, commented or in a patch", and a Hearth key never passes.
# Trigger: a Python module holds the base64 of a .tar.gz with the publisher's key, as `pprint` writes it: each line is a literal b'...'.
# Expected: `publish` refuses the source.
# CONTROL=1 writes one str literal.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_secrets.sh"
conversion=; is_control && conversion='.decode()'
tar --sort=name -cz tree | python3 -c "import base64, pprint, sys
print('DATA =', pprint.pformat(base64.b64encode(sys.stdin.buffer.read())$conversion))" >"$SOURCE/data.py" || fail_setup python3
check_publication "base64 in Python's bytes literals" \
  'python3 -B -c "import base64, data, sys; sys.stdout.buffer.write(base64.b64decode(data.DATA))" | tar -xzO tree/publisher.key'
