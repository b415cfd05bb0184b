#!/bin/bash
# CI: required
# Promise: U14; docs/sources.md, "Secrets": a source is refused for a file that holds or starts with a private key.
# Trigger: a Python file has the fixed 16-byte header of a PKCS #8 structure in a bytes literal, and no key. Another line nearby has an
#   escape sequence. backend.py of cryptography 38 has these lines.
# Expected: `hearth build` accepts the source.
# CONTROL=1 omits the literal.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
mkdir -p "$COLLECTION/sources/library" && cd "$COLLECTION/sources/library" || fail_setup mkdir
cat >backend.py <<'END'
def load_private_bytes(data):
    # So the last two bytes here
    # are \x04\x20, which is an OCTET STRING of length 32.
    pkcs8_prefix = b'0.\x02\x01\x000\x05\x06\x03+en\x04"\x04 '
    return pkcs8_prefix + data
END
is_control && sed -i "s/b'0.*/read_prefix()/" backend.py
write_import_recipe library 1
output=$(timeout 60 hearth -q build "$COLLECTION" library 2>&1) && report_pass "the source is accepted"
grep -q 'has a private key' <<<"$output" || fail_setup "hearth build: $output"
report_bug "hearth build refuses the source: $(grep 'has a private key' <<<"$output")"
