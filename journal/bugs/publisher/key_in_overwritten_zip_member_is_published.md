# A key in an overwritten zip member was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** The library keeps one member of each name.

**Fix.** Members are also found by their local headers. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
