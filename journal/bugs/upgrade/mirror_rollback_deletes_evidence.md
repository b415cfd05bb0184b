# A mirror that is rolled back deletes its evidence

Found by an independent model-run check of upgrades.
A mirror that returned to a58d3112 deleted `evidence/`, even while the log was down and that was the last copy.

**Cause.** The fix of the colluders' revocations added entries to an index, and the earlier release takes any unknown entry for damage. The journal named that as a cost, and missed that the copy may be the last.

**Fix.** That index is now in memory, and the files are again those of a58d3112. See [message sizes](../../message-sizes.md#revocations-and-subscriptions).

**Cost.** Colluders' revocations again slow or stop the clients of static copies.

**Test.** The script of this name, which needs the released binary, and in CI `the_files_index_a_revocation_or_subscription_only_once`.
