# A distant client installed a yanked version while the replicas ran the previous release

Found by an independent model-run check of upgrades, as a regression of [filtered confirmations](../../filtered-confirmations.md). With a
round trip of 400 ms and a stale source, the install exited 0 with "the log did not answer".

**Cause.** An old replica refuses the filter, and the request without one needed a third round trip within the same 1 s.

**Fix.** The request without a filter gets the caller's whole timeout. A fixed 5 s was rejected, because one old replica without a
majority would delay every install by that much. **Cost:** without a majority, the wait grows by the time until the last refusal.

**Tests.** tests/system/upgrade/old_replicas_hide_yank_from_distant_client.py, which needs a released binary, and
`request_without_a_filter_gets_the_whole_timeout` in crates/hearth-evidence/src/confirm.rs.
