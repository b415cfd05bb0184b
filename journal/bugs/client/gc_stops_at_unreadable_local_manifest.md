# One unreadable manifest of a local build stopped `gc`

Found by an independent model-run test of the client. Each `gc` exited 1 and kept the inputs of all local builds,
although no generation needed that build.

**Cause.** `retain_entries` returned at the first read error, so as not to delete the only copy of a variant.

**Fix.** It hashes the trees of such an entry to learn whether one is installed. If they are unreadable too, the entry
stays, the rest is collected, and the error names the directory to delete.

**Test.** `entry_with_unreadable_manifest_is_removed_unless_needed` in crates/hearth-executor/src/derived.rs.
