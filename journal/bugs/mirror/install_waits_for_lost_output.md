# `install` waited for a lost output

Found by reading the code. The script then showed a wait of 127 s and the advice to retry in a few minutes.

**Cause.** Mirrors keep answering that they expect the blob. Only the planner knows that rebuilds have failed.

**Fix.** After each 5 s without progress the client asks the planner, and stops waiting for the outputs of a lost
package. Every source is still asked for 8 s, so a false report cannot block a blob that one of them holds.

**Test.** `fetch_does_not_wait_for_a_lost_blob` in crates/hearth-transfer/src/fetcher.rs, and the script.
