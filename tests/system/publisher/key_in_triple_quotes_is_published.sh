#!/bin/bash
# CI: required
# Promise: U14, U15; docs/sources.md: a Hearth key is never published, also not compressed and as "text with `\xHH`".
# Trigger: a Python file has the publisher's key, compressed with gzip, in a bytes literal with triple quotes. The data has a `"`.
# Expected: `publish` refuses the source.
# CONTROL=1 uses single quotes.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_secrets.sh"
quote='"""'
is_control && quote="'"
python3 - "$KEY_FILE" "$quote" >"$SOURCE/data" <<'END' || fail_setup python3
import gzip, sys
data = gzip.compress(open(sys.argv[1], "rb").read(), mtime=ord('"'))
print("b" + sys.argv[2] + repr(data + b"'")[2:-3] + sys.argv[2])
END
check_publication "a literal with triple quotes" "python3 -c 'import ast, gzip; print(gzip.decompress(ast.literal_eval(open(\"data\").read())).decode())'"
