# `verify` refuses a prerelease with a long timestamp

Found by an independent model-run check of [the fix for prereleases](verify_accepts_prerelease_outside_range.md), which caused it.
Beside another source's entry of that name, `1.0.0-dev-20240101120000123` is `not covered`.

**Cause.** The limit of 15 digits also applies inside identifiers that npm does not read as numbers.

**Fix.** None was tried. The limit should apply only to numeric identifiers.

**Test.** The script, as an expected failure.
