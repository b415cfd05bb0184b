# A retry installed a version that the log had just reported as yanked

Found by an independent model-run check of the client. An install exited 4 because the log reported a yank that no source served, and
its retry during an outage of the log installed the package.

**Cause.** The client stored only signed advisories, and a confirmation has none.

**Fix.** It stores the leaf index of each reported yank in `unseen-yanks.json`, until a source shows that entry or the log confirms a
graph with the package. A separate file keeps `state` readable by the previous release. The first version
[ignored withdrawals](withdrawn_unseen_yank_refuses_install.md).

**Test.** tests/system/client/yank_that_log_reported_is_forgotten.sh.
