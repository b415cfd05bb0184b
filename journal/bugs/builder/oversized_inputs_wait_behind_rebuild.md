# A small release that exceeded most quotas waited behind a rebuild

**Found by.** An independent model-run check of the scheduler's and the builder's fixes.

**Symptom.** With a small `max_disk_bytes` at 12 of 16 operators, three instant packages were unfinished after 90 s, and once showed as `unbuildable`. A subscriber retried such packages without end.

**Cause.** 92bbcfae reported the refusal as a host error. The planner kept choosing the small machines, and after nine errors demoted the action to background work.

**Fix.** The refusal is a [quota error](../../quota-errors.md), which excludes its machine and demotes nothing.

**Tests.** The script, `a_small_release_that_exceeds_most_quotas_waits_behind_no_rebuild` and `a_duty_beyond_the_quota_of_its_subscriber_is_tried_once_an_hour`.
