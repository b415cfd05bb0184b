# A key in base64 inside a patch was published

Found by an independent model-run check of publishing. `publish` exited 0, and any client read the key.

**Cause.** The `+` before each line counted as a digit.

**Fix.** After a hunk header, the text is also decoded without that column. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** The script, and crates/hearth-collection/tests/encoded_secrets.rs.
