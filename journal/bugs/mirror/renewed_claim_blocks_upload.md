# A voucher that renews its claim blocks an upload

**Found** by an independent model-run check of the fixes in [Slow sources](../../slow-sources.md). One voucher sent invalid bytes every 1.5 s and claimed the parts again. No mirror had the output after 40 s.

**Cause.** A takeover needs an assignment that is 2 s old, and each renewal reset that age.

**Fix.** The age counts from the first time that the operator got the part, whichever stream it uses.

**Cost.** One timestamp for each part and operator that was assigned it, until the upload ends.

**Test.** tests/system/mirror/renewed_claim_blocks_upload.py, and in CI `renewing_a_claim_does_not_postpone_a_takeover`.
