# A yanked version installed on a channel with many yanks

Found by an independent model-run check of a crowd's installs. With 1,000 other yanks and a link of 1 Mbit/s, an install from a
stale source added a yanked version, and warned that the log had not answered.

**Cause.** Each replica's confirmation listed every yank of the channel, and five lists took over the install's 1 s.

**Fix and cost.** See [filtered confirmations](../../filtered-confirmations.md).

**Test.** `a_confirmation_lists_only_the_yanks_that_the_graph_lacks` in crates/hearth-evidence/tests/evidence/confirmation.rs, and
tests/system/client/many_yanks_defeat_confirmation.py.
