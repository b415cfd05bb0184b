# `fsck` reported an evicted output that a reader had requested

**Found** after a soak run of 600 s: `fsck` exited 3 with one problem on each of two healthy mirrors. Its text was not kept.

**Cause.** A request gives an evicted output a bound row again. Only the repair queue, in memory, knew that its absence was no damage. The soak run
stops the mirrors right after installing old releases, when one has a rebuilt output and the other two have yet to copy it. The script shows this state on every run.
That the soak run met it is an inference: two more runs, with 118 faults and 525 installs, passed.

**Fix.** The table marks such a row until its file arrives, or a release or a handover needs it. `fsck` skips marked rows.

**Cost.** One row for each pending restoration.

**Tests.** `fsck_reports_a_requested_output_only_once_it_has_returned_or_a_release_uses_it`, and tests/system/mirror/fsck_reports_requested_output.py.

**A race in the script.** Its set-up failed in 4 of 50 runs under load. In each, the blob's primary still answered "checking the blob files" from its
restart when the request came. That scan deliberately counts a pending restoration as damage, and with the builders stopped the mirror stayed unhealthy.
The script now waits for `/health` before the request too. Its assertions are unchanged.

**Reports in the middle of a soak run.** A later run stopped mirrors just after `/health` had answered 200, while releases continued, and `fsck` reported 8 missing blobs in
5 checks. Each was a synthetic output of an earlier release, and the builders' logs show a rebuild within 6 s for 7 of the 8. The workload reverts versions, so a release had probably just
used an evicted output again. Doing that with the builders stopped gave the same pair of answers in 4 of 4 runs. Both are as documented: `fsck` reports a blob that is still being
copied, and `/health` fails only once it counts as lost. That took 6 s in two runs, and over 40 s for one mirror in two runs under heavier overload, where a stall extends the wait.
After the rebuild, `fsck` and an install passed in all four. Nothing was changed.
