# A stopped log raises no critical alert

Found by an independent model-run check of the operators' tools.
With every replica down for an hour, only warnings fired.

**Cause.** The rule compared a gauge that no replica exported any more, and an empty result fires nothing.

**Fix.** A target that is down counts as a replica if it had that gauge in the last 15 days. Mirrors and schedulers had the same gap, and get such a rule too.
`absent()` was rejected: it would fire for an operator who scrapes only a mirror.

**Cost.** Each evaluation reads 15 days of one series for each node. The alerts need a Prometheus that has seen the node up.

**Test.** The script of this name. `hearth.rules.test.yml` covers all three roles.
