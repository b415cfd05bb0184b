# A key in over 64 KiB of base64 was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** Each chunk was decoded alone, so a compressed stream ended early.

**Fix.** A run is collected whole. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
