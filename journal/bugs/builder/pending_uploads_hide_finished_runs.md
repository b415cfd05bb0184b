# Pending uploads hide later finished runs

**Found** by an independent model-run test. While the mirror was down, builders idled after five runs with 380 outputs each, although runs were queued.

**Cause.** A poll lists a finished run until its uploads end, and the oldest runs took the whole budget. Later ones were listed as active, which held their slots.

**Fix.** Runs that no scheduler has answered take the budget first. An answered run that does not fit is omitted, so it may be repeated if its record is also late. See [message sizes](../../message-sizes.md).

**Test.** tests/system/builder/pending_uploads_hide_finished_runs.py, and in CI `answered_runs_with_pending_uploads_defer_no_later_run`.
