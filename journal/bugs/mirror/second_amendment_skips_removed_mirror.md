# A second amendment did not wait for the mirror that the first had removed

**Found** by an independent model-run test of the operator's tools. The replacement had never started.

**Cause.** A mirror retired a removed one once it had its own share, although a later list can enlarge that share.

**Fix.** A removed mirror is retired only once every mirror of a later list has completed its handover. Mirrors learn that from each other at `/v1/handover`, so a new disk learns it too.

**Cost.** Each mirror polls the others every 2 s until then.

**Test.** `a_removed_mirror_is_awaited_again_if_its_successors_never_completed_their_handovers`, and tests/system/mirror/second_amendment_skips_removed_mirror.py, which now deletes the second copies.
