# A forged rejection made a builder discard its record

Found by an independent model-run check of suspected wrong answers. A proxy answered appends with a rejection for 2 s, and the builder ran the action twice.

**Cause.** That of [proxy_forges_rejection](../log/proxy_forges_rejection.md).

**Fix.** The same: a rejection that no majority confirms is appended again. See [the decision](../../signed-answers.md).

**Cost.** None beyond that.

**Test:** tests/system/builder/forged_rejection_discards_record.py.
