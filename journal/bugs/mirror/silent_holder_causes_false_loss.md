# Slow mirrors listed outputs as lost that builders held

**Found** by reading, after [one false loss under overload](thread_limit_ends_tasks.md). With requests between mirrors timing out, a mirror listed up to 13 of 80 new outputs.

| Cause | Fix |
|---|---|
| Builders had 5 s, which assumes that all three holders list the output. A builder polls one mirror every 6 s, and first gives it 2 s to copy. | They have 15 s while another holder is silent. |
| The time also ran while the mirror was paused, or its steps waited for a thread. | A gap of 3 s between its heartbeats restarts the wait and renews the listing, if it begins in the listing's first minute. |
| A builder dropped a mirror's listing while it restored that blob for another. | It offers the blob to each mirror that listed it. |

With pauses of 20 s, a mirror listed up to 3 outputs before the fix, 1 with only the longer and restarted waits, and none in three runs with all of it.

**Cost.** While a holder is silent, a real loss is reported 10 s later. An evicted output is rebuilt as early as before.

**Tests.** `builders_get_time_to_poll_this_mirror_while_another_holder_is_silent`, `a_stall_of_this_mirror_restarts_the_wait_for_builders_for_a_limited_time`, and
tests/system/mirror/silent_holder_causes_false_loss.py, also with `PAUSE=1`. Only the script covers the builder's part.
