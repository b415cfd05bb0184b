# install ignored a yank that the log had reported

Found by an independent model-run test of the client. With the mirrors down and an old source, `install` and `upgrade`
added a yanked version after a majority of replicas had reported the yank.

**Cause.** The report was reduced to `Freshness::Outdated`, and the transaction looked only at the bundle's advisories.

**Fix.** The graph lists the packages with a yank that it lacks, and no closure gains a build of one without
`--allow-yanked`. The confirmation names no version, so this refuses every version of that package until a source serves
the advisory.

**Test.** `install_never_ignores_a_yank_or_a_release_that_the_log_reports` in crates/hearth/tests/client/freshness.rs.
