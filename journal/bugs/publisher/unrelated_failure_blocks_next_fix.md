# An added package that failed kept the bases of a fix

**Found by** an independent model-run check of the fixes of replacements.

**Symptom.** If the release of a fix added a package that failed, later fixes, promotions and updates were refused.

**Cause.** `is_rebuilt` counted each failure that the oldest base lacked, also of a package that no base could supply.

**Fix.** A new failure counts only if a base has accepted the package, or if it has dependents. See [the decision and its costs](../../replacement-resolution.md).

**Tests.** `unrelated_failure_blocks_next_fix.sh`, `unrelated_failure_blocks_every_promotion.sh` and `unrelated_failure_keeps_bases_forever.sh` in tests/system/publisher.
