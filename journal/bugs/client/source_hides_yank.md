# A source hid a yank from install

Found by an independent model-run test of the known issues. A source that omitted the advisory made `install` add a
yanked version with exit status 0, although the log and the mirrors were reachable.

**Cause.** An install did not ask the log if the checkpoint was less than 30 s old. A checkpoint proves no absence.

**Fix.** Every install asks the log for at most 1 s, during its downloads, and asks all sources again if the evidence
lacks something. Without an answer it succeeds with a warning. That costs one request to each replica for each install,
and up to 1 s if the log is silent.

**Test.** `install_never_ignores_a_yank_or_a_release_that_the_log_reports` in crates/hearth/tests/client/freshness.rs.

**Cost.** New clients installed one small package 56 times a second for 5 s from a default devnet, on a shared 32-core
machine with a load average near 70, while `hearth yank` appended in a loop. Medians of three alternating runs:

| Client | `install`, ms | `yank`, ms |
|---|---|---|
| 4ae497b | 23.5, 23.1, 22.8 | 28.6, 25.8, 26.1 |
| with the fix | 25.6, 25.2, 25.5 | 26.2, 26.3, 26.2 |
