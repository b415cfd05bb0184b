# A key rotation ended a fix

Found by an independent model-run check of publishing. After a rotation, publishing the unfixed collection succeeded.

**Cause.** A release of a replaced key was skipped, although clients apply its check.

**Fix.** Its fixes refuse a successor, in `publish` and `promote`, and are not inherited. See [the decision and its costs](../../replacement-resolution.md).

**Test:** tests/system/publisher/key_rotation_ends_promoted_fix.sh.
