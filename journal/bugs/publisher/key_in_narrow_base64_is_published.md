# A key in narrow lines of base64 was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** The minimum length applied to each line.

**Fix.** It applies to the run. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
