# Mirrors with a misspelled `url` skipped their handover

**Found** by an independent model-run test of the operator's tools. They were healthy without the evicted history, which was lost when the old mirrors stopped.

**Cause.** A mirror whose `url` was not in the charter assumed that it had been removed, and adopted no evicted output.

**Fix.** It checks every evicted output, fails `/health` while the listed holders have too few copies, and copies those itself once they have made no progress for 10 s.

**Cost.** A removed mirror fails `/health` until its successors have their copies, and may copy outputs if they are slow.

**Test.** `a_mirror_with_a_misspelled_url_takes_over_the_last_copies`, and tests/system/mirror/mismatched_url_skips_handover.py.
