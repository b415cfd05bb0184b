# One flipped bit lost an accepted output

**Found** by an independent model-run test of the mirrors. No rebuild reproduced it.

**Cause.** Eviction left one copy.

**Fix.** It leaves two: [the rule of two copies](../../two-last-copies.md). A damaged file is no longer evicted without confirmations either.

**Cost.** Twice the disk space for old outputs of commands.

**Test.** `an_evicted_output_survives_the_loss_of_one_file`, and tests/system/mirror/one_damaged_file_loses_output.py. Its setup required one copy and now accepts two. health_ok_before_handover.py deletes the second copies, and crash_after_handover_deletes_last_copy.py rotates three mirrors, to keep their triggers.
