# `--json` printed nothing for a usage error

Found by an independent model-run test of the client. client/usage_error_without_json shows the same.

**Cause.** The parser's errors came before the options were known.

**Fix.** If `--json` is among the options, the parser's error is also printed as a report of the kind `invalid_input`.

**Test.** client/usage_error_without_json, which CI requires.
