# A key in a zstd stream with a long window was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** The error of the decoder was dropped.

**Fix.** Every error but the end of input refuses the file. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
