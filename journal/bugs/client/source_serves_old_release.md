# A source passed an old release off as the latest

Found by an independent model-run test of the known issues. A proxy that rewrote the request made `install` take a
superseded release under a current checkpoint, without a warning.

**Cause.** As in client/source_hides_yank.md.

**Fix.** The log is asked. If it has a newer release that no source serves, `install` and `sync` exit 4 and change
nothing; `--release` selects the older one. That costs availability while every source lags behind a reachable log.

**Test.** `install_never_ignores_a_yank_or_a_release_that_the_log_reports` in crates/hearth/tests/client/freshness.rs.
