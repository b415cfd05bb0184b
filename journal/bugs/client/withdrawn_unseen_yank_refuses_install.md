# A reported yank refused installs after its withdrawal

Found by an independent model-run check of the client, as a regression of [saving reported yanks](yank_that_log_reported_is_forgotten.md).
After `yank --undo`, an install from a current mirror exited 4 with `--no-mirrors` or a silent log. So did one after a yank was issued
again, or invented by one replica. `fsck` ignored a damaged `unseen-yanks.json`, which failed every install.

**Cause.** A saved leaf index was dropped only if it was among the graph's current yanks, which a replaced advisory never is. Any
replica's index was saved.

**Fix.** Only an index that a majority reports is saved, with the log size at which it was current. It is dropped once a verified advisory
of the package has that index, or one of at least that size. Until then the log gets 5 s. `fsck client` checks the file, and `--repair` removes it.
Comparing the index with the checkpoint's size was rejected: any source could then omit the yank under a later checkpoint.

**Cost.** A confirmation names no version. So while the log is silent, a dishonest source can clear a saved yank with an advisory that was
published after the report for another version of the same package.

**Tests.** tests/system/client/withdrawn_unseen_yank_refuses_install.sh and fsck_repairs_damaged_unseen_yanks.sh;
`only_an_advisory_of_the_package_covers_a_reported_yank` and `the_yank_of_a_minority_has_no_leaf_index` in hearth-evidence.
