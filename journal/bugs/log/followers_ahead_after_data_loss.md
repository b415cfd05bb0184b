# log/followers_ahead_after_data_loss

Found by an independent model-run test of the log. After `--accept-data-loss`, the scheduler stayed healthy and built nothing.

**Cause.** A follower kept only its next index, so it waited for the log to reach it, and would then have applied one history on top of another.

**Fix.** Schedulers and dashboards save the frontier of the tree with their state. A majority attests that whole tree at the start and with
each page, not only the page. On a mismatch the node applies nothing, confirms no query and fails `/health` with the cause. The verdict is
checked again with each retry, so a dishonest minority cannot make it permanent. Mirrors already refused the other history, and now name
the cause. No node rebuilds by itself: a mirror may hold the last copy.

**Cost.** Schedulers and dashboards rebuild their state once, and hash each leaf twice. A replica reads one tile on each level for an attestation.

**Test:** the script, tests/system/log/followers_reset_after_data_loss.py, and `a_follower_refuses_a_log_that_lacks_its_leaves` in
crates/hearth-log/tests/replica/recovery.rs.
