# A build's own file had other content behind `/proc/self/cwd`

Found by an independent model-run test of the sandbox. A header named `limits` read as empty.

**Cause.** The supervisor tested only the prefix `/proc/` and the last component.

**Fix.** Version 3 resolves the path as the thread would, and substitutes only if it stays in `/proc`. Writes through such a path also advance the file clock.

**Cost.** One path resolution per open under /proc.

**Tests.** `own_file_is_not_substituted_behind_a_link_in_procfs`, and the script `sandbox/proc_path_substituted` in tests/system.
