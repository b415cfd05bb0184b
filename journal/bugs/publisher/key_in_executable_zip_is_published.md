# A key in a zip file with a `#!` line was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** Zip was recognized only at offset 0.

**Fix.** Signatures count at every offset. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
