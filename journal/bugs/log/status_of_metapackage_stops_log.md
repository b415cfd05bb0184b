# `status` of a metapackage stopped the log

Found by an independent model-run check of the core. For a build graph of 40,000 packages, appends stopped for 9.5 to 12 s.

**Cause.** The graph and its derivations were each read under one lock, with a whole trie lookup for each package.

**Fix.** `GraphReader` locks for one row, and reads each trie node once. See [the decision](../../bounded-state-work.md).

**Cost.** A report holds the trie nodes that it has read, about 100 bytes each.

**Test:** tests/system/log/status_of_metapackage_stops_log.py, and `status_reads_a_build_graph_once_at_most_and_never_under_one_lock` in crates/hearth-api/tests/state_costs.rs.
