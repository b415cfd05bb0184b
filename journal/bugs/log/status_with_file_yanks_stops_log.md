# `status` stopped the log on a channel with yanked files

Found by an independent model-run check of the core. With 100 yanks of files, one `hearth status` stopped every append for 18 to 21 s.

**Cause.** The report loaded the build graph of each such package, all under one read lock.

**Fix.** The latest release finds the derivation in the index of members, and any other reads the union of the graphs once. The lock covers one row. See [the decision](../../bounded-state-work.md).

**Cost.** One lock for each row.

**Test:** tests/system/log/status_with_file_yanks_stops_log.py, and `status_reads_a_build_graph_once_at_most_and_never_under_one_lock` in crates/hearth-api/tests/state_costs.rs.
