# log/snapshot_resets_diverged_scheduler

Found by an independent model-run check of recoveries. A scheduler with entries that an accepted loss had given up replaced its state by a snapshot, and became healthy.

**Cause.** Nothing compared its applied tree with the log before the copy.

**Fix and cost.** A majority first attests that tree, in one round trip.

**Test.** The script, and `a_diverged_follower_keeps_its_state`.
